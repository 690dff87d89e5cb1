import pytest

from cellvpp.deployment.node_counts import (
    count_required_nodes,
    describe_node_shortage,
    estimate_node_cores,
)


@pytest.mark.parametrize("site_count", [1, 2, 3, 4, 5])
@pytest.mark.parametrize("node_cores", [3.0, 4.5, 6.75, 45.0])
def test_required_count_is_the_least_without_a_warning(node_cores, site_count):
    def describe_shortage(count):
        return describe_node_shortage(node_cores, [node % site_count for node in range(count)])

    count = count_required_nodes(node_cores, site_count)
    assert describe_shortage(count) is None
    assert f"use {count} nodes" in describe_shortage(count - 1)


def test_largest_site_must_be_dispensable():
    node_cores = estimate_node_cores(3_000_000, 3, has_curves=False)
    assert describe_node_shortage(node_cores, "aaaabbbbcccc") is None
    assert "4 of 12 nodes survive" in describe_node_shortage(node_cores, "aaaaaaaabbcc")
