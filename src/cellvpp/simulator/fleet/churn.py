"""Homes that lose their link and regain it at random, each as a two-state Markov process."""

from collections import deque

import numpy as np

from cellvpp.arrays import BoolArray, Int64Array
from cellvpp.simulator.field_settings import FieldModel


class OfflineChurn:
    """Its cost is proportional to the number of transitions, not to the number of homes."""

    def __init__(
        self, homes: range, model: FieldModel, recovery_s: float, generator: np.random.Generator
    ) -> None:
        self._model, self._recovery_s, self._generator = model, recovery_s, generator
        count = model.count_initially_offline(homes.stop)
        count -= model.count_initially_offline(homes.start)
        self.is_offline = np.zeros(len(homes), np.bool_)
        self.is_offline[generator.choice(len(homes), count, replace=False)] = True
        self._returns: deque[tuple[float, Int64Array]] = deque()
        self._time_s = 0.0

    def advance_to(self, time_s: float) -> None:
        fraction = self._model.offline_fraction
        return_rate = (time_s - self._time_s) / self._model.mean_offline_s
        returning = self._draw_homes(return_rate)
        self._returns.append((time_s, returning[self.is_offline[returning]]))
        self.is_offline[returning] = False
        self.is_offline[self._draw_homes(return_rate * fraction / (1 - fraction))] = True
        while self._returns[0][0] < time_s - self._recovery_s:
            self._returns.popleft()
        self._time_s = time_s

    def find_recently_offline(self) -> BoolArray:
        """Mark the homes that are offline, or were within `recovery_s`."""
        was_offline = self.is_offline.copy()
        for _, homes in self._returns:
            was_offline[homes] = True
        return was_offline

    def _draw_homes(self, mean_per_home: float) -> Int64Array:
        count = len(self.is_offline)
        return self._generator.integers(count, size=self._generator.poisson(count * mean_per_home))
