"""The state of every group and node, from what one node has heard. It needs no quorum."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Final, Literal, NamedTuple

from cellvpp.consensus.directory import Directory
from cellvpp.consensus.log import ORIGIN
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.messages import LogSummary
from cellvpp.consensus.peers import Peers
from cellvpp.consensus.recovery import Recovery
from cellvpp.consensus.replica import Replica

GroupState = Literal["healthy", "degraded", "electing", "recovering", "waiting"]
NodeState = Literal["up", "catching_up", "draining", "drained", "down"]

_RECOVERY_ADVICE: Final = (
    "after a permanent loss, `cellvpp recover` continues from the remaining logs "
    "and may lose accepted dispatches"
)


class GroupHealth(NamedTuple):
    """`detail` says what the group waits for, and what an operator can do."""

    head: int | None
    epoch: int
    replicas: list[int]
    state: GroupState
    detail: str


class NodeHealth(NamedTuple):
    """A node is catching up while it is a learner in any of its groups."""

    state: NodeState
    head_count: int
    replica_count: int


class ClusterHealth(NamedTuple):
    """Both are ordered by id."""

    groups: dict[int, GroupHealth]
    nodes: dict[int, NodeHealth]


def describe_cluster(
    replicas: Mapping[int, Replica], peers: Peers, directory: Directory, recovery: Recovery
) -> ClusterHealth:
    groups = {}
    learner_nodes: set[int] = set()
    for group, claim in sorted(directory.claims.items()):
        head, term, membership = directory.serving_nodes.get(group), claim.term, claim.membership
        replica = replicas.get(group)
        if head is None and replica and replica.log.last.term > term:
            term, membership = replica.log.last.term, replica.log.membership
        empty_membership = recovery.get_empty_membership(group)
        if not term:
            membership = empty_membership
        log = recovery.find_best_log(group) if head is None else None
        if log and log.last.term >= max(term, 1):
            term, membership = log.last.term, log.membership
        non_voters = set(membership.nodes).difference(peers.list_live_voters(membership))
        learner_nodes |= non_voters
        state, detail = _describe_group(head, membership, non_voters, peers)
        replica_count = len(directory.get_first_membership(group).nodes)
        if state == "healthy" and len(membership.nodes) < replica_count:
            state, detail = (
                "degraded",
                f"it has {len(membership.nodes)} of {replica_count} replicas",
            )
        elif log:
            nodes_of_log = log.membership if log.membership.nodes else empty_membership
            state, detail = _describe_loss(group, log, nodes_of_log, peers, recovery) or (
                state,
                detail,
            )
        elif not (term or replica) and recovery.get_served_term(group):
            cause = (
                "no reachable node reports a replica, and this one knows only the first placement"
            )
            state, detail = "waiting", _format_wait(cause, peers)
        elif (
            state == "electing"
            and term
            and not replica
            and non_voters == set(membership.nodes)
            and recovery.has_every_survey()
            and directory.find_leader(group, term) is None
        ):
            state, detail = "waiting", _format_wait("no node reports a replica", peers)
        if head is not None and (cause := _describe_missing_model(group, head, peers)):
            state, detail = "degraded", "; ".join(filter(None, (detail, cause)))
        groups[group] = GroupHealth(head, term, list(membership.nodes), state, detail)
    head_counts = Counter(directory.serving_nodes.values())
    replica_counts = Counter(node for health in groups.values() for node in health.replicas)
    nodes = {
        node: NodeHealth(
            _get_node_state(node, replica_counts[node], node in learner_nodes, peers),
            head_counts[node],
            replica_counts[node],
        )
        for node in sorted([peers.identity.node, *peers.by_node])
    }
    return ClusterHealth(groups, nodes)


def _describe_group(
    head: int | None, membership: Membership, non_voters: set[int], peers: Peers
) -> tuple[GroupState, str]:
    if head is not None and not non_voters:
        return "healthy", ""
    down_nodes = {node for node in non_voters if not peers.is_reachable(node)}
    awaited_nodes = down_nodes.intersection(membership.reformation_nodes)
    if awaited_nodes and not peers.has_quorum(membership):
        return "waiting", _format_missing_nodes(awaited_nodes)
    if head is None:
        return "electing", "enough replicas are reachable to elect a head"
    causes = {"down": down_nodes, "catching up": non_voters - down_nodes}
    return "degraded", "; ".join(
        f"{_format_nodes(nodes)} {cause}" for cause, nodes in causes.items() if nodes
    )


def _describe_missing_model(group: int, head: int, peers: Peers) -> str:
    nodes = peers.list_nodes_without_model(group)
    if head in nodes:
        return f"its head, node {head}, cannot run it without the model's files"
    nodes = [node for node in nodes if not peers.is_drained(node)]
    return f"the model's files are missing on {_format_nodes(nodes)}" if nodes else ""


def _describe_loss(
    group: int, log: LogSummary, membership: Membership, peers: Peers, recovery: Recovery
) -> tuple[GroupState, str] | None:
    """Describe a group that cannot elect a head from `log`, its most advanced reachable one."""
    is_behind = log.last.term < recovery.get_served_term(group)
    if recovery.can_elect(group, membership) and not is_behind:
        return None
    missing_nodes = {node for node in membership.reformation_nodes if not peers.is_reachable(node)}
    if not (missing_nodes or recovery.may_lack_entries(group, log.last, membership)):
        return None
    decision = recovery.get_decision(group)
    if (
        decision
        and log.last >= decision.last
        and decision.may_omit_nodes(missing_nodes, membership)
    ):
        if wait_s := math.ceil(recovery.compute_lease_wait_s(group, decision, membership)):
            return "recovering", f"leases that its log lacks may be live for another {wait_s} s"
        return "electing", "it continues from its most advanced log"
    if missing_nodes:
        return "waiting", _format_missing_nodes(missing_nodes)
    cause = "no reachable node has its newest entries"
    blank_logs = recovery.find_blank_logs(group, membership)
    if empty_nodes := [node for node, blank_log in blank_logs.items() if blank_log.last == ORIGIN]:
        cause = f"{_format_nodes(empty_nodes)} came back without its log, so entries may be lost"
    elif blank_logs or is_behind:
        cause = "the logs may be old copies, because the cluster has used later epochs"
    return "waiting", _format_wait(cause, peers)


def _format_wait(cause: str, peers: Peers) -> str:
    down_nodes = [node for node in peers.by_node if not peers.is_reachable(node)]
    remedy = f"start or reconnect {_format_nodes(down_nodes)}; " if down_nodes else ""
    return f"{cause}; {remedy}{_RECOVERY_ADVICE}"


def _format_missing_nodes(nodes: Iterable[int]) -> str:
    return f"no quorum: start or reconnect {_format_nodes(nodes)}; {_RECOVERY_ADVICE}"


def _get_node_state(node: int, replica_count: int, is_learner: bool, peers: Peers) -> NodeState:
    if peers.is_drained(node) and not replica_count:
        return "drained"
    if not peers.is_reachable(node):
        return "down"
    if peers.is_drained(node) or not peers.accepts_heads(node):
        return "draining"
    return "catching_up" if is_learner else "up"


def _format_nodes(nodes: Iterable[int]) -> str:
    return ", ".join(f"node {node}" for node in sorted(nodes))
