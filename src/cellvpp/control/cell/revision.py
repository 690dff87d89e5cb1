"""Keeps each cell's share in force when its homes' capacity moves under their setpoints."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import KIND_COUNT, BoolArray, Int16Array, Int64Array
from cellvpp.compiler import kernel
from cellvpp.control.cell.offering import CellOffering
from cellvpp.control.gateway_protocol import NO_ANSWER
from cellvpp.market.devices import DeviceTable
from cellvpp.market.offers import DOWN, UP
from cellvpp.market.setpoints import compute_remainder_w

# A revision must restore this fraction of the power that was asked of the shard's homes.
MATERIAL_RECOVERY: Final = 0.005


class Revision(NamedTuple):
    addressed: BoolArray  # (cells,)
    setpoints_w: Int16Array  # (devices,) unchanged where not addressed


def plan_revision(
    table: DeviceTable, offering: CellOffering, confirmed_w: Int16Array
) -> Revision | None:
    """Divide again, within each cell, what was asked of the offering homes that answered.

    A home that has fallen silent may still follow its setpoints, so its part is not moved.
    """
    _, share_w, kept_w = _sum_offering_homes(table, offering, confirmed_w)
    offered_w = share_w - compute_remainder_w(share_w, offering.offers.available_w)
    recovered_w = np.abs(offered_w) - np.abs(kept_w)
    addressed = recovered_w > 0
    if recovered_w[addressed].sum() <= MATERIAL_RECOVERY * np.abs(share_w).sum():
        return None
    new_w = offering.divide_shares(share_w)[0]
    is_new = np.repeat(addressed, np.diff(table.band_start[::KIND_COUNT]))
    return Revision(addressed, np.where(is_new, new_w, offering.setpoints_w))


def compute_clipped_w(
    table: DeviceTable, offering: CellOffering, confirmed_w: Int16Array
) -> Int64Array:
    """Return each cell's confirmed power beyond its offer, which no revision can restore."""
    total_w = _sum_offering_homes(table, offering, confirmed_w)[0]
    return compute_remainder_w(total_w, offering.offers.available_w)


def _sum_offering_homes(
    table: DeviceTable, offering: CellOffering, confirmed_w: Int16Array
) -> Int64Array:
    offering_w = np.where(offering.is_offering, confirmed_w, NO_ANSWER)
    return _sum_shares(table, offering_w, offering.setpoints_w, offering.flexibility.device_w)


@kernel
def _sum_shares(
    table: DeviceTable, confirmed_w: Int16Array, setpoints_w: Int16Array, flexibility_w: Int16Array
) -> Int64Array:
    """Return the confirmed, requested and still achieved power, of shape (3, cells)."""
    home_w = np.zeros((len(confirmed_w), 3), np.int32)
    for device in range(len(setpoints_w)):
        home = np.uint32(table.home[device])
        home_w[home, 0] += setpoints_w[device]
        home_w[home, 1] -= flexibility_w[DOWN, device]
        home_w[home, 2] += flexibility_w[UP, device]
    sums_w = np.zeros((3, len(table.home_start) - 1), np.int64)
    for cell in range(sums_w.shape[1]):
        for index in range(table.home_start[cell], table.home_start[cell + 1]):
            if confirmed_w[index] != NO_ANSWER:
                sums_w[0, cell] += confirmed_w[index]
                sums_w[1, cell] += home_w[index, 0]
                sums_w[2, cell] += min(max(home_w[index, 0], home_w[index, 1]), home_w[index, 2])
    return sums_w
