import math
from datetime import timedelta

import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


@pytest.fixture
def cluster(monkeypatch):
    """`wall_steps_s` of the result moves every wall clock."""
    read_wall_clock, steps_s = VirtualCluster.read_wall_clock, []
    monkeypatch.setattr(
        VirtualCluster,
        "read_wall_clock",
        lambda cluster: read_wall_clock(cluster) + timedelta(seconds=sum(steps_s)),
    )
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=60, cells=1, feeders=1)))
    cluster.wait_until_ready()
    cluster.wall_steps_s = steps_s
    return cluster


def get_context(cluster):
    return cluster.list_heads(DISPATCHER_GROUP)[-1].context


def compute_ages_s(cluster, time):
    context = get_context(cluster)
    return [context.now_s - each for each in context.convert_log_time(time)]


@pytest.mark.parametrize("wall_step_s", [-3600, 3600])
def test_bounds_hold_after_each_node_has_restarted_in_turn(cluster, wall_step_s):
    cluster.run_for(3)
    time, created_s = get_context(cluster).create_log_time(), cluster.loop.now_s
    cluster.wall_steps_s.append(wall_step_s)
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        cluster.run_for(2)
        node.start()
        cluster.run_for(5)
        oldest_s, expected_s, newest_s = compute_ages_s(cluster, time)
        age_s = cluster.loop.now_s - created_s
        assert newest_s - 0.01 * age_s - 0.1 <= age_s <= oldest_s + 0.01 * age_s + 0.1
        assert expected_s == pytest.approx(age_s, abs=0.5)
        assert oldest_s - newest_s < 2.5


def test_wall_clock_gives_no_bounds_after_all_nodes_have_restarted(cluster):
    time = get_context(cluster).create_log_time()
    for node_id in range(len(cluster.nodes)):
        cluster.kill_node(node_id)
    cluster.run_for(20)
    for node in cluster.nodes:
        node.start()
    cluster.run_for(10)
    assert compute_ages_s(cluster, time) == [math.inf, pytest.approx(30, abs=0.5), 0]
