"""The route that collects every shard's anomalies."""

import asyncio
from typing import Annotated, Final

import msgspec
from starlette.responses import Response

from cellvpp.api.backend import fetch_view_json
from cellvpp.api.endpoint import Call, Endpoint, create_json_response, forward_read
from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import Index, Input
from cellvpp.protocol.anomalies import MAX_LISTED_ANOMALY_COUNT, AnomalyList
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import GetModel, ListAnomalies

_MAX_CONCURRENT_READ_COUNT: Final = 16


class AnomalyParameters(Input, frozen=True):
    limit: Annotated[int, msgspec.Meta(ge=0, le=MAX_LISTED_ANOMALY_COUNT)] = 100
    feeder: Index | None = None


async def list_anomalies(call: Call[AnomalyParameters, None]) -> Response:
    """Return the cells that keep disagreeing with their records, and homes above their limits."""
    limit, feeder = call.parameters.limit, call.parameters.feeder
    if feeder is not None:
        return await forward_read(call, ListAnomalies(limit, feeder=feeder))
    semaphore = asyncio.Semaphore(_MAX_CONCURRENT_READ_COUNT)

    async def fetch_part(shard: int) -> AnomalyList | None:
        try:
            async with semaphore:
                response = await forward_read(call, ListAnomalies(limit, shard))
        except ApiError:
            return None
        return msgspec.json.decode(response.body, type=AnomalyList)

    model_json = await fetch_view_json(call.services.console_cache, GetModel())
    shards = range(msgspec.json.decode(model_json, type=ModelView).shard_count)
    parts = [part for part in await asyncio.gather(*map(fetch_part, shards)) if part]
    cells = [cell for part in parts for cell in part.cells]
    homes = [home for part in parts for home in part.homes]
    anomalies = AnomalyList(
        cell_count=sum(part.cell_count for part in parts),
        home_count=sum(part.home_count for part in parts),
        unreported_shard_count=len(shards) - len(parts),
        cells=sorted(cells, key=lambda cell: -abs(cell.error_pu))[:limit],
        homes=sorted(homes, key=lambda home: -abs(home.measured_w - home.limit_w))[:limit],
    )
    return create_json_response(anomalies)


ENDPOINTS: Final = (Endpoint("GET", "/v1/anomalies", list_anomalies, AnomalyList),)
