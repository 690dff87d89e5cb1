import pytest

from tests.simulator.virtual.clusters import CELL_GROUP, start_cluster


@pytest.mark.parametrize("failure", ["full", "fsync"])
def test_node_exits_after_a_disk_error_and_restarts_once_the_disk_works(failure):
    cluster = start_cluster()
    node = cluster.nodes[cluster.find_head_node(CELL_GROUP)]
    node.disk.failures = [failure]
    cluster.wait_until(lambda: node.process is None, timeout_s=5)
    assert cluster.post_target(-0.01).delivered_mw == pytest.approx(-0.01, rel=0.02)
    cluster.run_for(3)
    node.disk.failures = []
    cluster.run_for(3)
    assert {group.state for group in cluster.get_status().groups} == {"healthy"}
