"""`cellvpp drain`: move every replica off a node."""

import asyncio
import time
from typing import Annotated, Final

import typer

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.cli.api_client import DataDirectory, report_error_after_effect, run_with_client
from cellvpp.cli.output import print_next_command
from cellvpp.cli.wait import DEFAULT_TIMEOUT_S, POLL_INTERVAL_S, Timeout, wait_until_healthy

REFUSAL_RETRY_TIMEOUT_S: Final = 2.0


def run_command(
    node_id: Annotated[int, typer.Argument(metavar="NODE", min=0)],
    data_directory: DataDirectory,
    undo: Annotated[bool, typer.Option("--undo", help="Let the node hold replicas again.")] = False,
    timeout_s: Timeout = DEFAULT_TIMEOUT_S,
) -> None:
    """Move every replica off a node, and wait until it can be switched off."""

    async def drain_node(client: Client) -> None:
        if undo:
            await client.undrain_node(node_id)
        else:
            await _request_drain(client, node_id)
            with report_error_after_effect(f"node {node_id} is being drained"):
                await wait_until_healthy(client, timeout_s, drained_node_id=node_id)

    run_with_client(data_directory, drain_node)
    typer.echo(f"Node {node_id} {'can hold replicas again' if undo else 'is drained'}.")
    print_next_command("status", "--data-dir", data_directory)


async def _request_drain(client: Client, node_id: int) -> None:
    """Retry a refusal, which changes nothing: a node that has just started is not counted yet."""
    deadline_s = time.monotonic() + REFUSAL_RETRY_TIMEOUT_S
    while True:
        try:
            await client.drain_node(node_id)
            return
        except ApiError as error:
            if error.reason != "conflict" or time.monotonic() > deadline_s:
                raise
        await asyncio.sleep(POLL_INTERVAL_S)
