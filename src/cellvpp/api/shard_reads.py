"""Reads one view from every shard."""

import asyncio
from collections.abc import Callable
from typing import Any, Final, TypeVar

import msgspec

from cellvpp.api.backend import fetch_view_json
from cellvpp.api.endpoint import Call, forward_read
from cellvpp.api.errors import ApiError
from cellvpp.protocol.model_change import ModelView
from cellvpp.protocol.requests import GetModel, Request
from cellvpp.protocol.views import View

_MAX_CONCURRENT_READ_COUNT: Final = 16

ViewT = TypeVar("ViewT", bound=View)


async def read_all_shards(
    call: Call[Any, Any], create_request: Callable[[int], Request], view_type: type[ViewT]
) -> tuple[list[ViewT], int]:
    """Return the answers, and the number of shards that gave none."""
    semaphore = asyncio.Semaphore(_MAX_CONCURRENT_READ_COUNT)

    async def read_shard(shard: int) -> ViewT | None:
        try:
            async with semaphore:
                response = await forward_read(call, create_request(shard))
        except ApiError:
            return None
        return msgspec.json.decode(response.body, type=view_type)

    model_json = await fetch_view_json(call.services.console_cache, GetModel())
    shards = range(msgspec.json.decode(model_json, type=ModelView).shard_count)
    views = [view for view in await asyncio.gather(*map(read_shard, shards)) if view]
    return views, len(shards) - len(views)
