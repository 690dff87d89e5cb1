"""Each resource follows its own target, whatever happens to the others."""

import pytest
from msgspec.structs import replace

from cellvpp.control.dispatcher import plan_starter
from cellvpp.control.dispatcher.sequencer import MAX_QUEUED_TARGETS
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.protocol.messages import Outcome, Summary
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import Capacity, Report
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.meters import Meters
from tests.control.dispatcher.resources.support import (
    hold_targets,
    list_reports,
    measure_change_mw,
    post_targets,
    set_schedule,
    start_cluster,
)
from tests.control.dispatcher.schedule.support import create_block
from tests.simulator.virtual.clusters import hold_packets

SPLIT = {"north": [0, 3]}  # each shard has both resources


def check_targets(cluster, reports, tolerance_mw=0.004):
    for name, report in reports.items():
        true_mw = measure_change_mw(cluster, name)
        assert report.resource == name
        assert true_mw == pytest.approx(report.target_mw, abs=tolerance_mw)
        assert report.expected_range_mw[0] <= true_mw <= report.expected_range_mw[1]


@pytest.mark.parametrize("gap_s", [0.0, 1.3])
def test_resources_in_one_shard_hold_opposite_targets(gap_s):
    cluster = start_cluster(resources=SPLIT)
    reports = hold_targets(cluster, 3, gap_s, north=0.08, default=-0.3)
    check_targets(cluster, reports)
    assert max(each.shortfall_mw for each in reports.values()) < 0.001
    cluster.run_for(10)
    stored = {name: list_reports(cluster, name) for name in reports}
    assert sorted(each.sequence for own in stored.values() for each in own) == [1, 2, 3, 4, 5, 6]
    for own in stored.values():
        assert [each.metered_mw for each in own] == pytest.approx([own[0].target_mw] * 3, abs=0.004)
        assert [each.metered_home_fraction for each in own] == [1, 1, 1]
        for report in own:
            low_mw, high_mw = report.final_range_mw
            assert report.final_mw == pytest.approx(report.target_mw, abs=0.006)
            assert low_mw < report.target_mw < high_mw < low_mw + 0.15


def test_feedback_does_not_mix_opposite_targets_of_slow_devices():
    grid = GridSpec(homes=6000, cells=30, feeders=6)
    cluster = start_cluster(grid=grid, resources=SPLIT, field=FieldSettings("realistic"))
    hold_targets(cluster, 14, 0.3, north=0.3, default=-1.0)
    for _ in range(3):
        check_targets(cluster, hold_targets(cluster, 1, 0.3, north=0.3, default=-1.0), 0.04)


def test_final_range_holds_if_a_shared_gateway_has_no_feeder_series(monkeypatch):
    list_points = Meters.list_change_points
    monkeypatch.setattr(
        Meters,
        "list_change_points",
        lambda self, time_s, feeder_id=None: list_points(self, time_s) if feeder_id is None else [],
    )
    cluster = start_cluster(resources=SPLIT)
    hold_targets(cluster, 4, north=0.08, default=-0.3)
    cluster.run_for(20)
    for report in list_reports(cluster, "north"):
        assert report.final_range_mw[0] < 0.08 < report.final_range_mw[1]
        assert report.final_mw == pytest.approx(0.08, abs=0.006)


def test_each_target_expires_by_itself():
    cluster = start_cluster(resources=SPLIT)
    post_targets(cluster, north=0.08)
    reports = hold_targets(cluster, 2, default=-0.3)
    assert measure_change_mw(cluster, "north") == pytest.approx(0.08, abs=0.004)
    reports = hold_targets(cluster, 2, default=-0.3)
    assert measure_change_mw(cluster, "north", has_rebound=False) == 0
    check_targets(cluster, reports)


def test_infeasible_target_leaves_the_report_of_another_resource_unchanged():
    reports = []
    for other_mw in (-0.1, -1000):
        cluster = start_cluster(resources=SPLIT)
        reports.append(post_targets(cluster, north=0.08, default=other_mw))
    assert reports[1]["default"].shortfall_by_cause_mw.capacity > 990
    assert reports[0]["north"] == reports[1]["north"]


