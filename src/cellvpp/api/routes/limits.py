"""Routes for operator limits."""

from collections.abc import Callable
from datetime import UTC, datetime
from typing import Annotated, Any, Final

import msgspec
from starlette.responses import Response

from cellvpp.api.backend import Backend, fetch_view_json
from cellvpp.api.element_filter import ElementFilter, locate_element
from cellvpp.api.endpoint import Call, Endpoint, create_json_response, forward_read, forward_request
from cellvpp.api.errors import ApiError
from cellvpp.api.failover import LIMIT_ATTEMPT_COUNT
from cellvpp.api.schemas import Acknowledgement, LimitParameters, LimitTerms
from cellvpp.grid.ids import AXES
from cellvpp.model.index import ModelIndex
from cellvpp.protocol.limits import MAX_ID_COUNT, LimitList, LimitView, OperatorLimit
from cellvpp.protocol.requests import DeleteLimit, ListLimits, SetLimit

_MAX_BODY_BYTES: Final = 16 * MAX_ID_COUNT


class LimitChangeParameters(LimitParameters, frozen=True):
    read_version: Annotated[
        Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] | None,
        msgspec.Meta(
            description="A version of /v1/limits. 409 if the limit may have changed since"
        ),
    ] = None


async def list_limits(call: Call[ElementFilter, None]) -> Response:
    """Return how far each limit is met: every limit, or those on any home of one element."""
    response = await forward_read(call, ListLimits())
    if not (element := call.parameters.get_element()):
        return response
    index = call.services.backend.get_topology().index
    homes, _ = locate_element(index, *element)
    table = msgspec.json.decode(response.body, type=LimitList)
    limits = [limit for limit in table.limits if _covers_any_home(limit, index, homes)]
    return create_json_response(LimitList(version=table.version, limits=limits))


async def get_limit(call: Call[LimitParameters, None]) -> Response:
    """Return one operator limit."""
    limits = await _fetch_limits(call.services.reads)
    return create_json_response(_find_limit(limits, call.parameters.name))


async def set_limit(call: Call[LimitChangeParameters, LimitTerms]) -> Response:
    """Create or replace a limit on the total net export or import of feeders, cells and homes."""
    limit = OperatorLimit(name=call.parameters.name, **msgspec.structs.asdict(call.body))
    if limit.stops_inverters:
        limit = msgspec.structs.replace(limit, export_limit_mw=0.0)
    if limit.expires_at and limit.expires_at <= datetime.now(UTC):
        raise ApiError("invalid_request", f"expires_at = {limit.expires_at} is in the past")
    if limit.expires_at and limit.expires_at > datetime.max.replace(tzinfo=UTC):
        raise ApiError("invalid_request", "expires_at is after the year 9999 in UTC; leave it out")
    return await _change_limits(call, lambda limits: SetLimit(limit, limits.version))


async def delete_limit(call: Call[LimitChangeParameters, None]) -> Response:
    """Lift an operator limit."""
    name = call.parameters.name
    await _change_limits(
        call, lambda limits: DeleteLimit(_find_limit(limits, name).name, limits.version)
    )
    return create_json_response(Acknowledgement(f"limit {name!r} is lifted"))


async def _change_limits(
    call: Call[LimitChangeParameters, Any],
    create_request: Callable[[LimitList], SetLimit | DeleteLimit],
) -> Response:
    """Send a request that names the table's version, so that a late copy cannot undo another.

    A conflict means that no copy has applied, so without the caller's own version it is retried.
    """
    read_version = call.parameters.read_version

    async def send_attempt() -> Response:
        request = create_request(await _fetch_limits(call.services.backend))
        if read_version is not None:
            request = msgspec.structs.replace(request, read_version=read_version)
        return await forward_request(call, request)

    for _ in range(LIMIT_ATTEMPT_COUNT - 1 if read_version is None else 0):
        try:
            return await send_attempt()
        except ApiError as error:
            if error.reason != "conflict":
                raise
    return await send_attempt()


async def _fetch_limits(backend: Backend) -> LimitList:
    return msgspec.json.decode(await fetch_view_json(backend, ListLimits()), type=LimitList)


def _covers_any_home(limit: OperatorLimit, index: ModelIndex, homes: range) -> bool:
    spans = (index.locate_homes(axis, ids) for axis in AXES if (ids := getattr(limit, axis)))
    return any(((starts < homes.stop) & (stops > homes.start)).any() for starts, stops in spans)


def _find_limit(limits: LimitList, name: str) -> LimitView:
    for limit in limits.limits:
        if limit.name == name:
            return limit
    raise ApiError("not_found", f"there is no limit named {name!r}")


ENDPOINTS: Final = (
    Endpoint("GET", "/v1/limits", list_limits, LimitList),
    Endpoint("GET", "/v1/limits/{name}", get_limit, LimitView),
    Endpoint(
        "PUT", "/v1/limits/{name}", set_limit, LimitView, "operate", _MAX_BODY_BYTES, "set_limit"
    ),
    Endpoint(
        "DELETE",
        "/v1/limits/{name}",
        delete_limit,
        Acknowledgement,
        "operate",
        logged_as="lift_limit",
    ),
)
