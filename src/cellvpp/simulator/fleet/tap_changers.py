"""The controls of a shard's regulators.

A tap steps once its voltage has been out of the band for `delay_s`, and again every `step_delay_s`
until the voltage is in the band or no tap is left.
"""

from typing import Final

import numpy as np

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.numerics.arrays import Float64Array

_MAX_SETTLING_STEP_COUNT: Final = 100


class TapChangers:
    def __init__(self, network: PowerFlow) -> None:
        self._network, self._regulators = network, network.tapped.regulators
        self._directions = np.zeros_like(network.tapped.taps)
        self._due_s = np.zeros_like(self._directions)
        self._solved_s: float | None = None

    def advance_to(self, time_s: float, injections: Injections) -> Injections:
        """Act on the previous solution, and return `injections` with the taps at `time_s`."""
        tapped, regulators = self._network.tapped, self._regulators
        if not tapped.taps.size:
            return injections
        if self._solved_s is None:
            self._settle_taps(injections)
            self._solved_s = time_s
        directions = tapped.find_tap_directions()
        is_new = directions != self._directions
        self._due_s = np.where(is_new, np.float64(self._solved_s) + regulators.delay_s, self._due_s)
        is_due = self._due_s <= time_s + 1e-6
        self._due_s = np.where(is_due, np.float64(time_s) + regulators.step_delay_s, self._due_s)
        self._directions, self._solved_s = directions, time_s
        return injections._replace(taps=self._step_taps(directions * is_due))

    def _settle_taps(self, injections: Injections) -> None:
        """Start a run from the taps that a steady state of `injections` would have reached."""
        tapped, taps = self._network.tapped, self._network.tapped.taps
        feeders = range(len(injections.source_pu))
        for _ in range(_MAX_SETTLING_STEP_COUNT):
            self._network.try_solve_feeders(injections._replace(taps=taps), feeders)
            if not (directions := tapped.find_tap_directions()).any():
                break
            taps = self._step_taps(directions)

    def _step_taps(self, directions: Float64Array) -> Float64Array:
        taps = self._network.tapped.taps + directions
        return np.asarray(taps.clip(self._regulators.min_tap, self._regulators.max_tap))
