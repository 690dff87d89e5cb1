"""Clears the corners of three-phase feeders in batches, so that few need to be solved one by one.

It solves the same AC equations and voltage response as `Corners.solve_corner`. It clears a corner
of a feeder only if that has converged inside every rating, with every bus and phase inside its
limits or no further out than load alone takes it. It reports no finding itself.
"""

from collections.abc import Generator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import PHASORS, BoolArray, Float32Array, Int32Array
from cellvpp.audit import ratings
from cellvpp.audit.imbalance import NegativeSequence, create_negative_sequence
from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, split_into_slices
from cellvpp.audit.recent_state import VAR_PER_KW
from cellvpp.audit.sweeps import get_only_phase, get_phase_share
from cellvpp.audit.voltage import TOLERANCE_PU, NetworkLimits, VoltageChecker
from cellvpp.audit.worst_case.batch_flow import (
    FeederFlow,
    Trees,
    add_connection_power,
    add_negative_sequence_currents,
    create_batch_flow,
    locate_trees,
    reset_voltages,
    square_magnitudes,
    sum_bus_power,
    sweep_feeder,
)
from cellvpp.audit.worst_case.corners import (
    MAX_RESPONSE_STEP_COUNT,
    RESPONSE_GAIN,
    SLOW_CONVERGENCE_PU,
    UNIFORM_CORNER_COUNT,
    Corners,
)
from cellvpp.audit.worst_case.injections import (
    IS_MINIMUM,
    IS_UNCHECKED,
    MAY_RESPOND,
    Case,
    CornerInputs,
    compute_cell_power,
)
from cellvpp.audit.worst_case.lanes import (
    LANE_COUNT,
    Lanes,
    broadcast_scalar,
    create_rows,
    get_max_lane,
    get_real,
    load_row,
    make_complex,
    sqrt,
    store_row,
)
from cellvpp.compiler import borrowing_kernel, inner_kernel
from cellvpp.grid.model import Forest, Grid
from cellvpp.vectorisation import get_span

_MAX_SWEEP_COUNT: Final = 300
_BUSES_PER_SLICE: Final = 2000
# Half the tolerances of the checks. The other half covers the error of the sweeps.
_MARGIN_PU: Final = TOLERANCE_PU / 2
_MAX_LOADING: Final = 1 + ratings.TOLERANCE / 2


class _Network(NamedTuple):
    mv: Forest
    lv: Forest
    negative: NegativeSequence
    voltage_min_pu: float
    voltage_max_pu: float
    has_thermal_limits: bool
    mv_rating_va: Float32Array  # the lower of the forward and the reverse rating


class _Batches(NamedTuple):
    """The batches of the held envelopes, and then those of zero envelopes."""

    held_count: int
    coefficients: Float32Array  # (batches, rows, LANE_COUNT)
    source_pu: Float32Array  # (batches, feeders, LANE_COUNT)
    is_mixed: Float32Array  # (batches, LANE_COUNT) 1 where the feeder's ratings do not apply


class _Workspace(NamedTuple):
    flow: FeederFlow
    export_w: Float32Array  # by home, after the response
    magnitude_pu: Float32Array  # by LV node
    bounds_pu: Float32Array  # (2, LV nodes) scalars: the limits, widened by load alone


def can_screen(grid: Grid) -> bool:
    """Balanced grids have only two corners, and the batches do not model taps."""
    return grid.lv.resistance_pu.shape[1] == 3 and not grid.regulators.tap_step.size


