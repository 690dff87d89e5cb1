"""The feeder phase of each cell's phase."""

from typing import Final

import numpy as np

from cellvpp.grid.model import Forest, Grid
from cellvpp.numerics.arrays import PHASORS, BoolArray, ComplexArray, Int64Array

_ANGLE_TOLERANCE: Final = 0.01  # radians


def assign_port_phases(grid: Grid) -> tuple[Int64Array, BoolArray]:
    """Return each port's feeder phase, (cells, P), and the trees in which some port has none.

    A phase at the angle a exchanges negative sequence at 2a, so both halves of a centre-tapped
    winding are one phase. Angles count from the MV bus of a tree's first cell, turned to fit that
    cell's first home. Transformers that are 30 degrees apart make a tree mixed.
    """
    lv, cell_start, phase_count = grid.lv, grid.mv.connection_start, grid.lv.resistance_pu.shape[1]
    squares = _square_phasors(grid) / compute_port_turns(grid).repeat(np.diff(cell_start))[:, None]
    distances, is_used = abs(squares[..., None] - PHASORS**2), _mark_used_phases(lv)
    is_between = (is_used & (distances.min(axis=2) > _ANGLE_TOLERANCE)).any(axis=1)
    is_mixed = np.logical_or.reduceat(is_between, cell_start[:-1])
    return distances.argmin(axis=2)[:, :phase_count], is_mixed


def compute_port_turns(grid: Grid) -> ComplexArray:
    """Return each tree's ratio of a port's squared true phasor to that of its feeder phase."""
    cells = grid.mv.connection_start[:-1]
    buses = grid.mv.bus_start[:-1] + grid.mv.connection_bus[cells]
    bus_shift_deg = np.resize(grid.grounding.bus_shift_a_deg, len(grid.mv.parent))[buses]
    bus_turns = np.exp(2j * np.radians(bus_shift_deg))
    first = _square_phasors(grid)[cells, _mark_used_phases(grid.lv)[cells].argmax(axis=1)]
    return np.asarray(bus_turns * np.exp(1j * np.angle((first / bus_turns) ** 3) / 3))


def count_used_ports(grid: Grid) -> Int64Array:
    """Return how many of each cell's phases with a home are on each feeder phase, (P, cells)."""
    if grid.lv.resistance_pu.shape[1] == 1:
        return np.ones((1, grid.cell_count), np.int64)
    port_phases, _ = assign_port_phases(grid)
    is_on_phase = port_phases == np.arange(3)[:, None, None]
    return np.asarray((is_on_phase & _mark_used_phases(grid.lv)).sum(axis=2))


def _square_phasors(grid: Grid) -> ComplexArray:
    """Return the square of each port's true unit phasor, of shape (cells, 3)."""
    shifts_deg = np.transpose(
        [np.resize(s, grid.cell_count) for s in grid.supplies.get_shifts_deg()]
    )
    is_polyphase = grid.lv.resistance_pu.shape[1] > 1
    return np.asarray((PHASORS * np.exp(1j * np.radians(shifts_deg * is_polyphase))) ** 2)


def _mark_used_phases(lv: Forest) -> BoolArray:
    masks = np.bitwise_or.reduceat(lv.connection_phases, lv.connection_start[:-1])
    return np.asarray(masks[:, None] >> np.arange(3) & 1 > 0)
