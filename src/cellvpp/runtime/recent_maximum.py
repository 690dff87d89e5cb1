"""The maximum of the recent values of a series, in constant memory."""

import math


class RecentMaximum:
    """A value counts for one to two times `period_s`. Reads reset nothing."""

    def __init__(self, period_s: float) -> None:
        self._period_s = period_s
        self._period_index = -math.inf
        self._current = self._previous = 0.0

    def record_value(self, value: float, now_s: float) -> None:
        if (index := now_s // self._period_s) != self._period_index:
            self._previous = self._current if index == self._period_index + 1 else 0.0
            self._period_index, self._current = index, 0.0
        self._current = max(self._current, value)

    def get_value(self) -> float:
        """Return the maximum as of the newest record."""
        return max(self._current, self._previous)
