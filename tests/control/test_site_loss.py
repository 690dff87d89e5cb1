"""Dispatch through the loss of a site and then of the dispatcher's head, with default settings."""

import pytest

from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster

TARGET_MW = -0.02


def fail_site_and_dispatcher_head(node_count, delay_s, loses_power=True):
    grid = GridSpec(homes=10 * node_count, cells=node_count, feeders=node_count)
    cluster = VirtualCluster(Scenario(grid=grid, cluster=ClusterTable(nodes=node_count, sites=3)))
    watch_promises(cluster)
    cluster.wait_until_ready()
    cluster.run_for(5)
    nodes = cluster.settings.nodes
    lost_site = nodes[cluster.find_head_node(DISPATCHER_GROUP)].site
    for node in nodes:
        if node.site == lost_site:
            cluster.kill_node(node.id)
    cluster.run_for(delay_s)
    node_id = cluster.find_head_node(DISPATCHER_GROUP)
    cluster.kill_node(node_id, loses_power)
    cluster.run_for(2)
    return cluster, node_id


def list_unserved_groups(cluster):
    return [group.id for group in cluster.get_status().groups if group.head is None]


def test_only_the_shards_without_a_majority_stop_and_only_until_the_node_restarts():
    cluster, node_id = fail_site_and_dispatcher_head(9, delay_s=0.6)
    groups = [group for group, nodes in cluster.settings.placement.items() if node_id in nodes]
    assert list_unserved_groups(cluster) == [group for group in groups if group != DISPATCHER_GROUP]
    assert cluster.post_target(TARGET_MW).delivered_mw < 0
    cluster.nodes[node_id].start()
    cluster.run_for(2)
    assert list_unserved_groups(cluster) == []


def test_no_shard_stops_once_the_lost_site_is_replaced_and_its_replicas_move_back():
    cluster, _ = fail_site_and_dispatcher_head(9, delay_s=8)
    assert list_unserved_groups(cluster) == []
    assert cluster.post_target(TARGET_MW).delivered_mw == pytest.approx(TARGET_MW, rel=0.01)
    for node in cluster.nodes:
        node.start()
    cluster.run_for(10)
    for group in cluster.get_status().groups[1:]:
        assert group.state == "healthy"
        assert set(group.replicas) == set(cluster.settings.placement[group.id])


@pytest.mark.parametrize("delay_s", [0.6, 4])
def test_three_nodes_meet_the_target_two_intervals_after_the_second_power_loss(delay_s):
    cluster, node_id = fail_site_and_dispatcher_head(3, delay_s)
    cluster.nodes[node_id].start()
    cluster.run_for(6)
    assert cluster.post_target(TARGET_MW).delivered_mw == pytest.approx(TARGET_MW, rel=0.01)


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_node_that_crashes_before_the_seal_keeps_its_vote_only_with_a_complete_log(disk):
    cluster, node_id = fail_site_and_dispatcher_head(3, delay_s=0, loses_power=False)
    cluster.nodes[node_id].damage_disk(disk)
    cluster.nodes[node_id].start()
    cluster.run_for(2)
    assert (list_unserved_groups(cluster) == []) == (disk == "intact")
