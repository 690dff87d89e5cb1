"""Names the element of each cell that is nearest to its limit in a solved power flow."""

from collections.abc import Callable
from itertools import pairwise

import numpy as np

from cellvpp.audit.power_flow import MINIMUM, Solution
from cellvpp.audit.sweeps import Flow
from cellvpp.audit.voltage import NetworkLimits
from cellvpp.grid.model import Forest, Grid
from cellvpp.numerics.arrays import Float32Array


def find_binding_elements(
    grid: Grid, limits: NetworkLimits, solution: Solution, get_bus_name: Callable[[int, int], str]
) -> list[str]:
    """Compare utilisations: power over rating, and voltage rise over the permitted rise."""
    voltage_pu = np.abs(solution.lv.voltage_pu).reshape(len(grid.lv.parent), -1).max(axis=1)
    cell_counts = np.diff(grid.mv.connection_start)
    terminal_pu = np.repeat(limits.source_band_pu[MINIMUM] * grid.mv.voltage_ratio, cell_counts)
    no_load_pu = np.repeat(terminal_pu * grid.lv.voltage_ratio, np.diff(grid.lv.bus_start))
    voltage_use = (voltage_pu - no_load_pu) / (limits.normal.max_pu - no_load_pu).clip(min=1e-6)
    branch_use = _compute_loading(grid.lv, solution.lv) * limits.thermal_limits
    mv_use = _compute_loading(grid.mv, solution.mv) * limits.thermal_limits
    feeder_use = np.repeat(np.maximum.reduceat(mv_use, grid.mv.bus_start[:-1]), cell_counts)
    elements = []
    for cell, (start, stop) in enumerate(pairwise(grid.lv.bus_start)):
        bus, branch = int(voltage_use[start:stop].argmax()), int(branch_use[start:stop].argmax())
        if feeder_use[cell] > max(voltage_use[start + bus], branch_use[start + branch]):
            elements.append("feeder rating")
        elif voltage_use[start + bus] >= branch_use[start + branch]:
            elements.append(f"voltage at {get_bus_name(cell, bus)}")
        elif branch == 0:
            elements.append("transformer rating")
        else:
            elements.append(f"conductor to {get_bus_name(cell, branch)}")
    return elements


def _compute_loading(forest: Forest, flow: Flow) -> Float32Array:
    power_va = np.abs(flow.voltage_pu * flow.current_pu).reshape(len(forest.parent), -1)
    loading: Float32Array = power_va.max(axis=1) / forest.rating_va
    return loading
