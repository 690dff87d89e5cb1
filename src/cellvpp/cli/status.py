"""`cellvpp status`: the nodes, the groups and the capacity of a running cluster."""

from collections import Counter
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.table import Table

from cellvpp.api.client import Client
from cellvpp.cli.api_client import DataDirectory, run_with_client
from cellvpp.cli.output import print_next_command
from cellvpp.protocol.grid_health import MAX_LISTED_ALARM_COUNT
from cellvpp.protocol.schedule import ALL_RESOURCES
from cellvpp.protocol.views import Capacity, FeederTable, Status


def run_command(
    data_directory: DataDirectory,
    as_json: Annotated[bool, typer.Option("--json", help="Print the status as JSON.")] = False,
) -> None:
    """Print the nodes, groups and capacity of a running cluster."""

    async def print_status(client: Client) -> None:
        status = await client.get_status()
        if as_json:
            typer.echo(msgspec.json.encode(status).decode())
            return
        Console(markup=False, emoji=False).print(create_node_table(status))
        typer.echo(format_groups(status))
        typer.echo(format_load_shedding(status))
        if status.dispatcher_head is not None:
            capacity = await client.get_capacity(resource=ALL_RESOURCES)
            typer.echo(format_capacity(capacity))
            if capacity.alarm_cell_count:
                typer.echo(format_alarms(await client.list_feeders()))
        print_next_command("export", "--data-dir", data_directory, "--output", "dispatches.csv")

    run_with_client(data_directory, print_status)


def create_node_table(status: Status) -> Table:
    table = Table("node", "state", "site", "heads", "replicas", "pid", "url", box=None)
    for node in status.nodes:
        values = (node.id, node.state, node.site, node.head_count, node.replica_count)
        style = None if node.state == "up" else "yellow"
        table.add_row(*map(str, values), str(node.pid or "-"), node.url, style=style)
    return table


def format_groups(status: Status) -> str:
    """Return the group counts by state, and one line for each distinct problem."""
    state_counts = Counter(group.state for group in status.groups)
    counts = ", ".join(f"{count} {state}" for state, count in state_counts.most_common())
    head = "none" if status.dispatcher_head is None else f"node {status.dispatcher_head}"
    ids_by_problem: dict[str, list[str]] = {}
    for group in status.groups:
        if group.state != "healthy":
            ids_by_problem.setdefault(f"{group.state}: {group.detail}", []).append(str(group.id))
    lines = [f"  {problem} (groups {', '.join(ids)})" for problem, ids in ids_by_problem.items()]
    return "\n".join([f"Groups: {counts}. Dispatcher head: {head}.", *lines])


def format_load_shedding(status: Status) -> str:
    lines = [
        f"  node {node_id} is overloaded, and sheds {', '.join(shed_work)}"
        for node_id, shed_work in status.load_shedding.items()
        if shed_work
    ]
    return "\n".join(["Load shedding:", *lines]) if lines else "Load shedding: none."


def format_capacity(capacity: Capacity) -> str:
    return (
        f"Homes: {capacity.leased_home_count:,} of {capacity.home_count:,} hold a lease, "
        f"{capacity.lapsed_home_count:,} lapsed, "
        f"{capacity.unavailable_cell_count:,} cells unavailable.\n"
        f"Capacity: baseline {capacity.baseline_mw:+,.3f} MW, up {capacity.up_mw:,.3f} MW, "
        f"down {capacity.down_mw:,.3f} MW, {capacity.stored_mwh:,.3f} MWh stored."
    )


def format_alarms(feeders: FeederTable) -> str:
    heading = f"Cells with alarms: {sum(feeders.alarm_cell_count):,}."
    if len(feeders.alarms) == MAX_LISTED_ALARM_COUNT:
        heading += f" The first {MAX_LISTED_ALARM_COUNT} alarms; /v1/cells/ID has all of a cell's:"
    return "\n  ".join([heading, *feeders.alarms])
