"""Routes for the 5-minute history of homes, cells and feeders, and for its files."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable
from datetime import datetime
from typing import Annotated, Final, Literal, TypeVar

import msgspec
from starlette.responses import Response, StreamingResponse
from starlette.types import Receive, Scope, Send

from cellvpp.api.admission import REFUSAL_DELAY_S
from cellvpp.api.endpoint import (
    BINARY_MEDIA_TYPE,
    JSON_MEDIA_TYPE,
    Call,
    Endpoint,
    create_json_response,
)
from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import IdParameters, Input, Timestamp
from cellvpp.errors import InputError
from cellvpp.grid.ids import AXES, Axis
from cellvpp.history.calls import CHUNK_BYTES, CallError, ListFiles, Query
from cellvpp.history.service import MAX_OPEN_READ_COUNT, HistoryService
from cellvpp.protocol.history import (
    PERIOD_S,
    RETENTION_S,
    HistoryFileList,
    HistoryView,
    RepairStatus,
)

_DEFAULT_SPAN_S: Final = 86_400
_FILE_CHUNK_BYTES: Final = 2 << 20  # TLS encrypts this in about 2 ms
_SEND_TIMEOUT_S: Final = 120.0

ResultT = TypeVar("ResultT")


class HistoryParameters(IdParameters, frozen=True):
    since: Annotated[Timestamp | None, msgspec.Meta(description="Default: a day before until")] = (
        None
    )
    until: Annotated[Timestamp | None, msgspec.Meta(description="Exclusive. Default: now")] = None


def list_period_starts_s(since: datetime | None, until: datetime | None) -> range:
    """Return the finished periods that overlap the requested time."""
    until_s = min(until.timestamp() if until else math.inf, time.time() // PERIOD_S * PERIOD_S)
    since_s = since.timestamp() if since else until_s - _DEFAULT_SPAN_S
    if since and until and since > until:
        raise InputError("`since` must not be after `until`")
    if until_s - since_s > RETENTION_S:
        raise InputError(f"`since` must be at most {RETENTION_S // 86_400} days before `until`")
    return range(int(max(since_s, 0) // PERIOD_S) * PERIOD_S, math.ceil(until_s), PERIOD_S)


class FileParameters(Input, frozen=True):
    kind: str
    block: str
    name: str


class ViewResponse(StreamingResponse):
    """Counts as an open read until it is sent, which bounds the memory held for slow clients."""

    def __init__(self, history: HistoryService, body: bytes, media_type: str) -> None:
        async def iterate_chunks() -> AsyncIterator[bytes]:
            for offset in range(0, len(body), CHUNK_BYTES):
                yield body[offset : offset + CHUNK_BYTES]

        headers = {"cache-control": "no-store", "content-length": str(len(body))}
        super().__init__(iterate_chunks(), headers=headers, media_type=media_type)
        self._history = history

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        with self._history.count_open_read(), contextlib.suppress(TimeoutError):
            await asyncio.wait_for(super().__call__(scope, receive, send), _SEND_TIMEOUT_S)


async def list_history_files(call: Call[Input, None]) -> Response:
    """Return the paths of this node's history files. A path has the same content on every node."""
    history = call.services.history
    paths = await await_call(history.caller.call_node(history.node_id, ListFiles()))
    return create_json_response(HistoryFileList(history.node_id, paths))


async def get_history_file(call: Call[FileParameters, None]) -> Response:
    """Return one of this node's history files. It is a 404 once the file has been merged."""
    history, path = call.services.history, "/".join(msgspec.structs.astuple(call.parameters))

    async def fetch_chunk(offset: int) -> bytes:
        chunk = await history.read_chunk(path, offset, _FILE_CHUNK_BYTES)
        if chunk is None:
            raise ApiError("not_found", f"this node has no intact history file {path!r}")
        return chunk

    async def iterate_chunks(chunk: bytes) -> AsyncIterator[bytes]:
        """An error aborts the response, so that it cannot pass for a whole file."""
        offset = 0
        while len(chunk) == _FILE_CHUNK_BYTES:
            yield chunk
            chunk = await fetch_chunk(offset := offset + _FILE_CHUNK_BYTES)
        yield chunk

    return StreamingResponse(iterate_chunks(await fetch_chunk(0)), media_type=BINARY_MEDIA_TYPE)


async def get_history_repairs(call: Call[Input, None]) -> Response:
    """Return how recently each node has had all of its peers' history files for its shards."""
    return create_json_response(await call.services.history.fetch_repair_status())


async def await_call(result: Awaitable[ResultT]) -> ResultT:
    try:
        return await result
    except CallError as error:
        raise ApiError("unavailable", str(error)) from error


async def _fetch_body(
    call: Call[HistoryParameters, None], axis: Axis, body_format: Literal["json", "csv"]
) -> bytes:
    history, element_id = call.services.history, call.parameters.id
    starts_s = list_period_starts_s(call.parameters.since, call.parameters.until)
    if element_id >= getattr(call.services.backend.get_topology().index.next_ids, axis):
        raise ApiError("not_found", f"there has been no {axis[:-1]} {element_id}")
    if history.open_read_count >= MAX_OPEN_READ_COUNT:
        await asyncio.sleep(REFUSAL_DELAY_S)
        raise ApiError("overloaded", f"{MAX_OPEN_READ_COUNT} history reads are open at this node")
    until, until_s = call.parameters.until, max(starts_s.start, starts_s.stop)
    is_clipped = until is None or until.timestamp() > until_s
    query = Query(axis, element_id, starts_s.start, until_s, is_clipped)
    return await await_call(history.render_view(query, body_format))


def _create_endpoints(axis: Axis) -> list[Endpoint]:
    async def get_history(call: Call[HistoryParameters, None]) -> Response:
        """Return the limits, their causes, the voltage and the energy of each 5-minute period."""
        body = await _fetch_body(call, axis, "json")
        return ViewResponse(call.services.history, body, JSON_MEDIA_TYPE)

    async def export_history(call: Call[HistoryParameters, None]) -> Response:
        """Return the 5-minute periods as CSV."""
        body = await _fetch_body(call, axis, "csv")
        disposition = f'attachment; filename="{axis[:-1]}-{call.parameters.id}.csv"'
        response = ViewResponse(call.services.history, body, "text/csv")
        response.headers["content-disposition"] = disposition
        return response

    get_history.__name__ = f"get_{axis[:-1]}_history"
    export_history.__name__ = f"export_{axis[:-1]}_history"
    return [
        Endpoint("GET", f"/v1/{axis}/{{id}}/history", get_history, HistoryView),
        Endpoint("GET", f"/v1/{axis}/{{id}}/history.csv", export_history, "text/csv"),
    ]


ENDPOINTS: Final = (
    *(endpoint for axis in AXES for endpoint in _create_endpoints(axis)),
    Endpoint("GET", "/v1/history/repairs", get_history_repairs, RepairStatus),
    Endpoint("GET", "/v1/history/files", list_history_files, HistoryFileList, "operate"),
    Endpoint(
        "GET",
        "/v1/history/files/{kind}/{block}/{name}",
        get_history_file,
        BINARY_MEDIA_TYPE,
        "operate",
    ),
)
