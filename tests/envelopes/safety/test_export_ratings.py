"""The current of an LV branch that exports while other homes lower its voltage."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import converge_limits
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.rows import NO_POWER_W
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.model import Homes
from tests.envelopes.model_support import build_single_cell
from tests.envelopes.safety.test_voltage_band import estimate_load_state, solve_lv_voltages_pu

SPUR_VA = 50_000


@pytest.mark.parametrize(("load_w", "charger_w"), [(0, 0), (1000, 7400), (4000, 0)])
def test_spur_exports_at_most_its_rated_current(load_w, charger_w):
    is_spur = np.arange(69) < 9
    grid = build_single_cell([-1, 0, 1], [2e-8 + 8e-8j, 2.1e-7 + 1e-7j, 1e-7], 1 + is_spur)
    grid.lv.rating_va[2], grid.lv.voltage_ratio[0] = SPUR_VA, 1.07
    rating_w = np.int32([10_000 * is_spur, charger_w * ~is_spur])
    grid = grid._replace(homes=Homes(rating_w[0], 0 * rating_w[0], 0 * rating_w[0], rating_w[1]))
    tiers, load_w = Tiers(grid, Planning(minimum_headroom_fraction=1)), load_w * ~is_spur
    state, defaults_w = estimate_load_state(tiers, load_w), NO_POWER_W.repeat(69, axis=1)

    allocation = converge_limits(tiers, state, Demand(rating_w, rating_w), defaults_w, rating_w)

    export_w, import_w = allocation.rows.reach.compute_power_w(allocation.limits_w)
    voltage_pu = solve_lv_voltages_pu(grid, load_w, export_w - import_w)[2].min()
    assert 0.95 < export_w.sum() / voltage_pu / SPUR_VA <= 1
