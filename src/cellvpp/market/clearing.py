"""Merit-order clearing: the dispatcher among feeders, and each feeder among its cells."""

from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import KIND_COUNT, Float64Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel

CORRECTION_PERIOD_S: Final = 1.0  # at which meters are read and a target is cleared again
# The tolerance of a target. Every comparison of two powers is a multiple of it.
RELATIVE_TOLERANCE: Final = 0.02
HOME_TOLERANCE_W: Final = 2.0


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
    """A correction is worth its frames well before the error reaches the tolerance."""
    return bool(abs(change_w) > compute_tolerance_w(power_w / 2, home_count) / 2)


def compute_tolerance_w(power_w: ArrayLike, home_count: ArrayLike) -> Float64Array:
    return np.asarray(
        RELATIVE_TOLERANCE * np.abs(power_w) + np.multiply(HOME_TOLERANCE_W, home_count)
    )
