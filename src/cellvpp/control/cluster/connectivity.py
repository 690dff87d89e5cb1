"""Finds the groups that this node could lead with a quorum, but could not serve.

Raft keeps a leader for as long as it reaches a majority of its own group. A cell head must also
reach the shard's gateways. It and its feeder head need enough processor time to renew their leases.
Every head needs a quorum without slow links. Costs add up, so a fault that all replicas share hides
no other. A failed link between nodes costs nothing, because `Relay` bypasses it.

A takeover is itself work. So a node that is only overloaded, or whose gateway is connected but
silent, keeps its head unless another replica has spare capacity.
"""

import math
from collections import defaultdict
from typing import Final

from cellvpp.consensus.host import ReplicaHost
from cellvpp.consensus.messages import NodeLoad
from cellvpp.control.cluster.gateway_link import GatewayLink, LinkState
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.control.host.settings import NodeSettings
from cellvpp.control.host.shedding import LOAD_WINDOW_S
from cellvpp.model.topology import DISPATCHER_GROUP, Topology, get_role, get_shard_id

REVIEW_INTERVAL_S: Final = 0.05
# A node without the head cannot tell whether it has recovered, so the head returns after this.
DECLINE_DURATION_S: Final = 60.0

# The cost of one cell to a head:
_SLOW_QUORUM_COST: Final = 2
_OVERLOAD_COST: Final = 4
_NO_LEASE_COST: Final = 8
_LINK_COSTS: Final[dict[LinkState, int]] = {
    "up": 0,
    "held_down": 1,
    "flapping": 2,
    "down": _NO_LEASE_COST,
}
_INELIGIBLE_COST: Final = 32  # above any sum of the others


class Connectivity:
    """Declines such groups, so that their heads move to the replica that serves the most cells."""

    def __init__(self, settings: NodeSettings, replicas: ReplicaHost, scheduler: Scheduler) -> None:
        self._links: defaultdict[int, GatewayLink] = defaultdict(GatewayLink)
        self._has_link_fault = False  # otherwise every link is up, at any time
        self._replicas = replicas
        self._scheduler = scheduler
        # A group is overloaded once one of its tasks has used half the time that a renewal has.
        slack_s = settings.timing.envelope_lease_s - settings.timing.renewal_s
        self._task_timeout_s = slack_s / 2 + settings.consensus_timing.stall_allowance_s
        self._declined_s: dict[int, float] = {}  # when each group was last found overloaded
        self._led_groups: set[int] = set()
        self.set_topology(settings.topology)
        self._next_review_s = float("-inf")

    def set_topology(self, topology: Topology) -> None:
        self._topology = topology
        self._cell_counts = [topology.count_gateway_cells(shard) for shard in topology.shards]

    def record_connection(self, gateway_id: int, is_connected: bool, now_s: float) -> None:
        self._links[gateway_id].record_change(is_connected, now_s)
        self._update_link_faults()

    def record_silence(self, gateway_id: int, is_silent: bool) -> None:
        self._links[gateway_id].is_silent = is_silent
        self._update_link_faults()

    def review_groups(self, now_s: float, groups_without_model: list[int]) -> None:
        """Update the declined groups. Call this before each `advance`."""
        if now_s >= self._next_review_s:
            self._next_review_s = now_s + REVIEW_INTERVAL_S
            peers, load = self._replicas.peers, self._scheduler.load
            peers.hub_node = self._replicas.get_leader(DISPATCHER_GROUP)
            # A large takeover counts before its load is measured, so heads return one at a time.
            has_spare_capacity = load.has_spare_capacity and peers.takeover_ticks <= 1
            peers.announce_load(NodeLoad(has_spare_capacity, load.shed_count), load.longest_stall_s)
            self._record_takeovers()
            self._replicas.decline_groups(self._compute_costs(now_s, groups_without_model))

    def _update_link_faults(self) -> None:
        self._has_link_fault = any(
            link.is_silent or link.flap_count or not link.is_connected
            for link in self._links.values()
        )

    def _record_takeovers(self) -> None:
        replicas = self._replicas.replicas
        led_groups = {group for group, replica in replicas.items() if replica.leader}
        for group in led_groups - self._led_groups:
            if get_role(group) == "cell":
                for gateway_id in self._cell_counts[get_shard_id(group)]:
                    self._links[gateway_id].has_new_head = True
        self._led_groups = led_groups

    def _compute_costs(self, now_s: float, groups_without_model: list[int]) -> dict[int, int]:
        """Return the cost of each group that this node cannot fully serve."""
        costs: defaultdict[int, int] = defaultdict(int)
        for group in self._replicas.replicas if self._has_link_fault else ():
            if get_role(group) == "cell" and (cost := self._compute_gateway_cost(group, now_s)):
                costs[group] = cost
        for group in self._find_slow_groups():
            costs[group] += _SLOW_QUORUM_COST * self._count_cells(group)
        # Both heads move, because a new cell head cannot renew without a new grant.
        for shard_id in set(map(get_shard_id, self._find_overloaded_groups(now_s))):
            shard = self._topology.shards[shard_id]
            for group in (shard.feeder_group, shard.cell_group):
                costs[group] += _OVERLOAD_COST * len(shard.cells)
        for group in groups_without_model:
            costs[group] = _INELIGIBLE_COST * (self._count_cells(DISPATCHER_GROUP) + 1)
        return dict(costs)

    def _count_cells(self, group: int) -> int:
        if group == DISPATCHER_GROUP:
            return len(self._topology.index.ids.cells)
        return len(self._topology.get_shard(group).cells)

    def _find_slow_groups(self) -> list[int]:
        peers = self._replicas.peers
        if not any(peer.latency.is_slow for peer in peers.by_node.values()):
            return []
        return [
            group
            for group, replica in self._replicas.replicas.items()
            if peers.has_slow_quorum(replica.log.membership)
        ]

    def _find_overloaded_groups(self, now_s: float) -> list[int]:
        """Add one group per load window, so that the spare capacity of each move is measured."""
        declined_s = self._declined_s
        overdue_groups = self._scheduler.find_overdue_groups(self._task_timeout_s)
        if not (overdue_groups or declined_s):
            return []
        for group in filter(self._may_decline, overdue_groups - {DISPATCHER_GROUP}):
            if now_s >= max(declined_s.values(), default=-math.inf) + LOAD_WINDOW_S:
                declined_s[group] = now_s
        return [group for group in declined_s if now_s < declined_s[group] + DECLINE_DURATION_S]

    def _may_decline(self, group: int) -> bool:
        """Return False if the head of `group` is here, and no other replica has spare capacity."""
        peers = self._replicas.peers
        return self._replicas.get_leader(group) != peers.identity.node or any(
            peers.is_reachable(node) and peers.get_load(node).has_spare_capacity
            for node in self._replicas.list_nodes(group)
            if node != peers.identity.node
        )

    def _compute_gateway_cost(self, group: int, now_s: float) -> int:
        """Return the cost of the gateways that the cell `group` needs, and cannot reach here."""
        cost = 0
        for gateway_id, cell_count in self._cell_counts[get_shard_id(group)].items():
            link = self._links[gateway_id]
            counts_silence = link.is_silent and self._may_decline(group)
            cost += cell_count * _LINK_COSTS[link.get_state(now_s, counts_silence)]
        return cost
