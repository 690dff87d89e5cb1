"""Nonlinear AC power flow over the MV and LV trees, by backward and forward sweeps.

A cell's complex power, losses included, divides equally among its MV phases. Its LV source is
the mean magnitude of those phases, plus the imbalance that the rest of the feeder causes.
"""

import cmath
import math
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.imbalance import (
    NO_IMBALANCE,
    Imbalance,
    add_imbalance_currents,
    create_imbalance,
    get_cell_sources_pu,
    solve_imbalance,
)
from cellvpp.audit.sweeps import (
    ComplexArray,
    Flow,
    Phasors,
    create_flow,
    get_only_phase,
    get_phase_share,
    square_magnitude,
    sum_bus_power,
    sweep_backward,
    sweep_forward,
)
from cellvpp.audit.taps import TappedGrid
from cellvpp.grid.model import (
    Forest,
    Grid,
)
from cellvpp.numerics.arrays import BoolArray, Float32Array, Float64Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span

MINIMUM: Final = 0
MAXIMUM: Final = 1

_MAX_SWEEP_COUNT: Final = 50
_DIVERGED_PU: Final = 10.0  # sweeps stop above this voltage, long before they overflow
_BUSES_PER_SLICE: Final = 32_000


class Injections(NamedTuple):
    active_w: Float32Array  # (homes,)
    reactive_var: Float32Array  # (homes,)
    source_pu: Float32Array  # (feeders,)
    fixed_shares: tuple[float, float]  # of the load and the generation in `Forest.fixed_power`
    terminal_va: ComplexArray | None = None  # (cells,) injected at the cells' MV terminals
    # (3, regulators) by phase. With None, each regulator holds the top of its band under fixed
    # generation alone, and the bottom under fixed load alone, as far as its taps reach.
    taps: Float64Array | None = None


class Solution(NamedTuple):
    mv: Flow
    lv: Flow
    extremes_pu: Float32Array  # (2, cells) over each cell's buses; 1 for cells not solved
    has_diverged: BoolArray  # (feeders,) where true, the other fields hold the last sweep
    is_tap_pending: BoolArray  # (cells,) a regulator above it is out of its band, with taps left
    mv_gain: Float64Array  # as `TappedGrid.gain`; `mv` is referred to each feeder's source
    imbalance: Imbalance  # which the voltages of `mv` omit


