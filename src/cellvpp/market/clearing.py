"""Merit-order clearing: the dispatcher among feeders, and each feeder among its cells."""

from typing import Final

import numpy as np

from cellvpp.arrays import KIND_COUNT, MAX_HOUSEHOLD_POWER_W, Int32Array, Int64Array
from cellvpp.compiler import kernel
from cellvpp.market.offers import DOWN, UP

CORRECTION_PERIOD_S: Final = 1.0  # at which an absolute target is cleared again


@kernel
def clear_offers(
    change_w: Int64Array, available_w: Int64Array, child_start: Int32Array
) -> Int64Array:
    """Divide each parent's change among its children: cheapest band first, pro rata in a band.

    `change_w` has shape (parents,) and `available_w` (children, 2, KIND_COUNT). The shares, of
    shape (children,), sum exactly to the change, or to everything on offer if that is less.
    """
    share_w = np.zeros(len(available_w), np.int64)
    for parent in range(len(change_w)):
        children = range(child_start[parent], child_start[parent + 1])
        direction, sign = (UP, 1) if change_w[parent] > 0 else (DOWN, -1)
        remaining_w = abs(change_w[parent])
        for band in range(KIND_COUNT):
            unused_w = 0
            for child in children:
                unused_w += available_w[child, direction, band]
            for child in children:
                offered_w = available_w[child, direction, band]
                if offered_w:
                    taken_w = min(offered_w, round(remaining_w * (offered_w / unused_w)))
                    share_w[child] += sign * taken_w
                    remaining_w -= taken_w
                    unused_w -= offered_w
    return share_w


def compute_allowance_w(uncleared_w: int, device_count: int) -> int:
    """Return each device's equal part of `uncleared_w`, rounded towards zero."""
    return min(
        max(int(uncleared_w / max(device_count, 1)), -MAX_HOUSEHOLD_POWER_W), MAX_HOUSEHOLD_POWER_W
    )
