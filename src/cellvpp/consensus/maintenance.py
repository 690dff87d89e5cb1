"""A node's periodic duties as a leader: resend, check the quorum, reconfigure and hand off."""

from collections import Counter
from typing import Final

from cellvpp.consensus.directory import Directory
from cellvpp.consensus.leader import Leader
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.peers import Peers
from cellvpp.consensus.reconfiguration import count_spare_voters, list_steps
from cellvpp.consensus.recovery import Recovery
from cellvpp.consensus.replica import Replica
from cellvpp.consensus.succession import Succession
from cellvpp.consensus.timing import ConsensusTiming

# These bound the catch-up work, and so the delay to a dispatch, that one tick can start.
RESUMES_PER_PEER_PER_TICK: Final = 4
ADD_NODE_INTERVAL_TICKS: Final = 10
# A group with a spare voter survives a restart unsealed, so a short outage costs no node its vote.
SPARE_VOTER_SEAL_FACTOR: Final = 5
# After a node's loss, one stall of a busy peer is a lost quorum. A busy node that stepped down for
# it would be elected again, and would have to start all of its heads at once.
BUSY_STEP_DOWN_S: Final = 1.5


class Maintenance:
    """Visits only the groups that have work left, so an idle group costs nothing."""

    def __init__(
        self,
        replicas: dict[int, Replica],
        peers: Peers,
        directory: Directory,
        timing: ConsensusTiming,
        recovery: Recovery,
    ) -> None:
        self.replicating_groups: set[int] = set()  # where a follower may lack entries
        self.unsettled_groups: set[int] = set()  # which may differ from their target
        self.succession = Succession(peers, directory, timing)
        self._replicas = replicas
        self._peers = peers
        self._directory = directory
        self._timing = timing
        self._recovery = recovery
        self._ticks_without_quorum: Counter[int] = Counter()
        self._next_addition_tick = 0

    def handle_peer_change(self, node: int) -> None:
        """Stop sending to a node that is gone. One that is back is probed at a limited rate."""
        incarnation = self._peers.get_incarnation(node)
        for group, replica in self._replicas.items():
            if replica.leader and (progress := replica.leader.followers.get(node)):
                if incarnation is None or incarnation != progress.incarnation:
                    progress.pause_sending()
                self.replicating_groups.add(group)
                self.unsettled_groups.add(group)

    def handle_tick(self) -> None:
        if not (self.replicating_groups or self.unsettled_groups):
            return
        resume_counts: Counter[int] = Counter()
        for group in sorted(self.replicating_groups):
            replica = self._replicas.get(group)
            if not (replica and self._repair_followers(replica, resume_counts)):
                self.replicating_groups.remove(group)
        for group in sorted(self.unsettled_groups):
            replica = self._replicas.get(group)
            if replica is None or replica.leader is None or self._is_settled(replica):
                self.unsettled_groups.remove(group)
                del self._ticks_without_quorum[group]
                self.succession.discard_group(group)
            elif self._has_quorum(replica) and replica.leader.is_membership_committed:
                self._approach_target(replica, replica.leader)

    def _repair_followers(self, replica: Replica, resume_counts: Counter[int]) -> bool:
        """Return whether a reachable follower still lacks entries."""
        if replica.leader is None:
            return False
        is_behind = False
        # A deposed leader's old log would hide that a majority has come back without the newer one.
        may_resume = self._peers.has_quorum(replica.log.membership)
        for node, progress in replica.leader.followers.items():
            if not progress.is_paused and progress.match_index == replica.log.last_index:
                continue
            if not self._peers.is_reachable(node):
                progress.pause_sending()
                continue
            is_behind = True
            progress.handle_tick()
            if (
                progress.is_paused
                and may_resume
                and resume_counts[node] < RESUMES_PER_PEER_PER_TICK
            ):
                resume_counts[node] += 1
                progress.resume_sending()
        return is_behind

    def _is_settled(self, replica: Replica) -> bool:
        membership, target = replica.log.membership, self._directory.targets[replica.group]
        return (
            target[0] == self._peers.identity.node
            and not self._peers.is_stopping
            and replica.group not in self._peers.declined_groups
            and set(target) == set(membership.nodes)
            and len(self._peers.list_live_voters(membership)) == len(target)
        )

    def _has_quorum(self, replica: Replica) -> bool:
        """Step down once the quorum has been unreachable for a second failure timeout."""
        if self._peers.has_quorum(replica.log.membership):
            del self._ticks_without_quorum[replica.group]
            return True
        self._ticks_without_quorum[replica.group] += 1
        timeout_ticks = self._timing.missed_heartbeat_limit
        if not self._peers.get_load(self._peers.identity.node).has_spare_capacity:
            timeout_ticks = max(timeout_ticks, self._timing.count_ticks(BUSY_STEP_DOWN_S))
        if self._ticks_without_quorum[replica.group] > timeout_ticks:
            replica.step_down()
        return False

    def _approach_target(self, replica: Replica, leader: Leader) -> None:
        peers, membership = self._peers, replica.log.membership
        successor = self.succession.choose_successor(replica, leader)
        if successor is not None:
            replica.transfer_leadership(successor)
            return
        target = self._directory.targets[replica.group]
        reachable_nodes = set(filter(peers.is_reachable, [*target, *membership.nodes]))
        followers = leader.list_current_followers()
        down_nodes = self._list_down_nodes(membership)
        steps = list_steps(
            membership, target, peers.identity.node, followers, reachable_nodes, down_nodes
        )
        step = next(filter(peers.has_quorum, steps), None)
        if step is None:
            return
        if len(step.nodes) > len(membership.nodes):
            if peers.tick_count < self._next_addition_tick:
                return
            self._next_addition_tick = peers.tick_count + ADD_NODE_INTERVAL_TICKS
        leader.change_membership(step)

    def _list_down_nodes(self, membership: Membership) -> list[int]:
        """Return the nodes without which the group should be sealed."""
        nodes = list(filter(self._may_demote, membership.nodes))
        if count_spare_voters(membership, nodes) <= 0:
            return nodes
        timeout_s = SPARE_VOTER_SEAL_FACTOR * self._timing.seal_after_s
        # A node that another one hears may yet be needed to elect this head's successor.
        return [
            node
            for node in nodes
            if self._peers.get_state_age_s(node) >= timeout_s
            and self._recovery.find_witness(node) in (None, self._peers.identity.node)
        ]

    def _may_demote(self, node: int) -> bool:
        """A lost site is demoted at once: a restart before the seal would wait for its return."""
        peers = self._peers
        is_overdue = peers.get_state_age_s(node) >= self._timing.seal_after_s
        return not peers.is_reachable(node) and (is_overdue or peers.is_site_suspected(node))
