"""The intervals and leases that one fault costs on slow disks and busy nodes."""

import pytest

from cellvpp.audit.records import Lapses
from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.simulator.field_settings import FIELD_MODELS, FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.desk import VirtualDesk
from cellvpp.simulator.virtual.network import GATEWAY
from cellvpp.simulator.virtual.seeds.gateway_faults import GatewayFaultInjector
from tests.control.cluster.test_overload import (
    INTERVAL_S,
    count_unforced_lapses,
    post_targets,
    set_load,
    start_twelve_shards,
)
from tests.control.model_change.support import compile_change, list_faults, start_change
from tests.control.support import start_cluster
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import record_messages

SLOW_RECOVERY = mark_known_issue("the survivors have more load than they can carry")
SHORT_LEASES = mark_known_issue("the rounds of a returning gateway exceed the nodes' capacity")


def count_lost_intervals(cluster, interval_count=8):
    """Post a target in each interval, and count those without a report of every cell."""
    desk = VirtualDesk(cluster)
    for index in range(interval_count):
        desk.post_target(index, Target(0, -0.2))
        cluster.run_for(INTERVAL_S)
    reports = [record.report for record in desk.records if record.report]
    return interval_count - sum(report.unavailable_cell_count == 0 for report in reports)


def load_nodes(cluster, load):
    set_load(cluster, [node.process for node in cluster.nodes], load)


def start_loaded_cluster(scenario, load, **options):
    cluster = VirtualCluster(scenario, **options)
    cluster.wait_until_ready()
    cluster.run_for(8)
    cluster.start_scenario()
    load_nodes(cluster, load)
    return cluster


@pytest.mark.parametrize("fsync_s", [0.2, 0.4, 0.5])
def test_loss_of_a_node_costs_at_most_one_interval_on_slow_disks(fsync_s):
    lost_counts = []
    for node_id in range(3):
        cluster = start_cluster()
        for node in cluster.nodes:
            node.fsync_s = fsync_s
        cluster.run_for(8)
        cluster.loop.call_later(4.1, cluster.kill_node, node_id)
        lost_counts.append(count_lost_intervals(cluster))
    assert max(lost_counts) <= 1


def test_shares_are_actuated_on_disks_that_are_too_slow_for_the_report():
    cluster = start_cluster()
    for node in cluster.nodes:
        node.fsync_s = 0.7
    cluster.run_for(8)
    desk, frames = VirtualDesk(cluster), record_messages(cluster, Setpoints)
    for index, target_mw in enumerate([-0.2, -0.3] * 3):
        frames.clear()
        desk.post_target(index, Target(0, target_mw))
        cluster.run_for(INTERVAL_S)
        change_w = sum({frame.shard: int(frame.change_w.sum()) for frame in frames}.values())
        assert change_w / 1e6 == pytest.approx(target_mw, abs=0.02)
        assert desk.records[-1].report


@pytest.mark.parametrize(
    ("loads", "has_model_change"),
    [
        ([0.7], True),
        pytest.param([0.8, 0.82, 0.84], True, marks=SLOW_RECOVERY),
        pytest.param([1.4, 1.5, 1.6], False, marks=SLOW_RECOVERY),
    ],
    ids=str,
)
def test_loss_of_a_busy_node_costs_at_most_one_interval(loads, has_model_change):
    """A change of timing can make any one overload pass, so only all of them show a fix."""
    for load in loads:
        check_loss_of_busy_node(load, has_model_change)


def test_loss_of_a_busy_node_in_a_model_change_costs_at_most_three_intervals():
    check_loss_of_busy_node(0.8, has_model_change=True, max_lost_count=3)


def check_loss_of_busy_node(load, has_model_change, max_lost_count=1):
    lost_counts = []
    for node_id in (1, 2):
        cluster = start_twelve_shards("realistic")
        index = compile_change(cluster, replaced_transformers=1)
        load_nodes(cluster, load)
        post_targets(cluster, 3)
        if has_model_change:
            start_change(cluster, index)
        cluster.loop.call_later(2 if has_model_change else 7.5, cluster.kill_node, node_id)
        lost_counts.append(count_lost_intervals(cluster))
    assert max(lost_counts) <= max_lost_count


@pytest.mark.parametrize("load", [0.8])
def test_partition_between_two_of_three_sites_costs_at_most_one_interval(load):
    scenario = Scenario(
        grid=GridSpec(homes=900, cells=18, feeders=18), cluster=ClusterTable(nodes=9, sites=3)
    )
    timing = ConsensusTiming(missed_heartbeat_limit=20)  # as `init` writes it for several sites
    cluster = start_loaded_cluster(scenario, load, consensus_timing=timing, shard_count=18)
    sites = {node.id: node.site for node in cluster.settings.nodes} | {GATEWAY: None}

    def is_cut(packet):
        return {sites[packet.source], sites[packet.destination]} == {"site-1", "site-2"}

    cluster.loop.call_later(7.5, cluster.network.drop_rules.append, is_cut)
    lost_count = count_lost_intervals(cluster)
    assert lost_count <= 1


@pytest.mark.parametrize("loads", [[0.5, 2], pytest.param([3, 2.5], marks=SHORT_LEASES)], ids=str)
def test_no_lease_lapses_after_a_gateway_returns_to_busy_nodes(loads):
    """A change of timing can make any one load pass, so only all of them show a fix."""
    for load in loads:
        check_gateway_return(load)


def check_gateway_return(load):
    scenario = Scenario(grid=GridSpec(homes=1200, cells=24, feeders=12))
    cluster = start_loaded_cluster(scenario, load, shard_count=12, gateway_count=2)
    GatewayFaultInjector(cluster)._cut_off(cluster.topology.gateways[1], 60)
    count_lost_intervals(cluster, 15)
    outage_count = count_unforced_lapses(cluster)
    count_lost_intervals(cluster, 10)
    assert count_unforced_lapses(cluster) == outage_count


def test_no_online_home_lapses_while_others_keep_losing_their_links(monkeypatch):
    model = FIELD_MODELS["realistic"]._replace(offline_fraction=0.3, mean_offline_s=30)
    monkeypatch.setitem(FIELD_MODELS, "realistic", model)
    scenario = Scenario(
        grid=GridSpec(homes=3000, cells=12, feeders=2),
        field=FieldSettings("realistic", polled_fraction=0.7, poll_interval_s=20),
    )
    cluster = VirtualCluster(scenario, physics_step_s=2, shard_count=1)
    cluster.run_for(20)
    cluster.start_scenario()
    cluster.run_for(300)
    assert sum(record.forced_count for record in list_faults(cluster, Lapses)) > 1000
    assert count_unforced_lapses(cluster) == 0
