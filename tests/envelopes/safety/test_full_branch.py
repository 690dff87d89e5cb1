"""A cluster's limits beside a branch that load alone nearly fills, against an AC power flow."""

import numpy as np

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.ratings import compute_loadings
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import IMPORT
from tests.envelopes.safety.test_voltage_band import (
    REACTIVE_RATIO,
    estimate_load_state,
    plan_device_power_w,
)
from tests.grid.support import build_whole_grid


def measure_first_loading(grid, load_w, import_w=0):
    powers = np.float32([-load_w - import_w, -REACTIVE_RATIO * load_w])
    injections = Injections(*powers, grid.source_voltage_pu, (0.0, 0.0))
    solution = PowerFlow(grid, 1e-6).solve_feeders(injections, range(1))
    return compute_loadings(grid, solution, range(1))[0][:, 0].max()


def test_import_in_other_cells_keeps_a_nearly_full_transformer_within_its_rating():
    grid, load_w = build_whole_grid(seed=1, homes=90, cells=3, feeders=1), np.full(90, 1100)
    rating_va = grid.lv.rating_va.copy()
    rating_va[0] *= measure_first_loading(grid, load_w) / 0.999
    grid = grid._replace(lv=grid.lv._replace(rating_va=rating_va))
    tiers = Tiers(grid, Planning())

    import_w = plan_device_power_w(tiers, estimate_load_state(tiers, load_w))[IMPORT]

    assert measure_first_loading(grid, load_w, import_w) <= 1
