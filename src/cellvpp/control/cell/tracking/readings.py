"""Merges the gateways' meter readings of a shard, and selects the cells that feedback may use."""

from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.tracking.sums import sum_kinds
from cellvpp.model.gateway_scope import GatewayScope
from cellvpp.numerics.arrays import (
    KIND_COUNT,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.protocol.gateway_frames import MeterReading

_HOME_COUNT_TOLERANCE: Final = 0.015  # relative
_LOAD_TOLERANCE: Final = 0.25  # relative; load moves between a poll and a reading
_LOAD_TOLERANCE_W: Final = 3000


class ShardReading(NamedTuple):
    """Arrays have a row per cell. An optional value that a gateway omitted is NaN."""

    time_s: float
    change_w: Float64Array
    net_export_w: Float64Array
    home_count: Float64Array
    age_s: Float64Array  # the mean over direct homes, at `time_s`
    kind_power_w: Float64Array  # (cells, kinds)
    kind_change_w: Float64Array
    direct_change_w: Float64Array  # without the polled homes, whose readings are minutes old
    direct_baseline_w: Float64Array  # likewise
    available_solar_w: Float64Array  # likewise; 0 from a gateway that omits it


class CellTotals(NamedTuple):
    """What telemetry said of each cell when the newest offers were computed."""

    offering_count: Int64Array
    lapsed_count: Int64Array  # of the direct homes
    offline_count: Int64Array
    load_w: Int64Array  # of the homes in `metered_count`
    baseline_w: Int64Array  # of the offering direct homes
    metered_count: Int64Array  # the offering homes, and the other polled homes that are online


def merge_readings(
    readings: Iterable[tuple[GatewayScope, MeterReading, float]],
    has_polled_homes: BoolArray,
    now_s: float,
) -> ShardReading:
    """Sum `readings`, each of which has its gateway and its arrival time."""
    cell_count = len(has_polled_homes)
    totals, kinds_w = np.zeros((7, cell_count)), np.zeros((2, cell_count, KIND_COUNT))
    for gateway, frame, received_s in readings:
        age_ms = 0 if frame.mean_age_ms is None else frame.mean_age_ms
        weights = frame.home_count * (age_ms != UNKNOWN)
        totals[:3, gateway.cells] += frame.change_w, frame.net_export_w, frame.home_count
        totals[3:5, gateway.cells] += (age_ms / 1000 + now_s - received_s) * weights, weights
        direct_w = frame.net_export_w - _decode_powers_w(frame.polled_net_export_w)
        totals[5, gateway.cells] += np.where(weights, direct_w, 0)  # no age: no direct homes
        if frame.available_solar_w is not None:
            totals[6, gateway.cells] += _decode_powers_w(frame.available_solar_w)
        for sum_w, band_w in zip(kinds_w, (frame.kind_power_w, frame.kind_change_w), strict=True):
            if band_w is None:
                sum_w[gateway.cells] = np.nan
            else:
                sum_w[gateway.cells] += _decode_powers_w(band_w).reshape(-1, KIND_COUNT)
    change_w, net_export_w, home_count, age_sums_s, weight_sums, direct_export_w, solar_w = totals
    age_s = age_sums_s / np.where(weight_sums, weight_sums, np.nan)
    power_w, kind_w = kinds_w
    direct_w = np.where(has_polled_homes, sum_kinds(kind_w), change_w)
    baseline_w = np.where(has_polled_homes, direct_export_w, net_export_w) - direct_w
    sums = change_w, net_export_w, home_count, age_s, power_w, kind_w
    return ShardReading(now_s, *sums, direct_w, baseline_w, solar_w)


def _decode_powers_w(power_w: Int32Array | None) -> Float64Array:
    return np.where(power_w == UNKNOWN, np.nan, np.nan if power_w is None else power_w)


def find_usable_cells(reading: ShardReading, totals: CellTotals) -> BoolArray:
    """Mark the cells whose reading covers the offering homes, and is not scaled.

    The load that a reading implies is compared with telemetry, because no dispatch changes it.
    Lapses of direct homes are left to the plan, which would otherwise offset them twice. Those of
    polled homes are not in `direct_change_w`.
    """
    offering_counts, lapsed_counts, _, load_w, _, metered_counts = totals
    count_error = np.maximum(np.abs(reading.home_count - metered_counts), lapsed_counts)
    is_usable: BoolArray = count_error < _HOME_COUNT_TOLERANCE * offering_counts
    load_error_w = np.abs(sum_kinds(reading.kind_power_w) - reading.net_export_w - load_w)
    is_usable &= ~(load_error_w > _LOAD_TOLERANCE * load_w + _LOAD_TOLERANCE_W)
    is_usable &= np.isfinite(reading.direct_change_w)
    return is_usable
