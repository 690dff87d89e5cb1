"""Plans the limits of one tier's trees inside their three rows, and only for trees that changed.

1. The defaults are fitted to the box row. They are lowered only where they exceed it.
2. The rest of the box row is divided, less the reserve of the step and coincidence rows. A reserve
   always leaves `minimum_headroom_fraction` of that rest.
"""

from collections.abc import Generator, Iterator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.solver import POLICIES, STEP, Claims, allocate_claims
from cellvpp.envelopes.safety.box import Reach, find_exceeded_trees
from cellvpp.envelopes.safety.estimation import TierState
from cellvpp.envelopes.safety.network import RecordArray
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    compute_effects,
    compute_usage,
    find_trees,
    merge_effects,
)
from cellvpp.envelopes.safety.trees import ALIGNED, OPPOSED, Trees
from cellvpp.vectorisation import get_span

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
_ROWS_PER_SLICE: Final = 1500  # buses times phases; a few milliseconds


class Requests(NamedTuple):
    """What a tier's holders ask for. Arrays have shape (2, holders)."""

    lowest_w: Int32Array  # the limit that a round cannot go below
    defaults_w: Int32Array  # at least `lowest_w`
    need_w: Int32Array  # the device power that is expected without a dispatch
    request_w: Int32Array  # the largest limit that is of use
    minimum_w: Int32Array  # the least limit above the default that is of use
    weights: Float32Array


class Problem(NamedTuple):
    """One tier in one state."""

    trees: Trees
    room: Float32Array  # of the box rows
    state: TierState
    reach: Reach
    requests: Requests
    priced_slots: RecordArray | None = None  # with other effects, for the power above the defaults
    unused_pu: Float32Array | float = 0.0  # of the allowance in `room`, by the expected powers


