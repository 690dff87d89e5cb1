"""The other shards keep the target while one loses its quorum, lapses and returns."""

from functools import cache
from unittest.mock import patch

import numpy as np
import pytest

from cellvpp.audit.false_report import find_false_reports
from cellvpp.audit.scoring import score_intervals
from cellvpp.consensus.messages import GroupMessage
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.support import start_cluster

OUTAGE_S = 24


@cache
@patch("cellvpp.simulator.fleet.shard._SAMPLE_LEAD_S", 0.005)  # a lapse takes 0.05 MW in 0.1 s
def play_outage(target, failure_s, includes_dispatcher_head, extension_s=0):
    """Return the true, expected and requested change of each interval."""
    scenario = Scenario(
        duration_s=36 + extension_s,
        timing=Timing(lease_extension_s=extension_s),
        grid=GridSpec(homes=1800, cells=9, feeders=9),
        cluster=ClusterTable(nodes=9, sites=3),
        desk=DeskTable(targets=(target,)),
    )
    cluster = VirtualCluster(scenario)
    watch_promises(cluster)
    cluster.wait_until_ready()
    cluster.run_for(12)
    run = VirtualRun(cluster)
    cluster.run_for(failure_s)
    head = cluster.find_head_node(DISPATCHER_GROUP)
    placements = (cluster.settings.placement[shard.cell_group] for shard in cluster.topology.shards)
    replicas = next(nodes for nodes in placements if (head in nodes) == includes_dispatcher_head)
    failed_nodes = sorted(replicas, key=lambda node: node != head)[:2]
    for node in failed_nodes:
        cluster.kill_node(node)
    cluster.run_for(OUTAGE_S + extension_s)
    for node in failed_nodes:
        cluster.nodes[node].start()
    records = run.play_to_end()
    assert list(find_false_reports(records)) == []
    for score, post in zip(score_intervals(records), records.desk, strict=True):
        low_mw, high_mw = post.report.expected_range_mw
        assert low_mw <= score.true_mw <= high_mw
    return np.array(
        [
            (score.true_mw, post.report.expected_mw, score.target_mw)
            for score, post in zip(score_intervals(records), records.desk, strict=True)
        ]
    ).T


@pytest.mark.parametrize(
    ("target", "failure_s", "includes_dispatcher_head"),
    [
        (Target(0, -0.5), 0.5, False),
        (Target(0, -0.5), 1.7, True),
        (Target(0, net_export_mw=3.5), 1.1, False),
    ],
)
def test_outage_costs_at_most_one_interval(target, failure_s, includes_dispatcher_head):
    true_mw, _, target_mw = play_outage(target, failure_s, includes_dispatcher_head)
    assert np.count_nonzero(np.abs(true_mw - target_mw) > 0.04) <= 1


@pytest.mark.parametrize("includes_dispatcher_head", [False, True])
def test_extended_leases_are_offset_once_they_have_ended(includes_dispatcher_head):
    true_mw, _, target_mw = play_outage(
        Target(0, -0.5), 1.7, includes_dispatcher_head, Timing().lease_extension_s
    )
    # One interval in doubt about the last setpoints, and one for each of the two cells' lapses.
    assert np.count_nonzero(np.abs(true_mw - target_mw) > 0.04) <= 3


@pytest.mark.parametrize(
    "outage",
    [
        (Target(0, -0.5), 0.5, False),
        (Target(0, -0.5), 1.7, True),
        (Target(0, -0.5), 1.7, False, Timing().lease_extension_s),
        (Target(0, -0.5), 1.7, True, Timing().lease_extension_s),
    ],
    ids=["change", "change-failover", "extended", "extended-failover"],
)
def test_expected_power_is_accurate_throughout_an_outage(outage):
    true_mw, expected_mw, _ = play_outage(*outage)
    np.testing.assert_allclose(expected_mw, true_mw, atol=0.04)


def test_absolute_target_is_met_as_a_shard_returns_with_higher_limits():
    """That return follows the report. It moves the baseline and the change in opposite ways."""
    failure_s = 1.1
    true_mw, expected_mw, target_mw = play_outage(Target(0, net_export_mw=3.5), failure_s, False)
    index = int((failure_s + OUTAGE_S) // 4)
    assert true_mw[index] == pytest.approx(target_mw[index], abs=0.04)
    np.testing.assert_allclose(np.delete(expected_mw, index), np.delete(true_mw, index), atol=0.04)


def test_retried_summary_renews_neither_offers_nor_leases():
    cluster = start_cluster(timing=Timing(lease_extension_s=0))
    shard = cluster.topology.shards[0]
    groups = shard.cell_group, shard.feeder_group
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, GroupMessage) and packet.message.group in groups
    )
    cluster.list_heads(shard.cell_group)[-1].handle_new_parent()  # sends an unanswered summary
    cluster.run_for(13)
    report = cluster.post_target(-2.0)
    assert report.fallback_mw < -0.3
    assert report.expected_mw == pytest.approx(-2.0, abs=0.02)
    assert -report.fallback_mw <= report.shortfall_mw < -1.25 * report.fallback_mw
