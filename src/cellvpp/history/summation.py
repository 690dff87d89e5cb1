"""Sums one shard's samples of a period into the rows of its homes, cells and feeders."""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import chain, groupby, pairwise
from typing import Any, Final, NamedTuple

import numpy as np
import polars as pl

from cellvpp.grid.ids import ABSENT, AXES, Axis
from cellvpp.history.counters import BACKFILLED_COUNT, Interval, ShardCounters
from cellvpp.history.rows import CAUSE_TYPE, add_rows, convert_to_start, round_rows
from cellvpp.numerics.arrays import Float64Array, Int32Array
from cellvpp.protocol.history import (
    COUNTED_COLUMNS,
    MAX_SAMPLE_INTERVAL_S,
    MIN_SAMPLE_INTERVAL_S,
    PERIOD_S,
    Cause,
    Column,
    CounterColumn,
    HistorySample,
    decompress_values,
)

_LIMIT_RESOLUTION_W: Final = 10  # finer limits would take a byte more per row
_NO_MINIMUM_MPU: Final = np.iinfo(np.int32).max
_CAUSES: Final = CAUSE_TYPE.categories.cast(CAUSE_TYPE)
_NETWORK_CAUSES: Final = {
    "network_budget_wh": Cause.FEEDER_BUDGET,
    "network_voltage_wh": Cause.MEASURED_VOLTAGE,
    "network_contract_wh": Cause.CONTRACT,
}

Tables = dict[Axis, pl.DataFrame]
_Pair = tuple[HistorySample, Interval]


class _Sums(NamedTuple):
    """The last axis of each array is the element."""

    integrals: Float64Array  # over time, of the columns before `Column.VOLTAGE_MPU`
    backfill_ws: Float64Array  # (2, elements)
    limits_w: Float64Array  # (2, elements) the sums of the homes' means over their observed time
    withheld_j: Float64Array  # (2, causes and then operator limits, elements)
    network_j: Float64Array  # (causes, elements) the curtailment by each of `_NETWORK_CAUSES`
    service_s: Float64Array  # (2, elements) the homes' time under a limit, and on their default
    voltage_min_mpu: Int32Array
    voltage_max_mpu: Int32Array
    home_count: Int32Array

    def aggregate(self, child_start: Int32Array) -> "_Sums":
        operations = *6 * [np.add], np.minimum, np.maximum, np.add
        pairs: Iterator[tuple[np.ufunc, Any]] = zip(operations, self, strict=True)
        return _Sums._make(each.reduceat(values, child_start[:-1], -1) for each, values in pairs)


def sum_period(
    start_s: int, samples: Sequence[HistorySample], counters: ShardCounters | None = None
) -> Tables:
    """Return the observed rows, and advance `counters` from the previous period's end.

    `samples` are those of the period and the next two, by time.
    """
    counters = counters or ShardCounters()
    intervals = _list_intervals(start_s, samples, counters.has_checkpoint)
    versions = groupby(zip(samples, intervals, strict=True), lambda pair: pair[0].model_version)
    groups = [list(pairs) for _, pairs in versions]
    label_rows = partial(
        _label_rows,
        start_s=start_s,
        shard_id=samples[0].shard,
        sample_count=len(samples) + counters.has_checkpoint,
    )
    if len(groups) == 1:  # no rows are added, so each batch is rounded at once to half its size
        return _sum_samples(groups[0], counters, lambda table: _finish_rows(label_rows(table)))
    parts = [_sum_samples(pairs, counters, lambda table: table) for pairs in groups]
    for index, (old, new) in enumerate(pairwise(groups)):
        old_sample, old_interval = old[-1]
        new_sample, new_interval = new[0]
        departure_s = old_interval.end_s - start_s
        arrival_s = new_interval.end_s - new_interval.duration_s - start_s
        _mark_moves(parts[index], new_sample, "departure_offset_s", departure_s)
        _mark_moves(parts[index + 1], old_sample, "arrival_offset_s", arrival_s)
    return {
        axis: _finish_rows(add_rows(label_rows(pl.concat(part[axis] for part in parts))))
        for axis in AXES
    }


