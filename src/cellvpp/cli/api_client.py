"""What the commands that call a running cluster share."""

import asyncio
import shlex
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.errors import InputError
from cellvpp.runtime.credentials import read_client_config

ResultT = TypeVar("ResultT")
DataDirectory = Annotated[
    Path,
    typer.Option("--data-dir", envvar="CELLVPP_DATA_DIR", help="The directory of client.json."),
]


def run_with_client(
    data_directory: Path, operation: Callable[[Client], Awaitable[ResultT]]
) -> ResultT:
    """Run `operation`. An unavailable cluster exits with code 1; other refusals are bad input."""

    async def run_operation() -> ResultT:
        async with Client(read_client_config(data_directory)) as client:
            return await operation(client)

    try:
        return asyncio.run(run_operation())
    except ApiError as error:
        if not error.is_retryable:
            raise InputError(str(error)) from error
        typer.echo(f"error: {describe_error(error)}", err=True)
        raise typer.Exit(1) from error


def describe_error(error: ApiError) -> str:
    return f"{error} (the outcome is unknown)" if error.is_outcome_unknown else str(error)


def print_next_command(arguments: str, data_directory: Path) -> None:
    typer.echo(f"Next: cellvpp {arguments} --data-dir {shlex.quote(str(data_directory))}")
