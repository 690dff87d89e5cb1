"""When the survivors of a site's loss load the shards of their replacement replicas."""

from collections import defaultdict
from itertools import pairwise

import pytest

from cellvpp.control.cluster.replica_admission import LOAD_INTERVAL_S
from cellvpp.control.host.model_catalog import ModelCatalog
from cellvpp.control.host.shedding import LoadShedder
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


def record_load_times(cluster, monkeypatch):
    """Return, by catalog, the times at which loads of shards start from now on."""
    times_s, poll_shard = defaultdict(list), ModelCatalog.poll_shard

    def record_load(catalog, model, shard_id):
        if not catalog.has_started_load(model, shard_id):
            times_s[catalog].append(cluster.loop.now_s)
        return poll_shard(catalog, model, shard_id)

    monkeypatch.setattr(ModelCatalog, "poll_shard", record_load)
    return times_s


@pytest.mark.parametrize(("is_busy", "timeout_s"), [(False, 8), (True, 20)])
def test_only_busy_nodes_space_their_loads_and_all_replace_the_site(
    monkeypatch, is_busy, timeout_s
):
    grid = GridSpec(homes=120, cells=12, feeders=12)
    table = ClusterTable(nodes=6, sites=3, cells_per_group=1)
    cluster = VirtualCluster(Scenario(grid=grid, cluster=table))
    cluster.wait_until_ready()
    cluster.run_for(2)
    monkeypatch.setattr(LoadShedder, "has_spare_capacity", not is_busy)
    times_s, lost_s = record_load_times(cluster, monkeypatch), cluster.loop.now_s
    nodes = cluster.settings.nodes
    lost_nodes = {node.id for node in nodes if node.site == nodes[0].site}
    for node_id in lost_nodes:
        cluster.kill_node(node_id)
    cluster.run_for(timeout_s)
    for group in cluster.get_status().groups[1:]:
        assert (group.state, lost_nodes & set(group.replicas)) == ("healthy", set())
    gaps_s = [end - start for each in times_s.values() for start, end in pairwise([lost_s, *each])]
    assert len(gaps_s) == 12
    assert {gap_s >= LOAD_INTERVAL_S for gap_s in gaps_s} == {is_busy}
