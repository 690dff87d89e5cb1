"""The controls of a shard's regulators.

A tap steps once its voltage has been out of the band for `delay_s`, and again every `step_delay_s`
until the voltage is in the band or no tap is left.
"""

from typing import Final

import numpy as np

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import Float64Array

_MAX_SETTLING_STEP_COUNT: Final = 100


class TapChangers:
    def __init__(self, network: PowerFlow, solved_s: float | None = None) -> None:
        """Start from the solution that `network` had at `solved_s`, or else in a steady state."""
        self._network, self._regulators = network, network.tapped.regulators
        self._directions = np.zeros_like(network.tapped.taps)
        self._due_s = np.zeros_like(self._directions)
        self._solved_s = solved_s

    def advance_to(self, time_s: float, injections: Injections) -> Injections:
        """Act on the previous solution, and return `injections` with the taps at `time_s`."""
        tapped, regulators = self._network.tapped, self._regulators
        if not tapped.taps.size:
            return injections
        if self._solved_s is None:
            settle_taps(self._network, injections._replace(taps=tapped.taps))
            self._solved_s = time_s
        directions = tapped.find_tap_directions()
        is_new = directions != self._directions
        self._due_s = np.where(is_new, np.float64(self._solved_s) + regulators.delay_s, self._due_s)
        is_due = self._due_s <= time_s + 1e-6
        self._due_s = np.where(is_due, np.float64(time_s) + regulators.step_delay_s, self._due_s)
        self._directions, self._solved_s = directions, time_s
        return injections._replace(taps=_step_taps(self._network, directions * is_due))


class LoadAloneTaps:
    """The same controls, with the same delays, on a network whose devices have no power."""

    def __init__(self, grid: Grid) -> None:
        self._network = PowerFlow(grid)
        self._controls: TapChangers | None = None

    def advance_to(self, time_s: float, load_alone: Injections) -> Injections:
        """Return `load_alone` with its own taps. The first call keeps the true ones."""
        if self._controls:
            load_alone = self._controls.advance_to(time_s, load_alone)
        self._network.try_solve_feeders(load_alone, range(len(load_alone.source_pu)))
        self._controls = self._controls or TapChangers(self._network, time_s)
        return load_alone


def settle_taps(
    network: PowerFlow, injections: Injections, final_taps: Float64Array | None = None
) -> Injections:
    """Step `injections.taps` until every control rests, but only towards `final_taps` if given."""
    for _ in range(_MAX_SETTLING_STEP_COUNT):
        network.try_solve_feeders(injections, range(len(injections.source_pu)))
        directions = network.tapped.find_tap_directions()
        if final_taps is not None:
            directions *= directions == np.sign(final_taps - network.tapped.taps)
        if not directions.any():
            break
        injections = injections._replace(taps=_step_taps(network, directions))
    return injections


def _step_taps(network: PowerFlow, directions: Float64Array) -> Float64Array:
    taps, regulators = network.tapped.taps + directions, network.tapped.regulators
    return np.asarray(taps.clip(regulators.min_tap, regulators.max_tap))
