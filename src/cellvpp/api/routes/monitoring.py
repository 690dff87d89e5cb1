"""Routes for status, probes, metrics and the console's overview. All answer without a quorum."""

import asyncio
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any, Final

import msgspec
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4
from starlette.responses import Response

from cellvpp.api.backend import Backend, fetch_view_json
from cellvpp.api.endpoint import Call, Endpoint, create_json_response
from cellvpp.api.errors import ApiError
from cellvpp.api.metrics import ServiceCollector, ViewCollector
from cellvpp.api.resource_access import filter_resources
from cellvpp.api.routes.rankings import fetch_ranking
from cellvpp.api.schemas import Acknowledgement, Input, ResourceFilter
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.rankings import Ranking
from cellvpp.protocol.requests import (
    GetCapacity,
    GetModel,
    ListFeeders,
    ListNewestReports,
    ListReports,
    ListResources,
    Request,
)
from cellvpp.protocol.resources import ResourceList
from cellvpp.protocol.schedule import ALL_RESOURCES
from cellvpp.protocol.views import Capacity, FeederTable, ReportPage, Status
from cellvpp.runtime.tokens import Permission

# Above the 0.21 s that a read can wait for a dispatch, and below the console's 1 s hedge delay.
VIEW_TIMEOUT_S: Final = 0.75
TOTALS_TIMEOUT_S: Final = 2.0  # for a background pass over every home
_REPORT_COUNT: Final = 8
_PLANT_CAPACITY: Final = GetCapacity(resource=ALL_RESOURCES)


class Overview(msgspec.Struct, frozen=True):
    """The console's first screen. A view is null while the dispatcher does not answer.

    If `is_token_limited`, `plant_capacity`, `feeders` and `model` are always null.
    """

    created_at: datetime
    status: Status
    capacity: Capacity | None  # of the resource, as are `reports`
    plant_capacity: Capacity | None
    resources: ResourceList | None
    feeders: FeederTable | None
    reports: ReportPage | None
    model: ModelView | None
    permissions: list[Permission]
    operator: str  # the name of a personal token; empty for a shared one
    is_token_limited: bool  # to some resources, which are the only ones in `resources`
    is_simulation: bool


async def _fetch_views_or_null(backend: Backend, *requests: Request) -> list[Any]:
    """Return views as `msgspec.Raw`, which encodes in place of its struct without parsing."""
    views = dict.fromkeys(requests, msgspec.Raw(b"null"))
    with suppress(TimeoutError, ApiError):
        async with asyncio.timeout(VIEW_TIMEOUT_S):
            for request in requests:
                views[request] = msgspec.Raw(await fetch_view_json(backend, request))
    return list(views.values())


async def _fetch_plant_views(call: Call[ResourceFilter, None]) -> list[Any]:
    requests = _PLANT_CAPACITY, ListFeeders(), GetModel()
    if call.caller.resources is not None:
        return [None] * len(requests)
    return await _fetch_views_or_null(call.services.overview_cache, *requests)


async def get_overview(call: Call[ResourceFilter, None]) -> Response:
    """Return status, capacity, feeders and the newest reports, each at most a second old."""
    cache, resource = call.services.overview_cache, call.parameters.resource
    # An unknown resource is refused, which must leave the other views.
    (plant_capacity, feeders, model), (resources, capacity, reports) = await asyncio.gather(
        _fetch_plant_views(call),
        _fetch_views_or_null(
            cache,
            ListResources(),
            GetCapacity(resource=resource),
            ListReports(_REPORT_COUNT, descending=True, resource=resource),
        ),
    )
    permitted: Any = msgspec.Raw(filter_resources(call.caller, bytes(resources)))
    overview = Overview(
        capacity=capacity,
        plant_capacity=plant_capacity,
        resources=permitted,
        feeders=feeders,
        reports=reports,
        model=model,
        status=cache.get_status(),
        created_at=datetime.now(UTC),
        permissions=call.caller.permissions,
        operator=call.caller.name or "",
        is_token_limited=call.caller.resources is not None,
        is_simulation=call.services.inject_event is not None,
    )
    return create_json_response(overview)


async def get_status(call: Call[Input, None]) -> Response:
    """Return the nodes and Raft groups, as the answering node knows them."""
    return create_json_response(call.services.backend.get_status())


async def check_health(call: Call[Input, None]) -> Response:
    """Succeed while the node's event loop runs."""
    return create_json_response(Acknowledgement("alive"))


async def check_readiness(call: Call[Input, None]) -> Response:
    """Succeed if the node can serve a dispatch."""
    if not call.services.backend.is_ready():
        raise ApiError("unavailable", "the node is not ready; /v1/status shows why")
    return create_json_response(Acknowledgement("ready"))


async def _fetch_totals(call: Call[Input, None]) -> Ranking | None:
    async def read_totals() -> Ranking | None:
        with suppress(ApiError):
            return await fetch_ranking(call, "feeders", "curtailment", 1)
        return None

    return await call.services.metric_totals.fetch_result(read_totals, TOTALS_TIMEOUT_S)


async def get_metrics(call: Call[Input, None]) -> Response:
    """Return metrics in the Prometheus text format."""
    cache = call.services.overview_cache
    (capacity_json, page_json, feeders_json), ranking = await asyncio.gather(
        _fetch_views_or_null(cache, _PLANT_CAPACITY, ListNewestReports(), ListFeeders()),
        _fetch_totals(call),
    )
    page = msgspec.json.decode(page_json, type=ReportPage | None)
    views = ViewCollector(
        status=cache.get_status(),
        capacity=msgspec.json.decode(capacity_json, type=Capacity | None),
        reports={each.resource: each for each in page.dispatches} if page else {},
    )
    feeders = msgspec.json.decode(feeders_json, type=FeederTable | None)
    service = ServiceCollector(feeders, ranking, call.services.metric_totals.age_s)
    content = call.services.metrics.render_text(views, service)
    return Response(content, media_type=CONTENT_TYPE_PLAIN_0_0_4)


ENDPOINTS: Final = (
    Endpoint("GET", "/v1/overview", get_overview, Overview),
    Endpoint("GET", "/v1/status", get_status, Status, admits_limited_tokens=True),
    Endpoint("GET", "/healthz", check_health, Acknowledgement, permission=None),
    Endpoint("GET", "/readyz", check_readiness, Acknowledgement, permission=None),
    Endpoint("GET", "/metrics", get_metrics, "text/plain"),
)
