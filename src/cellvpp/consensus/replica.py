"""One group's Raft state machine on one node. It has no timers: its host decides when to act.

    follower --start_campaign--> pre-candidate --quorum--> candidate --quorum--> leader
        ^------------- a higher term, or an append of the same term -------------'

A campaign names the incarnations whose votes it needs: the voters in the candidate's log or, to
re-form a group whose majority has restarted, the present incarnations of `reformation_nodes`.
"""

import statistics
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from cellvpp.consensus.blobs import list_file_blobs
from cellvpp.consensus.high_water import HighWaterTracker
from cellvpp.consensus.leader import Leader
from cellvpp.consensus.log import ORIGIN, Log
from cellvpp.consensus.machine import StateMachine
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.messages import (
    Append,
    AppendAccepted,
    AppendRejected,
    ChunkReceived,
    InstallChunk,
    ReplicaMessage,
    StaleTerm,
    TermConfirmed,
    TermQuery,
    TimeoutNow,
    VoteGranted,
    VoteRequest,
)
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.snapshots import Chunk, ChunkAssembler, ChunkReader, Snapshot
from cellvpp.consensus.storage import ChunkRecord, EntriesRecord, StoredGroup, TermRecord
from cellvpp.counters import EPOCH_SKIP, advance_counter


class _Candidate(NamedTuple):
    node: int
    boot_id: int


class ReceivedSnapshot(NamedTuple):
    """All chunks have arrived in `term`. The host puts the blobs into `snapshot.parts`."""

    leader: int
    term: int
    snapshot: Snapshot


@dataclass
class Campaign:
    """An election among the voters of `membership`."""

    membership: Membership
    is_pre_vote: bool
    served_term: int  # the highest in which the group is known to have served
    is_forced: bool  # an operator has accepted the loss of committed entries
    votes: set[int] = field(default_factory=set)
    blank_voters: set[int] = field(default_factory=set)  # of a pre-vote
    term_floors: dict[int, int] = field(default_factory=dict)  # by voter, of a pre-vote

    def may_lose_entries(self, last_term: int) -> bool:
        """Return whether a winner whose log ends in `last_term` may lack committed entries."""
        return self.membership.is_unanimous and self.membership.may_lack_entries(
            last_term, self.served_term, len(self.blank_voters)
        )


