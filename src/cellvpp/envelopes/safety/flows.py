"""AC power flow over `Trees`, and the error of the linear model at the corners of a box."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.safety.network import PHASE_SHARE
from cellvpp.envelopes.safety.sweeps import add_vector, create_bus_zeros
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W, ABSORBING, Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    load_vector,
    select_larger,
    store_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span

Phasors = NDArray[np.complex64]  # (buses, P) unless stated

_PHASOR_SHARE: Final = PHASE_SHARE.astype(np.float32).repeat(2, axis=1)
_MAX_SWEEP_COUNT: Final = 16
_TOLERANCE_PU: Final = 4e-4  # of one sweep's change; the remaining error is a tenth of that
_MIN_SQUARED_PU: Final = np.float32(0.25)  # keeps the currents of a collapsed voltage finite
_MIN_EFFECT_PU: Final = 0.002  # to which an error is related, so that a gain stays finite


@inline_kernel
def _square_magnitude(value: complex) -> float:
    return value.real * value.real + value.imag * value.imag


@inline_kernel
def _multiply_by_j(phasors: Vector) -> Vector:
    """A vector of phasors has the real and the imaginary part of each phase."""
    return swap_pairs(blend_pairs(phasors, -1 * phasors))


@inline_kernel
def _add_power(
    trees: Trees, tree: int, connection: int, injected_va: complex, bus_va: Phasors
) -> None:
    shares = load_vector(
        _PHASOR_SHARE, (trees.connection_set[connection],), create_bus_zeros(trees)
    )
    bus = trees.bus_start[tree] + trees.connection_bus[connection]
    add_vector(bus_va, (bus,), blend_pairs(shares * injected_va.real, shares * injected_va.imag))


@inline_kernel
def _sum_currents(trees: Trees, tree: int, flow: tuple[Phasors, Phasors, Phasors]) -> None:
    (bus_va, voltage_pu, current), zeros = flow, create_bus_zeros(trees)
    for bus in get_span(trees.bus_start, tree):
        own_va, own_pu = load_vector(bus_va, (bus,), zeros), load_vector(voltage_pu, (bus,), zeros)
        product = blend_pairs(own_va, swap_pairs(own_va)) * own_pu
        product -= blend_pairs(swap_pairs(own_va), own_va) * _multiply_by_j(own_pu)
        squared_pu = own_pu * own_pu + swap_pairs(own_pu * own_pu)
        store_vector(current, (bus,), product / select_larger(squared_pu, _MIN_SQUARED_PU))
    for bus in range(trees.bus_start[tree + 1] - 1, trees.bus_start[tree], -1):
        parent = trees.branches[np.uint32(bus)].parent
        add_vector(current, (parent,), load_vector(current, (bus,), zeros))


@inner_kernel
def _solve_tree(
    trees: Trees,
    tree: int,
    source_pu: Float32Array,
    flow: tuple[Phasors, Phasors, Phasors],
    max_sweep_count: int,
) -> None:
    """Iterate V = V_0 + Z conj(S / V) from V_0. `flow` has S, and receives V and the currents."""
    (_, voltage_pu, current), zeros = flow, create_bus_zeros(trees)
    phase_count, buses = len(zeros) // 2, get_span(trees.bus_start, tree)
    for phase in range(phase_count):
        voltage_pu[buses.start, phase] = source_pu[tree, phase]
    start_pu = load_vector(voltage_pu, (buses.start,), zeros)
    for bus in buses:
        store_vector(voltage_pu, (bus,), start_pu)
    for _ in range(max_sweep_count):
        _sum_currents(trees, tree, flow)
        changes, has_converged = zeros, True
        for bus in buses:
            branch = trees.branches[bus]
            new_pu = load_vector(voltage_pu, (branch.parent,), zeros)
            new_pu = start_pu if branch.parent == bus else new_pu
            for other in range(phase_count):
                per_unit, own = (
                    load_vector(branch.impedance_pu, (other,), zeros),
                    current[bus, other],
                )
                new_pu += per_unit * own.real + _multiply_by_j(per_unit) * own.imag
            change = new_pu - load_vector(voltage_pu, (bus,), zeros)
            changes = select_larger(change * change + swap_pairs(change * change), changes)
            store_vector(voltage_pu, (bus,), new_pu)
        for phase in range(phase_count):
            has_converged &= changes[2 * phase] < _TOLERANCE_PU**2
        if has_converged:
            return


@kernel
def solve_flows(
    trees: Trees, injected_va: Phasors, source_pu: Float32Array
) -> tuple[Float32Array, Phasors]:
    """Return each bus's voltage magnitude, and the power that its branch exports at its top.

    `injected_va` has shape (connections,), and `source_pu` (trees, P).
    """
    bus_va = np.zeros((len(trees.branches), source_pu.shape[1]), np.complex64)
    voltage_pu, current = np.empty_like(bus_va), np.empty_like(bus_va)
    magnitude_pu = np.empty(bus_va.shape, np.float32)
    for tree in range(len(source_pu)):
        for connection in get_span(trees.connection_start, tree):
            _add_power(trees, tree + 0, connection, injected_va[connection] + 0j, bus_va)
        _solve_tree(trees, tree, source_pu, (bus_va, voltage_pu, current), _MAX_SWEEP_COUNT + 0)
        for bus in get_span(trees.bus_start, tree):
            parent = trees.branches[bus].parent
            for phase in range(len(trees.slots[0].load_effect)):
                magnitude_pu[bus, phase] = np.sqrt(_square_magnitude(voltage_pu[bus, phase]))
                top_pu = voltage_pu[parent, phase] if parent != bus else source_pu[tree, phase]
                bus_va[bus, phase] = top_pu * current[bus, phase].conjugate()
    return magnitude_pu, bus_va


@inline_kernel
def _select_corner_va(
    trees: Trees, connection: int, reach_w: Float32Array, phase: int, side: int
) -> complex:
    is_harmful = trees.slots[np.uint32(trees.connection_slot[connection])].is_harmful
    base_w = min(reach_w[EXPORT, connection], trees.base_w[connection])
    absorbing_w = (reach_w[EXPORT, connection] - base_w) * is_harmful[ABSORBING, phase, side]
    if absorbing_w or is_harmful[EXPORT, phase, side]:
        return complex(base_w + absorbing_w, -ABSORBED_VAR_PER_W * absorbing_w)
    return complex(-reach_w[IMPORT, connection], 0.0)


@kernel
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
    (uncontrolled_va, reach_w), phase_count = power, len(trees.slots[0].load_effect)
    bus_va = np.zeros((len(trees.branches), phase_count), np.complex64)
    base_va, voltage_pu, current = bus_va.copy(), np.empty_like(bus_va), np.empty_like(bus_va)
    base_pu, linear_pu = np.empty_like(bus_va), np.empty_like(bus_va)
    for tree in selected:
        buses, sweep_count = get_span(trees.bus_start, tree), _MAX_SWEEP_COUNT + 0
        for connection in get_span(trees.connection_start, tree):
            _add_power(trees, tree + 0, connection, uncontrolled_va[connection] + 0j, base_va)
        _solve_tree(trees, tree + 0, source_pu, (base_va, base_pu, current), sweep_count)
        for corner in range(2 * phase_count):
            phase, side = corner // 2, corner % 2
            for connection in get_span(trees.connection_start, tree):
                injected_va = _select_corner_va(trees, connection, reach_w, phase, side)
                _add_power(trees, tree + 0, connection, injected_va, bus_va)
            _solve_tree(
                trees, tree + 0, source_pu, (bus_va, linear_pu, current), min(sweep_count, 1)
            )
            for bus in buses:
                for other in range(phase_count):
                    bus_va[bus, other] += base_va[bus, other]
            _solve_tree(trees, tree + 0, source_pu, (bus_va, voltage_pu, current), sweep_count)
            sign, least_gain, start_pu = 1 - 2 * side, 1 / edges_pu[side], source_pu[tree, phase]
            for bus in buses:
                linear = sign * (linear_pu[bus, phase].real - start_pu) * start_pu
                solved = np.sqrt(_square_magnitude(voltage_pu[bus, phase]))
                solved -= np.sqrt(_square_magnitude(base_pu[bus, phase]))
                error = max(sign * solved - least_gain * linear, 0.0)
                gains[bus, phase, side] = least_gain + error / max(linear, _MIN_EFFECT_PU)
                for other in range(phase_count):
                    bus_va[bus, other] = 0
