"""`cellvpp limit`: set, list and lift operator limits on a running cluster."""

import asyncio
import math
import time
from datetime import UTC, datetime, timedelta
from operator import attrgetter
from typing import Annotated, Final

import msgspec
import typer

from cellvpp.api.client import Client
from cellvpp.cli.api_client import DataDirectory, report_error_after_effect, run_with_client
from cellvpp.cli.output import print_next_command
from cellvpp.cli.wait import POLL_INTERVAL_S
from cellvpp.errors import InputError
from cellvpp.protocol.limits import LimitView, OperatorLimit

LISTED_HOME_COUNT: Final = 5
MAX_DURATION_S: Final = 366 * 86_400

app = typer.Typer(help="Set, list and lift limits on the export or import of a region.")

Name = Annotated[str, typer.Argument(help="The limit's name.")]


@app.command("set")
def set_limit(
    name: Name,
    data_directory: DataDirectory,
    feeders: Annotated[list[str] | None, typer.Option("--feeder", help="An id or a name.")] = None,
    cells: Annotated[list[str] | None, typer.Option("--cell", help="An id or a name.")] = None,
    homes: Annotated[list[str] | None, typer.Option("--home", help="An id or a name.")] = None,
    export_mw: Annotated[float | None, typer.Option(help="Their total net export.")] = None,
    import_mw: Annotated[float | None, typer.Option(help="Their total net import.")] = None,
    stops_inverters: Annotated[
        bool, typer.Option("--stop-inverters", help="An emergency stop: end all their generation.")
    ] = False,
    duration_s: Annotated[
        float | None, typer.Option("--duration", help="Seconds until it lifts itself.")
    ] = None,
    timeout_s: Annotated[
        int, typer.Option("--timeout", min=0, help="Seconds to wait until it is met.")
    ] = 60,
) -> None:
    """Create or replace a limit. Exit with status 1 if it is in force but not yet met."""
    if not (feeders or cells or homes) or (export_mw, import_mw, stops_inverters) == (
        None,
        None,
        False,
    ):
        raise InputError(
            "a limit needs --feeder, --cell or --home, "
            "and --export-mw or --import-mw or --stop-inverters"
        )
    if duration_s is not None and not 0 < duration_s <= MAX_DURATION_S:
        raise InputError(f"--duration must be above 0 and at most {MAX_DURATION_S} seconds")

    async def set_and_wait(client: Client) -> LimitView:
        view = await client.set_limit(
            name,
            feeders=[await _resolve_element(client, "feeders", text) for text in feeders or ()],
            cells=[await _resolve_element(client, "cells", text) for text in cells or ()],
            homes=[await _resolve_element(client, "homes", text) for text in homes or ()],
            export_limit_mw=export_mw,
            import_limit_mw=import_mw,
            expires_at=datetime.now(UTC) + timedelta(seconds=duration_s) if duration_s else None,
            stops_inverters=stops_inverters,
        )
        typer.echo(f"Limit {name} is in force. Homes: {view.home_count:,}.")
        deadline_s = time.monotonic() + min(timeout_s, (duration_s or math.inf) / 2)
        while not view.is_met and time.monotonic() < deadline_s:
            await asyncio.sleep(POLL_INTERVAL_S)
            with report_error_after_effect(f"limit {name} was set"):
                view = await _get_unchanged_limit(client, view)
        return view

    view = run_with_client(data_directory, set_and_wait)
    typer.echo(format_limit(view))
    print_next_command("limit", "lift", name, "--data-dir", data_directory)
    if timeout_s and not view.is_met:
        raise typer.Exit(1)


@app.command("list")
def list_limits(
    data_directory: DataDirectory,
    as_json: Annotated[bool, typer.Option("--json", help="Print the limits as JSON.")] = False,
) -> None:
    """Print every limit, and how far it is met."""
    limits = run_with_client(data_directory, Client.list_limits)
    text = "\n".join(map(format_limit, limits.limits)) or "No limit is in force."
    typer.echo(msgspec.json.encode(limits).decode() if as_json else text)


@app.command("lift")
def lift_limit(name: Name, data_directory: DataDirectory) -> None:
    """Lift a limit."""
    run_with_client(data_directory, lambda client: client.delete_limit(name))
    typer.echo(f"Limit {name} is lifted.")
    print_next_command("limit", "list", "--data-dir", data_directory)


def format_limit(view: LimitView) -> str:
    expiry = f", until {view.expires_at.isoformat(timespec='seconds')}" if view.expires_at else ""
    lines = [f"{view.name}: {'met' if view.is_met else 'NOT MET'}{expiry}"]
    lines += ["  emergency stop of all inverters"] * view.stops_inverters
    for direction, limit_mw, permitted_mw in (
        ("export", view.export_limit_mw, view.permitted_export_mw),
        ("import", view.import_limit_mw, view.permitted_import_mw),
    ):
        if limit_mw is not None:
            permitted = "not reported yet" if permitted_mw is None else f"{permitted_mw:,.4f} MW"
            lines.append(f"  {direction} limit {limit_mw:,.4f} MW, permitted {permitted}")
    if view.import_limit_mw is not None and view.load_mw is not None:
        lines.append(f"  uncontrolled load {view.load_mw:,.4f} MW")
    if view.import_limit_mw is not None and view.unread_cell_count:
        lines.append(f"  no load reading from {view.unread_cell_count:,} cells")
    if (metered_mw := view.metered_net_export_mw) is not None:
        lines.append(
            f"  metered net export {metered_mw:,.4f} MW at {view.metered_home_count:,} homes"
        )
    acknowledged_count = view.home_count - view.unacknowledged_home_count
    lines.append(f"  acknowledged by {acknowledged_count:,} of {view.home_count:,} homes")
    lines += [
        f"  waiting for {home.name} (id {home.id}{'' if home.is_online else ', offline'})"
        for home in view.unacknowledged_homes[: None if view.stops_inverters else LISTED_HOME_COUNT]
    ]
    return "\n".join(lines)


async def _get_unchanged_limit(client: Client, view: LimitView) -> LimitView:
    """Return the present view of a limit, or exit with status 1 if it no longer has its terms."""
    get_terms = attrgetter(*OperatorLimit.__struct_fields__)
    for present in (await client.list_limits()).limits:
        if get_terms(present) == get_terms(view):
            return present
    typer.echo(f"error: limit {view.name} was lifted or replaced before it was met", err=True)
    raise typer.Exit(1)


async def _resolve_element(client: Client, axis: str, text: str) -> int:
    """Return the id that `text` is or names. Digits are an id, unless prefixed with `name:`."""
    if text.isdecimal():
        return int(text)
    name = text.removeprefix("name:")
    ids = await client.find_ids(axis, name)
    if len(ids) != 1:
        raise InputError(f"{len(ids)} {axis} are named {name!r}{f': ids {ids}' if ids else ''}")
    return ids[0]
