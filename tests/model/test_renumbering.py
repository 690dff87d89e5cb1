import pytest
from msgspec.structs import replace

from cellvpp.counters import compute_id_floor
from cellvpp.model.index import NextIds
from cellvpp.model.renumbering import may_skip_versions, renumber_index
from tests.control.model_change.support import compile_change, start_cluster
from tests.known_issues import mark_known_issue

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
    lost_next_id = compute_id_floor(EPOCH) + 30_000_000
    assert min(renumber_index(versions[0], EPOCH + 60, EPOCH + 60).next_ids) > lost_next_id


def test_ids_that_are_ahead_of_the_clock_skip_more_than_the_model_has(versions):
    index = replace(versions[0], next_ids=NextIds(*[EPOCH + 500] * 3))
    assert renumber_index(index, EPOCH, EPOCH).next_ids.homes > EPOCH + 500 + len(index.ids.homes)


@mark_known_issue("ids have 31 bits, so their floor gains only one a second")
def test_second_loss_within_minutes_skips_the_ids_of_a_large_lost_change(versions):
    restored = renumber_index(versions[0], EPOCH, EPOCH)
    lost_next_id = restored.next_ids.homes + 1000
    assert renumber_index(restored, EPOCH + 600, EPOCH + 600).next_ids.homes >= lost_next_id


@mark_known_issue("ids have 31 bits, so their floor gains only one in 2 s")
def test_unnoticed_loss_within_minutes_skips_the_ids_of_a_large_lost_change():
    assert compute_id_floor(EPOCH + 600) >= compute_id_floor(EPOCH) + 1000
