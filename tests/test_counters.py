from datetime import UTC, datetime

import pytest

from cellvpp import counters
from cellvpp.leases.terms import LeaseId


@pytest.mark.parametrize("year", [1970, 2024, 2089, 9999])
def test_clock_that_is_early_or_would_overflow_gives_no_floor(year):
    assert counters.compute_epoch_floor(datetime(year, 1, 1, tzinfo=UTC)) == 0


def test_last_floor_leaves_room_in_every_field():
    assert 0 < counters.compute_epoch_floor(datetime(2088, 1, 1, tzinfo=UTC)) < 2**31 - 10**8
    assert counters.compute_sequence_floor(2**31) < 2**53
    assert counters.compute_first_version(2**31) < 2**53


def test_first_version_rises_with_the_epoch_and_continues_the_stored_ones():
    epochs = [0, 1, 5000, 2**20 - 1, 2**20, 2**20 + 1, 64_000_000, 64_000_001]
    versions = list(map(counters.compute_first_version, epochs))
    assert versions == sorted(set(versions))
    assert versions[:5] == [LeaseId(epoch, 0).pack() for epoch in epochs[:5]]


def test_new_ids_wait_for_the_floor_unless_a_clock_was_wrong():
    now = datetime(2030, 1, 1, tzinfo=UTC)
    floor = counters.compute_epoch_floor(now)
    assert counters.compute_id_wait_s(floor - 60, floor + 40, now) == 40
    assert counters.compute_id_wait_s(floor + 5, floor + 5, now) == 0
    assert counters.compute_id_wait_s(floor // 2, floor // 2 + 10**7, now) == 0
    assert counters.compute_id_wait_s(2 * floor, 2 * floor + 40, now) == 0
    assert counters.compute_id_wait_s(100, 140, datetime(1970, 1, 1, tzinfo=UTC)) == 0
