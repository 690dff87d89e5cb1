"""Plans the limits of one tier's trees inside their three rows, and only for trees that changed.

1. The defaults are fitted to the box row. They are lowered only where they exceed it.
2. The rest of the box row is divided, less the reserve of the step and coincidence rows. A reserve
   always leaves `minimum_headroom_fraction` of that rest.
"""

from collections.abc import Generator, Iterator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.solver import POLICIES, STEP, Claims, allocate_claims
from cellvpp.envelopes.safety.box import Reach, find_exceeded_trees
from cellvpp.envelopes.safety.estimation import TierState
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    compute_effects,
    compute_usage,
    find_trees,
    merge_effects,
)
from cellvpp.envelopes.safety.trees import ALIGNED, OPPOSED, Trees

# A plan leaves this much of each box row unused, so that noise does not make the check lower it.
_MARGIN_PU: Final = 0.001
_MARGIN_FRACTION: Final = 0.003
_MAX_MARGIN_FRACTION: Final = 0.1
# A tree is planned again once a row that limits it has moved this far,
_DEADBAND_PU: Final = 0.002
_DEADBAND_FRACTION: Final = 0.02
# or its demand has moved by this fraction in all, or one request has grown this much.
_DEMAND_DEADBAND_FRACTION: Final = 0.03
_REQUEST_DEADBAND_W: Final = 1000

_LEAST_ROOM: Final = np.array([1e-7, 0.1, 1e-7], np.float32).reshape(3, 1, 1, 1)
_ROWS_PER_SLICE: Final = 4000  # buses times phases; a few milliseconds


class Requests(NamedTuple):
    """What a tier's holders ask for. Arrays have shape (2, holders)."""

    lowest_w: Int32Array  # the limit that a round cannot go below
    defaults_w: Int32Array  # at least `lowest_w`
    need_w: Int32Array  # the device power that is expected without a dispatch
    request_w: Int32Array  # the largest limit that is of use
    minimum_w: Int32Array  # the least limit above the default that is of use
    weights: Float32Array


