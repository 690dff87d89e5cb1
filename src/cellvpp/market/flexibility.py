"""What each device can offer inside its home's envelope, and the sums for each cell."""

from typing import NamedTuple

import numpy as np

from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.home import clip_change, clip_to_envelope
from cellvpp.market.offers import DOWN, UP, Offers
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    IMPORT,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    SOLAR,
    BoolArray,
    Float32Array,
    Int32Array,
)
from cellvpp.numerics.compiler import inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32


class HomeLimits(NamedTuple):
    """The homes' side of the offer computation."""

    is_offering: BoolArray  # (homes,) reachable and leased
    load_w: Int32Array  # (homes,)
    limits_w: Int32Array  # (2, homes)
    default_limits_w: Int32Array  # (2, homes)


class Flexibility(NamedTuple):
    """Per-device and per-home results. A home's values mean nothing unless it offers."""

    device_w: Int32Array  # (2, devices) magnitudes, up and down from the baseline
    baseline_w: Int32Array  # (homes,) net export
    lapse_change_w: Int32Array  # (homes,) the change in export if its lease lapsed
    device_baseline_w: Int32Array  # (devices,)


class _Rows(NamedTuple):
    """One cell's devices, with an array per kind and an element per home, so that loops vectorise.

    A missing device is 0. They become each device's baseline, and its offers down and up.
    """

    preferred_w: tuple[Int32Array, ...]
    minimum_w: tuple[Int32Array, ...]
    maximum_w: tuple[Int32Array, ...]
    span_w: tuple[Int32Array, ...]  # by direction instead, what a home offers without any envelope


class _Remainder(NamedTuple):
    """What a home's earlier devices in the merit order leave for the next, and their ranges."""

    shift_w: int
    up_w: int
    down_w: int
    span_up_w: int  # without any envelope
    span_down_w: int


def create_flexibility(table: DeviceTable) -> Flexibility:
    home_count = table.home_start[-1]
    home_w, device_w = np.zeros((2, home_count), np.int32), np.zeros((3, len(table.home)), np.int32)
    return Flexibility(device_w[:2], home_w[0], home_w[1], device_w[2])


@kernel
def scale_flexibility(
    table: DeviceTable,
    fractions: Float32Array,
    is_exempt: BoolArray,
    result: Flexibility,
    offers: Offers,
) -> None:
    """Multiply each device's range by its cell's `fractions`, of shape (cells, 2), and sum anew.

    The homes that `is_exempt` marks, in shape (2, homes), keep their ranges. `offers` must have
    the sums of `result`.
    """
    for band in range(len(table.band_start) - 1):
        cell, kind = divmod(band, KIND_COUNT)
        for direction in range(2):
            if fractions[cell, direction] == 1:
                continue
            total_w = 0
            for device in get_span(table.band_start, band):
                device_w = result.device_w[direction, device]
                if not is_exempt[direction, table.home[device]]:
                    device_w = np.int32(device_w * fractions[cell, direction])
                result.device_w[direction, device] = device_w
                total_w += device_w
            offers.available_w[cell, direction, kind] = total_w


def compute_flexibility(
    table: DeviceTable,
    powers: DeviceRanges,
    homes: HomeLimits,
    is_dispatchable: BoolArray,
    result: Flexibility,
    offers: Offers,
) -> None:
    """Fill `result`, and the available power and home totals of `offers`, which is new.

    With S the sum of a home's preferred powers, its baseline is B = clip(S, -import, export +
    load). Its devices take up B - S in merit order. Then, again in merit order, each offers what
    it can of the room that is left between B and the two limits, if its home `is_dispatchable`.
    """
    max_home_count = np.diff(table.home_start).max(initial=0)
    preferred_w, minimum_w, maximum_w = np.empty((3, KIND_COUNT, max_home_count), np.int32)
    rows = _Rows(
        tuple(preferred_w), tuple(minimum_w), tuple(maximum_w), tuple(np.empty_like(maximum_w[:2]))
    )
    _compute_cells(table, powers, homes, is_dispatchable, rows, result, offers)


@noalias_kernel
def _compute_cells(
    table: DeviceTable,
    powers: DeviceRanges,
    homes: HomeLimits,
    is_dispatchable: BoolArray,
    rows: _Rows,
    result: Flexibility,
    offers: Offers,
) -> None:
    for cell in range(len(table.home_start) - 1):
        first_home, stop = table.home_start[cell], table.home_start[cell + 1]
        for kind in range(KIND_COUNT):
            preferred_w, minimum_w, maximum_w = rows[0][kind], rows[1][kind], rows[2][kind]
            for index in range(stop - first_home):
                preferred_w[index] = minimum_w[index] = maximum_w[index] = 0
            for device in get_span(table.band_start, cell * KIND_COUNT + kind):
                slot = np.uint32(table.home[device] - first_home)
                # A plain assignment would become a vector scatter, which is slower.
                preferred_w[slot] += powers.preferred_w[device]
                minimum_w[slot] += powers.minimum_w[device]
                maximum_w[slot] += powers.maximum_w[device]
        _compute_homes(table, cell, homes, is_dispatchable, rows, result)
        _sum_homes(table, cell, homes.is_offering, rows, result, offers)
        for kind in range(KIND_COUNT):
            baseline_w, down_w, up_w = rows[0][kind], rows[1][kind], rows[2][kind]
            for device in get_span(table.band_start, cell * KIND_COUNT + kind):
                slot = np.uint32(table.home[device] - first_home)
                result.device_baseline_w[device] = baseline_w[slot]
                result.device_w[UP, device], result.device_w[DOWN, device] = (
                    up_w[slot],
                    down_w[slot],
                )
            for direction in range(2):
                band_w = 0
                for device in get_span(table.band_start, cell * KIND_COUNT + kind):
                    band_w += result.device_w[direction, device]
                offers.available_w[cell, direction, kind] = band_w
                offers.withheld_w[cell, direction] -= band_w


