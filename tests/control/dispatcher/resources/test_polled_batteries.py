"""Polled batteries share their resource's spare energy, and its offers count each of them."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.grid.spec import GridSpec
from cellvpp.market.endurance import RESERVE_TAPER_S
from cellvpp.protocol.messages import BlockOrder
from cellvpp.protocol.requests import GetCapacity, GetSchedule
from cellvpp.protocol.views import Capacity, ScheduleView
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.dispatcher.resources.support import (
    hold_targets,
    list_reports,
    measure_change_mw,
    set_schedule,
    start_cluster,
)
from tests.control.dispatcher.schedule.support import create_block
from tests.simulator.virtual.clusters import record_messages

SPARE_MWH = 0.001


def start_polled_cluster(battery_fraction, poll_interval_s, warm_up_s, **options):
    field = FieldSettings(
        polled_fraction=1.0,
        polled_battery_fraction=battery_fraction,
        poll_interval_s=poll_interval_s,
        battery_state_of_charge=0.5,
    )
    cluster = start_cluster(field=field, start_time="03:00", **options)
    cluster.run_for(warm_up_s)
    return cluster


def start_blocks(block_count):
    """Return the cluster and its reserve, which leaves less than the first block asks for."""
    cluster = start_polled_cluster(0.5, 300, 10, grid=GridSpec(homes=120, cells=2, feeders=2))
    reserve_mwh = cluster.send_request(GetCapacity(), Capacity).stored_mwh - SPARE_MWH
    blocks = [
        create_block(cluster, 300 * each, export_change_mw=0.2) for each in range(block_count)
    ]
    set_schedule(cluster, "default", *blocks, minimum_stored_mwh=reserve_mwh)
    return cluster, reserve_mwh


def test_direct_batteries_are_not_offered_the_energy_of_held_terms():
    cluster, reserve_mwh = start_blocks(1)
    cluster.run_for(42)

    capacity = cluster.send_request(GetCapacity(), Capacity)
    direct_mwh = capacity.bands[0].up_mw * RESERVE_TAPER_S / 3600
    held_mwh = list_reports(cluster, "default")[-1].capped_mw * (300 - 42) / 3600

    assert min(direct_mwh, held_mwh) > 0.05 * SPARE_MWH
    assert direct_mwh + held_mwh < capacity.stored_mwh - reserve_mwh


def test_edit_of_a_block_withholds_no_more_energy():
    offers_mw = []
    for is_edited in (False, True):
        cluster, reserve_mwh = start_blocks(1)
        cluster.run_for(38)
        (block,) = cluster.send_request(GetSchedule("default"), ScheduleView).blocks
        block = replace(block, export_change_mw=0.2 + 0.01 * is_edited)
        set_schedule(cluster, "default", block, minimum_stored_mwh=reserve_mwh)
        cluster.run_for(4)
        offers_mw.append(cluster.send_request(GetCapacity(), Capacity).bands[0].up_mw)
    assert offers_mw[1] == pytest.approx(offers_mw[0], rel=0.1)


def test_held_terms_do_not_discharge_below_the_reserve_of_their_block():
    cluster = start_polled_cluster(0.5, 300, 10, grid=GridSpec(homes=120, cells=2, feeders=2))
    reserve_mwh = cluster.send_request(GetCapacity(), Capacity).stored_mwh - SPARE_MWH
    block = create_block(cluster, 100, export_change_mw=0.2, minimum_stored_mwh=reserve_mwh)
    set_schedule(cluster, "default", block)
    hold_targets(cluster, 22, default=0.2)
    cluster.run_for(25)
    stored_mwh = cluster.send_request(GetCapacity(), Capacity).stored_mwh
    assert stored_mwh >= reserve_mwh or measure_change_mw(cluster, "default") < 1e-4


def test_next_block_is_not_offered_the_energy_of_the_running_one():
    cluster, _ = start_blocks(2)
    orders = record_messages(cluster, BlockOrder)
    cluster.run_for(20)
    first, second = orders[-1].parts
    assert 0 < second.battery_fraction < 0.8 * first.battery_fraction


def test_offer_of_each_feeder_is_that_of_its_own_batteries():
    names = [f"feeder-{index}" for index in range(1, 40)]
    cluster = start_polled_cluster(
        *(1.0, 20, 50),
        grid=GridSpec(homes=12_000, cells=80, feeders=40),
        resources={name: [index] for index, name in enumerate(names, start=1)},
    )
    capacities = [cluster.send_request(GetCapacity(0, name), Capacity) for name in names]
    rates = np.array([each.polled_up_mw / each.stored_mwh for each in capacities])
    assert rates == pytest.approx(np.median(rates), rel=0.25)
