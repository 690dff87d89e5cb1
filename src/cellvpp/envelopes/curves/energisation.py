"""Selects the inverters to de-energise, because their curves are unsafe whatever their limits.

A curve acts at zero active power. Invariant: with the selected inverters off, settled curves take
no voltage or branch beyond its limit, and add almost nothing where load alone does. Only inverters
that cannot be de-energised break that.

*Constraints* have shape (buses, P, 4): the upper voltage, the lower voltage, the loading, and an MV
conductor's loading if its cells have delta windings.
"""

from collections.abc import Generator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.curves.settling import (
    CurveSolver,
    Flow,
    compute_feeder_phase_shares,
    list_corner_shares,
)
from cellvpp.envelopes.safety.flows import Phasors
from cellvpp.envelopes.safety.tier_flows import Cases
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import SIDE_SIGNS
from cellvpp.numerics.arrays import PHASORS, BoolArray, Float32Array, Int32Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.simd import create_vector, store_vector

_ZERO: Final = np.float32(0)
MIN_VOLTAGE_PU: Final = np.float32(0.5)  # keeps the loading at a collapsed voltage finite
_PHASE_CASE_COUNT: Final = 4  # a power of two, with a case for each MV phase
_MAX_PASS_COUNT: Final = 16
# What curves may always add to a constraint, in pu or as a fraction of the rating.
LEAST_ROOM: Final = np.float32(0.001)
_MAX_LOADING: Final = np.float32(0.98)  # the rest covers the error of the loads' readings
MAX_FEEDBACK: Final = 2  # by which the remaining curves' effect can grow when others stop
_RETURN_FRACTION: Final = 0.7  # of a constraint's room, inside which an inverter is energised again


class Selection(NamedTuple):
    """Arrays have shape (homes,)."""

    is_off: BoolArray
    is_uncontrolled: BoolArray  # it cannot be de-energised, and worsens an exceeded constraint


def list_current_ratings_va(tiers: Tiers) -> Float32Array:
    """Return the current that each branch carries, as power at 1 pu, in shape (buses, 1)."""
    ratings_va = (
        (tiers.cells, tiers.cell_rating_va),
        (tiers.feeders, tiers.feeder_current_rating_va),
    )
    return np.vstack(
        [np.broadcast_to(va, (len(tier.trees.branches), 1, 1))[..., 0] for tier, va in ratings_va],
        dtype=np.float32,
    )


def compute_constraint_limits(tiers: Tiers, margin_pu: float) -> Float32Array:
    """Return the limit of each of the four constraints, for voltages that err by `margin_pu`."""
    edges_pu = SIDE_SIGNS * (tiers.planning.voltage_max_pu, tiers.planning.voltage_min_pu)
    return np.append(edges_pu - margin_pu, [_MAX_LOADING] * 2).astype(np.float32)


