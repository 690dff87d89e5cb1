"""The limits that a shard's cells aim for, and what they ask of their feeders."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from cellvpp.envelopes.plans.planner import Problem, Requests, TreePlanner
from cellvpp.envelopes.safety.grants import CellDemand, Grant
from cellvpp.envelopes.safety.rows import LEAST_ROOM_PU, CellRows
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    Reach,
    compute_effects,
    compute_usage,
    get_power_w,
)
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import ALIGNED, OPPOSED
from cellvpp.grid.model import POLLED_CLASS
from cellvpp.numerics.arrays import IMPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import kernel

# A polled home is charged its largest limit for minutes, so its plan must ride out more noise.
_POLLED_NOISE_PU: Final = 0.002
_GRANT_DEADBAND_PU: Final = 0.001  # of the expected voltage at a cell's terminal
# The unknown power of a cut-off cell counts in its box, and again in its neighbours' readings. So
# it keeps its last tolerance, unless the estimate of that falls by more than this.
_CUT_OFF_DOUBT_PU: Final = 0.015
# A token bucket limits how often a cell is planned for a change of its rows alone.
_PLANS_PER_ROUND: Final = 0.15
_MAX_PLAN_BURST: Final = 6.0


class CellPlanner:
    """Plans each cell with no budget, which is its request, and again if its budget is smaller."""

    def __init__(self, tiers: Tiers, inherited_w: Int32Array) -> None:
        self._tiers, home_start = tiers, tiers.cells.trees.connection_start
        is_polled = tiers.grid.get_contracts().lease_class == POLLED_CLASS
        polled_shares = np.add.reduceat(is_polled, home_start[:-1]) / np.diff(home_start)
        noise_pu = (_POLLED_NOISE_PU * polled_shares).astype(np.float32)
        self._unbudgeted, self._budgeted = (
            TreePlanner(tiers.cells.trees, tiers.planning, inherited_w, noise_pu) for _ in range(2)
        )
        self._expected_pu = np.zeros((len(noise_pu), tiers.cells.trees.phase_count, 2), np.float32)
        self._tolerance_pu = np.zeros_like(self._expected_pu)
        self._tokens = _MAX_PLAN_BURST - np.linspace(0, 1, len(noise_pu))  # staggered
        self.limits_w = inherited_w  # replaced, never changed

    def discard_plans(self, cells: Int32Array) -> None:
        self._unbudgeted.discard_plans(cells)
        self._budgeted.discard_plans(cells)

    def lacks_reserve(self, cell: int) -> bool:
        """Return whether the minimum headroom takes part of the cell's reserve."""
        return bool(self._unbudgeted.lacks_reserve[cell])

    def get_prices(self, cell: int) -> Float32Array:
        """Return the prices of the shard's rows, from the plan that `cell` follows."""
        return (self._budgeted if self._budgeted.is_planned[cell] else self._unbudgeted).prices

    def plan_cells(
        self, rows: CellRows, requests: Requests, grant: Grant, unused_pu: Float32Array
    ) -> Iterator[None]:
        """Plan the cells whose state, demand or grant has left its deadband.

        `unused_pu` is the part of each allowance that the expected powers do not use.
        """
        state, reach, room = rows.state.cells, rows.reach, rows.compute_room(grant.allowance_pu)
        expected_pu = grant.allowance_pu - unused_pu
        unused_pu = rows.trees.expand_to_buses(unused_pu * self._tiers.ratio[:, None, None])
        problem = Problem(rows.trees, room, state, reach, requests, None, unused_pu)
        self._tokens = np.minimum(self._tokens + _PLANS_PER_ROUND, _MAX_PLAN_BURST)
        change_pu = abs(expected_pu - self._expected_pu).max(axis=(1, 2))
        has_token = (self._tokens >= 1) | (change_pu > 3 * _GRANT_DEADBAND_PU)
        is_outdated = self._unbudgeted.find_outdated_trees(problem, has_token)
        is_outdated |= (change_pu > _GRANT_DEADBAND_PU) & has_token
        self._expected_pu[is_outdated] = expected_pu[is_outdated]
        yield from self._unbudgeted.plan_trees(problem, is_outdated)
        limits_w = self._unbudgeted.limits_w
        is_over = self._tiers.sum_ports(limits_w, reach) > grant.budget_w + 1
        is_limited = np.asarray(is_over.reshape(2, len(is_outdated), -1).any(axis=(0, 2)))
        is_limited |= (rows.sum_limits(limits_w) > grant.total_w).any(axis=0)
        self._budgeted.discard_plans(~is_limited)
        if is_limited.any():
            yield
            room = rows.apply_budgets(room, grant.budget_w)
            # A budget needs no reserve, so the transformer's reserve counts from its rating.
            change_w = state.flow_change_w - (problem.room - room)[FLOW]
            state = state._replace(flow_change_w=np.maximum(change_w, 0))
            problem = problem._replace(room=room, state=state)
            is_due = is_limited & self._budgeted.find_outdated_trees(
                problem, has_token & is_limited
            )
            yield from self._budgeted.plan_trees(problem, is_due)
            is_outdated |= is_due
            is_budgeted = rows.trees.expand_to_connections(is_limited)
            limits_w = np.where(is_budgeted, self._budgeted.limits_w, limits_w)
        self.limits_w, self._tokens = limits_w, (self._tokens - is_outdated).clip(0)

    def describe_demand(self, rows: CellRows, requests: Requests) -> CellDemand:
        """A cell keeps room for its defaults, but leaves at least half of it to its feeder."""
        tiers, trees, reach = self._tiers, rows.trees, rows.reach
        floors_w = np.maximum(self._unbudgeted.floors_w, requests.lowest_w)
        np.minimum(floors_w, requests.defaults_w, out=floors_w)
        *parts, grown_w = _divide_growth(requests, reach, floors_w, self._unbudgeted.limits_w)
        floor, grown = (
            compute_effects(trees, floors_w, reach=reach),
            compute_effects(trees, grown_w),
        )
        lowest_pu = compute_usage(trees, requests.lowest_w, reach=reach)[VOLTAGE]
        floor_pu, grown_pu = floor[ALIGNED] + floor[OPPOSED], grown[ALIGNED] + floor[OPPOSED]
        idle_pu, default_pu, planned_pu = map(
            rows.compute_tolerance_pu, (lowest_pu, floor_pu, grown_pu)
        )
        ports = [tiers.sum_ports(limits_w, reach) for limits_w in (requests.lowest_w, floors_w)]
        ports += map(tiers.sum_ports, parts)
        least_pu = np.maximum(idle_pu / 2, LEAST_ROOM_PU / tiers.ratio[:, None, None])
        tolerance_pu = np.maximum(default_pu, least_pu)
        is_fixed = (requests.lowest_w == requests.defaults_w).all(axis=0)
        is_cut_off = np.logical_and.reduceat(is_fixed, trees.connection_start[:-1])[:, None, None]
        doubt_pu = np.float32(_CUT_OFF_DOUBT_PU) * is_cut_off
        self._tolerance_pu = self._tolerance_pu.clip(tolerance_pu, tolerance_pu + doubt_pu)
        tolerances_pu = self._tolerance_pu, default_pu - planned_pu
        base_w = rows.sum_unabsorbed_export(np.maximum(self._unbudgeted.limits_w, floors_w))
        return CellDemand._make(
            [rows.sum_limits(requests.defaults_w), *ports, *tolerances_pu, base_w]
        )