class CornerScreen:
    def __init__(self, corners: Corners, limits: NetworkLimits) -> None:
        self._corners, grid = corners, corners.grid
        mv, derating = grid.mv, grid.substations.reverse_derating
        rating_va = mv.rating_va * (1 - derating if derating.size else np.float32(1))
        negative = create_negative_sequence(grid, tuple(PHASORS.astype(np.complex64)))
        limits_pu = float(limits.voltage_min_pu), float(limits.voltage_max_pu)
        self._network = _Network(
            mv, grid.lv, negative, *limits_pu, limits.thermal_limits, rating_va
        )
        # A batch takes as many sweeps as its slowest corner, so those with a response share one.
        ranks = [
            2 * (not bits or case not in (Case.UNSUPPLIED, Case.SUPPLIED)) + (edge == MINIMUM)
            for bits, edge, case in corners.patterns
        ]
        self._indices = _split_into_batches(np.argsort(ranks, kind="stable").astype(np.int32))
        # Fewer corners of load alone only narrow the bounds. IDLE replaces the lighter UNSUPPLIED.
        load_only = {
            pattern[:2]: index
            for index, pattern in enumerate(corners.patterns[: corners.first_credit_index])
        }
        batches = [*self._indices, *_split_into_batches(np.array([*load_only.values()], np.int32))]
        coefficients = [
            corners.tabulate_corners(indices, envelope_share=batch < len(self._indices))
            for batch, indices in enumerate(batches)
        ]
        self._batches = _Batches(
            len(self._indices),
            np.stack(coefficients, out=create_rows(len(batches), len(coefficients[0]))),
            np.array([np.stack([*map(corners.get_source_pu, row)], axis=1) for row in batches]),
            (np.array(batches) >= UNIFORM_CORNER_COUNT).astype(np.float32),
        )
        self._slices = split_into_slices(grid, _BUSES_PER_SLICE)

    def find_uncleared_corners(
        self, held_w: Int32Array, voltages: VoltageChecker
    ) -> Generator[None, None, BoolArray]:
        """Return a mask of shape (corners, feeders). Add the others' extremes to `voltages`."""
        corners, feeder_count = self._corners, self._corners.grid.feeder_count
        is_cleared = create_rows(feeder_count, len(self._indices))
        for feeders in self._slices:
            _screen_feeders(
                self._network,
                corners.inputs,
                held_w,
                self._batches,
                (int(feeders.start), int(feeders.stop)),
                self._create_workspace(feeders),
                is_cleared,
                (voltages.minimum_pu, voltages.maximum_pu),
            )
            yield
        is_uncleared = np.ones((corners.count, feeder_count), np.bool_)
        is_uncleared[self._indices.ravel()] = is_cleared.reshape(feeder_count, -1).T != 1
        return is_uncleared

    def _create_workspace(self, feeders: range) -> _Workspace:
        """Return arrays for the largest of `feeders`."""
        mv, lv, span = self._network.mv, self._network.lv, slice(feeders.start, feeders.stop + 1)
        cells = mv.connection_start[span]
        starts = cells, mv.bus_start[span], lv.connection_start[cells], lv.bus_start[cells]
        cell_count, mv_bus_count, home_count, lv_bus_count = np.diff(starts).max(axis=1).tolist()
        flow = FeederFlow(
            create_batch_flow(cell_count, mv_bus_count),
            create_batch_flow(home_count, lv_bus_count),
            *(create_rows(count, 2) for count in (cell_count, cell_count, 3 * mv_bus_count, 3)),
        )
        bounds_pu = np.empty((2, 3 * lv_bus_count), np.float32)
        return _Workspace(flow, create_rows(home_count), create_rows(3 * lv_bus_count), bounds_pu)


def _split_into_batches(indices: Int32Array) -> Int32Array:
    return np.pad(indices, (0, -len(indices) % LANE_COUNT), "edge").reshape(-1, LANE_COUNT)


@borrowing_kernel
def _screen_feeders(
    network: _Network,
    inputs: CornerInputs,
    held_w: Int32Array,
    batches: _Batches,
    feeder_span: tuple[int, int],
    workspace: _Workspace,
    is_cleared: Float32Array,
    extremes_pu: tuple[Float32Array, Float32Array],
) -> None:
    """Set `is_cleared`, of shape (feeders, batches, LANE_COUNT), to 1 or 0."""
    mv, lv, flow, bounds_pu = network.mv, network.lv, workspace.flow, workspace.bounds_pu
    for feeder in range(*feeder_span):
        cells = locate_trees(lv, mv.connection_start[feeder], mv.connection_start[feeder + 1])
        nodes = range(3 * (lv.bus_start[cells.stop] - cells.first_bus))
        for node in nodes:
            bounds_pu[MINIMUM, node] = network.voltage_min_pu
            bounds_pu[MAXIMUM, node] = network.voltage_max_pu
        for batch in range(len(batches.coefficients) - 1, -1, -1):
            coefficients = batches.coefficients[batch]
            source_pu = load_row(batches.source_pu[batch], feeder)
            is_valid = _solve_batch(
                network, inputs, held_w, coefficients, feeder, source_pu, workspace
            )
            if batch >= batches.held_count:
                if get_max_lane(1.0 - is_valid) == 0:
                    _widen_bounds(workspace.magnitude_pu, len(nodes), bounds_pu)
                continue
            _mask_unchecked_phases(network, coefficients, len(nodes), workspace.magnitude_pu)
            for node in nodes:
                magnitude_pu = load_row(workspace.magnitude_pu, node)
                is_valid *= magnitude_pu > bounds_pu[MINIMUM, node] - _MARGIN_PU
                is_valid *= magnitude_pu < bounds_pu[MAXIMUM, node] + _MARGIN_PU
            if network.has_thermal_limits:
                is_valid *= _is_within_ratings(lv, cells, lv.rating_va, flow.lv.current_pu)
                add_negative_sequence_currents(mv, network.negative, feeder, flow)
                trees = locate_trees(mv, feeder, feeder + 1)
                is_rated = _is_within_ratings(mv, trees, network.mv_rating_va, flow.mv.current_pu)
                is_valid *= max(is_rated, load_row(batches.is_mixed, batch))
            store_row(is_cleared[feeder], batch, is_valid)
            _record_extremes(lv, cells, workspace, is_cleared[feeder, batch], extremes_pu)


