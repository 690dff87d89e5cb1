from datetime import UTC, datetime

import polars as pl

from cellvpp.history.store import BLOCK_SIZE, HistoryStore
from cellvpp.protocol.history import RETENTION_S, Column, HistoryQuery
from tests.history.support import create_rows

DAY_S = 86_400


def read_periods(store, home, since_s=0, until_s=2**40):
    reply = store.read_rows(HistoryQuery(0, "homes", home, since_s, until_s))
    assert (reply.values[Column.NET_EXPORT_WH] == home).all()
    return sorted(
        zip(reply.start_s.tolist(), reply.values[Column.OBSERVED_S].tolist(), strict=True)
    )


def test_merging_keeps_every_period_and_the_fuller_of_two_copies(tmp_path):
    store, starts_s = HistoryStore(tmp_path), [0, 300, 3600, DAY_S, DAY_S + 300, DAY_S + 3600]
    for start_s in starts_s:
        store.write_rows(create_rows(start_s, [4, BLOCK_SIZE]))
        store.write_rows(create_rows(start_s, [5]))
    store.write_rows(create_rows(300, [5], observed_s=20))

    store.compact_files(DAY_S + 3600)

    for home in (4, 5, BLOCK_SIZE):
        assert read_periods(store, home) == [(start_s, 300) for start_s in starts_s]
    assert read_periods(store, 4, 300, 3600) == [(300, 300)]
    assert read_periods(store, 6) == read_periods(store, 9 * BLOCK_SIZE) == []
    assert len(list((tmp_path / "homes" / str(BLOCK_SIZE)).iterdir())) == 3


def test_files_are_plain_parquet(tmp_path):
    HistoryStore(tmp_path).write_rows(create_rows(600, [7]))
    row = pl.read_parquet(tmp_path / "homes" / "*" / "*.parquet").row(0, named=True)
    assert (row["id"], row["export_cause"]) == (7, "measured_voltage")
    assert row["start"] == datetime(1970, 1, 1, 0, 10, tzinfo=UTC)


def test_retention_deletes_only_expired_days_and_one_at_a_time(tmp_path):
    store = HistoryStore(tmp_path)
    for day in range(3):
        store.write_rows(create_rows(day * DAY_S, [1]))
    for expected_count in (2, 1, 1):
        store.compact_files(RETENTION_S + 2 * DAY_S)
        assert len(read_periods(store, 1)) == expected_count