class Replica:
    """A leader applies entries as they commit. A follower's host calls `apply_entries` later."""

    def __init__(
        self,
        group: int,
        stored: StoredGroup,
        machine: StateMachine,
        outbox: Outbox,
        high_water: HighWaterTracker,
    ) -> None:
        self.group = group
        self.term = stored.term
        self.log = stored.log
        self.vote_floor = stored.vote_floor
        self.machine = machine
        self.applied_index = self.log.base.log_index
        self.reformed_term = 0  # of the newest applied formation or re-formation; 0 if unknown
        self.is_suspended = False  # after a long pause; it votes only in unanimous elections
        self.leader: Leader | None = None
        self.campaign: Campaign | None = None
        self.received: ReceivedSnapshot | None = None
        self.has_blobs = bool(list_file_blobs(stored.snapshot_parts or ()))  # when last seen
        self._outbox = outbox
        self._high_water = high_water
        self._identity = outbox.identity
        # Votes go to one boot. A campaign starts before its term is durable, so after a crash the
        # same incarnation can campaign in that term again, with a shorter log.
        self._candidacy = _Candidate(outbox.identity.node, outbox.boot_id)
        self._vote: _Candidate | None = self._candidacy  # it may have voted in the stored term
        self._assembler = ChunkAssembler()
        if stored.snapshot_parts is not None:
            machine.restore_snapshot(stored.snapshot_parts)
        self.apply_entries()

    @property
    def is_blank(self) -> bool:
        """Whether the disk has no record of the group since its creation, restore or recovery.

        It may then have lost any entry. A host's directory from `restore` can be copied again.
        """
        last = max(self.log.last, self.vote_floor)
        return last == ORIGIN or last.term < self._high_water.get_forced_term(self.group)

    def handle_message(self, sender: int, message: ReplicaMessage) -> None:
        if message.term < self.term:
            if isinstance(message, Append | InstallChunk | VoteRequest | TermQuery):
                self._outbox.send_message(sender, StaleTerm(self.group, self.term))
            return
        self.observe_term(message.term)
        if isinstance(message, TermQuery):
            self._confirm_term(sender, message)
            return
        if self.leader:
            self._handle_as_leader(self.leader, sender, message)
            return
        match message:
            case Append():
                self._handle_append(sender, message)
            case InstallChunk():
                self._handle_chunk(sender, message)
            case VoteRequest():
                self._handle_vote_request(sender, message)
            case VoteGranted():
                self._handle_vote(sender, message)
            case TimeoutNow():
                self.start_campaign(self.log.membership, is_pre_vote=False)

    def observe_term(self, term: int) -> None:
        """Become a follower in `term` if it is above the current one."""
        if term > self.term:
            self.step_down()
            self.term, self._vote = term, None
            self._assembler.discard_chunks()
            self._outbox.records.append(TermRecord(self.group, term))

    def step_down(self) -> None:
        leader, self.leader, self.campaign = self.leader, None, None
        self._outbox.changed_groups.add(self.group)
        if leader and leader.is_serving:
            self.machine.stop_leading()

    def transfer_leadership(self, node: int) -> None:
        """Step down, and let `node` campaign as soon as it has received the last entry."""
        if self.leader:
            self.leader.send_entries()
            self.step_down()
            self._outbox.send_message(node, TimeoutNow(self.group, self.term))
            self._outbox.supported_candidates[self.group] = node

    def start_campaign(
        self,
        membership: Membership,
        is_pre_vote: bool = True,
        served_term: int = 0,
        is_forced: bool = False,
    ) -> None:
        is_outdated = self.log.last < self.vote_floor and not is_forced
        if self._identity not in membership.voters or is_outdated:
            return
        if self.is_suspended and not membership.is_unanimous:
            return
        if not is_pre_vote:
            self.observe_term(self.term + 1)
        self.campaign = Campaign(membership, is_pre_vote, served_term, is_forced)
        self._grant_vote(self._candidacy, is_pre_vote)
        self.request_votes()

    def request_votes(self) -> None:
        """Ask each voter that has not yet answered the present campaign, if there is one."""
        if campaign := self.campaign:
            for node, incarnation in campaign.membership.voters:
                if node != self._identity.node and node not in campaign.votes:
                    request = VoteRequest(
                        self.group,
                        self.term,
                        self._candidacy.boot_id,
                        incarnation,
                        self.log.last,
                        campaign.is_pre_vote,
                        campaign.is_forced,
                        campaign.membership.is_unanimous,
                    )
                    self._outbox.send_message(node, request)

    def apply_entries(self) -> None:
        log = self.log
        while self.applied_index < log.commit_index:
            self.applied_index += 1
            entry = log.get_entry(self.applied_index)
            if isinstance(entry.payload, bytes):
                self.machine.apply(self.applied_index, entry.payload)
            elif isinstance(entry.payload, Membership) and entry.payload.is_unanimous:
                self.reformed_term = entry.term

    def create_snapshot(self) -> Snapshot:
        log, index = self.log, self.applied_index
        parts = list(self.machine.create_snapshot())
        self.has_blobs = bool(list_file_blobs(parts))
        return Snapshot(log.get_position(index), log.find_membership(index), parts)

    def write_chunk(self, reader: ChunkReader) -> bool:
        """Write the next chunk of a checkpoint, and return whether more remain."""
        chunk = reader.read_chunk()
        entries = self.log.list_entries_after(chunk.position.log_index) if chunk.is_last else []
        record = ChunkRecord(self.group, self.term, self.vote_floor, chunk, tuple(entries))
        self._outbox.referenced_blobs += reader.chunk_blobs
        self._outbox.records.append(record)
        return not chunk.is_last

    def _handle_as_leader(self, leader: Leader, sender: int, message: ReplicaMessage) -> None:
        if isinstance(message, AppendAccepted):
            if leader.handle_acceptance(sender, message):
                self.apply_entries()
                if not leader.is_serving:
                    self._start_serving(leader)
        elif isinstance(message, TermConfirmed):
            leader.read_barrier.handle_confirmation(sender, message)
        elif progress := leader.followers.get(sender):
            if isinstance(message, AppendRejected):
                progress.handle_rejection(message)
            elif isinstance(message, ChunkReceived):
                progress.handle_chunk_receipt(message)

    def _start_serving(self, leader: Leader) -> None:
        """Serve, unless a re-formation has first to commit its return to majority quorums."""
        membership = self.log.membership
        if membership.is_unanimous:
            leader.change_membership(replace(membership, is_unanimous=False))
        else:
            leader.is_serving = True
            self.machine.start_leading(self.term)

    def _confirm_term(self, leader: int, query: TermQuery) -> None:
        message = TermConfirmed(self.group, self.term, self._identity.incarnation, query.query_id)
        self._outbox.send_message(leader, message)

    def _handle_append(self, sender: int, message: Append) -> None:
        self.campaign = None
        log, entries = self.log, message.entries
        term, index = message.previous_term, message.previous_index
        if not log.merge_entries(term, index, entries, message.commit_index):
            committed = log.get_position(log.commit_index)
            rejection = AppendRejected(
                self.group, self.term, self._identity.incarnation, index, log.last, committed
            )
            self._outbox.send_message(sender, rejection)
            return
        if entries:
            record = EntriesRecord(self.group, self.term, term, index, entries, log.commit_index)
            self._outbox.records.append(record)
        self.received = None
        self._acknowledge_entries(sender, index + len(entries))
        if message.is_catch_up and self.has_blobs:
            self.apply_entries()  # the leader's log is long, so a tick would have too many

    def _handle_chunk(self, sender: int, message: InstallChunk) -> None:
        self.campaign = None
        position = message.chunk.position
        if position <= self.log.base or self.log.has_entry(*position):
            self._acknowledge_entries(sender, position.log_index)
        elif snapshot := self._add_chunk(sender, message.chunk):
            if all(blob.is_available for blob in list_file_blobs(snapshot.parts)):
                self._install_snapshot(snapshot)
                self._acknowledge_entries(sender, position.log_index)
        else:
            count = self._assembler.count_chunks(position)
            self._outbox.send_message(sender, ChunkReceived(self.group, self.term, position, count))

    def _add_chunk(self, leader: int, chunk: Chunk) -> Snapshot | None:
        """Return the snapshot if `chunk` completes it, or repeats the one that did."""
        known = self.received
        is_known = known and (known.term, known.snapshot.position) == (self.term, chunk.position)
        if known and is_known and chunk.is_last:
            return known.snapshot
        if snapshot := self._assembler.add_chunk(chunk):
            self.received = ReceivedSnapshot(leader, self.term, snapshot)
        return snapshot

    def _install_snapshot(self, snapshot: Snapshot) -> None:
        self._assembler.discard_chunks()
        self.received, self.has_blobs = None, bool(list_file_blobs(snapshot.parts))
        self.machine.restore_snapshot(snapshot.parts)
        self.log = Log(snapshot.position, snapshot.membership)
        self.applied_index = snapshot.position.log_index
        reader = ChunkReader(snapshot, is_for_own_log=True)
        while self.write_chunk(reader):
            pass

    def _acknowledge_entries(self, leader: int, match_index: int) -> None:
        message = AppendAccepted(self.group, self.term, self._identity.incarnation, match_index)
        self._outbox.send_when_durable(leader, message)

    def _handle_vote_request(self, sender: int, request: VoteRequest) -> None:
        candidate = _Candidate(sender, request.candidate_boot_id)
        if (
            request.voter_incarnation == self._identity.incarnation
            and (request.is_unanimous or not self.is_suspended)
            and request.last >= self.log.last
            and (request.is_forced or request.last >= self.vote_floor)
            and (request.is_pre_vote or self._vote in (None, candidate))
        ):
            self._grant_vote(candidate, request.is_pre_vote)

    def _grant_vote(self, candidate: _Candidate, is_pre_vote: bool) -> None:
        floor = self._high_water.read_term_floor()
        vote = VoteGranted(
            self.group, self.term, candidate.boot_id, is_pre_vote, self.is_blank, floor
        )
        if is_pre_vote:
            self._outbox.send_message(candidate.node, vote)
            return
        self._vote = candidate
        if candidate != self._candidacy:
            self.campaign = None
        self._outbox.supported_candidates[self.group] = candidate.node
        self._outbox.send_when_durable(candidate.node, vote)

    def _handle_vote(self, sender: int, vote: VoteGranted) -> None:
        campaign = self.campaign
        if (
            campaign is None
            or vote.is_pre_vote != campaign.is_pre_vote
            or vote.candidate_boot_id != self._candidacy.boot_id
        ):
            return
        campaign.votes.add(sender)
        campaign.term_floors[sender] = vote.term_floor
        if vote.is_pre_vote and vote.is_blank:
            campaign.blank_voters.add(sender)
        membership = campaign.membership
        if len(campaign.votes) < membership.quorum_size:
            return
        if campaign.is_pre_vote:
            if not campaign.is_forced and campaign.may_lose_entries(self.log.last.term):
                return  # the group waits for an operator
            if membership.is_unanimous:
                self.observe_term(self._choose_term(campaign) - 1)
            self.start_campaign(membership, is_pre_vote=False, is_forced=campaign.is_forced)
        else:
            self.campaign, self.is_suspended, self.received = None, False, None
            if membership.is_unanimous:
                self._high_water.record_reformation(
                    self.group, self.log.last.term, self.term, campaign.is_forced
                )
            self.leader = Leader(
                self.group, self.term, membership, self.log, self._outbox, self.create_snapshot
            )

    def _choose_term(self, campaign: Campaign) -> int:
        """Return the term of a re-formation. One wrong clock does not move the median."""
        floor, skip = statistics.median_low(campaign.term_floors.values()), 1
        if (
            campaign.is_forced
            and not self._high_water.marks.recoveries[self.group].has_skipped_terms
        ):
            skip += EPOCH_SKIP
        return advance_counter(max(self.term, campaign.served_term), floor, skip)
