"""Sums one shard's samples of a period into the rows of its homes, cells and feeders."""

from collections.abc import Iterator, Sequence
from itertools import chain, groupby, pairwise
from typing import Any, Final, NamedTuple

import numpy as np
import polars as pl

from cellvpp.grid.ids import ABSENT, AXES, Axis
from cellvpp.history.rows import CAUSE_TYPE, add_rows, convert_to_start, round_rows
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.protocol.history import (
    MAX_SAMPLE_INTERVAL_S,
    MIN_SAMPLE_INTERVAL_S,
    PERIOD_S,
    Cause,
    Column,
    HistorySample,
    decompress_values,
)

_LIMIT_RESOLUTION_W: Final = 10  # finer limits would take a byte more per row
_NO_MINIMUM_MPU: Final = np.iinfo(np.int32).max
_CAUSES: Final = CAUSE_TYPE.categories.cast(CAUSE_TYPE)

Tables = dict[Axis, pl.DataFrame]


class _Duration(NamedTuple):
    """The time that a sample counts for."""

    total_s: int = 0
    substituted_s: int = 0  # the part in place of a provisional sample, which is an estimate


class _Sums(NamedTuple):
    """The last axis of each array is the element."""

    integrals: Float64Array  # over time, of the columns before `Column.VOLTAGE_MPU`
    limits_w: Float64Array  # (2, elements) the sums of the homes' means over their observed time
    withheld_j: Float64Array  # (2, causes and then operator limits, elements)
    voltage_min_mpu: Int32Array
    voltage_max_mpu: Int32Array
    home_count: Int32Array

    def aggregate(self, child_start: Int32Array) -> "_Sums":
        operations = np.add, np.add, np.add, np.minimum, np.maximum, np.add
        pairs: Iterator[tuple[np.ufunc, Any]] = zip(operations, self, strict=True)
        return _Sums._make(each.reduceat(values, child_start[:-1], -1) for each, values in pairs)


def sum_period(start_s: int, samples: Sequence[HistorySample]) -> Tables:
    """Return the observed rows. `samples` are those of the period and the next two, by time."""
    durations_s = _compute_durations_s(start_s, samples)
    versions = groupby(zip(samples, durations_s, strict=True), lambda pair: pair[0].model_version)
    groups = [list(pairs) for _, pairs in versions]
    parts = [_sum_samples(pairs) for pairs in groups]
    for part, [(next_sample, _), *_] in zip(parts, groups[1:], strict=False):
        for axis in AXES:
            offset_s = pl.lit(min(next_sample.time_s - start_s, PERIOD_S), pl.Int32)
            is_removed = pl.Series(_find_absent_rows(part[axis], axis, next_sample))
            part[axis] = part[axis].with_columns(
                departure_offset_s=pl.when(is_removed).then(offset_s)
            )
    parts.extend(_sum_arrivals(start_s, samples))
    limits_w, tables = pl.col("^.*_limit_w$").round(), {}
    for axis in AXES:
        table = pl.concat(part[axis] for part in parts).filter(pl.col("observed_s") > 0)
        table = table.with_columns(
            pl.when(pl.col("voltage_max_mpu") > 0).then(pl.col("^voltage_.*$")),
            convert_to_start(pl.lit(start_s)),
            shard=pl.lit(samples[0].shard, pl.Int32),
            sample_count=pl.lit(len(samples), pl.Int32),
        )
        table = add_rows(table) if len(parts) > 1 else table
        table = round_rows(table.with_columns(limits_w - limits_w % _LIMIT_RESOLUTION_W))
        tables[axis] = table.filter(pl.col("observed_s") > 0)
    return tables


def _compute_durations_s(start_s: int, samples: Sequence[HistorySample]) -> list[_Duration]:
    """Return the time that each sample counts for, which is that since the previous one.

    The time of a logged sample that is missing stays unobserved, so a whole row lacks no sample.
    """
    durations_s, previous_s, end_s = [_Duration()] * len(samples), start_s, start_s + PERIOD_S
    for index, sample in enumerate(samples):
        since_s = previous_s if sample.since_s is None else sample.since_s
        if sample.time_s - since_s > MAX_SAMPLE_INTERVAL_S:
            since_s = sample.time_s - MIN_SAMPLE_INTERVAL_S
        since_s = max(since_s, previous_s)
        is_new_model = index > 0 and sample.model_version != samples[index - 1].model_version
        # A model's first sample has only the inherited grants, so the previous one counts instead.
        source = _find_settled_index(
            samples, index - (is_new_model and since_s == previous_s), end_s
        )
        duration_s, earlier = max(min(sample.time_s, end_s) - since_s, 0), durations_s[source]
        durations_s[source] = _Duration(
            earlier.total_s + duration_s, earlier.substituted_s + duration_s * sample.is_provisional
        )
        previous_s = sample.time_s
    return durations_s


def _find_settled_index(samples: Sequence[HistorySample], index: int, end_s: int) -> int:
    """Return `index`, or that of a near sample of its model if its own is provisional.

    An earlier one is preferred. The one after the period's closing sample may not be logged.
    """
    sample = samples[index]
    later = (each for each in range(index + 1, len(samples)) if samples[each - 1].time_s < end_s)
    for candidate_index in chain(range(index, -1, -1), later):
        candidate = samples[candidate_index]
        is_near = abs(candidate.time_s - sample.time_s) <= MAX_SAMPLE_INTERVAL_S
        is_same_model = candidate.model_version == sample.model_version
        if is_near and is_same_model and not candidate.is_provisional:
            return candidate_index
    return index


