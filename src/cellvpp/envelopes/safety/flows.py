"""AC power flow over `Trees`, and the error of the linear model at the corners of a box.

A *case* is one set of injections. The cases of one solution are the lanes of a vector, so eight
cost little more than one. A vector of phasors has the real and the imaginary part of each case.
"""

from functools import cache
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.safety.network import PHASE_SHARE
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W, ABSORBING, Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import allocating_kernel, inline_kernel, inner_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    compute_root,
    create_vector,
    create_zeros,
    get_largest_lane,
    load_vector,
    multiply_add,
    prefetch_element,
    repeat_lanes,
    replace_lane,
    select_even_lanes,
    select_larger,
    select_odd_lanes,
    store_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span

Phasors = NDArray[np.complex64]  # (buses, P) unless stated
CaseZeros = tuple[np.float32, ...]  # one for each case; a kernel is compiled for each length

SINGLE_SHARE: Final = PHASE_SHARE.astype(np.float32)
_CACHE_LINE_BYTES: Final = 64
_PREFETCH_BUS_COUNT: Final = 96  # so that the next tree loads during this one's sweeps
MAX_SWEEP_COUNT: Final = 16
SWEEP_TOLERANCE_PU: Final = 4e-4  # of one sweep's change; the remaining error is a tenth of that
MIN_SQUARED_PU: Final = np.float32(0.25)  # keeps the currents of a collapsed voltage finite
_MIN_EFFECT_PU: Final = 0.002  # to which an error is related, so that a gain stays finite
_ONE_CASE: Final = (np.float32(0),)


@cache
def get_case_zeros(case_count: int) -> CaseZeros:
    return _ONE_CASE * case_count


