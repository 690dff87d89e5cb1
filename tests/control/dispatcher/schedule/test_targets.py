"""Blocks become targets without a desk, and combine with its posts. Judged by true power."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Acknowledgement, Setpoints
from cellvpp.protocol.views import Report
from cellvpp.simulator.fleet import gateway
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.dispatcher.schedule.support import (
    cancel_block,
    create_block,
    get_schedule,
    list_reports,
    measure_power_mw,
    sample_changes_mw,
    set_schedule,
    skew_wall_clocks,
)
from tests.control.limits.test_recovery import lose_dispatcher_table
from tests.control.support import restart_every_node

TOLERANCE_MW = 0.005
MAX_REBOUND_MW = 1e-4  # of the few batteries that a block takes into their taper


@pytest.fixture
def cluster():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=300, cells=3, feeders=1)))
    watch_promises(cluster)
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(12)
    return cluster


def start_block(cluster, **terms):
    block = create_block(cluster, 0, **terms)
    set_schedule(cluster, block)
    cluster.run_for(6)
    return block


def approx_mw(expected_mw):
    return pytest.approx(expected_mw, abs=TOLERANCE_MW)


def test_block_runs_from_its_start_to_its_end_with_a_report_in_every_interval(cluster):
    block = create_block(cluster, 10.2, export_change_mw=-0.1)
    set_schedule(cluster, block)

    changes_mw = sample_changes_mw(cluster, 325)

    assert changes_mw[:10] == [0] * 10
    assert changes_mw[10:310] == approx_mw([-0.1] * 300)
    assert changes_mw[310:] == pytest.approx([0] * 15, abs=MAX_REBOUND_MW)
    assert sample_changes_mw(cluster, 15, has_rebound=False) == [0] * 15
    *reports, last = list_reports(cluster)
    assert {(each.target_mw, each.is_scheduled, each.block_starts_at) for each in reports} == {
        (-0.1, True, block.starts_at)
    }
    assert len(reports) == 75
    assert (last.target_mw, last.block_starts_at) == (0, None)
    assert get_schedule(cluster).blocks == []


def test_ramp_starts_from_the_adjacent_block(cluster):
    first = create_block(cluster, -280, export_change_mw=-0.1)
    second = replace(first, starts_at=first.ends_at, ramp_s=40, export_change_mw=-0.2)
    set_schedule(cluster, second, first)
    changes_mw = sample_changes_mw(cluster, 30)
    set_schedule(cluster, *get_schedule(cluster).blocks)  # without the first, which has ended
    changes_mw += sample_changes_mw(cluster, 40)
    assert changes_mw[21:61:4] == approx_mw(np.linspace(-0.11, -0.2, 10).tolist())


def test_replacement_ramps_from_the_power_that_the_removed_block_had_reached(cluster):
    set_schedule(cluster, create_block(cluster, -57, ramp_s=300, export_change_mw=-0.2))
    assert sample_changes_mw(cluster, 2)[-1] == approx_mw(-0.04)
    set_schedule(cluster, create_block(cluster, 0, ramp_s=40, export_change_mw=0))
    changes_mw = sample_changes_mw(cluster, 18)
    set_schedule(cluster, *get_schedule(cluster).blocks)
    changes_mw += sample_changes_mw(cluster, 24)
    assert changes_mw[1:41:4] == approx_mw(np.linspace(-0.036, 0, 10).tolist())


def test_block_that_is_set_after_the_end_of_its_neighbour_ramps_from_the_baseline(cluster):
    first = create_block(cluster, -290, export_change_mw=-0.1)
    set_schedule(cluster, first)
    cluster.run_for(20)
    set_schedule(cluster, replace(first, starts_at=first.ends_at, ramp_s=300, export_change_mw=0))
    assert sample_changes_mw(cluster, 10) == approx_mw([0] * 10)


def test_no_ramp_starts_from_an_unconfirmed_block(cluster):
    start_block(cluster, export_change_mw=-0.1)
    lose_dispatcher_table(cluster)
    cluster.run_for(13)
    set_schedule(cluster, create_block(cluster, 0, ramp_s=300, export_change_mw=0))
    assert sample_changes_mw(cluster, 10) == approx_mw([0] * 10)


def test_first_target_of_a_block_has_the_reserve_of_that_block(cluster):
    set_schedule(cluster, create_block(cluster, 5.2, export_change_mw=0.05, minimum_stored_mwh=10))
    assert sample_changes_mw(cluster, 12) == approx_mw([0] * 12)
    assert list_reports(cluster)[0].shortfall_by_cause_mw.reserve == approx_mw(0.05)


def test_target_that_expires_inside_its_interval_has_a_successor_before_its_expiry(cluster):
    set_schedule(cluster, create_block(cluster, -290, export_change_mw=-0.1))
    cluster.post_target(-0.05)
    cluster.run_for(20)
    *_, short, last = list_reports(cluster)
    assert (short.target_mw, last.target_mw) == (-0.05, 0)
    assert (last.issued_at - short.issued_at).total_seconds() < short.valid_for_s < 4


def test_net_export_block_ramps_from_the_baseline(cluster):
    baseline_mw = measure_power_mw(cluster)[1]
    start_block(cluster, ramp_s=16, net_export_mw=baseline_mw - 0.2)
    assert measure_power_mw(cluster)[0] == pytest.approx(-0.1, abs=0.02)
    cluster.run_for(12)
    assert measure_power_mw(cluster)[1] == pytest.approx(baseline_mw - 0.2, abs=0.01)


def test_posted_change_is_added_until_its_own_expiry(cluster):
    start_block(cluster, export_change_mw=-0.1)
    request = cluster.create_target(-0.05)
    report = cluster.send_request(request, Report)

    changes_mw = sample_changes_mw(cluster, 20)

    assert (report.target_mw, report.posted_change_mw, report.is_scheduled) == (-0.15, -0.05, False)
    assert changes_mw[:11] == approx_mw([-0.15] * 11)
    assert changes_mw[12:] == approx_mw([-0.1] * 8)
    assert cluster.send_request(request, Report).sequence == report.sequence
    other = replace(request, export_change_mw=-0.15)
    assert cluster.send_request(other, Report).reason == "conflict"


@pytest.mark.parametrize("is_net_export", [False, True])
def test_block_continues_after_a_post_whose_setpoints_the_homes_drop_early(
    cluster, monkeypatch, is_net_export
):
    receive_frame, margin_s, remaining_s = gateway.ShardGateway.receive_frame, 3.5, []

    def shorten_setpoints(self, node_id, frame):
        if isinstance(frame, Setpoints):
            frame = replace(frame, duration_s=frame.duration_s - margin_s)
            remaining_s.append(frame.token.time_s + frame.duration_s - cluster.loop.now_s)
        return receive_frame(self, node_id, frame)

    monkeypatch.setattr(gateway.ShardGateway, "receive_frame", shorten_setpoints)
    monkeypatch.setattr(
        gateway, "Acknowledgement", lambda *fields: Acknowledgement(*fields, remaining_s[-1])
    )
    start_block(cluster, export_change_mw=-0.1)
    request = cluster.create_target(-0.05)
    if is_net_export:
        net_export_mw = measure_power_mw(cluster)[1] - 0.05
        request = replace(request, export_change_mw=None, net_export_mw=net_export_mw)
    cluster.send_request(request, Report)

    changes_mw = []
    for _ in range(160):
        cluster.run_for(0.1)
        changes_mw.append(measure_power_mw(cluster)[0])

    assert changes_mw[10:70] == approx_mw([-0.15] * 60)
    assert changes_mw[90:] == approx_mw([-0.1] * 70)
    assert max(changes_mw) == approx_mw(-0.1)


def test_block_that_starts_just_before_the_expiry_of_a_post_continues_after_it(cluster):
    set_schedule(cluster, create_block(cluster, 10, export_change_mw=-0.1))
    cluster.send_request(cluster.create_target(-0.05), Report)

    changes_mw = sample_changes_mw(cluster, 16)

    assert changes_mw[10] == approx_mw(-0.15)
    assert changes_mw[12:] == approx_mw([-0.1] * 4)


def test_posted_change_outlasts_the_block_that_it_was_added_to(cluster):
    set_schedule(cluster, create_block(cluster, -298, export_change_mw=-0.1))
    cluster.post_target(-0.05)
    changes_mw = sample_changes_mw(cluster, 14)
    assert changes_mw[0] == approx_mw(-0.15)
    assert changes_mw[2:11] == approx_mw([-0.05] * 9)
    assert changes_mw[12:] == [0, 0]


@pytest.mark.parametrize("has_failover", [False, True])
def test_posted_net_export_overrides_the_block_until_it_expires(cluster, has_failover):
    start_block(cluster, export_change_mw=-0.1)
    net_export_mw = measure_power_mw(cluster)[1] - 0.1
    request = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=net_export_mw)
    assert cluster.send_request(request, Report).block_starts_at is None
    if has_failover:
        cluster.kill_node(cluster.find_head_node(DISPATCHER_GROUP), discard_unsynced=False)

    changes_mw = sample_changes_mw(cluster, 20)

    assert changes_mw[:11] == pytest.approx([-0.2] * 11, abs=0.03)
    assert changes_mw[13:] == approx_mw([-0.1] * 7)


def test_desk_that_posts_every_interval_needs_no_scheduled_target(cluster):
    set_schedule(cluster, create_block(cluster, 8, export_change_mw=-0.1))
    for _ in range(6):
        end_s = cluster.loop.now_s + 4
        cluster.post_target(0.01)
        cluster.loop.run_until(end_s)
    assert [report.target_mw for report in list_reports(cluster)] == [0.01] * 2 + [-0.09] * 4


@pytest.mark.parametrize("has_restart", [False, True])
def test_scheduled_targets_neither_cause_nor_hide_a_conflict_of_seen_sequence(cluster, has_restart):
    start_block(cluster, export_change_mw=-0.1)
    own = cluster.post_target(0)
    cluster.run_for(20)
    if has_restart:
        restart_every_node(cluster)
    renewal = replace(cluster.create_target(0), seen_sequence=own.sequence)
    renewed = cluster.send_request(renewal, Report)
    assert renewed.sequence > own.sequence + 1

    cluster.send_request(cluster.create_target(0, "other"), Report)
    cluster.run_for(20)
    renewal = replace(cluster.create_target(0), seen_sequence=renewed.sequence)
    assert cluster.send_request(renewal, Report).reason == "conflict"


def test_block_continues_through_a_failover_and_resumes_after_a_restart_of_every_node(cluster):
    start_block(cluster, export_change_mw=-0.1)
    node_id = cluster.find_head_node(DISPATCHER_GROUP)
    cluster.kill_node(node_id)
    assert sample_changes_mw(cluster, 30) == approx_mw([-0.1] * 30)
    cluster.nodes[node_id].start()
    restart_every_node(cluster)
    assert sample_changes_mw(cluster, 10) == approx_mw([-0.1] * 10)


def test_cancellation_ends_only_the_running_block(cluster):
    running = create_block(cluster, -280, export_change_mw=-0.1)
    following = replace(running, starts_at=running.ends_at, export_change_mw=-0.05)
    set_schedule(cluster, running, following)
    cluster.run_for(6)

    view = cancel_block(cluster)
    changes_mw = sample_changes_mw(cluster, 20)

    assert (view.blocks, view.committed_until) == ([following], None)
    assert changes_mw[:13] == [0] * 13
    assert changes_mw[14:] == approx_mw([-0.05] * 6)


@pytest.mark.parametrize("offset_s", [-600, 600])
def test_wrong_wall_clock_of_the_head_does_not_move_a_block(cluster, offset_s):
    offsets_s = skew_wall_clocks(cluster)
    offsets_s[cluster.find_head_node(DISPATCHER_GROUP)] = offset_s
    cluster.run_for(5)
    set_schedule(cluster, create_block(cluster, 10.2, export_change_mw=-0.1))

    changes_mw = sample_changes_mw(cluster, 20)

    assert changes_mw == approx_mw([0] * 10 + [-0.1] * 10)


@pytest.mark.parametrize("offset_s", [-120, 120])
@pytest.mark.parametrize("failover_s", [5, 20, 50])
def test_failover_beside_a_wrong_clock_neither_moves_a_block_nor_repeats_it(
    cluster, offset_s, failover_s
):
    offsets_s = skew_wall_clocks(cluster)
    head = cluster.find_head_node(DISPATCHER_GROUP)
    offsets_s[(head + 1) % len(offsets_s)] = offset_s
    cluster.run_for(10)
    first = create_block(cluster, -289.8, export_change_mw=-0.1)
    set_schedule(cluster, first, create_block(cluster, 40.2, export_change_mw=-0.05))

    changes_mw = sample_changes_mw(cluster, failover_s)
    cluster.kill_node(head)
    changes_mw += sample_changes_mw(cluster, 70 - failover_s)

    assert changes_mw == approx_mw([-0.1] * 10 + [0] * 30 + [-0.05] * 30)
