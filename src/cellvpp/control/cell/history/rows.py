"""Turns the sums of a finished period into the rows of homes, cells and feeders."""

from typing import Final

import numpy as np

from cellvpp.arrays import Float32Array, Int32Array
from cellvpp.protocol.history import CAUSE_COLUMNS, Cause, Column

_LIMIT_COLUMNS: Final = slice(Column.EXPORT_LIMIT_W, Column.IMPORT_LIMIT_W + 1)
_LIMIT_RESOLUTION_W: Final = 10  # finer limits would take a byte more per row


def convert_sums(sums: Float32Array) -> None:
    """Turn the integrals of `add_sample` into mean limits and watt-hours."""
    sums[:, _LIMIT_COLUMNS] /= np.maximum(sums[:, Column.OBSERVED_S, None], 1e-6)
    sums[:, Column.NET_EXPORT_WH :] /= 3600


def aggregate_rows(rows: Float32Array, child_start: Int32Array) -> Float32Array:
    """Return each parent's totals, mean observed time, voltage extremes and commonest causes."""
    totals = np.add.reduceat(rows, child_start[:-1])
    child_counts = np.diff(child_start)
    totals[:, Column.OBSERVED_S] /= child_counts
    parents = np.repeat(np.arange(len(totals)), child_counts)
    has_reading = rows[:, Column.VOLTAGE_MAX_MPU] > 0
    extremes_mpu = np.zeros(len(totals), np.float32)
    for column, select in (
        (Column.VOLTAGE_MAX_MPU, np.maximum),
        (Column.VOLTAGE_MIN_MPU, np.minimum),
    ):
        select.at(extremes_mpu, parents[has_reading], rows[has_reading, column])
        totals[:, column] = extremes_mpu
    for column in CAUSE_COLUMNS:
        slots = parents * len(Cause) + rows[:, column].astype(np.int64)
        counts = np.bincount(slots, minlength=len(totals) * len(Cause)).reshape(-1, len(Cause))
        counts[:, Cause.NONE] = 0
        totals[:, column] = counts.argmax(axis=1)
    return totals


def round_rows(rows: Float32Array) -> Int32Array:
    """Return the stored integers, of shape (columns, elements)."""
    values = np.rint(rows.T).astype(np.int32, order="C")
    values[_LIMIT_COLUMNS] -= values[_LIMIT_COLUMNS] % _LIMIT_RESOLUTION_W
    return values