@inner_kernel
def _solve_batch(
    network: _Network,
    inputs: CornerInputs,
    held_w: Int32Array,
    coefficients: Float32Array,
    feeder: int,
    source_pu: Lanes,
    workspace: _Workspace,
) -> Lanes:
    """Set `workspace.magnitude_pu` after the response. Return 1 in the lanes that converged."""
    mv, lv, flow = network.mv, network.lv, workspace.flow
    cells = locate_trees(lv, mv.connection_start[feeder], mv.connection_start[feeder + 1])
    for cell in range(cells.start, cells.stop):
        power_va = flow.lv.connection_va[lv.connection_start[cell] - cells.first_connection :]
        relief_va = compute_cell_power(inputs, held_w, coefficients, cell, power_va)
        store_row(flow.relief_va, cell - cells.start, relief_va)
    load_share = load_row(coefficients, IS_MINIMUM)
    sum_bus_power(lv, cells, load_share, flow.lv)
    reset_voltages(mv, locate_trees(mv, feeder, feeder + 1), source_pu, flow.mv)
    reset_voltages(lv, cells, source_pu, flow.lv)
    steps_left = MAX_RESPONSE_STEP_COUNT * load_row(coefficients, MAY_RESPOND)
    is_converged, is_first_step = broadcast_scalar(0.0), True
    for _ in range(_MAX_SWEEP_COUNT):
        change_pu, lowest_pu, highest_pu = sweep_feeder(
            mv, lv, network.negative, feeder, source_pu, load_share, flow
        )
        is_converged = max(
            (change_pu < TOLERANCE_PU) * (lowest_pu > SLOW_CONVERGENCE_PU),
            change_pu < TOLERANCE_PU / 50,
        )
        is_responding = is_converged * (highest_pu > network.voltage_max_pu) * (steps_left > 0.0)
        if inputs.response_terms.size and get_max_lane(is_responding):
            _compute_magnitudes(lv, cells, workspace)
            _reduce_exports(
                lv, cells, inputs, RESPONSE_GAIN * is_responding, is_first_step, workspace
            )
            steps_left, is_converged = steps_left - is_responding, is_converged - is_responding
            is_first_step = False
        elif get_max_lane(1.0 - is_converged) == 0:
            break
    _compute_magnitudes(lv, cells, workspace)
    return is_converged


@inner_kernel
def _compute_magnitudes(lv: Forest, cells: Trees, workspace: _Workspace) -> None:
    for node in range(3 * (lv.bus_start[cells.stop] - cells.first_bus)):
        squared = square_magnitudes(load_row(workspace.flow.lv.voltage_pu, node))
        store_row(workspace.magnitude_pu, node, sqrt(squared))


