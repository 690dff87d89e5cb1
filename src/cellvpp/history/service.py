"""A node's part in the history: it routes messages, and admits a bounded number of reads.

This runs on the control thread, so it neither touches the disk nor decodes a row.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final, Literal, Protocol

from msgspec.structs import replace

from cellvpp.codec import ENCODER
from cellvpp.grid.ids import ABSENT, GridIds
from cellvpp.history.calls import (
    Assignment,
    Caller,
    CallError,
    GetRepairAge,
    ListFailedPeriods,
    Query,
    ReadChunk,
    RenderExportService,
    RenderView,
    create_reply,
)
from cellvpp.history.files import HistoryFiles
from cellvpp.history.pipe import HistoryPipe
from cellvpp.history.repair import read_chunk
from cellvpp.model.topology import Topology
from cellvpp.protocol.history import (
    HistoryAddress,
    HistoryMessage,
    HistoryPacket,
    HistorySample,
    RepairStatus,
    ReplicaRepair,
)
from cellvpp.protocol.views import Status

_MAX_RUNNING_READ_COUNT: Final = 2
MAX_OPEN_READ_COUNT: Final = 32


class HistoryHost(Protocol):
    """What the history needs from its node."""

    history_directory: Path
    on_history: Callable[[HistoryMessage], None]

    def send_history(self, packet: HistoryPacket) -> None: ...

    def list_connected_nodes(self) -> list[int]: ...

    def get_topology(self) -> Topology: ...

    def get_status(self) -> Status: ...


class HistoryService:
    def __init__(self, host: HistoryHost) -> None:
        self._host = host
        self.node_id = host.get_status().node
        self.caller = Caller(HistoryAddress(self.node_id, "node"), self._route_message)
        self._reader, self._writer = (
            HistoryPipe(host.history_directory, address, self._route_message)
            for address in (
                HistoryAddress(self.node_id, "reader"),
                HistoryAddress(self.node_id, "writer"),
            )
        )
        self._read_slots = asyncio.Semaphore(_MAX_RUNNING_READ_COUNT)
        self.open_read_count = 0
        self.is_summing = False  # an export service report
        host.on_history = self._route_message

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._reader.run())
            tasks.create_task(self._writer.run())

    @contextlib.contextmanager
    def count_open_read(self) -> Iterator[None]:
        self.open_read_count += 1
        try:
            yield
        finally:
            self.open_read_count -= 1

    async def render_view(self, query: Query, format: Literal["json", "csv"]) -> bytes:
        """Return a response body, or raise `CallError`."""
        body: bytes | None = None
        with self.count_open_read(), contextlib.suppress(TimeoutError):
            async with asyncio.timeout(RenderView.timeout_s), self._read_slots:
                request = self._create_request(query, format)
                body = await self.caller.call_node(self.node_id, request)
        if body is None:
            raise CallError("too few replicas of this history have answered in time")
        return body

    async def render_export_service(self, request: RenderExportService) -> bytes:
        """Return a response body, or raise `CallError`. This fills in the request's nodes."""
        status, (node_ids, disconnected_ids) = self._host.get_status(), self._divide_nodes()
        replica_ids = [
            _get_replica_ids(status, shard.cell_group)
            for shard in self._host.get_topology().shards
            if (getattr(shard, request.axis).find_positions(request.ids) != ABSENT).any()
        ]
        request = replace(
            request, node_ids=node_ids, replica_ids=replica_ids, disconnected_ids=disconnected_ids
        )
        self.is_summing = True
        try:
            body: bytes | None = await self.caller.call_node(self.node_id, request)
        finally:
            self.is_summing = False
        if body is None:
            raise CallError("too few replicas of this history have answered in time")
        return body

    async def read_chunk(self, path: str, offset: int, length: int) -> bytes | None:
        """Read on a thread. Through the writer's pipe, every 200 kB would wait for a step."""
        files, request = HistoryFiles(self._host.history_directory), ReadChunk(path, offset)
        return await asyncio.to_thread(read_chunk, files, request, length)

    async def fetch_repair_status(self) -> RepairStatus:
        groups = [group for group in self._host.get_status().groups if group.role == "cell"]
        node_ids = sorted({node_id for group in groups for node_id in group.replicas})
        ages_s, failures = await asyncio.gather(
            self.caller.call_nodes(node_ids, GetRepairAge()),
            self.caller.call_nodes(node_ids, ListFailedPeriods()),
        )
        return RepairStatus(
            [ReplicaRepair(each, ages_s.get(each), failures.get(each, [])) for each in node_ids]
        )

    def _create_request(self, query: Query, format: Literal["json", "csv"]) -> RenderView:
        status, (node_ids, disconnected_ids) = self._host.get_status(), self._divide_nodes()
        shard = self._host.get_topology().find_shard(query.axis, query.element_id)
        replica_ids = _get_replica_ids(status, shard.cell_group) if shard else node_ids
        return RenderView(query, format, node_ids, replica_ids, disconnected_ids)

    def _divide_nodes(self) -> tuple[set[int], set[int]]:
        """Return the nodes that can be asked, and the active ones that cannot."""
        node_ids = {self.node_id, *self._host.list_connected_nodes()}
        active_ids = {node.id for node in self._host.get_status().nodes if node.state != "drained"}
        return node_ids, active_ids - node_ids

    def _route_message(self, message: HistoryMessage) -> None:
        if isinstance(message, HistorySample):
            self._writer.send_message(message)
        elif message.destination.node_id != self.node_id:
            self._host.send_history(message)
        elif message.destination.process == "writer":
            self._writer.send_message(message)
        elif message.destination.process == "reader":
            self._reader.send_message(message)
        elif message.is_reply:
            self.caller.handle_reply(message)
        else:
            self._route_message(create_reply(message, ENCODER.encode(self._get_assignment())))

    def _get_assignment(self) -> Assignment:
        status, peer_ids = self._host.get_status(), self._host.list_connected_nodes()
        assignment = Assignment({}, peer_ids, set())
        for group in status.groups:
            if group.role == "cell" and self.node_id in group.replicas:
                shard = self._host.get_topology().get_shard(group.id)
                assignment.shards[shard.id] = GridIds(shard.feeders, shard.cells, shard.homes)
                replica_ids = sorted({self.node_id, *peer_ids}.intersection(group.replicas))
                if replica_ids[shard.id % len(replica_ids)] == self.node_id:
                    assignment.primary_shards.add(shard.id)
        model_ids = self._host.get_topology().index.ids if 0 in assignment.shards else None
        return replace(assignment, model_ids=model_ids)


def _get_replica_ids(status: Status, group_id: int) -> set[int]:
    return {each for group in status.groups if group.id == group_id for each in group.replicas}
