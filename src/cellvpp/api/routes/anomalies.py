"""The route that collects every shard's anomalies."""

from functools import partial
from typing import Annotated, Final

import msgspec
from starlette.responses import Response

from cellvpp.api.endpoint import Call, Endpoint, create_json_response, forward_read
from cellvpp.api.schemas import Index, Input
from cellvpp.api.shard_reads import read_all_shards
from cellvpp.protocol.anomalies import MAX_LISTED_ANOMALY_COUNT, AnomalyList
from cellvpp.protocol.requests import ListAnomalies


class AnomalyParameters(Input, frozen=True):
    limit: Annotated[int, msgspec.Meta(ge=0, le=MAX_LISTED_ANOMALY_COUNT)] = 100
    feeder: Index | None = None


async def list_anomalies(call: Call[AnomalyParameters, None]) -> Response:
    """Return the cells that keep disagreeing with their records, and homes above their limits."""
    limit, feeder = call.parameters.limit, call.parameters.feeder
    if feeder is not None:
        return await forward_read(call, ListAnomalies(limit, feeder=feeder))
    parts, unreported_count = await read_all_shards(
        call, partial(ListAnomalies, limit), AnomalyList
    )
    cells = [cell for part in parts for cell in part.cells]
    homes = [home for part in parts for home in part.homes]
    anomalies = AnomalyList(
        cell_count=sum(part.cell_count for part in parts),
        home_count=sum(part.home_count for part in parts),
        unreported_shard_count=unreported_count,
        cells=sorted(cells, key=lambda cell: -abs(cell.error_pu))[:limit],
        homes=sorted(homes, key=lambda home: -abs(home.measured_w - home.limit_w))[:limit],
    )
    return create_json_response(anomalies)


ENDPOINTS: Final = (Endpoint("GET", "/v1/anomalies", list_anomalies, AnomalyList),)