def test_silent_shard_neither_changes_nor_delays_a_resource_outside_it():
    cluster = start_cluster(resources={"north": [0, 1]})
    healthy = hold_targets(cluster, 1, default=-0.3, north=0.08)["north"]
    twin = start_cluster(resources={"north": [0, 1]})
    hold_targets(twin, 1, default=-0.3, north=0.08)
    hold_packets(
        cluster,
        lambda each: isinstance(each.message, Summary | Outcome) and each.message.shard == 1,
    )
    for _ in range(4):
        reports = hold_targets(cluster, 1, default=-0.3, north=0.08)
        assert reports["default"].affected_feeders == [2, 3, 4, 5]
        report = reports.pop("north")
        assert report.affected_feeders == []
        expected = hold_targets(twin, 1, default=-0.3, north=0.08)["north"]
        assert report.delivered_mw == expected.delivered_mw
        assert report.shortfall_mw == expected.shortfall_mw < 2e-5  # the rebound outgrows the plan
        assert report.latency_ms < 2 * healthy.latency_ms
        check_targets(cluster, {"north": report})


def test_burst_starts_in_turns_in_each_shard(monkeypatch):
    monkeypatch.setattr(plan_starter, "MAX_SLOT_COUNT", 1)
    resources = {"a": [2], "b": [3], "c": [0], "d": [1]}
    cluster = start_cluster(resources=resources)
    reports = post_targets(cluster, **dict.fromkeys(resources, -0.02))
    first_ms, second_ms = ([reports[name].latency_ms for name in turn] for turn in ("ac", "bd"))
    assert min(second_ms) > 1.3 * max(first_ms)
    check_targets(cluster, reports)


@pytest.mark.parametrize("order", ["abcd", "cabd", "dabc"])
def test_silent_shard_delays_no_turn_in_another_shard(monkeypatch, order):
    monkeypatch.setattr(plan_starter, "MAX_SLOT_COUNT", 1)
    resources = {"a": [2], "b": [3], "c": [0, 4], "d": [1]}  # only `d` is outside shard 1
    cluster = start_cluster(resources=resources)
    hold_packets(cluster, lambda each: isinstance(each.message, Outcome) and each.message.shard)
    reports = post_targets(cluster, **dict.fromkeys(order, -0.03))
    assert reports["d"].latency_ms < 20
    assert min(reports[name].latency_ms for name in "abc") > 2000
    if order == "abcd":  # `b` waits for the timeout of the slot of `a`
        assert 120 < reports["b"].latency_ms - reports["a"].latency_ms < 150
    check_targets(cluster, {"d": reports["d"]})


def test_full_queue_and_client_sequences_apply_to_one_resource():
    cluster = start_cluster(resources={"north": [0, 1]})
    late = replace(cluster.create_target(0.05), resource="north")
    hold_packets(cluster, lambda each: isinstance(each.message, Setpoints) and each.message.shard)
    responses = []
    for _ in range(MAX_QUEUED_TARGETS + 1):
        cluster.submit_request(0, cluster.create_target(-0.1), responses.append)
    cluster.wait_until(lambda: responses)
    assert responses[0].reason == "overloaded"
    assert cluster.send_request(late, Report).shortfall_mw < 0.001


@pytest.mark.parametrize("group", [DISPATCHER_GROUP, 1, 2])
def test_blocks_of_two_resources_continue_through_a_failover(group):
    cluster = start_cluster(resources=SPLIT)
    for name, change_mw in {"north": 0.08, "default": -0.3}.items():
        set_schedule(cluster, name, create_block(cluster, 0, export_change_mw=change_mw))
    cluster.run_for(6)
    cluster.kill_node(cluster.find_head_node(group))
    for _ in range(5):
        cluster.run_for(4)
        assert measure_change_mw(cluster, "north") == pytest.approx(0.08, abs=0.004)
        assert measure_change_mw(cluster, "default") == pytest.approx(-0.3, abs=0.006)


