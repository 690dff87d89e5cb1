"""Computes each three-phase cell's margins for the nonlinear coupling of its phases.

A margin is a factor times the squared peak deviation of a bus. The boxes that need the highest
factors put a few large limits on one or two phases of one circuit, and no policy allocates them
for a typical demand. So a seeded hill climb searches all boxes that the model admits.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

import numpy as np

from cellvpp.arrays import IMPORT, MAX_HOUSEHOLD_POWER_W, BoolArray, Float64Array, Int32Array
from cellvpp.envelopes.ac.corners import Corner, CornerSearch, Target, find_largest_target
from cellvpp.envelopes.hierarchy import CellModel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.envelopes.safety.grants import BAND, BAND_UNIT_PU
from cellvpp.envelopes.safety.network import get_branches
from cellvpp.envelopes.safety.paths import trace_path
from cellvpp.grid.model import Forest

CLIMB_COUNT: Final = 3  # per direction, each from an empty box

_STEP_COUNT: Final = 160
_SAFETY_FACTOR: Final = 2.0  # over the highest factor found; see journal/ac-margins.md
_VOLTAGE_SLACK_PU: Final = 0.0008  # twice the largest excess that longer climbs have found
_MAX_SLACK_SHARE: Final = 0.1  # of the headroom with no device power
_MIN_RATING_MARGIN: Final = 0.005
_DIVERGENCE_STEP: Final = 0.25  # added to the factor for each box that has no AC solution
_BISECTION_STEP_COUNT: Final = 9
_SCORE_DECIMAL_COUNT: Final = 4  # hides rounding errors, so that all nodes take the same steps


class Calibration:
    """One cell. `terminal_pu` holds its highest and lowest terminal voltage at no load."""

    def __init__(
        self,
        forest: Forest,
        planning: Planning,
        model: CellModel,
        cell: int,
        terminal_pu: Float64Array,
        seed: int = 0,
        max_limit_w: int = MAX_HOUSEHOLD_POWER_W,
    ) -> None:
        """No home of the cell may get a limit above `max_limit_w`."""
        self._max_limit_w = max_limit_w
        self._forest, self._planning, self._model, self._cell = forest, planning, model, cell
        self._network = network = model.arrays.network
        self._linear_network = network._replace(unbalance_margin=0 * network.unbalance_margin)
        self._margin = network.unbalance_margin[cell]
        self._branches = get_branches(network, cell)
        self._rating_va = self._branches["rating_va"].copy()
        self._homes = slice(*forest.connection_start[cell : cell + 2])
        self._search = CornerSearch(forest, cell, planning)
        self._narrowest_band = terminal_pu * [-1, 1] / BAND_UNIT_PU
        self._no_load_pu = terminal_pu * forest.voltage_ratio[cell]
        self._limits_w = np.zeros_like(model.default_limits_w)
        self._box_w = self._limits_w[:, self._homes]
        self._is_allowed = model.withholding.select_homes(self._homes).is_allowed
        self._rng = np.random.default_rng(seed)

    def fit_margins(self, climb_count: int) -> None:
        """Raise the cell's `unbalance_margin`, and lower its ratings if a corner exceeds one."""
        if not self._is_allowed.any():
            return
        for direction in range(2):
            self._cover_box(direction)
        for _ in range(climb_count):
            for direction in range(2):
                self.find_worst_box(partial(self._cover_box, direction), _STEP_COUNT)
        if climb_count and self._planning.thermal_limits:
            loading, _ = self.find_worst_box(self.measure_loading, _STEP_COUNT)
            if loading > 1:
                margin = _MIN_RATING_MARGIN + _SAFETY_FACTOR * (loading - 1)
                self._branches["rating_va"] /= 1 + margin
        if climb_count:
            self._add_voltage_slack()

    def find_worst_box(
        self, score_box: Callable[[], float], step_count: int
    ) -> tuple[float, Int32Array]:
        """Climb through boxes that fit, and return the highest score with its box."""
        best_score, best_w = -np.inf, np.zeros_like(self._box_w)
        for _ in range(step_count):
            if not self._load_box(self._mutate_box(best_w)):
                break  # unsafe with no device power, which the caller reports by bus
            score = score_box()
            if score > best_score:
                best_score, best_w = score, self._box_w.copy()
        return best_score, best_w

    def measure_factor(self, direction: int) -> float:
        """Return the factor that the loaded box needs, at the edge of its least grant's band."""
        error, peak = self.measure_error(direction)
        return round(error / (peak**2 + 1e-5), _SCORE_DECIMAL_COUNT)

    def measure_error(self, direction: int) -> tuple[float, float]:
        """Return the worst node's AC deviation minus its bound with no factor, and its peak."""
        band = self._compute_least_band()[direction]
        no_load_pu = abs(band) * BAND_UNIT_PU * self._forest.voltage_ratio[self._cell]
        deviation = compute_extremes(
            self._linear_network, self._cell, self._limits_w, self._no_load_pu
        ).deviation
        usage = deviation[direction] - self._branches["relaxation"][..., direction]
        target = Target(direction, *divmod(int(usage.argmax()), 3))
        error = self._find_corner(no_load_pu, target).deviation - deviation[target]
        return float(error), float(deviation[:, target.bus].max())

    def measure_loading(self) -> float:
        """Return the loaded box's highest AC current, as a fraction of its rating."""
        loading = compute_extremes(
            self._network, self._cell, self._limits_w, self._no_load_pu
        ).loading
        is_enforced = ~self._branches["is_rating_waived"].any(axis=2)
        target = find_largest_target(is_enforced * loading)
        current_va = is_enforced * self._find_corner(self._no_load_pu[IMPORT], target).current_va
        max_loading = (current_va.max(axis=1) / self._rating_va).max()
        return round(float(max_loading), _SCORE_DECIMAL_COUNT)

    def _add_voltage_slack(self) -> None:
        """Add a constant to every bus's voltage bounds, through the cell's first branch."""
        self._box_w[:] = 0
        headroom_pu = (self._narrowest_band - self._compute_least_band()) * BAND_UNIT_PU
        slack_pu = (_MAX_SLACK_SHARE * headroom_pu).clip(0, _VOLTAGE_SLACK_PU)
        limits_pu = np.array([self._planning.voltage_max_pu, self._planning.voltage_min_pu])
        self._branches["deviation"][0] += 2 * limits_pu * slack_pu

    def _find_corner(self, no_load_pu: float, target: Target) -> Corner:
        starts = [self._rng.choice(self._search.uniform_starts)]
        return self._search.find_worst_corner(self._box_w, no_load_pu, target, starts)

    def _cover_box(self, direction: int) -> float:
        """Raise one margin to cover the loaded box, and return the factor that the box needs."""
        factor = self.measure_factor(direction)
        if factor == np.inf:
            self._margin[direction] += _DIVERGENCE_STEP
            return -np.inf
        self._margin[direction] = max(self._margin[direction], _SAFETY_FACTOR * factor)
        return factor

    def _mutate_box(self, box_w: Int32Array) -> Float64Array:
        """Give a group of homes one limit in one direction, or rescale it or all other homes."""
        rng, mutated_w, is_selected = self._rng, box_w.astype(np.float64), self._draw_group()
        action = rng.integers(4)
        if action < 2:
            mutated_w *= rng.uniform(0.5, 1.0) * ~is_selected
            mutated_w[action, is_selected] = self._max_limit_w / is_selected.sum() ** rng.random()
        else:
            mutated_w[:, is_selected == (action == 2)] *= (0.0, 0.5, 2.0)[rng.integers(3)]
        return mutated_w.clip(0, self._max_limit_w * self._is_allowed)

    def _draw_group(self) -> BoolArray:
        """Select the homes of a random subtree, usually only those of one phase set."""
        forest, rng = self._forest, self._rng
        buses, phases = forest.connection_bus[self._homes], forest.connection_phases[self._homes]
        home = rng.integers(len(buses))
        depth = trace_path(self._branches["parent"].astype(np.int32), buses[home])[1][buses]
        is_selected: BoolArray = depth >= np.sort(depth)[-int(len(buses) ** rng.random())]
        if rng.random() < 0.8:
            is_selected &= phases == phases[home]
        return is_selected

    def _load_box(self, box_w: Float64Array) -> bool:
        """Load the largest fraction of `box_w` that fits, and return whether any does."""
        if self._try_box(box_w):
            return True
        fraction = 0.0
        for exponent in range(1, _BISECTION_STEP_COUNT + 1):
            fraction += 0.5**exponent * self._try_box((fraction + 0.5**exponent) * box_w)
        return self._try_box(fraction * box_w)

    def _try_box(self, box_w: Float64Array) -> bool:
        self._box_w[:] = box_w
        return bool((self._compute_least_band() <= self._narrowest_band).all())

    def _compute_least_band(self) -> Float64Array:
        grants = self._model.compute_least_grants(self._limits_w, np.array([self._cell], np.int32))
        return grants[BAND:, 0].astype(np.float64)
