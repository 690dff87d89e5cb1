"""Solves a measured state with no device power, and checks that no inverter must be de-energised.

Invariant: the check passes only if every constraint has the room that `select_lease_inverters`
requires in each of its cases. It selects nothing itself. Those cases are the lanes of one solution:

    0, 1     no curve, without and with the unread loads
    2, 3     the same with settled curves
    4 to 6   case 2 without the curves that may stop on one MV phase; 7 repeats case 2
"""

from collections.abc import Generator
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.curves.energisation import (
    LEAST_ROOM,
    MAX_FEEDBACK,
    MIN_VOLTAGE_PU,
    compute_constraint_limits,
    list_current_ratings_va,
)
from cellvpp.envelopes.curves.inverters import Curve, compute_fractions
from cellvpp.envelopes.curves.settling import MAX_ITERATION_COUNT, IdleSolution, compute_idle_pu
from cellvpp.envelopes.curves.tree_flows import (
    ONLY_PHASE,
    Network,
    Record,
    Sizes,
    Solution,
    Space,
    begin_visit,
    finish_cell,
    get_first_row,
    has_drifted,
    index_feeder_shares,
    list_tree_steps,
    load_field,
    needs_comparison,
    solve_cell,
    solve_feeder,
    start_cell,
    step_fractions,
    store_field,
)
from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.flows import SINGLE_SHARE, Phasors
from cellvpp.envelopes.safety.network import RecordArray
from cellvpp.envelopes.safety.sweeps import add_vector
from cellvpp.envelopes.safety.tier_flows import TierSolver, estimate_taps_pu
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import PHASORS, BoolArray, Float32Array, Int32Array, UInt8Array
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, inner_kernel
from cellvpp.numerics.simd import (
    Vector,
    compute_absolute,
    compute_root,
    create_vector,
    create_zeros,
    get_largest_lane,
    load_vector,
    multiply_add,
    repeat_lanes,
    select_by_sign,
    select_even_lanes,
    select_larger,
    select_odd_lanes,
    store_vector,
    stretch_lanes,
)
from cellvpp.numerics.vectorisation import get_span

_CASE_COUNT: Final = 8
_SETTLED_CASE, _FIRST_LAPSE_CASE = 2, 4
_HAS_UNREAD_LOAD: Final = np.array([0, 1, 0, 1, 0, 0, 0, 0], np.float32)
# The cases with a home's first fraction if its curve cannot stop, and the case with its second.
_HAS_FRACTION: Final = np.array([[0, 0, 1, 0, 1, 1, 1, 1], [0, 0, 0, 1, 0, 0, 0, 0]], np.float32)
_MARGIN_PU: Final = np.float32(METER_ERROR_PU)
_PHASORS: Final = PHASORS.astype(np.complex64)
_NO_PAIR: Final = (np.float32(0), np.float32(0))
_DEVICE_DTYPE: Final = np.dtype(
    [("home", "u4"), ("bus", "u4"), ("weight_row", "u2"), ("phase_set", "u2"), ("rating_va", "f4")]
)


class _Homes(NamedTuple):
    start: Int32Array  # (cells + 1,)
    buses: Int32Array
    phase_sets: UInt8Array
    share_rows: NDArray[np.uint16]
    uncontrolled_va: Phasors
    unread_w: Float32Array
    rating_va: Float32Array
    may_stop: BoolArray


class _Model(NamedTuple):
    curve: Curve
    # (share rows, cases) 1 where a curve that may stop has its first fraction. Row 0 has no phase.
    weights: Float32Array
    reactive_ratio: np.float32
    idle_pu: Float32Array  # (buses, P)


class _Limits(NamedTuple):
    values: Float32Array  # of the four constraints
    rating_va: Float32Array  # (buses, 1)
    feeder_margin_pu: Float32Array
    feedback: np.float32


class _Memory(NamedTuple):
    """From which the next round's solution starts."""

    fractions: Float32Array  # (homes, 2) of the two settled cases
    terminal_pu: Float32Array  # (cells, P, cases)
    root_pu: Float32Array  # (cells, P) the model of each first bus in case 0


class _Scratch(NamedTuple):
    space: Space
    solution: Solution
    devices: RecordArray
    unread_w: Float32Array  # (rows, P)