def _sum_arrivals(start_s: int, samples: Sequence[HistorySample]) -> Iterator[Tables]:
    """Cover the time by which a moved element's old shard may have activated the model earlier."""
    for index, (previous, sample) in enumerate(pairwise(samples), start=1):
        since_s = max(start_s, sample.time_s - MIN_SAMPLE_INTERVAL_S)
        duration_s = min(sample.time_s, start_s + PERIOD_S) - since_s
        if sample.model_version != previous.model_version and duration_s > 0:
            source = samples[_find_settled_index(samples, index, start_s + PERIOD_S)]
            duration = _Duration(duration_s, duration_s * sample.is_provisional)
            yield {
                axis: table.filter(_find_absent_rows(table, axis, previous)).with_columns(
                    arrival_offset_s=pl.lit(since_s - start_s, pl.Int32)
                )
                for axis, table in _sum_samples([(source, duration)]).items()
            }


def _find_absent_rows(table: pl.DataFrame, axis: Axis, sample: HistorySample) -> BoolArray:
    return np.asarray(getattr(sample.ids, axis).find_positions(table["id"].to_numpy()) == ABSENT)


def _sum_samples(pairs: list[tuple[HistorySample, _Duration]]) -> Tables:
    """Sum samples of one model version, each with its duration."""
    first = pairs[0][0]
    names = sorted({name for sample, _ in pairs for name in sample.limit_names.values()})
    home_ids, home_tables, cell_sums, first_home = np.asarray(first.ids.homes), [], [], 0
    for part_index in range(len(first.parts)):
        sums = _sum_homes(pairs, part_index, names)
        end_home = first_home + len(sums.home_count)
        home_tables.append(_create_table(home_ids[first_home:end_home], sums, names))
        is_in_part = (first_home <= first.home_start) & (first.home_start <= end_home)
        cell_sums.append(sums.aggregate(first.home_start[is_in_part] - first_home))
        first_home = end_home
    cells = _Sums._make(np.concatenate(arrays, -1) for arrays in zip(*cell_sums, strict=True))
    feeders = cells.aggregate(first.cell_start)
    return {
        "homes": pl.concat(home_tables),
        "cells": _create_table(np.asarray(first.ids.cells), cells, names),
        "feeders": _create_table(np.asarray(first.ids.feeders), feeders, names),
    }


def _sum_homes(
    pairs: list[tuple[HistorySample, _Duration]], part_index: int, names: list[str]
) -> _Sums:
    parts = (decompress_values(sample.parts[part_index]) for sample, _ in pairs)
    home_count = (first_part := next(parts)).shape[1]
    min_mpu, max_mpu = (
        np.full(home_count, _NO_MINIMUM_MPU, np.int32),
        np.zeros(home_count, np.int32),
    )
    integrals = np.zeros((Column.VOLTAGE_MPU, home_count), np.int32)  # 300 s of 7 MW fit
    withheld_j = np.zeros((2, len(Cause) + len(names), home_count))
    for (sample, (duration_s, substituted_s)), values in zip(
        pairs, chain([first_part], parts), strict=True
    ):
        integrals += duration_s * values[: Column.VOLTAGE_MPU]
        is_measured = values[Column.IS_OBSERVED] - values[Column.IS_ESTIMATED]
        integrals[Column.IS_ESTIMATED] += substituted_s * is_measured
        homes = np.flatnonzero(values[Column.WITHHELD_W])
        withheld_w, causes = values[Column.WITHHELD_W, homes], values[Column.CAUSE, homes]
        for number, name in sample.limit_names.items():
            causes[causes == -number] = len(Cause) + names.index(name)
        causes[causes < 0] = Cause.OPERATOR_LIMIT  # a sample of 0.4.0 may lack the limit's name
        withheld_j[(withheld_w < 0).astype(int), causes, homes] += duration_s * abs(withheld_w)
        voltage_mpu = values[Column.VOLTAGE_MPU] * (duration_s > 0)
        np.minimum(min_mpu, np.where(voltage_mpu, voltage_mpu, _NO_MINIMUM_MPU), out=min_mpu)
        np.maximum(max_mpu, voltage_mpu, out=max_mpu)
    limits_w = np.round(
        integrals[[Column.EXPORT_LIMIT_W, Column.IMPORT_LIMIT_W]]
        / integrals[Column.IS_OBSERVED].clip(1)
    )
    return _Sums(
        integrals.astype(np.float64),
        limits_w - limits_w % _LIMIT_RESOLUTION_W,
        withheld_j,
        min_mpu,
        max_mpu,
        np.ones(home_count, np.int32),
    )


def _create_table(ids: Int32Array, sums: _Sums, names: list[str]) -> pl.DataFrame:
    integrals = sums.integrals
    observed_s = integrals[Column.IS_OBSERVED] / sums.home_count
    columns: dict[str, Any] = {
        "id": ids,
        "observed_s": observed_s,
        "estimated_s": integrals[Column.IS_ESTIMATED] / sums.home_count,
        "voltage_min_mpu": sums.voltage_min_mpu,
        "voltage_max_mpu": sums.voltage_max_mpu,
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
        arrival_offset_s=no_offset_s, departure_offset_s=no_offset_s
    )
