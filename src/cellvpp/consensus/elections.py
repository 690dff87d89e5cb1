"""Decides when a node's replicas campaign, and among which voters.

The live voters of a group without a leader campaign in the order of its placement, a few ticks
apart. So votes do not split, and a dead node's groups spread as the placement spreads them.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from random import Random
from typing import Final

from cellvpp.consensus.directory import Directory
from cellvpp.consensus.membership import (
    Member,
    Membership,
    create_reformed_membership,
    create_unanimous_membership,
)
from cellvpp.consensus.messages import VoteRequest
from cellvpp.consensus.peers import DISTANT_PERIOD_TICKS, Peers
from cellvpp.consensus.recovery import Recovery
from cellvpp.consensus.replica import Replica
from cellvpp.consensus.storage import RecoveryDecision
from cellvpp.consensus.timing import ConsensusTiming

TICKS_PER_RANK: Final = 2
# A new cluster's nodes connect at different times. Waiting for the preferred head saves moving it.
FIRST_ELECTION_TICKS_PER_RANK: Final = 20
MAX_BACKOFF_FACTOR: Final = 16
LEARNER_TIMEOUT_FACTOR: Final = 3


@dataclass(slots=True)
class _Timer:
    """The state of one group's election. No campaign starts while `candidate` has time left."""

    waited_ticks: int = 0
    candidate: int | None = None
    candidate_members: Sequence[Member] = ()  # its incarnation at the vote, if it was reachable
    deadline_tick: int = 0
    voted_tick: int = 0
    priority_until_tick: int = 0  # this node's newest campaign precedes those of later ranks
    backoff_factor: int = 1


