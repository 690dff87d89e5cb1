"""The commands `dispatch`, `status` and `export`."""

import asyncio
import contextlib
from functools import partial
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from cellvpp.protocol.entries import Finalised
from cellvpp.protocol.requests import GetReport, Refusal
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async, run_cli


@contextlib.asynccontextmanager
async def start_cluster_in(data_directory):
    async with start_fake_cluster() as cluster:
        (data_directory / "client.json").write_bytes(msgspec.json.encode(cluster.config))
        yield cluster


async def run_command(data_directory, *arguments):
    return await asyncio.to_thread(run_cli, *arguments, "--data-dir", data_directory)


@run_async
async def test_dispatch_and_status_print_their_views(tmp_path, capsys, monkeypatch):
    feeders = Mock(alarm_cell_count=[2, 1], alarms=["gateway 4 sends no valid telemetry"])
    monkeypatch.setattr("cellvpp.api.client.Client.list_feeders", AsyncMock(return_value=feeders))
    async with start_cluster_in(tmp_path):
        assert await run_command(tmp_path, "dispatch", "--export-change-mw", -800) == 0
        assert await run_command(tmp_path, "status") == 0
    output = capsys.readouterr().out
    for expected in ("Dispatch 1: target -800.000 MW", "[a]", "7 of 7 hold a lease", "Next: "):
        assert expected in output
    assert "7 lapsed" in output
    assert "Cells with alarms: 3.\n  gateway 4 sends no valid telemetry" in output


@run_async
async def test_hold_renews_the_target_until_it_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("cellvpp.cli.dispatch.RENEWAL_INTERVAL_S", 0.01)
    async with start_cluster_in(tmp_path) as cluster:
        arguments = ("dispatch", "--net-export-mw", 5, "--hold-s", 30)
        command = asyncio.create_task(run_command(tmp_path, *arguments))
        while cluster.last_sequence < 3:
            await asyncio.sleep(0.01)
        cluster.nodes[0].refusal = Refusal("conflict", "cause")
        assert await command == 1
    assert {request.net_export_mw for request in cluster.nodes[0].requests} == {5}


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["dispatch"], "exactly one of"),
        (["dispatch", "--export-change-mw", "nan"], "export_change_mw=nan"),
        (["dispatch", "--export-change-mw", "1", "--hold-s", "nan"], "--hold-s"),
        (["export", "--output", "."], "not a regular file"),
    ],
)
@run_async
async def test_bad_input_prints_one_line(tmp_path, capsys, arguments, expected_text):
    async with start_cluster_in(tmp_path) as cluster:
        assert await run_command(tmp_path, *arguments) == 2
    (line,) = capsys.readouterr().err.splitlines()
    assert expected_text in line
    assert not cluster.nodes[0].requests


@run_async
async def test_missing_client_file_is_named(tmp_path, capsys):
    assert await run_command(tmp_path, "status") == 2
    assert str(tmp_path / "client.json") in capsys.readouterr().err


@run_async
async def test_failed_export_keeps_the_previous_file(tmp_path):
    path = tmp_path / "reports.csv"
    arguments = ("export", "--output", path, "--since", "2030-01-01T00:00:08")
    async with start_cluster_in(tmp_path) as cluster:
        for _ in range(3):
            cluster.add_report()
        assert await run_command(tmp_path, *arguments) == 0
        cluster.nodes[0].refusal = Refusal("unavailable", "no quorum")
        assert await run_command(tmp_path, *arguments) == 1
    assert [line.split(",")[0] for line in path.read_text().splitlines()] == ["sequence", "2", "3"]


@run_async
async def test_dispatch_waits_for_the_final_value(tmp_path, capsys, monkeypatch):
    monkeypatch.setattr("cellvpp.api.client.FINAL_POLL_INTERVAL_S", 0.05)
    async with start_cluster_in(tmp_path) as cluster:
        cluster.add_report = partial(cluster.add_report, final_mw=None)
        arguments = ("dispatch", "--export-change-mw", -800, "--final")
        command = asyncio.create_task(run_command(tmp_path, *arguments))
        while not any(
            isinstance(each, GetReport) for node in cluster.nodes for each in node.requests
        ):
            await asyncio.sleep(0.01)
        cluster.archive.set_final(Finalised(1, -790.5, (-801.0, -780.0)))
        assert await command == 0
    assert (
        "Dispatch 1: final -790.5000 MW, between -801.0000 and -780.0000" in capsys.readouterr().out
    )
