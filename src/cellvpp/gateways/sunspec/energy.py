"""A home's energy counters, and the change series of many homes."""

import math
import secrets
from collections import defaultdict
from typing import Final

from cellvpp.protocol.gateway_frames import CHANGE_SERIES_S, ChangePoint

_POINT_INTERVAL_S: Final = 0.5
_UNMERGED_POINT_COUNT: Final = 120  # older ones are sent in pairs, so that all fit one frame
_MAX_STEP_SPAN_S: Final = 1.5  # between two readings, within which they date a step
_MIN_STEP_W: Final = 200


class ChangeSeries:
    """Sums the energy of homes that are read at different times, in intervals of fixed length."""

    def __init__(self, start_s: float, delay_s: float) -> None:
        """Every reading up to a time has arrived `delay_s` after it."""
        self._first_index, self._delay_s = math.ceil(start_s / _POINT_INTERVAL_S), delay_s
        # The watt-seconds and the home-seconds, by the index of the interval.
        self._sums = defaultdict[int, list[float]](lambda: [0.0, 0.0])
        self._point_count = round(CHANGE_SERIES_S / _POINT_INTERVAL_S)

    def add_power(self, start_s: float, end_s: float, change_w: float) -> None:
        """Omit the span of an overdue reading, so that the head bounds that home."""
        if end_s - start_s > self._delay_s:
            return
        first_index = max(math.floor(start_s / _POINT_INTERVAL_S), self._first_index)
        for index in range(first_index, math.ceil(end_s / _POINT_INTERVAL_S)):
            boundary_s = index * _POINT_INTERVAL_S
            overlap_s = min(end_s, boundary_s + _POINT_INTERVAL_S) - max(start_s, boundary_s)
            sums = self._sums[index]
            sums[0] += change_w * overlap_s
            sums[1] += overlap_s
        if len(self._sums) > 4 * self._point_count:  # no head polls
            self.list_points(end_s)

    def list_points(self, now_s: float) -> list[ChangePoint]:
        end_index = math.floor((now_s - self._delay_s) / _POINT_INTERVAL_S)
        self._first_index = max(self._first_index, end_index - self._point_count)
        for index in [index for index in self._sums if index < self._first_index]:
            del self._sums[index]
        points = [ChangePoint(self._first_index * _POINT_INTERVAL_S, 0, 0)]
        change_ws = home_s = 0.0
        for index in range(self._first_index, end_index):
            change_ws, home_s = change_ws + self._sums[index][0], home_s + self._sums[index][1]
            if index % 2 or index >= end_index - _UNMERGED_POINT_COUNT:
                time_s = (index + 1) * _POINT_INTERVAL_S
                home_count = round(home_s / (time_s - points[-1].time_s))
                points.append(ChangePoint(time_s, round(change_ws), home_count))
                change_ws = home_s = 0.0
        return points if len(points) > 1 else []


class EnergyCounters:
    """Integrates a home's readings by the trapezoidal rule."""

    def __init__(self) -> None:
        self.net_export_ws = self.change_ws = 0.0
        self.epoch = secrets.randbits(30)
        self.series: list[ChangeSeries] = []  # of its shard and of its feeder
        self._previous: tuple[float, float, float] | None = None

    def add_reading(self, time_s: float, net_export_w: float, change_w: float) -> None:
        """An unknown `net_export_w` is NaN, and makes its counter NaN."""
        if self._previous:
            previous_s, previous_export_w, previous_change_w = self._previous
            mean_change_w = (change_w + previous_change_w) / 2
            self.change_ws += mean_change_w * (time_s - previous_s)
            self.net_export_ws += (net_export_w + previous_export_w) / 2 * (time_s - previous_s)
            is_steady = abs(change_w - previous_change_w) < _MIN_STEP_W
            is_dated = is_steady or time_s - previous_s <= _MAX_STEP_SPAN_S
            for series in self.series if is_dated else ():
                series.add_power(previous_s, time_s, mean_change_w)
        if math.isnan(self.net_export_ws) != math.isnan(net_export_w):
            self.net_export_ws, self.epoch = 0 * net_export_w, self.epoch + 1
        self._previous = time_s, net_export_w, change_w

    def repeat_reading(self, time_s: float) -> None:
        """Count the previous powers as constant until `time_s`."""
        if self._previous:
            self.add_reading(time_s, *self._previous[1:])

    def mark_gap(self) -> None:
        if self._previous:
            self._previous, self.epoch = None, self.epoch + 1
