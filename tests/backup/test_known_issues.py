"""Open bugs of backups and of restored directories."""

from contextlib import suppress

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.backup import download
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async
from tests.known_issues import mark_known_issue


@mark_known_issue("one-history-disk-blocks-backup: one node's failure ends the whole step")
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
