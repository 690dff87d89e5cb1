"""Terminal output of a run: one line per dispatch, and the summary."""

from typing import Any, Final

import typer

from cellvpp.audit.run_records import DeskRecord
from cellvpp.cli.output import format_report
from cellvpp.simulator.report.baselines import list_baseline_rows
from cellvpp.simulator.report.figures import (
    MISSING,
    compute_verdict,
    describe_excursion,
    describe_service,
    list_tracking_figures,
    list_voltage_figures,
)
from cellvpp.simulator.summary import Summary

_MAX_PRINTED_EXCURSION_COUNT: Final = 10


def print_dispatch(record: DeskRecord, interval_s: float) -> None:
    prefix = f"{record.index * interval_s:8.3f} s  "
    if record.report is None:
        line = f"{prefix}target {record.target_mw:+10,.3f} MW  no report: {record.error}"
        typer.secho(line, fg="red")
    else:
        typer.echo(prefix + format_report(record.report, 1000 * record.latency_s, width=10))


def print_summary(summary: Summary) -> None:
    rows = {
        **list_tracking_figures(summary),
        "Off-target reasons": _format_figures(summary.off_target_reason_counts, "d"),
        "Latency (ms)": _format_figures(summary.latency_ms, ".1f"),
        "Voltage (pu)": _format_figures(summary.voltage_pu, ".4f"),
        **list_voltage_figures(summary),
        "Violations": _format_figures(summary.violations, "d"),
        "CPU (s)": _format_figures(summary.cpu_s, ".1f"),
        "Memory (MB)": _format_figures({"peak": summary.peak_rss_mb}, ",.0f"),
    }
    typer.echo()
    for label, text in rows.items():
        if text and text != MISSING:
            typer.echo(f"{label:<23}{text}")
    _print_excursions(summary)
    for index, row in enumerate(list_baseline_rows(summary)):
        typer.secho("".join(f"{text:<23}" for text in row).rstrip(), bold=not index)
    for line in dict.fromkeys(summary.findings + summary.failures):
        typer.secho(f"  {line}", fg="red")
    verdict = compute_verdict(summary)
    typer.secho(verdict.text, fg=verdict.terminal_color, bold=True)
    if service := describe_service(summary):
        typer.secho(service, bold=True)
    for warning in summary.list_warnings():
        typer.secho(f"warning: {warning}", fg="yellow")


def _print_excursions(summary: Summary) -> None:
    events = summary.list_deepest_excursions(_MAX_PRINTED_EXCURSION_COUNT)
    for event in events:
        typer.secho(f"  excursion: {describe_excursion(event)}", fg="yellow")
    if summary.excursions and (omitted_count := summary.excursions.count - len(events)):
        typer.secho(f"  excursion: {omitted_count:,} more are in summary.json", fg="yellow")


def _format_figures(figures: dict[str, Any], number_format: str) -> str:
    known = {name: value for name, value in figures.items() if value is not None}
    return ", ".join(f"{name} {value:{number_format}}" for name, value in known.items())
