"""The route that merges every shard's ranking."""

from typing import Annotated, Any, Final

import msgspec
from msgspec.structs import astuple, replace
from starlette.responses import Response

from cellvpp.api.endpoint import Call, Endpoint, create_json_response
from cellvpp.api.schemas import Input
from cellvpp.api.shard_reads import read_all_shards
from cellvpp.grid.ids import Axis
from cellvpp.protocol.rankings import MAX_RANKING_LENGTH, Criterion, Ranking, merge_rankings
from cellvpp.protocol.requests import RankElements


class RankingParameters(Input, frozen=True):
    axis: Axis
    by: Criterion
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_RANKING_LENGTH)] = 50


async def get_ranking(call: Call[RankingParameters, None]) -> Response:
    """Return the feeders, cells or homes that are now the worst by one criterion."""
    return create_json_response(await fetch_ranking(call, *astuple(call.parameters)))


async def fetch_ranking(
    call: Call[Any, None], axis: Axis, criterion: Criterion, limit: int
) -> Ranking:
    parts, unreported_count = await read_all_shards(
        call, lambda shard: RankElements(shard, axis, criterion, limit), Ranking
    )
    ranking = merge_rankings(parts, criterion, limit)
    return replace(ranking, unreported_shard_count=unreported_count)


ENDPOINTS: Final = (Endpoint("GET", "/v1/rankings/{axis}", get_ranking, Ranking),)
