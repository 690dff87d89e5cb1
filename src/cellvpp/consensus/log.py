"""One replica's log in memory."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import msgspec

from cellvpp.consensus.membership import Membership

ENTRY_OVERHEAD_BYTES: Final = 64


class Position(NamedTuple):
    """Identifies an entry. Of two logs, the one with the greater last position is more advanced."""

    term: int
    log_index: int


ORIGIN: Final = Position(0, 0)


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A command for the state machine, or a configuration. Each term starts with the latter."""

    term: int
    payload: bytes | Membership

    @property
    def size_bytes(self) -> int:
        return ENTRY_OVERHEAD_BYTES + (len(self.payload) if isinstance(self.payload, bytes) else 0)


class Log:
    """The entries after `base`. Everything up to `base` is committed and has been discarded."""

    def __init__(self, base: Position, membership: Membership) -> None:
        self.base = base
        self.base_membership = membership
        self.entries: list[Entry] = []
        self._size_bytes = 0  # of `entries`
        self.appended_bytes = 0  # also of those that were discarded
        self.last_index = base.log_index
        self.commit_index = base.log_index
        self.membership = membership

    @property
    def last(self) -> Position:
        return self.get_position(self.last_index)

    def get_entry(self, index: int) -> Entry:
        return self.entries[index - self.base.log_index - 1]

    def get_term(self, index: int) -> int:
        offset = index - self.base.log_index
        return self.entries[offset - 1].term if offset else self.base.term

    def get_position(self, index: int) -> Position:
        return Position(self.get_term(index), index)

    def has_entry(self, term: int, index: int) -> bool:
        return self.base.log_index <= index <= self.last_index and self.get_term(index) == term

    def list_entries_after(self, index: int) -> list[Entry]:
        return self.entries[index - self.base.log_index :]

    def find_membership(self, index: int) -> Membership:
        """Return the configuration in effect at `index`."""
        for entry in reversed(self.entries[: index - self.base.log_index]):
            if isinstance(entry.payload, Membership):
                return entry.payload
        return self.base_membership

    def find_tail_base(self, max_count: int, max_bytes: int) -> int:
        """Return the index before the longest tail within both limits, of at least one entry."""
        index, size_bytes = self.base.log_index, self._size_bytes
        for entry in self.entries:
            count = self.last_index - index
            if count == 1 or (count <= max_count and size_bytes <= max_bytes):
                break
            index, size_bytes = index + 1, size_bytes - entry.size_bytes
        return index

    def append_entry(self, entry: Entry) -> None:
        self.entries.append(entry)
        self._size_bytes += entry.size_bytes
        self.appended_bytes += entry.size_bytes
        self.last_index += 1
        if isinstance(entry.payload, Membership):
            self.membership = entry.payload

    def merge_entries(
        self, previous_term: int, previous_index: int, entries: Sequence[Entry], commit_index: int
    ) -> bool:
        """Add a leader's entries, replacing a conflicting suffix.

        Returns False, with the log unchanged, if the previous entry is missing or if a committed
        entry conflicts. The latter can only follow a forced recovery.
        """
        if not self.has_entry(previous_term, previous_index):
            return False
        for index, entry in enumerate(entries, previous_index + 1):
            if index <= self.last_index:
                if self.get_term(index) == entry.term:
                    continue
                if index <= self.commit_index:
                    return False
                self._discard_suffix(index)
            self.append_entry(entry)
        self.commit_index = max(self.commit_index, min(commit_index, previous_index + len(entries)))
        return True

    def discard_prefix(self, last_index: int) -> None:
        base, membership = self.get_position(last_index), self.find_membership(last_index)
        self._delete_entries(slice(last_index - self.base.log_index))
        self.base, self.base_membership = base, membership

    def _discard_suffix(self, first_index: int) -> None:
        self.last_index = first_index - 1
        self._delete_entries(slice(self.last_index - self.base.log_index, None))
        self.membership = self.find_membership(self.last_index)

    def _delete_entries(self, offsets: slice) -> None:
        self._size_bytes -= sum([entry.size_bytes for entry in self.entries[offsets]])
        del self.entries[offsets]


def count_fitting_entries(entries: Sequence[Entry], limit_bytes: int) -> int:
    """Return how many leading `entries` fit in `limit_bytes`. The first always fits."""
    for count, entry in enumerate(entries):
        limit_bytes -= entry.size_bytes
        if limit_bytes < 0:
            return max(count, 1)
    return len(entries)
