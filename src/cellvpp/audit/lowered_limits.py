"""Limits that a lease has lowered. Each stays permitted while its home may settle."""

from typing import NamedTuple

import numpy as np

from cellvpp.numerics.arrays import Float64Array, Int32Array, Int64Array, UInt8Array
from cellvpp.numerics.compiler import noalias_kernel


class LoweredLimits(NamedTuple):
    """Previous limits, with one element for each time that a delivery lowered one."""

    directions: UInt8Array
    homes: Int32Array
    limits_w: Int32Array
    settled_s: Float64Array

    @classmethod
    def merge(cls, parts: list["LoweredLimits"], now_s: float) -> "LoweredLimits":
        """Leave out the limits whose homes had to settle before `now_s`."""
        merged = cls._make(map(np.concatenate, zip(*parts, strict=True)))
        return merged._select(np.flatnonzero(merged.settled_s >= now_s))

    def renumber_homes(self, new_indices: Int64Array) -> "LoweredLimits":
        """`new_indices` is negative for a home that is gone."""
        homes = new_indices[self.homes].astype(np.int32)
        return self._replace(homes=homes)._select(np.flatnonzero(homes >= 0))

    def _select(self, indices: Int64Array) -> "LoweredLimits":
        return LoweredLimits._make(np.asarray(column)[indices] for column in self)


@noalias_kernel
def raise_to_lowered_limits(lowered: LoweredLimits, now_s: float, permitted_w: Int32Array) -> None:
    """Raise `permitted_w`, of shape (2, homes), at the homes that may still be settling."""
    for index in range(len(lowered.homes)):
        if now_s <= lowered.settled_s[index]:
            key = lowered.directions[index], np.uint32(lowered.homes[index])
            permitted_w[key] = max(permitted_w[key], lowered.limits_w[index])
