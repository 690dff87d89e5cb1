"""Names the element of each cell that is nearest to its limit in a solved power flow."""

from collections.abc import Callable
from itertools import pairwise

import numpy as np

from cellvpp.arrays import Float32Array
from cellvpp.audit.power_flow import Flow, Solution
from cellvpp.audit.voltage import NetworkLimits
from cellvpp.grid.model import Forest, Grid


def find_binding_elements(
    grid: Grid, limits: NetworkLimits, solution: Solution, get_bus_name: Callable[[int, int], str]
) -> list[str]:
    """Compare utilisations: current over rating, and voltage as a share of the permitted range."""
    voltage_pu = np.abs(solution.lv.voltage_pu).reshape(len(grid.lv.parent), -1).max(axis=1)
    voltage_use = (voltage_pu - limits.voltage_min_pu) / (
        limits.voltage_max_pu - limits.voltage_min_pu
    )
    branch_use = _compute_loading(grid.lv, solution.lv) * limits.thermal_limits
    mv_use = _compute_loading(grid.mv, solution.mv) * limits.thermal_limits
    feeder_use = np.repeat(
        np.maximum.reduceat(mv_use, grid.mv.bus_start[:-1]), np.diff(grid.mv.connection_start)
    )
    elements = []
    for cell, (start, stop) in enumerate(pairwise(grid.lv.bus_start)):
        bus, branch = int(voltage_use[start:stop].argmax()), int(branch_use[start:stop].argmax())
        if feeder_use[cell] > max(voltage_use[start + bus], branch_use[start + branch]):
            elements.append("feeder rating")
        elif voltage_use[start + bus] >= branch_use[start + branch]:
            elements.append(f"voltage at {get_bus_name(grid.first_cell + cell, bus)}")
        elif branch == 0:
            elements.append("transformer rating")
        else:
            elements.append(f"conductor to {get_bus_name(grid.first_cell + cell, branch)}")
    return elements


def _compute_loading(forest: Forest, flow: Flow) -> Float32Array:
    current_pu: Float32Array = np.abs(flow.current_pu).reshape(len(forest.parent), -1).max(axis=1)
    return current_pu / forest.rating_va
