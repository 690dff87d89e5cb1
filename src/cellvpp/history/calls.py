"""The calls between nodes and history processes, which travel as `HistoryPacket`s."""

import asyncio
import contextlib
import secrets
from collections.abc import Callable, Iterable
from functools import cache
from typing import Any, ClassVar, Final, Literal

import msgspec

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.grid.ids import Axis, GridIds, IdList
from cellvpp.protocol.history import (
    PERIOD_S,
    FailedPeriod,
    HistoryAddress,
    HistoryPacket,
    HistoryProcess,
)

CHUNK_BYTES: Final = 1 << 19

_get_decoder: Final = cache(create_decoder)


class Query(msgspec.Struct, frozen=True):
    """One element's periods that start from `since_s` and before `until_s`."""

    axis: Axis
    element_id: int
    since_s: int
    until_s: int
    is_clipped: bool = False  # the client's `until` is later, but is ahead of this node's clock

    @property
    def starts_s(self) -> range:
        return range(self.since_s, self.until_s, PERIOD_S)


class StoredRows(msgspec.Struct, frozen=True):
    """What one node has for a `Query`."""

    table: bytes  # in the Arrow IPC format
    damaged_spans_s: list[tuple[int, int]]
    pending_periods: set[tuple[int, int]]  # (shard, start_s) whose rows may still change
    newest_sample_times_s: dict[int, int]  # by shard; a majority of clocks has dated them


class Assignment(msgspec.Struct, frozen=True):
    """The shards that a node has a cell replica of, and the nodes that it is connected to."""

    shards: dict[int, GridIds]
    peer_ids: list[int]
    primary_shards: set[int]  # whose periods it sums for the other replicas
    # Every id of the model, if it has shard 0, which also keeps the blocks of removed elements.
    model_ids: GridIds | None = None


class Request(msgspec.Struct, frozen=True, tag=True):
    process: ClassVar[HistoryProcess] = "writer"
    result_type: ClassVar[Any] = bytes
    timeout_s: ClassVar[float] = 5.0


class GetAssignment(Request, frozen=True):
    process = "node"
    result_type = Assignment


class ListFiles(Request, frozen=True):
    """Asks for the paths in the directories whose digest differs, or else for every path."""

    result_type = list[str]
    digests: dict[str, int] | None = None


class ListDirectories(Request, frozen=True):
    """Asks for the directories of rows."""

    result_type = list[str]


class ReadChunk(Request, frozen=True):
    """Asks for up to `CHUNK_BYTES` of a file. The result is None if it is missing or damaged."""

    result_type = bytes | None
    path: str
    offset: int


class GetRepairAge(Request, frozen=True):
    """Asks for the time since the newest complete repair began, and starts the next one early."""

    result_type = float | None
    timeout_s = 1.0


class ListFailedPeriods(Request, frozen=True):
    result_type = list[FailedPeriod]
    timeout_s = 1.0


class ReadRows(Request, frozen=True):
    process = "reader"
    result_type = StoredRows
    query: Query
    doubtful_starts_s: list[int] = []  # sorted; the files of these periods are verified first


class RenderView(Request, frozen=True):
    """Asks for a response body. The result is None if too few of `replica_ids` have answered."""

    process = "reader"
    result_type = bytes | None
    timeout_s = 3 * ReadRows.timeout_s
    query: Query
    format: Literal["json", "csv"]
    node_ids: set[int]  # the nodes to ask
    replica_ids: set[int]  # of the element's shard, whether or not they are connected
    disconnected_ids: set[int]


class SumExportService(Request, frozen=True):
    """Asks for a node's sums of `ids`, which are sorted and in one block, in Arrow IPC format."""

    process = "reader"
    timeout_s = 30.0
    axis: Axis
    ids: IdList
    since_s: int
    until_s: int


class RenderExportService(Request, frozen=True):
    """Asks for a response body. It is None if no majority of any of `replica_ids` has answered."""

    process = "reader"
    result_type = bytes | None
    timeout_s = 110.0
    axis: Axis
    ids: IdList
    names: list[str]
    since_s: int
    until_s: int
    format: Literal["json", "csv"]
    limit: int  # of the elements in JSON
    node_ids: set[int] = set()
    replica_ids: list[set[int]] = []  # of each shard that has any of `ids`
    disconnected_ids: set[int] = set()


AnyRequest = (
    GetAssignment
    | ListFiles
    | ListDirectories
    | ReadChunk
    | GetRepairAge
    | ListFailedPeriods
    | ReadRows
    | RenderView
    | SumExportService
    | RenderExportService
)


class CallError(Exception):
    """A call was refused, has failed or has timed out."""


def decode_request(packet: HistoryPacket) -> AnyRequest:
    request: AnyRequest = _get_decoder(AnyRequest).decode(packet.payload or b"")
    return request


def create_reply(call: HistoryPacket, payload: bytes | None) -> HistoryPacket:
    return HistoryPacket(call.destination, call.source, call.call_id, True, payload)


class Caller:
    def __init__(
        self, address: HistoryAddress, send_packet: Callable[[HistoryPacket], None]
    ) -> None:
        self.address, self.send_packet = address, send_packet
        self._replies: dict[int, asyncio.Future[bytes | None]] = {}

    async def call_node(self, node_id: int, request: Request) -> Any:
        """Return a value of `request.result_type`, or raise `CallError`."""
        call_id, destination = secrets.randbits(63), HistoryAddress(node_id, request.process)
        reply = self._replies[call_id] = asyncio.Future()
        try:
            self.send_packet(
                HistoryPacket(self.address, destination, call_id, False, ENCODER.encode(request))
            )
            await asyncio.wait([reply], timeout=request.timeout_s)
        finally:
            self._replies.pop(call_id, None)
        if not reply.done() or (payload := reply.result()) is None:
            raise CallError(
                f"the history {request.process} of node {node_id} is busy or has failed"
            )
        return _get_decoder(request.result_type).decode(payload)

    def handle_reply(self, packet: HistoryPacket) -> None:
        if reply := self._replies.pop(packet.call_id, None):
            reply.set_result(packet.payload)

    async def read_chunks(self, node_id: int, path: str) -> list[bytes] | None:
        """Return the content of a node's file, or None if the node does not have it."""
        chunks: list[bytes] = []
        while not chunks or len(chunks[-1]) == CHUNK_BYTES:
            chunk = await self.call_node(node_id, ReadChunk(path, len(chunks) * CHUNK_BYTES))
            if chunk is None:
                return None
            chunks.append(chunk)
        return chunks

    async def call_nodes(self, node_ids: Iterable[int], request: Request) -> dict[int, Any]:
        """Return the results of the calls that succeed, by node."""
        results = {}

        async def collect_result(node_id: int) -> None:
            with contextlib.suppress(CallError):
                results[node_id] = await self.call_node(node_id, request)

        await asyncio.gather(*map(collect_result, node_ids))
        return results
