"""What each device can offer inside its home's envelope, and the sums for each cell."""

from typing import NamedTuple

import numpy as np

from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.home import clip_change, clip_to_envelope
from cellvpp.market.offers import DOWN, UP, Offers
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    BoolArray,
    Float32Array,
    Int32Array,
)
from cellvpp.numerics.compiler import kernel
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

    The homes that `is_exempt` marks, in shape (2, homes), keep their ranges.
    """
    for band in range(len(table.band_start) - 1):
        cell, kind = divmod(band, KIND_COUNT)
        for direction in range(2):
            total_w = 0
            for device in get_span(table.band_start, band):
                device_w = result.device_w[direction, device]
                if not is_exempt[direction, table.home[device]]:
                    device_w = np.int32(device_w * fractions[cell, direction])
                result.device_w[direction, device] = device_w
                total_w += device_w
            offers.available_w[cell, direction, kind] = total_w


@kernel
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
    home_count = len(homes.load_w)
    shift_w = np.zeros(home_count, np.int32)
    up_headroom_w = np.empty(home_count, np.int32)
    down_headroom_w = np.empty(home_count, np.int32)
    for device in range(len(table.home)):
        shift_w[np.uint32(table.home[device])] -= powers.preferred_w[device]
    _compute_baselines(homes, is_dispatchable, (shift_w, up_headroom_w, down_headroom_w), result)
    _sum_homes(table.home_start, homes.is_offering, result, offers)

    device_up_w, device_down_w = result.device_w[UP], result.device_w[DOWN]
    for band in range(len(table.band_start) - 1):
        band_up_w = band_down_w = span_up_w = span_down_w = 0
        for device in get_span(table.band_start, band):
            home = np.uint32(table.home[device])
            minimum_w, maximum_w = powers.minimum_w[device], powers.maximum_w[device]
            step_w = clip_change(shift_w[home], powers.preferred_w[device], minimum_w, maximum_w)
            power_w = powers.preferred_w[device] + step_w
            up_w = clip_change(up_headroom_w[home], power_w, minimum_w, maximum_w)
            down_w = -clip_change(-down_headroom_w[home], power_w, minimum_w, maximum_w)
            shift_w[home] -= step_w
            up_headroom_w[home] -= up_w
            down_headroom_w[home] -= down_w
            device_up_w[device], device_down_w[device] = up_w, down_w
            result.device_baseline_w[device] = power_w
            band_up_w += up_w
            band_down_w += down_w
            has_room = homes.is_offering[home] & is_dispatchable[home]
            span_up_w += (maximum_w - power_w + max(step_w, 0)) * has_room
            span_down_w += (power_w - minimum_w - min(step_w, 0)) * has_room
        offers.withheld_w[band // KIND_COUNT, UP] += span_up_w - band_up_w
        offers.withheld_w[band // KIND_COUNT, DOWN] += span_down_w - band_down_w
        offers.available_w[band // KIND_COUNT, UP, band % KIND_COUNT] = band_up_w
        offers.available_w[band // KIND_COUNT, DOWN, band % KIND_COUNT] = band_down_w


@kernel
def _compute_baselines(
    homes: HomeLimits,
    is_dispatchable: BoolArray,
    work: tuple[Int32Array, Int32Array, Int32Array],
    result: Flexibility,
) -> None:
    """Turn `work` = (-S, unset, unset) into (B - S, room above B, room below B)."""
    shift_w, up_headroom_w, down_headroom_w = work
    export_w, import_w = homes.limits_w[EXPORT], homes.limits_w[IMPORT]
    default_export_w = homes.default_limits_w[EXPORT]
    default_import_w = homes.default_limits_w[IMPORT]
    for home in range(len(shift_w)):
        preferred_w, load_w = -shift_w[home], homes.load_w[home]
        power_w = clip_to_envelope(preferred_w, load_w, export_w[home], import_w[home])
        lapsed_w = clip_to_envelope(
            preferred_w, load_w, default_export_w[home], default_import_w[home]
        )
        min_headroom_w, max_headroom_w = narrow_int32(0), narrow_int32(MAX_HOME_POWER_W)
        up_w = min(
            max(narrow_int32(export_w[home] + load_w - power_w), min_headroom_w),
            max_headroom_w,
        )
        down_w = min(max(narrow_int32(power_w + import_w[home]), min_headroom_w), max_headroom_w)
        is_offering = homes.is_offering[home]
        shift_w[home] += power_w * is_offering
        has_room = is_offering & is_dispatchable[home]
        up_headroom_w[home], down_headroom_w[home] = up_w * has_room, down_w * has_room
        result.baseline_w[home] = power_w - load_w
        result.lapse_change_w[home] = lapsed_w - power_w


@kernel
def _sum_homes(
    home_start: Int32Array, is_offering: BoolArray, result: Flexibility, offers: Offers
) -> None:
    for cell in range(len(home_start) - 1):
        baseline_w = lapse_change_w = leased_count = 0
        for home in get_span(home_start, cell):
            baseline_w += result.baseline_w[home] * is_offering[home]
            lapse_change_w += result.lapse_change_w[home] * is_offering[home]
            leased_count += is_offering[home]
        offers.baseline_w[cell] = baseline_w
        offers.lapse_change_w[cell] = lapse_change_w
        offers.leased_home_count[cell] = leased_count
