import numpy as np

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.worst_case import iterate_corners
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.fleet.shard import derive_network_limits
from tests.audit.three_phase import convert_to_three_phase


def test_mixed_corners_are_worse_than_all_export_and_bound_random_points():
    generator = np.random.default_rng(3)
    balanced = open_grid(GridSpec(homes=90, cells=1, feeders=1)).build(range(1))
    grid = convert_to_three_phase(balanced, np.resize(np.uint8([1, 2, 4]), 90))
    limits, held_w = derive_network_limits(grid, Planning()), np.full((2, 90), 2000, np.int16)

    def solve_extremes(injections):
        return PowerFlow(grid).solve_feeders(injections, range(1)).extremes_pu

    corners_pu = np.array([solve_extremes(item) for item in iterate_corners(grid, limits, held_w)])

    assert corners_pu.max() > corners_pu[:2].max() + 0.01
    assert corners_pu.min() < corners_pu[:2].min() - 0.01
    for _ in range(20):
        active_w = np.float32(np.where(generator.random(90) < 0.5, held_w[EXPORT], -held_w[IMPORT]))
        point_pu = solve_extremes(
            Injections(active_w, 0 * active_w, grid.source_voltage_pu, (0.0, 0.0))
        )
        assert corners_pu.min() < point_pu.min() < point_pu.max() < corners_pu.max()
