"""The three-phase sweep of `audit/power_flow.py` for one feeder, in `LANE_COUNT` corners at once.

Every array holds complex rows, counted from the feeder's first node, home or cell.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import PHASORS, Float32Array
from cellvpp.audit.imbalance import NegativeSequence
from cellvpp.audit.sweeps import CONSTANT_POWER_MIN_PU, get_only_phase, get_phase_share
from cellvpp.audit.worst_case.lanes import (
    Lanes,
    broadcast_scalar,
    conjugate,
    create_rows,
    get_imaginary,
    get_real,
    load_row,
    make_complex,
    sqrt,
    store_row,
)
from cellvpp.compiler import inline_kernel, inner_kernel
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    Forest,
)

_PHASORS: Final = PHASORS.astype(np.complex64)

# Rows of each MV bus in the negative-sequence state.
_CURRENT: Final = 0
_VOLTAGE: Final = 1
_PATH_IMPEDANCE: Final = 2


class BatchFlow(NamedTuple):
    """The state of one feeder's trees in one forest."""

    connection_va: Float32Array  # by connection; the others are by node
    power_va: Float32Array
    voltage_pu: Float32Array
    current_pu: Float32Array


class Trees(NamedTuple):
    """The trees of one feeder in a forest, and the indices that row 0 stands for."""

    start: int
    stop: int
    first_bus: int
    first_connection: int


def create_batch_flow(connection_count: int, bus_count: int) -> BatchFlow:
    return BatchFlow(create_rows(connection_count, 2), *create_rows(3, 3 * bus_count, 2))


@inline_kernel
def locate_trees(forest: Forest, start: int, stop: int) -> Trees:
    return Trees(start + 0, stop + 0, forest.bus_start[start], forest.connection_start[start])


@inline_kernel
def square_magnitudes(value: Lanes) -> Lanes:
    return get_real(value) * get_real(value) + get_imaginary(value) * get_imaginary(value)


@inline_kernel
def add_to_row(array: Float32Array, row: int, value: Lanes) -> None:
    store_row(array, row, load_row(array, row) + value)


@inline_kernel
def add_connection_power(flow: BatchFlow, first_node: int, phases: int, power_va: Lanes) -> None:
    only_phase = get_only_phase(phases, 3)
    if only_phase >= 0:
        add_to_row(flow.power_va, first_node + only_phase, power_va)
        return
    for phase in range(3):
        add_to_row(flow.power_va, first_node + phase, get_phase_share(phases, phase, 3) * power_va)


@inner_kernel
def reset_voltages(forest: Forest, trees: Trees, source_pu: Lanes, flow: BatchFlow) -> None:
    for bus in range(forest.bus_start[trees.stop] - trees.first_bus):
        for phase in range(3):
            store_row(flow.voltage_pu, 3 * bus + phase, _PHASORS[phase] * source_pu)


