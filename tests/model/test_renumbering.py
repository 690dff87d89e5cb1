import pytest
from msgspec.structs import replace

from cellvpp.counters import compute_first_id
from cellvpp.model.index import NextIds
from cellvpp.model.renumbering import compute_first_ids, may_skip_versions, renumber_index
from tests.control.model_change.support import compile_change, start_cluster

EPOCH = 160_000_000


@pytest.fixture(scope="module")
def versions():
    cluster = start_cluster(is_watched=False)
    return cluster.topology.index, compile_change(cluster, added_homes=1)


def test_only_a_gap_with_unknown_content_counts_as_skipped_versions(versions):
    first, second = versions
    assert not may_skip_versions(first, second)
    assert not may_skip_versions(first, replace(second, version=EPOCH))
    assert may_skip_versions(first, renumber_index(first, EPOCH, EPOCH))
    assert may_skip_versions(first, renumber_index(second, EPOCH, EPOCH))


def test_first_known_loss_skips_millions_of_lost_ids(versions):
    lost_next_id = compute_first_id(0, 1, EPOCH) + 30_000_000
    assert min(renumber_index(versions[0], EPOCH + 60, EPOCH + 60).next_ids) > lost_next_id


def test_ids_that_are_ahead_of_the_clock_skip_more_than_the_model_has(versions):
    index = replace(versions[0], next_ids=NextIds(*[EPOCH + 500] * 3))
    assert renumber_index(index, EPOCH, EPOCH).next_ids.homes > EPOCH + 500 + len(index.ids.homes)


def test_ids_gain_from_the_clock_after_a_known_loss_too(versions):
    restored = renumber_index(versions[0], EPOCH, EPOCH)
    assert compute_first_ids(restored, EPOCH + 1).homes == restored.next_ids.homes
    assert compute_first_ids(restored, EPOCH + 600).homes == restored.next_ids.homes + 300


@pytest.mark.parametrize("lost_count", [0, 300])
def test_unnoticed_loss_skips_one_id_in_two_seconds_whatever_it_lost(versions, lost_count):
    """Old disks give the same index in both histories, so only the clock can separate their ids."""
    lost_next_id = compute_first_ids(versions[0], EPOCH).homes + lost_count
    assert 0 <= compute_first_ids(versions[0], EPOCH + 600).homes - lost_next_id <= 300
