import asyncio
from datetime import UTC, datetime

import msgspec
import pytest

from cellvpp.api.client import Client
from cellvpp.cli.wait import wait_until_healthy
from cellvpp.history.service import HistoryService
from cellvpp.protocol.history import FailedPeriod, RepairStatus, ReplicaRepair
from cellvpp.protocol.requests import Refusal
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async, run_cli, wait_until


@run_async
async def test_drain_succeeds_once_a_starting_node_is_counted(tmp_path):
    async with start_fake_cluster() as cluster:
        [node] = cluster.nodes
        node.refusal = Refusal("conflict", "draining node 2 would leave 2 reachable nodes")
        (tmp_path / "client.json").write_bytes(msgspec.json.encode(cluster.config))
        command = asyncio.create_task(
            asyncio.to_thread(run_cli, "drain", 2, "--data-dir", tmp_path)
        )
        await wait_until(lambda: node.requests)
        node.refusal = None
        assert await command == 0


@pytest.mark.parametrize(("age_s", "exit_code"), [(None, 1), (60.0, 1), (0.0, 0)])
@run_async
async def test_drain_waits_for_a_new_history_repair(tmp_path, monkeypatch, age_s, exit_code):
    async def fetch_repair_status(_):
        return RepairStatus([ReplicaRepair(0, age_s)])

    monkeypatch.setattr(HistoryService, "fetch_repair_status", fetch_repair_status)
    async with start_fake_cluster() as cluster:
        (tmp_path / "client.json").write_bytes(msgspec.json.encode(cluster.config))
        arguments = "drain", 2, "--timeout-s", 1, "--data-dir", tmp_path
        assert await asyncio.to_thread(run_cli, *arguments) == exit_code


@run_async
async def test_wait_names_a_period_whose_summation_fails(monkeypatch, capsys):
    async def fetch_repair_status(_):
        period = FailedPeriod(2, datetime(2027, 1, 9, 12, 5, tzinfo=UTC))
        return RepairStatus([ReplicaRepair(0, 0.0, [period])])

    monkeypatch.setattr(HistoryService, "fetch_repair_status", fetch_repair_status)
    async with start_fake_cluster() as cluster, Client(cluster.config) as client:
        await wait_until_healthy(client, 60)
    assert "history of shard 2 from 2027-01-09T12:05:00Z" in capsys.readouterr().err
