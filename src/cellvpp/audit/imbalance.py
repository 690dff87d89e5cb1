"""The negative-sequence network of a three-phase feeder, by which its cells unbalance each other.

J2[bus]  = I2[its cells] + sum(J2[children])
V2[bus]  = V2[parent] + Z2[bus] J2[bus]
E2[cell] = V2[its bus] - sum(Z2 on its path) I2[cell]

E2 leaves out the cell's own current, because its first branch already includes that path. Every
transformer is taken to have the same phase shift, which then cancels between two cells.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.audit.sweeps import ComplexArray, Flow, Phasors
from cellvpp.compiler import inline_kernel
from cellvpp.grid.model import Forest


class NegativeSequence(NamedTuple):
    impedance_pu: ComplexArray  # (MV buses,) as are the next three
    path_impedance_pu: ComplexArray
    current_pu: ComplexArray
    voltage_pu: ComplexArray
    cell_current_pu: ComplexArray  # (cells,) referred to the MV side
    cell_source_pu: ComplexArray  # (cells,) E2


def create_negative_sequence(mv: Forest, phasors: Phasors) -> NegativeSequence:
    unit = np.array(phasors)
    impedance_pu = unit @ (mv.resistance_pu + 1j * mv.reactance_pu) @ unit.conj() / len(unit)
    return NegativeSequence(
        impedance_pu.astype(np.complex64),
        *np.zeros((3, len(mv.parent)), np.complex64),
        *np.zeros((2, len(mv.connection_bus)), np.complex64),
    )


@inline_kernel
def solve_negative_sequence(
    mv: Forest, lv: Forest, phasors: Phasors, feeder: int, lv_flow: Flow, state: NegativeSequence
) -> None:
    """Update the feeder's part of `state` from the currents in its cells' first branches."""
    start, stop = mv.bus_start[feeder], mv.bus_start[feeder + 1]
    cells = range(mv.connection_start[feeder], mv.connection_start[feeder + 1])
    for bus in range(start, stop):
        state.current_pu[bus] = 0
    for cell in cells:
        current = 0j
        for phase in range(len(phasors)):
            current += phasors[phase] * lv_flow.current_pu[3 * lv.bus_start[cell] + phase]
        state.cell_current_pu[cell] = current * (lv.voltage_ratio[cell] / 3)
        state.current_pu[start + mv.connection_bus[cell]] += state.cell_current_pu[cell]
    for bus in range(stop - 1, start - 1, -1):
        if mv.parent[bus] >= 0:
            state.current_pu[start + mv.parent[bus]] += state.current_pu[bus]
    for bus in range(start, stop):
        state.path_impedance_pu[bus] = state.impedance_pu[bus]
        state.voltage_pu[bus] = state.impedance_pu[bus] * state.current_pu[bus]
        if mv.parent[bus] >= 0:
            state.path_impedance_pu[bus] += state.path_impedance_pu[start + mv.parent[bus]]
            state.voltage_pu[bus] += state.voltage_pu[start + mv.parent[bus]]
    for cell in cells:
        bus = start + mv.connection_bus[cell]
        own_pu = state.path_impedance_pu[bus] * state.cell_current_pu[cell]
        state.cell_source_pu[cell] = state.voltage_pu[bus] - own_pu


@inline_kernel
def add_negative_sequence_currents(
    mv: Forest, phasors: Phasors, feeder: int, state: NegativeSequence, mv_flow: Flow
) -> None:
    for bus in range(mv.bus_start[feeder], mv.bus_start[feeder + 1]):
        for phase in range(len(phasors)):
            rotation = phasors[phase].conjugate()
            mv_flow.current_pu[3 * bus + phase] += rotation * state.current_pu[bus]
