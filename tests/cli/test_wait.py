"""`cellvpp wait` returns only when any one host may stop."""

import asyncio
from unittest.mock import AsyncMock

import pytest
import typer

from cellvpp.cli.wait import wait_until_healthy
from cellvpp.protocol.history import RepairStatus
from cellvpp.protocol.views import GroupStatus, NodeStatus, Status


def run_wait(hosts, replicas, states, drained_node_id=None):
    nodes = [
        NodeStatus(node_id, 1, "", "main", states.get(node_id, "up"), 0, node_id in replicas, host)
        for node_id, host in enumerate(hosts)
    ]
    group = GroupStatus(0, "dispatcher", replicas[0], 1, replicas, "healthy", "")
    client = AsyncMock()
    client.get_status.return_value = Status(0, replicas[0], nodes, [group])
    client.get_history_repairs.return_value = RepairStatus([])
    asyncio.run(wait_until_healthy(client, 0, drained_node_id))
    return client.get_status.await_count


@pytest.mark.parametrize(
    ("states", "message"),
    [({0: "down", 1: "down"}, "node 0 is down"), ({}, "host b has 2 of the 3 replicas of group 0")],
)
def test_wait_blocks_until_a_restarted_host_has_its_replicas_again(capsys, states, message):
    with pytest.raises(typer.Exit):
        run_wait("aabbcc", [2, 3, 4], states)
    assert message in capsys.readouterr().err


def test_wait_blocks_while_a_replica_moves_off_a_host():
    with pytest.raises(typer.Exit):
        run_wait("aabbcc", [0, 2, 3, 4], {})


@pytest.mark.parametrize(
    ("hosts", "replicas", "states", "drained_node_id"),
    [
        ("aabbcc", [0, 2, 4], {}, None),
        ("aaa", [0, 1, 2], {}, None),
        ("aabbcc", [2, 3, 4], {0: "drained", 1: "drained"}, None),
        ("aabbcc", [2, 3, 4], {0: "drained", 1: "down"}, 0),
    ],
)
def test_wait_accepts_the_best_spread_that_the_hosts_allow(
    hosts, replicas, states, drained_node_id
):
    assert run_wait(hosts, replicas, states, drained_node_id) == 5
