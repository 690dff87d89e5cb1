"""Changes to the set of nodes: growth, draining and replacement.

Every node computes the same target placement from the nodes that may hold replicas, and moves the
groups that it leads towards it.
"""

from typing import Final

from cellvpp.consensus.host import ReplicaHost
from cellvpp.consensus.peers import Peers
from cellvpp.control.cluster.placement import adapt_placement, extend_dispatcher_group
from cellvpp.control.cluster.restart_loops import RestartLoops
from cellvpp.control.host.settings import NodeInfo, NodeSettings
from cellvpp.errors import InputError
from cellvpp.model.topology import DISPATCHER_GROUP

REVIEW_INTERVAL_S: Final = 1.0


class UnknownNodeError(InputError):
    """A command names a node that the cluster does not have."""


def check_node(peers: Peers, node: int) -> None:
    nodes = sorted([peers.identity.node, *peers.by_node])
    if node not in nodes:
        raise UnknownNodeError(f"there is no node {node}: the nodes are {nodes}")


class ClusterOperations:
    """Knows which nodes may hold replicas."""

    def __init__(self, settings: NodeSettings, replicas: ReplicaHost) -> None:
        self.nodes: dict[int, NodeInfo] = {}
        self._settings = settings
        self._replicas = replicas
        self._peers = replicas.peers
        self._replica_count = max(map(len, settings.placement.values()))
        self._reviewed_nodes: tuple[list[int], list[int]] | None = None
        self._lost_site_nodes: set[int] = set()  # unreachable since the loss of their whole site
        self._restart_loops = RestartLoops(self._peers, settings.consensus_timing.replace_after_s)
        self._next_review_s = float("-inf")
        for node in settings.nodes:
            self.register_node(node)

    def register_node(self, node: NodeInfo) -> None:
        """Learn of a node. Replicas and heads move to a new one once it is reachable."""
        self.nodes[node.id] = node
        self._peers.add_node(node.id)
        self._peers.sites[node.id] = node.site

    def review_placement(self, now_s: float) -> None:
        """Recompute the target if a node has come or gone. Call this before each `advance`."""
        if now_s < self._next_review_s:
            return
        self._next_review_s = now_s + REVIEW_INTERVAL_S
        self._update_lost_sites()
        self._restart_loops.record_restarts(now_s, REVIEW_INTERVAL_S)
        eligible_nodes = self._list_eligible_nodes()
        down_nodes = [
            node
            for node in sorted(self.nodes.keys() - eligible_nodes)
            if not self._peers.is_drained(node)
        ]
        if eligible_nodes and (eligible_nodes, down_nodes) != self._reviewed_nodes:
            self._reviewed_nodes = eligible_nodes, down_nodes
            settings, nodes = self._settings, [self.nodes[node] for node in eligible_nodes]
            targets = adapt_placement(
                settings.placement, settings.topology.shards, nodes, settings.head_sites, down_nodes
            )
            targets[DISPATCHER_GROUP] = extend_dispatcher_group(
                targets[DISPATCHER_GROUP], nodes, [self.nodes[node] for node in down_nodes]
            )
            self._replicas.set_targets(targets)

    def plan_drains(self, node: int, is_drained: bool) -> frozenset[int]:
        """Return the drained nodes with or without `node`, or raise `InputError`."""
        drains = self._peers.drains
        if not is_drained and node in drains.revoked_nodes:
            raise InputError(f"node {node} is revoked, so it cannot hold replicas again")
        check_node(self._peers, node)
        if is_drained and (shortage := self.describe_node_shortage(node)):
            raise InputError(shortage)
        return drains.drained_nodes | {node} if is_drained else drains.drained_nodes - {node}

    def describe_node_shortage(self, node: int) -> str | None:
        """Return why `node` cannot be drained, if too few nodes would remain."""
        remaining_count = len(self._list_remaining_nodes(node))
        if remaining_count >= self._replica_count:
            return None
        loops, peers = self._restart_loops, self._peers
        exclusions = [
            f"; node {other} has restarted repeatedly, and counts once it has run for another "
            f"{max(loops.get_remaining_s(other, self._next_review_s), 0) + REVIEW_INTERVAL_S:.0f} s"
            for other in sorted(self.nodes.keys() - {node})
            if loops.is_looping(other) and peers.is_reachable(other) and not peers.is_drained(other)
        ]
        advice = "wait, or add a node" if exclusions else "add a node first"
        return (
            f"draining node {node} would leave {remaining_count} "
            f"{'stable' if exclusions else 'reachable'} nodes for "
            f"{self._replica_count} replicas{''.join(exclusions)}; {advice}"
        )

    def _list_remaining_nodes(self, drained_node: int) -> list[int]:
        nodes = filter(self._peers.is_reachable, self._list_eligible_nodes())
        return [node for node in nodes if node != drained_node]

    def _list_eligible_nodes(self) -> list[int]:
        peers, timeout_s = self._peers, self._settings.consensus_timing.replace_after_s
        return [
            node
            for node in sorted(self.nodes.keys() - self._lost_site_nodes)
            if not (peers.is_drained(node) or self._restart_loops.is_looping(node))
            and (peers.is_reachable(node) or peers.get_state_age_s(node) < timeout_s)
        ]

    def _update_lost_sites(self) -> None:
        """A lost site leaves every group without a spare voter, so its replicas move early."""
        peers, timeout_s = self._peers, self._settings.consensus_timing.seal_after_s
        live_sites = {
            node.site
            for node in self.nodes.values()
            if peers.is_reachable(node.id) or peers.get_state_age_s(node.id) < timeout_s
        }
        self._lost_site_nodes = {
            node.id
            for node in self.nodes.values()
            if node.site not in live_sites
            or (node.id in self._lost_site_nodes and not peers.is_reachable(node.id))
        }
