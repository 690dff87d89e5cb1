"""A shard's baseline from its meters, which show a cloud several seconds before its offers do."""

from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int64Array
from cellvpp.control.estimation.readings import ShardReading

_SLOPE_TIME_CONSTANT_S: Final = 0.5


class BaselineTrend:
    """Cells are compared by their mean per home, because homes enter and leave the readings."""

    def __init__(self, home_counts: Int64Array) -> None:
        self._home_counts = home_counts
        self._measured_s = -np.inf
        self._mean_w = np.full(len(home_counts), np.nan)
        self.slope_w_per_s = 0.0

    def record_reading(self, reading: ShardReading, is_usable: BoolArray, age_s: float) -> None:
        mean_w = (reading.net_export_w - reading.change_w) / np.maximum(reading.home_count, 1)
        mean_w[~is_usable] = np.nan
        if (elapsed_s := reading.time_s - age_s - self._measured_s) > 0:
            slope_w_per_s = self._sum_homes(mean_w - self._mean_w) / elapsed_s
            weight = -np.expm1(-elapsed_s / _SLOPE_TIME_CONSTANT_S)
            self.slope_w_per_s += float(weight * (slope_w_per_s - self.slope_w_per_s))
        self._measured_s, self._mean_w = reading.time_s - age_s, mean_w

    def compute_drift_w(self, offered_mean_w: Float64Array, now_s: float) -> float:
        """Return the baseline at `now_s`, less that of offers with `offered_mean_w` per home."""
        extrapolated_w = self.slope_w_per_s * (now_s - self._measured_s)
        return self._sum_homes(self._mean_w - offered_mean_w) + extrapolated_w

    def _sum_homes(self, mean_w: Float64Array) -> float:
        return float(np.nansum(mean_w * self._home_counts))
