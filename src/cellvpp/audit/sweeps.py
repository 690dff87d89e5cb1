"""The backward and forward sweeps of a power flow over one tree.

I = conj(S / V)                         at each bus, with constant power
J[bus] = I[bus] + sum(J[children])      backward
V[bus] = V[parent] + Z[bus] J[bus]      forward

The arrays of a `Flow` hold either complex64 values or batches of them.
"""

import cmath
import math
from functools import cache
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    Forest,
)
from cellvpp.numerics.arrays import Float32Array
from cellvpp.numerics.batches import Number, compute_sqrt, create_complex, widen_complex
from cellvpp.numerics.compiler import inline_kernel
from cellvpp.numerics.vectorisation import get_span

ComplexArray = NDArray[np.complex64]
# One unit phasor per phase. Numba specialises on a tuple's length, which unrolls the phase loops.
Phasors = tuple[np.complex64, ...]

# Below this voltage a connection has constant impedance, so that a collapse stays finite.
CONSTANT_POWER_MIN_PU: Final = 0.5
# By phase mask and phase.
_PHASE_SHARES: Final = np.array(
    [[(mask >> phase & 1) / max(mask.bit_count(), 1) for phase in range(3)] for mask in range(8)],
    np.float32,
)


class Flow(NamedTuple):
    """The electrical state of one forest. Per-bus arrays are flattened from (buses, P)."""

    active_w: Float32Array  # (connections,) injected
    reactive_var: Float32Array  # (connections,) injected
    fixed_shares: tuple[float, float]
    power_va: ComplexArray  # injected by the connections and the fixed power
    voltage_pu: ComplexArray
    current_pu: ComplexArray  # towards the source, on a base of 1 W
    first_bus: int = 0  # of the forest, at which the per-bus arrays start


@cache
def list_phasors(phase_count: int) -> Phasors:
    return tuple(np.complex64(cmath.rect(1, -math.tau * phase / 3)) for phase in range(phase_count))


def create_flow(
    active_w: Float32Array,
    reactive_var: Float32Array,
    fixed_shares: tuple[float, float],
    voltage_pu: ComplexArray,
) -> Flow:
    power_va, current_pu = np.empty_like(voltage_pu), np.empty_like(voltage_pu)
    return Flow(active_w, reactive_var, fixed_shares, power_va, voltage_pu, current_pu)


@inline_kernel
def square_magnitude(value: np.complex64) -> np.float32:
    return value.real * value.real + value.imag * value.imag


@inline_kernel
def get_phase_share(phase_mask: int, phase: int, phase_count: int) -> np.float32:
    if phase_count == 1:
        return np.float32(1)
    return np.float32(_PHASE_SHARES[phase_mask & 7, phase])


@inline_kernel
def get_only_phase(phase_mask: int, phase_count: int) -> int:
    """Return the phase of a connection, or -1 if it has several."""
    if phase_count == 1:
        return 0
    return -1 if phase_mask & (phase_mask - 1) else phase_mask >> 1


@inline_kernel
def _compute_current(power_va: np.complex64, voltage_pu: np.complex64) -> Number:
    squared = max(square_magnitude(voltage_pu), np.float32(CONSTANT_POWER_MIN_PU**2))
    scale = np.float32(1) / squared
    return create_complex(power_va.real * scale, -power_va.imag * scale) * voltage_pu


@inline_kernel
def get_nodes(forest: Forest, phasors: Phasors, tree: int, flow: Flow) -> slice:
    """Return the tree's part of the per-bus arrays of `flow`."""
    start, stop = forest.bus_start[tree], forest.bus_start[tree + 1]
    return slice((start - flow.first_bus) * len(phasors), (stop - flow.first_bus) * len(phasors))


@inline_kernel
def add_fixed_power(forest: Forest, tree: int, flow: Flow) -> None:
    load, generation = flow.fixed_shares
    phase_count = forest.fixed_power.shape[2] if forest.fixed_power.size else 0
    for bus in range(forest.bus_start[tree], forest.bus_start[tree + 1] * (phase_count > 0)):
        for phase in range(phase_count):
            power = forest.fixed_power[:, bus, phase]
            active_w = generation * power[FIXED_GENERATION_W] - load * power[FIXED_LOAD_W]
            reactive_var = generation * power[FIXED_GENERATION_VAR] - load * power[FIXED_LOAD_VAR]
            node = (bus - flow.first_bus) * phase_count + phase
            flow.power_va[node] += complex(active_w, reactive_var)


