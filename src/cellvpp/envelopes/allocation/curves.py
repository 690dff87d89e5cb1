"""A cell's capacity curve: the power that it can use against its terminal voltage.

A curve has one half per direction. All of it is relative to the cell's default grant, so a curve
of zeros asks for the default grant alone.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import Float32Array
from cellvpp.compiler import inner_kernel
from cellvpp.envelopes.allocation.problem import SPARE

# The voltage headroom at each point, as a fraction of the curve's extent.
POINT_FRACTIONS: Final = np.array([0.15, 0.4, 0.7, 1.0])
POINT_COUNT: Final = len(POINT_FRACTIONS)

# Columns of one half. The first 2 * POINT_COUNT hold the watts of need, then of flexibility.
SPARE_W: Final = 2 * POINT_COUNT
EXTENT: Final = SPARE_W + 1  # squared terminal voltage from the default band to the last point
HALF_SIZE: Final = EXTENT + 1
CURVE_SIZE: Final = 2 * HALF_SIZE


@inner_kernel
def interpolate_curve(half: Float32Array, tier: int, headroom: float) -> float:
    """Return the watts of one tier, with the band `headroom` inside the default band."""
    if tier == SPARE:
        return float(half[SPARE_W])
    start = power_w = 0.0
    for point in range(POINT_COUNT):
        stop, stop_w = POINT_FRACTIONS[point] * half[EXTENT], 1.0 * half[tier * POINT_COUNT + point]
        if headroom < stop and stop > start:
            return float(power_w + (stop_w - power_w) * max(headroom - start, 0.0) / (stop - start))
        start, power_w = stop, stop_w
    return power_w
