"""Plans the limits of one tier's trees inside their three rows, and only for trees that changed.

1. The defaults are fitted to the box row. They are lowered only where they exceed it.
2. The rest of the box row is divided, less the reserve of the step and coincidence rows. A reserve
   always leaves `minimum_headroom_fraction` of that rest.
"""

from collections.abc import Generator, Iterator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.solver import POLICIES, STEP, Claims, allocate_claims
from cellvpp.envelopes.safety.box import find_exceeded_trees
from cellvpp.envelopes.safety.estimation import TierState
from cellvpp.envelopes.safety.network import RecordArray
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    Reach,
    compute_effects,
    compute_usage,
    find_trees,
    merge_effects,
)
from cellvpp.envelopes.safety.trees import ALIGNED, OPPOSED, Trees
from cellvpp.numerics.arrays import IMPORT, BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.sparse_arrays import create_sparse_zeros
from cellvpp.numerics.vectorisation import get_span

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
        self._planning = planning
        self._noise_pu = np.tile(
            trees.expand_to_buses(noise_pu)[:, None, None], (trees.phase_count, 2)
        )
        self.is_planned = np.zeros(len(trees.bus_start) - 1, np.bool_)
        # As of each tree's plan:
        self._demand_w = create_sparse_zeros((3, *limits_w.shape), np.int32)
        self._slack_band = create_sparse_zeros(
            (2, 2, len(trees.branches), trees.phase_count, 2), np.float32
        )
        self.prices: Float32Array = create_sparse_zeros(
            (3, *self._slack_band.shape[2:]), np.float32
        )
        self.limits_w = self.floors_w = limits_w
        self.lacks_reserve = np.zeros_like(self.is_planned)  # the minimum headroom binds

    def discard_plans(self, selected: Int32Array | BoolArray) -> None:
        self.is_planned[selected] = False

    def find_lowered_defaults(self) -> BoolArray:
        return np.asarray(self.floors_w < self._demand_w[0])

    def find_outdated_trees(self, problem: Problem, is_checked: BoolArray) -> BoolArray:
        """Only the rows of the trees that `is_checked` marks count, but all trees' demand does."""
        trees, room, _, reach, requests, *_ = problem
        is_outdated, checked = ~self.is_planned, np.flatnonzero(is_checked).astype(np.int32)
        slack = room - compute_usage(trees, self.limits_w, checked, reach)
        lowest, highest = self._slack_band
        moved = find_trees(trees, (slack < lowest) | (slack > highest))
        is_outdated[moved] |= is_checked[moved]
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
        floor_w = reach.compute_power_w(floors_w)
        buses = np.flatnonzero(trees.expand_to_buses(is_selected))
        waived, free = np.zeros((2, *self.prices.shape), np.float32)
        for rows, values in zip(
            (waived, free),
            self._subtract_reserves(problem, floor_w, (selected, buses), usable),
            strict=True,
        ):
            _put_buses(rows, buses, values)
        holders = np.flatnonzero(trees.expand_to_connections(is_selected))
        priced = trees if priced_slots is None else trees._replace(slots=priced_slots)
        claims = _create_claims(requests, reach, floors_w, floor_w, holders)
        growth_w = yield from self._allocate(priced, claims, selected, (free, self.prices))

        self.limits_w, self.floors_w = self.limits_w.copy(), self.floors_w.copy()
        plan = self.limits_w, self.floors_w, self._demand_w
        _store_plan(requests, reach, (floors_w, growth_w), holders, plan)
        self._record_slack(problem, free, is_selected)
        self.is_planned |= is_selected
        is_weak = np.isin(selected, find_trees(trees, waived > free + _LEAST_ROOM))
        self.lacks_reserve[selected] = is_weak

    def _fit_defaults(
        self, problem: Problem, usable: Float32Array, selected: Int32Array
    ) -> Generator[None, None, Int32Array]:
        trees, room, _, reach, requests, *_ = problem
        usage = compute_usage(trees, requests.defaults_w, selected, reach)
        if not len(selected := find_exceeded_trees(trees, room, usage)):
            return requests.defaults_w
        lowest_w, default_w = map(reach.compute_power_w, (requests.lowest_w, requests.defaults_w))
        free, span_w = usable - compute_usage(trees, lowest_w, selected), default_w - lowest_w
        free = np.stack([*free, np.ones_like(free[VOLTAGE])])  # with no step row
        need_w = np.minimum(requests.need_w.astype(np.float32), span_w)
        claims = Claims(need_w, span_w, 0 * span_w, np.maximum(requests.weights, 1), lowest_w)
        growth_w = yield from self._allocate(trees, claims, selected, (free, np.zeros_like(free)))
        lowered_w = np.floor(lowest_w + growth_w - reach.load_w).astype(np.int32)
        return np.where(growth_w < span_w, lowered_w, requests.defaults_w)

    def _subtract_reserves(
        self,
        problem: Problem,
        floor_w: Float32Array,
        selection: tuple[Int32Array, Int64Array],
        usable: Float32Array,
    ) -> tuple[Float32Array, Float32Array]:
        """Return the reserve that the minimum headroom waives, and the room above `floor_w`.

        Both have the voltage, flow and step rows of `selection`: some trees, and their buses.
        """
        (trees, room, state, _, requests, _, unused_pu), planning = problem, self._planning
        (selected, buses), need_w = selection, np.minimum(requests.need_w, floor_w, dtype="f4")
        effects, needs = (compute_effects(trees, w, selected) for w in (floor_w, need_w))
        arrays = room, usable, effects, needs, state.voltage_change_pu, state.flow_change_w
        room, usable, effects, needs, change_pu, change_w = (
            each.take(buses, -3) for each in arrays
        )
        expected_pu = sum_expected_pu(effects, needs)
        box = room - merge_effects(effects)
        lowest_pu, highest_pu = planning.emergency_band_pu
        emergency_pu = [highest_pu - planning.voltage_max_pu, planning.voltage_min_pu - lowest_pu]
        coincidence_pu = np.maximum(change_pu - np.array(emergency_pu, np.float32), 0)
        step_pu = room[VOLTAGE] - change_pu - expected_pu
        step_pu += np.broadcast_to(np.asarray(unused_pu, "f4"), state.flow_w.shape).take(buses, 0)
        free = np.stack([box[VOLTAGE] - coincidence_pu, box[FLOW] - change_w, step_pu])
        least = box[[VOLTAGE, FLOW, VOLTAGE]] * np.float32(planning.minimum_headroom_fraction)
        least = np.maximum(free, least)
        np.minimum(least[:STEP], box - (room - usable), out=least[:STEP])
        return least - free, least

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
        trees, selected = problem.trees, np.flatnonzero(is_selected).astype(np.int32)
        buses = np.flatnonzero(trees.expand_to_buses(is_selected))
        usage = compute_usage(trees, self.limits_w, selected, problem.reach)
        room, free, usage = (rows.take(buses, axis=1) for rows in (problem.room, free, usage))
        slack, deadband = room - usage, room * np.float32(_DEADBAND_FRACTION)
        deadband[VOLTAGE] = _DEADBAND_PU + self._noise_pu[buses]
        spare = np.stack([np.minimum(free[VOLTAGE], free[STEP]), free[FLOW]])
        lowest = np.maximum(slack - spare - deadband, np.minimum(slack, 0) - deadband * (slack < 0))
        is_paused = self.limits_w[IMPORT] < problem.requests.minimum_w[IMPORT]
        has_paused = np.logical_or.reduceat(is_paused, trees.connection_start[:-1])
        is_limiting = (spare < deadband) | trees.expand_to_buses(has_paused)[buses, None, None]
        highest = np.where(is_limiting, slack + deadband, np.inf)
        _put_buses(self._slack_band, buses, np.stack([lowest, highest]))


