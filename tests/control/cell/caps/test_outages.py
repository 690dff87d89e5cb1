"""Reports keep the caps that polled homes may hold while the head cannot see them."""

import dataclasses
from datetime import timedelta

import numpy as np
import pytest

from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.messages import HeadMessage
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.virtual.network import GATEWAY
from tests.control.cell.caps.test_dispatch import POLL_INTERVAL_S, finish_run, start_run
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import CELL_GROUP

OUTAGE_S = 50
STOP_S = 52


def cut_gateway(run):
    run.cluster.network.drop_rules.append(
        lambda packet: GATEWAY in (packet.source, packet.destination)
    )


def cut_shard(run):
    cut_gateway(run)
    run.cluster.network.drop_rules.append(lambda packet: isinstance(packet.message, HeadMessage))


def get_capped_mw(run):
    homes = run.cluster.fleet.machine.simulations[0].homes
    return homes.leases.state.setpoint_w[:, homes.polled.is_polled].sum() / 1e6


@pytest.mark.parametrize(
    ("cut_links", "failed_group"),
    [
        (None, None),
        (cut_gateway, None),
        (cut_gateway, CELL_GROUP),
        (cut_gateway, DISPATCHER_GROUP),
        (cut_shard, None),
        (cut_shard, DISPATCHER_GROUP),
    ],
)
def test_reports_hold_the_caps_of_homes_that_cannot_poll(cut_links, failed_group):
    run = start_run({0: -9, STOP_S: 0}, 140, FieldLink(at_s=OUTAGE_S, offline=1))
    run.cluster.run_for(OUTAGE_S)
    if cut_links:
        cut_links(run)
    run.cluster.run_for(7)
    if failed_group is not None:
        run.cluster.kill_node(run.cluster.find_head_node(failed_group))
    run.cluster.run_for(23)
    capped_mw = get_capped_mw(run)
    true_mw, reports = finish_run(run)
    assert capped_mw < -0.5
    assert 1.5 * capped_mw < reports[19].capped_mw <= capped_mw
    low_mw, high_mw = np.array([report.expected_range_mw for report in reports[16:]]).T
    assert ((low_mw <= true_mw[16:]) & (true_mw[16:] <= high_mw)).all()


@pytest.mark.parametrize("has_failover", [False, True])
def test_caps_held_through_a_gateway_outage_are_reported_as_overshoot(has_failover):
    run = start_run({0: -9, STOP_S: 0}, 140, FieldLink(at_s=OUTAGE_S, offline=1))
    run.cluster.run_for(OUTAGE_S)
    cut_gateway(run)
    run.cluster.run_for(7)
    if has_failover:
        run.cluster.kill_node(run.cluster.find_head_node(CELL_GROUP))
    true_mw, reports = finish_run(run)
    assert reports[19].overshoot_mw == pytest.approx(-true_mw[19], rel=0.25)


def test_inherited_caps_pass_through_a_second_failover_and_end_with_their_leases():
    run = start_run({0: -9, STOP_S: 0}, 400, FieldLink(at_s=OUTAGE_S, offline=1))
    run.cluster.run_for(OUTAGE_S)
    cut_gateway(run)
    for _ in range(2):
        run.cluster.run_for(7)
        node = run.cluster.find_head_node(CELL_GROUP)
        run.cluster.kill_node(node)
        run.cluster.run_for(1)
        run.cluster.nodes[node].start()
    run.cluster.run_for(14)
    (head,) = run.cluster.list_heads(CELL_GROUP)
    assert get_capped_mw(run) < -0.5
    estimator = head.envelopes.offering.caps.estimator
    for _ in range(8):
        run.cluster.run_for(8)
        expected_mw = estimator.predict_change_w(head.context.now_s).sum() / 1e6
        # Caps end at 0.035 MW per second. A failover delays the estimate by up to 6 s.
        assert expected_mw == pytest.approx(get_capped_mw(run), abs=2 * 6 * 0.035)
    assert expected_mw == pytest.approx(0, abs=1e-6)


def test_head_expects_no_cap_that_has_expired_while_every_node_was_down():
    run = start_run({0: -9, STOP_S: 0}, 400, FieldLink(at_s=OUTAGE_S, offline=1))
    run.cluster.run_for(OUTAGE_S)
    cut_gateway(run)
    run.cluster.run_for(7)
    for node in run.cluster.nodes:
        node.kill(False)
    run.cluster.run_for(run.cluster.scenario.timing.polled.lease_s + 10)
    for node in run.cluster.nodes:
        node.start()
    run.cluster.run_for(20)

    (head,) = run.cluster.list_heads(CELL_GROUP)
    estimator = head.envelopes.offering.caps.estimator
    assert estimator.predict_change_w(head.context.now_s).sum() == 0 == get_capped_mw(run)


def start_run_with_clock_offsets(targets_mw, *events):
    """Return the run, and the offsets of the nodes' wall clocks, which a test may change."""
    cluster = (run := start_run(targets_mw, 400, *events)).cluster
    offsets_s = [0] * len(cluster.nodes)
    for node_id, node in enumerate(cluster.nodes):

        def read_wall_clock(node_id=node_id):
            return cluster.read_wall_clock() + timedelta(seconds=offsets_s[node_id])

        node.kill()
        node.settings = dataclasses.replace(node.settings, read_wall_clock=read_wall_clock)
        node.start()
    return run, offsets_s


