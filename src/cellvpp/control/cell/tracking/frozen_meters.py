"""Tells a frozen meter sum from a steady one. Both repeat their net export.

Invariant: a repeated reading counts only if newer telemetry has the same device power, and its
cell's commands are those under which it last changed. So feedback never acts twice on one value,
even if telemetry is frozen too.
"""

from collections.abc import Callable

import numpy as np

from cellvpp.control.cell.tracking.readings import ShardReading
from cellvpp.control.cell.tracking.sums import sum_kinds
from cellvpp.market.clearing import compute_tolerance_w
from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Float64Array, Int64Array


class FrozenMeterDetector:
    def __init__(self, cell_count: int, sum_measured_w: Callable[[], Int64Array]) -> None:
        """`sum_measured_w` returns the device powers in telemetry, in shape (cells, kinds)."""
        self._sum_measured_w = sum_measured_w
        # As of each cell's last reading that differed from the previous one:
        self._net_export_w, self._changed_s = np.full((2, cell_count), np.nan)
        self._command_w = np.zeros((cell_count, KIND_COUNT))

    def record_reading(self, reading: ShardReading, command_w: Float64Array) -> BoolArray:
        """Mark the cells whose reading has changed. `command_w` has shape (cells, kinds)."""
        has_changed: BoolArray = reading.net_export_w != self._net_export_w
        self._net_export_w, self._changed_s[has_changed] = reading.net_export_w, reading.time_s
        self._command_w[has_changed] = command_w[has_changed]
        return has_changed

    def find_steady_cells(
        self, reading: ShardReading, command_w: Float64Array, measured_s: float
    ) -> BoolArray:
        """Mark the cells whose repeated reading is confirmed by telemetry from `measured_s` on."""
        tolerance_w = compute_tolerance_w(sum_kinds(np.abs(command_w)), reading.home_count)
        is_steady: BoolArray = (self._changed_s < measured_s) & (reading.home_count > 0)
        is_steady &= sum_kinds(np.abs(command_w - self._command_w)) <= tolerance_w
        if is_steady.any():
            errors_w = np.abs(reading.kind_power_w - self._sum_measured_w())
            is_steady &= sum_kinds(errors_w) <= tolerance_w
        return is_steady