def _label_rows(
    table: pl.DataFrame, start_s: int, shard_id: int, sample_count: int
) -> pl.DataFrame:
    """Return the observed rows, with the columns that are equal in the whole summation."""
    return table.filter(pl.col("observed_s") > 0).with_columns(
        pl.when(pl.col("voltage_max_mpu") > 0).then(pl.col("^voltage_.*$")),
        convert_to_start(pl.lit(start_s)),
        shard=pl.lit(shard_id, pl.Int32),
        sample_count=pl.lit(sample_count, pl.Int32),
    )


def _finish_rows(table: pl.DataFrame) -> pl.DataFrame:
    limits_w = pl.col("^.*_limit_w$").round()
    table = round_rows(table.with_columns(limits_w - limits_w % _LIMIT_RESOLUTION_W))
    return table.filter(pl.col("observed_s") > 0)


def _list_intervals(
    start_s: int, samples: Sequence[HistorySample], has_checkpoint: bool
) -> list[Interval]:
    """Return the time that each sample counts for, which is that since the previous one.

    The time after a logged sample or a checkpoint that is missing stays unobserved, so a whole
    row lacks neither. All shards change the model at one instant, so a moved home counts once.
    """
    spans_s: list[list[int]] = []
    previous_s, end_s = start_s, start_s + PERIOD_S
    for index, sample in enumerate(samples):
        since_s = previous_s if sample.since_s is None else sample.since_s
        if sample.time_s - since_s > MAX_SAMPLE_INTERVAL_S:
            since_s = sample.time_s - MIN_SAMPLE_INTERVAL_S
        since_s = max(since_s, previous_s)
        if not index and sample.counter_parts and sample.since_s and not has_checkpoint:
            since_s = sample.time_s
        if index and sample.model_version != samples[index - 1].model_version:
            switch_s = sample.model_since_s or sample.time_s
            if not 0 <= sample.time_s - switch_s <= MAX_SAMPLE_INTERVAL_S:
                switch_s = sample.time_s  # the activation was slow, or the dispatcher's clock wrong
            elif switch_s <= start_s + MIN_SAMPLE_INTERVAL_S:
                switch_s = start_s  # as in a shard that has no earlier sample in the period
            if since_s == previous_s < end_s:  # a sample after the closing one may not be logged
                spans_s[-1][1] = since_s = switch_s
                spans_s = [[min(time_s, switch_s) for time_s in span_s] for span_s in spans_s]
            since_s = max(since_s, switch_s)
        spans_s.append([since_s, sample.time_s])
        previous_s = sample.time_s
    clipped_s = np.clip(spans_s, start_s, end_s).tolist()
    return [Interval(until_s - since_s, until_s, end_s) for since_s, until_s in clipped_s]


def _mark_moves(tables: Tables, other: HistorySample, column: str, offset_s: int) -> None:
    """Set `column` in the rows of the elements that the model of `other` lacks."""
    for axis, table in tables.items():
        positions = getattr(other.ids, axis).find_positions(table["id"].to_numpy())
        is_moved = pl.Series(positions == ABSENT)
        tables[axis] = table.with_columns(
            pl.when(is_moved).then(pl.lit(offset_s, pl.Int32)).alias(column)
        )


