import numpy as np

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.study.joining import join_feeder
from cellvpp.study.refinement import allocate_study
from checks.reference.balanced_ac import BalancedAcModel
from tests.envelopes.model_support import create_demand, create_planning
from tests.grid.support import build_whole_grid


def test_cells_of_one_feeder_are_safe_and_most_reach_the_lower_limit():
    grid = build_whole_grid(seed=1, homes=400, cells=8, feeders=1, size_skew=1.0)
    planning = create_planning(policy="max-total", thermal_limits=False)
    feeder = join_feeder(grid, 0)
    tree = feeder.forest
    source_pu = grid.source_voltage_pu[0] * tree.voltage_ratio[0]
    model = BalancedAcModel(
        tree.parent, tree.resistance_pu.ravel(), tree.reactance_pu.ravel(), source_pu
    )

    limits_w = allocate_study(grid, planning, create_demand(grid, 30_000)).limits_w

    high_pu, low_pu = (
        model.solve(np.bincount(tree.connection_bus, load_w, len(tree.parent)))[0]
        * feeder.voltage_ratio
        for load_w in (-limits_w[EXPORT], limits_w[IMPORT])
    )
    assert low_pu.min() >= 0.94 and high_pu.max() <= 1.10
    assert np.median(np.minimum.reduceat(low_pu, feeder.cell_roots)) < 0.942
