"""The failure detector: one heartbeat per peer, which also carries the node's announcement."""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Final

from msgspec.structs import replace

from cellvpp.consensus.high_water import HighWaterTracker
from cellvpp.consensus.link_latency import LinkLatency
from cellvpp.consensus.membership import Member, Membership
from cellvpp.consensus.messages import (
    Announcement,
    Claim,
    HeadRank,
    Heartbeat,
    LinkReport,
    NodeLoad,
    ProgressBound,
    Survey,
)
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.rollback import advance_bound, check_progress, merge_heartbeat
from cellvpp.consensus.storage import DrainFlags, HighWaterMarks, RecoveredState, RecoveryDecision
from cellvpp.consensus.timing import ConsensusTiming

# No election depends on a peer that shares no group, so it gets fewer heartbeats. An idle one
# gets a multiple of this period, so that all idle peers together cost about one message per tick.
DISTANT_PERIOD_TICKS: Final = 10
# A neighbour gets at least this many heartbeats per failure timeout, or else one per tick.
_HEARTBEATS_PER_TIMEOUT: Final = 6
_MAX_NEIGHBOUR_PERIOD_TICKS: Final = 3
# A slow node is not deposed, because each takeover would slow another. Its failure timeout is a
# multiple of its recent stalls, but still leaves time for a takeover before a request times out.
_STALL_TIMEOUT_FACTOR: Final = 4
_MAX_STALL_TIMEOUT_S: Final = 2.0


@dataclass(slots=True)
class Peer:
    """Another node. It is reachable while each side hears the other."""

    changed_at_tick: int  # when `is_reachable` last changed
    timeout_ticks: int  # the longest tolerated silence
    incarnation: int | None = None
    boot_id: int = 0
    first_heard_tick: int = 0  # of this process
    is_heard: bool = False
    is_reachable: bool = False
    is_disconnected: bool = False  # from the end of its connection until it is reachable again
    progress_bound: ProgressBound | None = None
    is_stopping: bool = False
    declined_groups: dict[int, int] = field(default_factory=dict)
    head_ranks: dict[int, HeadRank] = field(default_factory=dict)
    groups_without_model: frozenset[int] = frozenset()
    load: NodeLoad = field(default_factory=NodeLoad)
    survey: Survey | None = None
    latency: LinkLatency = field(default_factory=LinkLatency)
    link_report: LinkReport = field(default_factory=LinkReport)
    silent_ticks: int = 0
    period_ticks: int = 1  # of its heartbeats
    promised_period_ticks: int = 1  # in this node's last heartbeat
    sequence: int = 0
    echoed_sequence: int = 0  # of the newest heartbeat of this process that it has heard
    received_version: int = 0  # of its announcement
    echoed_version: int = 0  # `received_version` in this node's last heartbeat
    confirmed_version: int = 0  # of this node's announcement
    has_heard_process: bool = False  # `confirmed_version` is of this process, not an earlier one


