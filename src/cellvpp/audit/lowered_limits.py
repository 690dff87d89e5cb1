"""Limits that a lease has lowered. Each stays permitted while its home may settle."""

from typing import NamedTuple

import numpy as np

from cellvpp.numerics.arrays import Float32Array, Float64Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel


class LoweredLimits(NamedTuple):
    """The previous limits in one direction, of the homes where one delivery lowered them."""

    direction: int
    end_s: float  # by which every home has settled
    homes: Int32Array
    limits_w: Int32Array
    settled_before_s: Float32Array  # counted back from `end_s`

    @classmethod
    def from_times(
        cls, direction: int, homes: Int64Array, limits_w: Int32Array, settled_s: Float64Array
    ) -> "LoweredLimits":
        end_s = float(settled_s.max())
        settled_before_s = (end_s - settled_s).astype(np.float32)
        return cls(direction, end_s, homes.astype(np.int32), limits_w, settled_before_s)

    def renumber_homes(self, new_indices: Int64Array) -> "LoweredLimits":
        """`new_indices` is negative for a home that is gone."""
        homes = new_indices[self.homes].astype(np.int32)
        kept = np.flatnonzero(homes >= 0)
        arrays = homes[kept], self.limits_w[kept], self.settled_before_s[kept]
        return LoweredLimits(self.direction, self.end_s, *arrays)


@kernel
def raise_to_lowered_limits(lowered: LoweredLimits, now_s: float, permitted_w: Int32Array) -> None:
    """Raise `permitted_w`, of shape (2, homes), at the homes that may still be settling."""
    row_w, remaining_s = permitted_w[lowered.direction], np.float32(lowered.end_s - now_s)
    for index, home in enumerate(lowered.homes):
        if remaining_s >= lowered.settled_before_s[index]:
            row_w[home] = max(row_w[home], lowered.limits_w[index])
