"""Computes each three-phase cell's margins for the nonlinear coupling of its phases.

A margin is a factor times the squared peak deviation of a bus. Seeded hill climbs search the boxes
that the model admits for the highest factor that their AC solution needs.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import MAX_HOUSEHOLD_POWER_W, Float64Array
from cellvpp.envelopes.ac.corners import CornerSearch
from cellvpp.envelopes.hierarchy import CellModel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import BAND, BAND_UNIT_PU
from cellvpp.envelopes.safety.network import get_branches
from cellvpp.grid.model import Forest
from cellvpp.model.build.box_search import LOADING, BoxSearch, ScoredBox, climb_boxes

CLIMB_COUNT: Final = 3  # per direction, each from an empty box

# A climb has this many steps over the home count, because small cells have the rarest worst boxes.
_HOME_STEP_COUNT: Final = 10_000
_STEP_COUNT_RANGE: Final = (60, 160)
_SAFETY_FACTOR: Final = 2.0  # over the highest factor found; see journal/ac-margins.md
_VOLTAGE_SLACK_PU: Final = 0.0008  # twice the largest excess that longer climbs have found
_MAX_SLACK_SHARE: Final = 0.1  # of the headroom with no device power
_MIN_RATING_MARGIN: Final = 0.005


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
        network, homes = model.arrays.network, slice(*forest.connection_start[cell : cell + 2])
        self._model, self._terminal_pu = model, terminal_pu
        self._voltage_limits_pu = np.array([planning.voltage_max_pu, planning.voltage_min_pu])
        self._has_ratings = planning.thermal_limits
        self._generator = np.random.default_rng(seed)
        no_load_pu = terminal_pu * forest.voltage_ratio[cell]
        limits_w = np.zeros(model.default_limits_w.shape, np.int32)
        is_allowed = model.withholding.select_homes(homes).is_allowed
        self._search = BoxSearch(
            network,
            cell,
            get_branches(network, cell),
            CornerSearch(forest, cell, planning).arrays,
            headroom=(self._voltage_limits_pu**2 - no_load_pu**2) * [1, -1],
            largest_limits_w=np.full(limits_w[:, homes].shape, float(max_limit_w)) * is_allowed,
            limits_w=limits_w,
        )

    def fit_margins(self, climb_count: int) -> None:
        """Raise the cell's `unbalance_margin`, and lower its ratings if a corner exceeds one."""
        home_count = len(self._search.corners.home_bus)
        step_count = int(np.clip(_HOME_STEP_COUNT // home_count, *_STEP_COUNT_RANGE))
        for length in [0] + [step_count] * climb_count:
            for direction in range(2):
                climb_boxes(self._search, direction, length, _SAFETY_FACTOR, self._generator)
        if self._has_ratings:
            loading = self.find_worst_box(LOADING, step_count if climb_count else 0).score
            if loading > 1:
                margin = _MIN_RATING_MARGIN + _SAFETY_FACTOR * (loading - 1)
                self._search.branches["rating_va"] /= 1 + margin
        if climb_count:
            self._add_voltage_slack()

    def find_worst_box(self, objective: int, step_count: int) -> ScoredBox:
        """Climb once, and leave the margins unchanged."""
        return climb_boxes(self._search, objective, step_count, 0.0, self._generator)

    def _add_voltage_slack(self) -> None:
        """Add a constant to every bus's voltage bounds, through the cell's first branch."""
        search = self._search
        search.limits_w[:] = 0
        grants = self._model.compute_least_grants(
            search.limits_w, np.array([search.cell], np.int32)
        )
        headroom_pu = self._terminal_pu * [-1, 1] - grants[BAND:, 0] * BAND_UNIT_PU
        slack_pu = (_MAX_SLACK_SHARE * headroom_pu).clip(0, _VOLTAGE_SLACK_PU)
        search.branches["deviation"][0] += 2 * self._voltage_limits_pu * slack_pu
