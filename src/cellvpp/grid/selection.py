"""Selects feeders from a grid, and joins grids, with everything below them."""

from collections.abc import Mapping, Sequence
from typing import Any, Final, NamedTuple, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellvpp.grid.equipment import EQUIPMENT_RECORDS
from cellvpp.grid.ids import GridIds, IdList
from cellvpp.grid.model import Forest, Grid, accumulate_starts
from cellvpp.numerics.arrays import Int32Array

_Record = TypeVar("_Record", bound=NamedTuple)

# For each array of a record: the kind of element that it describes, and the axis of the elements.
_Dimensions = Mapping[str, tuple[str, int]]


def _describe_forest(trees: str, buses: str, connections: str) -> _Dimensions:
    by_bus = ("parent", "resistance_pu", "reactance_pu", "rating_va", "neutral_rating_va")
    return {
        **dict.fromkeys(by_bus, (buses, 0)),
        **dict.fromkeys(("fixed_power", "unbalanced_power", "metered_power"), (buses, 1)),
        **dict.fromkeys(("connection_bus", "connection_phases"), (connections, 0)),
        **dict.fromkeys(("bus_start", "connection_start", "voltage_ratio"), (trees, 0)),
    }


_DIMENSIONS: Final[Mapping[str, _Dimensions]] = {
    "mv": _describe_forest("feeders", "mv_buses", "cells"),
    "lv": _describe_forest("cells", "lv_buses", "homes"),
    "homes": dict.fromkeys(("solar_w", "battery_w", "battery_wh", "ev_charger_w"), ("homes", 0)),
    "contracts": {
        "cap_w": ("homes", 1),
        **dict.fromkeys(("is_opted_out", "lease_class", "gateway"), ("homes", 0)),
    },
    **{
        field: dict.fromkeys(record_type._fields, (kind, 0))
        for field, (record_type, kind) in EQUIPMENT_RECORDS.items()
    },
    "names": {
        **{kind: (kind, 0) for kind in ("feeders", "cells", "homes", "mv_buses", "lv_buses")},
        "mv_branches": ("mv_buses", 0),
        "lv_branches": ("lv_buses", 0),
    },
}
_OFFSET_SUFFIX: Final = "_start"  # of an array that accumulates one count per element


def select_feeders(grid: Grid, feeders: ArrayLike) -> Grid:
    """Return a copy of the feeders at positions `feeders`, in that order."""
    feeders = np.asarray(feeders, np.int32)
    cells = expand_ranges(grid.mv.connection_start, feeders)
    return select_elements(grid, feeders, expand_ranges(grid.mv.bus_start, feeders), cells)


def select_elements(
    grid: Grid, feeders: Int32Array, mv_buses: Int32Array, cells: Int32Array
) -> Grid:
    """Return a copy of the rows at these positions. Indices of MV buses are not adjusted."""
    positions = {
        "feeders": feeders,
        "cells": cells,
        "homes": expand_ranges(grid.lv.connection_start, cells),
        "mv_buses": mv_buses,
        "lv_buses": expand_ranges(grid.lv.bus_start, cells),
    }
    ids = (ids.select_ids(positions[axis]) for axis, ids in grid.ids._asdict().items())
    records: dict[str, Any] = {
        field: _select_rows(record, dimensions, positions)
        for field, dimensions in _DIMENSIONS.items()
        if (record := getattr(grid, field))
    }
    return Grid(
        ids=GridIds(*map(IdList.from_array, ids)),
        source_voltage_pu=grid.source_voltage_pu[feeders],
        **records,
    )


def select_tree(forest: Forest, tree: int) -> Forest:
    trees = np.array([tree], np.int32)
    positions = {
        "trees": trees,
        "buses": expand_ranges(forest.bus_start, trees),
        "connections": expand_ranges(forest.connection_start, trees),
    }
    return _select_rows(forest, _describe_forest(*positions), positions)


def concatenate_grids(grids: Sequence[Grid]) -> Grid:
    grids = [grid._replace(contracts=grid.get_contracts()) for grid in grids]
    counts = [_count_elements(grid.mv, grid.lv) for grid in grids]
    records: dict[str, Any] = {
        field: _concatenate_rows([getattr(grid, field) for grid in grids], dimensions, counts)
        for field, dimensions in _DIMENSIONS.items()
    }
    return Grid(
        ids=GridIds(*map(IdList.concatenate, zip(*(grid.ids for grid in grids), strict=True))),
        source_voltage_pu=np.concatenate([grid.source_voltage_pu for grid in grids]),
        **records,
    )


def expand_ranges(start: Int32Array, rows: Int32Array) -> Int32Array:
    """Return every index from `start[row]` up to `start[row + 1]`, for each of `rows`."""
    counts = start[rows + 1] - start[rows]
    offsets = (start[rows] - accumulate_starts(counts)[:-1]).repeat(counts)
    return np.arange(len(offsets), dtype=np.int32) + offsets


def _count_elements(mv: Forest, lv: Forest) -> dict[str, int]:
    return {
        "feeders": len(mv.voltage_ratio),
        "cells": len(lv.voltage_ratio),
        "homes": len(lv.connection_bus),
        "mv_buses": len(mv.parent),
        "lv_buses": len(lv.parent),
    }


def _select_rows(
    record: _Record, dimensions: _Dimensions, positions: Mapping[str, Int32Array]
) -> _Record:
    arrays: dict[str, Any] = {}
    for field, array in record._asdict().items():
        kind, axis = dimensions[field]
        if field.endswith(_OFFSET_SUFFIX):
            arrays[field] = accumulate_starts(np.diff(array)[positions[kind]])
        elif array.size:
            arrays[field] = array.take(positions[kind], axis)
    return record._replace(**arrays)


def _concatenate_rows(
    records: Sequence[_Record], dimensions: _Dimensions, counts: Sequence[Mapping[str, int]]
) -> _Record:
    arrays: dict[str, Any] = {}
    for field, parts in zip(records[0]._fields, zip(*records, strict=True), strict=True):
        kind, axis = dimensions[field]
        if field.endswith(_OFFSET_SUFFIX):
            arrays[field] = accumulate_starts(np.concatenate([np.diff(part) for part in parts]))
        elif any(part.size for part in parts):
            arrays[field] = _concatenate_arrays(parts, [count[kind] for count in counts], axis)
    return records[0]._replace(**arrays)


def _concatenate_arrays(
    parts: Sequence[NDArray[Any]], counts: Sequence[int], axis: int
) -> NDArray[Any]:
    """Join `parts` along `axis`. An empty part stands for its count of zeros."""
    template = max(parts, key=np.size)
    leading, trailing = template.shape[:axis], template.shape[axis + 1 :]
    filled = [
        part if part.size else np.zeros((*leading, count, *trailing), template.dtype)
        for part, count in zip(parts, counts, strict=True)
    ]
    return np.concatenate(filled, axis)
