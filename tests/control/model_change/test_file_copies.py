"""Every node stores every file of the active model, whichever replicas it holds."""

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.messages import FileChunk
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.model_change.support import (
    compile_change,
    get_model,
    start_change,
    wait_for_stage,
)
from tests.simulator.virtual.clusters import hold_packets

NODE_COUNT = 7


def start_cluster():
    """Return a cluster in which no node holds every shard, and a change of all its shards."""
    scenario = Scenario(
        grid=GridSpec(homes=120, cells=6, feeders=6), cluster=ClusterTable(nodes=NODE_COUNT)
    )
    timing = ConsensusTiming(heartbeat_s=0.2)
    cluster = VirtualCluster(scenario, consensus_timing=timing, shard_count=6)
    cluster.wait_until_ready()
    return cluster, compile_change(cluster, replaced_transformers=6)


def list_complete_nodes(cluster, index):
    return [
        node_id
        for node_id, node in enumerate(cluster.nodes)
        if all(digest in node.settings.store for digest in index.list_digests())
    ]


def list_problems(cluster):
    groups = cluster.get_status().groups
    return {group.id: group.detail for group in groups if group.state != "healthy"}


def drop_chunks(cluster, digest):
    hold_packets(
        cluster,
        lambda packet: isinstance(packet.message, FileChunk) and packet.message.digest == digest,
    )


def test_every_node_stores_every_file_and_fetches_it_again_after_a_disk_loss():
    cluster, index = start_cluster()
    start_change(cluster, index, activation="at_once")
    wait_for_stage(cluster, "activating", "active")
    assert 2 * len(list_complete_nodes(cluster, index)) > NODE_COUNT

    cluster.kill_node(3)
    cluster.nodes[3].damage_disk("empty")
    cluster.nodes[3].start()
    cluster.run_for(15)

    assert len(list_complete_nodes(cluster, index)) == NODE_COUNT
    assert list_problems(cluster) == {}


def test_change_is_not_activated_while_only_the_replicas_of_a_shard_have_its_file():
    cluster, index = start_cluster()
    shard, store = index.shards[0], cluster.settings.store
    for node_id in cluster.get_status().groups[shard.cell_group].replicas:
        cluster.nodes[node_id].settings.store.put(bytes(store.read(shard.bundle_digest)))
    drop_chunks(cluster, shard.bundle_digest)
    start_change(cluster, index, activation="at_once", timeout_s=10)

    assert "got its files" in wait_for_stage(cluster, "aborted").error
    assert get_model(cluster).version == 1


def test_status_names_a_node_that_lacks_the_file_of_a_shard_that_it_does_not_host():
    cluster, _ = start_cluster()
    shard = cluster.topology.shards[0]
    node_id = min(set(range(NODE_COUNT)) - set(cluster.settings.placement[shard.cell_group]))
    drop_chunks(cluster, shard.bundle_digest)
    del cluster.nodes[node_id].settings.store.contents[shard.bundle_digest]
    cluster.run_for(3)

    detail = f"the model's files are missing on node {node_id}"
    assert list_problems(cluster) == {shard.feeder_group: detail, shard.cell_group: detail}
    cluster.network.drop_rules.clear()
    cluster.run_for(5)
    assert list_problems(cluster) == {}


def test_status_names_a_head_that_lacks_its_model_and_other_files_are_still_fetched():
    cluster, _ = start_cluster()
    *lost_shards, kept_shard = cluster.topology.shards
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        for shard in cluster.topology.shards if node_id else lost_shards:
            del node.settings.store.contents[shard.bundle_digest]
        node.start()
    cluster.run_for(20)

    problems = list_problems(cluster)
    assert all("its head, node" in problems[shard.cell_group] for shard in lost_shards)
    assert all(kept_shard.bundle_digest in node.settings.store for node in cluster.nodes)
    assert kept_shard.cell_group not in problems


def test_change_is_activated_after_the_loss_of_a_site_with_half_of_the_nodes():
    scenario = Scenario(
        grid=GridSpec(homes=120, cells=6, feeders=6), cluster=ClusterTable(nodes=4, sites=3)
    )
    timing = ConsensusTiming(heartbeat_s=0.2)
    cluster = VirtualCluster(scenario, consensus_timing=timing, shard_count=6)
    cluster.wait_until_ready()
    index = compile_change(cluster, replaced_transformers=6)
    for node_id in (0, 1):
        assert cluster.settings.nodes[node_id].site == "site-0"
        cluster.kill_node(node_id)
    cluster.run_for(10)

    start_change(cluster, index, activation="at_once", timeout_s=10)

    wait_for_stage(cluster, "active")
    assert {2, 3}.issubset(list_complete_nodes(cluster, index))