class LeaseCheck:
    """Keeps each home's responses, from which its next solution starts."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers, self._sizes = tiers, Sizes.from_tiers(tiers)
        self._share_rows, shares = index_feeder_shares(tiers)
        self._weights = np.tile(_HAS_FRACTION[0], (len(shares), 1))
        if shares.shape[1] > 1:
            self._weights[:, _FIRST_LAPSE_CASE:-1] = shares == 0
        self._limits = _Limits(
            compute_constraint_limits(tiers, METER_ERROR_PU),
            list_current_ratings_va(tiers),
            tiers.feeder_margin_pu,
            np.float32(1),
        )
        shape = len(tiers.ratio), tiers.cells.trees.phase_count
        self._memory = _Memory(
            np.zeros((len(self._share_rows), 2), np.float32),
            np.ones((*shape, _CASE_COUNT), np.float32),
            np.ones(shape, np.float32),
        )

    def copy_fractions(self) -> Float32Array:
        """Return the newest responses with the unread loads and without, in shape (2, homes)."""
        return self._memory.fractions.T[::-1].copy()

    def check_state(
        self, state: State, unread_w: Float32Array, rating_va: Float32Array, may_stop: BoolArray
    ) -> Generator[None, None, tuple[IdleSolution, bool]]:
        """Return the solution of `state`, and whether the curves of `rating_va` are all safe."""
        tiers, trees, sizes = self._tiers, self._tiers.cells.trees, self._sizes
        phase_count, idle_pu = (
            trees.phase_count,
            np.require(compute_idle_pu(tiers, state), "f4", "C"),
        )
        homes = _Homes(
            trees.connection_start,
            trees.connection_bus,
            trees.connection_set,
            self._share_rows,
            np.require(state.uncontrolled_va, np.complex64, ["C", "W"]),
            np.require(unread_w, np.float32, ["C", "W"]),
            np.require(rating_va, np.float32, ["C", "W"]),
            np.require(may_stop, np.bool_, ["C", "W"]),
        )
        curve, ratio = Curve.from_points(tiers.planning.volt_var), tiers.planning.reactive_ratio
        # A curve follows the difference of two cases, and both may move.
        curve = curve._replace(largest_slope=2 * curve.largest_slope)
        model, limits = _Model(curve, self._weights, np.float32(ratio), idle_pu), self._limits
        if phase_count > 1 and ((rating_va > 0) & may_stop).any():
            limits = limits._replace(feedback=np.float32(MAX_FEEDBACK))
        offset_pu = idle_pu[trees.bus_start[:-1]] - self._memory.root_pu
        idle = IdleSolution(
            TierSolver(tiers, offset_pu, estimate_taps_pu(tiers, state.uncontrolled_va)).supply,
            np.zeros((len(trees.branches), phase_count), np.complex64),
            np.empty_like(idle_pu),
            np.empty_like(idle_pu),
        )
        scratch = _Scratch(
            Space.allocate(sizes, phase_count, _CASE_COUNT, len(_NO_PAIR)),
            Solution.allocate(sizes, phase_count, _CASE_COUNT),
            np.empty(sizes.home_count, _DEVICE_DTYPE),
            np.empty((sizes.row_count, phase_count), np.float32),
        )
        network, inputs = Network.from_tiers(tiers, idle.supply), (homes, model, limits)
        is_safe = True
        for step in list_tree_steps(tiers):
            yield
            is_safe &= _check_trees(network, step, inputs, self._memory, scratch, idle[1:])
        return idle, is_safe


@inner_kernel
def _list_devices(
    network: Network, tree: int, homes: _Homes, injected_va: Phasors, scratch: _Scratch
) -> None:
    """List the homes with a curve, and sum all homes' power and unread load by bus."""
    cells = range(network.supply.cell_start[tree], network.supply.cell_start[tree + 1])
    count, phase_count = np.uint32(0), len(scratch.space.power_va[0].real_part)
    scratch.unread_w[: get_first_row(network, tree, cells.stop)] = 0
    for index, cell in enumerate(cells):
        scratch.space.device_start[index] = count
        bus_va = injected_va[network.cell_bus_start[cell] :]
        unread_w = scratch.unread_w[get_first_row(network, tree, cell) :]
        for home in get_span(homes.start, cell):
            device, bus = scratch.devices[count], np.uint32(homes.buses[home])
            phase_set, rating_va = homes.phase_sets[home], homes.rating_va[home]
            device.home, device.bus, device.phase_set = home, bus, phase_set
            device.weight_row = homes.share_rows[home] * homes.may_stop[home]
            device.rating_va, count = rating_va, np.uint32(count + (rating_va > 0))
            only_phase = ONLY_PHASE[phase_set]
            if only_phase < phase_count:
                bus_va[bus, only_phase] += homes.uncontrolled_va[home]
                unread_w[bus, only_phase] += homes.unread_w[home]
                continue
            for phase in range(phase_count):
                bus_va[bus, phase] += homes.uncontrolled_va[home] * SINGLE_SHARE[phase_set, phase]
                unread_w[bus, phase] += homes.unread_w[home] * SINGLE_SHARE[phase_set, phase]
    scratch.space.device_start[len(cells)] = count