class TreePlanner:
    """`limits_w` and `floors_w`, the fitted defaults, are replaced and never changed."""

    def __init__(self, trees: Trees, planning: Planning, policy: str, limits_w: Int32Array) -> None:
        self._trees, self._planning, self._policy = trees, planning, POLICIES.index(policy)
        self.is_planned = np.zeros(len(trees.bus_start) - 1, np.bool_)
        # As of each tree's plan:
        self._demand_w = np.zeros((3, *limits_w.shape), np.int32)
        self._slack_band = np.zeros((2, 2, len(trees.branches), trees.phase_count, 2), np.float32)
        self.prices = np.zeros((3, *self._slack_band.shape[2:]), np.float32)
        self.limits_w = self.floors_w = limits_w

    def discard_plans(self, selected: Int32Array | BoolArray) -> None:
        self.is_planned[selected] = False

    def find_lowered_defaults(self) -> BoolArray:
        return np.asarray(self.floors_w < self._demand_w[0])

    def find_outdated_trees(
        self, room: Float32Array, reach: Reach, requests: Requests
    ) -> BoolArray:
        trees, first = self._trees, self._trees.connection_start[:-1]
        is_outdated = ~self.is_planned
        slack = room - compute_usage(trees, reach.compute_power_w(self.limits_w))
        lowest, highest = self._slack_band
        is_outdated[find_trees(trees, (slack < lowest) | (slack > highest))] = True
        defaults_w, need_w, request_w = self._demand_w
        growth_w = requests.request_w - request_w
        change_w = np.maximum(abs(growth_w), abs(requests.need_w - need_w))
        total_change_w, total_w = (np.add.reduceat(w, first, axis=1) for w in (change_w, request_w))
        is_outdated |= (total_change_w > _DEMAND_DEADBAND_FRACTION * total_w).any(axis=0)
        is_changed = (growth_w > _REQUEST_DEADBAND_W) | (
            requests.defaults_w < defaults_w - _REQUEST_DEADBAND_W
        )
        return np.asarray(is_outdated | np.logical_or.reduceat(is_changed.any(axis=0), first))

    def plan_trees(
        self,
        room: Float32Array,
        state: TierState,
        reach: Reach,
        requests: Requests,
        is_selected: BoolArray,
        priced_trees: Trees | None = None,
    ) -> Iterator[None]:
        """Replace the selected trees' plans in the last step.

        `priced_trees` has other effects for the power above the defaults.
        """
        if not len(selected := np.flatnonzero(is_selected).astype(np.int32)):
            return
        usable = room * np.float32(1 - _MARGIN_FRACTION)
        usable[VOLTAGE] -= np.minimum(_MAX_MARGIN_FRACTION * room[VOLTAGE], _MARGIN_PU)
        floors_w = yield from self._fit_defaults(room, usable, reach, requests, selected)
        start_w = np.maximum(floors_w, -reach.load_w.astype(np.int32))
        span_w = ((requests.request_w - start_w).clip(0) * (requests.request_w > 0)).astype("f4")
        need_w, power_w = requests.need_w.astype(np.float32), reach.compute_power_w(floors_w)
        free = self._subtract_reserves(
            usable, state, power_w, np.minimum(need_w, power_w), selected
        )
        minimum_w = ((requests.minimum_w - start_w) * (requests.minimum_w > 0)).astype(np.float32)
        claims = Claims((need_w - power_w).clip(0, span_w), span_w, minimum_w, requests.weights)
        growth_w = yield from self._allocate(
            priced_trees or self._trees, claims, selected, free, self.prices
        )
        limits_w = np.where(growth_w > 0, start_w + growth_w.astype(np.int32), floors_w)

        is_holder = self._trees.expand_to_connections(is_selected)
        self.limits_w = np.where(is_holder, limits_w, self.limits_w)
        self.floors_w = np.where(is_holder, floors_w, self.floors_w)
        demand_w = requests.defaults_w, requests.need_w, requests.request_w
        np.copyto(self._demand_w, demand_w, where=is_holder)
        self._record_slack(room, reach, free, selected)
        self.is_planned |= is_selected

    def _fit_defaults(
        self,
        room: Float32Array,
        usable: Float32Array,
        reach: Reach,
        requests: Requests,
        selected: Int32Array,
    ) -> Generator[None, None, Int32Array]:
        trees, default_w = self._trees, reach.compute_power_w(requests.defaults_w)
        selected = find_exceeded_trees(trees, room, compute_usage(trees, default_w, selected))
        if not len(selected):
            return requests.defaults_w
        lowest_w = reach.compute_power_w(requests.lowest_w)
        free = usable - compute_usage(trees, lowest_w, selected)
        span_w = default_w - lowest_w
        need_w = np.minimum(requests.need_w.astype(np.float32), span_w)
        claims = Claims(need_w, span_w, np.zeros_like(span_w), np.maximum(requests.weights, 1))
        free = np.stack([*free, np.ones_like(free[VOLTAGE])])  # with no step row
        growth_w = yield from self._allocate(trees, claims, selected, free, np.zeros_like(free))
        lowered_w = np.floor(lowest_w + growth_w - reach.load_w).astype(np.int32)
        return np.where(growth_w < span_w, lowered_w, requests.defaults_w)

    def _subtract_reserves(
        self,
        room: Float32Array,
        state: TierState,
        default_w: Float32Array,
        need_w: Float32Array,
        selected: Int32Array,
    ) -> Float32Array:
        """Return what is free above `default_w`, in the voltage, flow and step rows."""
        planning = self._planning
        effects = compute_effects(self._trees, default_w, selected)
        needs = compute_effects(self._trees, need_w, selected)
        expected_pu = effects[ALIGNED] + needs[OPPOSED]
        expected_pu -= merge_effects(needs)[VOLTAGE, ..., ::-1]
        box = room - merge_effects(effects)
        lowest_pu, highest_pu = planning.emergency_band_pu
        emergency_pu = [highest_pu - planning.voltage_max_pu, planning.voltage_min_pu - lowest_pu]
        coincidence_pu = np.maximum(state.voltage_change_pu - np.array(emergency_pu, np.float32), 0)
        step_pu = room[VOLTAGE] - state.voltage_change_pu - expected_pu
        free = np.stack([box[VOLTAGE] - coincidence_pu, box[FLOW] - state.flow_change_w, step_pu])
        least = box[[VOLTAGE, FLOW, VOLTAGE]] * np.float32(planning.minimum_headroom_fraction)
        return np.asarray(np.maximum(free, least))

    def _allocate(
        self,
        trees: Trees,
        claims: Claims,
        selected: Int32Array,
        free: Float32Array,
        prices: Float32Array,
    ) -> Generator[None, None, Float32Array]:
        """Return each claim's power, which is its span outside `selected`. Subtract from `free`."""
        power_w = claims.span_w.copy()
        np.maximum(free, _LEAST_ROOM, out=free)
        row_counts = np.diff(trees.bus_start)[selected] * trees.phase_count
        cuts = np.flatnonzero(np.diff(row_counts.cumsum() // _ROWS_PER_SLICE)) + 1
        for part in np.split(selected, cuts):
            yield
            allocate_claims(trees, claims, self._policy, part, (free, prices), power_w)
        return power_w

    def _record_slack(
        self, room: Float32Array, reach: Reach, free: Float32Array, selected: Int32Array
    ) -> None:
        """Store the band of each box row's slack inside which the plan stays."""
        trees = self._trees
        slack = room - compute_usage(trees, reach.compute_power_w(self.limits_w), selected)
        deadband = room * np.float32(_DEADBAND_FRACTION)
        deadband[VOLTAGE] = _DEADBAND_PU
        spare = np.stack([np.minimum(free[VOLTAGE], free[STEP]), free[FLOW]])
        lowest = np.maximum(slack - spare - deadband, np.where(slack < 0, -np.inf, 0))
        highest = np.where(spare < deadband, slack + deadband, np.inf)
        is_selected = np.isin(trees.list_trees(), selected)
        buses = np.flatnonzero(trees.expand_to_buses(is_selected))
        self._slack_band[0][:, buses], self._slack_band[1][:, buses] = (
            lowest[:, buses],
            highest[:, buses],
        )
