"""The grants that a shard's feeders aim for."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.envelopes.plans.planner import Requests, TreePlanner
from cellvpp.envelopes.safety.grants import CellDemand, Grant
from cellvpp.envelopes.safety.rows import FeederRows
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import ALIGNED

# A budget includes this much for requests yet to come, if it is free: a large EV charger per cell,
# and a fraction of the request. An allowance includes some room for budgets to grow.
_SPARE_BUDGET_W: Final = 11_000
_SPARE_BUDGET_FRACTION: Final = 0.04
_SPARE_ALLOWANCE_FRACTION: Final = 0.03


class FeederPlanner:
    """A port's own power uses its tolerance too, so a weak cell keeps a fair part of its room."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers, planning, trees = tiers, tiers.planning, tiers.feeders.trees
        policy = "proportional" if planning.policy == "equal" else planning.policy
        no_budget_w = np.zeros((2, len(trees.connection_slot)), np.int32)
        self._planner = TreePlanner(trees, planning, policy, no_budget_w)

    def plan_feeders(self, rows: FeederRows, demand: CellDemand) -> Iterator[None]:
        """Plan the trees whose state, rating or demand has left its deadband."""
        trees, port_buses = rows.trees, self._tiers.port_buses
        spare_w = np.minimum(demand.unused_w, _SPARE_BUDGET_W / trees.phase_count)
        request_w = (demand.floor_w + demand.growth_w) * (1 + _SPARE_BUDGET_FRACTION) + spare_w
        need_w = (demand.floor_w + demand.need_w) * (demand.need_w > 0)
        powers_w = demand.lowest_w, demand.floor_w, need_w, request_w, 0 * need_w
        requests = Requests._make([*map(_round_up, powers_w), np.maximum(demand.weights, 0.2)])
        room = rows.compute_room(demand.tolerance_pu)
        is_outdated = self._planner.find_outdated_trees(room, rows.reach, requests)
        if not is_outdated.any():
            return
        slots, ports = trees.slots.copy(), np.arange(len(trees.connection_slot))
        own_effect = demand.growth_pu.reshape(-1, 2) / np.maximum(request_w - demand.floor_w, 1).T
        slots["effect"][trees.connection_slot, ALIGNED, ports % trees.phase_count] += own_effect
        change_pu = rows.state.voltage_change_pu.copy()
        change_pu[port_buses] = 0  # only a cell's box row holds back its neighbours
        state, priced = (
            rows.state._replace(voltage_change_pu=change_pu),
            trees._replace(slots=slots),
        )
        yield from self._planner.plan_trees(room, state, rows.reach, requests, is_outdated, priced)

    def create_grant(self, rows: FeederRows) -> Grant:
        """Return the planned budgets, with their totals and the allowances that they need."""
        planner, floor = self._planner, rows.floor
        growth_w = (planner.limits_w - planner.floors_w).astype(np.float32)
        budget_w = np.where(self.find_lowered_ports(), planner.floors_w, floor.budget_w) + growth_w
        budget_w = np.ceil(budget_w).astype(np.float32)
        total_w = floor.total_w + _round_up(growth_w.reshape(*floor.total_w.shape, -1).sum(axis=2))
        allowance_pu = rows.compute_allowance_pu(budget_w) * (1 + _SPARE_ALLOWANCE_FRACTION)
        return Grant(total_w, budget_w, allowance_pu)

    def find_lowered_ports(self) -> BoolArray:
        """Mark the budgets, of shape (2, ports), that a voltage row takes below the defaults."""
        return self._planner.find_lowered_defaults()


def _round_up(power_w: Float32Array) -> Int32Array:
    return np.ceil(power_w).astype(np.int32)
