"""Terminal output that several commands share."""

import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec
import typer

from cellvpp.protocol.views import Report

# Devices move between an offer and its dispatch, so most reports deviate by a few parts in 100,000.
NEGLIGIBLE_SHARE_OF_TARGET: Final = 0.001
RESOLUTION_MW: Final = 0.001


def format_report(report: Report, latency_ms: float, width: int = 0) -> str:
    """Return one line. Each power has at least `width` characters, so that lines form columns."""
    line = (
        f"target {report.target_mw:+{width},.3f} MW  "
        f"delivered {report.delivered_mw:+{width},.3f} MW  "
        f"shortfall {report.shortfall_mw:{width},.3f} MW  {latency_ms:6.1f} ms"
    )
    return f"{line}  {', '.join(_list_notes(report))}".rstrip()


def _list_notes(report: Report) -> list[str]:
    threshold_mw = max(NEGLIGIBLE_SHARE_OF_TARGET * abs(report.target_mw), RESOLUTION_MW)
    deviations_mw = msgspec.structs.asdict(report.shortfall_by_cause_mw)
    deviations_mw["overshoot"] = report.overshoot_mw
    notes = [
        f"{name} {power_mw:,.3f} MW"
        for name, power_mw in deviations_mw.items()
        if power_mw >= threshold_mw
    ]
    if report.unavailable_cell_count:
        notes.append(f"unavailable cells {report.unavailable_cell_count:,}")
    return notes


def print_warning(message: str) -> None:
    typer.echo(f"warning: {message}", err=True)


def print_next_command(*arguments: object) -> None:
    typer.echo(f"Next: cellvpp {shlex.join(map(str, arguments))}")


def print_next_step(output_path: Path, *next_arguments: object) -> None:
    typer.echo(f"\nOutput: {output_path}")
    print_next_command(*next_arguments)


@contextmanager
def report_disk_error(output_path: Path) -> Iterator[None]:
    """Exit with status 1 and one line if the block that writes `output_path` raises `OSError`."""
    try:
        yield
    except OSError as error:
        typer.echo(f"error: writing {output_path} failed: {error}", err=True)
        raise typer.Exit(1) from None
