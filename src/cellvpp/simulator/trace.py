"""`trace.csv`: the true state of every home at every physics step."""

import csv
from collections.abc import Iterator
from itertools import groupby, repeat
from pathlib import Path
from typing import Any, Final

import numpy as np

from cellvpp.audit.records import HomeNames, TraceStep
from cellvpp.audit.run_records import RunRecords
from cellvpp.errors import InputError
from cellvpp.spreadsheets import escape_formula

MAX_ROW_COUNT: Final = 20_000_000
COLUMNS: Final = (
    "time_s",
    "connection_point",
    "load_kw",
    "solar_available_kw",
    "net_export_kw",
    "net_export_kvar",
    "export_limit_kw",
    "voltage_pu",
)


def check_trace_size(home_count: int, duration_s: float, physics_step_s: float) -> None:
    row_count = home_count * duration_s / physics_step_s
    if row_count > MAX_ROW_COUNT:
        raise InputError(
            f"the trace would have {row_count:,.0f} rows ({home_count:,} homes, every "
            f"{physics_step_s:g} s for {duration_s:g} s), but the limit is {MAX_ROW_COUNT:,}; "
            "reduce duration_s or the number of homes"
        )


def write_trace(path: Path, records: RunRecords) -> None:
    """Write one row for each home and time, in order of time, and then of home."""
    names_by_shard: dict[int, list[str]] = {}
    steps = []
    for _, record in sorted(records.field, key=lambda item: (item[1].shard, item[0])):
        if isinstance(record, HomeNames):  # again after each change of the model
            names_by_shard[record.shard] = [escape_formula(name) for name in record.names]
        elif isinstance(record, TraceStep):
            steps.append((record, names_by_shard[record.shard]))
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file)
        writer.writerow(COLUMNS)
        steps.sort(key=lambda item: item[0].row_time_s)
        for _, simultaneous_steps in groupby(steps, lambda item: item[0].row_time_s):
            # At a model change, both versions can step a home for the same time.
            rows = {row[1]: row for item in simultaneous_steps for row in _format_rows(*item)}
            writer.writerows(rows.values())


def _format_rows(step: TraceStep, names: list[str]) -> Iterator[tuple[Any, ...]]:
    powers = np.array(
        [
            step.load_w,
            step.solar_available_w,
            step.net_export_w,
            step.net_export_var,
            step.export_limit_w,
        ]
    )
    return zip(
        repeat(str(step.row_time_s)),
        names,
        *(np.rint(powers).astype(np.int32) / 1000).tolist(),
        step.voltage_pu.astype(np.float64).round(5).tolist(),
        strict=False,
    )
