"""Voltage sensitivity matrices, for export. The control system never builds them."""

from typing import NamedTuple

import numpy as np

from cellvpp.grid.model import Forest
from cellvpp.grid.stored import StoredGrid
from cellvpp.numerics.arrays import PHASORS, Float64Array


class Sensitivities(NamedTuple):
    """The voltage rise at each bus of one cell per export at each of its connection points."""

    buses: list[str]
    connection_points: list[str]
    voltage_pu_per_kw: Float64Array  # (buses, phases, connection points)


def compute_sensitivities(source: StoredGrid, cell: int, source_voltage_pu: float) -> Sensitivities:
    """Linearise one cell at no load and unity power factor, with its path through the feeder."""
    mv, lv = source.grid.mv, source.grid.lv
    feeder = find_feeder(source, cell)
    connection = cell - mv.connection_start[feeder]
    terminal_pu = _sum_shared_resistance(mv, feeder)[mv.connection_bus[cell], :, connection].mean()
    ratio = lv.voltage_ratio[cell]
    rise_pu = (_sum_shared_resistance(lv, cell) / ratio + terminal_pu * ratio) / source_voltage_pu
    return Sensitivities(
        buses=source.names.lv_buses[slice(*lv.bus_start[cell : cell + 2])].tolist(),
        connection_points=source.names.homes[slice(*lv.connection_start[cell : cell + 2])].tolist(),
        voltage_pu_per_kw=1000 * rise_pu,
    )


def find_feeder(source: StoredGrid, cell: int) -> int:
    return int(np.searchsorted(source.layout.cell_start, cell, side="right")) - 1


def _sum_shared_resistance(forest: Forest, tree: int) -> Float64Array:
    """Return Re(Z[p, q] * a[q] / a[p]), summed over the path that a bus and a connection share.

    `a` holds the unit phasors, and q is averaged over the connection's phases. The result has
    shape (buses, phases, connections).
    """
    buses = slice(*forest.bus_start[tree : tree + 2])
    connections = slice(*forest.connection_start[tree : tree + 2])
    parent, phase_count = forest.parent[buses], forest.resistance_pu.shape[1]
    phasors = PHASORS[:phase_count]
    impedance_pu = forest.resistance_pu[buses] + 1j * forest.reactance_pu[buses]
    is_on_phase = forest.connection_phases[connections] >> np.arange(phase_count)[:, None] & 1
    is_below = forest.connection_bus[connections] == np.arange(len(parent))[:, None]
    for bus in reversed(range(1, len(parent))):
        is_below[parent[bus]] |= is_below[bus]
    rotated_pu = (impedance_pu * phasors / phasors[:, None]).real
    shared_pu: Float64Array = (
        rotated_pu @ (is_on_phase / is_on_phase.sum(axis=0)) * is_below[:, None]
    )
    for bus in range(1, len(parent)):
        shared_pu[bus] += shared_pu[parent[bus]]
    return shared_pu
