import numpy as np
import pytest

from cellvpp.audit.binding import find_binding_elements
from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.fleet.shard import derive_network_limits


@pytest.mark.parametrize(
    ("side", "bus", "thermal_limits", "expected"),
    [
        ("mv", 0, True, "feeder rating"),
        ("lv", 0, True, "transformer rating"),
        ("lv", 1, True, "conductor to cell-0/bus-1"),
        ("lv", 1, False, "voltage at cell-0/bus-"),
    ],
)
def test_underrated_branch_binds_only_with_thermal_limits(side, bus, thermal_limits, expected):
    source = open_grid(GridSpec(homes=100, cells=1, feeders=1))
    grid = source.build(range(1))
    getattr(grid, side).rating_va[bus] = 1000
    limits = derive_network_limits(grid, Planning(thermal_limits=thermal_limits))
    export_w = np.full(100, 2000, np.float32)
    corner = Injections(export_w, 0 * export_w, limits.source_band_pu[1], (0.0, 1.0))
    solution = PowerFlow(grid).solve_feeders(corner, range(1))

    (element,) = find_binding_elements(grid, limits, solution, grid.get_bus_name)

    assert element.startswith(expected)
