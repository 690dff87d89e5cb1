"""Solves a batch of corners at once, with the sweeps of the power flow and the curves settled.

It only clears corners: one that is near a limit, or on a feeder that does not converge, is a
suspect for the precise check. Each feeder starts from nominal voltages, so nothing is kept by home.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.audit.imbalance import add_imbalance_currents
from cellvpp.audit.network.box import ALL_BITS, Box, compute_injection
from cellvpp.audit.network.conditions import Conditions
from cellvpp.audit.network.curves import (
    FRACTION_TOLERANCE,
    MAX_ITERATION_COUNT,
    adapt_gain,
    compute_fraction,
)
from cellvpp.audit.network.screen import ScreenLimits, measure_feeder
from cellvpp.audit.power_flow import (
    CHANGE_PU,
    MAXIMUM,
    MINIMUM,
    PowerFlow,
    Solution,
    sweep_cell_backward,
    sweep_cell_forward,
    sweep_mv,
)
from cellvpp.audit.sweeps import (
    ComplexArray,
    Flow,
    Phasors,
    add_connection_power,
    add_fixed_power,
    average_over_phases,
    get_nodes,
    square_magnitude,
)
from cellvpp.grid.model import Forest, Grid
from cellvpp.numerics.arrays import BoolArray, Float32Array
from cellvpp.numerics.batches import (
    BATCH_SIZE,
    BatchArray,
    Number,
    compute_sqrt,
    create_batches,
    create_complex,
    is_below,
    select_if_greater,
)
from cellvpp.numerics.compiler import borrowing_kernel, inner_kernel
from cellvpp.numerics.vectorisation import get_span

_MARGIN_PU: Final = 3e-4  # covers the error of the screen's power flow
_INITIAL_GAIN: Final = 0.7


class Cases(NamedTuple):
    """Up to `BATCH_SIZE` cases. The first two arrays are indexed by `Box.home_bit`."""

    is_upper: BatchArray  # 1 or 0
    load_factor: BatchArray  # of the load, and of the powers of load alone
    terminal_va: BatchArray  # (cells,) as in `Injections`, or empty
    case_count: int

    @classmethod
    def from_corners(
        cls,
        corners: Sequence[int],
        load_factors: tuple[ArrayLike, ArrayLike] = (1, 1),
        terminal_va: ComplexArray | None = None,
    ) -> list["Cases"]:
        """Return batches, whose spare lanes repeat their cases.

        `load_factors` are for the homes at the lower and the upper end, each a scalar or one value
        for each corner. `terminal_va` has shape (corners, cells).
        """
        is_upper = np.arange(ALL_BITS + 1)[:, None] & np.array(corners) > 0
        factors = np.where(is_upper, load_factors[1], load_factors[0])
        if terminal_va is None:
            terminal_va = np.zeros((len(corners), 0), np.complex64)
        batches = []
        for start in range(0, len(corners), BATCH_SIZE):
            indices = np.arange(len(corners))[start : start + BATCH_SIZE]
            lanes, by_bit = np.resize(indices, BATCH_SIZE), create_batches((2, ALL_BITS + 1))
            by_bit.lanes[:] = is_upper[:, lanes], factors[:, lanes]
            by_cell = create_batches(terminal_va.shape[1:], is_complex=True)
            by_cell.lanes[:] = terminal_va[lanes].real.T
            by_cell.imaginary_lanes[:] = terminal_va[lanes].imag.T
            batches.append(cls(by_bit[0], by_bit[1], by_cell, len(indices)))
        return batches


class ScreenResult(NamedTuple):
    is_suspect: BoolArray  # (feeders, cases)
    peak_loading: Float32Array  # (feeders,) over all cases; 0 on a feeder that did not converge
    extremes_pu: Float32Array  # (2, cells) over all cases; NaN on a feeder that did not converge
    fractions: list[Float32Array]  # by case, for the feeders' homes; empty without curves


class _Workspace(NamedTuple):
    fractions: Float32Array  # (homes,) batches, of all the feeders
    magnitude_pu: BatchArray  # (LV nodes,) of one cell
    is_suspect: BatchArray  # (feeders,) 1 or 0
    loading: BatchArray  # (feeders,) of the fullest branch


class CornerScreen:
    def __init__(self, grid: Grid, limits: ScreenLimits) -> None:
        self._grid, self._limits, self._flow = grid, limits, PowerFlow(grid)
        phase_count, cell_start = len(self._flow.phasors), grid.mv.connection_start
        self._node_counts = phase_count * np.diff(grid.lv.bus_start[cell_start])
        self._home_start = grid.lv.connection_start[cell_start]
        self._imbalance = self._flow.imbalance.create_batch()
        self._by_cell = create_batches((4, grid.cell_count))
        self._mv_nodes = create_batches((3, len(grid.mv.parent) * phase_count), is_complex=True)

    def screen_feeders(
        self, box: Box, batches: list[Cases], conditions: Conditions, feeders: range
    ) -> ScreenResult:
        """`box` and `conditions` cover the whole grid."""
        flow, load_alone = self._flow, conditions.load_alone
        cells = slice(*self._grid.mv.connection_start[[feeders.start, feeders.stop]])
        extremes_pu = np.full((2, cells.stop - cells.start), np.nan, np.float32)
        homes = self._home_start[feeders.stop] - self._home_start[feeders.start]
        fractions = create_batches((len(batches), int(homes) * bool(len(box.curve_va))))
        fractions.lanes[:] = 0
        by_case = [
            lanes[:, case]
            for cases, lanes in zip(batches, fractions.lanes, strict=True)
            for case in range(cases.case_count)
        ]
        peak_loading = np.zeros(len(feeders), np.float32)
        if flow.tapped.taps.size:
            if conditions.taps is None:  # each case has its own taps
                is_suspect = np.ones((len(feeders), len(by_case)), np.bool_)
                return ScreenResult(is_suspect, peak_loading, extremes_pu, by_case)
            flow.tapped.set_taps(conditions.taps)
        solution = self._create_solution(load_alone.fixed_shares, feeders)
        sizes = len(solution.lv.voltage_pu), len(feeders), len(feeders)
        magnitude_pu, marks, loading = (create_batches((size,)) for size in sizes)
        loads, masks = (conditions.load_w, load_alone.active_w, load_alone.reactive_var), []
        for cases, batch_fractions in zip(batches, fractions, strict=True):
            workspace = _Workspace(batch_fractions, magnitude_pu, marks, loading)
            _screen_feeders(
                (flow.tapped.mv, flow.tapped.lv),
                flow.phasors,
                self._limits,
                (box, cases, loads),
                load_alone.source_pu,
                (feeders.start, feeders.stop),
                solution,
                workspace,
            )
            masks.append(workspace.is_suspect.lanes[:, : cases.case_count] > 0)
            np.fmax(peak_loading, loading.lanes.max(axis=1), out=peak_loading)
            lanes_pu = solution.extremes_pu.lanes[:, cells]  # type: ignore[attr-defined]
            np.fmin(extremes_pu[MINIMUM], lanes_pu[MINIMUM].min(axis=1), out=extremes_pu[MINIMUM])
            np.fmax(extremes_pu[MAXIMUM], lanes_pu[MAXIMUM].max(axis=1), out=extremes_pu[MAXIMUM])
        return ScreenResult(np.hstack(masks), peak_loading, extremes_pu, by_case)

    def _create_solution(self, fixed_shares: tuple[float, float], feeders: range) -> Solution:
        """Its LV arrays hold one of `feeders` at a time."""
        own, by_cell, mv_nodes = slice(feeders.start, feeders.stop), self._by_cell, self._mv_nodes
        node_count, no_flags = int(self._node_counts[own].max()), np.zeros(0, np.bool_)
        voltage_pu, current_pu = create_batches((2, node_count), is_complex=True)
        # A cell's powers are summed for each sweep, so its currents can overwrite them.
        return Solution(
            Flow(by_cell[0], by_cell[1], fixed_shares, *mv_nodes),
            Flow(by_cell[0, :0], by_cell[1, :0], fixed_shares, current_pu, voltage_pu, current_pu),
            by_cell[2:],
            no_flags,
            no_flags,
            self._flow.tapped.gain,
            self._imbalance,
        )


_Inputs = tuple[Box, Cases, tuple[Float32Array, Float32Array, Float32Array]]


@borrowing_kernel
def _screen_feeders(
    forests: tuple[Forest, Forest],
    phasors: Phasors,
    limits: ScreenLimits,
    inputs: _Inputs,
    source_pu: Float32Array,
    feeder_span: tuple[int, int],
    shared: Solution,
    workspace: _Workspace,
) -> None:
    mv, lv = forests
    span_home = lv.connection_start[mv.connection_start[feeder_span[0]]]
    for index, feeder in enumerate(range(*feeder_span)):
        first_bus = np.int64(lv.bus_start[mv.connection_start[feeder]])
        flow = Flow(*shared.lv[:-1], int(first_bus))
        solution = Solution(shared.mv, flow, *shared[2:])
        first_home = lv.connection_start[mv.connection_start[feeder]]
        own = _Workspace(workspace.fractions[first_home - span_home :], *workspace[1:])
        if _solve_feeder(forests, phasors, inputs, feeder, source_pu[feeder], solution, own):
            excess_pu, loading = measure_feeder(
                forests, len(phasors), limits, solution, feeder, True
            )
            excess = max(excess_pu + _MARGIN_PU, loading - 1)
            workspace.is_suspect[index] = select_if_greater(excess, 0, 1, 0)
            workspace.loading[index] = loading
        else:
            workspace.is_suspect[index], workspace.loading[index] = 1, 0
            stop_home = lv.connection_start[mv.connection_start[feeder + 1]]
            for home in range(min(stop_home - first_home, len(own.fractions))):
                own.fractions[home] = 0
            for cell in get_span(mv.connection_start, feeder):
                solution.extremes_pu[MINIMUM, cell] = solution.extremes_pu[MAXIMUM, cell] = np.nan


@inner_kernel
def _solve_feeder(
    forests: tuple[Forest, Forest],
    phasors: Phasors,
    inputs: _Inputs,
    feeder: int,
    source_pu: np.float32,
    solution: Solution,
    workspace: _Workspace,
) -> bool:
    """Return whether every case converged. Each sweep also moves the fractions of the curves."""
    (mv, lv), (box, cases, _) = forests, inputs
    cells = range(mv.connection_start[feeder], mv.connection_start[feeder + 1])
    first_home = lv.connection_start[cells.start]
    _reset_voltages(mv, phasors, feeder, source_pu, solution.mv)
    gain, previous_error = _INITIAL_GAIN, 2.0  # above every error
    for iteration in range(MAX_ITERATION_COUNT):
        error, is_converged = 0.0, iteration > 0
        for cell in cells:
            fractions = workspace.fractions[lv.connection_start[cell] - first_home :]
            if iteration:
                change, is_bounded = sweep_cell_forward(forests, phasors, feeder, cell, solution)
                is_converged &= is_below(change, CHANGE_PU)
                if not is_bounded:
                    return False
                if is_below(change, CHANGE_PU) and not len(box.curve_va):
                    continue  # its currents stay one sweep behind, as in any solution
            else:
                terminal_pu = source_pu * mv.voltage_ratio[feeder]
                _reset_voltages(lv, phasors, cell, terminal_pu, solution.lv)
            step = gain * (iteration > 0)
            cell_error = _sum_cell_power(
                lv, phasors, cell, inputs, (workspace.magnitude_pu, fractions, step), solution.lv
            )
            error = max(error, cell_error)
            terminal_va = cases.terminal_va[cell] if len(cases.terminal_va) else 0j
            sweep_cell_backward(forests, phasors, feeder, cell, terminal_va, solution)
        sweep_mv(forests, phasors, feeder, source_pu, solution)
        if is_converged and is_below(error, FRACTION_TOLERANCE):
            if len(phasors) > 1:
                add_imbalance_currents(mv, feeder, solution.imbalance, solution.mv)
            return True
        if iteration > 1:
            # A case that has settled keeps its gain, because rounding decides its error.
            adapted = adapt_gain(gain, error, previous_error)
            gain = select_if_greater(error, FRACTION_TOLERANCE, adapted, gain)
            previous_error = error
    return False


@inner_kernel
def _reset_voltages(
    forest: Forest, phasors: Phasors, tree: int, source_pu: np.float32, flow: Flow
) -> None:
    voltage_pu = flow.voltage_pu[get_nodes(forest, phasors, tree, flow)]
    for node in range(len(voltage_pu)):
        voltage_pu[node] = phasors[node % len(phasors)] * (source_pu * forest.voltage_ratio[tree])


@inner_kernel
def _sum_cell_power(
    lv: Forest,
    phasors: Phasors,
    cell: int,
    inputs: _Inputs,
    curves: tuple[BatchArray, Float32Array, Number],
    flow: Flow,
) -> Number:
    """Move the fractions towards their curves, and set the cell's part of `flow.power_va`.

    `curves` has space for the voltage magnitudes, the cell's fractions, and the gain. Return
    their largest error before the move.
    """
    (box, cases, loads), (magnitude_pu, fractions, gain) = inputs, curves
    nodes, largest_error = get_nodes(lv, phasors, cell, flow), 0.0
    power_va, voltage_pu = flow.power_va[nodes], flow.voltage_pu[nodes]
    for node in range(len(power_va)):
        power_va[node] = 0
        if len(box.curve_va):
            magnitude_pu[node] = compute_sqrt(square_magnitude(voltage_pu[node]))
    first_home = np.uint64(lv.connection_start[cell])
    for home in get_span(lv.connection_start, cell):
        fraction = np.float32(0)
        if len(box.curve_va) and box.curve_va[home] > 0:
            fraction = fractions[home - first_home]
            home_pu = average_over_phases(lv, phasors, home, magnitude_pu)
            error = compute_fraction(home_pu) - fraction
            largest_error = max(largest_error, abs(error))
            fractions[home - first_home] = fraction = fraction + gain * error
        bit = box.home_bit[home]
        factor = cases.load_factor[bit]
        load = loads[0][home] * factor, loads[1][home] * factor, loads[2][home] * factor
        active_w, reactive_var = compute_injection(box, home, cases.is_upper[bit], load, fraction)
        add_connection_power(lv, phasors, home, create_complex(active_w, reactive_var), power_va)
    add_fixed_power(lv, cell, flow)
    return largest_error
