"""What a replica does in a term that it leads: append, replicate and commit."""

from collections.abc import Callable

from cellvpp.consensus.log import Entry, Log
from cellvpp.consensus.membership import Member, Membership
from cellvpp.consensus.messages import AppendAccepted, Claim
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.progress import Progress
from cellvpp.consensus.read_barrier import ReadBarrier
from cellvpp.consensus.snapshots import Snapshot
from cellvpp.consensus.storage import EntriesRecord
from cellvpp.errors import SafetyError


class Leader:
    """The term's first entry is the configuration that elected the leader."""

    def __init__(
        self,
        group: int,
        term: int,
        membership: Membership,
        log: Log,
        outbox: Outbox,
        create_snapshot: Callable[[], Snapshot],
    ) -> None:
        self.followers: dict[int, Progress] = {}
        self.is_serving = False
        self.read_barrier = ReadBarrier(group, term, log, outbox)
        self._group = group
        self._term = term
        self._log = log
        self._outbox = outbox
        self._create_snapshot = create_snapshot
        self._first_index = log.last_index + 1
        self._durable_index = 0
        self._membership_index = 0
        self.change_membership(membership)

    @property
    def is_membership_committed(self) -> bool:
        return self._log.commit_index >= self._membership_index

    def create_claim(self) -> Claim:
        index = self._membership_index if self.is_membership_committed else None
        return Claim(self._group, self._term, self.is_serving, self._log.membership, index)

    def list_current_followers(self) -> list[Member]:
        """Return the followers that hold the newest configuration and receive each new entry."""
        return [
            Member(node, progress.incarnation)
            for node, progress in self.followers.items()
            if progress.incarnation is not None
            and progress.is_streaming
            and progress.match_index >= self._membership_index
        ]

    def append_entry(self, payload: bytes | Membership) -> int:
        log, entry = self._log, Entry(self._term, payload)
        index = log.last_index
        self._outbox.records.append(
            EntriesRecord(
                self._group, self._term, log.get_term(index), index, (entry,), log.commit_index
            )
        )
        self._outbox.unsent_groups.add(self._group)
        log.append_entry(entry)
        return index + 1

    def change_membership(self, membership: Membership) -> None:
        """Append a configuration that differs from the present one by at most one voter."""
        if not self.is_membership_committed:
            raise SafetyError(f"group {self._group} already has an uncommitted configuration")
        self.followers = {
            node: self.followers.get(node)
            or Progress(
                self._group, self._term, node, self._log, self._outbox, self._create_snapshot
            )
            for node in membership.nodes
            if node != self._outbox.identity.node
        }
        self._quorum_size = membership.quorum_size
        self._membership_index = self.append_entry(membership)
        self._outbox.changed_groups.add(self._group)

    def send_entries(self) -> None:
        for progress in self.followers.values():
            progress.send_entries()
        node, incarnation = self._outbox.identity
        own_copy = AppendAccepted(self._group, self._term, incarnation, self._log.last_index)
        self._outbox.send_when_durable(node, own_copy)

    def handle_acceptance(self, sender: int, message: AppendAccepted) -> bool:
        """Return whether the commit index has advanced. The quorum need not include the leader."""
        if progress := self.followers.get(sender):
            progress.handle_acceptance(message)
        elif sender == self._outbox.identity.node:
            self._durable_index = message.match_index
        log = self._log
        if message.match_index <= log.commit_index:
            return False
        index = sorted(map(self._get_match_index, log.membership.voters))[-self._quorum_size]
        if index <= log.commit_index or index < self._first_index:
            return False
        if log.commit_index < self._membership_index:
            self._outbox.changed_groups.add(self._group)
        log.commit_index = index
        return True

    def _get_match_index(self, voter: Member) -> int:
        progress = self.followers.get(voter.node)
        if progress is None:
            return self._durable_index
        return progress.match_index if progress.incarnation == voter.incarnation else 0
