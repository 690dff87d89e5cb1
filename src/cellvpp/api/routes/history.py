"""Routes for the 5-minute history of homes, cells and feeders."""

import asyncio
import csv
import io
import math
import time
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Annotated, Any, Final

import msgspec
from starlette.responses import Response

from cellvpp.api.endpoint import Call, Endpoint, create_json_response
from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import IdParameters, Timestamp
from cellvpp.errors import InputError
from cellvpp.grid.ids import AXES, Axis
from cellvpp.protocol.history import (
    CAUSE_COLUMNS,
    CAUSE_NAMES,
    PERIOD_S,
    RETENTION_S,
    VOLTAGE_COLUMNS,
    HistoryReply,
    HistoryRow,
    HistoryView,
)

_DEFAULT_SPAN_S: Final = 86_400


class HistoryParameters(IdParameters, frozen=True):
    since: Annotated[Timestamp | None, msgspec.Meta(description="Default: a day before until")] = (
        None
    )
    until: Annotated[Timestamp | None, msgspec.Meta(description="Exclusive. Default: now")] = None

    def list_period_starts_s(self) -> range:
        """Return the finished periods that overlap the requested time."""
        until_s = min(
            self.until.timestamp() if self.until else math.inf, time.time() // PERIOD_S * PERIOD_S
        )
        since_s = self.since.timestamp() if self.since else until_s - _DEFAULT_SPAN_S
        if self.since and self.until and self.since > self.until:
            raise InputError("`since` must not be after `until`")
        if until_s - since_s > RETENTION_S:
            raise InputError(f"`since` must be at most {RETENTION_S // 86_400} days before `until`")
        return range(int(max(since_s, 0) // PERIOD_S) * PERIOD_S, math.ceil(until_s), PERIOD_S)


def merge_replies(replies: Iterable[HistoryReply], starts_s: range) -> list[HistoryRow]:
    """Return a row for each start. Of several copies, the one with most observed time counts."""
    stored: dict[int, list[Any]] = {}
    for reply in replies:
        for start_s, values in zip(reply.start_s.tolist(), reply.values.T.tolist(), strict=True):
            stored[start_s] = max(values, stored.get(start_s, []))
    for values in stored.values():
        for column in CAUSE_COLUMNS:
            values[column] = CAUSE_NAMES[values[column]]
        for column in VOLTAGE_COLUMNS:
            values[column] = values[column] / 1000 or None
    return [
        HistoryRow(datetime.fromtimestamp(start_s, UTC), *stored.get(start_s, ()))
        for start_s in starts_s
    ]


def format_csv(rows: list[HistoryRow]) -> str:
    output = io.StringIO()
    writer = csv.DictWriter(output, HistoryRow.__struct_fields__)
    writer.writeheader()
    writer.writerows(map(msgspec.to_builtins, rows))
    return output.getvalue()


async def _fetch_view(call: Call[HistoryParameters, None], axis: Axis) -> HistoryView:
    backend, element_id = call.services.backend, call.parameters.id
    starts_s = call.parameters.list_period_starts_s()
    replies = await backend.read_history(axis, element_id, starts_s)
    if replies is None:
        raise ApiError("not_found", f"there has been no {axis[:-1]} {element_id}")
    rows = await asyncio.to_thread(merge_replies, replies.values(), starts_s)
    return HistoryView(
        rows, [node.id for node in backend.get_status().nodes if node.id not in replies]
    )


def _create_endpoints(axis: Axis) -> list[Endpoint]:
    async def get_history(call: Call[HistoryParameters, None]) -> Response:
        """Return the limits, their causes, the voltage and the energy of each 5-minute period."""
        return create_json_response(await _fetch_view(call, axis))

    async def export_history(call: Call[HistoryParameters, None]) -> Response:
        """Return the 5-minute periods as CSV."""
        text = await asyncio.to_thread(format_csv, (await _fetch_view(call, axis)).rows)
        disposition = f'attachment; filename="{axis[:-1]}-{call.parameters.id}.csv"'
        return Response(text, headers={"content-disposition": disposition}, media_type="text/csv")

    get_history.__name__ = f"get_{axis[:-1]}_history"
    export_history.__name__ = f"export_{axis[:-1]}_history"
    return [
        Endpoint("GET", f"/v1/{axis}/{{id}}/history", get_history, HistoryView),
        Endpoint("GET", f"/v1/{axis}/{{id}}/history.csv", export_history, "text/csv"),
    ]


ENDPOINTS: Final = tuple(endpoint for axis in AXES for endpoint in _create_endpoints(axis))
