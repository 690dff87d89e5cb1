"""Renders runs as one HTML file, with the console's styles and chart code inlined."""

import heapq
from collections.abc import Sequence
from pathlib import Path
from string import ascii_uppercase
from typing import Any, Final

import jinja2
import msgspec

from cellvpp.api.console_files import CONSOLE_DIRECTORY
from cellvpp.simulator.report.baselines import list_baseline_rows
from cellvpp.simulator.report.charts import list_charts, list_times_s
from cellvpp.simulator.report.figures import (
    PROMISES,
    compute_promise_verdict,
    compute_verdict,
    describe_cause,
    describe_service,
    format_energy,
    list_figures,
)
from cellvpp.simulator.report.run import Run, read_run

LISTED_CELL_COUNT: Final = 10
LISTED_EXCURSION_COUNT: Final = 1000


def write_run_report(output_directory: Path) -> Path:
    """Write `report.html` from the other files of `output_directory`, and return its path."""
    path = output_directory / "report.html"
    path.write_text(render_page([read_run(output_directory)]), encoding="utf-8")
    return path


def render_page(runs: Sequence[Run]) -> str:
    """Return the report of one run, or of two runs side by side."""
    environment = jinja2.Environment(
        loader=jinja2.FileSystemLoader(Path(__file__).parent),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
    )
    return environment.get_template("report.html.jinja").render(
        runs=[
            _create_context(run, f"{ascii_uppercase[index]}: " if len(runs) > 1 else "")
            for index, run in enumerate(runs)
        ],
        describe_cause=describe_cause,
        format_energy=format_energy,
        read_console_file=lambda name: (CONSOLE_DIRECTORY / name).read_text(encoding="utf-8"),
    )


def _create_context(run: Run, label: str) -> dict[str, Any]:
    curtailed_cells = (cell for cell in run.cells if cell.curtailed_kwh > 0)
    events = sorted(run.summary.events, key=lambda event: event["at_s"])
    numbers_by_time: dict[float, list[str]] = {}
    for number, event in enumerate(events, start=1):
        numbers_by_time.setdefault(event["at_s"], []).append(str(number))
    return {
        "title": label + run.title,
        "excursions": run.summary.list_deepest_excursions(LISTED_EXCURSION_COUNT),
        "feeder_names": {cell.cell: cell.feeder_name or cell.feeder for cell in run.cells},
        "summary": run.summary,
        "figures": list_figures(run),
        "verdict": compute_verdict(run.summary),
        "service": describe_service(run.summary),
        "baseline_rows": list_baseline_rows(run.summary),
        "verdicts": [
            (promise, compute_promise_verdict(run.summary, promise)) for promise in PROMISES
        ],
        "cells": heapq.nlargest(LISTED_CELL_COUNT, curtailed_cells, lambda row: row.curtailed_kwh),
        "events": events,
        "plot": {
            "start_time": run.summary.start_time,
            "times_s": list_times_s(run),
            "markers": [
                {"x": at_s, "label": ", ".join(numbers)}
                for at_s, numbers in numbers_by_time.items()
            ],
            "charts": msgspec.to_builtins(list_charts(run)),
        },
    }
