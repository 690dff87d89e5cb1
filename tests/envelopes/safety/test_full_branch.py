"""A cluster's limits beside a branch that load alone nearly fills, against an AC power flow."""

import numpy as np

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.ratings import compute_loadings
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import EXPORT, IMPORT
from checks.workloads.american_feeders import format_script
from tests.envelopes.safety.test_unread_power import read_homes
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


def test_full_transformer_leaves_the_export_of_other_phases(tmp_path):
    """Each cell has one MV phase, whose export lowers another."""
    (path := tmp_path / "feeder.dss").write_text(format_script("epri-ckt5"))
    grid = open_grid(prepare_grid(GridSpec(network=str(path)), Planning(), tmp_path)[0]).grid
    load_w, totals_w = np.full(grid.home_count, 1100), []
    for loading in (0.5, 1.2):
        rating_va = grid.lv.rating_va.copy()
        rating_va[0] *= measure_first_loading(grid, load_w) / loading
        tiers = Tiers(grid._replace(lv=grid.lv._replace(rating_va=rating_va)), Planning())
        readings, _ = read_homes(tiers, (0.0, 0.0), load_w)
        totals_w.append(plan_device_power_w(tiers, estimate_state(tiers, readings)).sum(axis=1))

    spare_w, full_w = totals_w
    assert full_w[EXPORT] > 0.75 * spare_w[EXPORT]  # expected import no longer offsets it
    assert full_w[IMPORT] < 0.5 * spare_w[IMPORT]
