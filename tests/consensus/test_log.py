from cellvpp.consensus.log import ENTRY_OVERHEAD_BYTES, Entry
from cellvpp.consensus.storage import StoredGroup


def create_entries(term, *sizes_bytes):
    return [Entry(term, bytes(size_bytes - ENTRY_OVERHEAD_BYTES)) for size_bytes in sizes_bytes]


def test_tail_counts_only_the_entries_that_remain_after_both_ends_were_discarded():
    log = StoredGroup().log
    log.merge_entries(0, 0, create_entries(1, 900, 100, 200, 800), 0)
    log.merge_entries(1, 3, create_entries(2, 300), 0)
    log.discard_prefix(1)

    assert [log.find_tail_base(3, max_bytes) for max_bytes in (600, 599, 499, 0)] == [1, 2, 3, 3]
    assert log.find_tail_base(2, 600) == 2