def _sum_samples(
    pairs: list[_Pair],
    counters: ShardCounters,
    convert_rows: Callable[[pl.DataFrame], pl.DataFrame],
) -> Tables:
    """Sum samples of one model version, and apply `convert_rows` to each batch of rows."""
    first = pairs[0][0]
    names = sorted({name for sample, _ in pairs for name in sample.limit_names.values()})
    home_ids, home_tables, cell_sums, first_home = np.asarray(first.ids.homes), [], [], 0
    counters.start_model(first.model_version, first.ids.homes, [each for _, each in pairs])
    for part_index in range(len(first.parts)):
        sums = _sum_homes(pairs, part_index, names, counters, first_home)
        end_home = first_home + len(sums.home_count)
        home_tables.append(convert_rows(_create_table(home_ids[first_home:end_home], sums, names)))
        is_in_part = (first_home <= first.home_start) & (first.home_start <= end_home)
        cell_sums.append(sums.aggregate(first.home_start[is_in_part] - first_home))
        first_home = end_home
    cells = _Sums._make(np.concatenate(arrays, -1) for arrays in zip(*cell_sums, strict=True))
    feeders = cells.aggregate(first.cell_start)
    tables: Tables = {
        "cells": _create_table(np.asarray(first.ids.cells), cells, names),
        "feeders": _create_table(np.asarray(first.ids.feeders), feeders, names),
    }
    offline_wh = [
        sample.offline_change_w * interval.duration_s / 3600
        for sample, interval in pairs
        if sample.offline_change_w is not None
    ]
    if offline_wh:
        cell_wh = np.sum(offline_wh, axis=0)
        feeder_wh = np.add.reduceat(cell_wh, first.cell_start[:-1])
        tables["cells"] = tables["cells"].with_columns(offline_dispatched_wh=cell_wh)
        tables["feeders"] = tables["feeders"].with_columns(offline_dispatched_wh=feeder_wh)
    return {
        axis: pl.concat(home_tables) if axis == "homes" else convert_rows(tables[axis])
        for axis in AXES
    }


def _sum_homes(
    pairs: list[_Pair], part_index: int, names: list[str], counters: ShardCounters, first_home: int
) -> _Sums:
    parts = (decompress_values(sample.parts[part_index]) for sample, _ in pairs)
    home_count = (first_part := next(parts)).shape[1]
    min_mpu, max_mpu = (
        np.full(home_count, _NO_MINIMUM_MPU, np.int32),
        np.zeros(home_count, np.int32),
    )
    integrals = np.zeros((Column.VOLTAGE_MPU, home_count))
    backfill_ws = np.zeros((BACKFILLED_COUNT, home_count))
    withheld_j = np.zeros((2, len(Cause) + len(names), home_count))
    network_j, service_s = np.zeros((len(_NETWORK_CAUSES), home_count)), np.zeros((2, home_count))
    home_counters, arrivals = counters.select_homes(slice(first_home, first_home + home_count))
    for (sample, interval), values in zip(pairs, chain([first_part], parts), strict=True):
        if not (duration_s := interval.duration_s):
            continue
        products = float(duration_s) * values[: Column.VOLTAGE_MPU]
        if sample.counter_parts:
            readings = decompress_values(sample.counter_parts[part_index], len(CounterColumn))
            is_observed, power_w = values[Column.IS_OBSERVED] != 0, values[COUNTED_COLUMNS]
            energy = home_counters.add_sample(
                arrivals, readings, sample.read_at_s, power_w, is_observed, interval
            )
            products[COUNTED_COLUMNS] = energy.row_ws
            products[Column.IS_ESTIMATED] = duration_s * energy.is_estimated
            backfill_ws += energy.backfill_ws[:BACKFILLED_COUNT]
        if sample.rebound_parts:
            (rebound_w,) = decompress_values(sample.rebound_parts[part_index], 1)
            products[Column.DISPATCHED_W] += rebound_w * products[Column.IS_OBSERVED]
        integrals += products
        _add_export_service(values, duration_s, network_j, service_s)
        homes = np.flatnonzero(values[Column.WITHHELD_W])
        withheld_w, causes = values[Column.WITHHELD_W, homes], values[Column.CAUSE, homes]
        for number, name in sample.limit_names.items():
            causes[causes == -number] = len(Cause) + names.index(name)
        causes[causes < 0] = Cause.OPERATOR_LIMIT  # a sample of 0.4.0 may lack the limit's name
        withheld_j[(withheld_w < 0).astype(int), causes, homes] += duration_s * abs(withheld_w)
        voltage_mpu = values[Column.VOLTAGE_MPU]
        np.minimum(min_mpu, np.where(voltage_mpu, voltage_mpu, _NO_MINIMUM_MPU), out=min_mpu)
        np.maximum(max_mpu, voltage_mpu, out=max_mpu)
    limits_w = np.round(
        integrals[[Column.EXPORT_LIMIT_W, Column.IMPORT_LIMIT_W]]
        / integrals[Column.IS_OBSERVED].clip(1)
    )
    return _Sums(
        integrals,
        backfill_ws,
        limits_w - limits_w % _LIMIT_RESOLUTION_W,
        withheld_j,
        network_j,
        service_s,
        min_mpu,
        max_mpu,
        np.ones(home_count, np.int32),
    )


