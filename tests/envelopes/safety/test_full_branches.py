"""Export on other phases lowers the voltage of a branch that load nearly fills."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT
from tests.envelopes.model_support import build_single_cell
from tests.envelopes.safety.test_voltage_band import (
    estimate_load_state,
    plan_device_power_w,
    solve_lv_voltages_pu,
)

RATING_VA = 15_000  # of one phase


def plan_export(load_w):
    """Return the export on the unloaded phases, and the loading without and with it."""
    grid = build_single_cell([-1], [1e-6 * (np.eye(3) + 1 + 0.5j)], [0, 0, 0], RATING_VA)
    grid.lv.connection_phases[:] = 1, 2, 4
    planning = Planning(minimum_headroom_fraction=1, reactive_power=False)
    tiers, loads_w = Tiers(grid, planning), np.array([load_w, 0, 0])
    export_w = plan_device_power_w(tiers, estimate_load_state(tiers, loads_w))[EXPORT] * [0, 1, 1]
    voltages_pu = [
        solve_lv_voltages_pu(grid, loads_w, export_w * mask)[0, 0]
        for mask in ([0, 0, 0], [0, 1, 0], [0, 0, 1], [0, 1, 1])
    ]
    loadings = load_w / planning.power_factor / RATING_VA / np.array(voltages_pu)
    return export_w.sum(), loadings[0], loadings[1:].max()


@pytest.mark.parametrize("load_w", [13_700, 13_750])
def test_export_does_not_overload_a_phase_that_load_nearly_fills(load_w):
    export_w, idle_loading, loading = plan_export(load_w)

    assert 0.99 < idle_loading < loading < 1
    assert export_w > 1000


@pytest.mark.parametrize("load_w", [13_000, 14_000], ids=["unfilled", "overloaded"])
def test_export_is_not_bounded_beside_a_phase_that_it_cannot_take_across_its_rating(load_w):
    assert plan_export(load_w)[0] > 29_000
