"""Keeps each cell's share in force when its homes' capacity moves under their setpoints."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import KIND_COUNT, BoolArray, Int32Array, Int64Array
from cellvpp.compiler import kernel
from cellvpp.control.cell.offering import CellOffering
from cellvpp.market.clearing import clear_offers
from cellvpp.market.devices import DeviceTable
from cellvpp.market.offers import DOWN, UP, sum_spans
from cellvpp.market.setpoints import compute_remainder_w
from cellvpp.protocol.forecast import EXPECTED, FALLBACK, HIGH, LOW
from cellvpp.protocol.gateway_frames import NO_ANSWER
from cellvpp.protocol.messages import DELIVERED, ESTIMATE, UNCONFIRMED
from cellvpp.vectorisation import get_span

# A revision must restore this fraction of the power that was asked of the shard's homes.
MATERIAL_RECOVERY: Final = 0.005


class Revision(NamedTuple):
    addressed: BoolArray  # (cells,)
    setpoints_w: Int32Array  # (devices,) unchanged where not addressed
    band_w: Int32Array  # (cells, kinds) their sums
    # (2, cells) the share correction, and the part that the setpoints achieve. Open loop only.
    returned_w: Int64Array = np.zeros((2, 0), np.int64)


def plan_revision(
    table: DeviceTable, offering: CellOffering, has_setpoints: BoolArray
) -> Revision | None:
    """Divide again, within each cell, what was asked of the offering homes in `has_setpoints`.

    An unreachable home may still follow its setpoints, so its part is not moved. Each cell
    adds the estimator's `share_correction_w`.
    """
    is_counted = offering.is_offering & has_setpoints
    flexibility_w = offering.flexibility.device_w
    available_w, correction_w = offering.offers.available_w, offering.estimator.share_correction_w
    requested_w, kept_w = _sum_shares(table, is_counted, offering.setpoints_w, flexibility_w)
    share_w = requested_w + correction_w
    remainder_w = compute_remainder_w(share_w, available_w)
    recovered_w = np.abs(share_w - kept_w) - np.abs(remainder_w)
    addressed = recovered_w > 0
    if recovered_w[addressed].sum() <= MATERIAL_RECOVERY * np.abs(share_w).sum():
        addressed[:] = False
    addressed |= find_cells_above_ceilings(table, offering, is_counted)
    if not addressed.any():
        return None
    new_w = offering.divide_shares(share_w)[0]
    is_new = np.repeat(addressed, np.diff(table.band_start[::KIND_COUNT]))
    setpoints_w = np.where(is_new, new_w, offering.setpoints_w)
    band_w = sum_spans(setpoints_w, table.band_start).astype(np.int32)
    clipped_w = remainder_w - compute_remainder_w(requested_w, available_w)
    returned_w = np.array([correction_w, (correction_w - clipped_w) * addressed])
    return Revision(addressed, setpoints_w, band_w.reshape(-1, KIND_COUNT), returned_w)


def divide_deferred_w(share_w: int, deferred_w: int, available_w: Int64Array) -> Int64Array:
    """Return each cell's part of `deferred_w`, which follows `share_w` in the merit order."""
    bounds = np.array([0, len(available_w)], np.int32)
    final_w = clear_offers(np.array([share_w + deferred_w]), available_w, bounds)
    return final_w - clear_offers(np.array([share_w]), available_w, bounds)


def find_cells_above_ceilings(
    table: DeviceTable, offering: CellOffering, is_counted: BoolArray
) -> BoolArray:
    """No lease enforces a negative ceiling, so setpoints beyond one must be withdrawn."""
    is_capped = is_counted & (offering.ceilings_w.min(axis=0) < 0)
    if not is_capped.any():
        return np.zeros(len(table.home_start) - 1, np.bool_)
    flexibility_w = offering.flexibility.device_w
    requested_w, allowed_w = _sum_shares(table, is_capped, offering.setpoints_w, flexibility_w)
    is_above: BoolArray = requested_w != allowed_w
    return is_above


