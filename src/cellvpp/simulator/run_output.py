"""Writes a run's output directory: `summary.json`, `dispatches.jsonl` and `cells.csv`."""

import csv
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from msgspec.structs import replace

from cellvpp.audit.run import AuditResult, audit_run
from cellvpp.audit.run_records import RunRecords
from cellvpp.protocol.views import METERED_FIELDS
from cellvpp.simulator.report.page import write_run_report
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.summary import (
    Baseline,
    Execution,
    Summary,
    list_cell_summaries,
    summarise_run,
)
from cellvpp.simulator.trace import write_trace
from cellvpp.spreadsheets import escape_formula

CELL_COLUMNS: Final = (
    "cell",
    "feeder",
    "home_count",
    "voltage_min_pu",
    "voltage_max_pu",
    "solar_available_kwh",
    "curtailed_kwh",
    "most_curtailed_home",
    "most_curtailed_kwh",
    "binding_element",
    "cell_name",
    "feeder_name",
    "dispatch_curtailed_kwh",
)


def write_run_output(
    output_directory: Path,
    scenario: Scenario,
    records: RunRecords,
    execution: Execution,
    baselines: dict[str, Baseline] | None = None,
) -> Summary:
    """Audit `records`, and write the results into the existing `output_directory`."""
    result = audit_run(records)
    summary = replace(summarise_run(scenario, records, result, execution), baselines=baselines)
    _write_dispatches(output_directory / "dispatches.jsonl", records, result)
    _write_cells(output_directory / "cells.csv", records)
    if scenario.trace:
        write_trace(output_directory / "trace.csv", records)
    content = msgspec.json.format(msgspec.json.encode(summary))
    (output_directory / "summary.json").write_bytes(content + b"\n")
    write_run_report(output_directory)
    return summary


def _write_dispatches(path: Path, records: RunRecords, result: AuditResult) -> None:
    """Each row is the report that the desk received, its metered power and its score."""
    stored = {report.sequence: report for report in records.stored_reports or ()}
    rows = {}
    for post, report in records.list_received_reports():
        metered = stored.get(report.sequence, report)
        rows[post.index] = msgspec.structs.asdict(report) | {
            name: getattr(metered, name) for name in METERED_FIELDS
        }
    lines = [rows.get(score.index, {}) | msgspec.structs.asdict(score) for score in result.scores]
    path.write_bytes(msgspec.json.Encoder().encode_lines(lines))


def _write_cells(path: Path, records: RunRecords) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file)
        writer.writerow(CELL_COLUMNS)
        for part in list_cell_summaries(records):
            columns = (
                part.cells.ids,
                part.cells.feeder_ids,
                part.cells.home_counts,
                np.char.mod("%.5f", part.voltage_min_pu),
                np.char.mod("%.5f", part.voltage_max_pu),
                np.char.mod("%.4f", part.solar_available_wh / 1000),
                np.char.mod("%.4f", part.curtailed_wh / 1000),
                part.most_curtailed_home,
                np.char.mod("%.4f", part.most_curtailed_wh / 1000),
                map(escape_formula, part.binding_element),
                map(escape_formula, part.cells.names),
                map(escape_formula, part.cells.feeder_names),
                np.char.mod("%.4f", np.divide(part.dispatch_curtailed_wh, 1000)),
            )
            writer.writerows(zip(*columns, strict=True))