@inline_kernel
def _inject_power(
    devices: RecordArray,
    model: _Model,
    arrays: tuple[Phasors, Float32Array, Float32Array],
    power_va: RecordArray,
    lanes: Vector,
) -> None:
    """Set one cell's `power_va`. `arrays` has its buses' power and unread load, and fractions."""
    (injected_va, unread_w, fractions), phase_count = arrays, len(power_va[0].real_part)
    per_w = -1 * load_vector(_HAS_UNREAD_LOAD, (0,), lanes)
    for bus in range(np.uint64(0), np.uint64(len(injected_va))):
        for phase in range(phase_count):
            own_va, load_w = injected_va[bus, phase], per_w * unread_w[bus, phase]
            store_vector(power_va[bus].real_part, (phase,), load_w + own_va.real)
            own_var = multiply_add(load_w, model.reactive_ratio, own_va.imag)
            store_vector(power_va[bus].imaginary_part, (phase,), own_var)
    for device in devices:
        own, only_phase = power_va[device.bus].imaginary_part, ONLY_PHASE[device.phase_set]
        fraction = (
            load_vector(model.weights, (device.weight_row,), lanes) * fractions[device.home, 0]
        )
        has_second = load_vector(_HAS_FRACTION, (1,), lanes)
        own_var = multiply_add(has_second, fractions[device.home, 1], fraction) * device.rating_va
        if only_phase < phase_count:
            add_vector(own, (only_phase,), own_var)
            continue
        for phase in range(phase_count):
            add_vector(own, (phase,), own_var * SINGLE_SHARE[device.phase_set, phase])


@inline_kernel
def _load_rise_pu(voltage_pu: Float32Array, phase: Any) -> Vector:
    """Return how far the two settled cases are above case 0."""
    settled_pu = load_vector(voltage_pu, (phase, _SETTLED_CASE), create_vector(_NO_PAIR))
    return settled_pu - voltage_pu[phase, 0]


@inline_kernel
def _measure_errors(
    curve: Curve,
    devices: RecordArray,
    voltages: tuple[RecordArray, Float32Array, Record],
    arrays: tuple[Float32Array, Float32Array],
) -> Vector:
    """Write how far the curve is above each fraction, and return the largest magnitudes.

    `voltages` has one cell's rows, their N and its record. `arrays` has the fractions and errors.
    """
    (rows, idle_pu, cell), (fractions, errors) = voltages, arrays
    shift_pu, zeros = cell.shift_pu, create_vector(_NO_PAIR)
    largest = zeros
    for index in range(np.uint64(0), np.uint64(len(devices))):
        device, home_pu = devices[index], zeros
        magnitude_pu, only_phase = rows[device.bus].magnitude_pu, ONLY_PHASE[device.phase_set]
        if only_phase < len(shift_pu):
            home_pu = _load_rise_pu(magnitude_pu, only_phase) + _load_rise_pu(shift_pu, only_phase)
            home_pu += idle_pu[device.bus, only_phase]
        else:
            for phase in range(len(shift_pu)):
                own_pu = _load_rise_pu(magnitude_pu, phase) + _load_rise_pu(shift_pu, phase)
                own_pu += idle_pu[device.bus, phase]
                home_pu = multiply_add(own_pu, SINGLE_SHARE[device.phase_set, phase], home_pu)
        error = compute_fractions(curve, home_pu, _MARGIN_PU)
        error -= load_vector(fractions, (device.home,), zeros)
        store_vector(errors, (index,), error)
        largest = select_larger(compute_absolute(error), largest)
    return largest