class Screen:
    """One state, and one set of active powers. `room` is what curves may add to each constraint."""

    def __init__(
        self,
        solver: CurveSolver,
        device_va: Phasors,
        margin_pu: float,
        fractions: Float32Array | None = None,
    ) -> None:
        """`margin_pu` is the error of the solver's voltages.

        The curves settle from `fractions`, which is updated in place, or else from zero.
        """
        self._solver, self._device_va, tiers = solver, device_va, solver.tiers
        self._margin_pu, self._cell_bus_count = margin_pu, len(tiers.cells.trees.branches)
        self._rating_va = list_current_ratings_va(tiers)
        self._fractions = np.zeros(len(device_va), np.float32) if fractions is None else fractions
        self._settled: tuple[Float32Array, Float32Array] | None = None  # ratings, and constraints
        self._unity = self._measure_constraints(solver.solve_flow(device_va))
        limits = compute_constraint_limits(tiers, margin_pu)
        room = np.tile(limits, (*self._unity.shape[:2], 1)) - self._unity
        room[self._cell_bus_count :, :, :2] -= tiers.feeder_margin_pu
        self.room = np.maximum(room, LEAST_ROOM, out=room)

    def select_inverters(
        self, rating_va: Float32Array, can_switch: BoolArray, is_off: BoolArray
    ) -> Generator[None, None, Selection]:
        """Return `is_off` with the homes that must join it, the largest effects first."""
        for _ in range(_MAX_PASS_COUNT):
            running_va = rating_va * ~is_off
            values = yield from self._settle_constraints(running_va)
            excess = values - self._unity - self.room
            if excess.max() <= 0:
                return Selection(is_off, np.zeros_like(is_off))
            is_harmful = yield from self._find_harmful(running_va, values, excess, can_switch)
            if not is_harmful.any():
                break
            is_off = is_off | is_harmful
        is_uncontrolled = yield from self._find_harmful(running_va, values, excess, ~can_switch)
        return Selection(is_off, is_uncontrolled)

    def select_for_lapses(
        self, rating_va: Float32Array, can_switch: BoolArray, is_off: BoolArray, may_stop: BoolArray
    ) -> Generator[None, None, BoolArray]:
        """Like `select_inverters`, where the curves that `may_stop` do so on some MV phases.

        One phase's curves can relieve what another's cause, and homes lapse at different times.
        """
        tiers, running_va = self._solver.tiers, rating_va * ~is_off
        if tiers.cells.trees.phase_count == 1 or not running_va[may_stop].any():
            return is_off
        values = yield from self._settle_constraints(running_va)
        is_stopped = (compute_feeder_phase_shares(tiers) > 0) & may_stop
        harms = yield from self._measure_harms(running_va, values, is_stopped)
        if _check_lapses(*(each.ravel() for each in (values, self._unity, self.room, harms))):
            for kept_shares in list_corner_shares(tiers)[-2::-1]:
                kept_va = rating_va * (~may_stop | (kept_shares > 0))
                is_off, _ = yield from self.select_inverters(kept_va, can_switch, is_off)
        return is_off

    def find_returning(
        self, rating_va: Float32Array, is_off: BoolArray, may_return: BoolArray
    ) -> Generator[None, None, BoolArray]:
        """Mark the homes that can be energised again: whole cells, or else one in each cell."""
        is_returning = yield from self._try_returning(rating_va, is_off, may_return)
        if is_returning.any():
            return is_returning
        homes, is_smallest = np.flatnonzero(may_return), np.zeros_like(is_off)
        homes = homes[rating_va[homes].argsort(kind="stable")]
        cells = self._solver.tiers.cells.trees.connection_start.searchsorted(homes, side="right")
        is_smallest[homes[np.unique(cells, return_index=True)[1]]] = True
        return (yield from self._try_returning(rating_va, is_off, is_smallest))

    def _try_returning(
        self, rating_va: Float32Array, is_off: BoolArray, is_tried: BoolArray
    ) -> Generator[None, None, BoolArray]:
        tiers = self._solver.tiers
        trees, cell_start = tiers.cells.trees, tiers.grid.mv.connection_start
        before, after = (
            (yield from self._settle_constraints(rating_va * ~is_off)),
            (yield from self._settle_constraints(rating_va * (is_tried | ~is_off))),
        )
        is_full = after - self._unity > _RETURN_FRACTION * self.room
        is_blocked = (is_full & (after > before + LEAST_ROOM / 4)).any(axis=(1, 2))
        is_cell_blocked = np.logical_or.reduceat(
            is_blocked[: self._cell_bus_count], trees.bus_start[:-1]
        )
        is_exceeded = (after - self._unity > self.room).any(axis=(1, 2))
        is_blocked |= is_exceeded & ~self._expand_cells(is_tried)
        first_buses = trees.bus_start[cell_start[:-1]]
        is_tree_blocked = np.logical_or.reduceat(
            is_blocked[self._cell_bus_count :], tiers.feeders.trees.bus_start[:-1]
        )
        is_tree_blocked |= np.logical_or.reduceat(
            (is_blocked & ~self._expand_cells(is_tried))[: self._cell_bus_count], first_buses
        )
        is_cell_blocked |= is_tree_blocked.repeat(np.diff(cell_start))
        return np.asarray(is_tried & ~trees.expand_to_connections(is_cell_blocked))

    def _expand_cells(self, is_marked: BoolArray) -> BoolArray:
        """Mark, among all buses, those of the cells with a marked home."""
        trees = self._solver.tiers.cells.trees
        by_bus = trees.expand_to_buses(
            np.logical_or.reduceat(is_marked, trees.connection_start[:-1])
        )
        return np.pad(by_bus, (0, len(self.room) - len(by_bus)))

    def _measure_constraints(self, flow: Flow) -> Float32Array:
        voltage_pu = flow.voltage_pu.astype(np.float32, copy=False)
        cases = Cases(voltage_pu[..., None], flow.flow_va[..., None])
        return np.asarray(self._measure_cases(cases, np.zeros_like(voltage_pu), 1)[0])

    def _measure_cases(self, cases: Cases, offset_pu: Float32Array, count: int) -> Float32Array:
        """Return the constraints of the first `count` cases."""
        return _compute_constraints(cases, offset_pu, self._rating_va, self._cell_bus_count, count)

    def _settle_constraints(self, rating_va: Float32Array) -> Generator[None, None, Float32Array]:
        if self._settled is None or not np.array_equal(rating_va, self._settled[0]):
            flow = yield from self._solver.settle_curves(
                self._device_va, rating_va, self._fractions, self._margin_pu
            )
            self._settled = rating_va, self._measure_constraints(flow)
        return self._settled[1]

    def _measure_harms(
        self, rating_va: Float32Array, values: Float32Array, is_stopped: BoolArray
    ) -> Generator[None, None, Float32Array]:
        """Return what the var of the homes in each row of `is_stopped` adds to settled `values`."""
        yield
        fractions = np.zeros((len(rating_va), _PHASE_CASE_COUNT), np.float32)
        for case, is_marked in enumerate(is_stopped):
            np.multiply(self._fractions, ~is_marked, out=fractions[:, case])
        cases = self._solver.solve_responses(self._device_va, rating_va, fractions)
        yield
        stopped = self._measure_cases(cases, self._solver.offset_pu, len(is_stopped))
        return np.subtract(values, stopped, out=stopped)

    def _find_harmful(
        self,
        rating_va: Float32Array,
        values: Float32Array,
        excess: Float32Array,
        is_candidate: BoolArray,
    ) -> Generator[None, None, BoolArray]:
        """For the worst constraint of each cell and MV tree, mark enough homes to end its excess.

        They are on the MV phase whose var adds most to it, and in its cell if any are.
        """
        tiers, is_harmful = self._solver.tiers, np.zeros_like(is_candidate)
        shares = compute_feeder_phase_shares(tiers) * is_candidate
        harms = yield from self._measure_harms(rating_va, values, shares > 0)
        excess = np.where(np.max(harms, axis=0) > LEAST_ROOM, excess, 0)
        response_var = abs(self._fractions) * rating_va * shares
        for buses, home_spans in self._list_scopes(excess.max(axis=(1, 2)) > 0):
            index = np.unravel_index(excess[buses].argmax(), excess[buses].shape)
            by_phase = np.array([harm[buses][index] for harm in harms])
            phase_var = response_var[by_phase.argmax()]
            homes = next((each for each in home_spans if phase_var[each].any()), home_spans[-1])
            if is_harmful[homes].any() and homes is home_spans[-1]:
                continue  # the next pass shows what remains of an excess that the cells share
            order = homes.start + np.argsort(-phase_var[homes], kind="stable")
            needed_var = phase_var[homes].sum() * min(excess[buses][index] / by_phase.max(), 1)
            count = phase_var[order].cumsum().searchsorted(needed_var) + 1
            is_harmful[order[:count]] |= phase_var[order[:count]] > 0
        return is_harmful

    def _list_scopes(self, is_exceeded: BoolArray) -> list[tuple[slice, list[slice]]]:
        """Return the buses of each marked cell or MV tree, with its homes and its MV tree's."""
        tiers, scopes = self._solver.tiers, []
        trees, cell_start = tiers.cells.trees, tiers.grid.mv.connection_start
        feeder_start = self._cell_bus_count + tiers.feeders.trees.bus_start

        def get_span(starts: Int32Array, index: int) -> slice:
            return slice(int(starts[index]), int(starts[index + 1]))

        home_start = trees.connection_start[cell_start]
        bus_start = np.append(trees.bus_start[:-1], feeder_start)
        for index in np.flatnonzero(np.logical_or.reduceat(is_exceeded, bus_start[:-1])).tolist():
            if (tree := index - len(tiers.ratio)) >= 0:
                spans = [get_span(home_start, tree)]
            else:
                tree = int(cell_start.searchsorted(index, side="right")) - 1
                spans = [get_span(trees.connection_start, index), get_span(home_start, tree)]
            scopes.append((get_span(bus_start, index), spans))
        return scopes


