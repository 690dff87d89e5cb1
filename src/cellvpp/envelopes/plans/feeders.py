"""The grants that a shard's feeders aim for."""

from collections.abc import Iterator
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.envelopes.plans.planner import Problem, Requests, TreePlanner, sum_expected_pu
from cellvpp.envelopes.safety.grants import CellDemand, Grant
from cellvpp.envelopes.safety.rows import FeederRows
from cellvpp.envelopes.safety.sweeps import compute_effects
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import COLUMN_COUNT
from cellvpp.numerics.arrays import IMPORT, BoolArray, Float32Array, Int32Array

# A budget includes this much for requests yet to come, if it is free: a large EV charger per cell,
# and a fraction of the request. An allowance includes some room for budgets to grow.
_SPARE_BUDGET_W: Final = 11_000
_SPARE_BUDGET_FRACTION: Final = 0.02
_SPARE_ALLOWANCE_FRACTION: Final = 0.01
# A smaller budget needs less allowance, under which its cell asks for more. To damp that loop, a
# round follows a change of request only by the LV part of its effect on voltage, within this range.
_STEP_FRACTIONS: Final = (0.1, 0.5)
_DAMPED_RISE_FRACTIONS: Final = np.array([[0.5], [0]], np.float32)  # more is new demand


class FeederPlanner:
    """A port's own power uses its tolerance too, so a weak cell keeps a fair part of its room."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers, planning, trees = tiers, tiers.planning, tiers.feeders.trees
        policy = "proportional" if planning.policy == "equal" else planning.policy
        no_budget_w = np.zeros((2, len(trees.connection_slot)), np.int32)
        self._planner = TreePlanner(
            trees, replace(planning, policy=policy), no_budget_w, 0 * tiers.source_pu[:, 0]
        )
        self._request_w: Float32Array = no_budget_w.astype(np.float32)
        self._shared_effect = np.ones_like(self._request_w)  # allowance per watt of budget
        # How far the powers that are expected inside the budgets move each cell's terminal.
        self.expected_pu = np.zeros((len(tiers.ratio), trees.phase_count, 2), np.float32)

    def plan_feeders(self, rows: FeederRows, demand: CellDemand) -> Iterator[None]:
        """Plan the trees whose state, rating or demand has left its deadband."""
        trees, port_buses = rows.trees, self._tiers.port_buses
        spare_w = np.minimum(demand.unused_w, _SPARE_BUDGET_W / trees.phase_count)
        request_w = (demand.floor_w + demand.growth_w) * (1 + _SPARE_BUDGET_FRACTION) + spare_w
        need_w = (demand.floor_w + demand.need_w) * (demand.need_w > 0)
        own_effect = demand.growth_pu.reshape(-1, 2).T / np.maximum(request_w - demand.floor_w, 1)
        fractions = (own_effect / (own_effect + self._shared_effect)).clip(*_STEP_FRACTIONS)
        fall_w = np.minimum(self._request_w, self._planner.limits_w, dtype=np.float32) - request_w
        rise_w = request_w - self._request_w
        rise_w *= (rise_w > 0) & (rise_w < _DAMPED_RISE_FRACTIONS * self._request_w)
        self._request_w = request_w + (1 - fractions) * (fall_w.clip(0) - rise_w)
        powers_w = demand.lowest_w, demand.floor_w, need_w, self._request_w, 0 * need_w
        requests = Requests._make([*map(_round_up, powers_w), np.maximum(demand.weights, 0.2)])
        change_pu = rows.state.voltage_change_pu.copy()
        change_pu[port_buses] = 0  # only a cell's box row holds back its neighbours
        state = rows.state._replace(voltage_change_pu=change_pu)
        problem = Problem(
            trees, rows.compute_room(demand.tolerance_pu), state, rows.reach, requests
        )
        is_outdated = self._planner.find_outdated_trees(problem, self._planner.is_planned)
        if not is_outdated.any():
            return
        # Both halves of a centre-tapped winding have one slot.
        slots, indices = trees.slots.copy(), trees.connection_slot
        phases, spans_w = self._tiers.port_nodes[1].ravel(), request_w - demand.floor_w
        growth_pu = np.zeros((len(slots), 2))
        np.maximum.at(growth_pu, indices, demand.growth_pu.reshape(-1, 2))
        slot_w = np.array([np.bincount(indices, span_w)[indices] for span_w in spans_w])
        own_effect = growth_pu[indices].T / np.maximum(slot_w, 1)
        for column in range(COLUMN_COUNT):
            side = int(column == IMPORT)
            slots["effect"][trees.connection_slot, column, phases, side] += own_effect[side]
        yield from self._planner.plan_trees(problem._replace(priced_slots=slots), is_outdated)
        grant = self.create_grant(rows)
        self._shared_effect = (grant.allowance_pu.reshape(-1, 2).T + 1e-6) / (grant.budget_w + 1)
        used_w = (self._request_w - spare_w) / (1 + _SPARE_BUDGET_FRACTION)
        used_w = np.minimum(grant.budget_w, used_w)
        effects = (
            compute_effects(trees, w, trees.list_trees())
            for w in (used_w, np.minimum(used_w, need_w))
        )
        expected_pu = sum_expected_pu(*effects)[self._tiers.port_nodes]
        is_planned = trees.expand_to_buses(is_outdated)[port_buses, None, None]
        self.expected_pu = np.where(is_planned, expected_pu, self.expected_pu)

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