@inner_kernel
def _settle_tree(
    network: Network,
    tree: int,
    model: _Model,
    injected_va: Phasors,
    memory: _Memory,
    scratch: _Scratch,
) -> None:
    """Iterate from `memory`, and update it. Each cell's `offset_pu` takes its first bus to N."""
    supply, bus_start, fractions = network.supply, network.cell_bus_start, memory.fractions
    space, solution = scratch.space, scratch.solution
    cells = range(supply.cell_start[tree], supply.cell_start[tree + 1])
    space.is_warm[:] = False
    for iteration in range(MAX_ITERATION_COUNT):
        has_changed = iteration == 0
        for index, cell in enumerate(cells):
            own, first_device = solution.cells[index], space.device_start[index]
            devices = scratch.devices[first_device : space.device_start[index + 1]]
            row, is_solved = get_first_row(network, tree, cell), False
            if iteration == 0:
                start_cell(own, load_vector(memory.terminal_pu, (cell,), own.terminal_pu))
            is_due = iteration == 0 or has_drifted(supply, cell, own)
            for _ in range(begin_visit(own, iteration)):
                if (iteration > 0 or is_solved) and needs_comparison(own):
                    voltages = solution.rows[row:], model.idle_pu[bus_start[cell] :], own
                    largest = _measure_errors(
                        model.curve, devices, voltages, (fractions, space.errors)
                    )
                    iterated = fractions, space.errors, space.steps[first_device:]
                    is_due |= step_fractions(model.curve, own, devices, iterated, largest)
                if not is_due:
                    break
                bus_va = injected_va[bus_start[cell] : bus_start[cell + 1]]
                arrays = bus_va, scratch.unread_w[row:], fractions
                _inject_power(devices, model, arrays, space.power_va, create_zeros(own.lanes))
                solve_cell(network, tree, cell, space, solution)
                is_due, is_solved = False, True
            if is_solved:
                finish_cell(network, tree, cell, space, solution, True)
                has_changed = True
        if not has_changed:
            return
        solve_feeder(network, tree, space, solution)
        for index, cell in enumerate(cells):
            own, root = solution.cells[index], solution.rows[get_first_row(network, tree, cell)]
            store_vector(memory.terminal_pu, (cell,), load_field(own.terminal_pu))
            for phase in range(len(own.shift_pu)):
                root_pu = root.magnitude_pu[phase, 0] + own.shift_pu[phase, 0]
                memory.root_pu[cell, phase] = root_pu
                supply.offset_pu[cell, phase] = model.idle_pu[bus_start[cell], phase] - root_pu


@inline_kernel
def _select_first_case(values: Vector) -> Vector:
    return select_even_lanes(select_even_lanes(select_even_lanes(values)))


@inline_kernel
def _mark_excess(values: Vector, limits: Vector, feedback: np.float32) -> Vector:
    """Return 1 for each phase of one constraint whose cases, `values`, lack room or are NaN."""
    even, odd = select_even_lanes(values), select_odd_lanes(values)
    cases_0_4, cases_2_6 = select_even_lanes(even), select_odd_lanes(even)
    cases_1_5, cases_3_7 = select_even_lanes(odd), select_odd_lanes(odd)
    unity, loaded = select_even_lanes(cases_0_4), select_even_lanes(cases_1_5)
    settled = select_even_lanes(cases_2_6)
    effect = settled - unity + select_larger(select_odd_lanes(cases_0_4) - settled, 0)
    effect += select_larger(select_odd_lanes(cases_1_5) - settled, 0)
    effect += select_larger(select_odd_lanes(cases_2_6) - settled, 0)
    slack = select_larger(limits - unity, LEAST_ROOM) - effect * feedback
    loaded_slack = select_larger(limits - loaded, LEAST_ROOM) - (
        select_even_lanes(cases_3_7) - loaded
    )
    return select_by_sign(slack, select_by_sign(loaded_slack, 0, 1), 1)


@inline_kernel
def _compute_delta_loading(
    row: Record, inverse: Vector, scratch: RecordArray, lanes: Vector
) -> Vector:
    """Return the loading of MV conductors behind delta windings, for currents S * `inverse`."""
    currents, loading, phase_count = scratch[0], scratch[1].real_part, len(row.flow_w)
    store_field(currents.real_part, load_field(row.flow_w) * inverse)
    store_field(currents.imaginary_part, load_field(row.flow_var) * inverse)
    for phase in range(phase_count):
        real = imaginary = lanes
        for index in range(2):
            own = (phase + index * (phase_count - 1)) % phase_count
            phasor = _PHASORS[own] * np.float32(1 - 2 * index)
            active = load_vector(currents.real_part, (own,), lanes)
            reactive = load_vector(currents.imaginary_part, (own,), lanes)
            real += active * phasor.real + reactive * phasor.imag
            imaginary += active * phasor.imag - reactive * phasor.real
        store_vector(loading, (phase,), compute_root((real * real + imaginary * imaginary) / 3))
    return load_field(loading)