def _add_export_service(
    values: Int32Array, duration_s: int, network_j: Float64Array, service_s: Float64Array
) -> None:
    """Add one sample's `values` to those two fields of `_Sums`."""
    network_w, causes = values[Column.CURTAILED_NETWORK_W], values[Column.CAUSE]
    homes = np.flatnonzero(network_w)
    is_cause = np.c_[list(_NETWORK_CAUSES.values())] == causes[homes]
    network_j[:, homes] += float(duration_s) * network_w[homes] * is_cause
    other_w = values[Column.CURTAILED_OPERATOR_W] | values[Column.CURTAILED_LAPSE_W]
    service_s[0] += duration_s * ((other_w != 0) | ((network_w != 0) & (causes != Cause.CONTRACT)))
    service_s[1] += duration_s * (causes == Cause.LAPSED_LEASE)


def _create_table(ids: Int32Array, sums: _Sums, names: list[str]) -> pl.DataFrame:
    integrals = sums.integrals
    observed_s = integrals[Column.IS_OBSERVED] / sums.home_count
    columns: dict[str, Any] = {
        "id": ids,
        "observed_s": observed_s,
        "estimated_s": integrals[Column.IS_ESTIMATED] / sums.home_count,
        **dict(zip(("limited_s", "default_s"), sums.service_s / sums.home_count, strict=True)),
        **dict(zip(_NETWORK_CAUSES, sums.network_j / 3600, strict=True)),
        "voltage_min_mpu": sums.voltage_min_mpu,
        "voltage_max_mpu": sums.voltage_max_mpu,
        "backfill_net_export_wh": sums.backfill_ws[CounterColumn.NET_EXPORT_WS] / 3600,
        "backfill_dispatched_wh": sums.backfill_ws[CounterColumn.CHANGE_WS] / 3600,
    }
    for column in list(Column)[Column.NET_EXPORT_W : Column.VOLTAGE_MPU]:
        columns[f"{column.name.lower()}h"] = integrals[column] / 3600
    for index, direction in enumerate(("export", "import")):
        causes_j, limits_j = np.split(sums.withheld_j[index].copy(), [len(Cause)])
        causes_j[Cause.OPERATOR_LIMIT] += limits_j.sum(axis=0)
        limit_indices = np.vstack([np.zeros(len(ids)), limits_j]).argmax(axis=0)
        columns |= {
            f"{direction}_limit_w": sums.limits_w[index],
            f"{direction}_cause": _CAUSES[causes_j.argmax(axis=0)],
            f"{direction}_operator_limit": pl.Series([None, *names], dtype=pl.String)[
                limit_indices
            ],
        }
    no_offset_s = pl.lit(None, pl.Int32)
    return pl.DataFrame(columns).with_columns(
        arrival_offset_s=no_offset_s,
        departure_offset_s=no_offset_s,
        offline_dispatched_wh=pl.lit(None, pl.Float64),
    )