class TreePlanner:
    """`limits_w` and `floors_w`, the fitted defaults, are replaced and never changed."""

    def __init__(
        self, trees: Trees, planning: Planning, limits_w: Int32Array, noise_pu: Float32Array
    ) -> None:
        """Each tree's `noise_pu` widens the margin and the deadband of its voltage rows."""
        self._planning, self._noise_pu = planning, trees.expand_to_buses(noise_pu)[:, None, None]
        self.is_planned = np.zeros(len(trees.bus_start) - 1, np.bool_)
        # As of each tree's plan:
        self._demand_w = np.zeros((3, *limits_w.shape), np.int32)
        self._slack_band = np.zeros((2, 2, len(trees.branches), trees.phase_count, 2), np.float32)
        self.prices = np.zeros((3, *self._slack_band.shape[2:]), np.float32)
        self.limits_w = self.floors_w = limits_w
        self.lacks_reserve = np.zeros_like(self.is_planned)  # the minimum headroom binds

    def discard_plans(self, selected: Int32Array | BoolArray) -> None:
        self.is_planned[selected] = False

    def find_lowered_defaults(self) -> BoolArray:
        return np.asarray(self.floors_w < self._demand_w[0])

    def find_outdated_trees(self, problem: Problem) -> BoolArray:
        trees, room, _, reach, requests, *_ = problem
        is_outdated = ~self.is_planned
        slack = room - compute_usage(trees, reach.compute_power_w(self.limits_w))
        lowest, highest = self._slack_band
        is_outdated[find_trees(trees, (slack < lowest) | (slack > highest))] = True
        _mark_new_demand(trees.connection_start, requests, self._demand_w, is_outdated)
        return is_outdated

    def plan_trees(self, problem: Problem, is_selected: BoolArray) -> Iterator[None]:
        """Replace the selected trees' plans in the last step."""
        if not len(selected := np.flatnonzero(is_selected).astype(np.int32)):
            return
        trees, room, _, reach, requests, priced_slots, _ = problem
        usable = room * np.float32(1 - _MARGIN_FRACTION)
        usable[VOLTAGE] -= np.minimum(
            _MAX_MARGIN_FRACTION * room[VOLTAGE], _MARGIN_PU + self._noise_pu
        )
        floors_w = yield from self._fit_defaults(problem, usable, selected)
        start_w = np.maximum(floors_w, -reach.load_w.astype(np.int32))
        span_w = (np.maximum(requests.request_w - start_w, 0) * (requests.request_w > 0)).astype(
            "f4"
        )
        need_w, floor_w = requests.need_w.astype(np.float32), reach.compute_power_w(floors_w)
        reserved, free = self._subtract_reserves(problem, floor_w, selected, room - usable)
        waived = free - reserved
        minimum_w = ((requests.minimum_w - start_w) * (requests.minimum_w > 0)).astype(np.float32)
        need_w = np.minimum(np.maximum(need_w - floor_w, 0), span_w)
        priced = trees if priced_slots is None else trees._replace(slots=priced_slots)
        claims = Claims(need_w, span_w, minimum_w, requests.weights, floor_w)
        growth_w = yield from self._allocate(priced, claims, selected, (free, self.prices))
        limits_w = np.where(growth_w > 0, start_w + growth_w.astype(np.int32), floors_w)

        is_holder = trees.expand_to_connections(is_selected)
        self.limits_w = np.where(is_holder, limits_w, self.limits_w)
        self.floors_w = np.where(is_holder, floors_w, self.floors_w)
        demand_w = requests.defaults_w, requests.need_w, requests.request_w
        np.copyto(self._demand_w, demand_w, where=is_holder)
        self._record_slack(problem, free, is_selected)
        self.is_planned |= is_selected
        is_weak = np.isin(selected, find_trees(trees, waived > free + _LEAST_ROOM))
        self.lacks_reserve[selected] = is_weak

    def _fit_defaults(
        self, problem: Problem, usable: Float32Array, selected: Int32Array
    ) -> Generator[None, None, Int32Array]:
        trees, room, _, reach, requests, *_ = problem
        default_w = reach.compute_power_w(requests.defaults_w)
        selected = find_exceeded_trees(trees, room, compute_usage(trees, default_w, selected))
        if not len(selected):
            return requests.defaults_w
        lowest_w = reach.compute_power_w(requests.lowest_w)
        free, span_w = usable - compute_usage(trees, lowest_w, selected), default_w - lowest_w
        free = np.stack([*free, np.ones_like(free[VOLTAGE])])  # with no step row
        need_w = np.minimum(requests.need_w.astype(np.float32), span_w)
        claims = Claims(need_w, span_w, 0 * span_w, np.maximum(requests.weights, 1), lowest_w)
        growth_w = yield from self._allocate(trees, claims, selected, (free, np.zeros_like(free)))
        lowered_w = np.floor(lowest_w + growth_w - reach.load_w).astype(np.int32)
        return np.where(growth_w < span_w, lowered_w, requests.defaults_w)

    def _subtract_reserves(
        self, problem: Problem, floor_w: Float32Array, selected: Int32Array, margin: Float32Array
    ) -> tuple[Float32Array, Float32Array]:
        """Return what the voltage, flow and step rows leave above `floor_w`.

        The first result has the whole reserve, and the second the minimum headroom and `margin`.
        """
        (trees, room, state, _, requests, *_), planning = problem, self._planning
        effects = compute_effects(trees, floor_w, selected)
        need_w = np.minimum(requests.need_w.astype(np.float32), floor_w)
        expected_pu = sum_expected_pu(effects, compute_effects(trees, need_w, selected))
        box = room - merge_effects(effects)
        lowest_pu, highest_pu = planning.emergency_band_pu
        emergency_pu = [highest_pu - planning.voltage_max_pu, planning.voltage_min_pu - lowest_pu]
        coincidence_pu = np.maximum(state.voltage_change_pu - np.array(emergency_pu, np.float32), 0)
        step_pu = room[VOLTAGE] - state.voltage_change_pu - expected_pu + problem.unused_pu
        free = np.stack([box[VOLTAGE] - coincidence_pu, box[FLOW] - state.flow_change_w, step_pu])
        least = box[[VOLTAGE, FLOW, VOLTAGE]] * np.float32(planning.minimum_headroom_fraction)
        least = np.maximum(free, least)
        np.minimum(least[:STEP], box - margin, out=least[:STEP])
        return free, least

    def _allocate(
        self,
        trees: Trees,
        claims: Claims,
        selected: Int32Array,
        rows: tuple[Float32Array, Float32Array],
    ) -> Generator[None, None, Float32Array]:
        """Return each claim's power, which is its span outside `selected`."""
        power_w, policy = claims.span_w.copy(), POLICIES.index(self._planning.policy)
        np.maximum(rows[0], _LEAST_ROOM, out=rows[0])
        row_counts = np.diff(trees.bus_start)[selected] * trees.phase_count
        cuts = np.flatnonzero(np.diff(row_counts.cumsum() // _ROWS_PER_SLICE)) + 1
        for part in np.split(selected, cuts):
            yield
            allocate_claims(trees, claims, policy, part, rows, power_w)
        return power_w

    def _record_slack(self, problem: Problem, free: Float32Array, is_selected: BoolArray) -> None:
        """Store the band of each box row's slack inside which the plan stays."""
        trees, room, selected = problem.trees, problem.room, np.flatnonzero(is_selected)
        power_w = problem.reach.compute_power_w(self.limits_w)
        slack = room - compute_usage(trees, power_w, selected.astype(np.int32))
        deadband = room * np.float32(_DEADBAND_FRACTION)
        deadband[VOLTAGE] = _DEADBAND_PU + self._noise_pu
        spare = np.stack([np.minimum(free[VOLTAGE], free[STEP]), free[FLOW]])
        lowest = np.maximum(slack - spare - deadband, np.minimum(slack, 0) - deadband * (slack < 0))
        is_paused = np.logical_or(*(np.maximum(self.limits_w, 0) < problem.requests.minimum_w))
        has_paused = np.logical_or.reduceat(is_paused, trees.connection_start[:-1])
        is_limiting = (spare < deadband) | trees.expand_to_buses(has_paused)[:, None, None]
        highest = np.where(is_limiting, slack + deadband, np.inf)
        is_own = trees.expand_to_buses(is_selected)[:, None, None]
        np.copyto(self._slack_band, (lowest, highest), where=is_own)


def sum_expected_pu(effects: Float32Array, needs: Float32Array) -> Float32Array:
    """Return the usage of the step rows, from the effects of all power and of the needs alone."""
    relief_pu = (needs[ALIGNED] + needs[OPPOSED])[..., ::-1]
    return np.asarray(effects[ALIGNED] + needs[OPPOSED] - relief_pu)


@kernel
def _mark_new_demand(
    holder_start: Int32Array, requests: Requests, planned_w: Int32Array, is_outdated: BoolArray
) -> None:
    """`planned_w` has the defaults, needs and requests of each tree's plan."""
    for tree in range(len(is_outdated)):
        for direction in range(2):
            total_w = total_change_w = largest_w = 0
            for holder in get_span(holder_start, tree):
                default_w = requests.defaults_w[direction, holder] - planned_w[0, direction, holder]
                need_w = requests.need_w[direction, holder] - planned_w[1, direction, holder]
                request_w = requests.request_w[direction, holder] - planned_w[2, direction, holder]
                total_w += planned_w[2, direction, holder]
                total_change_w += max(
                    abs(need_w), abs(request_w), min(abs(default_w), _REQUEST_DEADBAND_W)
                )
                largest_w = max(largest_w, request_w)
            is_outdated[tree] |= total_change_w > _DEMAND_DEADBAND_FRACTION * total_w
            is_outdated[tree] |= largest_w > _REQUEST_DEADBAND_W
