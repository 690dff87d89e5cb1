"""Several failed links at once, which leave a replica with its gateway and a majority."""

import pytest

from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.cluster.test_connectivity import cut_gateway, cut_link
from tests.known_issues import mark_known_issue


@mark_known_issue("a group seals itself to three voters, of which only its head has a quorum")
@pytest.mark.parametrize(
    ("failed_links", "indices_without_gateway"),
    [
        ([(0, 3), (0, 4), (1, 2), (2, 3)], [0, 1, 2]),
        ([(0, 2), (0, 3), (1, 2), (1, 4), (2, 4)], [0, 1, 4]),
    ],
    ids=["feeder head", "cell head"],
)
def test_heads_reach_the_replica_that_can_serve_their_shard(failed_links, indices_without_gateway):
    """Links join indices in the shard's placement. Replica 3 has its gateway and a majority."""
    scenario = Scenario(
        grid=GridSpec(homes=60, cells=3, feeders=1), cluster=ClusterTable(nodes=7, replicas=5)
    )
    cluster = VirtualCluster(scenario)
    cluster.wait_until_ready()
    cluster.run_for(5)
    node_ids = cluster.settings.placement[cluster.topology.shards[0].cell_group]
    for first, second in failed_links:
        cut_link(cluster, node_ids[first], node_ids[second])
    for index in indices_without_gateway:
        cut_gateway(cluster, node_ids[index])
    cluster.run_for(60)
    assert cluster.fleet.machine.simulations[0].homes.leases.state.is_leased.all()
