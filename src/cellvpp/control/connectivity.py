"""Finds the groups that this node could lead with a quorum, but could not serve.

Raft keeps a leader for as long as it reaches a majority of its own group. A shard's heads must
also reach the dispatcher's head, and a cell head must reach the shard's gateways. Both need
enough processor time to renew their leases.
"""

from typing import Final

from cellvpp.consensus.host import ReplicaHost
from cellvpp.control.overload import OverloadMonitor
from cellvpp.control.topology import DISPATCHER_GROUP, Topology, get_role

REVIEW_INTERVAL_S: Final = 0.05


class Connectivity:
    """Declines such groups, so that their heads move to the replica that serves the most cells."""

    def __init__(
        self, topology: Topology, replicas: ReplicaHost, overload: OverloadMonitor
    ) -> None:
        self.disconnected_gateways: set[int] = set()
        self._topology = topology
        self._replicas = replicas
        self._overload = overload
        self._gateways = [topology.list_gateways(shard) for shard in topology.shards]
        self._next_review_s = float("-inf")

    def review_groups(self, now_s: float) -> None:
        """Update the declined groups. Call this before each `advance`."""
        if now_s >= self._next_review_s:
            self._next_review_s = now_s + REVIEW_INTERVAL_S
            cell_counts = self._find_unserved_groups()
            for group in self._overload.find_overloaded_groups(now_s):
                # Both heads move, because a new cell head cannot renew without a new grant.
                shard = self._topology.get_shard(group)
                cell_counts[shard.feeder_group] = cell_counts[shard.cell_group] = len(shard.cells)
            self._replicas.decline_groups(cell_counts)

    def _find_unserved_groups(self) -> dict[int, int]:
        """Return the number of unserved cells of each group that has any."""
        has_dispatcher = self._replicas.get_leader(DISPATCHER_GROUP) is not None
        if has_dispatcher and not self.disconnected_gateways:
            return {}
        groups = self._replicas.replicas.keys() - {DISPATCHER_GROUP}
        counts = {group: self._count_unserved_cells(group, has_dispatcher) for group in groups}
        return {group: count for group, count in counts.items() if count}

    def _count_unserved_cells(self, group: int, has_dispatcher: bool) -> int:
        shard = self._topology.get_shard(group)
        if not has_dispatcher:
            return len(shard.cells)
        if get_role(group) != "cell":
            return 0
        return sum(
            gateway.cell_count
            for gateway in self._gateways[shard.id]
            if gateway.id in self.disconnected_gateways
        )