@inline_kernel
def _compute_homes(
    table: DeviceTable,
    cell: int,
    homes: HomeLimits,
    is_dispatchable: BoolArray,
    rows: _Rows,
    result: Flexibility,
) -> None:
    """Turn `rows` into the offers of `cell`. A sum in int64 would halve this loop's lanes."""
    zero_w, max_headroom_w = narrow_int32(0), narrow_int32(MAX_HOME_POWER_W)
    for home in get_span(table.home_start, cell):
        slot, load_w = home - np.uint64(table.home_start[cell]), homes.load_w[home]
        export_w, import_w = homes.limits_w[EXPORT, home], homes.limits_w[IMPORT, home]
        defaults_w = homes.default_limits_w[EXPORT, home], homes.default_limits_w[IMPORT, home]
        total_w = rows.preferred_w[0][slot] + rows.preferred_w[1][slot] + rows.preferred_w[2][slot]
        power_w = clip_to_envelope(total_w, load_w, export_w, import_w)
        result.baseline_w[home], is_offering = power_w - load_w, homes.is_offering[home]
        result.lapse_change_w[home] = clip_to_envelope(total_w, load_w, *defaults_w) - power_w
        has_room = is_offering & is_dispatchable[home]
        headroom_w = max_headroom_w if has_room else zero_w
        remainder = _Remainder(
            narrow_int32((power_w if is_offering else zero_w) - total_w),
            min(max(narrow_int32(export_w + load_w - power_w), zero_w), headroom_w),
            min(max(narrow_int32(power_w + import_w), zero_w), headroom_w),
            zero_w,
            zero_w,
        )
        remainder = _offer_device(rows, BATTERY, slot, remainder)
        remainder = _offer_device(rows, EV_CHARGER, slot, remainder)
        remainder = _offer_device(rows, SOLAR, slot, remainder)
        rows.span_w[UP][slot] = remainder.span_up_w if has_room else zero_w
        rows.span_w[DOWN][slot] = remainder.span_down_w if has_room else zero_w


@inline_kernel
def _sum_homes(
    table: DeviceTable,
    cell: int,
    is_offering: BoolArray,
    rows: _Rows,
    result: Flexibility,
    offers: Offers,
) -> None:
    """`withheld_w` gets the whole spans, from which the caller subtracts the offers."""
    baseline_w = lapse_change_w = leased_count = span_up_w = span_down_w = 0
    for home in get_span(table.home_start, cell):
        slot = home - np.uint64(table.home_start[cell])
        baseline_w += narrow_int32(result.baseline_w[home] * is_offering[home])
        lapse_change_w += narrow_int32(result.lapse_change_w[home] * is_offering[home])
        leased_count += is_offering[home]
        span_up_w += rows.span_w[UP][slot]
        span_down_w += rows.span_w[DOWN][slot]
    offers.baseline_w[cell], offers.lapse_change_w[cell] = baseline_w, lapse_change_w
    offers.leased_home_count[cell] = leased_count
    offers.withheld_w[cell, UP] += span_up_w
    offers.withheld_w[cell, DOWN] += span_down_w


@inline_kernel
def _offer_device(rows: _Rows, kind: int, slot: np.uint64, remainder: _Remainder) -> _Remainder:
    minimum_w, maximum_w = rows.minimum_w[kind][slot], rows.maximum_w[kind][slot]
    preferred_w = rows.preferred_w[kind][slot]
    step_w = narrow_int32(clip_change(remainder.shift_w, preferred_w, minimum_w, maximum_w))
    rows.preferred_w[kind][slot] = power_w = narrow_int32(preferred_w + step_w)
    up_w = narrow_int32(clip_change(remainder.up_w, power_w, minimum_w, maximum_w))
    down_w = narrow_int32(-clip_change(-remainder.down_w, power_w, minimum_w, maximum_w))
    rows.maximum_w[kind][slot], rows.minimum_w[kind][slot] = up_w, down_w
    return _Remainder(
        narrow_int32(remainder.shift_w - step_w),
        narrow_int32(remainder.up_w - up_w),
        narrow_int32(remainder.down_w - down_w),
        narrow_int32(remainder.span_up_w + maximum_w - min(power_w, preferred_w)),
        narrow_int32(remainder.span_down_w + max(power_w, preferred_w) - minimum_w),
    )
