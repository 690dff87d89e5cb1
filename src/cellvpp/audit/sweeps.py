"""The backward and forward sweeps of a power flow over one tree.

I = conj(S / V)                         at each bus, with constant power
J[bus] = I[bus] + sum(J[children])      backward
V[bus] = V[parent] + Z[bus] J[bus]      forward
"""

import math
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
def _compute_current(power_va: np.complex64, voltage_pu: np.complex64) -> np.complex64:
    squared = max(square_magnitude(voltage_pu), np.float32(CONSTANT_POWER_MIN_PU**2))
    scale = np.float32(1) / squared
    return np.complex64(complex(power_va.real * scale, -power_va.imag * scale)) * voltage_pu


@inline_kernel
def _add_fixed_power(fixed_power: Float32Array, start: int, stop: int, flow: Flow) -> None:
    load, generation = flow.fixed_shares
    phase_count = fixed_power.shape[2]
    for bus in range(start, stop):
        for phase in range(phase_count):
            power = fixed_power[:, bus, phase]
            active_w = generation * power[FIXED_GENERATION_W] - load * power[FIXED_LOAD_W]
            reactive_var = generation * power[FIXED_GENERATION_VAR] - load * power[FIXED_LOAD_VAR]
            flow.power_va[bus * phase_count + phase] += complex(active_w, reactive_var)


@inline_kernel
def sum_bus_power(forest: Forest, phasors: Phasors, tree: int, flow: Flow) -> None:
    """Set the tree's part of `flow.power_va`."""
    phase_count = len(phasors)
    start, stop = forest.bus_start[tree], forest.bus_start[tree + 1]
    power_va = flow.power_va[start * phase_count : stop * phase_count]
    for index in range(len(power_va)):
        power_va[index] = 0
    for connection in get_span(forest.connection_start, tree):
        active_w, reactive_var = flow.active_w[connection], flow.reactive_var[connection]
        first_node = forest.connection_bus[connection] * phase_count
        only_phase = get_only_phase(forest.connection_phases[connection], phase_count)
        if only_phase >= 0:
            node = np.uint32(first_node + only_phase)
            power_va[node] += np.complex64(complex(active_w, reactive_var))
            continue
        for phase in range(phase_count):
            node = np.uint32(first_node + phase)
            share = get_phase_share(forest.connection_phases[connection], phase, phase_count)
            power_va[node] += np.complex64(complex(active_w * share, reactive_var * share))
    if forest.fixed_power.size:
        _add_fixed_power(forest.fixed_power, start, stop, flow)


@inline_kernel
def sweep_backward(forest: Forest, phasors: Phasors, tree: int, flow: Flow) -> complex:
    """Compute the tree's currents. Return its complex export per unit of source voltage."""
    phase_count = len(phasors)
    start, stop = forest.bus_start[tree], forest.bus_start[tree + 1]
    parents = forest.parent[start:stop]
    power_va = flow.power_va[start * phase_count : stop * phase_count]
    voltage_pu = flow.voltage_pu[start * phase_count : stop * phase_count]
    current_pu = flow.current_pu[start * phase_count : stop * phase_count]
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
    return complex(export * forest.voltage_ratio[tree])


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
    voltage_pu = flow.voltage_pu[start * phase_count : stop * phase_count]
    current_pu = flow.current_pu[start * phase_count : stop * phase_count]
    no_load_pu = np.complex64(source_pu * forest.voltage_ratio[tree])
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
                impedance = np.complex64(complex(resistance_pu[index], reactance_pu[index]))
                voltage += impedance * current_pu[bus * phase_count + other]
            node = np.uint32(bus * phase_count + phase)
            change = max(change, square_magnitude(voltage - voltage_pu[node]))
            lowest = min(lowest, square_magnitude(voltage))
            highest = max(highest, square_magnitude(voltage))
            voltage_pu[node] = voltage
    return math.sqrt(change), math.sqrt(lowest), math.sqrt(highest)