@inner_kernel
def sum_bus_power(forest: Forest, trees: Trees, load_share: Lanes, flow: BatchFlow) -> None:
    """Set `flow.power_va`. Of the fixed generation, 1 - `load_share` is present."""
    for node in range(3 * (forest.bus_start[trees.stop] - trees.first_bus)):
        fixed_va = broadcast_scalar(0j)
        if forest.fixed_power.size:
            power = forest.fixed_power[:, trees.first_bus + node // 3, node % 3]
            generation_va = make_complex(power[FIXED_GENERATION_W], power[FIXED_GENERATION_VAR])
            load_va = make_complex(power[FIXED_LOAD_W], power[FIXED_LOAD_VAR])
            fixed_va = generation_va * (1.0 - load_share) - load_va * load_share
        store_row(flow.power_va, node, fixed_va)
    for tree in range(trees.start, trees.stop):
        for connection in range(forest.connection_start[tree], forest.connection_start[tree + 1]):
            bus = forest.bus_start[tree] - trees.first_bus + forest.connection_bus[connection]
            power_va = load_row(flow.connection_va, connection - trees.first_connection)
            add_connection_power(flow, 3 * bus, forest.connection_phases[connection], power_va)


@inner_kernel
def _sweep_backward(forest: Forest, tree: int, first_bus: int, flow: BatchFlow) -> Lanes:
    """Compute the tree's currents. Return its complex export per unit of source voltage."""
    start, stop = forest.bus_start[tree] - first_bus, forest.bus_start[tree + 1] - first_bus
    for node in range(3 * start, 3 * stop):
        voltage_pu = load_row(flow.voltage_pu, node)
        squared = max(square_magnitudes(voltage_pu), CONSTANT_POWER_MIN_PU**2)
        power_va = load_row(flow.power_va, node)
        store_row(flow.current_pu, node, conjugate(power_va) * voltage_pu / squared)
    export = broadcast_scalar(0j)
    for bus in range(stop - 1, start - 1, -1):
        parent = forest.parent[np.uint32(first_bus + bus)]
        for phase in range(3):
            current_pu = load_row(flow.current_pu, 3 * bus + phase)
            if parent < 0:
                export += _PHASORS[phase] * conjugate(current_pu)
            else:
                add_to_row(flow.current_pu, 3 * (start + parent) + phase, current_pu)
    return forest.voltage_ratio[tree] * export


@inner_kernel
def _sweep_forward(
    forest: Forest, tree: int, first_bus: int, source_pu: Float32Array, flow: BatchFlow
) -> tuple[Lanes, Lanes, Lanes]:
    """Update the tree's voltages. Return their largest change, minimum and maximum, squared."""
    start, stop = forest.bus_start[tree] - first_bus, forest.bus_start[tree + 1] - first_bus
    change, lowest, highest = broadcast_scalar(0.0), broadcast_scalar(np.inf), broadcast_scalar(0.0)
    for bus in range(start, stop):
        branch = np.uint32(first_bus + bus)
        parent = forest.parent[branch]
        for phase in range(3):
            if parent < 0:
                voltage_pu = forest.voltage_ratio[tree] * load_row(source_pu, phase)
            else:
                voltage_pu = load_row(flow.voltage_pu, 3 * (start + parent) + phase)
            for other in range(3):
                index = (branch, phase, other)
                impedance_pu = make_complex(forest.resistance_pu[index], forest.reactance_pu[index])
                voltage_pu += impedance_pu * load_row(flow.current_pu, 3 * bus + other)
            node, squared = 3 * bus + phase, square_magnitudes(voltage_pu)
            change = max(change, square_magnitudes(voltage_pu - load_row(flow.voltage_pu, node)))
            lowest, highest = min(lowest, squared), max(highest, squared)
            store_row(flow.voltage_pu, node, voltage_pu)
    return change, lowest, highest


@inner_kernel
def _measure_terminal_pu(mv: Forest, cell: int, mv_flow: BatchFlow) -> Lanes:
    mean_pu = broadcast_scalar(0.0)
    for phase in range(3):
        voltage_pu = load_row(mv_flow.voltage_pu, 3 * mv.connection_bus[cell] + phase)
        share = get_phase_share(mv.connection_phases[cell], phase, 3)
        mean_pu += share * sqrt(square_magnitudes(voltage_pu))
    return mean_pu


@inner_kernel
def _get_direction(mv_flow: BatchFlow, bus: int) -> Lanes:
    voltage_pu = load_row(mv_flow.voltage_pu, 3 * bus)
    return voltage_pu / sqrt(square_magnitudes(voltage_pu))


class FeederFlow(NamedTuple):
    mv: BatchFlow
    lv: BatchFlow
    relief_va: Float32Array  # by cell
    cell_negative_pu: Float32Array  # each cell's negative-sequence current
    negative_pu: Float32Array  # three rows for each MV bus
    source_pu: Float32Array  # by phase, of the tree that is being swept


@inner_kernel
def _solve_negative_sequence(
    mv: Forest, lv: Forest, negative: NegativeSequence, feeder: int, flow: FeederFlow
) -> None:
    """See `audit/imbalance.py`."""
    start, bus_count = mv.bus_start[feeder], mv.bus_start[feeder + 1] - mv.bus_start[feeder]
    cells = locate_trees(lv, mv.connection_start[feeder], mv.connection_start[feeder + 1])
    state_pu = flow.negative_pu
    for bus in range(bus_count):
        store_row(state_pu, 3 * bus + _CURRENT, negative.charging_current_pu[start + bus])
    for cell in range(cells.start, cells.stop):
        current_pu, first_node = broadcast_scalar(0j), 3 * (lv.bus_start[cell] - cells.first_bus)
        for phase in range(3):
            rotation = negative.cell_phasors[cell, phase].conjugate()
            current_pu += rotation * load_row(flow.lv.current_pu, first_node + phase)
        cell_bus = mv.connection_bus[cell] + 0
        current_pu = lv.voltage_ratio[cell] / 3 * current_pu * _get_direction(flow.mv, cell_bus)
        store_row(flow.cell_negative_pu, cell - cells.start, current_pu)
        add_to_row(state_pu, 3 * cell_bus + _CURRENT, current_pu)
    for bus in range(bus_count - 1, -1, -1):
        parent = mv.parent[start + bus]
        if parent >= 0:
            add_to_row(state_pu, 3 * parent + _CURRENT, load_row(state_pu, 3 * bus + _CURRENT))
    for bus in range(bus_count):
        path_pu = broadcast_scalar(negative.impedance_pu[start + bus])
        voltage_pu = path_pu * load_row(state_pu, 3 * bus + _CURRENT)
        parent = mv.parent[start + bus]
        if parent >= 0:
            path_pu += load_row(state_pu, 3 * parent + _PATH_IMPEDANCE)
            voltage_pu += load_row(state_pu, 3 * parent + _VOLTAGE)
        store_row(state_pu, 3 * bus + _PATH_IMPEDANCE, path_pu)
        store_row(state_pu, 3 * bus + _VOLTAGE, voltage_pu)


@inner_kernel
def add_negative_sequence_currents(
    mv: Forest, negative: NegativeSequence, feeder: int, flow: FeederFlow
) -> None:
    for bus in range(mv.bus_start[feeder + 1] - mv.bus_start[feeder]):
        if negative.is_polyphase[mv.bus_start[feeder] + bus]:
            current_pu = load_row(flow.negative_pu, 3 * bus + _CURRENT)
            for phase in range(3):
                rotation = _PHASORS[phase].conjugate()
                add_to_row(flow.mv.current_pu, 3 * bus + phase, rotation * current_pu)


@inner_kernel
def sweep_feeder(
    mv: Forest,
    lv: Forest,
    negative: NegativeSequence,
    feeder: int,
    source_pu: Lanes,
    load_share: Lanes,
    flow: FeederFlow,
) -> tuple[Lanes, Lanes, Lanes]:
    """Run one sweep. Return the largest change, the minimum and the maximum of the LV voltages."""
    cells = locate_trees(lv, mv.connection_start[feeder], mv.connection_start[feeder + 1])
    for cell in range(cells.start, cells.stop):
        export_va = _sweep_backward(lv, cell, cells.first_bus, flow.lv)
        export_va = export_va * _measure_terminal_pu(mv, cell, flow.mv)
        row = cell - cells.start
        store_row(flow.mv.connection_va, row, export_va + load_row(flow.relief_va, row))
    sum_bus_power(mv, locate_trees(mv, feeder, feeder + 1), load_share, flow.mv)
    _sweep_backward(mv, feeder, mv.bus_start[feeder], flow.mv)
    for phase in range(3):
        store_row(flow.source_pu, phase, _PHASORS[phase] * source_pu)
    _sweep_forward(mv, feeder, mv.bus_start[feeder], flow.source_pu, flow.mv)
    _solve_negative_sequence(mv, lv, negative, feeder, flow)
    change, lowest, highest = broadcast_scalar(0.0), broadcast_scalar(np.inf), broadcast_scalar(0.0)
    for cell in range(cells.start, cells.stop):
        bus = mv.connection_bus[cell] + 0
        path_pu = load_row(flow.negative_pu, 3 * bus + _PATH_IMPEDANCE)
        own_pu = path_pu * load_row(flow.cell_negative_pu, cell - cells.start)
        others_pu = load_row(flow.negative_pu, 3 * bus + _VOLTAGE) - own_pu
        others_pu = others_pu * conjugate(_get_direction(flow.mv, bus))
        terminal_pu = _measure_terminal_pu(mv, cell, flow.mv)
        for phase in range(3):
            negative_pu = negative.cell_phasors[cell, phase] * others_pu
            store_row(flow.source_pu, phase, _PHASORS[phase] * terminal_pu + negative_pu)
        squares = _sweep_forward(lv, cell, cells.first_bus, flow.source_pu, flow.lv)
        change, lowest = max(change, squares[0]), min(lowest, squares[1])
        highest = max(highest, squares[2])
    return sqrt(change), sqrt(lowest), sqrt(highest)
