"""Nonlinear AC power flow over the MV and LV trees, by backward and forward sweeps.

    I = conj(S / V)                         at each bus, with constant power
    J[bus] = I[bus] + sum(J[children])      backward
    V[bus] = V[parent] + Z[bus] J[bus]      forward

A cell's complex power, losses included, divides equally among its MV phases. Its LV source is
balanced, at the mean magnitude of those phases.
"""

import cmath
import math
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.arrays import Float32Array, Int16Array
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    Forest,
    Grid,
)
from cellvpp.vectorisation import get_span

ComplexArray = NDArray[np.complex64]
# One unit phasor per phase. Numba specialises on a tuple's length, which unrolls the phase loops.
Phasors = tuple[np.complex64, ...]

MINIMUM: Final = 0
MAXIMUM: Final = 1

_MAX_SWEEP_COUNT: Final = 30
_BUSES_PER_SLICE: Final = 32_000
# Below this voltage a connection has constant impedance, so that a collapse stays finite.
_CONSTANT_POWER_MIN_PU: Final = 0.5


class Injections(NamedTuple):
    active_w: Float32Array  # (homes,)
    reactive_var: Float32Array  # (homes,)
    source_pu: Float32Array  # (feeders,)
    fixed_shares: tuple[float, float]  # of the load and the generation in `Forest.fixed_power`
    terminal_va: ComplexArray | None = None  # (cells,) injected at the cells' MV terminals


class Flow(NamedTuple):
    """The electrical state of one forest. Per-bus arrays are flattened from (buses, P)."""

    active_w: Float32Array  # (connections,) injected
    reactive_var: Float32Array  # (connections,) injected
    fixed_shares: tuple[float, float]
    power_va: ComplexArray  # injected by the connections and the fixed power
    voltage_pu: ComplexArray
    current_pu: ComplexArray  # towards the source, on a base of 1 W


class Solution(NamedTuple):
    mv: Flow
    lv: Flow
    extremes_pu: Float32Array  # (2, cells) over each cell's buses; 1 for cells not solved


class PowerFlow:
    """Solves one grid repeatedly, starting each time from the previous voltages.

    Sweeps stop when no voltage moves by `change_pu`. The error left is about a tenth of that.
    """

    def __init__(self, grid: Grid, change_pu: float = 1e-3) -> None:
        self._grid, self._change_pu = grid, change_pu
        phase_count = grid.lv.resistance_pu.shape[1]
        self._phasors = tuple(
            np.complex64(cmath.rect(1, -math.tau * phase / 3)) for phase in range(phase_count)
        )
        self._mv_voltage_pu = np.full((len(grid.mv.parent), phase_count), self._phasors).ravel()
        self._lv_voltage_pu = np.full((len(grid.lv.parent), phase_count), self._phasors).ravel()

    def solve_feeders(self, injections: Injections, feeders: range) -> Solution:
        grid, shares = self._grid, injections.fixed_shares
        cell_power = np.empty((2, grid.cell_count), np.float32)
        solution = Solution(
            _create_flow(cell_power[0], cell_power[1], shares, self._mv_voltage_pu),
            _create_flow(injections.active_w, injections.reactive_var, shares, self._lv_voltage_pu),
            np.ones((2, grid.cell_count), np.float32),
        )
        terminal_va = injections.terminal_va
        if terminal_va is None:
            terminal_va = np.zeros(grid.cell_count, np.complex64)
        span = int(feeders.start), int(feeders.stop)
        _solve_feeders(
            grid.mv,
            grid.lv,
            self._phasors,
            injections.source_pu,
            terminal_va,
            span,
            self._change_pu,
            solution,
        )
        return solution

    def measure_home_voltages_mpu(self) -> Int16Array:
        """Return each home's voltage in 0.001 pu: the mean over its phases."""
        return _measure_voltages_mpu(self._grid.lv, self._phasors, self._lv_voltage_pu)


