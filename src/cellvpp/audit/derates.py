"""The rating that a derate scales, derived from the documented rule and not from the planner's."""

from typing import Final

import numpy as np

from cellvpp.grid.model import UNRATED_VA, Forest, Grid
from cellvpp.numerics.arrays import Float64Array
from cellvpp.numerics.compiler import kernel

_MAX_SWITCH_DROP_PU: Final = 3e-4  # at the branch's rating


def compute_derate_ratings_va(grid: Grid) -> Float64Array:
    """Return the most that the ratings which each feeder's derate scales can carry, over P."""
    return np.array([_compute_feeder_rating_va(grid, each) for each in range(grid.feeder_count)])


def _compute_feeder_rating_va(grid: Grid, feeder: int) -> float:
    """Return the minimum cut. Unrated homes count with their devices, except behind a bottleneck.

    A bottleneck is a line that is rated no higher than all that is below it.
    """
    mv, buses = grid.mv, slice(*grid.mv.bus_start[feeder : feeder + 2])
    parents, ratings_va = mv.parent[buses], mv.rating_va[buses]
    is_busbar, is_outlet = (
        np.resize(numbers, len(mv.parent))[buses] > 0
        for numbers in (grid.substations.busbar, grid.substations.supply_busbar)
    )
    impedance_pu = np.hypot(mv.resistance_pu[buses], mv.reactance_pu[buses]).max(axis=(1, 2))
    is_switch = impedance_pu * ratings_va < _MAX_SWITCH_DROP_PU
    capacity_va = np.zeros((len(parents), 2))  # with unrated homes at their devices, and unlimited
    # A bus is direct if it reaches a cell without passing a busbar.
    has_cell, is_direct = np.zeros((2, len(parents)), np.bool_)
    for cell in range(*mv.connection_start[feeder : feeder + 2]):
        bus = mv.connection_bus[cell]
        used_fraction = _compute_used_fraction(grid.lv, cell)
        capacity_va[bus] += np.multiply(_compute_cell_ratings_va(grid, cell), used_fraction)
        has_cell[bus] = is_direct[bus] = True
    for bus in reversed(np.arange(len(parents))):
        is_direct[bus] &= not is_busbar[bus]
        if has_cell[bus] and ratings_va[bus] < UNRATED_VA:
            is_line = is_direct[bus] and not is_switch[bus]
            is_bottleneck = is_line and ratings_va[bus] <= capacity_va[bus, 1]
            capacity_va[bus] = np.minimum(
                ratings_va[bus], np.inf if is_bottleneck else capacity_va[bus]
            )
        if (parent := parents[bus]) >= 0:
            capacity_va[parent] += capacity_va[bus]
            has_cell[parent] |= has_cell[bus]
            is_direct[parent] |= is_direct[bus]
    return float(capacity_va[is_outlet.argmax(), 0])


def _compute_used_fraction(lv: Forest, cell: int) -> float:
    """Return the fraction of the P phases on which `cell` has a home."""
    phase_count = int(lv.resistance_pu.shape[1])
    mask = np.bitwise_or.reduce(lv.connection_phases[slice(*lv.connection_start[cell : cell + 2])])
    return min(int(mask).bit_count(), phase_count) / phase_count


def _compute_cell_ratings_va(grid: Grid, cell: int) -> tuple[float, float]:
    """Sum what each path's first rating can carry: unrated homes at their devices, or unlimited."""
    lv, homes, first_bus = grid.lv, grid.homes, grid.lv.bus_start[cell]
    carried_va = _compute_carried_va(grid.lv, cell)
    if lv.rating_va[first_bus] < UNRATED_VA:
        return float(carried_va[0]), float(carried_va[0])
    rated_buses, unrated_w = set(), 0.0
    for home in range(*lv.connection_start[cell : cell + 2]):
        device_w = homes.battery_w[home] + max(homes.solar_w[home], homes.ev_charger_w[home])
        bus, rated_bus = lv.connection_bus[home], None
        while bus >= 0:
            if lv.rating_va[first_bus + bus] < UNRATED_VA:
                rated_bus = bus
            bus = lv.parent[first_bus + bus]
        if rated_bus is None:
            unrated_w += device_w
        elif device_w:
            rated_buses.add(rated_bus)
    rated_va = float(carried_va[list(rated_buses)].sum())
    return rated_va + unrated_w / lv.resistance_pu.shape[1], np.inf if unrated_w else rated_va


@kernel
def _compute_carried_va(lv: Forest, cell: int) -> Float64Array:
    """Return the maximum flow of any one phase through each branch of `cell`."""
    first_bus, phase_count = lv.bus_start[cell], lv.resistance_pu.shape[1]
    carried_va = np.zeros((lv.bus_start[cell + 1] - first_bus, phase_count))
    for home in range(lv.connection_start[cell], lv.connection_start[cell + 1]):
        for phase in range(phase_count):
            if phase_count == 1 or lv.connection_phases[home] >> phase & 1:
                carried_va[lv.connection_bus[home], phase] = np.inf
    highest_va = np.zeros(len(carried_va))
    for bus in range(len(carried_va) - 1, -1, -1):
        parent, rating_va = lv.parent[first_bus + bus], lv.rating_va[first_bus + bus]
        for phase in range(phase_count):
            flow_va = carried_va[bus, phase]
            for row in range(len(lv.fixed_power) if lv.fixed_power.size else 0):
                flow_va = np.inf if lv.fixed_power[row, first_bus + bus, phase] else flow_va
            flow_va = min(flow_va, rating_va) if rating_va < UNRATED_VA else flow_va
            highest_va[bus] = max(highest_va[bus], flow_va)
            if parent >= 0:
                carried_va[parent, phase] += flow_va
    return highest_va
