"""The start of a large cell head stalls its node for longer than the failure timeout."""

import pytest

from cellvpp.control import node
from tests.control.support import start_cluster

STALL_S = 0.4


def stall_each_takeover(cluster, group):
    """Return the list to which the epoch of each new head of `group` is appended."""
    epochs = [cluster.list_heads(group)[-1].context.epoch]

    def stall_new_head(address, _):
        heads = cluster.list_heads(group)
        if heads and heads[-1].context.epoch > epochs[-1]:
            epochs.append(heads[-1].context.epoch)
            cluster.nodes[address].process.pause()
            cluster.loop.call_later(STALL_S, cluster.nodes[address].process.resume)

    cluster.environment.step_observers.append(stall_new_head)
    return epochs


@pytest.fixture
def cluster(monkeypatch):
    """Each shard of 600 homes has the takeover time of 300,000."""
    monkeypatch.setattr(node, "_TAKEOVER_S_PER_HOME", 500 * node._TAKEOVER_S_PER_HOME)
    return start_cluster()


def test_stall_of_a_takeover_causes_no_second_election(cluster):
    group = cluster.topology.shards[0].cell_group
    epochs = stall_each_takeover(cluster, group)
    cluster.nodes[cluster.find_head_node(group)].process.machine.replicas.start_next_term(group)
    cluster.run_for(3)
    assert len(epochs) == 2


def test_failure_timeout_returns_to_its_default_after_a_takeover(cluster):
    group = cluster.topology.shards[0].cell_group
    node_id = cluster.find_head_node(group)
    cluster.nodes[node_id].process.pause()
    cluster.run_for(STALL_S)
    assert cluster.find_head_node(group) != node_id
