"""What the commands that call a running cluster share."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, NoReturn, TypeVar

import typer
from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.errors import InputError
from cellvpp.runtime.credentials import read_client_config, read_previous_tokens

ResultT = TypeVar("ResultT")
DataDirectory = Annotated[
    Path,
    typer.Option("--data-dir", envvar="CELLVPP_DATA_DIR", help="The directory of client.json."),
]
Resource = Annotated[str, typer.Option(help="A name that `cellvpp resource list` prints.")]


def run_with_client(
    data_directory: Path, operation: Callable[[Client], Awaitable[ResultT]]
) -> ResultT:
    """Run `operation`. Until a node restarts after `rekey`, only a previous token is accepted."""
    if _is_stopped_local_cluster(data_directory):
        message = f"the cluster in {data_directory} is not running, or not ready yet"
        raise ApiError("unavailable", f"{message}; `cellvpp up` starts it and writes client.json")
    config = read_client_config(data_directory)
    previous_tokens = tuple(read_previous_tokens(data_directory, config.token))

    async def run_operation() -> ResultT:
        async with Client(replace(config, previous_tokens=previous_tokens)) as client:
            return await operation(client)

    return asyncio.run(run_operation())


def exit_after_effect(error: ApiError | InputError, effect: str) -> NoReturn:
    """Exit with status 1 whatever `error` is, because status 2 says that nothing has changed."""
    typer.echo(f"error: {error}; {effect}", err=True)
    raise typer.Exit(1) from None


@contextmanager
def report_error_after_effect(effect: str) -> Iterator[None]:
    """Guard the reads with which a command follows its `effect`."""
    try:
        yield
    except (ApiError, InputError) as error:
        exit_after_effect(error, effect)


def _is_stopped_local_cluster(data_directory: Path) -> bool:
    names = {path.name for path in data_directory.glob("*.*")}
    return "cluster.toml" in names and names.isdisjoint(("client.json", "host.toml"))
