"""Homes that lose their link and regain it at random, each as a two-state Markov process."""

import numpy as np

from cellvpp.numerics.arrays import BoolArray, Int64Array
from cellvpp.simulator.field_settings import FieldModel


class OfflineChurn:
    """Its cost is proportional to the number of transitions, not to the number of homes."""

    def __init__(
        self, homes: range, model: FieldModel, recovery_s: float, generator: np.random.Generator
    ) -> None:
        self._model, self._generator = model, generator
        # A poll, its answer and an envelope each cross the link before a returning home is leased.
        self._recovery_s = recovery_s + 3 * model.link_delay_s[1]
        count = model.count_initially_offline(homes.stop)
        count -= model.count_initially_offline(homes.start)
        self.is_offline = np.zeros(len(homes), np.bool_)
        self.is_offline[generator.choice(len(homes), count, replace=False)] = True
        self._left_s, self._returned_s = np.full((2, len(homes)), -np.inf, np.float32)
        self._time_s = 0.0

    def advance_to(self, time_s: float) -> None:
        fraction = self._model.offline_fraction
        return_rate = (time_s - self._time_s) / self._model.mean_offline_s
        returning = self._draw_homes(return_rate)
        self._returned_s[returning[self.is_offline[returning]]] = time_s
        self.is_offline[returning] = False
        leaving = self._draw_homes(return_rate * fraction / (1 - fraction))
        self._left_s[leaving[~self.is_offline[leaving]]] = time_s
        self.is_offline[leaving] = True
        self._time_s = time_s

    def find_recently_offline(self) -> BoolArray:
        """Mark the homes that are offline, or returned too recently to have a new lease."""
        return self.is_offline | (self._returned_s >= self._time_s - self._recovery_s)

    def find_long_absences(self, homes: Int64Array, duration_s: float) -> BoolArray:
        """Mark those of `homes` whose absence has lasted `duration_s`, and ended no longer ago."""
        end_s = np.where(self.is_offline[homes], self._time_s, self._returned_s[homes])
        is_recent = end_s >= self._time_s - duration_s
        return np.asarray(is_recent & (self._left_s[homes] <= end_s - duration_s))

    def _draw_homes(self, mean_per_home: float) -> Int64Array:
        count = len(self.is_offline)
        return self._generator.integers(count, size=self._generator.poisson(count * mean_per_home))
