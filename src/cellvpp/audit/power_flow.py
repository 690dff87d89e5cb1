"""Nonlinear AC power flow over the MV and LV trees, by backward and forward sweeps.

A cell's complex power, losses included, divides equally among its MV phases. Its LV source is
the mean magnitude of those phases, plus the imbalance that the rest of the feeder causes.
"""

from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.imbalance import (
    NO_IMBALANCE,
    Imbalance,
    add_imbalance_currents,
    create_imbalance,
    get_cell_sources_pu,
    get_omitted_voltage_pu,
    solve_imbalance,
)
from cellvpp.audit.sweeps import (
    ComplexArray,
    Flow,
    Phasors,
    average_over_phases,
    create_flow,
    get_phase_share,
    list_phasors,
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
from cellvpp.numerics.batches import Number, compute_sqrt, is_below, widen_real
from cellvpp.numerics.compiler import inline_kernel, inner_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span

MINIMUM: Final = 0
MAXIMUM: Final = 1

MAX_SWEEP_COUNT: Final = 50
_DIVERGED_PU: Final = 10.0  # sweeps stop above this voltage, long before they overflow
_BUSES_PER_SLICE: Final = 32_000
CHANGE_PU: Final = 1e-3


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

    def __init__(self, grid: Grid, change_pu: float = CHANGE_PU) -> None:
        self._grid, self._change_pu = grid, change_pu
        phase_count = grid.lv.resistance_pu.shape[1]
        self.phasors = list_phasors(phase_count)
        self._mv_voltage_pu = np.full((len(grid.mv.parent), phase_count), self.phasors).ravel()
        self._lv_voltage_pu = np.full((len(grid.lv.parent), phase_count), self.phasors).ravel()
        self.imbalance, mv = create_imbalance(grid, self.phasors)
        self.tapped = TappedGrid(grid._replace(mv=mv), self.imbalance, self._mv_voltage_pu)
        self._max_node_count = phase_count * int(np.diff(grid.lv.bus_start).max())  # of a cell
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
        for _ in range(MAX_SWEEP_COUNT):
            solution = self._sweep_feeders(injections, feeders, max_sweep_count=1)
            has_moved = self.tapped.try_approach_target(generation_share - load_share, feeders)
            if not (has_moved or solution.has_diverged.any()):
                break
            if not solution.extremes_pu.max() < _DIVERGED_PU:
                return self._sweep_feeders(injections, feeders)
        return solution

    def _sweep_feeders(
        self, injections: Injections, feeders: range, max_sweep_count: int = MAX_SWEEP_COUNT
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
            self.imbalance,
        )
        terminal_va = injections.terminal_va
        if terminal_va is None:
            terminal_va = np.zeros(grid.cell_count, np.complex64)
        span = int(feeders.start), int(feeders.stop)
        _solve_feeders(
            self.tapped.mv,
            self.tapped.lv,
            self.phasors,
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
        start, stop = (
            int(grid.mv.connection_start[each]) for each in (feeders.start, feeders.stop)
        )
        home_start = grid.lv.connection_start
        mean_pu = np.empty(home_start[stop] - home_start[start], np.float32)
        arrays = self._lv_voltage_pu, np.empty(self._max_node_count, np.float32), mean_pu
        _measure_voltages_pu(grid.lv, self.phasors, (start, stop), *arrays)
        return mean_pu

    def measure_home_voltages_mpu(self) -> Int32Array:
        return _convert_to_mpu(self.measure_home_voltages_pu())

    def _reset_voltages(self, feeder: int) -> None:
        mv, lv, phase_count = self._grid.mv, self._grid.lv, len(self.phasors)
        mv_buses = slice(*mv.bus_start[feeder : feeder + 2])
        lv_buses = slice(*lv.bus_start[mv.connection_start[feeder : feeder + 2]])
        self._mv_voltage_pu.reshape(-1, phase_count)[mv_buses] = self.phasors
        self._lv_voltage_pu.reshape(-1, phase_count)[lv_buses] = self.phasors
        self._diverged_feeders.remove(feeder)


def compute_mv_voltages_pu(grid: Grid, solution: Solution, feeders: range) -> Float32Array:
    """Return magnitudes of shape (buses, P) for the MV buses of `feeders`, on their own base."""
    start, stop = grid.mv.bus_start[[feeders.start, feeders.stop]].tolist()
    voltage_pu = np.empty((stop - start, grid.mv.resistance_pu.shape[1]), np.float32)
    _measure_mv_voltages(solution, start, voltage_pu)
    return voltage_pu


def split_into_slices(grid: Grid, bus_count: int | None = None) -> list[range]:
    """Divide the feeders into ranges of about `bus_count` LV buses, or 1 ms of one solution."""
    first_buses = grid.lv.bus_start[grid.mv.connection_start[:-1]]
    _, starts = np.unique(first_buses // (bus_count or _BUSES_PER_SLICE), return_index=True)
    return [range(start, stop) for start, stop in pairwise([*starts, grid.feeder_count])]


@inline_kernel
def measure_mv_voltage_pu(solution: Solution, bus: int, phase: int, phase_count: int) -> Number:
    """Return the magnitude of a conductor's voltage, on its own base."""
    voltage_pu = solution.mv.voltage_pu[bus * phase_count + phase]
    voltage_pu += get_omitted_voltage_pu(solution.imbalance, bus, phase)
    return get_mv_gain(solution, bus) * compute_sqrt(square_magnitude(voltage_pu))


@inline_kernel
def get_mv_gain(solution: Solution, bus: int) -> np.float32:
    return np.float32(solution.mv_gain[min(bus, len(solution.mv_gain) - 1)])


@noalias_kernel
def _measure_mv_voltages(solution: Solution, first_bus: int, voltage_pu: Float32Array) -> None:
    bus_count, phase_count = voltage_pu.shape
    for index in range(bus_count):
        for phase in range(phase_count):
            bus = first_bus + index
            voltage_pu[index, phase] = measure_mv_voltage_pu(solution, bus, phase, phase_count)


@inline_kernel
def _measure_terminal_pu(
    mv: Forest, phasors: Phasors, feeder: int, cell: int, flow: Flow
) -> Number:
    """Return the mean magnitude of a cell's MV phases."""
    mean_pu, phase_count = np.float32(0), len(phasors)
    first_node = (mv.bus_start[feeder] + mv.connection_bus[cell]) * phase_count
    for phase in range(phase_count):
        magnitude_pu = compute_sqrt(
            square_magnitude(flow.voltage_pu[np.uint32(first_node + phase)])
        )
        mean_pu += get_phase_share(mv.connection_phases[cell], phase, phase_count) * magnitude_pu
    return widen_real(mean_pu)


@inline_kernel
def sweep_cell_backward(
    forests: tuple[Forest, Forest],
    phasors: Phasors,
    feeder: int,
    cell: int,
    terminal_va: Number,
    solution: Solution,
) -> None:
    """Compute a cell's currents from `solution.lv.power_va`, and its export at the MV bus."""
    mv, lv = forests
    export = sweep_backward(lv, phasors, cell, solution.lv)
    export *= _measure_terminal_pu(mv, phasors, feeder, cell, solution.mv)
    solution.mv.active_w[cell] = export.real + terminal_va.real
    solution.mv.reactive_var[cell] = export.imag + terminal_va.imag


@inner_kernel
def sweep_mv(
    forests: tuple[Forest, Forest],
    phasors: Phasors,
    feeder: int,
    source_pu: Number,
    solution: Solution,
) -> None:
    """Update a feeder's MV currents and voltages from the exports of its cells."""
    mv, lv = forests
    sum_bus_power(mv, phasors, feeder, solution.mv)
    sweep_backward(mv, phasors, feeder, solution.mv)
    sweep_forward(mv, phasors, feeder, source_pu, NO_IMBALANCE, solution.mv)
    if len(phasors) > 1:
        solve_imbalance(mv, lv, phasors, feeder, (solution.mv, solution.lv), solution.imbalance)


@inline_kernel
def sweep_cell_forward(
    forests: tuple[Forest, Forest], phasors: Phasors, feeder: int, cell: int, solution: Solution
) -> tuple[Number, bool]:
    """Update a cell's voltages. Return their largest change, and whether they are bounded."""
    mv, lv = forests
    terminal_pu = _measure_terminal_pu(mv, phasors, feeder, cell, solution.mv)
    imbalance_pu = get_cell_sources_pu(solution.imbalance, phasors, cell)
    change, lowest, highest = sweep_forward(
        lv, phasors, cell, terminal_pu, imbalance_pu, solution.lv
    )
    solution.extremes_pu[MINIMUM, cell] = lowest
    solution.extremes_pu[MAXIMUM, cell] = highest
    return change, is_below(terminal_pu, _DIVERGED_PU) and is_below(highest, _DIVERGED_PU)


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
                sweep_cell_backward((mv, lv), phasors, feeder, cell, terminal_va[cell], solution)
            sweep_mv((mv, lv), phasors, feeder, source_pu[feeder], solution)
            is_converged = is_bounded = True
            for cell in cells:
                change, is_finite = sweep_cell_forward((mv, lv), phasors, feeder, cell, solution)
                is_converged &= change < change_pu
                is_bounded &= is_finite
            solution.has_diverged[feeder] = not (is_converged and is_bounded)
            if is_converged or not is_bounded:
                break
        if len(phasors) > 1:
            add_imbalance_currents(mv, feeder, solution.imbalance, solution.mv)


@noalias_kernel
def _measure_voltages_pu(
    lv: Forest,
    phasors: Phasors,
    cell_span: tuple[int, int],
    voltage_pu: ComplexArray,
    magnitude_pu: Float32Array,
    mean_pu: Float32Array,
) -> None:
    """`magnitude_pu` is space for one cell, and `mean_pu` starts at the first cell's homes."""
    first_home = np.uint64(lv.connection_start[cell_span[0]])
    for cell in range(*cell_span):
        nodes = slice(lv.bus_start[cell] * len(phasors), lv.bus_start[cell + 1] * len(phasors))
        cell_pu = voltage_pu[nodes]
        for node in range(len(cell_pu)):
            magnitude_pu[node] = compute_sqrt(square_magnitude(cell_pu[node]))
        for home in get_span(lv.connection_start, cell):
            mean_pu[home - first_home] = average_over_phases(lv, phasors, home, magnitude_pu)


@kernel
def _convert_to_mpu(voltages_pu: Float32Array) -> Int32Array:
    voltages_mpu = np.empty(len(voltages_pu), np.int32)
    for index in range(len(voltages_pu)):
        voltages_mpu[index] = np.int32(min(1000 * voltages_pu[index] + 0.5, 32_000))
    return voltages_mpu
