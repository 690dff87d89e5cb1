"""What the commands that play or audit a scenario share: signals, output and exit codes."""

import asyncio
import re
import signal
import tempfile
from collections.abc import Coroutine
from datetime import datetime
from pathlib import Path
from typing import Annotated, Any, Final, TypeVar

import typer
import uvloop

from cellvpp.api.errors import ApiError
from cellvpp.audit.run_records import DeskRecord
from cellvpp.cli.output import format_report
from cellvpp.errors import InputError
from cellvpp.simulator.live.waiting import RunError
from cellvpp.simulator.scenario import list_bundled_names
from cellvpp.simulator.summary import Summary

DEFAULT_OUTPUT_PARENT: Final = Path("runs")

ResultT = TypeVar("ResultT")
ScenarioArgument = Annotated[
    str, typer.Argument(help=f"A scenario file, or one of: {', '.join(list_bundled_names())}.")
]
OutputOption = Annotated[
    Path | None,
    typer.Option(help="A new or empty directory.", show_default="a new one under runs/"),
]


def run_until_signal(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Run `coroutine`. SIGINT and SIGTERM cancel it, and then raise `KeyboardInterrupt`."""

    async def run_cancellably() -> ResultT:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        return await task

    try:
        return uvloop.run(run_cancellably())
    except asyncio.CancelledError:
        raise KeyboardInterrupt from None
    except (RunError, ApiError) as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(1) from None


def check_output_directory(output: Path | None) -> None:
    if output is not None and output.exists() and (not output.is_dir() or any(output.iterdir())):
        raise InputError(f"--output {output} exists and is not an empty directory")


def create_output_directory(output: Path | None, scenario_name: str) -> Path:
    """Create `output`, or else a directory with a unique name under `runs/`."""
    check_output_directory(output)
    path = output or DEFAULT_OUTPUT_PARENT
    safe_name = re.sub(r"\W+", "-", scenario_name)[:40]
    try:
        path.mkdir(parents=True, exist_ok=True)
        if output is None:
            prefix = f"{safe_name}-{datetime.now():%Y%m%d-%H%M%S}-"
            path /= Path(tempfile.mkdtemp(prefix=prefix, dir=path)).name
    except OSError as error:
        raise InputError(f"cannot create the output directory {path}: {error.strerror}") from error
    return path


def print_dispatch(record: DeskRecord, interval_s: float) -> None:
    prefix = f"{record.index * interval_s:8.3f} s  "
    if record.report is None:
        line = f"{prefix}target {record.target_mw:+10,.3f} MW  no report: {record.error}"
        typer.secho(line, fg="red")
    else:
        typer.echo(prefix + format_report(record.report, 1000 * record.latency_s, width=10))


def print_summary(summary: Summary) -> None:
    count = summary.dispatch_count
    rows = {
        "On target": f"{summary.on_target_count} of {count} intervals",
        "Off-target reasons": _format_figures(summary.off_target_reason_counts, "d"),
        "Requested target met": (
            f"{summary.requested_target_met_count} of {count} intervals, "
            f"shortfall {summary.shortfall_mwh:.3f} MWh"
        ),
        "Missed deadlines": str(summary.missed_deadline_count),
        "Unforced lapses": str(summary.unforced_lapse_count),
        "Latency (ms)": _format_figures(summary.latency_ms, ".1f"),
        "Voltage (pu)": _format_figures(summary.voltage_pu, ".4f"),
        "Violations": _format_figures(summary.violations, "d"),
        "CPU (s)": _format_figures(summary.cpu_s, ".1f"),
        "Memory (MB)": _format_figures({"peak": summary.peak_rss_mb}, ",.0f"),
    }
    typer.echo()
    for label, text in rows.items():
        if text:
            typer.echo(f"{label:<22}{text}")
    for line in dict.fromkeys(summary.findings + summary.failures):
        typer.secho(f"  {line}", fg="red")
    if summary.has_passed:
        typer.secho("All four promises held.", fg="green", bold=True)
    else:
        verdict = "A promise was broken." if summary.findings else "The run failed."
        typer.secho(verdict, fg="red", bold=True)
    for warning in summary.list_warnings():
        typer.secho(f"warning: {warning}", fg="yellow")


def _format_figures(figures: dict[str, Any], number_format: str) -> str:
    known = {name: value for name, value in figures.items() if value is not None}
    return ", ".join(f"{name} {value:{number_format}}" for name, value in known.items())
