"""The negative-sequence network of a three-phase feeder, by which its cells unbalance each other.

J2[bus]  = I2[its cells and line charging] + sum(J2[children])
V2[bus]  = V2[parent] + Z2[bus] J2[bus] + T2[bus]
E2[cell] = V2[its bus] - sum(Z2 on its path) I2[cell]

E2 leaves out the cell's own current, because its first branch already includes that path. T2 comes
from a regulator's unequal taps. A phase with the shift s in `Supplies` sees E2 turned by -2 s.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.sweeps import ComplexArray, Flow, Phasors, square_magnitude
from cellvpp.grid.model import Forest, Grid
from cellvpp.numerics.arrays import BoolArray
from cellvpp.numerics.compiler import inline_kernel

NO_IMBALANCE: Final = (np.complex64(0),) * 3


class NegativeSequence(NamedTuple):
    impedance_pu: ComplexArray  # (MV buses,) as are the next four
    path_impedance_pu: ComplexArray
    current_pu: ComplexArray
    voltage_pu: ComplexArray
    tap_source_pu: ComplexArray  # T2
    charging_current_pu: ComplexArray  # (MV buses,)
    is_polyphase: BoolArray  # (MV buses,) false for the equivalent of a single-phase branch
    cell_phasors: ComplexArray  # (cells, P) each phase's voltage per unit of E2
    cell_current_pu: ComplexArray  # (cells,) referred to the MV side
    cell_source_pu: ComplexArray  # (cells,) E2


def create_negative_sequence(grid: Grid, phasors: Phasors) -> NegativeSequence:
    mv, unit = grid.mv, np.array(phasors)
    impedance_pu = unit @ (mv.resistance_pu + 1j * mv.reactance_pu) @ unit.conj() / len(unit)
    cell_phasors = np.tile(unit.conj(), (grid.cell_count, 1))
    for phase, shift_deg in enumerate(grid.supplies.get_shifts_deg()[: len(unit)]):
        if shift_deg.size:
            cell_phasors[:, phase] *= np.exp(-2j * np.radians(shift_deg))
    by_bus = np.zeros((4, len(mv.parent)), np.complex64)
    self_pu = np.hypot(mv.resistance_pu[:, 0, 0], mv.reactance_pu[:, 0, 0])
    charging_var = grid.charging.get_unbalanced_var(len(mv.parent))
    return NegativeSequence(
        impedance_pu=impedance_pu.astype(np.complex64),
        path_impedance_pu=by_bus[0],
        current_pu=by_bus[1],
        voltage_pu=by_bus[2],
        tap_source_pu=by_bus[3],
        charging_current_pu=(-1j / 3 * charging_var).astype(np.complex64),
        is_polyphase=abs(impedance_pu) >= 1e-3 * self_pu,
        cell_phasors=cell_phasors,
        cell_current_pu=np.zeros(grid.cell_count, np.complex64),
        cell_source_pu=np.zeros(grid.cell_count, np.complex64),
    )


@inline_kernel
def solve_negative_sequence(
    mv: Forest,
    lv: Forest,
    phasors: Phasors,
    feeder: int,
    flows: tuple[Flow, Flow],
    state: NegativeSequence,
) -> None:
    """Update the feeder's part of `state` from the currents in its cells' first branches."""
    mv_flow, lv_flow = flows
    start, stop = mv.bus_start[feeder], mv.bus_start[feeder + 1]
    cells = range(mv.connection_start[feeder], mv.connection_start[feeder + 1])
    for bus in range(start, stop):
        state.current_pu[bus] = state.charging_current_pu[bus]
    for cell in cells:
        current = 0j
        for phase in range(len(phasors)):
            rotation = state.cell_phasors[cell, phase].conjugate()
            current += rotation * lv_flow.current_pu[3 * lv.bus_start[cell] + phase]
        current *= _get_direction(mv_flow, start + mv.connection_bus[cell])
        state.cell_current_pu[cell] = current * (lv.voltage_ratio[cell] / 3)
        state.current_pu[start + mv.connection_bus[cell]] += state.cell_current_pu[cell]
    for bus in range(stop - 1, start - 1, -1):
        if mv.parent[bus] >= 0:
            state.current_pu[start + mv.parent[bus]] += state.current_pu[bus]
    for bus in range(start, stop):
        state.path_impedance_pu[bus] = state.impedance_pu[bus]
        state.voltage_pu[bus] = state.impedance_pu[bus] * state.current_pu[bus]
        state.voltage_pu[bus] += state.tap_source_pu[bus] * _get_direction(mv_flow, bus)
        if mv.parent[bus] >= 0:
            state.path_impedance_pu[bus] += state.path_impedance_pu[start + mv.parent[bus]]
            state.voltage_pu[bus] += state.voltage_pu[start + mv.parent[bus]]
    for cell in cells:
        bus = start + mv.connection_bus[cell]
        own_pu = state.path_impedance_pu[bus] * state.cell_current_pu[cell]
        state.cell_source_pu[cell] = (state.voltage_pu[bus] - own_pu) * _get_direction(
            mv_flow, bus
        ).conjugate()


@inline_kernel
def _get_direction(mv_flow: Flow, bus: int) -> complex:
    """Return the unit phasor of an MV bus, from which the angles in its cells are counted."""
    voltage_pu = mv_flow.voltage_pu[3 * bus]
    return complex(voltage_pu * (1 / np.sqrt(square_magnitude(voltage_pu) + 1e-12)))


@inline_kernel
def get_cell_sources_pu(state: NegativeSequence, phasors: Phasors, cell: int) -> Phasors:
    """Return the part of each phase's no-load voltage that other cells' imbalance causes."""
    if len(phasors) == 1:
        return NO_IMBALANCE
    source_pu, units = state.cell_source_pu[cell], state.cell_phasors
    return source_pu * units[cell, 0], source_pu * units[cell, 1], source_pu * units[cell, 2]


@inline_kernel
def add_negative_sequence_currents(
    mv: Forest, phasors: Phasors, feeder: int, state: NegativeSequence, mv_flow: Flow
) -> None:
    for bus in range(mv.bus_start[feeder], mv.bus_start[feeder + 1]):
        for phase in range(len(phasors)):
            rotation = phasors[phase].conjugate() * state.is_polyphase[bus]
            mv_flow.current_pu[3 * bus + phase] += rotation * state.current_pu[bus]