class ConvergenceError(ArithmeticError):
    """The sweeps found no solution, as in a voltage collapse."""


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
        self._imbalance, mv = create_imbalance(grid, self._phasors)
        self.tapped = TappedGrid(grid._replace(mv=mv), self._imbalance, self._mv_voltage_pu)
        self._diverged_feeders: set[int] = set()

    def solve_feeders(self, injections: Injections, feeders: range) -> Solution:
        """Raise `ConvergenceError` unless all of `feeders` converge."""
        solution = self.try_solve_feeders(injections, feeders)
        if solution.has_diverged.any():
            feeder = self._grid.describe_element("feeders", solution.has_diverged.argmax())
            raise ConvergenceError(f"the power flow of {feeder} does not converge")
        return solution

    def try_solve_feeders(self, injections: Injections, feeders: range) -> Solution:
        """Return a solution whose `has_diverged` the caller must handle."""
        for feeder in self._diverged_feeders.intersection(feeders):
            self._reset_voltages(feeder)
        solve = self._solve_with_taps if self.tapped.taps.size else self._sweep_feeders
        solution = solve(injections, feeders)
        self._diverged_feeders.update(solution.has_diverged.nonzero()[0].tolist())
        return solution

    def _solve_with_taps(self, injections: Injections, feeders: range) -> Solution:
        tapped = self.tapped
        if injections.taps is None:
            solution = self._sweep_with_controls(injections, feeders)
        else:
            tapped.set_taps(injections.taps)
            solution = self._sweep_feeders(injections, feeders)
            solution.is_tap_pending[:] = tapped.find_pending_cells()
        tapped.restore_currents(solution.mv.current_pu)
        return solution

    def _sweep_with_controls(self, injections: Injections, feeders: range) -> Solution:
        load_share, generation_share = injections.fixed_shares
        for _ in range(_MAX_SWEEP_COUNT):
            solution = self._sweep_feeders(injections, feeders, max_sweep_count=1)
            has_moved = self.tapped.try_approach_target(generation_share - load_share, feeders)
            if not (has_moved or solution.has_diverged.any()):
                break
            if not solution.extremes_pu.max() < _DIVERGED_PU:
                return self._sweep_feeders(injections, feeders)
        return solution

    def _sweep_feeders(
        self, injections: Injections, feeders: range, max_sweep_count: int = _MAX_SWEEP_COUNT
    ) -> Solution:
        grid, shares = self._grid, injections.fixed_shares
        cell_power = np.empty((2, grid.cell_count), np.float32)
        solution = Solution(
            create_flow(cell_power[0], cell_power[1], shares, self._mv_voltage_pu),
            create_flow(injections.active_w, injections.reactive_var, shares, self._lv_voltage_pu),
            np.ones((2, grid.cell_count), np.float32),
            np.zeros(grid.feeder_count, np.bool_),
            np.zeros(grid.cell_count, np.bool_),
            self.tapped.gain,
            self._imbalance,
        )
        terminal_va = injections.terminal_va
        if terminal_va is None:
            terminal_va = np.zeros(grid.cell_count, np.complex64)
        span = int(feeders.start), int(feeders.stop)
        _solve_feeders(
            self.tapped.mv,
            self.tapped.lv,
            self._phasors,
            injections.source_pu,
            terminal_va,
            span,
            self._change_pu,
            max_sweep_count,
            solution,
        )
        if self.tapped.taps.size:
            self.tapped.measure_currents(solution.mv, solution.lv, feeders)
        return solution

    def measure_home_voltages_pu(self, feeders: range | None = None) -> Float32Array:
        """Return the mean over its phases for each home of `feeders`, or of the grid."""
        grid, feeders = self._grid, feeders or range(self._grid.feeder_count)
        start, stop = grid.mv.connection_start[[feeders.start, feeders.stop]].tolist()
        return _measure_voltages_pu(grid.lv, self._phasors, (start, stop), self._lv_voltage_pu)

    def measure_home_voltages_mpu(self) -> Int32Array:
        return _convert_to_mpu(self.measure_home_voltages_pu())

    def _reset_voltages(self, feeder: int) -> None:
        mv, lv, phase_count = self._grid.mv, self._grid.lv, len(self._phasors)
        mv_buses = slice(*mv.bus_start[feeder : feeder + 2])
        lv_buses = slice(*lv.bus_start[mv.connection_start[feeder : feeder + 2]])
        self._mv_voltage_pu.reshape(-1, phase_count)[mv_buses] = self._phasors
        self._lv_voltage_pu.reshape(-1, phase_count)[lv_buses] = self._phasors
        self._diverged_feeders.remove(feeder)


def compute_mv_voltages_pu(grid: Grid, solution: Solution, feeders: range) -> Float32Array:
    """Return magnitudes of shape (buses, P) for the MV buses of `feeders`, on their own base."""
    bus_count = len(grid.mv.parent)
    buses = slice(*grid.mv.bus_start[[feeders.start, feeders.stop]])
    voltage_pu = solution.mv.voltage_pu.reshape(bus_count, -1)[buses]
    gain = np.broadcast_to(solution.mv_gain, bus_count)[buses, None]
    with np.errstate(all="ignore"):  # the voltages of a feeder that diverged can overflow
        imbalance_pu = solution.imbalance.sum_bus_voltages_pu(buses)
        return np.asarray(gain * abs(voltage_pu + imbalance_pu), np.float32)


