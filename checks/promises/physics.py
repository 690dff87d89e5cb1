"""AC power flow with one or three phases. Only the network's arrays come from cellvpp."""

import numba
import numpy as np

from cellvpp.grid.model import Forest, Grid

ITERATION_COUNT = 6


def solve_voltages(
    grid: Grid, cell_buses: np.ndarray, home_export_va: np.ndarray, source_offset_pu: float
) -> np.ndarray:
    """Return the (buses, phases) voltage magnitudes, MV then LV, by backward-forward sweeps.

    `cell_buses` has the MV bus of each cell, and `home_export_va` the shape (homes,).
    """
    mv, lv = grid.mv, grid.lv
    is_connected = find_home_phases(grid)
    rotations = np.exp(-2j * np.pi / 3 * np.arange(is_connected.shape[1]))
    source_pu = np.outer(grid.source_voltage_pu + source_offset_pu, rotations)
    lv_pu = np.tile(rotations, (len(lv.parent), 1))
    lv_export_va = np.zeros_like(lv_pu)
    phase_export_va = is_connected * (home_export_va / is_connected.sum(axis=1) + 0j)[:, None]
    for phase_va, export_va in zip(lv_export_va.T, phase_export_va.T, strict=True):
        np.add.at(phase_va, locate_connections(lv), export_va)
    for _ in range(ITERATION_COUNT):
        lv_current = np.conj(lv_export_va / lv_pu)
        mv_current = np.zeros((len(mv.parent), len(rotations)), complex)
        np.add.at(mv_current, cell_buses, _accumulate_currents(lv, lv_current))
        _accumulate_currents(mv, mv_current)
        mv_pu = _propagate_voltages(mv, mv_current, source_pu)
        lv_pu = _propagate_voltages(lv, lv_current, mv_pu[cell_buses])
    return np.abs(np.concatenate([mv_pu, lv_pu]))


def find_home_phases(grid: Grid) -> np.ndarray:
    """Return whether each home is connected to each phase, with the shape (homes, phases)."""
    if grid.lv.resistance_pu.shape[1] == 1:
        return np.ones((grid.home_count, 1), bool)
    return grid.lv.connection_phases[:, None] & (1, 2, 4) > 0


def locate_connections(forest: Forest) -> np.ndarray:
    first_buses = np.repeat(forest.bus_start[:-1], np.diff(forest.connection_start))
    return first_buses + forest.connection_bus


@numba.njit
def _accumulate_currents(forest: Forest, current: np.ndarray) -> np.ndarray:
    """Turn bus injections into branch currents in place, and return each source's current."""
    source_current = np.zeros((len(forest.voltage_ratio), current.shape[1]), np.complex128)
    for tree in range(len(source_current)):
        start = forest.bus_start[tree]
        for bus in range(forest.bus_start[tree + 1] - 1, start - 1, -1):
            for phase in range(current.shape[1]):
                if forest.parent[bus] < 0:
                    source_current[tree, phase] += current[bus, phase] * forest.voltage_ratio[tree]
                else:
                    current[start + forest.parent[bus], phase] += current[bus, phase]
    return source_current


@numba.njit
def _propagate_voltages(forest: Forest, current: np.ndarray, source_pu: np.ndarray) -> np.ndarray:
    voltage_pu = np.empty_like(current)
    for tree in range(len(source_pu)):
        start = forest.bus_start[tree]
        for bus in range(start, forest.bus_start[tree + 1]):
            for phase in range(current.shape[1]):
                if forest.parent[bus] < 0:
                    total_pu = source_pu[tree, phase] * forest.voltage_ratio[tree]
                else:
                    total_pu = voltage_pu[start + forest.parent[bus], phase]
                for other in range(current.shape[1]):
                    index = bus, phase, other
                    impedance_pu = complex(forest.resistance_pu[index], forest.reactance_pu[index])
                    total_pu += impedance_pu * current[bus, other]
                voltage_pu[bus, phase] = total_pu
    return voltage_pu
