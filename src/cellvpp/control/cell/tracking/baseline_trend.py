"""A shard's baseline from its meters, which show a cloud several seconds before its offers do."""

from collections import deque
from typing import Final

import numpy as np

from cellvpp.control.cell.tracking.readings import ShardReading
from cellvpp.market.clearing import CORRECTION_PERIOD_S
from cellvpp.market.offers import split_by_side
from cellvpp.market.ramp import Ramp
from cellvpp.numerics.arrays import SOLAR, BoolArray, Float64Array, Int64Array

# A slope is limited to the larger of these; `journal/dispatcher-reports.md` compares other values.
_MAX_SLOPE_GROWTH: Final = 4.0  # times the slope before the readings' delay spread
_MAX_NEW_SLOPE_HOME_W_PER_S: Final = 25.0
_SLOPE_HISTORY_LENGTH: Final = 6  # readings; about the lead of a report
_UNMADE_STEP_FRACTION: Final = 1 / 3  # of an extrapolated step, if its ramp ends within that lead
_ONSET_GROWTH: Final = 1.5  # link delays hide a part of a new acceleration
_EDGE_HISTORY_LENGTH: Final = 4  # readings
# A cell's sun moves this much without a cloud's edge: by a home that returns, and by thin cloud.
_SOLAR_SYSTEM_W: Final = 8000.0
_THIN_CLOUD_HOME_W: Final = 10.0


