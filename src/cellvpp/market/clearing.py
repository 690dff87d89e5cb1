"""Merit-order clearing: the dispatcher among feeders, and each feeder among its cells."""

from typing import Final

import numpy as np

from cellvpp.arrays import KIND_COUNT, Int32Array, Int64Array
from cellvpp.compiler import kernel
from cellvpp.market.offers import DOWN, UP

CORRECTION_PERIOD_S: Final = 1.0  # at which meters are read and a target is cleared again
# A correction is worth its frames from this fraction of the power, plus a power per home. They are
# a quarter and a half of the tolerances of a target.
_MATERIAL_FRACTION: Final = 0.005
_MATERIAL_HOME_W: Final = 1.0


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


def clip_to_offers(change_w: int, available_w: Int64Array) -> int:
    """Return the part of `change_w` that `available_w`, of shape (rows, 2, KIND_COUNT), covers."""
    return min(max(change_w, -int(available_w[:, DOWN].sum())), int(available_w[:, UP].sum()))


def is_material_change(change_w: float, power_w: float, home_count: int) -> bool:
    return abs(change_w) > _MATERIAL_FRACTION * abs(power_w) + _MATERIAL_HOME_W * home_count
