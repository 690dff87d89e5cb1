"""Scenario events that act on the control nodes."""

import random
from collections import Counter
from typing import Annotated, Literal

import msgspec

from cellvpp.errors import InputError
from cellvpp.protocol.views import Status
from cellvpp.simulator.field_events import Event

DiskState = Literal["intact", "empty", "stale"]
NodeIndex = Annotated[int, msgspec.Meta(ge=0)]
NodeSelector = (
    NodeIndex
    | Annotated[list[NodeIndex], msgspec.Meta(min_length=1)]
    | Literal["dispatcher_head", "feeder_head", "cell_head", "random", "all"]
)


class NodeFault(Event, frozen=True, kw_only=True):
    """`node` is resolved when the event starts."""

    node: NodeSelector


class KillNode(NodeFault, frozen=True, kw_only=True, tag="kill_node"):
    """SIGKILL, and a restart after `duration_s`. A stale disk is a copy from before the run."""

    disk: DiskState = "intact"
    discard_unsynced: bool = False  # as in a power loss


class PauseNode(NodeFault, frozen=True, kw_only=True, tag="pause_node"):
    """SIGSTOP, and SIGCONT after `duration_s`."""


class PartitionNode(NodeFault, frozen=True, kw_only=True, tag="partition_node"):
    """Drops the messages between the selected nodes and the others. Gateways reach both sides.

    With `one_way`, the selected nodes still receive. If every node is selected, each is isolated.
    """

    one_way: bool = False


class CutLinks(NodeFault, frozen=True, kw_only=True, tag="cut_links"):
    """Drops the messages between the selected nodes and `peers`. The other nodes reach both."""

    peers: Annotated[list[NodeIndex], msgspec.Meta(min_length=1)]


class SlowDisk(NodeFault, frozen=True, kw_only=True, tag="slow_disk"):
    """Makes every fsync take at least `fsync_ms`."""

    fsync_ms: Annotated[float, msgspec.Meta(ge=0, le=600_000)]


class FailDisk(NodeFault, frozen=True, kw_only=True, tag="fail_disk"):
    """Makes every write fail with ENOSPC (`full`), or every fsync with EIO (`fsync`)."""

    failure: Literal["full", "fsync"] = "full"


class ClockSkew(NodeFault, frozen=True, kw_only=True, tag="clock_skew"):
    """Steps the wall clock by `offset_s`, and changes the rate of every clock by `drift_ppm`."""

    offset_s: Annotated[float, msgspec.Meta(ge=-1e9, le=1e9)] = 0.0
    drift_ppm: Annotated[float, msgspec.Meta(ge=-500_000, le=500_000)] = 0.0


NodeEvent = KillNode | PauseNode | PartitionNode | CutLinks | SlowDisk | FailDisk | ClockSkew


def check_node_event(event: NodeEvent, node_count: int) -> None:
    """Raise `InputError` if `event` names a node that the cluster does not have."""
    if isinstance(event, CutLinks):
        _check_cut_links(event, node_count)
    if isinstance(event.node, str):
        return
    highest = event.node if isinstance(event.node, int) else max(event.node)
    if highest >= node_count:
        raise InputError(
            f"{event.kind} event at_s = {event.at_s:g} has node = {highest}, "
            f"but the cluster has nodes 0 to {node_count - 1}"
        )


def _check_cut_links(event: CutLinks, node_count: int) -> None:
    prefix = f"cut_links event at_s = {event.at_s:g}"
    if max(event.peers) >= node_count:
        raise InputError(
            f"{prefix} has peers = {event.peers}, but the cluster has nodes 0 to {node_count - 1}"
        )
    selected_count = len(set(event.node)) if isinstance(event.node, list) else 1
    if event.node == "all" or selected_count + len(set(event.peers)) >= node_count:
        raise InputError(f"{prefix} leaves no node that reaches both sides; use partition_node")


def select_nodes(
    selector: NodeSelector, status: Status, node_count: int, rng: random.Random
) -> list[int]:
    """Return the indices that `selector` means. A role without any head selects a random node."""
    match selector:
        case int():
            return [selector]
        case list():
            return sorted(set(selector))
        case "all":
            return list(range(node_count))
    head_counts = Counter(
        group.head
        for group in status.groups
        if group.head is not None and f"{group.role}_head" == selector
    )
    return [head_counts.most_common(1)[0][0] if head_counts else rng.randrange(node_count)]
