"""Ranks a shard's feeders, cells or homes for users."""

from collections.abc import Callable
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.control.host.scheduler import Task
from cellvpp.control.host.shedding import Priority
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import Float64Array, Int32Array
from cellvpp.protocol.history import CURTAILED_COLUMNS, Column
from cellvpp.protocol.rankings import SORT_KEYS, RankedElement, Ranking, merge_rankings
from cellvpp.protocol.requests import RankElements, Refusal

_FEEDERS_PER_SLICE: Final = 5
_MAX_TASK_COUNT: Final = 8
_TOTAL_COLUMNS: Final = {
    column.name.lower().removesuffix("_w"): column
    for column in (*list(Column)[CURTAILED_COLUMNS], Column.WITHHELD_EV_W)
}


class Ranker:
    """Works in slices as a background task, so that a dispatch waits for one slice at most."""

    def __init__(
        self,
        context: HeadContext,
        grid: Grid,
        create_sampler: Callable[[], Callable[[range], Int32Array]],
    ) -> None:
        self._context, self._grid, self._create_sampler = context, grid, create_sampler
        self._task_count = 0

    def handle_request(self, request: RankElements, respond: Respond) -> None:
        if self._task_count >= _MAX_TASK_COUNT:
            respond(Refusal("overloaded", f"{_MAX_TASK_COUNT} rankings are in progress"))
            return
        self._task_count += 1
        self._context.start_task(self._run_task(request, respond), Priority.HISTORY_AND_VIEWS)

    def _run_task(self, request: RankElements, respond: Respond) -> Task:
        with self._context.guard_read(respond):
            yield from self._rank_shard(request, respond)
        self._task_count -= 1

    def _rank_shard(self, request: RankElements, respond: Respond) -> Task:
        grid, sample_cells, parts = self._grid, self._create_sampler(), []
        for feeder in range(0, grid.feeder_count, _FEEDERS_PER_SLICE):
            yield
            cell_start = grid.mv.connection_start[feeder : feeder + _FEEDERS_PER_SLICE + 1]
            cells = range(cell_start[0], cell_start[-1])
            home_start = grid.lv.connection_start[cells.start : cells.stop + 1]
            first_index, element_start = {
                "feeders": (feeder, grid.lv.connection_start[cell_start]),
                "cells": (cells.start, home_start),
                "homes": (int(home_start[0]), np.arange(home_start[0], home_start[-1] + 1)),
            }[request.axis]
            sample = sample_cells(cells)
            columns = _aggregate_homes(sample, element_start - home_start[0])
            totals_w = {name: int(sample[column].sum()) for name, column in _TOTAL_COLUMNS.items()}
            parts.append(
                replace(_rank_slice(grid, first_index, columns, request), totals_w=totals_w)
            )
        respond(merge_rankings(parts, request.criterion, request.limit))


def _rank_slice(
    grid: Grid, first_index: int, columns: dict[str, np.ndarray], request: RankElements
) -> Ranking:
    field, sign = SORT_KEYS[request.criterion]
    indices = np.flatnonzero(columns[field] > 0)
    element_count, keys = len(indices), sign * columns[field][indices]
    worst = keys.argpartition(min(request.limit, element_count) - 1)[: request.limit]
    indices = indices[worst]
    ids = getattr(grid.ids, request.axis).select_ids(first_index + indices).tolist()
    get_name = getattr(grid, f"get_{request.axis[:-1]}_name")
    rows = zip(*(column[indices].tolist() for column in columns.values()), strict=True)
    elements = [
        RankedElement(id=element_id, name=get_name(index), **dict(zip(columns, row, strict=True)))
        for element_id, index, row in zip(ids, (first_index + indices).tolist(), rows, strict=True)
    ]
    return Ranking(element_count=element_count, elements=elements)


def _aggregate_homes(sample: Int32Array, home_start: Int32Array) -> dict[str, np.ndarray]:
    """Return the numeric fields of `RankedElement`. JSON encodes an unknown voltage as null."""
    home_counts = np.diff(home_start)

    def reduce_homes(values: np.ndarray, operation: np.ufunc = np.add) -> Float64Array:
        values = values.astype(np.float64)
        is_per_home = len(home_counts) == len(values)
        return values if is_per_home else operation.reduceat(values, home_start[:-1])

    voltage_pu = sample[Column.VOLTAGE_MPU] / 1000
    voltage_pu[voltage_pu == 0] = np.nan
    net_export_w, network_w, operator_w, dispatch_w, lapse_w = (
        reduce_homes(row).astype(np.int64)
        for row in (sample[Column.NET_EXPORT_W], *sample[CURTAILED_COLUMNS])
    )
    return {
        "home_count": home_counts,
        "unreachable_fraction": reduce_homes(sample[Column.IS_OBSERVED] == 0) / home_counts,
        "voltage_min_pu": reduce_homes(voltage_pu, np.fmin),
        "voltage_max_pu": reduce_homes(voltage_pu, np.fmax),
        "net_export_w": net_export_w,
        "curtailed_w": network_w + operator_w + dispatch_w + lapse_w,
        "curtailed_network_w": network_w + operator_w,
        "curtailed_dispatch_w": dispatch_w,
        "curtailed_lapse_w": lapse_w,
        "curtailed_constraint_w": network_w,
    }
