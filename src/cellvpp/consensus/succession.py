"""Chooses the voter to which a leader hands off.

Nodes compute their targets separately, so two can each prefer the other. Each therefore announces
its own cost and rank, and a working node hands off only to a lower (cost, rank). No head can then
move in a cycle.
"""

from collections import Counter, defaultdict
from typing import Final

from cellvpp.consensus.directory import Directory
from cellvpp.consensus.leader import Leader
from cellvpp.consensus.messages import HeadRank
from cellvpp.consensus.peers import Peers
from cellvpp.consensus.replica import Replica
from cellvpp.consensus.timing import ConsensusTiming

# Replicas learn of a common outage, and of its end, at different times. That must move no head.
# Nodes notice one silent gateway up to 0.78 s apart: its keepalive interval, and three polls.
DECLINE_DELAY_TICKS: Final = 17


class Succession:
    """Holds state only for the groups that this node leads, and may hand off."""

    def __init__(self, peers: Peers, directory: Directory, timing: ConsensusTiming) -> None:
        self.may_rebalance = True  # whether a working head may move to its preferred node now
        self._peers = peers
        self._directory = directory
        self._timing = timing
        self._declined_ticks: Counter[int] = Counter()  # in a row, while a voter costs less
        self._unfit_costs: defaultdict[int, dict[int, int]] = defaultdict(dict)  # by group and node
        self._next_move_tick = 0

    def update_ranks(self) -> None:
        """Announce this node's rank in each target that includes it."""
        peers, ranks = self._peers, {}
        unheard_nodes = {node for node, peer in peers.by_node.items() if peer.incarnation is None}
        for group, target in self._directory.targets.items():
            if peers.identity.node in target:
                index = target.index(peers.identity.node)
                ranks[group] = HeadRank(len(set(target[:index]) - unheard_nodes), index)
        if ranks != peers.head_ranks:
            peers.head_ranks, peers.is_announcement_stale = ranks, True

    def discard_group(self, group: int) -> None:
        del self._declined_ticks[group]
        self._unfit_costs.pop(group, None)

    def choose_successor(self, replica: Replica, leader: Leader) -> int | None:
        """Return the voter that should lead instead of this node, if it is time to hand off."""
        successor = self._find_better_voter(replica, leader)
        if successor is not None:
            interval_ticks = self._timing.count_ticks(self._timing.head_move_interval_s)
            self._next_move_tick = self._peers.tick_count + interval_ticks
        return successor

    def _find_better_voter(self, replica: Replica, leader: Leader) -> int | None:
        peers, log, group = self._peers, replica.log, replica.group
        voters = self._list_other_voters(replica, leader)
        costs = {node: peers.get_head_cost(node, group) for node in voters}
        own_cost = peers.get_head_cost(peers.identity.node, group)
        self._record_unfit_voters(group, costs, own_cost)
        cheapest = min(
            costs,
            key=lambda node: (costs[node], not peers.get_load(node).has_spare_capacity),
            default=None,
        )
        if peers.is_stopping:
            return cheapest
        if cheapest is not None and costs[cheapest] < own_cost:
            self._declined_ticks[group] += 1
            return cheapest if self._declined_ticks[group] > DECLINE_DELAY_TICKS else None
        del self._declined_ticks[group]
        if peers.tick_count < self._next_move_tick or not self.may_rebalance:
            return None
        target = self._directory.targets[group]
        for node in target:
            if node == peers.identity.node:
                break
            if (
                node in costs
                and costs[node] <= own_cost
                and (self._is_fit(node, group) or peers.identity.node not in target)
                and (self._has_lower_rank(node, group) or peers.is_drained(peers.identity.node))
                and leader.followers[node].match_index >= log.commit_index
                and peers.get_state_age_s(node) >= self._timing.head_return_s
            ):
                return node
        return None

    def _record_unfit_voters(self, group: int, costs: dict[int, int], own_cost: int) -> None:
        """A costlier voter is unfit until its own cost falls. A common outage only hides that."""
        unfit_costs = self._unfit_costs[group]
        for node, cost in costs.items():
            if cost > own_cost:
                unfit_costs[node] = min(cost, unfit_costs.get(node, cost))
            elif cost < unfit_costs.get(node, cost):
                del unfit_costs[node]

    def _is_fit(self, node: int, group: int) -> bool:
        return (
            self._peers.get_load(node).has_spare_capacity and node not in self._unfit_costs[group]
        )

    def _has_lower_rank(self, node: int, group: int) -> bool:
        rank = self._peers.by_node[node].head_ranks.get(group)
        own_rank = self._peers.head_ranks.get(group)
        return rank is not None and (own_rank is None or rank < own_rank)

    def _list_other_voters(self, replica: Replica, leader: Leader) -> list[int]:
        """Return the voters that are current and not stopping, in the order of the target."""
        voters = [
            member.node
            for member in leader.list_current_followers()
            if member in replica.log.membership.voters and self._peers.accepts_heads(member.node)
        ]
        preferred = dict.fromkeys([*self._directory.targets[replica.group], *voters])
        return [node for node in preferred if node in voters]
