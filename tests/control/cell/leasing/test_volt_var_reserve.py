"""What the reserve for volt-var absorption leaves to homes whose response may be enabled."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import converge_limits
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.rows import NO_POWER_W
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.volt_var import create_import_rows
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.simulator.field_events import CloudEdge
from cellvpp.simulator.field_settings import FieldSettings
from tests.envelopes.model_support import build_single_cell
from tests.envelopes.safety.test_voltage_band import estimate_load_state
from tests.grid.support import build_whole_grid
from tests.simulator.virtual.clusters import CELL_GROUP, start_cluster

RATING_W = 10_000


def plan_with_reserve(grid, need_w, rating_va):
    """Return the allocation with no reserve, and the rows that reserve for `rating_va`."""
    tiers, request_w = Tiers(grid, Planning(minimum_headroom_fraction=1)), 0 * need_w + RATING_W
    state = estimate_load_state(tiers, np.full(grid.home_count, 200))
    defaults_w = NO_POWER_W.repeat(grid.home_count, axis=1)
    allocation = converge_limits(tiers, state, Demand(need_w, request_w), defaults_w, request_w)
    return allocation, create_import_rows(allocation.rows, np.float32(rating_va), need_w)


@pytest.mark.parametrize(
    ("start_time", "events", "is_solar_running"),
    [
        ("01:00", [], False),
        ("12:00", [CloudEdge(at_s=0, solar_systems=24, ramp_s=0, irradiance=0.01)], True),
    ],
    ids=["night", "dark-cloud"],
)
def test_only_running_inverters_count(start_time, events, is_solar_running):
    cluster = start_cluster(*events, start_time=start_time, field=FieldSettings(volt_var=True))
    cluster.run_for(8)

    head = cluster.list_heads(CELL_GROUP)[-1]
    register = head.model.register
    expected_va = register.battery_w + register.solar_w * is_solar_running
    np.testing.assert_array_equal(head.envelopes.demand.running_va, expected_va)


def test_reserve_takes_import_from_idle_batteries_before_chargers():
    grid = build_single_cell([-1], [2e-6 + 2e-6j], [0, 0, 0, 0])
    grid = grid._replace(source_voltage_pu=np.float32([1.03]))
    need_w = np.int32([[0, 0, 0, 0], [RATING_W, 0, 0, 0]])
    allocation, import_rows = plan_with_reserve(grid, need_w, [RATING_W] * 4)

    limits_w = import_rows.reduce_limits(allocation.grant, [0 * need_w], allocation.limits_w)

    assert limits_w[IMPORT].sum() < 0.8 * allocation.limits_w[IMPORT].sum()
    assert limits_w[IMPORT, 0] == allocation.limits_w[IMPORT, 0] == RATING_W


def test_reserve_that_fills_a_weak_cell_leaves_import_to_other_cells():
    grid = build_whole_grid(seed=1, homes=30, cells=3, feeders=1)
    is_weak = np.arange(30) < grid.lv.connection_start[1]
    grid.lv.reactance_pu[: grid.lv.bus_start[1]] *= 12
    need_w = np.int32([0 * is_weak, 3000 * ~is_weak])
    allocation, import_rows = plan_with_reserve(grid, need_w, 5 * RATING_W * is_weak)
    assert import_rows.state.cells.voltage_room_pu[..., IMPORT].min() < 0
    held_w, grant = 0 * need_w, allocation.grant

    limits_w = import_rows.reduce_limits(grant, [held_w], np.int32([held_w[EXPORT], [3000] * 30]))
    limits_w = import_rows.limit_growth(grant, held_w, held_w, limits_w)

    assert limits_w[IMPORT, is_weak].max() < 10
    assert limits_w[IMPORT, ~is_weak].min() > 1400
