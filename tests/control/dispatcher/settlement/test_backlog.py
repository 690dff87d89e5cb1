"""A fault leaves none of the sampler's backlog unmeasured."""

from datetime import UTC, datetime, timedelta

import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.requests import ListIntervals
from cellvpp.protocol.settlement import SettlementPage
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

PERIOD_START = datetime(2000, 1, 1, 12, tzinfo=UTC)


def run_until(cluster, time_s):
    cluster.run_for(time_s - (cluster.read_wall_clock() - PERIOD_START).total_seconds())


def start_period(**field):
    """Each of the three nodes heads one cell group."""
    grid = GridSpec(homes=300, cells=6, feeders=3)
    scenario = Scenario(grid=grid, start_time="11:59:00", field=FieldSettings(**field))
    cluster = VirtualCluster(scenario, shard_count=3, physics_step_s=1)
    cluster.wait_until_ready()
    cluster.start_scenario()
    run_until(cluster, 0)
    return cluster


def restart_nodes(cluster, node_ids, outage_s):
    for node_id in node_ids:
        cluster.kill_node(node_id)
        cluster.loop.call_later(outage_s, cluster.nodes[node_id].start)


def settle_period(cluster):
    run_until(cluster, 350)
    query = ListIntervals(since=PERIOD_START, until=PERIOD_START + timedelta(seconds=1))
    [row] = cluster.send_request(query, SettlementPage).intervals
    return row


@pytest.mark.parametrize("polled_fraction", [0.0, 0.3])
def test_row_without_a_target_is_final_after_the_crash_of_one_node(polled_fraction):
    """The node heads the dispatcher and a cell group, and stops 2 s before a batch ends."""
    cluster = start_period(polled_fraction=polled_fraction, poll_interval_s=60)
    run_until(cluster, 88)
    node_id = cluster.find_head_node(DISPATCHER_GROUP)
    restart_nodes(cluster, [node_id], outage_s=15)

    row = settle_period(cluster)

    assert (row.status, row.measured_s) == ("final", 300)


@pytest.mark.parametrize("outage_s", [40, 100, 118])
def test_row_of_direct_homes_is_final_after_an_outage_of_under_two_minutes(outage_s):
    """All nodes stop 2 s after the end of a batch, which is not logged yet."""
    cluster = start_period()
    run_until(cluster, 61)
    cluster.post_target(-0.1)
    run_until(cluster, 92)
    restart_nodes(cluster, range(len(cluster.nodes)), outage_s)

    row = settle_period(cluster)

    assert (row.status, row.measured_s) == ("final", 300)
    assert row.measured_request_mwh == pytest.approx(row.requested_mwh)
