"""Averages the measured powers of the rounds between two samples, which a dispatch can change."""

from typing import Final

import numpy as np

from cellvpp.numerics.arrays import Float32Array, Int32Array
from cellvpp.protocol.history import Column

_POWER_COLUMNS: Final = slice(Column.NET_EXPORT_W, Column.VOLTAGE_MPU)


class PowerAverages:
    """Each round counts for the time since the previous one. Keys are a slice's first cell."""

    def __init__(self) -> None:
        self._sums: dict[int, tuple[Float32Array, Float32Array]] = {}  # in J, and their time in s

    def add_round(self, first_cell: int, values: Int32Array, duration_s: float) -> None:
        """Ignore a home without a reading, because the sample itself may have one."""
        is_measured = values[Column.IS_OBSERVED] > values[Column.IS_ESTIMATED]
        durations_s = is_measured * np.float32(duration_s)
        energy_j = values[_POWER_COLUMNS].astype(np.float32) * durations_s
        earlier_j, earlier_s = self._sums.get(first_cell, (0, 0))
        self._sums[first_cell] = energy_j + earlier_j, durations_s + earlier_s

    def average_powers(self, first_cell: int, values: Int32Array, duration_s: float) -> None:
        """Replace the powers in `values` by their means with the earlier rounds, and drop those."""
        if sums := self._sums.pop(first_cell, None):
            powers_w, (earlier_j, earlier_s) = values[_POWER_COLUMNS], sums
            mean_w = (earlier_j + powers_w * duration_s) / (earlier_s + duration_s)
            powers_w[:] = np.rint(mean_w) * values[Column.IS_OBSERVED]
