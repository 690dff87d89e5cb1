from cellvpp.control.node import PRODUCTION_ROLES
from cellvpp.grid.spec import GridSpec
from cellvpp.runtime.process.heap_reserve import (
    BYTES_PER_HOME,
    CHUNK_BYTES,
    HeapReserve,
    count_standby_homes,
)
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

HOME_COUNT = 5 * CHUNK_BYTES // BYTES_PER_HOME + 1


def list_chunk_counts(reserve, home_count, review_count):
    counts = []
    for _ in range(review_count):
        reserve.review_size(home_count)
        counts.append(reserve.size_bytes // CHUNK_BYTES)
    return counts


def test_reserve_grows_by_one_chunk_in_each_review_and_shrinks_at_once():
    reserve = HeapReserve()
    assert list_chunk_counts(reserve, HOME_COUNT, 7) == [1, 2, 3, 4, 5, 5, 5]
    assert list_chunk_counts(reserve, 1000, 2) == [0, 0]


def test_reserve_is_released_before_a_cell_head_is_built_and_refilled_later():
    reserve = HeapReserve()
    roles = reserve.wrap_roles(PRODUCTION_ROLES._replace(cell=lambda *_: reserve.size_bytes))
    list_chunk_counts(reserve, HOME_COUNT, 5)

    assert roles.cell(None, None, None) == CHUNK_BYTES

    counts = list_chunk_counts(reserve, HOME_COUNT, 60)
    assert counts[:40] == [1] * 40 and counts[-1] == 5


def test_only_a_follower_of_a_cell_group_needs_a_reserve():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=24, cells=4, feeders=1)))
    cluster.wait_until_ready()
    head_id = cluster.find_head_node(cluster.topology.shards[0].cell_group)
    counts = [count_standby_homes(node.process.machine) for node in cluster.nodes]
    assert counts == [24 * (node_id != head_id) for node_id in range(3)]