@kernel
def _compute_constraints(
    cases: Cases, offset_pu: Float32Array, rating_va: Float32Array, cell_bus_count: int, count: int
) -> Float32Array:
    """Return those of the first `count` cases, by case. `rating_va` has shape (buses, 1)."""
    (voltage_pu, flow_va), (bus_count, phase_count) = cases, offset_pu.shape
    values, currents = np.empty((count, bus_count, phase_count, 4), np.float32), PHASORS.copy()
    for bus in range(bus_count):
        for case in range(count):
            for phase in range(phase_count):
                own_pu = voltage_pu[bus, phase, case] + offset_pu[bus, phase]
                own_va = flow_va[bus, phase, case]
                inverse = np.float32(1) / (rating_va[bus, 0] * max(own_pu, MIN_VOLTAGE_PU))
                loading = np.sqrt(own_va.real * own_va.real + own_va.imag * own_va.imag) * inverse
                store_vector(
                    values, (case, bus, phase), create_vector((own_pu, -own_pu, loading, _ZERO))
                )
                if bus >= cell_bus_count:
                    currents[phase] = own_va.conjugate() * inverse * PHASORS[phase]
            for phase in range(phase_count if bus >= cell_bus_count else 0):
                current = currents[phase] - currents[(phase - 1) % phase_count]
                values[case, bus, phase, 3] = np.sqrt((current.real**2 + current.imag**2) / 3)
    return values


