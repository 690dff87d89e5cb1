"""A wrong wall clock lifts no limit."""

import dataclasses
from datetime import timedelta

import pytest

from cellvpp.control.dispatcher.limit_expiry import LOG_PERIOD_S
from cellvpp.model.topology import DISPATCHER_GROUP
from tests.control.dispatcher.schedule.support import skew_wall_clocks
from tests.control.limits.test_enforcement import list_limits, set_limit, start_cluster


@pytest.mark.parametrize("fault", ["head", "next head", "every node"])
def test_limit_outlasts_a_clock_that_is_ahead_and_expires_on_time(fault):
    cluster, ahead_nodes = start_cluster(), set()
    for node in cluster.nodes:
        node.kill(False)
        offset_clock(cluster, node, ahead_nodes)
        node.start()
    cluster.wait_until_ready()
    expires_at = cluster.read_wall_clock() + timedelta(seconds=60)
    set_limit(cluster, cells=(0,), export_limit_mw=0, expires_at=expires_at)
    cluster.run_for(1)
    head_node = cluster.find_head_node(DISPATCHER_GROUP)

    if fault == "next head":
        ahead_nodes.add(head_node)
        cluster.kill_node(head_node)
        cluster.nodes[head_node].start()
        cluster.wait_until(lambda: cluster.find_head_node(DISPATCHER_GROUP) == head_node)
    else:
        ahead_nodes.update([head_node] if fault == "head" else range(len(cluster.nodes)))
    cluster.run_for((expires_at - cluster.read_wall_clock()).total_seconds() - 1)

    assert list_limits(cluster).limits
    cluster.run_for(3)
    assert not list_limits(cluster).limits


def offset_clock(cluster, node, ahead_nodes):
    node_id = node.settings.node_id

    def read_wall_clock():
        return cluster.read_wall_clock() + timedelta(hours=node_id in ahead_nodes)

    node.settings = dataclasses.replace(node.settings, read_wall_clock=read_wall_clock)


def test_limit_outlasts_a_failover_while_every_clock_is_ahead():
    cluster, ahead_nodes = start_cluster(), set()
    for node in cluster.nodes:
        node.kill(False)
        offset_clock(cluster, node, ahead_nodes)
        node.start()
    cluster.wait_until_ready()
    expires_at = cluster.read_wall_clock() + timedelta(seconds=60)
    set_limit(cluster, cells=(0,), export_limit_mw=0, expires_at=expires_at)
    ahead_nodes.update(range(len(cluster.nodes)))
    cluster.kill_node(cluster.find_head_node(DISPATCHER_GROUP))
    cluster.run_for(20)

    [head] = cluster.list_heads(DISPATCHER_GROUP)
    assert head.state.limit_table.limits
    cluster.run_for((expires_at - cluster.read_wall_clock()).total_seconds() - 1)
    assert head.state.limit_table.limits
    cluster.run_for(3)
    assert not head.state.limit_table.limits


@pytest.mark.parametrize(("outage_s", "is_ahead"), [(0, True), (30, False)])
def test_limit_runs_for_its_whole_duration_through_a_restart_of_every_node(outage_s, is_ahead):
    cluster = start_cluster()
    expires_at = cluster.read_wall_clock() + timedelta(seconds=90)
    set_limit(cluster, cells=(0,), export_limit_mw=0, expires_at=expires_at)
    cluster.run_for(45)
    for node in cluster.nodes:
        node.kill(False)
        offset_clock(cluster, node, range(len(cluster.nodes) * is_ahead))
    cluster.run_for(outage_s)
    for node in cluster.nodes:
        node.start()
    cluster.run_for(44)

    assert list_limits(cluster).limits
    cluster.run_for(LOG_PERIOD_S + 5)
    assert not list_limits(cluster).limits


def test_slow_clock_of_the_head_does_not_lengthen_a_limit():
    cluster = start_cluster()
    offsets_s = skew_wall_clocks(cluster)
    offsets_s[cluster.find_head_node(DISPATCHER_GROUP)] = -600
    cluster.run_for(5)
    expires_at = cluster.read_wall_clock() + timedelta(seconds=15)
    set_limit(cluster, cells=(0,), export_limit_mw=0, expires_at=expires_at)
    cluster.run_for((expires_at - cluster.read_wall_clock()).total_seconds() - 1)
    assert list_limits(cluster).limits
    cluster.run_for(3)
    assert not list_limits(cluster).limits


def test_limit_that_is_set_just_after_slow_clocks_are_corrected_ends_on_time():
    cluster = start_cluster()
    offsets_s = skew_wall_clocks(cluster)
    node_ids = [node.id for node in cluster.settings.nodes]
    head_id = cluster.find_head_node(DISPATCHER_GROUP)
    for node_id in node_ids:
        offsets_s[node_id] = -600 * (node_id != head_id)
    cluster.run_for(10)
    for node_id in node_ids:
        offsets_s[node_id] = 0
    expires_at = cluster.read_wall_clock() + timedelta(seconds=15)
    set_limit(cluster, cells=(0,), export_limit_mw=0, expires_at=expires_at)
    cluster.run_for(30)
    assert not list_limits(cluster).limits