class Elections:
    """Holds a timer for each hosted group that has no leader, and nothing for the others."""

    def __init__(
        self,
        replicas: dict[int, Replica],
        peers: Peers,
        directory: Directory,
        random: Random,
        timing: ConsensusTiming,
        recovery: Recovery,
    ) -> None:
        self._replicas = replicas
        self._peers = peers
        self._directory = directory
        self._random = random
        self._timing = timing
        self._recovery = recovery
        self._timeout_ticks = max(timing.count_ticks(timing.election_timeout_s), 2)
        self._timers = {group: _Timer() for group in replicas}

    def watch_group(self, group: int) -> _Timer | None:
        """Start or cancel the timer of `group`, after its leader may have changed."""
        replica = self._replicas.get(group)
        if (
            replica is None
            or replica.leader
            or self._directory.find_leader(group, replica.term) is not None
        ):
            self._timers.pop(group, None)
            return None
        # A leader that steps down has usually chosen a successor, which goes before rank 0.
        return self._timers.setdefault(group, _Timer(-TICKS_PER_RANK))

    def handle_peer_change(self) -> None:
        """Campaign at once for each group that has lost its leader, if this node ranks first."""
        for group, replica in self._replicas.items():
            if timer := self.watch_group(group):
                timer.waited_ticks = max(timer.waited_ticks, 0)
                self._run_timer(replica, timer)

    def handle_tick(self) -> None:
        for group in list(self._timers):
            if timer := self.watch_group(group):
                self._run_timer(self._replicas[group], timer)
                timer.waited_ticks += 1

    def await_candidate(self, group: int, candidate: int) -> None:
        """Give the node that this one has voted for the time to win."""
        if timer := self.watch_group(group):
            timeout_ticks = self._timeout_ticks * timer.backoff_factor
            jitter_ticks = self._random.randint(0, timeout_ticks // 2)
            timer.candidate, timer.voted_tick = candidate, self._peers.tick_count
            timer.candidate_members = self._peers.list_reachable_members((candidate,))
            timer.deadline_tick = self._peers.tick_count + timeout_ticks + jitter_ticks
            timer.backoff_factor = min(2 * timer.backoff_factor, MAX_BACKOFF_FACTOR)

    def suspect_overdue_leader(self, request: VoteRequest) -> None:
        """Join a candidate in suspecting its leader, and so campaign for this node's own groups.

        Otherwise the first node to time out would win every group of that leader.
        """
        leader = self._directory.find_leader(request.group, request.term)
        if leader is not None and self._peers.is_overdue(leader):
            self._peers.suspect_node(leader)

    def admit_pre_vote(self, sender: int, request: VoteRequest) -> bool:
        """Return False if `sender` would depose a working leader, or a supported candidate."""
        timer = self._timers.get(request.group)
        if (
            timer
            and timer.candidate not in (sender, self._peers.identity.node)
            and self._is_candidate_pending(timer)
            # Without backoff, or a candidate that has lost would block the others for long.
            and self._peers.tick_count < timer.voted_tick + self._timeout_ticks
        ):
            return False
        has_priority = timer and self._peers.tick_count < timer.priority_until_tick
        if has_priority and self._outranks(sender, request):
            return False
        return self._directory.find_leader(request.group, request.term) is None

    def handle_pre_vote(self, replica: Replica, request: VoteRequest) -> None:
        """Campaign ahead of this node's rank if the only other live voter has a shorter log."""
        if (
            request.last < replica.log.last
            and len(self._peers.list_live_voters(replica.log.membership)) == 2
            and (timer := self.watch_group(replica.group))
        ):
            timer.waited_ticks = max(timer.waited_ticks, TICKS_PER_RANK)
            self._run_timer(replica, timer)

    def _outranks(self, sender: int, request: VoteRequest) -> bool:
        """On a slow link, two pre-votes can cross. If both were granted, the vote would split."""
        replica = self._replicas.get(request.group)
        if not (replica and replica.campaign) or request.last != replica.log.last:
            return False
        order = self._rank_voters(request.group, replica.campaign.membership)
        return sender in order and self._peers.identity.node in order[: order.index(sender)]

    def _is_candidate_pending(self, timer: _Timer) -> bool:
        """A candidate that has restarted has forgotten its campaign."""
        if timer.candidate is None or self._peers.tick_count >= timer.deadline_tick:
            return False
        members = self._peers.list_reachable_members((timer.candidate,))
        return bool(members) and all(member in members for member in timer.candidate_members)

    def _run_timer(self, replica: Replica, timer: _Timer) -> None:
        peers = self._peers
        if self._is_candidate_pending(timer):
            replica.request_votes()
            return
        membership = replica.log.membership
        electorate: Membership | None = membership
        is_forced = self._is_forced(replica)
        if is_forced:
            electorate = self._plan_recovery(replica)
        elif replica.log.last.term < self._recovery.get_served_term(replica.group):
            electorate = None  # its log lacks a committed entry
        elif not self._recovery.can_elect(replica.group, membership):
            electorate = self._plan_reformation(replica)
        elif replica.is_suspended or peers.identity not in membership.voters:
            # The voters should elect one of themselves, but only this log may know that they can.
            if timer.waited_ticks < LEARNER_TIMEOUT_FACTOR * self._timeout_ticks:
                return
            electorate = self._plan_reformation(replica)
        ticks_per_rank = TICKS_PER_RANK if replica.term else FIRST_ELECTION_TICKS_PER_RANK
        if electorate is None:
            timer.waited_ticks = 0
        elif timer.waited_ticks >= ticks_per_rank * self._get_rank(replica.group, electorate):
            self._run_campaign(replica, electorate, timer, is_forced)

    def _run_campaign(
        self, replica: Replica, electorate: Membership, timer: _Timer, is_forced: bool
    ) -> None:
        campaign, served_term = replica.campaign, self._recovery.get_served_term(replica.group)
        terms = electorate, served_term, is_forced
        if (
            campaign
            and campaign.is_pre_vote
            and (campaign.membership, campaign.served_term, campaign.is_forced) == terms
        ):
            replica.request_votes()
        else:
            timer.priority_until_tick = self._peers.tick_count + self._timeout_ticks
            replica.start_campaign(electorate, served_term=served_term, is_forced=is_forced)

    def _is_forced(self, replica: Replica) -> bool:
        """Return whether an operator has accepted a loss, and the group cannot do without it."""
        group, log = replica.group, replica.log
        if self._recovery.get_decision(group) is None:
            return False
        if self._recovery.can_elect(group, log.membership):
            return log.last.term < self._recovery.get_served_term(group)
        membership = self._prepare_reformation(replica)
        is_complete = all(map(self._peers.is_reachable, membership.reformation_nodes))
        return not is_complete or self._recovery.may_lack_entries(group, log.last, membership)

    def _plan_recovery(self, replica: Replica) -> Membership | None:
        """Return the electorate once the old leases have expired, if this log is the chosen one."""
        recovery, group = self._recovery, replica.group
        decision, best_log = recovery.get_decision(group), recovery.find_best_log(group)
        if (
            decision is None
            or best_log is None
            or replica.log.last < max(decision.last, best_log.last)
            or recovery.compute_lease_wait_s(group, decision, self._prepare_reformation(replica))
        ):
            return None
        return self._plan_reformation(replica, decision)

    def _plan_reformation(
        self, replica: Replica, decision: RecoveryDecision | None = None
    ) -> Membership | None:
        """Return the present incarnations of the required nodes, if all are reachable or lost."""
        peers, membership = self._peers, self._prepare_reformation(replica)
        missing = {node for node in membership.reformation_nodes if not peers.is_reachable(node)}
        may_omit = decision is not None and decision.may_omit_nodes(missing, membership)
        if (missing and not may_omit) or not self._has_heard_cluster():
            return None
        if missing:
            electorate = create_unanimous_membership(peers.list_reachable_members(membership.nodes))
        else:
            members = peers.list_reachable_members(membership.reformation_nodes)
            electorate = create_reformed_membership(membership, members)
        return electorate if peers.identity in electorate.voters else None

    def _prepare_reformation(self, replica: Replica) -> Membership:
        """A replica with an empty log uses the first placement, or the nodes of a decision."""
        membership = replica.log.membership.prepare_reformation(self._peers.identity.node)
        return (
            membership if membership.nodes else self._recovery.get_empty_membership(replica.group)
        )

    def _has_heard_cluster(self) -> bool:
        """Return whether a leader on a node that this one's disk omits has had time to claim."""
        return self._peers.tick_count > 2 * DISTANT_PERIOD_TICKS or all(
            peer.received_version for peer in self._peers.by_node.values()
        )

    def _get_rank(self, group: int, electorate: Membership) -> int:
        return self._rank_voters(group, electorate).index(self._peers.identity.node)

    def _rank_voters(self, group: int, electorate: Membership) -> list[int]:
        live_nodes = self._peers.list_live_voters(electorate)
        preferred = dict.fromkeys([*self._directory.targets[group], *live_nodes])
        order = [node for node in preferred if node in live_nodes]
        order.sort(key=lambda node: not self._peers.accepts_heads(node))
        return order
