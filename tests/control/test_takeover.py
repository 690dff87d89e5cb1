"""The start of a cell head: the stall of its node, and its first poll."""

import pytest

from cellvpp.control import node
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Telemetry
from cellvpp.protocol.messages import Shares, Summary
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.estimation.test_estimates import measure_change_mw
from tests.control.support import hold_messages, release_packets, start_cluster
from tests.known_issues import mark_known_issue

STALL_S = 0.4


def stall_each_takeover(cluster, group):
    """Return the list to which the epoch of each new head of `group` is appended."""
    epochs = [cluster.list_heads(group)[-1].context.epoch]

    def stall_new_head(address, _):
        heads = cluster.list_heads(group)
        if heads and heads[-1].context.epoch > epochs[-1]:
            epochs.append(heads[-1].context.epoch)
            cluster.nodes[address].process.pause()
            cluster.loop.call_later(STALL_S, cluster.nodes[address].process.resume)

    cluster.environment.step_observers.append(stall_new_head)
    return epochs


@pytest.fixture
def cluster(monkeypatch):
    """Each shard of 600 homes has the takeover time of 300,000."""
    monkeypatch.setattr(node, "_TAKEOVER_S_PER_HOME", 500 * node._TAKEOVER_S_PER_HOME)
    return start_cluster()


def test_stall_of_a_takeover_causes_no_second_election(cluster):
    group = cluster.topology.shards[0].cell_group
    epochs = stall_each_takeover(cluster, group)
    cluster.nodes[cluster.find_head_node(group)].process.machine.replicas.start_next_term(group)
    cluster.run_for(3)
    assert len(epochs) == 2


def test_failure_timeout_returns_to_its_default_after_a_takeover(cluster):
    group = cluster.topology.shards[0].cell_group
    node_id = cluster.find_head_node(group)
    cluster.nodes[node_id].process.pause()
    cluster.run_for(STALL_S)
    assert cluster.find_head_node(group) != node_id


@pytest.mark.parametrize(("model", "delay_s"), [("ideal", 1.3), ("realistic", 1.8)])
def test_new_head_publishes_no_empty_offers_before_its_first_telemetry(model, delay_s):
    field = FieldSettings(model, battery_state_of_charge=0.6)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=200, cells=1, feeders=1), field=field))
    cluster.wait_until_ready()
    for _ in range(3):  # until the closed loop is logged
        cluster.post_target(-0.01)
        cluster.run_for(2)
    telemetry, summaries = hold_messages(cluster, Telemetry), []
    cluster.network.add_observer(Summary, lambda packet: summaries.append(packet.message))
    group = cluster.topology.shards[0].cell_group
    head_id = cluster.find_head_node(group)
    process = cluster.nodes[head_id].process
    process.run_step(process.machine.report_gateway_connection, 0, False)
    cluster.wait_until(lambda: cluster.list_heads(group) and not process.machine.get_head(group))
    summaries.clear()
    cluster.run_for(delay_s)
    release_packets(cluster, telemetry)
    cluster.wait_until(lambda: summaries)
    assert summaries[0].offers.available_w.any()


def test_new_head_of_slow_homes_offers_from_the_stored_answers_of_their_gateway():
    field = FieldSettings("realistic", battery_state_of_charge=0.6)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=200, cells=1, feeders=1), field=field))
    cluster.wait_until_ready()
    group = cluster.topology.shards[0].cell_group
    cluster.kill_node(cluster.find_head_node(group), discard_unsynced=False)
    cluster.run_for(0.3)
    [head] = cluster.list_heads(group)
    assert head.envelopes.offering.is_offering.mean() > 0.9


def post_late_target(delay_s):
    """Return the report of a step whose shares are `delay_s` late, and the true change."""
    scenario = Scenario(
        grid=GridSpec(homes=3000, cells=15, feeders=1),
        field=FieldSettings("realistic", battery_state_of_charge=0.6),
        cluster=ClusterTable(separate_heads=True),
    )
    cluster = VirtualCluster(scenario)
    cluster.wait_until_ready()
    for target_mw in [-0.3, -0.4] * 4:
        cluster.run_for(4 - cluster.post_target(target_mw).latency_ms / 1000)
    cluster.loop.call_later(delay_s, release_packets, cluster, hold_messages(cluster, Shares))
    report = cluster.post_target(-0.7)
    cluster.run_for(4 - report.latency_ms / 1000)
    return report, measure_change_mw(cluster)


@pytest.mark.parametrize(
    "delay_s",
    [
        0.6,
        pytest.param(1.58, marks=mark_known_issue("the prediction is for 4 s after the shares")),
        pytest.param(1.7, marks=mark_known_issue("the wait for slow homes passes the cutoff")),
    ],
)
def test_report_of_late_shares_has_every_cell_and_a_true_range(delay_s):
    report, true_mw = post_late_target(delay_s)
    assert report.unavailable_cell_count == 0
    assert report.expected_range_mw[0] <= true_mw <= report.expected_range_mw[1]
