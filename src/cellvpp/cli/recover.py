"""`cellvpp recover`: continue after a majority of replicas is lost permanently."""

import asyncio
from functools import partial
from typing import Annotated, Final

import typer
from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError, NodeConnectionError
from cellvpp.cli.api_client import DataDirectory, report_error_after_effect, run_with_client
from cellvpp.cli.output import print_next_command
from cellvpp.cli.status import format_groups
from cellvpp.cli.wait import POLL_INTERVAL_S
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterConfig
from cellvpp.errors import InputError
from cellvpp.protocol.views import Status

PROBE_TIMEOUT_S: Final = 2.0
_ELECTION_POLL_COUNT: Final = 50


def run_command(
    data_directory: DataDirectory,
    lost_node_ids: Annotated[
        list[int] | None,
        typer.Argument(metavar="[LOST_NODE]...", min=0, help="None, if only disks were lost."),
    ] = None,
    accepts_data_loss: Annotated[
        bool, typer.Option("--accept-data-loss", help="Confirm that the nodes are stopped.")
    ] = False,
) -> None:
    """Re-form the groups that wait for lost nodes or disks, from the logs that remain."""
    if not accepts_data_loss:
        raise InputError(
            "recovery discards what only the lost nodes had logged, and is unsafe if they still "
            "run behind a partition; make sure that they are stopped and pass --accept-data-loss"
        )
    directory = ClusterDirectory(data_directory)
    config = directory.load_config() if directory.cluster_file.exists() else None
    start_recovery = partial(_start_recovery, node_ids=lost_node_ids or [], config=config)
    status = run_with_client(data_directory, start_recovery)
    typer.echo(format_groups(status))
    typer.echo(
        "The groups re-form once the old leases have expired, even if you stop this command."
    )
    with report_error_after_effect("the recovery continues"):
        typer.echo(format_groups(run_with_client(data_directory, _wait_for_leases)))
    print_next_command("status", "--data-dir", data_directory)


async def _start_recovery(
    client: Client, node_ids: list[int], config: ClusterConfig | None
) -> Status:
    """The answering node may be the one that is cut off, so ask the named nodes themselves.

    It may also not know the added nodes of `config`. A revoked one can never return with its logs.
    """
    nodes = (await client.get_status()).nodes
    configured_nodes, revoked_ids = (config.nodes, config.revoked_nodes) if config else ((), ())
    unknown_ids = {node.id for node in configured_nodes}.difference(node.id for node in nodes)
    if unnamed_ids := sorted(unknown_ids.difference(node_ids, revoked_ids)):
        raise InputError(
            f"nodes {unnamed_ids} of cluster.toml are unreachable, and may have more complete "
            "logs; start them, or name them as lost too"
        )
    urls = {*client.config.urls, *(node.url for node in nodes)} - {""}
    running_ids = await asyncio.gather(*(_probe_node(client, url) for url in urls))
    if named_ids := sorted(set(node_ids).intersection(running_ids)):
        raise InputError(f"nodes {named_ids} answer this client, so they cannot be declared lost")
    return await client.recover_groups([node for node in node_ids if node not in unknown_ids])


async def _probe_node(client: Client, url: str) -> int | None:
    """Return the id of the node at `url`, or None if none answers there."""
    async with Client(replace(client.config, urls=[url]), timeout_s=PROBE_TIMEOUT_S) as probe:
        try:
            return (await probe.get_status()).node
        except ApiError as error:
            if isinstance(error, NodeConnectionError) or error.status_code == 503:
                return None
            raise


async def _wait_for_leases(client: Client) -> Status:
    """Return once no group waits for old leases, and the elections after that have had time.

    A group that restarts empty is `waiting` until one of its nodes announces the new replica.
    """
    status, remaining_poll_count = await client.get_status(), _ELECTION_POLL_COUNT
    while remaining_poll_count and _has_state(status, "waiting", "recovering", "electing"):
        await asyncio.sleep(POLL_INTERVAL_S)
        status = await client.get_status()
        is_recovering = _has_state(status, "recovering")
        remaining_poll_count = _ELECTION_POLL_COUNT if is_recovering else remaining_poll_count - 1
    return status


def _has_state(status: Status, *states: str) -> bool:
    return any(group.state in states for group in status.groups)