@inner_kernel
def _reduce_exports(
    lv: Forest,
    cells: Trees,
    inputs: CornerInputs,
    gain: Lanes,
    is_first_step: bool,
    workspace: _Workspace,
) -> None:
    """export -= gain * (export - limit * ramp(voltage)), where that is a reduction."""
    flow, terms = workspace.flow.lv, inputs.response_terms
    for cell in range(cells.start, cells.stop):
        for home in get_span(lv.connection_start, cell):
            reduce_mpu, stop_mpu = terms[0, home], terms[1, home]
            if stop_mpu <= 0:
                continue
            row, phases = np.int64(home) - cells.first_connection, lv.connection_phases[home]
            first_node = 3 * (lv.bus_start[cell] - cells.first_bus + lv.connection_bus[home])
            only_phase = get_only_phase(phases, 3)
            if only_phase >= 0:
                voltage_pu = load_row(workspace.magnitude_pu, first_node + only_phase)
            else:
                voltage_pu = broadcast_scalar(0.0)
                for phase in range(3):
                    share = get_phase_share(phases, phase, 3)
                    voltage_pu += share * load_row(workspace.magnitude_pu, first_node + phase)
            slope = np.float32(1) / max(np.float32(stop_mpu - reduce_mpu), np.float32(0.1))
            ramp = min(max(slope * (stop_mpu - 1000.0 * voltage_pu), 0.0), 1.0)
            limit_w = get_real(load_row(flow.connection_va, row))
            export_w = limit_w if is_first_step else load_row(workspace.export_w, row)
            change_w = gain * min(limit_w * ramp - export_w, 0.0)
            store_row(workspace.export_w, row, export_w + change_w)
            change_va = make_complex(change_w, -1e-3 * terms[VAR_PER_KW, home] * change_w)
            add_connection_power(flow, first_node, phases, change_va)


@inner_kernel
def _widen_bounds(magnitudes_pu: Float32Array, node_count: int, bounds_pu: Float32Array) -> None:
    for node in range(node_count):
        magnitude_pu = load_row(magnitudes_pu, node)
        bounds_pu[MINIMUM, node] = min(bounds_pu[MINIMUM, node], -get_max_lane(0.0 - magnitude_pu))
        bounds_pu[MAXIMUM, node] = max(bounds_pu[MAXIMUM, node], get_max_lane(magnitude_pu))


@inner_kernel
def _mask_unchecked_phases(
    network: _Network, coefficients: Float32Array, node_count: int, magnitudes_pu: Float32Array
) -> None:
    """Store 1 pu on the unchecked phases of each corner in which any voltage is too high."""
    highest_pu = broadcast_scalar(0.0)
    for node in range(node_count):
        highest_pu = max(highest_pu, load_row(magnitudes_pu, node))
    for phase in range(3):
        is_masked = load_row(coefficients, IS_UNCHECKED + phase)
        is_masked *= highest_pu > network.voltage_max_pu
        if get_max_lane(is_masked):
            for node in range(phase, node_count, 3):
                magnitude_pu = load_row(magnitudes_pu, node)
                store_row(magnitudes_pu, node, is_masked + (1.0 - is_masked) * magnitude_pu)


@inner_kernel
def _is_within_ratings(
    forest: Forest, trees: Trees, rating_va: Float32Array, currents_pu: Float32Array
) -> Lanes:
    is_within = broadcast_scalar(1.0)
    for bus in range(trees.first_bus, forest.bus_start[trees.stop]):
        neutral_pu = broadcast_scalar(0j)
        for phase in range(3):
            current_pu = load_row(currents_pu, 3 * (bus - trees.first_bus) + phase)
            is_within *= square_magnitudes(current_pu) < (_MAX_LOADING * rating_va[bus]) ** 2
            neutral_pu += current_pu
        if forest.neutral_rating_va.size:
            highest_va = _MAX_LOADING * forest.neutral_rating_va[bus]
            is_within *= square_magnitudes(neutral_pu) < highest_va**2
    return is_within


@inner_kernel
def _record_extremes(
    lv: Forest,
    cells: Trees,
    workspace: _Workspace,
    is_cleared: Float32Array,
    extremes_pu: tuple[Float32Array, Float32Array],
) -> None:
    """Extend each cell's range by the cleared corners."""
    (minimum_pu, maximum_pu), scratch = extremes_pu, workspace.flow.source_pu
    for cell in range(cells.start, cells.stop):
        lowest_pu, highest_pu = broadcast_scalar(np.inf), broadcast_scalar(0.0)
        for node in range(3 * lv.bus_start[cell], 3 * lv.bus_start[cell + 1]):
            magnitude_pu = load_row(workspace.magnitude_pu, node - 3 * cells.first_bus)
            lowest_pu, highest_pu = min(lowest_pu, magnitude_pu), max(highest_pu, magnitude_pu)
        store_row(scratch, 0, make_complex(lowest_pu, highest_pu))
        for lane in range(LANE_COUNT):
            if is_cleared[lane]:
                minimum_pu[cell] = min(minimum_pu[cell], scratch[0, 0, lane])
                maximum_pu[cell] = max(maximum_pu[cell], scratch[0, 1, lane])
