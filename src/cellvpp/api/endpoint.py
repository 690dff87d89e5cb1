"""The declaration of a route, from which both its validation and its OpenAPI entry derive."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from types import NoneType
from typing import Any, Final, Generic, TypeVar, get_args

import msgspec
from starlette.datastructures import Headers
from starlette.responses import Response

from cellvpp.api.backend import Backend, EventInjector, NodeBackend, fetch_view_json
from cellvpp.api.errors import ApiError
from cellvpp.api.metrics import ApiMetrics
from cellvpp.api.recent_result import RecentResult
from cellvpp.api.schemas import Input
from cellvpp.history.service import HistoryService
from cellvpp.protocol.operator_log import OperationKind
from cellvpp.protocol.rankings import Ranking
from cellvpp.protocol.requests import Request
from cellvpp.runtime.tokens import Caller, Permission

JSON_MEDIA_TYPE: Final = "application/json"
BINARY_MEDIA_TYPE: Final = "application/octet-stream"

ParametersT = TypeVar("ParametersT", bound=Input)
BodyT = TypeVar("BodyT", bound=Input | bytearray | None)


@dataclass(frozen=True)
class Services:
    """What the handlers of one node share."""

    backend: NodeBackend
    reads: Backend
    overview_cache: Backend  # not throttled: it sends each of a few requests once a second
    console_cache: Backend
    stream_cache: Backend
    history: HistoryService
    metrics: ApiMetrics
    metric_totals: RecentResult[Ranking]
    inject_event: EventInjector | None
    name_scans: asyncio.Semaphore


@dataclass
class Call(Generic[ParametersT, BodyT]):
    """An admitted and validated request."""

    services: Services
    parameters: ParametersT  # of the path and the query together
    body: BodyT
    headers: Headers
    caller: Caller
    is_disconnected: Callable[[], Awaitable[bool]] | None = None
    is_overdue: Callable[[], bool] = lambda: False


@dataclass(frozen=True)
class Endpoint:
    """A route. The handler's name and docstring are its OpenAPI identifier and description."""

    method: str
    path: str
    handler: Callable[[Call[Any, Any]], Awaitable[Response]]
    response: type | str  # the struct that is returned as JSON, or another media type
    permission: Permission | None = "read"  # None needs no token
    max_body_bytes: int | None = None  # instead of the server's limit
    logged_as: OperationKind | None = None  # in the operator log
    reads_operator_log: bool = False
    admits_limited_tokens: bool = False  # without naming a resource; see `resource_access`

    def get_input_types(self) -> tuple[type[Input], type[Input] | type[bytearray] | None]:
        """Return the structs of the parameters and the body, from the handler's annotation."""
        parameters_type, body_type = get_args(self.handler.__annotations__["call"])
        return parameters_type, None if body_type is NoneType else body_type


def create_json_response(content: bytes | msgspec.Struct, status_code: int = 200) -> Response:
    """Return `content` as a response. Bytes are JSON already."""
    encoded = content if isinstance(content, bytes) else msgspec.json.encode(content)
    return Response(encoded, status_code, {"cache-control": "no-store"}, JSON_MEDIA_TYPE)


async def forward_request(call: Call[Any, Any], request: Request) -> Response:
    """Return the head's answer to the write `request`, unless it is overdue or abandoned.

    A node that has stalled reads such a request late, when it could undo the client's next one.
    """
    if call.is_overdue():
        raise ApiError("unavailable", "this node has delayed the request beyond request_timeout_s")
    if call.is_disconnected and await call.is_disconnected():
        raise ApiError("unavailable", "the client closed the connection before the request ran")
    return create_json_response(await fetch_view_json(call.services.backend, request))


async def forward_read(call: Call[Any, Any], request: Request) -> Response:
    """Forward a read. Callers that send `Cache-Control: max-stale` share one answer."""
    accepts_stale = call.headers.get("cache-control") == "max-stale"
    backend = call.services.console_cache if accepts_stale else call.services.reads
    return create_json_response(await fetch_view_json(backend, request))
