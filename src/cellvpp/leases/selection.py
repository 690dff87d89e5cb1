"""A choice between two arrays of limits, for each holder."""

import numpy as np

from cellvpp.numerics.arrays import BoolArray, Int32Array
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