def split_into_slices(grid: Grid, bus_count: int | None = None) -> list[range]:
    """Divide the feeders into ranges of about `bus_count` LV buses, or 1 ms of one solution."""
    first_buses = grid.lv.bus_start[grid.mv.connection_start[:-1]]
    _, starts = np.unique(first_buses // (bus_count or _BUSES_PER_SLICE), return_index=True)
    return [range(start, stop) for start, stop in pairwise([*starts, grid.feeder_count])]


@inline_kernel
def _measure_voltage_pu(
    voltage_pu: ComplexArray, bus: int, phase_mask: int, phase_count: int
) -> float:
    mean_pu = np.float32(0)
    for phase in range(phase_count):
        magnitude_pu = np.sqrt(square_magnitude(voltage_pu[np.uint32(bus * phase_count + phase)]))
        mean_pu += get_phase_share(phase_mask, phase, phase_count) * magnitude_pu
    return float(mean_pu)


@noalias_kernel
def _solve_feeders(
    mv: Forest,
    lv: Forest,
    phasors: Phasors,
    source_pu: Float32Array,
    terminal_va: ComplexArray,
    feeder_span: tuple[int, int],
    change_pu: float,
    max_sweep_count: int,
    solution: Solution,
) -> None:
    for feeder in range(*feeder_span):
        cells = range(mv.connection_start[feeder], mv.connection_start[feeder + 1])
        for cell in cells:
            sum_bus_power(lv, phasors, cell, solution.lv)
        for _ in range(max_sweep_count):
            for cell in cells:
                bus = mv.bus_start[feeder] + mv.connection_bus[cell]
                export = sweep_backward(lv, phasors, cell, solution.lv) * _measure_voltage_pu(
                    solution.mv.voltage_pu, bus, mv.connection_phases[cell], len(phasors)
                )
                solution.mv.active_w[cell] = export.real + terminal_va[cell].real
                solution.mv.reactive_var[cell] = export.imag + terminal_va[cell].imag
            sum_bus_power(mv, phasors, feeder, solution.mv)
            sweep_backward(mv, phasors, feeder, solution.mv)
            sweep_forward(mv, phasors, feeder, source_pu[feeder], NO_IMBALANCE, solution.mv)
            if len(phasors) > 1:
                flows = solution.mv, solution.lv
                solve_imbalance(mv, lv, phasors, feeder, flows, solution.imbalance)
            is_converged = is_bounded = True
            for cell in cells:
                bus = mv.bus_start[feeder] + mv.connection_bus[cell]
                terminal_pu = _measure_voltage_pu(
                    solution.mv.voltage_pu, bus, mv.connection_phases[cell], len(phasors)
                )
                imbalance_pu = get_cell_sources_pu(solution.imbalance, phasors, cell)
                change, lowest, highest = sweep_forward(
                    lv, phasors, cell, terminal_pu, imbalance_pu, solution.lv
                )
                solution.extremes_pu[MINIMUM, cell] = lowest
                solution.extremes_pu[MAXIMUM, cell] = highest
                is_converged &= change < change_pu
                is_bounded &= terminal_pu < _DIVERGED_PU and highest < _DIVERGED_PU  # not if NaN
            solution.has_diverged[feeder] = not (is_converged and is_bounded)
            if is_converged or not is_bounded:
                break
        if len(phasors) > 1:
            add_imbalance_currents(mv, feeder, solution.imbalance, solution.mv)


@kernel
def _measure_voltages_pu(
    lv: Forest, phasors: Phasors, cell_span: tuple[int, int], voltage_pu: ComplexArray
) -> Float32Array:
    phase_count, (start, stop) = len(phasors), cell_span
    voltage_pu = voltage_pu[lv.bus_start[start] * phase_count : lv.bus_start[stop] * phase_count]
    magnitude_pu = np.empty(len(voltage_pu), np.float32)
    for index in range(len(voltage_pu)):
        magnitude_pu[index] = np.sqrt(square_magnitude(voltage_pu[index]))
    mean_pu = np.empty(len(lv.connection_bus), np.float32)
    for cell in range(start, stop):
        first_bus = lv.bus_start[cell] - lv.bus_start[start]
        for home in get_span(lv.connection_start, cell):
            first_node = (first_bus + lv.connection_bus[home]) * phase_count
            only_phase = get_only_phase(lv.connection_phases[home], phase_count)
            if only_phase >= 0:
                mean_pu[home] = magnitude_pu[np.uint32(first_node + only_phase)]
                continue
            mean_pu[home] = 0
            for phase in range(phase_count):
                share = get_phase_share(lv.connection_phases[home], phase, phase_count)
                mean_pu[home] += share * magnitude_pu[np.uint32(first_node + phase)]
    return mean_pu[lv.connection_start[start] : lv.connection_start[stop]]


@kernel
def _convert_to_mpu(voltages_pu: Float32Array) -> Int32Array:
    voltages_mpu = np.empty(len(voltages_pu), np.int32)
    for index in range(len(voltages_pu)):
        voltages_mpu[index] = min(1000 * voltages_pu[index] + 0.5, 32_000)
    return voltages_mpu