@pytest.mark.parametrize(
    "head_and_follower_offsets_s",
    [(-300, 0, 0), (0, 300, 300), (0, 300, 0), (0, 0, 300), (0, -300, 0), (300, 0, 0)],
    ids=str,
)
@pytest.mark.parametrize("outage_s", [0, 150])
def test_one_differing_wall_clock_does_not_age_held_caps(head_and_follower_offsets_s, outage_s):
    run, offsets_s = start_run_with_clock_offsets(
        {0: -9, STOP_S: 0}, FieldLink(at_s=OUTAGE_S, offline=1)
    )
    cluster = run.cluster
    cluster.run_for(20)
    head_node = cluster.find_head_node(CELL_GROUP)
    offsets_s[:] = np.roll(head_and_follower_offsets_s, head_node).tolist()
    cluster.run_for(OUTAGE_S - 20)
    cut_gateway(run)
    cluster.run_for(7)
    cluster.kill_node(head_node)
    if outage_s:
        for node in cluster.nodes:
            node.kill()
        cluster.run_for(outage_s)
        for node in cluster.nodes:
            node.start()
    cluster.run_for(20)

    (head,) = cluster.list_heads(CELL_GROUP)
    expected_w = head.envelopes.offering.caps.estimator.predict_change_w(head.context.now_s).sum()
    assert get_capped_mw(run) == 0 if outage_s else get_capped_mw(run) < -0.5
    assert expected_w / 1e6 == pytest.approx(get_capped_mw(run), abs=0.1)


def test_slow_wall_clock_of_the_previous_head_does_not_end_its_caps_in_the_forecast():
    run, offsets_s = start_run_with_clock_offsets({0: -9})
    cluster = run.cluster
    cluster.run_for(20)
    offsets_s[head_node := cluster.find_head_node(CELL_GROUP)] = -300
    cluster.run_for(49.5)
    cluster.kill_node(head_node)
    for _ in range(8):
        cluster.run_for(1)
        (head,) = cluster.list_heads(CELL_GROUP)
        expected_w = head.envelopes.offering.caps.estimator.predict_change_w(head.context.now_s + 4)
        assert expected_w.sum() / 1e6 == pytest.approx(get_capped_mw(run), rel=0.05)


@mark_known_issue("one head's wall clock dates the setpoints, and the next head's ages them")
def test_slow_wall_clock_of_the_previous_head_does_not_end_its_setpoints_in_the_estimate():
    changes_w = []
    for offset_s in (0, -300):
        run, offsets_s = start_run_with_clock_offsets({0: -0.5})
        cluster = run.cluster
        cluster.run_for(20)
        offsets_s[head_node := cluster.find_head_node(CELL_GROUP)] = offset_s
        cluster.run_for(29.5)
        cut_gateway(run)
        cluster.kill_node(head_node)
        cluster.run_for(3)
        (head,) = cluster.list_heads(CELL_GROUP)
        commands = head.envelopes.offering.record.evidence.commands
        changes_w.append(commands.held_w @ (commands.held_expiry_s > head.context.now_s))
    assert changes_w[0] < -300_000
    assert changes_w[1] == pytest.approx(changes_w[0], rel=0.1)


@mark_known_issue("a head cannot tell a partitioned gateway from a dead one")
def test_direct_homes_do_not_offset_caps_that_a_partitioned_gateway_has_dropped():
    run = start_run({0: -9, STOP_S: 0}, 200)
    run.cluster.run_for(OUTAGE_S)
    cut_gateway(run)
    run.cluster.run_for(STOP_S - OUTAGE_S + POLL_INTERVAL_S + 16)

    (head,) = run.cluster.list_heads(CELL_GROUP)
    expected_w = head.envelopes.offering.caps.estimator.predict_change_w(head.context.now_s).sum()
    assert expected_w / 1e6 == pytest.approx(get_capped_mw(run), abs=0.1)


def test_range_holds_homes_that_drop_their_caps_at_a_gateway_that_is_cut_off():
    run = start_run({0: -9, STOP_S: 0}, 200)
    run.cluster.run_for(OUTAGE_S)
    cut_gateway(run)
    true_mw, reports = finish_run(run)
    low_mw, high_mw = np.array([report.expected_range_mw for report in reports[14:]]).T
    assert ((low_mw <= true_mw[14:]) & (true_mw[14:] <= high_mw)).all()
    assert reports[-1].capped_mw == 0


def test_reports_have_no_caps_once_every_home_has_polled():
    _, reports = finish_run(start_run({0: -9, STOP_S: 0}, STOP_S + POLL_INTERVAL_S + 16))
    assert reports[13].capped_mw <= reports[13].polled_mw < -0.5
    assert reports[-1].capped_mw == 0


def test_digest_of_steady_caps_is_never_older_than_a_bin_and_a_round():
    run = start_run({0: -9}, 400)
    run.cluster.run_for(2 * POLL_INTERVAL_S)
    timing = run.cluster.scenario.timing
    for _ in range(10):
        run.cluster.run_for(8)
        (head,) = run.cluster.list_heads(CELL_GROUP)
        age = run.cluster.read_wall_clock() - head.state.digest.held_caps_at
        assert age.total_seconds() <= timing.polled.lease_s / 16 + timing.renewal_s + 1
