"""`cellvpp schedule`: set, show and cancel the blocks of a running cluster."""

from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.schemas import ScheduleTerms
from cellvpp.cli.api_client import DataDirectory, Resource, run_with_client
from cellvpp.errors import InputError
from cellvpp.grid.tables import read_text
from cellvpp.protocol.schedule import DEFAULT_RESOURCE, Block
from cellvpp.protocol.views import ScheduleView

app = typer.Typer(help="Set, show and cancel blocks of power that run without a desk.")

AsJson = Annotated[bool, typer.Option("--json", help="Print the schedule as JSON.")]


@app.command("show")
def show_schedule(
    data_directory: DataDirectory, resource: Resource = DEFAULT_RESOURCE, as_json: AsJson = False
) -> None:
    """Print the blocks that have not ended."""
    _run_operation(data_directory, lambda client: client.get_schedule(resource), as_json)


@app.command("add")
def add_block(
    data_directory: DataDirectory,
    duration_s: Annotated[float, typer.Option("--duration", help="Seconds; at least 300.")],
    starts_at: Annotated[
        str | None, typer.Option(help="Such as 2030-01-31T17:00:00+10:00. Default: now.")
    ] = None,
    export_change_mw: Annotated[
        float | None, typer.Option(help="Change from the baseline. Export is positive.")
    ] = None,
    net_export_mw: Annotated[
        float | None, typer.Option(help="Absolute net export, instead of a change.")
    ] = None,
    ramp_s: Annotated[float, typer.Option("--ramp", help="Seconds to reach that power.")] = 0.0,
    minimum_stored_mwh: Annotated[
        float | None, typer.Option(help="The reserve during this block. Default: the schedule's.")
    ] = None,
    resource: Resource = DEFAULT_RESOURCE,
    as_json: AsJson = False,
) -> None:
    """Add one block to the schedule."""
    try:
        start = datetime.now(UTC) if starts_at is None else msgspec.convert(starts_at, datetime)
    except msgspec.ValidationError:
        raise InputError(f"--starts-at {starts_at!r} is not an RFC 3339 timestamp") from None
    block = Block(start, duration_s, ramp_s, export_change_mw, net_export_mw, minimum_stored_mwh)

    async def extend_schedule(client: Client) -> ScheduleView:
        view = await client.get_schedule(resource)
        _check_confirmed(view)
        return await _store_view(client, replace(view, blocks=[*view.blocks, block]))

    _run_operation(data_directory, extend_schedule, as_json)


@app.command("set")
def set_schedule(
    path: Annotated[Path, typer.Argument(help='A JSON file: {"blocks": [...]}.')],
    data_directory: DataDirectory,
    resource: Resource = DEFAULT_RESOURCE,
    as_json: AsJson = False,
) -> None:
    """Replace all blocks by those of a file."""
    text = read_text(path)
    try:
        terms = msgspec.json.decode(text, type=ScheduleTerms)
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error
    blocks = [Block(**msgspec.structs.asdict(block)) for block in terms.blocks]
    _run_operation(
        data_directory,
        lambda client: client.set_schedule(
            blocks, resource, minimum_stored_mwh=terms.minimum_stored_mwh
        ),
        as_json,
    )


@app.command("reserve")
def set_reserve(
    minimum_stored_mwh: Annotated[float, typer.Argument(help="0 for no reserve.")],
    data_directory: DataDirectory,
    resource: Resource = DEFAULT_RESOURCE,
    as_json: AsJson = False,
) -> None:
    """Set the stored energy that no dispatch takes from the batteries. The blocks remain."""

    async def replace_reserve(client: Client) -> ScheduleView:
        _check_confirmed(view := await client.get_schedule(resource))
        return await _store_view(client, replace(view, minimum_stored_mwh=minimum_stored_mwh))

    _run_operation(data_directory, replace_reserve, as_json)


@app.command("cancel")
def cancel_block(
    data_directory: DataDirectory, resource: Resource = DEFAULT_RESOURCE, as_json: AsJson = False
) -> None:
    """Cancel the block that is running. Later blocks remain."""
    _run_operation(data_directory, lambda client: client.cancel_block(resource), as_json)


@app.command("clear")
def clear_schedule(
    data_directory: DataDirectory, resource: Resource = DEFAULT_RESOURCE, as_json: AsJson = False
) -> None:
    """Remove all blocks. The reserve remains."""
    _run_operation(data_directory, lambda client: client.set_schedule([], resource), as_json)


@app.command("confirm")
def confirm_schedule(
    data_directory: DataDirectory, resource: Resource = DEFAULT_RESOURCE, as_json: AsJson = False
) -> None:
    """Let the schedule run again after a restore or a recovery."""

    async def repeat_schedule(client: Client) -> ScheduleView:
        return await _store_view(client, await client.get_schedule(resource))

    _run_operation(data_directory, repeat_schedule, as_json)


def format_schedule(view: ScheduleView) -> str:
    lines = [_format_block(block) for block in view.blocks] or ["No block is scheduled."]
    if view.minimum_stored_mwh:
        lines.append(f"Batteries keep {view.minimum_stored_mwh:g} MWh.")
    if not view.is_confirmed:
        lines.append("NOT RUNNING after a restore or a recovery: `schedule confirm` resumes it.")
    if view.committed_until:
        lines.append(
            f"Polled homes may hold a removed block until {_format_time(view.committed_until)}."
        )
    return "\n".join(lines)


def _format_block(block: Block) -> str:
    kind = "change" if block.net_export_mw is None else "net export"
    power_mw = block.export_change_mw or block.net_export_mw or 0.0
    ramp = f", ramp {block.ramp_s:g} s" if block.ramp_s else ""
    period = f"{_format_time(block.starts_at)} to {_format_time(block.ends_at)}"
    reserve_mwh = block.minimum_stored_mwh
    reserve = "" if reserve_mwh is None else f", keep {reserve_mwh:g} MWh"
    return f"{period}  {kind} {power_mw:g} MW{ramp}{reserve}"


def _format_time(time: datetime) -> str:
    return time.astimezone().isoformat(timespec="seconds")


def _check_confirmed(view: ScheduleView) -> None:
    if not view.is_confirmed:
        raise InputError("the schedule awaits confirmation; run `schedule confirm` or `clear`")


async def _store_view(client: Client, view: ScheduleView) -> ScheduleView:
    return await client.set_schedule(
        view.blocks,
        view.resource,
        minimum_stored_mwh=view.minimum_stored_mwh,
        read_version=view.version,
    )


def _run_operation(
    data_directory: Path, operation: Callable[[Client], Awaitable[ScheduleView]], as_json: bool
) -> None:
    view = run_with_client(data_directory, operation)
    typer.echo(msgspec.json.encode(view).decode() if as_json else format_schedule(view))
