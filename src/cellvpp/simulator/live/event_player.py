"""Plays the events that act on nodes. The fleet plays the others itself."""

import asyncio
import math
import random
from collections.abc import Callable
from contextlib import suppress
from typing import Final

import msgspec

from cellvpp.api.errors import ApiError
from cellvpp.protocol.views import Status
from cellvpp.simulator.fault_state import ActiveFault
from cellvpp.simulator.live.cluster import LiveCluster
from cellvpp.simulator.live.waiting import sleep_until
from cellvpp.simulator.node_events import NodeFault, select_nodes
from cellvpp.simulator.scenario import ScenarioEvent, acts_on_nodes

# A head is looked up this long before its fault, so that the lookup cannot delay the fault.
HEAD_LOOKUP_S: Final = 0.4


class EventPlayer:
    def __init__(
        self, cluster: LiveCluster, origin_s: float, report_progress: Callable[[str], None]
    ) -> None:
        self._cluster = cluster
        self._origin_s = origin_s
        self._report_progress = report_progress
        self._rng = random.Random(cluster.scenario.seed)
        self._status = Status(node=0, dispatcher_head=None, nodes=[], groups=[])
        self._active: list[tuple[ActiveFault, float]] = []  # with the time of its start

    async def play_event(self, event: ScenarioEvent) -> None:
        nodes = await self._resolve_nodes(event) if isinstance(event, NodeFault) else []
        await self._sleep_until(event.at_s)
        fault, start_s = None, self._cluster.clock.read_s()
        if acts_on_nodes(event):
            fault = ActiveFault(event, nodes)
            self._cluster.processes.start_fault(fault)
            self._active.append((fault, start_s))
            self._record_outage(fault, start_s, math.inf)
        self._report_progress(f"{event.at_s:8.3f} s  start of {_describe_event(event, nodes)}")
        if event.duration_s is None:
            return
        await self._sleep_until(event.end_s)
        if fault is not None:
            self._end_fault(fault, start_s)
        self._report_progress(f"{event.end_s:8.3f} s  end of {_describe_event(event, nodes)}")

    def end_faults(self) -> None:
        """Undo the faults that are still active. Cancel every `play_event` first."""
        for fault, start_s in self._active.copy():
            self._end_fault(fault, start_s)

    async def _sleep_until(self, at_s: float) -> None:
        await sleep_until(self._cluster.clock, self._origin_s + at_s)

    async def _resolve_nodes(self, event: NodeFault) -> list[int]:
        """Use the previous status if no node answers in time."""
        await self._sleep_until(event.at_s - HEAD_LOOKUP_S)
        with suppress(ApiError, TimeoutError):
            async with asyncio.timeout(0.9 * HEAD_LOOKUP_S):
                self._status = await self._cluster.client.get_status()
        return select_nodes(event.node, self._status, self._cluster.processes.node_count, self._rng)

    def _end_fault(self, fault: ActiveFault, start_s: float) -> None:
        self._active.remove((fault, start_s))
        self._cluster.processes.end_fault(fault)
        self._record_outage(fault, start_s, self._cluster.clock.read_s())

    def _record_outage(self, fault: ActiveFault, start_s: float, end_s: float) -> None:
        """A later record replaces an earlier one with the same node and `start_s`."""
        self._cluster.writer.append(fault.list_outages(start_s, end_s))


def _describe_event(event: ScenarioEvent, nodes: list[int]) -> str:
    fields = msgspec.structs.asdict(event)
    del fields["at_s"], fields["duration_s"]
    if isinstance(fields.get("node"), str):
        fields["node"] += f" {nodes}"
    return f"{event.kind}: " + ", ".join(f"{name} = {value}" for name, value in fields.items())
