from collections import Counter
from random import Random

import pytest

from cellvpp.control.cluster.placement import adapt_placement, extend_dispatcher_group, place_groups
from cellvpp.control.host.settings import NodeInfo
from cellvpp.errors import InputError
from cellvpp.model.topology import DISPATCHER_GROUP
from checks.harness.consensus import create_node_info, create_shards

RANDOM = Random(0)
SHARDS = create_shards([RANDOM.randint(50_000, 80_000) for _ in range(48)])


def create_nodes(count, site_count=3):
    return [create_node_info(node, site_count) for node in range(count)]


def compute_imbalance(placement, node_count, rank_count):
    """Return the largest device count of a node over the mean, for the first ranks."""
    loads = Counter()
    for shard in SHARDS:
        loads.update(dict.fromkeys(placement[shard.cell_group][:rank_count], shard.device_count))
    return max(loads.values()) * node_count / loads.total()


def count_most_in_one_site(placement):
    return max(max(Counter(node % 3 for node in nodes).values()) for nodes in placement.values())


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("node_count", [6, 12])
def test_placement_is_balanced_and_survives_a_site(node_count, replica_count):
    placement = place_groups(SHARDS, create_nodes(node_count), replica_count)
    assert list(placement) == list(range(97))
    assert {len(set(nodes)) for nodes in placement.values()} == {replica_count}
    assert count_most_in_one_site(placement) == replica_count // 2
    assert compute_imbalance(placement, node_count, 1) < 1.05
    assert compute_imbalance(placement, node_count, replica_count) < 1.1


@pytest.mark.parametrize("node_count", [6, 54])
def test_lost_sites_heads_spread_evenly_and_avoid_the_dispatchers_successor(node_count):
    random = Random(1)
    shards = create_shards([random.randint(170_000, 200_000) for _ in range(3 * node_count)])
    placement = place_groups(shards, create_nodes(node_count), 3)
    members = [placement[shard.cell_group] for shard in shards]
    takeovers = [Counter(each[1] for each in members if each[0] % 3 == site) for site in range(3)]
    assert [max(counts.values()) for counts in takeovers] == [2] * 3
    head, successor, _ = placement[DISPATCHER_GROUP]
    assert takeovers[head % 3][successor] == 0


def test_replicas_in_one_site_use_different_hosts():
    nodes = [NodeInfo(node, "main", f"host{node // 4}", "") for node in range(12)]
    for members in place_groups(SHARDS, nodes, 3).values():
        assert len({node // 4 for node in members}) == 3


@pytest.mark.parametrize("separate_heads", [False, True])
def test_heads_of_a_shard_are_together_unless_separated(separate_heads):
    initial = place_groups(SHARDS, create_nodes(6), 3, separate_heads)
    for placement in (initial, adapt_placement(initial, SHARDS, create_nodes(9)[1:])):
        for shard in SHARDS:
            feeder_nodes, cell_nodes = placement[shard.feeder_group], placement[shard.cell_group]
            assert set(feeder_nodes) == set(cell_nodes)
            assert (feeder_nodes[0] != cell_nodes[0]) == separate_heads


def test_removing_a_node_moves_only_its_replicas():
    nodes = create_nodes(12)
    initial = place_groups(SHARDS, nodes, 3)
    assert adapt_placement(initial, SHARDS, nodes) == initial
    placement = adapt_placement(initial, SHARDS, nodes[1:])
    for group, members in initial.items():
        kept = tuple(node for node in members if node != 0)
        assert placement[group][: len(kept)] == kept
        assert len(set(placement[group]) - {0}) == 3
    assert count_most_in_one_site(placement) == 1


def test_absent_node_without_a_replacement_ranks_last():
    nodes = create_nodes(3)
    placement = adapt_placement(place_groups(SHARDS, nodes, 3), SHARDS, nodes[1:])
    assert {members[2] for members in placement.values()} == {0}


@pytest.mark.parametrize("replica_count", [3, 5])
def test_growth_balances_and_keeps_the_site_spread(replica_count):
    initial = place_groups(SHARDS, create_nodes(6), replica_count)
    placement = adapt_placement(initial, SHARDS, create_nodes(12))
    assert count_most_in_one_site(placement) == replica_count // 2
    assert compute_imbalance(placement, 12, replica_count) < 1.15
    assert compute_imbalance(placement, 12, 1) < 1.25


@pytest.mark.parametrize(
    ("node_count", "site_count", "expected_count"),
    [(12, 1, 3), (12, 2, 3), (8, 3, 3), (9, 3, 9), (99, 3, 9), (12, 4, 7), (12, 5, 5)],
)
def test_dispatcher_gets_the_fewest_replicas_that_survive_a_site_and_a_node(
    node_count, site_count, expected_count
):
    members = extend_dispatcher_group((2, 0, 1), create_nodes(node_count, site_count), [])
    assert (members[:3], len(set(members))) == ((2, 0, 1), expected_count)


def test_dispatcher_keeps_its_replica_count_while_a_site_is_down():
    nodes = create_nodes(12)
    live_nodes = [node for node in nodes if node.id % 3]
    members = extend_dispatcher_group((1, 2, 4), live_nodes, nodes[::3])
    assert [node % 3 == 0 for node in members] == [False] * 8 + [True]


def test_heads_stay_in_their_sites_through_growth():
    head_sites = [f"site{(group + 1) // 2 % 3}" for group in range(97)]
    initial = place_groups(SHARDS, create_nodes(6), 3, head_sites=head_sites)
    for placement in (initial, adapt_placement(initial, SHARDS, create_nodes(12), head_sites)):
        assert [f"site{nodes[0] % 3}" for nodes in placement.values()] == head_sites
        assert count_most_in_one_site(placement) == 1


@pytest.mark.parametrize(
    ("node_count", "replica_count", "message"), [(4, 4, "3 or 5"), (4, 5, "need 5 nodes")]
)
def test_impossible_counts_are_refused(node_count, replica_count, message):
    with pytest.raises(InputError, match=message):
        place_groups(SHARDS, create_nodes(node_count), replica_count)


def test_sites_that_leave_a_majority_in_one_are_refused():
    nodes = [NodeInfo(node, site, f"host{node}", "") for node, site in enumerate("aaabc")]
    with pytest.raises(InputError, match="site 'a' would hold a majority of 5 replicas"):
        place_groups(SHARDS, nodes, 5)
    for replica_count, extra_nodes in ((3, []), (5, [NodeInfo(5, "b", "host5", "")])):
        sites = [node.site for node in (*nodes, *extra_nodes)]
        for members in place_groups(SHARDS, [*nodes, *extra_nodes], replica_count).values():
            assert max(Counter(sites[node] for node in members).values()) == replica_count // 2


@pytest.mark.parametrize("replica_count", [3, 5])
def test_no_site_keeps_a_majority_after_a_host_moves_to_a_third_one(replica_count):
    nodes = [
        NodeInfo(node, "ab"[node % 2], f"host-{node}", "") for node in range(replica_count + 1)
    ]
    added = [NodeInfo(10 + index, "c", f"new-{index}", "") for index in range(replica_count // 2)]
    initial = place_groups(SHARDS, nodes, replica_count)
    for drained in nodes:
        remaining = [node for node in nodes + added if node != drained]
        sites = {node.id: node.site for node in remaining}
        for members in adapt_placement(initial, SHARDS, remaining).values():
            assert max(Counter(map(sites.get, members)).values()) == replica_count // 2
