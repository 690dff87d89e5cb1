"""The effect of the active faults on a simulated node, live or virtual."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec

from cellvpp.audit.run_records import NodeOutage
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.node_events import (
    ClockSkew,
    CutLinks,
    FailDisk,
    KillNode,
    NodeEvent,
    PartitionNode,
    SlowDisk,
)


class ActiveFault(NamedTuple):
    """An event that has started and not ended, with the nodes that it selected."""

    event: NodeEvent | CutCells
    nodes: list[int]

    def list_outages(self, start_s: float, end_s: float) -> list[NodeOutage]:
        if isinstance(self.event, CutCells | CutLinks | SlowDisk | ClockSkew):
            return []
        loses_disk = isinstance(self.event, KillNode) and self.event.disk != "intact"
        return [NodeOutage(node, start_s, end_s, loses_disk) for node in self.nodes]


class FaultState(msgspec.Struct):
    """The combined effect of the active faults on one node."""

    unreachable_nodes: set[int] = set()  # messages to these are dropped
    feeder_cuts: list[CutCells] = []
    fsync_s: float = 0.0
    disk_failures: set[Literal["full", "fsync"]] = set()
    clock_offset_s: float = 0.0
    clock_rate: float = 1.0


class NodeOptions(msgspec.Struct, frozen=True):
    """What a live node reads from its standard input, before the first `FaultState`."""

    seed: int
    flaw: str | None
    buffers_unsynced_writes: bool


def compute_fault_state(faults: Sequence[ActiveFault], node: int, node_count: int) -> FaultState:
    state = FaultState()
    for event, nodes in faults:
        is_selected = node in nodes
        match event:
            case CutCells():
                state.feeder_cuts.append(event)
            case PartitionNode() if len(nodes) == node_count:
                state.unreachable_nodes |= set(nodes) - {node}
            case PartitionNode() if is_selected:
                state.unreachable_nodes |= set(range(node_count)) - set(nodes)
            case PartitionNode(one_way=False):
                state.unreachable_nodes |= set(nodes)
            case CutLinks() if is_selected:
                state.unreachable_nodes |= set(event.peers) - {node}
            case CutLinks() if node in event.peers:
                state.unreachable_nodes |= set(nodes)
            case SlowDisk() if is_selected:
                state.fsync_s = max(state.fsync_s, event.fsync_ms / 1000)
            case FailDisk() if is_selected:
                state.disk_failures.add(event.failure)
            case ClockSkew() if is_selected:
                state.clock_offset_s += event.offset_s
                state.clock_rate *= 1 + event.drift_ppm / 1e6
    return state
