"""Balanced AC power flow. Only the network's arrays come from cellvpp."""

import numba
import numpy as np

from cellvpp.grid.model import Forest, Grid

ITERATION_COUNT = 6


def solve_voltages(grid: Grid, home_export_va: np.ndarray, source_offset_pu: float) -> np.ndarray:
    """Return the voltage magnitude of every MV and LV bus, by backward-forward sweeps."""
    mv, lv = grid.mv, grid.lv
    cell_buses, home_buses = _locate_connections(mv), _locate_connections(lv)
    source_pu = (grid.source_voltage_pu + source_offset_pu).astype(complex)
    lv_export_va = np.zeros(len(lv.parent), complex)
    np.add.at(lv_export_va, home_buses, home_export_va.astype(complex))
    lv_pu = np.ones(len(lv.parent), complex)
    for _ in range(ITERATION_COUNT):
        lv_current = np.conj(lv_export_va / lv_pu)
        mv_current = np.zeros(len(mv.parent), complex)
        np.add.at(mv_current, cell_buses, _accumulate_currents(lv, lv_current))
        _accumulate_currents(mv, mv_current)
        mv_pu = _propagate_voltages(mv, mv_current, source_pu)
        lv_pu = _propagate_voltages(lv, lv_current, mv_pu[cell_buses])
    return np.abs(np.concatenate([mv_pu, lv_pu]))


def _locate_connections(forest: Forest) -> np.ndarray:
    first_buses = np.repeat(forest.bus_start[:-1], np.diff(forest.connection_start))
    return first_buses + forest.connection_bus


@numba.njit
def _accumulate_currents(forest: Forest, current: np.ndarray) -> np.ndarray:
    """Turn bus injections into branch currents in place, and return each source's current."""
    source_current = np.zeros(len(forest.voltage_ratio), np.complex128)
    for tree in range(len(source_current)):
        start = forest.bus_start[tree]
        for bus in range(forest.bus_start[tree + 1] - 1, start - 1, -1):
            if forest.parent[bus] < 0:
                source_current[tree] += current[bus] * forest.voltage_ratio[tree]
            else:
                current[start + forest.parent[bus]] += current[bus]
    return source_current


@numba.njit
def _propagate_voltages(forest: Forest, current: np.ndarray, source_pu: np.ndarray) -> np.ndarray:
    voltage_pu = np.empty_like(current)
    for tree in range(len(source_pu)):
        start, no_load_pu = forest.bus_start[tree], source_pu[tree] * forest.voltage_ratio[tree]
        for bus in range(start, forest.bus_start[tree + 1]):
            parent = forest.parent[bus]
            impedance_pu = complex(forest.resistance_pu[bus, 0, 0], forest.reactance_pu[bus, 0, 0])
            parent_pu = no_load_pu if parent < 0 else voltage_pu[start + parent]
            voltage_pu[bus] = parent_pu + impedance_pu * current[bus]
    return voltage_pu