class Peers:
    """The other nodes as this one sees them. Queries about this node itself are valid too."""

    def __init__(
        self,
        outbox: Outbox,
        timing: ConsensusTiming,
        recovered: RecoveredState,
        read_term_floor: Callable[[], int] = lambda: 0,
    ) -> None:
        self.identity = outbox.identity
        self.by_node: dict[int, Peer] = {}
        self.neighbours: set[int] = set()  # the nodes that share a group with this one
        self.sites: dict[int, str] = {}  # by node
        self.hub_node: int | None = None  # every node depends on it, so its links are never idle
        self.changed_nodes: set[int] = set()  # whose reachability or incarnation has changed
        self.tick_count = 0
        self.now_s = -math.inf
        self.takeover_ticks = 0  # what remains of this node's time to start its new heads
        self.drains = recovered.drains
        self.high_water = HighWaterTracker(outbox, recovered.high_water_marks, read_term_floor)
        self.is_stopping = False
        self.declined_groups: dict[int, int] = {}
        self.head_ranks: dict[int, HeadRank] = {}
        self.groups_without_model: frozenset[int] = frozenset()
        self.survey: Survey | None = None
        self.link_report = LinkReport()
        self._load = NodeLoad()
        self._stall_ticks = 0
        self.is_announcement_stale = False
        self._outbox = outbox
        self._timing = timing
        period_ticks = max(timing.missed_heartbeat_limit // _HEARTBEATS_PER_TIMEOUT, 1)
        self._neighbour_period_ticks = min(period_ticks, _MAX_NEIGHBOUR_PERIOD_TICKS)
        self._announcement = Announcement(1, [], False, self.drains)
        self.sent_sequence = 0
        # The first announcement of which every copy has had these re-formations to send.
        self._reformations, self._reformations_version = self.high_water.marks.reformations, 1

    def add_node(self, node: int) -> None:
        if node != self.identity.node and node not in self.by_node:
            self.by_node[node] = Peer(self.tick_count, self._get_timeout_ticks(1))

    def get_incarnation(self, node: int) -> int | None:
        """Return the present incarnation of `node`, or None if it is unreachable."""
        if peer := self.by_node.get(node):
            return peer.incarnation if peer.is_reachable else None
        return self.identity.incarnation if node == self.identity.node else None

    def is_reachable(self, node: int) -> bool:
        return self.get_incarnation(node) is not None

    def is_overdue(self, node: int) -> bool:
        """Return whether `node` is so late that another node may have found it unreachable."""
        peer = self.by_node.get(node)
        return peer is not None and 2 * peer.silent_ticks > peer.timeout_ticks

    def get_overdue_ticks(self, node: int) -> float:
        """Return the silence that is midway between the period of `node` and its timeout."""
        peer = self.by_node[node]
        return (peer.period_ticks + self._get_silence_limit_ticks(peer)) / 2

    def is_site_suspected(self, node: int) -> bool:
        """Return whether no neighbour in the site of `node` is reachable."""
        return not any(
            self.sites.get(other) == self.sites.get(node) and self.is_reachable(other)
            for other in (self.identity.node, *self.neighbours)
        )

    def is_drained(self, node: int) -> bool:
        return self.drains.includes_node(node)

    def accepts_heads(self, node: int) -> bool:
        peer = self.by_node.get(node)
        return not (peer.is_stopping if peer else self.is_stopping)

    def get_head_cost(self, node: int, group: int) -> int:
        peer = self.by_node.get(node)
        return (peer.declined_groups if peer else self.declined_groups).get(group, 0)

    def list_nodes_without_model(self, group: int) -> list[int]:
        """Return the reachable nodes that lack the model of `group`, hosted or not."""
        nodes = [self.identity.node] if group in self.groups_without_model else []
        return nodes + [
            node
            for node, peer in self.by_node.items()
            if peer.is_reachable and group in peer.groups_without_model
        ]

    def get_load(self, node: int) -> NodeLoad:
        peer = self.by_node.get(node)
        return peer.load if peer else self._load

    def announce_load(self, load: NodeLoad, stall_s: float) -> None:
        """Also raise this node's failure timeout at its peers, to cover stalls of `stall_s`."""
        timeout_s = min(_STALL_TIMEOUT_FACTOR * stall_s, _MAX_STALL_TIMEOUT_S)
        self._stall_ticks = self._timing.count_ticks(timeout_s)
        if load != self._load:
            self._load, self.is_announcement_stale = load, True

    def announce_survey(self, survey: Survey) -> None:
        if survey != self.survey:
            self.survey, self.is_announcement_stale = survey, True
            self._add_members(survey)

    def announce_recoveries(self, decisions: Mapping[int, RecoveryDecision]) -> None:
        """Store `decisions`, and pass the new ones on to every peer."""
        if self.high_water.merge_recoveries(decisions):
            self.is_announcement_stale = True

    def get_state_age_s(self, node: int) -> float:
        """Return for how long `node` has been reachable, or unreachable."""
        peer = self.by_node.get(node)
        return (self.tick_count - (peer.changed_at_tick if peer else 0)) * self._timing.heartbeat_s

    def get_process_age_s(self, node: int) -> float:
        """Return the time since this node first heard the newest process of `node`."""
        peer = self.by_node.get(node)
        return (self.tick_count - (peer.first_heard_tick if peer else 0)) * self._timing.heartbeat_s

    def list_reachable_members(self, nodes: Iterable[int]) -> list[Member]:
        return [
            Member(node, incarnation)
            for node in nodes
            if (incarnation := self.get_incarnation(node)) is not None
        ]

    def list_live_voters(self, membership: Membership) -> list[int]:
        """Return the nodes of the voters that are reachable and have not restarted."""
        voters = membership.voters
        return [node for node, incarnation in voters if self.get_incarnation(node) == incarnation]

    def has_quorum(self, membership: Membership) -> bool:
        return len(self.list_live_voters(membership)) >= membership.quorum_size

    def has_slow_quorum(self, membership: Membership) -> bool:
        """Return whether every live quorum of `membership` has a slow link to this node."""
        peers = [self.by_node.get(node) for node in self.list_live_voters(membership)]
        fast_count = sum(not (peer and peer.latency.is_slow) for peer in peers)
        return fast_count < membership.quorum_size <= len(peers)

    def merge_drains(self, drains: DrainFlags) -> None:
        """Store `drains` and pass them on, unless they are known."""
        if (merged := self.drains.merge_flags(drains)) != self.drains:
            self.drains, self.is_announcement_stale = merged, True
            self._outbox.records.append(merged)

    def announce_groups_without_model(self, groups: frozenset[int]) -> None:
        if groups != self.groups_without_model:
            self.groups_without_model, self.is_announcement_stale = groups, True

    def announce_claims(self, claims: list[Claim]) -> None:
        self._announcement = Announcement(
            self._announcement.version + 1,
            claims,
            self.is_stopping,
            self.drains,
            self.declined_groups,
            self._load,
            self.survey,
            self.head_ranks,
            self.groups_without_model,
        )
        self.is_announcement_stale = False
        for node, peer in self.by_node.items():
            if peer.is_heard:
                self._send_heartbeat(node, peer)
                # An idle peer must confirm the announcement within the period of a distant one.
                reply_ticks = peer.silent_ticks + self._get_timeout_ticks(DISTANT_PERIOD_TICKS)
                if peer.period_ticks > DISTANT_PERIOD_TICKS:
                    peer.timeout_ticks = min(peer.timeout_ticks, reply_ticks)

    def handle_tick(self) -> None:
        for node, peer in self.by_node.items():
            peer.silent_ticks += 1
            if peer.progress_bound:
                peer.progress_bound = advance_bound(peer.progress_bound, self._timing.heartbeat_s)
            if peer.silent_ticks > self._get_silence_limit_ticks(peer):
                self.suspect_node(node)
            phase = self.tick_count + node
            if phase % peer.promised_period_ticks == 0 or (
                phase % DISTANT_PERIOD_TICKS == 0
                and peer.promised_period_ticks > DISTANT_PERIOD_TICKS
                and not self._is_idle(node, peer)
            ):
                self._send_heartbeat(node, peer)
        self.tick_count += 1
        self.takeover_ticks = max(self.takeover_ticks - 1, 0)

    def send_heartbeat(self, node: int) -> None:
        """Send `node` a heartbeat ahead of its period."""
        self._send_heartbeat(node, self.by_node[node])

    def suspect_node(self, node: int) -> None:
        """Count `node` as unreachable until its next heartbeat."""
        if peer := self.by_node.get(node):
            peer.is_heard = False
            self._set_reachable(node, peer, False)

    def handle_disconnect(self, node: int) -> None:
        self.suspect_node(node)
        if peer := self.by_node.get(node):
            peer.is_disconnected = True

    def is_disconnected(self, node: int) -> bool:
        return node in self.by_node and self.by_node[node].is_disconnected

    def is_routine_heartbeat(self, node: int, heartbeat: Heartbeat) -> bool:
        """Return whether `heartbeat` needs no action before the next tick."""
        peer = self.by_node.get(node)
        return (
            peer is not None
            and peer.is_reachable
            and heartbeat.boot_id == peer.boot_id
            and heartbeat.heard_incarnation == self.identity.incarnation
            and heartbeat.announcement is None
        )

    def handle_heartbeat(self, node: int, heartbeat: Heartbeat) -> Announcement | None:
        """Return the sender's announcement if it is new."""
        own_progress = ProgressBound(self._outbox.boot_id, self.sent_sequence, self.now_s)
        check_progress(own_progress, heartbeat.receiver_bound, node, self._timing.heartbeat_s)
        self.add_node(node)
        peer = self.by_node[node]
        timeout_ticks = self._get_timeout_ticks(heartbeat.period_ticks)
        timeout_ticks = max(timeout_ticks, heartbeat.takeover_ticks)
        process = heartbeat.incarnation, heartbeat.boot_id
        if process != (peer.incarnation, peer.boot_id):
            peer = self.by_node[node] = Peer(self.tick_count, timeout_ticks, *process)
            peer.first_heard_tick = self.tick_count
            self.changed_nodes.add(node)
        elif heartbeat.sequence <= peer.sequence:
            return None
        peer.sequence, peer.silent_ticks, peer.timeout_ticks = heartbeat.sequence, 0, timeout_ticks
        peer.link_report = heartbeat.link_report
        peer.progress_bound = merge_heartbeat(peer.progress_bound, heartbeat)
        peer.period_ticks, peer.confirmed_version = heartbeat.period_ticks, heartbeat.heard_version
        bound = heartbeat.receiver_bound
        peer.has_heard_process = bound is not None and bound.boot_id == self._outbox.boot_id
        if bound and peer.has_heard_process:
            peer.echoed_sequence = bound.sequence
            self._record_round_trip(peer, self.now_s - bound.clock_s, heartbeat.takeover_ticks)
        previous_state = peer.is_heard, peer.is_reachable
        peer.is_heard = True
        self._set_reachable(node, peer, heartbeat.heard_incarnation == self.identity.incarnation)
        if previous_state != (peer.is_heard, peer.is_reachable):
            self._send_heartbeat(node, peer)
        announcement = heartbeat.announcement
        if announcement is None or announcement.version <= peer.received_version:
            return None
        marks = heartbeat.high_water_marks
        if marks and not marks.reformations and bound and not peer.has_heard_process:
            return None  # it omits what only an earlier process of this node has confirmed
        peer.received_version, peer.is_stopping = announcement.version, announcement.is_stopping
        peer.declined_groups, peer.load = announcement.declined_groups, announcement.load
        peer.groups_without_model = announcement.groups_without_model
        self.merge_drains(announcement.drains)
        peer.survey, peer.head_ranks = announcement.survey, announcement.head_ranks
        if peer.survey:
            self._add_members(peer.survey)
        return announcement

    def _record_round_trip(self, peer: Peer, elapsed_s: float, peer_stall_ticks: int) -> None:
        """Deduct both nodes' stalls, and the period for which `peer` held the echoed heartbeat."""
        stall_ticks = (self._stall_ticks + peer_stall_ticks) / _STALL_TIMEOUT_FACTOR
        elapsed_s -= (stall_ticks + peer.promised_period_ticks) * self._timing.heartbeat_s
        peer.latency.record_round_trip(elapsed_s, self.now_s, self._load, peer.load)

    def _add_members(self, survey: Survey) -> None:
        """A log can name a node that is in no cluster file of this host, and has not connected."""
        for log in survey.logs.values():
            for node in log.membership.nodes:
                self.add_node(node)

    def _get_silence_limit_ticks(self, peer: Peer) -> int:
        """A busy node ticks between the messages of a burst, while heartbeats wait behind them."""
        return max(peer.timeout_ticks, 0 if self._load.has_spare_capacity else self._stall_ticks)

    def _get_timeout_ticks(self, period_ticks: int) -> int:
        """A distant peer may miss only one heartbeat."""
        extra_ticks = max(period_ticks - self._neighbour_period_ticks, 0)
        return self._timing.missed_heartbeat_limit + 2 * extra_ticks

    def _is_idle(self, node: int, peer: Peer) -> bool:
        """Return whether neither side depends on the other, or has anything to tell it."""
        return (
            peer.is_reachable
            and node not in self.neighbours
            and self.hub_node not in (node, self.identity.node)
            and peer.confirmed_version == self._announcement.version
            and peer.echoed_version == peer.received_version
        )

    def _choose_period_ticks(self, node: int, peer: Peer) -> int:
        if self._is_idle(node, peer):
            return DISTANT_PERIOD_TICKS * max(len(self.by_node) // DISTANT_PERIOD_TICKS, 1)
        return self._neighbour_period_ticks if node in self.neighbours else DISTANT_PERIOD_TICKS

    def _set_reachable(self, node: int, peer: Peer, is_reachable: bool) -> None:
        if peer.is_reachable != is_reachable:
            peer.is_reachable, peer.changed_at_tick = is_reachable, self.tick_count
            peer.is_disconnected &= not is_reachable
            self.changed_nodes.add(node)

    def _select_marks(self, peer: Peer) -> HighWaterMarks:
        """Omit re-formations that `peer` has merged. They are most of an announcement's cost."""
        marks = self.high_water.marks
        if marks.reformations is not self._reformations:
            self._reformations = marks.reformations
            self._reformations_version = self._announcement.version + 1
        if peer.has_heard_process and peer.confirmed_version >= self._reformations_version:
            return replace(marks, reformations={})
        return marks

    def _send_heartbeat(self, node: int, peer: Peer) -> None:
        self.sent_sequence += 1
        peer.echoed_version = peer.received_version
        peer.promised_period_ticks = self._choose_period_ticks(node, peer)
        needs_announcement = peer.is_heard and not (
            peer.is_reachable and peer.confirmed_version == self._announcement.version
        )
        heartbeat = Heartbeat(
            self.identity.incarnation,
            self.sent_sequence,
            peer.promised_period_ticks,
            peer.incarnation if peer.is_heard else None,
            peer.received_version,
            self._announcement if needs_announcement else None,
            self._select_marks(peer) if needs_announcement else None,
            max(self.takeover_ticks, self._stall_ticks),
            self._outbox.boot_id,
            self.now_s,
            peer.progress_bound,
            self.link_report,
        )
        self._outbox.send_message(node, heartbeat)
