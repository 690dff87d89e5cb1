"""Rounds on three phases, while a box row is exceeded by limits that polled homes still hold."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.cell.leasing.plant import CELL_GROUP, Plant

GRID = GridSpec(homes=400, cells=2, feeders=1, phases=3)
POLL_INTERVAL_S = 100


@pytest.fixture
def plant():
    field = FieldSettings(polled_fraction=0.8, poll_interval_s=POLL_INTERVAL_S)
    planning = Planning(minimum_headroom_fraction=1.0, thermal_limits=False)
    return Plant(3, GRID, field=field, planning=planning)


def get_loop(plant):
    return plant.cluster.list_heads(CELL_GROUP)[-1].envelopes


def sum_export_w(limits_w, is_selected):
    return limits_w[EXPORT, is_selected].clip(0).sum()


def test_direct_homes_make_room_even_if_only_a_corner_is_exceeded(plant):
    is_direct = plant.shard.homes.polled.is_direct
    plant.cluster.run_for(2 * POLL_INTERVAL_S)
    previous_w = plant.get_limits_w()
    plant.network.source_step_pu += 0.006

    assert plant.run_for(20) == 0

    planned_w = get_loop(plant).planner.desired_w
    assert sum_export_w(planned_w, ~is_direct) < 0.97 * sum_export_w(previous_w, ~is_direct)
    expected_w = sum_export_w(np.minimum(planned_w, previous_w), is_direct)
    assert sum_export_w(plant.get_limits_w(), is_direct) < 0.5 * expected_w


def test_direct_homes_end_a_true_overvoltage_before_polled_homes_fetch(plant):
    plant.cluster.run_for(2 * POLL_INTERVAL_S)
    plant.step_source_to(1.104)

    assert 0 < plant.run_for(20) <= 12


def test_growth_that_polled_homes_have_not_fetched_is_withdrawn(plant):
    plant.network.source_step_pu += 0.03
    plant.cluster.run_for(2 * POLL_INTERVAL_S)
    plant.network.source_step_pu -= 0.03
    plant.cluster.run_for(60)
    previous_w = plant.get_limits_w()
    plant.network.source_step_pu += 0.03
    plant.cluster.run_for(16)

    is_polled = plant.shard.homes.polled.is_polled
    growth_w = get_loop(plant).issuer.ledger.limits - np.maximum(previous_w, plant.get_limits_w())
    assert sum_export_w(growth_w, is_polled) == 0


def test_growth_is_charged_only_to_polled_homes_that_will_soon_fetch_it(plant):
    is_polled, loop = plant.shard.homes.polled.is_polled, get_loop(plant)
    plant.network.source_step_pu += 0.03
    plant.cluster.run_for(3 * POLL_INTERVAL_S)
    plant.network.source_step_pu -= 0.03
    previous_w = plant.get_limits_w()

    plant.cluster.run_for(60)

    planned_w, issued_w = (
        sum_export_w(limits_w - plant.get_limits_w(), is_polled)
        for limits_w in (loop.planner.desired_w, loop.issuer.ledger.limits)
    )
    assert 0 < issued_w < 0.5 * planned_w
    plant.cluster.run_for(POLL_INTERVAL_S)
    planned_w, held_w = (
        sum_export_w(limits_w - previous_w, is_polled)
        for limits_w in (loop.planner.desired_w, plant.get_limits_w())
    )
    assert held_w > 0.9 * planned_w
