"""A choice between two arrays of limits, for each holder."""

import numpy as np

from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Int32Array
from cellvpp.numerics.compiler import kernel


@kernel
def select_limits(is_selected: BoolArray, limits: Int32Array, others: Int32Array) -> Int32Array:
    """Return `np.where(is_selected, limits, others)`, which NumPy does not vectorise.

    `limits` may have one column for all holders.
    """
    result = np.empty(others.shape, np.int32)
    for row in range(len(limits)):
        for holder in range(len(is_selected)):
            limit = limits[row, holder] if limits.shape[1] > 1 else limits[row, 0]
            other = others[row, holder]
            result[row, holder] = limit if is_selected[holder] else other
    return result


@kernel
def lower_to_known(limits: Int32Array, ceilings: Int32Array) -> Int32Array:
    """Return the minimum of the two, or `limits` where `ceilings` is `UNKNOWN`."""
    result = np.empty(limits.shape, np.int32)
    for row in range(len(limits)):
        for holder in range(limits.shape[1]):
            limit, ceiling = limits[row, holder], ceilings[row, holder]
            result[row, holder] = ceiling if (ceiling != UNKNOWN) & (ceiling < limit) else limit
    return result
