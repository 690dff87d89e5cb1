import pytest
from msgspec.structs import replace

from cellvpp.history.files import HistoryFiles
from cellvpp.history.spool import (
    IDLE_TIMEOUT_S,
    RETRY_INTERVAL_S,
    SampleSpool,
    list_pending_periods,
)
from cellvpp.history.store import HistoryStore
from tests.history.support import create_sample, list_paths


def store_samples(root, times_s):
    spool = SampleSpool(HistoryFiles(root))
    for time_s in times_s:
        spool.store_sample(create_sample(time_s))
    return spool


def finish_periods(root, spool, now_s):
    """Return the observed time of each stored period."""
    spool.finish_periods("samples/0", now_s)
    rows = HistoryStore(HistoryFiles(root)).read_rows("homes", 0, range(900))
    return rows["observed_s"].to_list()


def test_restarted_process_finishes_the_period_and_adds_late_samples(tmp_path):
    store_samples(tmp_path, range(10, 101, 10))
    spool = store_samples(tmp_path, range(200, 291, 10))
    assert finish_periods(tmp_path, spool, 0) == []
    store_samples(tmp_path, [305])
    assert finish_periods(tmp_path, spool, 1) == [210]
    store_samples(tmp_path, range(110, 200, 10))
    assert finish_periods(tmp_path, spool, 2) == [300]


def test_samples_are_summed_before_they_are_deleted_even_if_none_closes_the_period(tmp_path):
    spool = store_samples(tmp_path, range(10, 351, 10))
    assert finish_periods(tmp_path, spool, 0) == [300]
    assert list_pending_periods(HistoryFiles(tmp_path)) == {(0, 300)}
    assert finish_periods(tmp_path, spool, IDLE_TIMEOUT_S + 1) == [300, 50]
    assert len(list_paths(tmp_path, "samples/0/*.sample")) == 5
    assert finish_periods(tmp_path, spool, 1000) == [300, 50]
    assert not list_paths(tmp_path, "samples/0/*")


@pytest.mark.parametrize("has_all_rows", [True, False])
def test_secondary_replica_sums_a_period_only_if_it_lacks_the_rows(tmp_path, has_all_rows):
    finish_periods(tmp_path, store_samples(tmp_path, range(10, 301, 10)), 0)
    [homes_path], [cells_path] = tmp_path.glob("homes/0/*"), tmp_path.glob("cells/0/*")
    inode, spool = cells_path.stat().st_ino, store_samples(tmp_path, [])
    if not has_all_rows:
        homes_path.unlink()
    for now_s in (0, IDLE_TIMEOUT_S + 1, IDLE_TIMEOUT_S + 2):
        spool.finish_periods("samples/0", now_s, is_primary=False)
    assert homes_path.exists() and not list_paths(tmp_path, "samples/0/*")
    assert (cells_path.stat().st_ino == inode) == has_all_rows


def test_period_that_fails_is_reported_and_retried_and_blocks_no_other(tmp_path, caplog):
    spool = store_samples(tmp_path, range(10, 601, 10))
    spool.store_sample(replace(create_sample(15), parts=[b"not compressed"]))
    [invalid_path] = tmp_path.glob("samples/0/15-*")

    assert finish_periods(tmp_path, spool, 0) == finish_periods(tmp_path, spool, 1) == [300]
    assert len(caplog.records) == 1
    assert [(each.shard, each.start.timestamp()) for each in spool.list_failed_periods()] == [
        (0, 0)
    ]
    assert list_pending_periods(HistoryFiles(tmp_path)) == {(0, 0)}
    finish_periods(tmp_path, spool, RETRY_INTERVAL_S)
    assert len(caplog.records) == 2

    invalid_path.unlink()
    assert finish_periods(tmp_path, spool, RETRY_INTERVAL_S + 1) == [300, 300]
    assert not spool.list_failed_periods()
