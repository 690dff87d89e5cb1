"""Lets EV chargers take turns where a fair plan would leave them below 6 A, and so at zero.

The chargers whose turn it is not ask for nothing, and the cell is planned again, so the result fits
like any other plan. A paused charger keeps its default, because no lease is lower.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float32Array, Int32Array, Int64Array
from cellvpp.envelopes.models import Demand
from cellvpp.market.charger_rotation import MINIMUM_CHARGING_W, ROTATION_PERIOD_S

_MAX_PLAN_COUNT: Final = 3  # each with at most half of the previous turns
_TURN_WEIGHT: Final = 30.0  # of a claim, so that chargers above 6 A yield to it
_HYSTERESIS_W: Final = 230  # that a second or later charger needs in addition, to start


class ChargerTurns:
    """The chargers that have waited longest go first. The order changes once per period."""

    def __init__(self, home_start: Int32Array) -> None:
        self._home_start = home_start
        self._last_turns = np.zeros(home_start[-1], np.int32)  # the period's number
        self._has_turn = np.zeros(home_start[-1], np.bool_)  # even if the plan could not serve it
        self._is_shared = np.zeros(len(home_start) - 1, np.bool_)
        self._period_count, self._period_end_s = 0, -np.inf

    def advance_period(self, desired_w: Int32Array, demand: Demand, now_s: float) -> Int64Array:
        """Return the cells that need a new plan, because a period has ended."""
        if now_s < self._period_end_s:
            return np.zeros(0, np.int64)
        is_charging = desired_w[IMPORT] >= _compute_minimums_w(demand, slice(None))
        # A new head lets the inherited turns continue.
        self._last_turns[is_charging | self._has_turn] = self._period_count or -1
        self._has_turn[:] = False
        self._period_count, self._period_end_s = self._period_count + 1, now_s + ROTATION_PERIOD_S
        return np.flatnonzero(self._is_shared)

    def plan_cells(
        self,
        allocate: Callable[[Int32Array], None],
        cells: Int32Array,
        demand: Demand,
        limits_w: tuple[Int32Array, Int32Array],
        weights: Float32Array,
    ) -> None:
        """`limits_w` has the defaults and the desired limits, which `allocate` writes.

        `allocate` reads `demand` and `weights`, which are changed during this call only.
        """
        defaults_w, desired_w = (rows_w[IMPORT] for rows_w in limits_w)
        start, stop = self._home_start[[cells.min(), cells.max() + 1]]
        homes = start + np.flatnonzero(demand.need_w[IMPORT, start:stop] >= MINIMUM_CHARGING_W)
        home_cells = self._home_start.searchsorted(homes, side="right") - 1
        is_planned = np.bincount(cells)[home_cells] > 0
        homes, home_cells = homes[is_planned], home_cells[is_planned]
        minimum_w = _compute_minimums_w(demand, homes)
        was_paused = desired_w[homes] < minimum_w
        allocate(cells)
        self._is_shared[cells] = False
        is_starved = desired_w[homes] < minimum_w
        extra_w, cost_w = desired_w[homes] - defaults_w[homes], minimum_w - defaults_w[homes]
        for cell in np.unique(home_cells[is_starved]):
            rows = np.flatnonzero(is_starved & (home_cells == cell))
            if extra_w[home_cells == cell].sum() < cost_w[rows].min():
                continue
            self._is_shared[cell] = True
            rows = rows[self._last_turns[homes[rows]].argsort(kind="stable")]
            queue, pool_w = homes[rows], extra_w[rows].sum()
            required_w = cost_w[rows].cumsum() + _HYSTERESIS_W * was_paused[rows]
            turn_count = max(int(np.logical_and.accumulate(required_w <= pool_w).sum()), 1)
            saved = [(array, array[IMPORT, queue]) for array in (*demand, weights)]
            for _ in range(_MAX_PLAN_COUNT):
                surplus_w = max(pool_w - cost_w[rows[:turn_count]].sum(), 0) // turn_count
                asked_w = np.minimum(minimum_w[rows] + surplus_w + _HYSTERESIS_W, saved[0][1])
                asked_w[turn_count:] = 0
                demand.need_w[IMPORT, queue] = demand.request_w[IMPORT, queue] = asked_w
                weights[IMPORT, queue] = _TURN_WEIGHT
                allocate(np.array([cell], np.int32))
                if turn_count == 1 or (desired_w[queue] >= minimum_w[rows])[:turn_count].all():
                    break
                turn_count //= 2
            self._has_turn[queue[0]] = True
            for array, values in saved:
                array[IMPORT, queue] = values


def _compute_minimums_w(demand: Demand, homes: Int64Array | slice) -> Int32Array:
    """Return the import limit that gives 6 A, together with the home's solar and battery."""
    return MINIMUM_CHARGING_W - demand.request_w[EXPORT, homes]
