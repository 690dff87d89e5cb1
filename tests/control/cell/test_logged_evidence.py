import numpy as np
import pytest

from benchmarks.fleet_cost import count_array_bytes
from cellvpp.control.cell.logged_evidence import HOME_COLUMN_COUNT, HOME_TIME_COUNT, HomeTable
from cellvpp.numerics.packing import pack_columns
from cellvpp.protocol.entries import HomeEvidence
from cellvpp.protocol.log_time import LogTime


def create_entry(time_s, home_ids, columns, returned_ids):
    logged_at, keys = LogTime(1, time_s, 0.0), np.zeros(0, np.int64)
    return HomeEvidence(logged_at, None, keys, b"", home_ids, pack_columns(columns), returned_ids)


@pytest.mark.parametrize("snapshot_period", [7, 1000])
def test_packed_table_equals_one_that_applies_each_entry_at_once(snapshot_period):
    generator, table, expected_rows = np.random.default_rng(5), HomeTable(), {}
    for number in range(150):
        ids = generator.permutation(200).astype(np.int32)
        home_ids, returned_ids, _ = np.split(ids, generator.integers(0, 12, 2).cumsum())
        columns = generator.normal(0, 100, (HOME_COLUMN_COUNT, len(home_ids))).astype(np.float32)
        if number % 90 == 0:  # the first entry of a head
            expected_rows, returned_ids = {}, None
        else:
            changed_ids = {*home_ids, *returned_ids}
            expected_rows = {
                key: expected_rows[key] for key in expected_rows if key not in changed_ids
            }
        for row in expected_rows.values():
            row[:HOME_TIME_COUNT] -= 0.3 * number - 0.3 * (number - 1)
        expected_rows |= dict(zip(home_ids, columns.T.copy(), strict=True))

        table.apply_entry(create_entry(0.3 * number, home_ids, columns, returned_ids))
        if number % snapshot_period == 0:
            snapshot, table = table.create_entry(), HomeTable()
            table.apply_entry(snapshot)

        assert table.ids.tolist() == list(expected_rows)
        assert table.unpack_columns().T.tolist() == [row.tolist() for row in expected_rows.values()]


def test_table_of_a_whole_shard_stays_packed():
    table, home_ids = HomeTable(), np.arange(100_000, dtype=np.int32)
    entry = create_entry(0.0, home_ids, np.zeros((HOME_COLUMN_COUNT, len(home_ids))), None)

    table.apply_entry(entry)

    assert count_array_bytes(table) <= 8 * len(home_ids)
