"""The logged form of the conditions that a round assumed: a table with a column per cell."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from cellvpp.arrays import Int32Array


class ConditionChange(NamedTuple):
    positions: Int32Array | None  # in the flattened table; None if `values` is the whole table
    values: Int32Array


def encode_conditions(
    logged: Int32Array | None, parts: Sequence[Int32Array]
) -> ConditionChange | None:
    """Return the change from `logged` to the rows of `parts`, or None if there is none."""
    if not parts:
        return None
    table = np.concatenate(parts)
    if logged is None or logged.shape != table.shape:
        return ConditionChange(None, table)
    positions = np.flatnonzero(table != logged).astype(np.int32)
    return ConditionChange(positions, table.take(positions)) if len(positions) else None


def apply_conditions(
    logged: Int32Array | None, change: ConditionChange | None
) -> Int32Array | None:
    if change is None:
        return logged
    if change.positions is None or logged is None:
        return change.values
    table = logged.copy()
    table.put(change.positions, change.values)
    return table
