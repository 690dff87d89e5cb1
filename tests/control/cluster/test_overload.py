from cellvpp.audit.records import Lapses
from cellvpp.model.topology import DISPATCHER_GROUP
from tests.control.support import start_cluster


def count_lapse_records(cluster):
    return sum(isinstance(record, Lapses) for _, record in cluster.environment.field_records)


def test_leases_are_renewed_by_a_node_that_finds_a_post_in_each_short_burst():
    cluster = start_cluster()
    node_id = cluster.find_head_node(DISPATCHER_GROUP)
    process, request = cluster.nodes[node_id].process, cluster.create_target(-0.1)
    assert any(process.machine.get_head(shard.cell_group) for shard in cluster.topology.shards)
    for _ in range(100):
        process.pause()
        cluster.submit_request(node_id, request, lambda _: None)
        cluster.run_for(0.2)
        process.resume()
        cluster.run_for(0.02)
    assert cluster.find_head_node(DISPATCHER_GROUP) == node_id
    assert count_lapse_records(cluster) == 0


def test_head_that_cannot_renew_hands_off_before_a_lease_lapses(monkeypatch):
    cluster = start_cluster()
    group = cluster.topology.shards[0].cell_group
    node_id = cluster.find_head_node(group)
    with monkeypatch.context() as patch:
        patch.setattr("cellvpp.simulator.virtual.process._BACKGROUND_SLICE_S", 0.005)
        patch.setattr(cluster.nodes[node_id].process.machine, "run_background", lambda now_s: None)
        cluster.run_for(20)
    assert count_lapse_records(cluster) == 0
    assert cluster.find_head_node(group) != node_id
    cluster.run_for(55)
    assert cluster.find_head_node(group) == node_id