@kernel
def _divide_growth(
    requests: Requests, reach: Reach, floors_w: Int32Array, limits_w: Int32Array
) -> tuple[Float32Array, ...]:
    """Return the homes' `need_w`, `growth_w`, `unused_w` and `weights`, and their planned reach."""
    grown_w = np.empty(floors_w.shape, np.float32)
    need_w, growth_w = np.empty_like(grown_w), np.empty_like(grown_w)
    unused_w, weights = np.empty_like(grown_w), np.empty_like(grown_w)
    for direction in range(2):
        for home in range(floors_w.shape[1]):
            node, zero_w = (direction, home), np.float32(0)
            floor_w = get_power_w(floors_w, reach, direction, home)
            start_w = max(np.float32(floors_w[node]), -reach.load_w[node])
            growth_w[node] = own_w = max(np.float32(limits_w[node]) - start_w, zero_w)
            need_w[node] = min(max(np.float32(requests.need_w[node]) - floor_w, zero_w), own_w)
            unused_w[node] = max(reach.capacity_w[node] - floor_w - own_w, zero_w)
            # Export weights apply only inside a cell: between cells they displace upward offers.
            weight = requests.weights[node] if direction == IMPORT else np.float32(1)
            weights[node], grown_w[node] = weight * (own_w > 0), floor_w + own_w
    return need_w, growth_w, unused_w, weights, grown_w
