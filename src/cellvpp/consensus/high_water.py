"""What every node stores about every group, so that a group that loses entries reuses no number.

Homes refuse an epoch below the one that they hold, and cells and clients ignore a sequence that
they have seen. The marks travel with each announcement, so a node with an empty disk learns them
before it campaigns.

A re-formation skips to a term from the clock, above the marks of nodes that it cannot reach. A mark
inside the skipped range therefore proves that the group has lost entries.
"""

from collections.abc import Callable, Mapping, Set
from typing import Final

from msgspec.structs import replace

from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.storage import HighWaterMarks, RecoveryDecision, Reformation

_SEQUENCES_PER_WRITE: Final = 1000


class HighWaterTracker:
    """`marks` only rises. The stored sequence trails it by less than `_SEQUENCES_PER_WRITE`."""

    def __init__(
        self, outbox: Outbox, marks: HighWaterMarks, read_term_floor: Callable[[], int] = lambda: 0
    ) -> None:
        self.marks = self._written = marks
        self.read_term_floor = read_term_floor
        self._outbox = outbox
        # The last pair without a skipped term. Most announcements repeat it.
        self._consistent: tuple[Mapping[int, Reformation], Mapping[int, int]] = {}, {}

    def get_reformation(self, group: int) -> Reformation:
        return self.marks.reformations.get(group, Reformation())

    def get_forced_term(self, group: int) -> int:
        return self.get_reformation(group).forced_term

    def record_reformation(
        self, group: int, previous_term: int, term: int, is_forced: bool
    ) -> None:
        """Record a unanimous election that this node has won with a log of `previous_term`."""
        if is_forced:
            self.merge_reformations({group: Reformation(term, term, term)})
        else:
            self.merge_reformations({group: Reformation(term, previous_term)})
        self.write_changes()

    def merge_reformations(self, reformations: Mapping[int, Reformation]) -> None:
        known, newer = self.marks.reformations, {}
        for group, reformation in reformations.items():
            if reformation == known.get(group):
                continue
            own = self.get_reformation(group)
            forced_term = max(own.forced_term, reformation.forced_term)
            if (merged := max(own, reformation)._replace(forced_term=forced_term)) != own:
                newer[group] = merged
        if newer:
            self.marks = replace(self.marks, reformations=known | newer)

    def has_skipped_term(self, served_terms: Mapping[int, int]) -> bool:
        """Return whether a re-formation has skipped one of `served_terms`."""
        reformations = self.marks.reformations
        if self._consistent[0] is reformations and self._consistent[1] == served_terms:
            return False
        if any(
            previous_term < served_terms.get(group, 0) < term
            for group, (term, previous_term, _) in reformations.items()
        ):
            return True
        self._consistent = reformations, served_terms
        return False

    def merge_terms(self, terms: Mapping[int, int]) -> dict[int, int]:
        """Return the items of `terms` that were above the marks."""
        if terms == (known := self.marks.terms):
            return {}
        newer = {group: term for group, term in terms.items() if term > known.get(group, 0)}
        if newer:
            self.marks = replace(self.marks, terms=known | newer)
        return newer

    def merge_recoveries(self, decisions: Mapping[int, RecoveryDecision]) -> bool:
        """Return whether any of `decisions` was above the marks."""
        known = self.marks.recoveries
        newer = {
            group: decision
            for group, decision in decisions.items()
            if group not in known or decision > known[group]
        }
        if newer:
            self.marks = replace(self.marks, recoveries=known | newer)
        return bool(newer)

    def merge_added_nodes(self, nodes: Set[int]) -> None:
        """Write new `nodes` at once, so that they precede the tombstone of a moved group."""
        if not nodes <= self.marks.added_nodes:
            self.marks = replace(self.marks, added_nodes=self.marks.added_nodes.union(nodes))
            self.write_changes()

    def merge_sequence(self, sequence: int) -> None:
        if sequence > self.marks.sequence:
            self.marks = replace(self.marks, sequence=sequence)

    def merge_model_version(self, version: int) -> None:
        if version > self.marks.model_version:
            self.marks = replace(self.marks, model_version=version)

    def write_changes(self) -> None:
        marks, written = self.marks, self._written
        # The first sequence is written at once: it tells an empty dispatcher that it is not new.
        next_sequence = written.sequence + _SEQUENCES_PER_WRITE if written.sequence else 1
        if (
            marks.terms is not written.terms
            or marks.recoveries is not written.recoveries
            or marks.reformations is not written.reformations
            or marks.added_nodes is not written.added_nodes
            or marks.model_version > written.model_version
            or marks.sequence >= next_sequence
        ):
            self._written = marks
            self._outbox.records.append(marks)
