"""A backup has the history of a majority of each shard's replicas, or fails."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.backup import download
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async
from tests.backup.support import create_operator, write_backup


@run_async
async def test_node_that_an_isolated_node_calls_down_is_still_read(monkeypatch):
    async def record_download(session, _):
        read_urls.extend(session.urls)
        return True

    read_urls = []
    monkeypatch.setattr(download, "_download_new_files", record_download)
    async with start_fake_cluster(3) as cluster, Client(cluster.config) as client:
        status = cluster.nodes[0].get_status()
        nodes = [status.nodes[0], *(replace(node, state="down") for node in status.nodes[1:])]
        for node in cluster.nodes:
            monkeypatch.setattr(node, "get_status", lambda: replace(status, nodes=nodes))

        await download._download_history(client, copier=None)

    assert read_urls == [node.url for node in cluster.nodes]


def test_history_from_a_minority_of_replicas_is_refused(tmp_path):
    operator = create_operator(tmp_path)
    backup, replicas = (
        write_backup(operator, tmp_path / "backup"),
        operator.load_config().placement[2],
    )

    download._check_history_sources(backup, set(range(4)) - {replicas[0]})
    with pytest.raises(ApiError, match="history of group 2 may be incomplete"):
        download._check_history_sources(backup, set(range(4)) - set(replicas[:2]))


@run_async
async def test_history_is_copied_from_the_other_nodes_if_one_writer_hangs(monkeypatch):
    async def download_files(session, _):
        if cluster.nodes[2].url in session.urls:
            raise ApiError("unavailable", "the history writer of node 2 is busy or has failed")
        return True

    monkeypatch.setattr(download, "_download_new_files", download_files)
    monkeypatch.setattr(download, "_RETRY_INTERVAL_S", 0)
    source_ids = None
    async with start_fake_cluster(3) as cluster, Client(cluster.config) as client:
        with suppress(ApiError):
            source_ids = await download._retry_step(
                lambda: download._download_history(client, copier=None)
            )

    assert source_ids == {0, 1}
