"""Routes for the export service report: curtailed energy and time at full export, for a period."""

import asyncio
from typing import Annotated, Final, Literal

import numpy as np
from msgspec import Meta
from starlette.responses import Response

from cellvpp.api.element_filter import ElementFilter, locate_element
from cellvpp.api.endpoint import JSON_MEDIA_TYPE, Call, Endpoint
from cellvpp.api.errors import ApiError
from cellvpp.api.routes.history import ViewResponse, await_call, list_period_starts_s
from cellvpp.api.schemas import Timestamp
from cellvpp.errors import InputError
from cellvpp.grid.ids import ABSENT, AXES, Axis, IdList
from cellvpp.history.calls import RenderExportService
from cellvpp.history.files import BLOCK_SIZE
from cellvpp.model.index import ModelIndex
from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.export_service import ExportServiceView

MAX_ELEMENT_COUNT: Final = 50_000
MAX_FILE_COUNT: Final = 64  # of full blocks times days
_MIN_FILE_SIZE: Final = BLOCK_SIZE // 16  # the ids that a smaller block counts as
_AXES_BY_KIND: Final[dict[str, Axis]] = {axis[:-1]: axis for axis in AXES}


class ExportParameters(ElementFilter, frozen=True):
    by: Literal["feeder", "cell", "home"] = "cell"
    since: Annotated[Timestamp | None, Meta(description="Default: a day before until")] = None
    until: Annotated[Timestamp | None, Meta(description="Exclusive. Default: now")] = None


class RankingParameters(ExportParameters, frozen=True):
    limit: Annotated[int, Meta(ge=0, le=1000)] = 100


async def get_export_service(call: Call[RankingParameters, None]) -> Response:
    """Return a period's total, and the elements that the network has cost the most solar energy."""
    body = await _fetch_body(call, "json", call.parameters.limit)
    return ViewResponse(call.services.history, body, JSON_MEDIA_TYPE)


async def export_export_service(call: Call[ExportParameters, None]) -> Response:
    """Return every element's curtailed energy by cause, and its time at full export, as CSV."""
    response = ViewResponse(call.services.history, await _fetch_body(call, "csv"), "text/csv")
    response.headers["content-disposition"] = 'attachment; filename="export-service.csv"'
    return response


async def _fetch_body(
    call: Call[ExportParameters, None] | Call[RankingParameters, None],
    body_format: Literal["json", "csv"],
    limit: int = 0,
) -> bytes:
    backend, history, parameters = call.services.backend, call.services.history, call.parameters
    index, axis = backend.get_topology().index, _AXES_BY_KIND[parameters.by]
    starts_s = list_period_starts_s(parameters.since, parameters.until)
    if not starts_s:
        raise InputError("no 5-minute period between `since` and `until` has ended")
    ids = _select_ids(index, axis, parameters)
    day_count = starts_s[-1] // 86_400 - starts_s[0] // 86_400 + 1
    if day_count > (max_day_count := _compute_max_day_count(getattr(index.ids, axis), ids)):
        raise InputError(
            f"the blocks of ids of these {axis} allow {max_day_count} UTC days; "
            "shorten the period, or select a `feeder`"
        )
    names = await asyncio.to_thread(backend.name_search.find_by_ids, index, axis, ids.tolist())
    if history.is_summing:
        raise ApiError("overloaded", "this node is summing another export service report")
    span_s = starts_s[0], starts_s[-1] + starts_s.step
    request = RenderExportService(
        axis, IdList.from_array(ids), list(names.values()), *span_s, body_format, limit
    )
    return await await_call(history.render_export_service(request))


def _compute_max_day_count(all_ids: IdList, ids: Int32Array) -> int:
    """A day's file has the rows of all of `all_ids` that share a block with one of `ids`."""
    budget, read_count = MAX_FILE_COUNT * BLOCK_SIZE, 0
    for first_id in np.unique(ids - ids % BLOCK_SIZE).tolist():
        positions = all_ids.find_positions(np.arange(first_id, first_id + BLOCK_SIZE))
        read_count += max(int(np.count_nonzero(positions != ABSENT)), _MIN_FILE_SIZE)
        if read_count > budget:
            break
    return budget // read_count


def _select_ids(index: ModelIndex, axis: Axis, parameters: ElementFilter) -> Int32Array:
    """Return the elements of `axis` that the active model has inside the filter's element."""
    homes = range(len(index.ids.homes))
    if element := parameters.get_element():
        if AXES.index(element[0]) > AXES.index(axis):
            raise InputError(f"a {element[0][:-1]} has no {axis}")
        homes, _ = locate_element(index, *element)
    bounds = np.array([homes.start, homes.stop])
    if axis != "homes":
        bounds = index.layout.home_start.searchsorted(bounds)
    if axis == "feeders":
        bounds = index.layout.cell_start.searchsorted(bounds)
    if (count := bounds[1] - bounds[0]) > MAX_ELEMENT_COUNT:
        raise InputError(
            f"{count:,} {axis} exceed the limit of {MAX_ELEMENT_COUNT:,}; select a `feeder`"
        )
    ids: Int32Array = getattr(index.ids, axis).select_ids(np.arange(*bounds))
    return ids


ENDPOINTS: Final = (
    Endpoint("GET", "/v1/export-service", get_export_service, ExportServiceView),
    Endpoint("GET", "/v1/export-service.csv", export_export_service, "text/csv"),
)
