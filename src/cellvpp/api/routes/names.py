"""Routes that convert between names and ids. The answering node needs no head for them.

Lookups run on threads, because the first verifies the whole name directory.
"""

import asyncio
import re
from itertools import islice
from typing import Annotated, Final

import msgspec
from msgspec import Meta
from starlette.responses import Response

from cellvpp.api.endpoint import Call, Endpoint, create_json_response
from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import CellList, HomeList, Input, NamedElement, NameParameters
from cellvpp.grid.ids import AXES, Axis
from cellvpp.model.directory import NameSearch
from cellvpp.model.index import ModelIndex

MAX_SCAN_COUNT: Final = 2  # concurrent scans of all names, at one node
_SCAN_PAUSE_S: Final = 0.002  # after each block, which holds the GIL


class SearchParameters(Input, frozen=True):
    text: Annotated[str, Meta(pattern=r"\S", max_length=1024)]
    limit: Annotated[int, Meta(ge=0, le=1000, description="Of partial matches")] = 100


class IdListParameters(Input, frozen=True):
    axis: Axis
    ids: Annotated[str, Meta(pattern="^[0-9]{1,10}(,[0-9]{1,10}){0,999}$")]


class Match(NamedElement, frozen=True):
    axis: Axis


class SearchResult(msgspec.Struct, frozen=True):
    """`exact` matched an id or a whole name, and `partial` a part of a name."""

    exact: list[Match]
    partial: list[Match]


class NameList(msgspec.Struct, frozen=True):
    elements: list[NamedElement]


async def find_homes(call: Call[NameParameters, None]) -> Response:
    """Return the homes whose whole name is `name`, ignoring case."""
    return create_json_response(HomeList(await _find_by_name(call, "homes")))


async def find_cells(call: Call[NameParameters, None]) -> Response:
    """Return the cells whose whole name is `name`, ignoring case."""
    return create_json_response(CellList(await _find_by_name(call, "cells")))


async def list_names(call: Call[IdListParameters, None]) -> Response:
    """Return the names of up to 1,000 comma-separated `ids`. Unknown ids are omitted."""
    backend, ids = call.services.backend, list(map(int, call.parameters.ids.split(",")))
    found = await asyncio.to_thread(
        backend.name_search.find_by_ids, backend.get_topology().index, call.parameters.axis, ids
    )
    return create_json_response(NameList([NamedElement(*item) for item in found.items()]))


async def search_elements(call: Call[SearchParameters, None]) -> Response:
    """Return the elements that `text` can mean: `7`, `cell 7`, `id:7`, `name:7` or any name."""
    search, index = call.services.backend.name_search, call.services.backend.get_topology().index
    text, limit = call.parameters.text.strip(), call.parameters.limit
    exact = await asyncio.to_thread(_find_exact_matches, search, index, text)
    partial = []
    if limit and not text.startswith("id:"):
        if call.services.name_scans.locked():
            raise ApiError("overloaded", f"{MAX_SCAN_COUNT} searches are in progress at this node")
        async with call.services.name_scans:
            found = await _scan_names(search, index, text.removeprefix("name:"), limit + len(exact))
        partial = [match for match in found if match not in exact][:limit]
    return create_json_response(SearchResult(exact, partial))


async def _find_by_name(call: Call[NameParameters, None], axis: Axis) -> list[NamedElement]:
    backend = call.services.backend
    found = await asyncio.to_thread(
        backend.name_search.find_by_name, backend.get_topology().index, axis, call.parameters.name
    )
    return [NamedElement(*item) for item in found.items()]


def _find_exact_matches(search: NameSearch, index: ModelIndex, text: str) -> list[Match]:
    matches: list[Match] = []
    for axis in AXES:
        found: dict[int, str] = {}
        if id_match := re.fullmatch(rf"(?:id:|{axis[:-1]})?\s*([0-9]{{1,10}})", text.casefold()):
            found |= search.find_by_ids(index, axis, [int(id_match[1])])
        if not text.startswith("id:"):
            found |= search.find_by_name(index, axis, text.removeprefix("name:"))
        matches += (Match(*item, axis) for item in found.items())
    return matches


async def _scan_names(search: NameSearch, index: ModelIndex, text: str, limit: int) -> list[Match]:
    matches: list[Match] = []
    for axis in AXES:
        blocks = search.scan_names(index, axis, text)
        while (found := await asyncio.to_thread(next, blocks, None)) is not None:
            matches += (Match(*item, axis) for item in islice(found.items(), limit - len(matches)))
            if len(matches) == limit:
                return matches
            await asyncio.sleep(_SCAN_PAUSE_S)
    return matches


ENDPOINTS: Final = (
    Endpoint("GET", "/v1/cells", find_cells, CellList),
    Endpoint("GET", "/v1/homes", find_homes, HomeList),
    Endpoint("GET", "/v1/names/{axis}", list_names, NameList),
    Endpoint("GET", "/v1/search", search_elements, SearchResult),
)
