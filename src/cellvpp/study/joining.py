"""One feeder and all its cells as a single tree, for AC power flow."""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import PHASORS, Float64Array, Int32Array
from cellvpp.envelopes.safety.network import get_connection_buses
from cellvpp.grid.model import FIXED_ROW_COUNT, Forest, Grid, accumulate_starts


class JoinedFeeder(NamedTuple):
    forest: Forest  # one tree on the MV base: the MV buses, then each cell's LV buses
    voltage_ratio: Float64Array  # (buses,) a voltage on the bus's own base over that on the MV base
    cell_roots: Int32Array  # (cells,) the first bus of each
    cells: range
    homes: slice


def join_feeder(grid: Grid, feeder: int) -> JoinedFeeder:
    mv, lv = grid.mv, grid.lv
    cells = range(*mv.connection_start[feeder : feeder + 2])
    homes = slice(*lv.connection_start[[cells.start, cells.stop]])
    lv_start = lv.bus_start[cells.start : cells.stop + 1]
    mv_buses, lv_buses = slice(*mv.bus_start[feeder : feeder + 2]), slice(*lv_start[[0, -1]])
    mv_count, phase_count, _ = mv.resistance_pu[mv_buses].shape
    offset, bus_counts = mv_count - lv_start[0], np.diff(lv_start)
    roots = offset + lv_start[:-1]
    parent = np.r_[mv.parent[mv_buses], lv.parent[lv_buses] + roots.repeat(bus_counts)]
    parent[roots] = mv.connection_bus[cells]
    ratio = np.r_[np.ones(mv_count), lv.voltage_ratio[cells].repeat(bus_counts)]
    parts = ((mv, mv_buses), (lv, lv_buses))
    impedance_pu = np.concatenate(
        [forest.resistance_pu[buses] + 1j * forest.reactance_pu[buses] for forest, buses in parts]
    ) / (ratio[:, None, None] ** 2)
    # Each cell's first branch already has the feeder's impedance to the other two sequences.
    phasors = PHASORS[:phase_count]
    impedance_pu[:mv_count] @= np.outer(phasors, phasors.conj()) / phase_count
    fixed_power = np.zeros((FIXED_ROW_COUNT, len(parent), phase_count), np.float32)
    for (forest, buses), power in zip(parts, np.split(fixed_power, [mv_count], 1), strict=True):
        if forest.fixed_power.size:
            power[:] = forest.fixed_power[:, buses]
    joined = Forest(
        bus_start=accumulate_starts([len(parent)]),
        parent=parent,
        resistance_pu=impedance_pu.real,
        reactance_pu=impedance_pu.imag,
        rating_va=np.r_[mv.rating_va[mv_buses], lv.rating_va[lv_buses]],
        voltage_ratio=mv.voltage_ratio[feeder : feeder + 1],
        connection_start=accumulate_starts([homes.stop - homes.start]),
        connection_bus=offset + get_connection_buses(lv)[homes],
        connection_phases=lv.connection_phases[homes],
        fixed_power=fixed_power,
    )
    return JoinedFeeder(joined, ratio, roots, cells, homes)
