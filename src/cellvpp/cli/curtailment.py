"""`cellvpp curtailment`: the export service report of a period."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any, Final

import typer

from cellvpp.cli.api_client import DataDirectory, run_with_client
from cellvpp.cli.export import Timestamp, stage_output
from cellvpp.cli.output import print_warning
from cellvpp.protocol.export_service import ExportService

_ENERGY_FIELDS: Final = ("network", "contract", "operator", "lapse", "dispatch")
_HEADINGS: Final = (
    *(f"{name} kWh" for name in _ENERGY_FIELDS),
    "full export",
    "default",
    "observed",
)


class ElementKind(StrEnum):
    FEEDER = "feeder"
    CELL = "cell"
    HOME = "home"


def run_command(
    data_directory: DataDirectory,
    by: Annotated[ElementKind, typer.Option(help="What each row is.")] = ElementKind.CELL,
    feeder: Annotated[int | None, typer.Option(min=0, help="Only inside this feeder id.")] = None,
    cell: Annotated[int | None, typer.Option(min=0, help="Only inside this cell id.")] = None,
    since: Timestamp = None,
    until: Timestamp = None,
    output_path: Annotated[
        Path | None, typer.Option("--output", help="Write every row to this CSV file instead.")
    ] = None,
) -> None:
    """Rank cells by the solar energy that the network cost them, by default in the last day."""
    query: dict[str, Any] = {"by": by.value, "feeder": feeder, "cell": cell}
    if output_path:
        with stage_output(output_path) as path:
            path.write_bytes(
                run_with_client(
                    data_directory,
                    lambda client: client.get_export_service_csv(since, until, **query),
                )
            )
        typer.echo(f"Wrote {output_path}")
        return
    view = run_with_client(
        data_directory, lambda client: client.get_export_service(since, until, limit=20, **query)
    )
    duration_s = (view.until - view.since).total_seconds()
    typer.echo(f"Solar energy curtailed from {view.since:%F %R} to {view.until:%F %R} UTC")
    typer.echo("".join(f"{heading:>14}" for heading in _HEADINGS))
    typer.echo(f"{_format_figures(view.total, duration_s)}  all {view.element_count:,} {by}s")
    for element in view.elements:
        typer.echo(f"{_format_figures(element, duration_s)}  {by} {element.id} {element.name!r}")
    if view.unreachable_nodes:
        print_warning(f"nodes {view.unreachable_nodes} did not answer, and may have more rows")


def _format_figures(service: ExportService, duration_s: float) -> str:
    energies_wh = (getattr(service, f"{name}_wh") for name in _ENERGY_FIELDS)
    texts = ["unknown" if each is None else f"{each / 1000:,.1f}" for each in energies_wh]
    for time_s in service.full_export_s, service.default_s:
        texts.append(f"{(time_s or 0) / service.timed_s:.1%}" if service.timed_s else "unknown")
    texts.append(f"{service.observed_s / duration_s:.1%}")
    return "".join(f"{text:>14}" for text in texts)