def allocate_phasors(bus_count: int, phase_count: int, case_count: int) -> Phasors:
    """Return an uninitialised array in which no vector of cases spans two cache lines."""
    size = bus_count * phase_count * case_count
    buffer = np.empty(size + _CACHE_LINE_BYTES // 8, np.complex64)
    start = -np.int64(buffer.ctypes.data) % _CACHE_LINE_BYTES // 8
    return buffer[start : start + size].reshape(bus_count, phase_count, case_count)


# Large arrays come from NumPy, which requests huge pages for them.
allocate_scratch = allocating_kernel(allocate_phasors)


@inline_kernel
def get_phase_count(trees: Trees) -> int:
    """Return it as a compile-time constant."""
    return len(trees.slots[0].load_effect)


@inline_kernel
def prefetch_branch(trees: Trees, bus: Any) -> None:
    """Load a later bus's branch. The processor does not predict a sweep from the leaves."""
    prefetch_element(trees.branches, bus + _PREFETCH_BUS_COUNT)


@inner_kernel
def count_scratch_rows(trees: Trees) -> int:
    """Return the length of the `scratch` arrays of `solve_tree`."""
    largest = 0
    for tree in range(len(trees.bus_start) - 1):
        largest = max(largest, trees.bus_start[tree + 1] - trees.bus_start[tree])
    return largest + 1


@inline_kernel
def create_phasors(real: Vector, imaginary: Vector) -> Vector:
    return blend_pairs(repeat_lanes(real), repeat_lanes(imaginary))


@inline_kernel
def _multiply_by_j(phasors: Vector) -> Vector:
    return swap_pairs(blend_pairs(phasors, -1 * phasors))


@inline_kernel
def _multiply_by_conjugate(phasors: Vector, conjugated: Vector) -> Vector:
    real = repeat_lanes(select_even_lanes(conjugated))
    imaginary = repeat_lanes(select_odd_lanes(conjugated))
    return multiply_add(phasors, real, -1 * imaginary * _multiply_by_j(phasors))


@inline_kernel
def _square_magnitudes(phasors: Vector) -> Vector:
    squares = phasors * phasors
    return select_even_lanes(squares + swap_pairs(squares))


@inline_kernel
def add_connection_power(
    trees: Trees, bus: Any, connection: Any, injected_va: Vector, bus_va: Phasors
) -> None:
    """Divide a connection's power between the phases of `bus_va`, of shape (buses, P, cases)."""
    for phase in range(get_phase_count(trees)):
        share = SINGLE_SHARE[trees.connection_set[connection], phase]
        own_va = load_vector(bus_va, (bus, phase), injected_va)
        store_vector(bus_va, (bus, phase), multiply_add(injected_va, share, own_va))


@inline_kernel
def clear_buses(trees: Trees, buses: range, bus_va: Phasors, zeros: Vector) -> None:
    for bus in buses:
        for phase in range(get_phase_count(trees)):
            store_vector(bus_va, (bus, phase), zeros)


@inner_kernel
def _iterate_sweeps(
    trees: Trees,
    tree: int,
    bus_va: Phasors,
    scratch: tuple[Phasors, Phasors],
    zeros: Vector,
    max_sweep_count: int,
) -> None:
    """Iterate V = V_0 + Z conj(S / V) from V_0, where `bus_va` has S from the tree's first bus on.

    `scratch` receives V and the branch currents. Its row 0 is the source, where V_0 must be set.
    """
    (voltage_pu, current), phase_count = scratch, get_phase_count(trees)
    source_bus = trees.bus_start[tree] - 1  # the bus index that row 0 would have
    row_count, branches = trees.bus_start[tree + 1] - source_bus, trees.branches
    for row in range(1, row_count):
        for phase in range(phase_count):
            store_vector(voltage_pu, (row, phase), load_vector(voltage_pu, (0, phase), zeros))
    for _ in range(max_sweep_count):
        clear_buses(trees, range(row_count), current, zeros)
        for row in range(row_count - 1, 0, -1):
            above = branches[np.uint32(source_bus + row)].parent - source_bus if row > 1 else 0
            for phase in range(phase_count):
                own_pu = load_vector(voltage_pu, (row, phase), zeros)
                own_va = load_vector(bus_va, (row - 1, phase), zeros)
                inverse = 1 / select_larger(_square_magnitudes(own_pu), MIN_SQUARED_PU)
                total = multiply_add(
                    _multiply_by_conjugate(own_pu, own_va),
                    repeat_lanes(inverse),
                    load_vector(current, (row, phase), zeros),
                )
                store_vector(current, (row, phase), total)
                total += load_vector(current, (above, phase), zeros)
                store_vector(current, (above, phase), total)
        changes = zeros
        for row in range(1, row_count):
            branch = branches[np.uint32(source_bus + row)]
            prefetch_element(branches, source_bus + row + _PREFETCH_BUS_COUNT)
            above = branch.parent - source_bus if row > 1 else 0
            for phase in range(phase_count):
                resistive = reactive = zeros
                for other in range(phase_count):
                    own, per_unit = (
                        load_vector(current, (row, other), zeros),
                        branch.impedance_pu[other, phase],
                    )
                    resistive = multiply_add(own, per_unit.real, resistive)
                    reactive = multiply_add(own, per_unit.imag, reactive)
                new_pu = resistive + _multiply_by_j(reactive)
                new_pu += load_vector(voltage_pu, (above, phase), zeros)
                change = new_pu - load_vector(voltage_pu, (row, phase), zeros)
                changes = select_larger(change * change, changes)
                store_vector(voltage_pu, (row, phase), new_pu)
        if get_largest_lane(changes + swap_pairs(changes)) < SWEEP_TOLERANCE_PU**2:
            return


@inline_kernel
def set_source(scratch: tuple[Phasors, Phasors], phase: int, source_pu: Vector) -> None:
    store_vector(scratch[0], (0, phase), create_phasors(source_pu, create_zeros(source_pu)))


@inner_kernel
def solve_tree(
    trees: Trees,
    tree: int,
    bus_va: Phasors,
    magnitude_pu: Float32Array,
    scratch: tuple[Phasors, Phasors],
    zeros: Vector,
) -> None:
    """Solve one tree after `set_source`. Arrays have shape (buses, P, cases).

    This replaces each bus's injection in `bus_va` by the power that its branch exports at its top.
    `zeros` is a vector of phasors.
    """
    (voltage_pu, current), source_bus = scratch, trees.bus_start[tree] - 1
    _iterate_sweeps(trees, tree, bus_va[source_bus + 1 :], scratch, zeros, MAX_SWEEP_COUNT + 0)
    for row in range(1, trees.bus_start[tree + 1] - source_bus):
        bus = source_bus + row
        above = trees.branches[np.uint32(bus)].parent - source_bus if row > 1 else 0
        for phase in range(get_phase_count(trees)):
            ahead = (bus + _PREFETCH_BUS_COUNT) * get_phase_count(trees) + phase
            prefetch_element(magnitude_pu, ahead * (len(zeros) // 2))
            squared_pu = _square_magnitudes(load_vector(voltage_pu, (row, phase), zeros))
            store_vector(magnitude_pu, (bus, phase), compute_root(squared_pu))
            flow_va = _multiply_by_conjugate(
                load_vector(voltage_pu, (above, phase), zeros),
                load_vector(current, (row, phase), zeros),
            )
            store_vector(bus_va, (bus, phase), flow_va)


@kernel
def sum_bus_powers(trees: Trees, injected_va: Phasors, bus_va: Phasors) -> None:
    """Write the sums of `injected_va`, by connection, to `bus_va`, of shape (buses, P, 1)."""
    zeros = repeat_lanes(create_vector(_ONE_CASE))
    for tree in range(len(trees.bus_start) - 1):
        clear_buses(trees, get_span(trees.bus_start, tree), bus_va, zeros)
        for connection in get_span(trees.connection_start, tree):
            bus = trees.bus_start[tree] + trees.connection_bus[connection]
            own_va = load_vector(injected_va, (connection,), zeros)
            add_connection_power(trees, bus, connection, own_va, bus_va)


def solve_flows(
    trees: Trees, injected_va: Phasors, source_pu: Float32Array
) -> tuple[Float32Array, Phasors]:
    """Return each bus's voltage magnitude, and the power that its branch exports at its top.

    `injected_va` has shape (connections,), and `source_pu` (trees, P).
    """
    bus_va = np.empty((len(trees.branches), trees.phase_count, 1), np.complex64)
    sum_bus_powers(trees, np.ascontiguousarray(injected_va, np.complex64), bus_va)
    magnitude_pu = _solve_trees(trees, bus_va, np.ascontiguousarray(source_pu, np.float32))
    return magnitude_pu[..., 0], bus_va[..., 0]


@kernel
def _solve_trees(trees: Trees, bus_va: Phasors, source_pu: Float32Array) -> Float32Array:
    magnitude_pu, lanes = np.empty(bus_va.shape, np.float32), create_vector(_ONE_CASE)
    shape = count_scratch_rows(trees), get_phase_count(trees) + 0, len(lanes)
    scratch = allocate_scratch(*shape), allocate_scratch(*shape)
    for tree in range(len(source_pu)):
        for phase in range(get_phase_count(trees)):
            set_source(scratch, phase, lanes + source_pu[tree, phase])
        solve_tree(trees, tree, bus_va, magnitude_pu, scratch, repeat_lanes(lanes))
    return magnitude_pu


@inline_kernel
def _select_corners_va(
    trees: Trees, connection: Any, reach_w: Float32Array, lanes: Vector
) -> Vector:
    """Return the power that worsens each phase and side. The remaining cases get none."""
    is_harmful = trees.slots[np.uint32(trees.connection_slot[connection])].is_harmful
    base_w = min(reach_w[EXPORT, connection], trees.base_w[connection])
    above_base_w, import_w = reach_w[EXPORT, connection] - base_w, reach_w[IMPORT, connection]
    power_w = reactive_var = lanes
    for corner in range(2 * get_phase_count(trees)):
        phase, side = corner // 2, corner % 2
        absorbing_w = above_base_w * np.float32(is_harmful[ABSORBING, phase, side])
        is_exporting = (absorbing_w != 0) | (is_harmful[EXPORT, phase, side] != 0)
        power_w = replace_lane(power_w, corner, base_w + absorbing_w if is_exporting else -import_w)
        reactive_var = replace_lane(reactive_var, corner, absorbing_w)
    return create_phasors(power_w, -ABSORBED_VAR_PER_W * reactive_var)


def calibrate_gains(
    trees: Trees,
    power: tuple[Phasors, Float32Array],
    source_pu: Float32Array,
    edges_pu: tuple[float, float],
    selected: Int32Array,
    gains: Float32Array,
) -> None:
    """Set each voltage row's ratio of AC to linear effect, of shape (buses, P, 2).

    `power` has the connections' uncontrolled injection and their reach. A corner has every
    connection at the end of its range that worsens one side of one phase. No gain is below that of
    currents at the side's limit in `edges_pu`.
    """
    case_zeros = get_case_zeros(2 * trees.phase_count + 2)  # a power of two
    calibrate_trees(trees, power, source_pu, edges_pu, selected, gains, case_zeros)


@kernel
def calibrate_trees(
    trees: Trees,
    power: tuple[Phasors, Float32Array],
    source_pu: Float32Array,
    edges_pu: tuple[float, float],
    selected: Int32Array,
    gains: Float32Array,
    case_zeros: CaseZeros,
) -> None:
    """Each corner is a case. The last case has only the uncontrolled injection."""
    (uncontrolled_va, reach_w), phase_count = power, get_phase_count(trees)
    lanes = create_vector(case_zeros)
    zeros, shape = repeat_lanes(lanes), (count_scratch_rows(trees), phase_count + 0, len(lanes))
    linear = allocate_scratch(*shape), allocate_scratch(*shape)
    solved = allocate_scratch(*shape), linear[1]
    corner_va = allocate_scratch(*shape)
    for tree in selected:
        first_bus = trees.bus_start[tree]
        bus_count = trees.bus_start[tree + 1] - first_bus
        clear_buses(trees, range(bus_count), corner_va, zeros)
        for phase in range(phase_count):
            set_source(linear, phase, lanes + source_pu[tree, phase])
            set_source(solved, phase, lanes + source_pu[tree, phase])
        for connection in get_span(trees.connection_start, tree):
            own_va = _select_corners_va(trees, connection, reach_w, lanes)
            add_connection_power(
                trees, trees.connection_bus[connection], connection, own_va, corner_va
            )
        _iterate_sweeps(trees, tree + 0, corner_va, linear, zeros, min(MAX_SWEEP_COUNT, 1))
        for connection in get_span(trees.connection_start, tree):
            load_va = uncontrolled_va[connection]
            own_va = blend_pairs(zeros + load_va.real, zeros + load_va.imag)
            add_connection_power(
                trees, trees.connection_bus[connection], connection, own_va, corner_va
            )
        _iterate_sweeps(trees, tree + 0, corner_va, solved, zeros, MAX_SWEEP_COUNT + 0)
        for row in range(1, bus_count + 1):
            for phase in range(phase_count):
                solved_pu = load_vector(solved[0], (row, phase), zeros)
                solved_pu = compute_root(_square_magnitudes(solved_pu))
                for side in range(2):
                    corner, sign, start_pu = 2 * phase + side, 1 - 2 * side, source_pu[tree, phase]
                    linear_pu = sign * (linear[0][row, phase, corner].real - start_pu) * start_pu
                    effect_pu = sign * (solved_pu[corner] - solved_pu[len(lanes) - 1])
                    least_gain = 1 / edges_pu[side]
                    error_pu = max(effect_pu - least_gain * linear_pu, 0.0)
                    gain = least_gain + error_pu / max(linear_pu, _MIN_EFFECT_PU)
                    gains[first_bus + row - 1, phase, side] = gain
