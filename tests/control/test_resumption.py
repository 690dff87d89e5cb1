"""A new head continues the dispatch in force without the desk, and never beyond its expiry."""

import pytest
from msgspec.structs import replace

from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.protocol.views import Report
from cellvpp.simulator.field_events import CloudEdge
from tests.control.estimation.test_estimates import LOAD_NOISE_MW, measure_change_mw
from tests.control.support import restart_every_node, start_cluster
from tests.simulator.virtual.clusters import record_messages


@pytest.mark.parametrize("node_id", range(3))
def test_new_heads_hold_a_net_export_through_a_cloud(node_id):
    changes_mw = []
    for has_failover in (False, True):
        cluster = start_cluster([CloudEdge(at_s=3, solar_systems=500, ramp_s=0)])
        target = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=1.0)
        report = cluster.send_request(target, Report)
        cluster.run_for(1)
        if has_failover:
            cluster.kill_node(node_id)
        cluster.run_for(9)
        changes_mw.append(measure_change_mw(cluster))
    assert changes_mw[0] > report.expected_mw + 0.5
    assert changes_mw[1] == pytest.approx(changes_mw[0], abs=2 * LOAD_NOISE_MW)


@pytest.mark.parametrize("role", ["cell", "dispatcher"])
def test_resumed_setpoints_end_with_their_target(role):
    cluster = start_cluster()
    group = cluster.topology.shards[0].cell_group if role == "cell" else DISPATCHER_GROUP
    expiry_s = cluster.loop.now_s + cluster.scenario.timing.target_validity_s
    cluster.post_target(-2.0)
    for _ in range(2):
        cluster.run_for(1)
        cluster.kill_node(node_id := cluster.find_head_node(group))
        cluster.run_for(2)
        cluster.nodes[node_id].start()
    cluster.loop.run_until(expiry_s - 2)
    assert measure_change_mw(cluster) == pytest.approx(-2.0, abs=2 * LOAD_NOISE_MW)
    cluster.loop.run_until(expiry_s + 0.1)
    assert measure_change_mw(cluster) == 0


def test_dispatch_of_unknown_age_is_not_resumed():
    cluster = start_cluster()
    cluster.post_target(-2.0)
    cluster.run_for(0.5)
    frames = record_messages(cluster, Setpoints)
    restart_every_node(cluster)
    cluster.run_for(4)
    assert frames == []
