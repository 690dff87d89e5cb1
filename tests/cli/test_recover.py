"""`cellvpp recover` accounts for nodes that only the operator's cluster file knows."""

from unittest.mock import AsyncMock, Mock, call

import pytest

from cellvpp.api.client import Client
from cellvpp.cli import recover
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterConfig, NodeConfig
from cellvpp.protocol.views import Status
from checks.harness.processes import run_async
from tests.cli.test_api_commands import run_command, start_cluster_in


def create_config(revoked_nodes=()):
    nodes = tuple(
        NodeConfig(node_id, "site", "host", "127.0.0.1", 7000 + node_id, 8000 + node_id)
        for node_id in range(5)
    )
    return ClusterConfig(
        cluster_id="cluster",
        model_digest="model",
        tls=False,
        revoked_nodes=revoked_nodes,
        replicas=3,
        placement=((0, 1, 2),),
        nodes=nodes,
        gateways=(),
    )


@pytest.mark.parametrize(("named_ids", "expected"), [([], 2), ([3], 2), ([3, 4], 0)])
@run_async
async def test_nodes_that_the_cluster_has_forgotten_must_be_named(
    tmp_path, monkeypatch, capsys, named_ids, expected
):
    config = create_config()
    known_nodes = [Mock(id=node_id, url="") for node_id in range(3)]
    status = Status(node=0, dispatcher_head=0, nodes=known_nodes, groups=[])
    recover_groups = AsyncMock(return_value=status)
    monkeypatch.setattr(Client, "get_status", AsyncMock(return_value=status))
    monkeypatch.setattr(Client, "recover_groups", recover_groups)
    async with start_cluster_in(tmp_path):
        ClusterDirectory(tmp_path).save_config(config)
        assert await run_command(tmp_path, "recover", *named_ids, "--accept-data-loss") == expected

    if expected:
        assert "4] of cluster.toml are unreachable" in capsys.readouterr().err
        recover_groups.assert_not_called()
    else:
        assert recover_groups.await_args_list == [call([])]


@pytest.mark.parametrize("named_ids", [[3], [3, 4]])
@run_async
async def test_revoked_node_may_be_named_or_omitted(tmp_path, monkeypatch, named_ids):
    known_nodes = [Mock(id=node_id, url="") for node_id in range(4)]
    status = Status(node=0, dispatcher_head=0, nodes=known_nodes, groups=[])
    recover_groups = AsyncMock(return_value=status)
    monkeypatch.setattr(Client, "get_status", AsyncMock(return_value=status))
    monkeypatch.setattr(Client, "recover_groups", recover_groups)
    async with start_cluster_in(tmp_path):
        ClusterDirectory(tmp_path).save_config(create_config(revoked_nodes=(4,)))
        assert await run_command(tmp_path, "recover", *named_ids, "--accept-data-loss") == 0

    recover_groups.assert_awaited_with([3])


def create_client(states):
    """Return a client whose only group has each of `states` for one poll."""
    statuses = [Mock(groups=[Mock(state=state)]) for state in states]
    return Mock(get_status=AsyncMock(side_effect=statuses))


@pytest.mark.parametrize("first_state", ["waiting", "electing"])
@run_async
async def test_command_waits_for_a_recovery_that_the_first_polls_do_not_show(
    monkeypatch, first_state
):
    monkeypatch.setattr(recover, "POLL_INTERVAL_S", 0)
    client = create_client([*[first_state] * 3, *["recovering"] * 300, "electing", "degraded"])

    assert (await recover._wait_for_leases(client)).groups[0].state == "degraded"


@run_async
async def test_command_ends_while_a_group_waits_for_replacement_nodes(monkeypatch):
    monkeypatch.setattr(recover, "POLL_INTERVAL_S", 0)

    assert (await recover._wait_for_leases(create_client(["waiting"] * 100))).groups
