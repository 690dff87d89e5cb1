"""`cellvpp wait`: the gate between the steps of a rolling operation."""

import asyncio
import contextlib
import time
from collections import Counter
from typing import Annotated, Final

import typer

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.cli.api_client import DataDirectory, run_with_client
from cellvpp.cli.output import print_next_command
from cellvpp.protocol.views import Status

POLL_INTERVAL_S: Final = 0.2
REQUIRED_HEALTHY_POLLS: Final = 5  # a node's view of the others lags by a few heartbeats
DEFAULT_TIMEOUT_S: Final = 600

Timeout = Annotated[int, typer.Option(min=1, help="Stop waiting and exit with 1 after this time.")]


def run_command(data_directory: DataDirectory, timeout_s: Timeout = DEFAULT_TIMEOUT_S) -> None:
    """Wait until every node is up and every group is healthy, so that one more host can stop."""
    run_with_client(data_directory, lambda client: wait_until_healthy(client, timeout_s))
    typer.echo("Every group is healthy.")
    print_next_command("status", "--data-dir", data_directory)


async def wait_until_healthy(
    client: Client, timeout_s: float, drained_node_id: int | None = None
) -> None:
    """Return once the cluster is healthy and `drained_node_id` has no replica, or exit with 1."""
    deadline_s = time.monotonic() + timeout_s
    healthy_poll_count, unhealthy_s, problem = 0, time.monotonic(), None
    while problem or healthy_poll_count < REQUIRED_HEALTHY_POLLS:
        await asyncio.sleep(POLL_INTERVAL_S)
        if problem := await _find_problem(client, drained_node_id):
            healthy_poll_count, unhealthy_s = 0, time.monotonic()
        else:
            healthy_poll_count += 1
            problem = await _find_missing_history(client, unhealthy_s)
        if problem and time.monotonic() > deadline_s:
            typer.echo(f"error: after {timeout_s:g} s, {problem}", err=True)
            raise typer.Exit(1)
    await _print_failed_periods(client)


async def _print_failed_periods(client: Client) -> None:
    """Every replica keeps their samples, so they do not forbid stopping a host."""
    with contextlib.suppress(ApiError):
        for repair in (await client.get_history_repairs()).nodes:
            for period in repair.failed_periods:
                typer.echo(
                    f"warning: node {repair.node} cannot sum the history of shard {period.shard} "
                    f"from {period.start:%FT%TZ}; its log has the error",
                    err=True,
                )


async def _find_missing_history(client: Client, since_s: float) -> str | None:
    """Name a replica that has completed no history repair that began after `since_s`."""
    max_age_s = time.monotonic() - since_s
    try:
        repairs = await client.get_history_repairs()
    except ApiError as error:
        if not error.is_retryable:
            raise
        return str(error)
    for repair in repairs.nodes:
        if repair.age_s is None or repair.age_s > max_age_s:
            return f"node {repair.node} has not fetched all history files from its peers"
    return None


async def _find_problem(client: Client, drained_node_id: int | None) -> str | None:
    try:
        status = await client.get_status()
    except ApiError as error:
        if not error.is_retryable:
            raise
        return str(error)
    for node in status.nodes:
        if node.id == drained_node_id and node.replica_count:
            return f"node {node.id} still has {node.replica_count} replicas"
        if node.replica_count and node.state in ("down", "catching_up", "draining"):
            return f"node {node.id} is {node.state}"
        # A host that will not return is drained one node at a time, beside its other down nodes.
        if node.state == "down" and drained_node_id is None:
            return f"node {node.id} is down; start it, or drain it if it will not return"
    for group in status.groups:
        if group.state != "healthy":
            return f"group {group.id} is {group.state}: {group.detail}"
    return _find_host_majority(status)


def _find_host_majority(status: Status) -> str | None:
    """Name a group that would lose its quorum with one host, unless no placement avoids that."""
    hosts = {node.id: node.host for node in status.nodes}
    node_counts = Counter(node.host for node in status.nodes if node.state == "up")
    for group in status.groups:
        replica_count = len(group.replicas)
        minority_count = (replica_count - 1) // 2
        capacity = sum(min(count, minority_count) for count in node_counts.values())
        for host, count in Counter(map(hosts.get, group.replicas)).items():
            # A group has an even number of replicas only while it moves one.
            if count > minority_count and capacity > 2 * minority_count:
                return (
                    f"host {host} has {count} of the {replica_count} replicas of group {group.id}"
                )
    return None
