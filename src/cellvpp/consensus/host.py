"""All replicas of one node as a sans-IO state machine: messages and time in, `Ready` out.

A driver passes in whatever has arrived and then calls `advance`, and again by `wake_at_s`. It
sends `Ready.messages` at once, writes `Ready.write_batch` meanwhile, and calls `confirm_durable`
after the fsync. Messages that depend on a write are held back here until then.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from random import Random
from typing import Final

import msgspec

from cellvpp.consensus.blob_transfer import BlobTransfers
from cellvpp.consensus.checkpoints import Checkpointer
from cellvpp.consensus.directory import Directory
from cellvpp.consensus.elections import Elections
from cellvpp.consensus.group_commit import GroupCommit
from cellvpp.consensus.health import ClusterHealth, describe_cluster
from cellvpp.consensus.leader import Leader
from cellvpp.consensus.machine import StateMachine
from cellvpp.consensus.maintenance import Maintenance
from cellvpp.consensus.membership import Member
from cellvpp.consensus.messages import (
    BlobReply,
    BlobRequest,
    ConsensusMessage,
    Heartbeat,
    StaleTerm,
    VoteRequest,
)
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.pauses import PauseGuard
from cellvpp.consensus.peers import DISTANT_PERIOD_TICKS, Peers
from cellvpp.consensus.recovery import Recovery
from cellvpp.consensus.replica_table import ReplicaTable
from cellvpp.consensus.storage import (
    HighWaterMarks,
    Record,
    RecoveredState,
    Reformation,
    WriteBatch,
    export_checkpoint,
)
from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.errors import SafetyError

MAX_TAKEOVER_S: Final = 1.5  # for all of a node's new heads together
_STOP_TERM_MARGIN: Final = 4  # for elections that end before their nodes learn of a loss


class Ready(msgspec.Struct, frozen=True, gc=False):
    """What the driver must do next."""

    messages: dict[int, list[ConsensusMessage]]
    write_batch: WriteBatch | None
    wake_at_s: float
    leader_changes: list[int]  # groups, hosted or not, whose serving leader or term has changed
    removed_groups: list[int]  # groups whose replica and state machine this node has dropped


class ReplicaHost:
    """`placement` is the same on every node and at every start. `boot_id` never repeats.

    `lease_expiry_s` is how long the effects of an entry can last if the entry is lost.
    `estimate_takeover_s(group)` bounds how long the start of its head can stall the process.
    `read_term_floor()` is the lowest term of a re-formation, by this node's clock.
    """

    def __init__(
        self,
        node_id: int,
        boot_id: int,
        placement: Mapping[int, Sequence[int]],
        recovered: RecoveredState,
        create_machine: Callable[[int], StateMachine],
        random: Random,
        timing: ConsensusTiming,
        now_s: float,
        lease_expiry_s: float = 0.0,
        estimate_takeover_s: Callable[[int], float] = lambda _: 0.0,
        read_term_floor: Callable[[], int] = lambda: 0,
    ) -> None:
        self._estimate_takeover_s = estimate_takeover_s
        self._node_id = node_id
        self._timing = timing
        self._next_tick_s = now_s
        self._write_ticks = 0
        self._is_withdrawn = False
        self._is_checkpointer_due = False
        incarnation = boot_id if recovered.incarnation is None else recovered.incarnation
        self._outbox = outbox = Outbox(Member(node_id, incarnation), boot_id)
        self._group_commit = GroupCommit()
        self.peers = peers = Peers(outbox, timing, recovered, read_term_floor)
        self.high_water = peers.high_water
        self._table = ReplicaTable(placement, recovered, create_machine, outbox, self.high_water)
        self.replicas = replicas = self._table.replicas
        self._first_nodes = {node for nodes in placement.values() for node in nodes}
        for node in sorted(self._first_nodes | self.high_water.marks.added_nodes):
            peers.add_node(node)
        self._directory = Directory(placement, peers)
        self.recovery = Recovery(
            replicas, self._table.tombstones, peers, self._directory, timing, lease_expiry_s
        )
        self._elections = Elections(replicas, peers, self._directory, random, timing, self.recovery)
        self._pauses = PauseGuard(replicas, peers, self._directory, timing)
        self._maintenance = Maintenance(replicas, peers, self._directory, timing, self.recovery)
        self._checkpointer = Checkpointer(
            replicas, self._table.tombstones, peers, outbox, recovered.log_bytes
        )
        self._blob_transfers = BlobTransfers(replicas, recovered.blobs, peers, outbox)

    def receive(self, sender: int, message: ConsensusMessage, now_s: float) -> None:
        self._pauses.record_step(now_s)
        if self._is_withdrawn:
            return
        self.peers.now_s = now_s
        if isinstance(message, Heartbeat):
            self._handle_heartbeat(sender, message)
        elif self.peers.is_disconnected(sender):
            return  # either side may have resumed from a snapshot, which only heartbeats show
        elif isinstance(message, BlobRequest | BlobReply):
            self._blob_transfers.handle_message(sender, message)
        elif isinstance(message, VoteRequest) and message.is_pre_vote:
            self._handle_pre_vote(sender, message)
        elif replica := self._table.find_receiver(message):
            replica.handle_message(sender, message)
            self._checkpointer.active_groups.add(message.group)

    def propose(self, group: int, data: bytes) -> int:
        """Append a command to a group that this node leads, and return its log index."""
        return self._get_serving_leader(group).append_entry(data)

    def confirm_leadership(self, group: int, on_confirmed: Callable[[], None]) -> None:
        """Call `on_confirmed` if a quorum confirms that this node still leads `group`."""
        self._get_serving_leader(group).read_barrier.confirm_leadership(on_confirmed)

    def step_down(self, group: int, used_term: int) -> None:
        """Stop leading `group`. Its next leader has a term above `used_term`."""
        self.replicas[group].step_down()
        self.replicas[group].observe_term(used_term)

    def start_next_term(self, group: int) -> None:
        """Stop leading `group`, and campaign to lead it again."""
        replica = self.replicas[group]
        replica.step_down()
        replica.start_campaign(replica.log.membership, is_pre_vote=False)

    def expect_entries(self, groups: Iterable[int], now_s: float) -> None:
        """Let the entries that the leaders of `groups` are about to append share one fsync."""
        if not self._outbox.is_writing:
            self._group_commit.expect_entries(groups, now_s)

    def confirm_durable(self, batch_id: int, now_s: float) -> None:
        self._outbox.confirm_batch(batch_id)
        self._write_ticks, self._is_withdrawn = 0, False
        self._deliver_own_messages(now_s)

    def advance(self, now_s: float, is_busy: bool = False) -> Ready:
        """Fire the timers that are due, and collect the effects of all calls since the last.

        While `is_busy`, followers apply no entries and no checkpoint is written.
        """
        outbox, self.peers.now_s = self._outbox, now_s
        self._pauses.record_step(now_s)
        if self.is_tick_due(now_s):
            self._next_tick_s = now_s + self._timing.heartbeat_s
            self._handle_tick()
        if self._is_checkpointer_due and not (is_busy or self._is_withdrawn):
            self._is_checkpointer_due = False
            self._checkpointer.handle_tick()
            self._blob_transfers.handle_tick()
            self.high_water.write_changes()
        while outbox.unsent_groups or self._node_id in outbox.messages:
            self._send_entries()
            self._deliver_own_messages(now_s)
        if outbox.changed_groups or outbox.supported_candidates or self.peers.is_announcement_stale:
            self._publish_changes()
        may_write = self._group_commit.admit_write(outbox.records, now_s)
        if batch := outbox.take_batch() if may_write else None:
            self._checkpointer.written_batches.append(batch)
            if batch.blobs:
                self._blob_transfers.request_blobs()
        return Ready(
            self._pauses.filter_messages(outbox.take_messages()),
            batch,
            min(self._next_tick_s, self._group_commit.deadline_s),
            self._directory.take_changes(),
            self._table.take_removed_groups(),
        )

    def is_tick_due(self, now_s: float) -> bool:
        return now_s >= self._next_tick_s

    def get_leader(self, group: int) -> int | None:
        """Return the reachable node that serves `group`, which need not be hosted here."""
        return self._directory.serving_nodes.get(group)

    def list_nodes(self, group: int) -> tuple[int, ...]:
        """Return the nodes that hold a replica of `group`."""
        replica = self.replicas.get(group)
        return (replica.log if replica else self._directory.claims[group]).membership.nodes

    def has_quorum(self, group: int) -> bool:
        """Return whether a quorum of `group` has been heard within the failure timeout."""
        return self.peers.has_quorum(self._directory.claims[group].membership)

    def export_group(self, group: int) -> Iterator[Record] | None:
        """Return records that replay to the committed state of `group`, if this node serves it."""
        replica = self.replicas.get(group)
        if not (replica and replica.leader and replica.leader.is_serving):
            return None
        checkpoint = export_checkpoint(group, replica.term, replica.create_snapshot())
        return itertools.chain([self.peers.drains], checkpoint)

    def describe_cluster(self) -> ClusterHealth:
        return describe_cluster(self.replicas, self.peers, self._directory, self.recovery)

    def report_disconnect(self, node: int) -> None:
        """Suspect `node` at once, because its connection has closed."""
        self.peers.handle_disconnect(node)
        self._handle_peer_changes()

    def begin_shutdown(self) -> None:
        """Hand off every head, and accept one only if no other node can lead."""
        self.peers.is_stopping = self.peers.is_announcement_stale = True
        self._maintenance.unsettled_groups.update(self.replicas)

    def decline_groups(self, costs: dict[int, int]) -> None:
        """Hand off the head of each group in `costs` if another replica has a lower cost."""
        if costs != self.peers.declined_groups:
            self.peers.declined_groups, self.peers.is_announcement_stale = costs, True
            self._maintenance.unsettled_groups.update(costs)

    def allow_rebalancing(self, is_allowed: bool) -> None:
        """While it is not allowed, only a stopping node or a declined group hands off its head."""
        self._maintenance.succession.may_rebalance = is_allowed

    def raise_lease_expiry(self, lease_expiry_s: float) -> None:
        self.recovery.own_lease_expiry_s = max(self.recovery.own_lease_expiry_s, lease_expiry_s)

    def set_targets(self, targets: Mapping[int, Sequence[int]]) -> None:
        """Move the groups that this node leads, step by step, to their nodes in `targets`."""
        self._directory.targets = targets
        self._maintenance.succession.update_ranks()
        self._maintenance.unsettled_groups.update(self.replicas)

    def report_lost_logs(self, used_term: int) -> None:
        """Stop every group until an operator accepts that logs up to `used_term` are lost."""
        marks, groups = self.high_water.marks, self._directory.claims
        reformed_terms = (reformation.term for reformation in marks.reformations.values())
        term = max([used_term, *marks.terms.values(), *reformed_terms]) + _STOP_TERM_MARGIN
        # These skip no term, so the evidence of this loss cannot stop the groups a second time.
        self.high_water.merge_reformations(dict.fromkeys(groups, Reformation(term, term)))
        self._merge_marks(HighWaterMarks(dict.fromkeys(groups, term), 0))
        self.peers.is_announcement_stale = True

    def _get_serving_leader(self, group: int) -> Leader:
        leader = self.replicas[group].leader
        if leader is None or not leader.is_serving:
            raise SafetyError(f"node {self._node_id} does not lead group {group}")
        return leader

    def _handle_tick(self) -> None:
        self._write_ticks += self._outbox.is_writing
        if (self._write_ticks - 1) * self._timing.heartbeat_s > self._timing.disk_timeout_s:
            self._withdraw_node()
        if self.peers.tick_count % DISTANT_PERIOD_TICKS == 0:
            self.peers.neighbours = self._table.find_neighbours()
            self.recovery.update_survey()
            self._maintenance.succession.update_ranks()
        self._table.handle_tick()
        for group in self.recovery.list_restarting_groups():
            if group not in self.replicas and self._table.create_empty_replica(group):
                self._elections.watch_group(group)
        self.peers.handle_tick()
        self._pauses.handle_tick()
        self._elections.handle_tick()
        self._handle_peer_changes()
        self._maintenance.handle_tick()
        self._is_checkpointer_due = True

    def _handle_heartbeat(self, sender: int, heartbeat: Heartbeat) -> None:
        announcement = self.peers.handle_heartbeat(sender, heartbeat)
        if marks := heartbeat.high_water_marks:
            self._merge_marks(marks)
        if announcement:
            for claim in announcement.claims:
                self._remember_nodes(claim.membership.nodes)
                self._table.handle_claim(claim)
                known_term = self._directory.claims[claim.group].term
                if claim.term < known_term:
                    self._outbox.send_message(sender, StaleTerm(claim.group, known_term))
            claimant = Member(sender, heartbeat.incarnation)
            for group in self._directory.replace_claims(claimant, announcement.claims):
                self._elections.watch_group(group)
        self._handle_peer_changes()

    def _remember_nodes(self, nodes: Iterable[int]) -> None:
        """`nodes` may hold the only logs, though this host's cluster file omits them."""
        added_nodes = set(nodes) - self._first_nodes
        self.high_water.merge_added_nodes(added_nodes)
        for node in sorted(added_nodes):
            self.peers.add_node(node)

    def _merge_marks(self, marks: HighWaterMarks) -> None:
        self._remember_nodes(marks.added_nodes)
        self.high_water.merge_sequence(marks.sequence)
        self.high_water.merge_model_version(marks.model_version)
        self.peers.announce_recoveries(marks.recoveries)
        self.high_water.merge_reformations(marks.reformations)
        is_lost = any(
            map(self.high_water.has_skipped_term, (marks.terms, self.high_water.marks.terms))
        )
        for group, term in self.high_water.merge_terms(marks.terms).items():
            if replica := self.replicas.get(group):
                replica.observe_term(term)
        if is_lost:
            self.report_lost_logs(0)

    def _handle_pre_vote(self, sender: int, request: VoteRequest) -> None:
        self._elections.suspect_overdue_leader(request)
        self._handle_peer_changes()
        if self._elections.admit_pre_vote(sender, request) and (
            replica := self._table.find_receiver(request)
        ):
            replica.handle_message(sender, request)
            self._elections.handle_pre_vote(replica, request)

    def _handle_peer_changes(self) -> None:
        if self.peers.changed_nodes:
            for node in self.peers.changed_nodes:
                self._directory.refresh_node(node)
                self._maintenance.handle_peer_change(node)
            self.peers.changed_nodes.clear()
            self._elections.handle_peer_change()

    def _withdraw_node(self) -> None:
        """Stop hearing the peers. The next heartbeat tells them, and they elect other leaders."""
        self._is_withdrawn = True
        for replica in self.replicas.values():
            replica.step_down()
        for node in self.peers.by_node:
            self.peers.suspect_node(node)
        self._handle_peer_changes()

    def _send_entries(self) -> None:
        groups = self._outbox.unsent_groups
        for group in groups:
            if (replica := self.replicas.get(group)) and replica.leader:
                replica.leader.send_entries()
        self._maintenance.replicating_groups |= groups
        groups.clear()

    def _deliver_own_messages(self, now_s: float) -> None:
        for message in self._outbox.messages.pop(self._node_id, ()):
            self.receive(self._node_id, message, now_s)

    def _extend_takeover(self, new_groups: Iterable[int]) -> None:
        """Raise this node's failure timeout at its peers, one commit before the heads start.

        Otherwise the stall would depose this node, and then each of its successors.
        """
        timing, peers = self._timing, self.peers
        peers.takeover_ticks += timing.count_ticks(sum(map(self._estimate_takeover_s, new_groups)))
        peers.takeover_ticks = min(peers.takeover_ticks, timing.count_ticks(MAX_TAKEOVER_S))

    def _publish_changes(self) -> None:
        outbox, led_groups = self._outbox, set(self._table.claims)
        if self._table.update_claims(outbox.changed_groups) or self.peers.is_announcement_stale:
            self._extend_takeover(self._table.claims.keys() - led_groups)
            claims = list(self._table.claims.values())
            self._directory.replace_claims(outbox.identity, claims)
            self.high_water.merge_terms(
                {claim.group: claim.term for claim in claims if claim.is_serving}
            )
            self.peers.announce_claims(claims)
        for group in outbox.changed_groups:
            self._elections.watch_group(group)
        for group, candidate in outbox.supported_candidates.items():
            self._elections.await_candidate(group, candidate)
        self._maintenance.unsettled_groups |= outbox.changed_groups
        outbox.changed_groups.clear()
        outbox.supported_candidates.clear()