@inner_kernel
def _check_rows(
    rows: RecordArray,
    buses: tuple[Any, Any],
    inputs: tuple[Float32Array, _Limits, Record],
    results: tuple[Float32Array, Float32Array],
    scratch: RecordArray,
) -> bool:
    """Return whether the `rows` of one LV or MV tree have room, and write their `results`.

    `buses` has its first bus and the first MV bus of the shard. `inputs` has N, the limits and the
    cell's record. `results` has the offsets and the reactive flows of an `IdleSolution`.
    """
    (idle_pu, limits, cell), (offset_pu, flow_var) = inputs, results
    (first_bus, feeder_bus), feedback = buses, limits.feedback
    shift_pu = load_field(cell.shift_pu) if first_bus < feeder_bus else create_zeros(cell.shift_pu)
    marks = zeros = create_zeros(_select_first_case(shift_pu))
    for index in range(np.uint64(0), np.uint64(len(rows))):
        row, bus = rows[index], np.uint32(first_bus + np.int64(index))
        model_pu = load_field(row.magnitude_pu) + shift_pu
        own_pu = load_vector(idle_pu, (bus,), zeros) - _select_first_case(model_pu)
        own_w, own_var = load_field(row.flow_w), load_field(row.flow_var)
        store_vector(offset_pu, (bus,), own_pu)
        store_vector(flow_var, (bus,), _select_first_case(own_var))
        upper_pu, lower_pu = zeros + limits.values[0], zeros + limits.values[1]
        voltage_pu = model_pu + stretch_lanes(own_pu, model_pu)
        inverse = 1 / (select_larger(voltage_pu, MIN_VOLTAGE_PU) * limits.rating_va[bus, 0])
        if first_bus >= feeder_bus:
            sides = repeat_lanes(zeros)
            margin_pu = load_vector(limits.feeder_margin_pu, (bus - feeder_bus,), sides)
            upper_pu -= select_even_lanes(margin_pu)
            lower_pu -= select_odd_lanes(margin_pu)
            delta = _compute_delta_loading(row, inverse, scratch, create_zeros(cell.lanes))
            marks += _mark_excess(delta, zeros + limits.values[3], feedback)
        loading = compute_root(multiply_add(own_w, own_w, own_var * own_var)) * inverse
        marks += _mark_excess(voltage_pu, upper_pu, feedback)
        marks += _mark_excess(-1 * voltage_pu, lower_pu, feedback)
        marks += _mark_excess(loading, zeros + limits.values[2], feedback)
    return bool(get_largest_lane(marks) == 0)


@borrowing_kernel
def _check_trees(
    network: Network,
    trees: tuple[int, int],
    inputs: tuple[_Homes, _Model, _Limits],
    memory: _Memory,
    scratch: _Scratch,
    results: tuple[Phasors, Float32Array, Float32Array],
) -> bool:
    """Check the MV trees in the range `trees`, and write their part of an `IdleSolution`."""
    (homes, model, limits), (injected_va, offset_pu, flow_var), is_safe = inputs, results, True
    bus_start, feeder_start = network.cell_bus_start, network.feeder_bus_start
    feeder_bus, solution = np.int64(bus_start[-1]), scratch.solution
    for tree in range(trees[0], trees[1]):
        _list_devices(network, tree, homes, injected_va, scratch)
        _settle_tree(network, tree, model, injected_va, memory, scratch)
        cells = range(network.supply.cell_start[tree], network.supply.cell_start[tree + 1] + 1)
        for index, cell in enumerate(cells):
            first, stop = feeder_bus + feeder_start[tree], feeder_bus + feeder_start[tree + 1]
            own, row = solution.cells[0], get_first_row(network, tree, cell)
            if cell + 1 < cells.stop:
                first, stop, own = bus_start[cell], bus_start[cell + 1], solution.cells[index]
            is_safe &= _check_rows(
                solution.rows[row : row + stop - first],
                (np.int64(first), feeder_bus),
                (model.idle_pu, limits, own),
                (offset_pu, flow_var),
                scratch.space.current,
            )
    return is_safe
