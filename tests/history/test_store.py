from datetime import UTC, datetime

import polars as pl

from cellvpp.history.files import BLOCK_SIZE, HistoryFiles
from cellvpp.history.store import HistoryStore
from cellvpp.protocol.history import RETENTION_S
from tests.history.support import list_paths, write_rows

DAY_S = 86_400


def read_periods(store, home, since_s=0, until_s=2**40):
    rows = store.read_rows("homes", home, range(since_s, until_s))
    assert (rows["net_export_wh"] == home).all()
    return rows.select(pl.col("start").dt.epoch("s"), "observed_s").rows()


def test_merging_keeps_every_period_and_the_fuller_of_two_copies(tmp_path):
    store = HistoryStore(HistoryFiles(tmp_path))
    starts_s = [0, 300, 3600, DAY_S, DAY_S + 300, DAY_S + 3600]
    for start_s in starts_s:
        write_rows(tmp_path, start_s, [4, BLOCK_SIZE])
        write_rows(tmp_path, start_s, [5])
    write_rows(tmp_path, 300, [5], observed_s=20)

    for block in (0, BLOCK_SIZE):
        store.merge_files(f"homes/{block}", DAY_S + 3600)

    for home in (4, 5, BLOCK_SIZE):
        assert read_periods(store, home) == [(start_s, 300) for start_s in starts_s]
    assert read_periods(store, 4, 300, 3600) == [(300, 300)]
    assert read_periods(store, 6) == read_periods(store, 9 * BLOCK_SIZE) == []
    assert len(list((tmp_path / "homes" / str(BLOCK_SIZE)).iterdir())) == 3


def test_files_are_plain_parquet(tmp_path):
    write_rows(tmp_path, 600, [7])
    row = pl.read_parquet(tmp_path / "homes" / "*" / "*.parquet").row(0, named=True)
    assert (row["id"], row["import_cause"]) == (7, "operator_limit")
    assert row["start"] == datetime(1970, 1, 1, 0, 10, tzinfo=UTC)


def test_retention_deletes_only_expired_days_and_one_at_a_time(tmp_path):
    store = HistoryStore(HistoryFiles(tmp_path))
    for day in range(3):
        write_rows(tmp_path, day * DAY_S, [1])
    for expected_count in (2, 1, 1):
        store.delete_oldest_file("homes/0", RETENTION_S + 2 * DAY_S)
        assert len(read_periods(store, 1)) == expected_count


def test_truncated_and_foreign_files_stop_neither_reads_nor_merges(tmp_path):
    store = HistoryStore(HistoryFiles(tmp_path))
    for start_s in range(0, 1200, 300):
        write_rows(tmp_path, start_s, [1])
    paths = list_paths(tmp_path)
    (tmp_path / "homes/0/my copy.parquet").touch()

    (tmp_path / paths[0]).write_bytes((tmp_path / paths[0]).read_bytes()[:100])
    assert len(read_periods(store, 1)) == 3
    (tmp_path / paths[1]).write_bytes(b"")
    store.merge_files("homes/0", 3600)

    assert read_periods(store, 1) == [(600, 300), (900, 300)]
    assert len(list_paths(tmp_path, "homes/0/*-*")) == 1
    assert list_paths(tmp_path / "damaged") == paths[:2]