def add_returned_power(
    power_w: Int64Array, returned_w: Int64Array, is_absolute: bool, is_sent: bool
) -> None:
    """Add a revision's `returned_w` to the outcome's estimate.

    Achieved power that replaces the ended fallback counts as delivered once the revision is sent.
    The rest is for homes that returned before the outcome, and stays unconfirmed. For an absolute
    target it may undo a change of the baseline instead, and only widens the range.
    """
    estimate_w = power_w[:, ESTIMATE]
    fallback_w = estimate_w[:, FALLBACK]
    ended_w, replacing_w = returned_w.clip(np.minimum(fallback_w, 0), np.maximum(fallback_w, 0))
    added_w, unreplaced_w = returned_w[1] - replacing_w, ended_w - replacing_w
    estimate_w[:, LOW] += np.minimum(added_w, 0) - np.maximum(ended_w, 0)
    estimate_w[:, HIGH] += np.maximum(added_w, 0) - np.minimum(ended_w, 0)
    if is_sent:
        fallback_w -= replacing_w
        power_w[:, DELIVERED] += replacing_w
    if not is_absolute:
        power_w[:, UNCONFIRMED] += added_w
        estimate_w[:, EXPECTED] += added_w - unreplaced_w
        fallback_w -= unreplaced_w
        if is_sent and np.sign(added_w.sum()) * replacing_w.sum() < 0:
            # Delivered power cannot exceed the net power of the revision.
            fraction = min(-replacing_w.sum() / added_w.sum(), 1)
            opposing_w = (fraction * added_w).astype(np.int64)
            power_w[:, DELIVERED] += opposing_w
            power_w[:, UNCONFIRMED] -= opposing_w


def compute_clipped_w(
    table: DeviceTable, offering: CellOffering, confirmed_w: Int32Array
) -> Int64Array:
    """Return each cell's confirmed power beyond its offer, which no revision can restore."""
    total_w = _sum_confirmed(table.home_start, offering.is_offering, confirmed_w)
    return compute_remainder_w(total_w, offering.offers.available_w)


@kernel
def _sum_confirmed(
    home_start: Int32Array, is_offering: BoolArray, confirmed_w: Int32Array
) -> Int64Array:
    sums_w = np.empty(len(home_start) - 1, np.int64)
    for cell in range(len(sums_w)):
        total_w = 0
        for home in get_span(home_start, cell):
            total_w += confirmed_w[home] * (is_offering[home] & (confirmed_w[home] != NO_ANSWER))
        sums_w[cell] = total_w
    return sums_w


@kernel
def _sum_shares(
    table: DeviceTable, is_counted: BoolArray, setpoints_w: Int32Array, flexibility_w: Int32Array
) -> Int64Array:
    """Return the counted homes' requested and still achieved power, of shape (2, cells)."""
    sums_w = np.zeros((2, len(table.home_start) - 1), np.int64)
    device_start = table.band_start[::KIND_COUNT].copy()
    for cell in range(sums_w.shape[1]):
        if not np.count_nonzero(setpoints_w[device_start[cell] : device_start[cell + 1]]):
            continue
        first_home = table.home_start[cell]
        cell_is_counted = is_counted[first_home : table.home_start[cell + 1]]
        home_w = np.zeros((3, len(cell_is_counted)), np.int32)
        for device in get_span(device_start, cell):
            home = np.uint32(table.home[device] - first_home)
            home_w[0, home] += setpoints_w[device]
            home_w[1, home] -= flexibility_w[DOWN, device]
            home_w[2, home] += flexibility_w[UP, device]
        share_w = kept_w = 0
        for index in range(len(cell_is_counted)):
            achieved_w = min(max(home_w[0, index], home_w[1, index]), home_w[2, index])
            share_w += home_w[0, index] * cell_is_counted[index]
            kept_w += achieved_w * cell_is_counted[index]
        sums_w[0, cell], sums_w[1, cell] = share_w, kept_w
    return sums_w
