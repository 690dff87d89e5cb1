"""Solves each cell's readings in AC, and compares the result with the measured voltages."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    IMPORT,
    UNKNOWN,
    BoolArray,
    ComplexArray,
    Float32Array,
    Float64Array,
    Int32Array,
)
from cellvpp.compiler import borrowing_kernel, inner_kernel, kernel
from cellvpp.envelopes.ac.power_flow import AcTree, solve_power_flow
from cellvpp.envelopes.measured import corners, credit, export_effects, thresholds
from cellvpp.envelopes.measured.loads import LoadBounds, sum_power
from cellvpp.envelopes.measured.readings import CREDITED_ROW_COUNT, HomeState
from cellvpp.envelopes.safety.bounds import load_tree
from cellvpp.envelopes.safety.network import PHASE_SHARE, Network, RecordArray
from cellvpp.vectorisation import get_span

VOLTAGE_ERROR_PU: Final = 0.002  # of a home's meter
RESPONSE_WIDTH_PU: Final = 0.005  # between the two thresholds of a home's export
MIN_READING_COUNT: Final = 3  # of a cell's voltages, so that one false reading has little effect
_IMPEDANCE_ERROR: Final = 0.25

# Further rows of `estimate_no_load_voltages`.
MEDIAN: Final = 2
UNCERTAINTY: Final = 3

NetExport = tuple[Int32Array, Int32Array]  # (homes,) in W and in var


class CellSolutions(NamedTuple):
    no_load_pu: Float64Array  # (cells,) at which each cell is solved
    source_step_pu: Float64Array  # (cells,) that the terminal's band includes
    has_credit: BoolArray  # (cells,) set by the caller, and cleared where there is no solution
    absorption: Float32Array  # (cells, 2) the least and the most var per watt; set by the caller
    idle_rise: Float64Array  # (cells,) with credit: the largest rise with no device power
    home_voltage_pu: Float32Array  # (homes,) NaN where there is no solution
    threshold_margins: Float32Array  # (homes,)
    # Scratch space:
    tree: AcTree
    phasors: ComplexArray  # (3, buses, P) power, voltage and current
    credited: Float64Array  # (buses, K, rows) at and below each bus
    corners: RecordArray
    terms: RecordArray  # the last stays zero, for the source
    paths: RecordArray
    kept_fraction: float = 0.0  # of the measured export, which is assumed not to stop


def create_solutions(
    network: Network, no_load_pu: Float64Array, source_step_pu: Float64Array
) -> CellSolutions:
    bus_count, phase_count = network.buses["loss_w"].shape
    return CellSolutions(
        no_load_pu,
        source_step_pu,
        np.zeros(len(no_load_pu), np.bool_),
        np.zeros((len(no_load_pu), 2), np.float32),
        np.zeros(len(no_load_pu)),
        np.zeros(len(network.connection_bus), np.float32),
        np.zeros(len(network.connection_bus), np.float32),
        AcTree(
            np.zeros(bus_count, np.int32), np.zeros((bus_count, phase_count, phase_count), complex)
        ),
        np.zeros((3, bus_count, phase_count), complex),
        np.zeros((bus_count, 2**phase_count - 1, CREDITED_ROW_COUNT)),
        np.zeros(bus_count, corners.CORNER_BUS),
        np.zeros(bus_count, credit.PATH_TERMS),
        np.zeros(bus_count, export_effects.PATH),
    )


@borrowing_kernel
def solve_three_phase_cells(
    bounds: LoadBounds,
    homes: HomeState,
    defaults_w: Int32Array,
    solutions: CellSolutions,
    cells: Int32Array,
) -> None:
    """Set the homes' voltages and threshold margins, and each cell's part of `Network.credits`."""
    network, credited = bounds.network, solutions.credited
    for index in range(len(cells)):
        cell = cells[index] + 0  # widens to int64, so that callees compile once
        flow = _select_flow(network, cell, solutions)
        net_export = homes.net_export_w, homes.net_export_var
        solutions.has_credit[cell] &= _solve_cell(network, cell, net_export, solutions)
        if solutions.has_credit[cell]:
            solutions.has_credit[cell] = corners.try_solve_corners(
                bounds, cell, homes, 1.0 * solutions.absorption[cell, 0], flow, solutions.corners
            )
        _update_export_effects(bounds, cell, defaults_w, solutions)
        if solutions.has_credit[cell]:
            sum_power(network, cell, homes.uncontrolled, bounds.below)
            sum_power(network, cell, homes.credited, credited)
            tree, no_load = load_tree(network, cell, homes.charges_w), flow.no_load_pu**2
            credit.sum_path_terms(bounds, cell, tree, credited, solutions.terms)
            squares = no_load, 2.0 * no_load * solutions.source_step_pu[cell]
            solutions.idle_rise[cell] = credit.write_credit(
                tree, solutions.terms, solutions.corners, squares, solutions.kept_fraction
            )
            thresholds.write_threshold_margins(
                network, cell, solutions.terms, solutions.threshold_margins
            )


@inner_kernel
def _update_export_effects(
    bounds: LoadBounds, cell: int, defaults_w: Int32Array, solutions: CellSolutions
) -> None:
    network, absorption = bounds.network, solutions.absorption[cell]
    stored = network.credits[network.bus_start[cell]]
    is_same_range = stored.absorption[0] == absorption[0] and stored.absorption[1] == absorption[1]
    if not (is_same_range and stored.has_credit == solutions.has_credit[cell]):
        for bus in range(network.bus_start[cell], network.bus_start[cell + 1]):
            network.credits[bus].has_credit = solutions.has_credit[cell]
            network.branches[bus].is_leaf = bounds.planned[bus].is_leaf
        export_effects.write_export_effects(network, cell, absorption, defaults_w, solutions.paths)


@inner_kernel
def _select_flow(network: Network, cell: int, solutions: CellSolutions) -> corners.CellFlow:
    count, phasors = network.bus_start[cell + 1] - network.bus_start[cell], solutions.phasors
    tree = AcTree(solutions.tree.parent[:count], solutions.tree.impedance_pu[:count])
    no_load_pu = solutions.no_load_pu[cell]
    return corners.CellFlow(
        tree, no_load_pu, phasors[0][:count], phasors[1][:count], phasors[2][:count]
    )


@borrowing_kernel
def solve_home_voltages(
    network: Network, power: NetExport, solutions: CellSolutions, cells: Int32Array
) -> None:
    """Set only the homes' voltages."""
    for index in range(len(cells)):
        _solve_cell(network, cells[index] + 0, power, solutions)


