"""Open bugs of long intervals, commitments, large shares and figures for the console."""

from datetime import timedelta
from unittest.mock import patch

import numpy as np
import pytest

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.control.dispatcher import market
from cellvpp.grid.spec import GridSpec
from cellvpp.leases.terms import LeaseClass
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.entries import Plan
from cellvpp.protocol.requests import GetCapacity, ListIntervals
from cellvpp.protocol.settlement import SettlementPage
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_events import CloudEdge, CutCells, FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.dispatcher.resources import support as resources
from tests.control.dispatcher.schedule.support import (
    cancel_block,
    create_block,
    measure_power_mw,
    set_schedule,
)
from tests.control.model_change import support as model_changes
from tests.control.model_change.support import GRID, compile_change, get_model, start_change
from tests.known_issues import mark_known_issue


def start_cluster(*events, **tables):
    """Start without checkers, whose failures would count as the expected one."""
    return model_changes.start_cluster(*events, is_watched=False, **tables)


def get_capacity(cluster):
    return cluster.send_request(GetCapacity(), Capacity)


def start_long_interval_under_a_cloud():
    grid = GridSpec(homes=300, solar_systems=200, cells=6, feeders=2)
    cloud = CloudEdge(at_s=0, solar_systems=200, ramp_s=100, irradiance=0.5)
    timing = Timing(dispatch_interval_s=60, target_validity_s=180)
    cluster = start_cluster(cloud, grid=grid, timing=timing)
    set_schedule(cluster, create_block(cluster, 0, net_export_mw=0.2))
    return cluster


@mark_known_issue("long-interval-exhausts-revisions: a minute has only 15 corrections")
def test_net_export_follows_its_target_through_an_interval_of_a_minute():
    cluster = start_long_interval_under_a_cloud()

    cluster.run_for(58)

    assert measure_power_mw(cluster)[1] == pytest.approx(0.2, abs=0.02)


def test_corrections_last_until_the_end_of_an_interval_of_a_minute():
    cluster, powers_mw = start_long_interval_under_a_cloud(), []

    for _ in range(60):
        cluster.run_for(1)
        powers_mw.append(measure_power_mw(cluster)[1])

    assert min(powers_mw) > 0.14
    assert max(powers_mw[-6:]) == pytest.approx(0.2, abs=0.02)


def test_row_is_closed_50_seconds_after_its_end_with_an_interval_of_five_minutes():
    timing = Timing(dispatch_interval_s=300, target_validity_s=900)
    cluster = start_cluster(timing=timing, start_time="11:59:40")
    start = cluster.read_wall_clock()
    set_schedule(cluster, create_block(cluster, 0, 900, export_change_mw=-0.05))

    cluster.run_for(75)

    query = ListIntervals(since=start, until=start + timedelta(seconds=1))
    [row] = cluster.send_request(query, SettlementPage).intervals
    assert row.status != "pending"


def test_cancelled_block_ends_by_committed_until_after_the_polled_lease_was_shortened():
    margins = {"settle_s": 2, "clock_allowance_s": 0}
    timing = Timing(polled=LeaseClass(lease_s=120, renewal_s=60, **margins))
    field = FieldSettings(
        polled_battery_fraction=0.8, poll_interval_s=60, battery_state_of_charge=0.6
    )
    cluster = start_cluster(timing=timing, field=field, start_time="03:00")
    set_schedule(cluster, create_block(cluster, 0, 3600, export_change_mw=0.06))
    cluster.run_for(65)
    shorter_timing = {"polled": {"lease_s": 12, "renewal_s": 5, **margins}}
    start_change(cluster, compile_change(cluster, timing=shorter_timing), activation="at_once")
    cluster.wait_until(lambda: get_model(cluster).change.stage == "active")

    committed_until = cancel_block(cluster).committed_until
    cluster.run_for((committed_until - cluster.read_wall_clock()).total_seconds() + 2)

    assert measure_power_mw(cluster)[0] == pytest.approx(0, abs=0.002)


def test_plan_keeps_a_share_of_2300_mw():
    cluster, share_w = start_cluster(), np.array([-2_300_000_000, 0])
    whole_market = cluster.list_heads(DISPATCHER_GROUP)[-1]._whole_market

    with patch.object(market, "clear_offers", return_value=share_w):
        plan = whole_market.create_plan(1, cluster.create_target(-2300))

    logged = create_decoder(Plan).decode(ENCODER.encode(plan))
    assert logged.share_w.tolist() == share_w.tolist()


def test_long_interval_gets_a_measured_final_value_and_a_final_row():
    timing = Timing(dispatch_interval_s=300, target_validity_s=900)
    cluster = start_cluster(timing=timing, start_time="11:59:40")
    start = cluster.read_wall_clock() + timedelta(seconds=60)
    set_schedule(cluster, create_block(cluster, 0, 900, export_change_mw=-0.05))

    cluster.run_for(370)

    query = ListIntervals(since=start, until=start + timedelta(seconds=1))
    [row] = cluster.send_request(query, SettlementPage).intervals
    assert (row.status, row.report_count, row.unmeasured_report_count) == ("final", 1, 0)
    assert row.final_mwh == pytest.approx(-0.05 / 12, rel=0.03)


@mark_known_issue("C7: homes of a cell without a grant do not count as lapsed")
def test_online_homes_of_cells_that_are_cut_from_their_feeder_count_as_lapsed():
    cluster = start_cluster()
    cluster.feeder_links.set_cuts([CutCells(at_s=0, cells=2, link="feeder")])

    cluster.run_for(70)

    capacity = get_capacity(cluster)
    assert capacity.lapsed_home_count == capacity.home_count - capacity.leased_home_count > 0


@mark_known_issue("C11: a plan without offers has exhaustion_s null, which means 2 hours or more")
def test_target_without_any_offer_is_not_held_for_two_hours():
    cluster = start_cluster(FieldLink(at_s=0, cells=GRID.cells, offline=1))
    cluster.run_for(20)

    assert cluster.post_target(0.05).exhaustion_s is not None


@mark_known_issue(
    "C11: exhaustion_s is interpolated between 0 and 300 s, without the reserve's taper"
)
def test_exhaustion_time_under_a_reserve_is_near_the_true_time():
    cluster = start_cluster(start_time="22:00:00")
    capacity = get_capacity(cluster)
    target_mw = capacity.up_mw / 4
    reserve_mwh = capacity.stored_mwh - 60 * target_mw / 3600
    resources.set_schedule(cluster, "default", minimum_stored_mwh=reserve_mwh)
    cluster.run_for(4)
    exhaustion_s, held_s = cluster.post_target(target_mw).exhaustion_s, 0

    while held_s < 120 and cluster.post_target(target_mw).delivered_mw > 0.95 * target_mw:
        cluster.run_for(4)
        held_s += 4

    assert exhaustion_s == pytest.approx(held_s, rel=0.5)