def test_polled_homes_serve_the_block_of_their_own_resource():
    field = FieldSettings(polled_fraction=1.0, polled_battery_fraction=1.0, poll_interval_s=30)
    cluster = start_cluster(resources=SPLIT, field=field)
    cluster.run_for(40)
    for name, change_mw in {"north": 0.05, "default": -0.05}.items():
        set_schedule(cluster, name, create_block(cluster, 0, export_change_mw=change_mw))
    cluster.run_for(70)
    for name, change_mw in {"north": 0.05, "default": -0.05}.items():
        assert measure_change_mw(cluster, name) == pytest.approx(change_mw, abs=0.005)
        assert list_reports(cluster, name)[-1].polled_mw == pytest.approx(change_mw, abs=0.005)


def test_report_holds_while_the_sun_charges_batteries_above_the_reserve():
    grid, field = (
        GridSpec(homes=6000, cells=30, feeders=6),
        FieldSettings(battery_state_of_charge=0.5),
    )
    cluster = start_cluster(grid=grid, resources=SPLIT, field=field, start_time="15:00")
    capacity = cluster.send_request(GetCapacity(), Capacity)
    set_schedule(cluster, "default", minimum_stored_mwh=capacity.stored_mwh)
    for _ in range(4):
        report = hold_targets(cluster, 1, default=capacity.up_mw)["default"]
        assert measure_change_mw(cluster, "default") == pytest.approx(report.expected_mw, abs=0.01)
        assert report.shortfall_by_cause_mw.reserve > capacity.up_mw / 2


def test_target_with_a_long_validity_stays_above_the_reserve():
    cluster = start_cluster(timing=Timing(target_validity_s=180), start_time="21:00")
    capacity = cluster.send_request(GetCapacity(), Capacity)
    set_schedule(cluster, "default", minimum_stored_mwh=capacity.stored_mwh - 0.005)
    planned_mw = post_targets(cluster, default=capacity.up_mw)["default"].planned_by_kind_mw
    assert 0 < planned_mw.battery * 180 / 3600 < 0.005


def test_discharge_ends_at_the_reserve():
    cluster = start_cluster(resources=SPLIT, start_time="15:00")
    capacity = cluster.send_request(GetCapacity(0, "north"), Capacity)
    reserve_mwh = capacity.stored_mwh - capacity.bands[0].up_mw * 60 / 3600
    block = create_block(cluster, 0, export_change_mw=capacity.up_mw)
    set_schedule(cluster, "north", block, minimum_stored_mwh=reserve_mwh)
    cluster.run_for(200)
    stored_mwh = cluster.send_request(GetCapacity(0, "north"), Capacity).stored_mwh
    assert reserve_mwh < stored_mwh < (reserve_mwh + capacity.stored_mwh) / 2
    assert list_reports(cluster, "north")[-1].shortfall_by_cause_mw.reserve > 0


def test_reserve_stops_the_discharge_until_a_block_releases_it():
    cluster = start_cluster(resources=SPLIT, start_time="21:00")
    before = cluster.send_request(GetCapacity(0, "north"), Capacity)
    release = create_block(cluster, 12, export_change_mw=0.1, minimum_stored_mwh=0.0)
    set_schedule(cluster, "north", release, minimum_stored_mwh=before.stored_mwh)
    capacity = cluster.send_request(GetCapacity(0, "north"), Capacity)
    assert capacity.bands[0].up_mw == 0 < before.bands[0].up_mw
    target_mw = capacity.up_mw + 0.1
    reports = hold_targets(cluster, 2, north=target_mw, default=0.1)
    report = reports.pop("north")
    assert report.shortfall_by_cause_mw.reserve == pytest.approx(0.1, abs=0.02)
    assert measure_change_mw(cluster, "north") == pytest.approx(capacity.up_mw, abs=0.02)
    check_targets(cluster, reports)
    cluster.run_for(16)
    check_targets(cluster, {"north": list_reports(cluster, "north")[-1]})