def _put_buses(rows: Float32Array, buses: Int64Array, values: Float32Array) -> None:
    """Assign `rows[..., buses, :, :]`. NumPy is much faster with one element for each bus."""
    bus_dtype = np.dtype((np.void, rows.strides[-3]))
    target = rows.reshape(-1).view(bus_dtype).reshape(-1, rows.shape[-3])
    target[:, buses] = values.reshape(-1).view(bus_dtype).reshape(-1, len(buses))


def sum_expected_pu(effects: Float32Array, needs: Float32Array) -> Float32Array:
    """Return the usage of the step rows, from the effects of all power and of the needs alone."""
    relief_pu = (needs[ALIGNED] + needs[OPPOSED])[..., ::-1]
    return np.asarray(effects[ALIGNED] + needs[OPPOSED] - relief_pu)


@kernel
def _create_claims(
    requests: Requests,
    reach: Reach,
    floors_w: Int32Array,
    floor_w: Float32Array,
    holders: Int64Array,
) -> Claims:
    """Return what `holders` ask for above the limits `floors_w`, whose reach is `floor_w`."""
    power_w = np.zeros((3, *floors_w.shape), np.float32)
    for direction in range(2):
        for holder in holders:
            node = direction, holder
            start_w = max(floors_w[node], -np.int32(reach.load_w[node]))
            span_w = max(requests.request_w[node] - start_w, 0) * (requests.request_w[node] > 0)
            minimum_w = (requests.minimum_w[node] - start_w) * (requests.minimum_w[node] > 0)
            power_w[0, direction, holder] = min(
                max(requests.need_w[node] - floor_w[node], 0), span_w
            )
            power_w[1, direction, holder], power_w[2, direction, holder] = span_w, minimum_w
    return Claims(power_w[0], power_w[1], power_w[2], requests.weights, floor_w)


@kernel
def _store_plan(
    requests: Requests,
    reach: Reach,
    result: tuple[Int32Array, Float32Array],
    holders: Int64Array,
    plan: tuple[Int32Array, Int32Array, Int32Array],
) -> None:
    """`result` has the floors and the growth. `plan` has the limits, the floors and the demand."""
    (floors_w, growth_w), demand_w = result, plan[2]
    for direction in range(2):
        for holder in holders:
            node = direction, holder
            plan[0][node] = plan[1][node] = floors_w[node]
            if growth_w[node] > 0:
                start_w = max(floors_w[node], -np.int32(reach.load_w[node]))
                plan[0][node] = start_w + np.int32(growth_w[node])
            demand_w[0, direction, holder] = requests.defaults_w[node]
            demand_w[1, direction, holder] = requests.need_w[node]
            demand_w[2, direction, holder] = requests.request_w[node]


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