class BaselineTrend:
    """Cells are compared by their mean per home, because homes enter and leave the readings."""

    def __init__(self, home_counts: Int64Array) -> None:
        self._home_counts = home_counts
        self._measured_s, self._steps_w = -np.inf, 0.0
        self._mean_w = np.full(len(home_counts), np.nan)
        self._raw_slopes_w_per_s = deque([0.0], _SLOPE_HISTORY_LENGTH)  # newest first
        self._slopes_w_per_s = deque([0.0] * 4, 4)  # limited; oldest first
        self._ramp = Ramp()  # as of `_measured_s`
        self._solar_mean_w, self._solar_slope_w_per_s = self._mean_w, 0.0
        self._available_mean_w, self._solar_step_w = self._mean_w, 0.0
        self._sun_steps_w = deque([0.0] * 2, 2)  # of all homes' available solar; oldest first
        self._edges_w = deque([(0.0, 0.0)], _EDGE_HISTORY_LENGTH)  # see `describe_edges`
        self._sun_gains = np.zeros(len(home_counts))  # see `PolledEstimator`
        # The time of each reading, and the sum of the sun's steps at the polled homes until then.
        self._polled_sums_w = deque([(0.0, 0.0)], 2 * _SLOPE_HISTORY_LENGTH)
        self._offers_read_s = -np.inf

    def record_polled_homes(self, sun_gains: Float64Array, read_s: float) -> None:
        """The offers give polled homes the sun that direct homes measured at `read_s`."""
        self._sun_gains, self._offers_read_s = sun_gains, read_s

    def record_reading(
        self, reading: ShardReading, is_usable: BoolArray, age_s: float, steps_w: float = 0.0
    ) -> None:
        """`steps_w` is the sum of the limit steps in `reading`, which are not extrapolated."""
        mean_w = reading.direct_baseline_w / np.maximum(reading.home_count, 1)
        mean_w[~is_usable] = np.nan
        solar_w = (reading.kind_power_w - reading.kind_change_w)[:, SOLAR]
        solar_mean_w = np.where(is_usable, solar_w / np.maximum(reading.home_count, 1), np.nan)
        polled_w = self._record_sun(reading, is_usable, age_s)
        mean_step_w = (steps_w - self._steps_w) / max(self._home_counts.sum(), 1)
        if (elapsed_s := reading.time_s - age_s - self._measured_s) > 0:
            step_w = self._sum_homes(mean_w - self._mean_w - mean_step_w) + polled_w
            raw_slope_w_per_s = step_w / elapsed_s
            slope_w_per_s = self._limit_slope(raw_slope_w_per_s, round(2 * age_s / elapsed_s))
            self._slopes_w_per_s.append(slope_w_per_s)
            self._ramp = Ramp(slope_w_per_s, self._compute_acceleration_w_per_s2())
            self._raw_slopes_w_per_s.appendleft(raw_slope_w_per_s)
            # A gateway may omit the kinds' sums. The whole baseline then stands for its solar.
            solar_step_w = solar_mean_w - self._solar_mean_w
            solar_step_w = np.where(np.isnan(solar_step_w), mean_w - self._mean_w, solar_step_w)
            previous_w, self._solar_step_w = self._solar_step_w, self._sum_homes(solar_step_w)
            is_ramp = _is_ramp(previous_w, self._solar_step_w)
            self._solar_slope_w_per_s = is_ramp * self._solar_step_w / elapsed_s
        self._solar_mean_w = solar_mean_w
        self._measured_s, self._mean_w, self._steps_w = reading.time_s - age_s, mean_w, steps_w

    def compute_drift_w(
        self, offered_mean_w: Float64Array, now_s: float, steps_w: float = 0.0
    ) -> float:
        """Return the baseline at `now_s`, less that of offers with `offered_mean_w` per home."""
        unread_w = self.predict_step_w(now_s) + steps_w - self._steps_w
        times_s, sums_w = np.array(self._polled_sums_w).T
        unread_w += sums_w[-1] - np.interp(self._offers_read_s, times_s, sums_w)
        return self._sum_homes(self._mean_w - offered_mean_w) + float(unread_w)

    def predict_step_w(self, time_s: float) -> float:
        """Return the movement from the newest reading to `time_s`, or 0 if that is out of date."""
        lead_s = time_s - self._measured_s
        return self._ramp.predict_step_w(lead_s) if lead_s < 2 * _SLOPE_HISTORY_LENGTH else 0.0

    def predict_solar_step_w(self, time_s: float) -> float:
        """Return `predict_step_w` of the solar baseline alone, from its newest slope."""
        lead_s = time_s - self._measured_s
        return self._solar_slope_w_per_s * lead_s if lead_s < 2 * _SLOPE_HISTORY_LENGTH else 0.0

    def predict_ramp(self, time_s: float) -> Ramp:
        return self._ramp.advance_time(min(time_s - self._measured_s, 2 * _SLOPE_HISTORY_LENGTH))

    def compute_errors_w(self, time_s: float) -> Float64Array:
        """Return how far the baseline at `time_s` may be above and below its extrapolation.

        Its slope may change as much as it recently has, and its ramp may end.
        """
        lead_s = min(time_s - self._measured_s, _SLOPE_HISTORY_LENGTH)
        unmade_w = split_by_side(-_UNMADE_STEP_FRACTION * self.predict_step_w(time_s))[0]
        return np.asarray(np.hypot(np.ptp(self._raw_slopes_w_per_s) * lead_s / 2, unmade_w))

    def compute_onset_w(self, time_s: float) -> Float64Array:
        """Return what a steepening ramp of the sun may add by `time_s`, up and down.

        The available solar power has no steps of load or limits, so one reading suffices.
        """
        previous_w, step_w = self._sun_steps_w
        growth_w = (step_w - previous_w) * ((step_w - previous_w) * step_w > 0)
        growth_w *= _is_ramp(previous_w, step_w)
        lead = min(time_s - self._measured_s, _SLOPE_HISTORY_LENGTH) / CORRECTION_PERIOD_S
        return split_by_side(_ONSET_GROWTH * growth_w * lead**2 / 2).ravel()

    def describe_edges(self) -> tuple[tuple[float, float], int]:
        """Return how fast a cloud's edge moves any cell's sun per home, and the largest cell."""
        up_w_per_s, down_w_per_s = np.max(self._edges_w, axis=0) / CORRECTION_PERIOD_S
        return (float(up_w_per_s), float(down_w_per_s)), int(self._home_counts.max())

    def _record_sun(self, reading: ShardReading, is_usable: BoolArray, age_s: float) -> float:
        """Return the step that the direct homes' available solar implies for polled homes."""
        mean_w = np.where(is_usable, reading.available_solar_w, np.nan)
        mean_w /= (home_counts := np.maximum(reading.home_count, 1))
        step_w, self._available_mean_w = mean_w - self._available_mean_w, mean_w
        polled_w = self._sum_homes(self._sun_gains * step_w)
        self._sun_steps_w.append(self._sum_homes(step_w) + polled_w)
        noise_w = _SOLAR_SYSTEM_W / home_counts + _THIN_CLOUD_HOME_W
        edge_w = step_w * (1 + self._sun_gains)
        up_w, down_w = (np.fmax.reduce(each - noise_w, initial=0) for each in (edge_w, -edge_w))
        self._edges_w.append((up_w, down_w))
        self._polled_sums_w.append((reading.time_s - age_s, self._polled_sums_w[-1][1] + polled_w))
        return polled_w

    def _limit_slope(self, slope_w_per_s: float, spread_count: int) -> float:
        """Noise changes its sign, and link delays spread a step over `spread_count` readings."""
        history = self._raw_slopes_w_per_s
        slope_w_per_s = sorted([0, slope_w_per_s, 2 * history[0]])[1]
        sustained_w_per_s = _MAX_SLOPE_GROWTH * history[min(spread_count, len(history) - 1)]
        new_w_per_s = _MAX_NEW_SLOPE_HOME_W_PER_S * int(self._home_counts.sum())
        limits_w_per_s = sustained_w_per_s, -new_w_per_s, new_w_per_s
        return min(max(slope_w_per_s, min(limits_w_per_s)), max(limits_w_per_s))

    def _compute_acceleration_w_per_s2(self) -> float:
        """Apply a monotonised central limiter to the last three changes of the slope.

        The result is 0 unless they have one sign, which a step's do not and noise's seldom do.
        """
        changes = np.diff(self._slopes_w_per_s) / CORRECTION_PERIOD_S
        bounds = np.append(2 * changes, changes[-2:].mean())
        return float(np.clip(0, bounds.min(), bounds.max()))

    def _sum_homes(self, mean_w: Float64Array) -> float:
        return float((np.where(np.isnan(mean_w), 0, mean_w) * self._home_counts).sum())


def _is_ramp(previous_w: float, step_w: float) -> bool:
    """A step of the sun that one solar system can make counts only if it continues the last."""
    return abs(step_w) > _SOLAR_SYSTEM_W or previous_w * step_w > 0