@inner_kernel
def _solve_cell(network: Network, cell: int, power: NetExport, solutions: CellSolutions) -> bool:
    branches = network.branches[network.bus_start[cell] : network.bus_start[cell + 1]]
    tree, no_load_pu, power_va, voltage_pu, current_va = _select_flow(network, cell, solutions)
    phase_count = len(branches[0].flow)
    for bus, branch in enumerate(branches):
        tree.parent[bus] = branch.parent
        for phase in range(phase_count):
            power_va[bus, phase], voltage_pu[bus, phase] = 0.0, no_load_pu
            for other in range(phase_count):
                element = phase, (1 << other) - 1
                impedance_pu = complex(branch.resistance_pu[element], branch.reactance_pu[element])
                tree.impedance_pu[bus, phase, other] = impedance_pu
    span = range(network.connection_start[cell], network.connection_start[cell + 1])
    for home in span:
        home_va = complex(power[0][home], power[1][home])
        for phase in range(phase_count):
            share = PHASE_SHARE[network.connection_set[home], phase]
            power_va[network.connection_bus[home], phase] += share * home_va
    is_solved = solve_power_flow(tree, power_va, no_load_pu, voltage_pu, current_va)
    for home in span:
        mean_pu = 0.0
        for phase in range(phase_count):
            share = PHASE_SHARE[network.connection_set[home], phase]
            if share > 0.0:
                squared_pu = corners.square_magnitude(
                    voltage_pu[network.connection_bus[home], phase]
                )
                mean_pu += share * np.sqrt(squared_pu)
        solutions.home_voltage_pu[home] = mean_pu if is_solved else np.nan
    return is_solved


@kernel
def estimate_no_load_voltages(
    home_start: Int32Array, voltage_mpu: Int32Array, solutions: CellSolutions, cells: Int32Array
) -> Float64Array:
    """Return the no-load voltages that would explain the readings, of shape (4, len(cells)).

    Row EXPORT explains the second highest reading as well as the median, and row IMPORT the second
    lowest. They are matched by rank, so a home on the wrong phase matters little. A cell with too
    few readings gets NaN.
    """
    estimates_pu = np.full((4, len(cells)), np.nan)
    pairs_pu = np.empty((2, (home_start[1:] - home_start[:-1]).max()))
    for index, cell in enumerate(cells):
        count = 0
        for home in get_span(home_start, cell):
            pairs_pu[0, count] = 1e-3 * voltage_mpu[home]
            pairs_pu[1, count] = solutions.home_voltage_pu[home]
            count += voltage_mpu[home] != UNKNOWN
        if count < MIN_READING_COUNT or np.isnan(pairs_pu[1, 0]):
            continue
        measured_pu, solved_pu = pairs_pu[0, :count], pairs_pu[1, :count]
        no_load_pu, median_pu = solutions.no_load_pu[cell], np.median(measured_pu - solved_pu)
        high_pu = _find_second_largest(measured_pu, 1.0) - _find_second_largest(solved_pu, 1.0)
        low_pu = _find_second_largest(solved_pu, -1.0) - _find_second_largest(measured_pu, -1.0)
        estimates_pu[EXPORT, index] = no_load_pu + max(median_pu, high_pu - VOLTAGE_ERROR_PU)
        estimates_pu[IMPORT, index] = no_load_pu + min(median_pu, low_pu + VOLTAGE_ERROR_PU)
        estimates_pu[MEDIAN, index] = no_load_pu + median_pu
        deviation_pu = np.abs(solved_pu - no_load_pu).mean()
        estimates_pu[UNCERTAINTY, index] = VOLTAGE_ERROR_PU + _IMPEDANCE_ERROR * deviation_pu
    return estimates_pu


@inner_kernel
def _find_second_largest(values: Float64Array, sign: float) -> float:
    """Return the second largest of `sign` times `values`."""
    largest = second = -np.inf
    for value in values:
        second = max(second, min(largest, sign * value))
        largest = max(largest, sign * value)
    return second
