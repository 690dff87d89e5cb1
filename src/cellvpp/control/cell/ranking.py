"""Ranks a shard's feeders, cells or homes for users."""

import numpy as np

from cellvpp.arrays import Float32Array, Float64Array, Int32Array
from cellvpp.grid.ids import Axis
from cellvpp.grid.model import Grid
from cellvpp.protocol.history import Column
from cellvpp.protocol.rankings import SORT_KEYS, RankedElement, Ranking
from cellvpp.protocol.requests import RankElements


def rank_elements(grid: Grid, sample: Float32Array, request: RankElements) -> Ranking:
    """`sample`, of shape (homes, columns), is the result of `HistoryRecorder.sample_homes`."""
    columns = _aggregate_homes(sample, _get_home_start(grid, request.axis))
    field, sign = SORT_KEYS[request.criterion]
    indices = np.flatnonzero(columns[field] > 0)
    element_count, keys = len(indices), sign * columns[field][indices]
    worst = keys.argpartition(min(request.limit, element_count) - 1)[: request.limit]
    indices = indices[worst[keys[worst].argsort()]]
    ids = getattr(grid.ids, request.axis).select_ids(indices).tolist()
    get_name = getattr(grid, f"get_{request.axis[:-1]}_name")
    rows = zip(*(column[indices].tolist() for column in columns.values()), strict=True)
    elements = [
        RankedElement(id=element_id, name=get_name(index), **dict(zip(columns, row, strict=True)))
        for element_id, index, row in zip(ids, indices.tolist(), rows, strict=True)
    ]
    return Ranking(element_count=element_count, elements=elements)


def _get_home_start(grid: Grid, axis: Axis) -> Int32Array:
    if axis == "homes":
        return np.arange(grid.home_count + 1, dtype=np.int32)
    home_start = grid.lv.connection_start
    return home_start if axis == "cells" else home_start[grid.mv.connection_start]


def _aggregate_homes(sample: Float32Array, home_start: Int32Array) -> dict[str, np.ndarray]:
    """Return the numeric fields of `RankedElement`. JSON encodes an unknown voltage as null."""
    home_counts = np.diff(home_start)

    def reduce_homes(values: np.ndarray, operation: np.ufunc = np.add) -> Float64Array:
        values = values.astype(np.float64)
        is_per_home = len(home_counts) == len(values)
        return values if is_per_home else operation.reduceat(values, home_start[:-1])

    voltage_pu = sample[:, Column.VOLTAGE_MAX_MPU].astype(np.float64) / 1000
    voltage_pu[voltage_pu == 0] = np.nan
    net_export_w, network_w, dispatch_w, lapse_w = (
        reduce_homes(sample[:, column]).astype(np.int64)
        for column in (
            Column.NET_EXPORT_WH,
            Column.CURTAILED_NETWORK_WH,
            Column.CURTAILED_DISPATCH_WH,
            Column.CURTAILED_LAPSE_WH,
        )
    )
    return {
        "home_count": home_counts,
        "unreachable_fraction": reduce_homes(sample[:, Column.OBSERVED_S] == 0) / home_counts,
        "voltage_min_pu": reduce_homes(voltage_pu, np.fmin),
        "voltage_max_pu": reduce_homes(voltage_pu, np.fmax),
        "net_export_w": net_export_w,
        "curtailed_w": network_w + dispatch_w + lapse_w,
        "curtailed_network_w": network_w,
        "curtailed_dispatch_w": dispatch_w,
        "curtailed_lapse_w": lapse_w,
    }