def split_into_slices(grid: Grid) -> list[range]:
    """Divide the feeders into ranges that take about a millisecond to solve."""
    first_buses = grid.lv.bus_start[grid.mv.connection_start[:-1]]
    _, starts = np.unique(first_buses // _BUSES_PER_SLICE, return_index=True)
    return [range(start, stop) for start, stop in pairwise([*starts, grid.feeder_count])]


def _create_flow(
    active_w: Float32Array,
    reactive_var: Float32Array,
    fixed_shares: tuple[float, float],
    voltage_pu: ComplexArray,
) -> Flow:
    power_va, current_pu = np.empty_like(voltage_pu), np.empty_like(voltage_pu)
    return Flow(active_w, reactive_var, fixed_shares, power_va, voltage_pu, current_pu)


@inline_kernel
def _square_magnitude(value: np.complex64) -> np.float32:
    return value.real * value.real + value.imag * value.imag


@inline_kernel
def _get_phase_share(phase_mask: int, phase: int, phase_count: int) -> np.float32:
    if phase_count == 1:
        return np.float32(1)
    connected_count = (phase_mask & 1) + (phase_mask >> 1 & 1) + (phase_mask >> 2 & 1)
    return np.float32((phase_mask >> phase & 1) / connected_count)


@inline_kernel
def _compute_current(power_va: np.complex64, voltage_pu: np.complex64) -> np.complex64:
    squared = max(_square_magnitude(voltage_pu), np.float32(_CONSTANT_POWER_MIN_PU**2))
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
def _sum_bus_power(forest: Forest, phasors: Phasors, tree: int, flow: Flow) -> None:
    """Set the tree's part of `flow.power_va`."""
    phase_count = len(phasors)
    start, stop = forest.bus_start[tree], forest.bus_start[tree + 1]
    power_va = flow.power_va[start * phase_count : stop * phase_count]
    for index in range(len(power_va)):
        power_va[index] = 0
    for connection in get_span(forest.connection_start, tree):
        active_w, reactive_var = flow.active_w[connection], flow.reactive_var[connection]
        for phase in range(phase_count):
            node = np.uint32(forest.connection_bus[connection] * phase_count + phase)
            share = _get_phase_share(forest.connection_phases[connection], phase, phase_count)
            power_va[node] += np.complex64(complex(active_w * share, reactive_var * share))
    if forest.fixed_power.size:
        _add_fixed_power(forest.fixed_power, start, stop, flow)


@inline_kernel
def _sweep_backward(forest: Forest, phasors: Phasors, tree: int, flow: Flow) -> complex:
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
def _sweep_forward(
    forest: Forest, phasors: Phasors, tree: int, source_pu: float, flow: Flow
) -> tuple[float, float, float]:
    """Update the tree's voltages. Return their largest change, minimum and maximum."""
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
                voltage = phasors[phase] * no_load_pu
            else:
                voltage = voltage_pu[np.uint32(parents[bus] * phase_count + phase)]
            for other in range(phase_count):
                index = (bus, phase, other)
                impedance = np.complex64(complex(resistance_pu[index], reactance_pu[index]))
                voltage += impedance * current_pu[bus * phase_count + other]
            node = np.uint32(bus * phase_count + phase)
            change = max(change, _square_magnitude(voltage - voltage_pu[node]))
            lowest = min(lowest, _square_magnitude(voltage))
            highest = max(highest, _square_magnitude(voltage))
            voltage_pu[node] = voltage
    return math.sqrt(change), math.sqrt(lowest), math.sqrt(highest)


@inline_kernel
def _measure_voltage_pu(
    voltage_pu: ComplexArray, bus: int, phase_mask: int, phase_count: int
) -> float:
    mean_pu = np.float32(0)
    for phase in range(phase_count):
        magnitude_pu = np.sqrt(_square_magnitude(voltage_pu[np.uint32(bus * phase_count + phase)]))
        mean_pu += _get_phase_share(phase_mask, phase, phase_count) * magnitude_pu
    return float(mean_pu)


@kernel
def _solve_feeders(
    mv: Forest,
    lv: Forest,
    phasors: Phasors,
    source_pu: Float32Array,
    terminal_va: ComplexArray,
    feeder_span: tuple[int, int],
    change_pu: float,
    solution: Solution,
) -> None:
    for feeder in range(*feeder_span):
        cells = range(mv.connection_start[feeder], mv.connection_start[feeder + 1])
        for cell in cells:
            _sum_bus_power(lv, phasors, cell, solution.lv)
        for _ in range(_MAX_SWEEP_COUNT):
            for cell in cells:
                bus = mv.bus_start[feeder] + mv.connection_bus[cell]
                export = _sweep_backward(lv, phasors, cell, solution.lv) * _measure_voltage_pu(
                    solution.mv.voltage_pu, bus, mv.connection_phases[cell], len(phasors)
                )
                solution.mv.active_w[cell] = export.real + terminal_va[cell].real
                solution.mv.reactive_var[cell] = export.imag + terminal_va[cell].imag
            _sum_bus_power(mv, phasors, feeder, solution.mv)
            _sweep_backward(mv, phasors, feeder, solution.mv)
            _sweep_forward(mv, phasors, feeder, source_pu[feeder], solution.mv)
            is_converged = True
            for cell in cells:
                bus = mv.bus_start[feeder] + mv.connection_bus[cell]
                terminal_pu = _measure_voltage_pu(
                    solution.mv.voltage_pu, bus, mv.connection_phases[cell], len(phasors)
                )
                change, lowest, highest = _sweep_forward(
                    lv, phasors, cell, terminal_pu, solution.lv
                )
                solution.extremes_pu[MINIMUM, cell] = lowest
                solution.extremes_pu[MAXIMUM, cell] = highest
                is_converged &= change < change_pu
            if is_converged:
                break


@kernel
def _measure_voltages_mpu(lv: Forest, phasors: Phasors, voltage_pu: ComplexArray) -> Int16Array:
    phase_count = len(phasors)
    magnitude_pu = np.empty(len(voltage_pu), np.float32)
    for index in range(len(voltage_pu)):
        magnitude_pu[index] = np.sqrt(_square_magnitude(voltage_pu[index]))
    mean_pu = np.zeros(len(lv.connection_bus), np.float32)
    for cell in range(len(lv.bus_start) - 1):
        first_bus = lv.bus_start[cell]
        for home in get_span(lv.connection_start, cell):
            for phase in range(phase_count):
                node = np.uint32((first_bus + lv.connection_bus[home]) * phase_count + phase)
                share = _get_phase_share(lv.connection_phases[home], phase, phase_count)
                mean_pu[home] += share * magnitude_pu[node]
    voltages_mpu = np.empty(len(mean_pu), np.int16)
    for index in range(len(mean_pu)):
        voltages_mpu[index] = min(1000 * mean_pu[index] + 0.5, 32_000)
    return voltages_mpu