@inline_kernel
def add_connection_power(
    forest: Forest, phasors: Phasors, connection: int, injected_va: Number, power_va: ComplexArray
) -> None:
    """`power_va` starts at the first bus of the connection's tree."""
    phase_count, phase_mask = len(phasors), forest.connection_phases[connection]
    first_node = forest.connection_bus[connection] * phase_count
    only_phase = get_only_phase(phase_mask, phase_count)
    if only_phase >= 0:
        power_va[np.uint32(first_node + only_phase)] += injected_va
        return
    for phase in range(phase_count):
        share = get_phase_share(phase_mask, phase, phase_count)
        part_va = create_complex(injected_va.real * share, injected_va.imag * share)
        power_va[np.uint32(first_node + phase)] += part_va


@inline_kernel
def average_over_phases(
    forest: Forest, phasors: Phasors, connection: int, values: Float32Array
) -> Number:
    """Return the mean of `values`, which start at the tree's first bus, at a connection."""
    phase_count, phase_mask = len(phasors), forest.connection_phases[connection]
    first_node = forest.connection_bus[connection] * phase_count
    only_phase = get_only_phase(phase_mask, phase_count)
    if only_phase >= 0:
        return values[np.uint32(first_node + only_phase)]
    mean = np.float32(0)
    # With a constant bound, LLVM would vectorise the caller with a slow gather for each phase.
    for phase in range(forest.resistance_pu.shape[1]):
        share = get_phase_share(phase_mask, phase, phase_count)
        mean += share * values[np.uint32(first_node + phase)]
    return mean


@inline_kernel
def sum_bus_power(forest: Forest, phasors: Phasors, tree: int, flow: Flow) -> None:
    """Set the tree's part of `flow.power_va`."""
    power_va = flow.power_va[get_nodes(forest, phasors, tree, flow)]
    for index in range(len(power_va)):
        power_va[index] = 0
    for connection in get_span(forest.connection_start, tree):
        injected_va = create_complex(flow.active_w[connection], flow.reactive_var[connection])
        add_connection_power(forest, phasors, connection, injected_va, power_va)
    add_fixed_power(forest, tree, flow)


@inline_kernel
def sweep_backward(forest: Forest, phasors: Phasors, tree: int, flow: Flow) -> Number:
    """Compute the tree's currents. Return its complex export per unit of source voltage."""
    phase_count = len(phasors)
    start, stop = forest.bus_start[tree], forest.bus_start[tree + 1]
    parents = forest.parent[start:stop]
    nodes = get_nodes(forest, phasors, tree, flow)
    power_va = flow.power_va[nodes]
    voltage_pu, current_pu = flow.voltage_pu[nodes], flow.current_pu[nodes]
    for node in range(len(current_pu)):
        current_pu[node] = _compute_current(power_va[node], voltage_pu[node])
    export = 0j
    for offset in range(len(parents)):
        bus = np.uint32(len(parents) - 1 - offset)
        for phase in range(phase_count):
            current = current_pu[np.uint32(bus * phase_count + phase)]
            if parents[bus] < 0:
                export += phasors[phase] * current.conjugate()
            else:
                current_pu[np.uint32(parents[bus] * phase_count + phase)] += current
    return widen_complex(export * forest.voltage_ratio[tree])


@inline_kernel
def sweep_forward(
    forest: Forest, phasors: Phasors, tree: int, source_pu: float, imbalance_pu: Phasors, flow: Flow
) -> tuple[float, float, float]:
    """Update the tree's voltages. Return their largest change, minimum and maximum.

    `source_pu` and `imbalance_pu` are the source's positive sequence, and the others by phase.
    """
    phase_count = len(phasors)
    start, stop = forest.bus_start[tree], forest.bus_start[tree + 1]
    parents = forest.parent[start:stop]
    resistance_pu, reactance_pu = forest.resistance_pu[start:stop], forest.reactance_pu[start:stop]
    nodes = get_nodes(forest, phasors, tree, flow)
    voltage_pu, current_pu = flow.voltage_pu[nodes], flow.current_pu[nodes]
    no_load_pu = create_complex(source_pu * forest.voltage_ratio[tree], 0.0)
    change, lowest, highest = np.float32(0), np.float32(np.inf), np.float32(0)
    for bus in range(len(parents)):
        for phase in range(phase_count):
            if parents[bus] < 0:
                voltage = (
                    phasors[phase] * no_load_pu + imbalance_pu[phase] * forest.voltage_ratio[tree]
                )
            else:
                voltage = voltage_pu[np.uint32(parents[bus] * phase_count + phase)]
            for other in range(phase_count):
                index = (bus, phase, other)
                impedance = create_complex(resistance_pu[index], reactance_pu[index])
                voltage += impedance * current_pu[bus * phase_count + other]
            node = np.uint32(bus * phase_count + phase)
            change = max(change, square_magnitude(voltage - voltage_pu[node]))
            lowest = min(lowest, square_magnitude(voltage))
            highest = max(highest, square_magnitude(voltage))
            voltage_pu[node] = voltage
    return compute_sqrt(change), compute_sqrt(lowest), compute_sqrt(highest)
