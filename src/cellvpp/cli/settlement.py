"""`cellvpp settlement`: how well a resource tracked in a period, and its 5-minute table."""

from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from cellvpp.api.settlement_csv import CSV_HEADER, format_csv_rows
from cellvpp.cli.api_client import DataDirectory, Resource, run_with_client
from cellvpp.cli.export import Timestamp, stage_output
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.protocol.settlement import SettlementPage


def run_command(
    data_directory: DataDirectory,
    since: Timestamp = None,
    until: Timestamp = None,
    resource: Resource = DEFAULT_RESOURCE,
    output_path: Annotated[
        Path | None, typer.Option("--output", help="A CSV file for the 5-minute rows.")
    ] = None,
) -> None:
    """Print a resource's energy and performance score, by default of the last 24 hours."""
    settlement = run_with_client(
        data_directory, lambda client: client.get_settlement(since, until, resource)
    )
    typer.echo(format_settlement(settlement))
    if output_path:
        with stage_output(output_path) as path:
            content = CSV_HEADER + format_csv_rows(settlement.intervals)
            path.write_text(content, encoding="utf-8", newline="")
        typer.echo(f"Wrote {len(settlement.intervals):,} rows to {output_path}")


def format_settlement(settlement: SettlementPage) -> str:
    total, counts = settlement.total, Counter(row.status for row in settlement.intervals)
    parts = total.precision_score, total.correlation_score, total.delay_score
    precision, correlation, delay = (_format_figure(each, "{:.3f}") for each in parts)
    figures = {
        "period": f"{total.duration_s // 60:,} minutes from {total.start:%Y-%m-%d %H:%M} UTC",
        "rows": ", ".join(f"{count:,} {status}" for status, count in sorted(counts.items())),
        "requested": _format_figure(total.requested_mwh, "{:+,.6f} MWh"),
        "delivered": _format_figure(total.measured_mwh, "{:+,.6f} MWh")
        + f" for {_format_figure(total.measured_request_mwh, '{:+,.6f} MWh')} requested in the"
        + f" {total.measured_s:,} of {total.duration_s:,} s that have final values",
        "baseline": _format_figure(total.baseline_mwh, "{:+,.6f} MWh"),
        "on target": _format_figure(total.on_target_fraction, "{:.1%}")
        + f" ({total.report_count or 0:,} reports, "
        + f"{total.unmeasured_report_count or 0:,} of them not measured)",
        "mean error": _format_figure(total.mean_error_mw, "{:,.3f} MW"),
        "score": _format_figure(total.score, "{:.3f}")
        + f" (precision {precision}, correlation {correlation}, delay {delay})",
    }
    return "\n".join(f"{label:<12}{text or 'none'}" for label, text in figures.items())


def _format_figure(value: float | None, template: str) -> str:
    return "unknown" if value is None else template.format(value)
