"""`cellvpp recover`: continue after a majority of replicas is lost permanently."""

from typing import Annotated

import typer

from cellvpp.cli.api_client import DataDirectory, run_with_client
from cellvpp.cli.output import print_next_command
from cellvpp.errors import InputError


def run_command(
    lost_node_ids: Annotated[list[int], typer.Argument(metavar="LOST_NODE...", min=0)],
    data_directory: DataDirectory,
    accepts_data_loss: Annotated[
        bool, typer.Option("--accept-data-loss", help="Confirm that the nodes are stopped.")
    ] = False,
) -> None:
    """Re-form the groups that wait for lost nodes, from the logs that remain."""
    if not accepts_data_loss:
        raise InputError(
            "recovery discards what only the lost nodes had logged, and is unsafe if they still "
            "run behind a partition; make sure that they are stopped and pass --accept-data-loss"
        )
    run_with_client(data_directory, lambda client: client.recover_groups(lost_node_ids))
    typer.echo(f"The groups that waited for nodes {lost_node_ids} are re-forming.")
    print_next_command("status", "--data-dir", data_directory)
