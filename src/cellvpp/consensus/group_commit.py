"""Delays a write until the entries that are about to arrive can share its fsync.

When many leaders append at once, each node has its own entries a moment before its peers'. Writing
those at once would put the peers' entries, which the quorums need, behind a second fsync.
"""

import math
from collections.abc import Iterable
from typing import Final

from cellvpp.consensus.storage import EntriesRecord, Record

MAX_WRITE_DELAY_S: Final = 0.002


class GroupCommit:
    """`deadline_s` is when the present delay ends at the latest, or infinite if there is none."""

    def __init__(self) -> None:
        self.deadline_s = math.inf
        self._awaited_groups: set[int] = set()

    def expect_entries(self, groups: Iterable[int], now_s: float) -> None:
        """Delay the next write until each of `groups` has an entry in it. No delay is extended."""
        if not self._awaited_groups:
            self._awaited_groups, self.deadline_s = set(groups), now_s + MAX_WRITE_DELAY_S

    def admit_write(self, records: list[Record], now_s: float) -> bool:
        """Return whether the pending `records` may be written now, and end the delay if so."""
        if self.deadline_s == math.inf:
            return True
        self._awaited_groups -= {each.group for each in records if isinstance(each, EntriesRecord)}
        if self._awaited_groups and now_s < self.deadline_s:
            return False
        self._awaited_groups, self.deadline_s = set(), math.inf
        return True
