"""Open bugs of backups and of restored directories."""

import shutil
from contextlib import suppress

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.backup import download
from cellvpp.runtime.wal import store as log_store
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async
from tests.known_issues import mark_known_issue
from tests.runtime.wal.test_store import (
    create_chunk_record,
    create_entry_record,
    read_group,
    write_records,
)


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


@mark_known_issue("K25: a log that an earlier release started keeps its low segment numbers")
def test_copy_of_a_restored_log_overwrites_no_segment_of_an_earlier_release(tmp_path, monkeypatch):
    monkeypatch.setattr(log_store, "SEGMENT_BYTES", 1)  # each write starts a segment
    restored_path, live_path = tmp_path / "restored", tmp_path / "live"
    restored_path.mkdir()
    live_path.mkdir()
    chunk_count = log_store.SPARE_SEGMENT_COUNT + 4
    write_records(
        restored_path,
        [create_chunk_record(1, each, each == chunk_count - 1) for each in range(chunk_count)],
    )
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(log_store, "_FIRST_SPARE_SEGMENT", 1)
        log_store.LogStore(live_path).preallocate_segments()
    write_records(live_path, [create_chunk_record(5), *map(create_entry_record, (6, 7))])

    shutil.copytree(restored_path, live_path, dirs_exist_ok=True)

    assert [index for index, _, _ in read_group(live_path).list_commands()] == [6, 7]
