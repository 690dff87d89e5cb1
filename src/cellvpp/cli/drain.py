"""`cellvpp drain`: move every replica off a node."""

from typing import Annotated

import typer

from cellvpp.api.client import Client
from cellvpp.cli.api_client import DataDirectory, run_with_client
from cellvpp.cli.output import print_next_command
from cellvpp.cli.wait import DEFAULT_TIMEOUT_S, Timeout, wait_until_healthy


def run_command(
    node_id: Annotated[int, typer.Argument(metavar="NODE", min=0)],
    data_directory: DataDirectory,
    undo: Annotated[bool, typer.Option("--undo", help="Let the node hold replicas again.")] = False,
    timeout_s: Timeout = DEFAULT_TIMEOUT_S,
) -> None:
    """Move every replica off a node, and wait until it can be switched off."""

    async def drain_node(client: Client) -> None:
        await (client.undrain_node if undo else client.drain_node)(node_id)
        if not undo:
            await wait_until_healthy(client, timeout_s, drained_node_id=node_id)

    run_with_client(data_directory, drain_node)
    typer.echo(f"Node {node_id} {'can hold replicas again' if undo else 'is drained'}.")
    print_next_command("status", "--data-dir", data_directory)