@kernel
def _check_lapses(
    values: Float32Array, unity: Float32Array, room: Float32Array, harms: Float32Array
) -> bool:
    """Return whether a constraint may exceed its `room` without the relief of all three phases."""
    size, is_exceeded = len(values), False
    for index in range(size):
        effect = values[index] - unity[index]
        for phase in range(3):
            effect -= np.minimum(harms[np.uint64(phase * size + index)], _ZERO)
        is_exceeded |= np.float32(MAX_FEEDBACK) * effect > room[index]
    return is_exceeded


def select_lease_inverters(
    solver: CurveSolver,
    unread_w: Float32Array,
    rating_va: Float32Array,
    masks: tuple[BoolArray, BoolArray, BoolArray],
    fractions: Float32Array | tuple[None, None] = (None, None),
) -> Generator[None, None, Selection]:
    """Screen a measured state at zero active power, also with the loads `unread_w` and with lapses.

    `masks` marks the homes that can switch, those that are off, and those whose default is off.
    `fractions`, of shape (2, homes), has the responses to start from, with and without the loads.
    """
    can_switch, is_off, is_default_off = masks
    if unread_w.any():
        load_va = unread_w * np.complex64(complex(1, solver.tiers.planning.reactive_ratio))
        screen = Screen(solver, -load_va, METER_ERROR_PU, fractions[0])
        is_off, _ = yield from screen.select_inverters(rating_va, can_switch, is_off)
    yield
    screen = Screen(solver, np.zeros(len(rating_va), np.complex64), METER_ERROR_PU, fractions[1])
    is_off, is_uncontrolled = yield from screen.select_inverters(rating_va, can_switch, is_off)
    is_off = yield from screen.select_for_lapses(rating_va, can_switch, is_off, is_default_off)
    return Selection(is_off, is_uncontrolled)


def compile_screen_kernels(tiers: Tiers) -> None:
    """Only unsafe curves need them."""
    zeros_va, rating_va = np.zeros_like(tiers.planned_load_w, np.complex64), tiers.planned_load_w
    solver, is_unset = CurveSolver(tiers, zeros_va), np.zeros(len(rating_va), np.bool_)
    solver.solve_responses(zeros_va, rating_va, np.zeros((len(rating_va), _PHASE_CASE_COUNT), "f4"))
    for _ in Screen(solver, zeros_va, METER_ERROR_PU).select_inverters(
        rating_va, is_unset, is_unset
    ):
        pass
    _check_lapses(*[np.zeros(0, np.float32)] * 4)
