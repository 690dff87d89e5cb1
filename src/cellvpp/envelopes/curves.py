"""A cell's capacity curve: the power that it can use against its terminal voltage.

A curve has one half per direction. All of it is relative to the cell's default grant, so a curve
of zeros asks for the default grant alone.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import Float64Array
from cellvpp.envelopes.compiler import inner_kernel

# Tiers of demand: what homes need without a dispatch, the rest of their requests, and a reserve
# for requests yet to come.
NEED: Final = 0
FLEXIBILITY: Final = 1
SPARE: Final = 2
TIER_COUNT: Final = 3
PRIORITY: Final = np.array([32.0, 1.0, 1 / 32])

# The voltage headroom at each point, as a fraction of the curve's extent.
POINT_FRACTIONS: Final = np.array([0.15, 0.4, 0.7, 1.0])
POINT_COUNT: Final = len(POINT_FRACTIONS)

# Columns of one half. The first 2 * POINT_COUNT hold the watts of NEED, then of FLEXIBILITY.
SPARE_W: Final = 2 * POINT_COUNT
EXTENT: Final = SPARE_W + 1  # squared terminal voltage from the default band to the last point
HALF_SIZE: Final = EXTENT + 1
CURVE_SIZE: Final = 2 * HALF_SIZE


@inner_kernel
def interpolate_headroom(points_w: Float64Array, power_w: float) -> float:
    """Return the least fraction of the extent at which the curve reaches `power_w`."""
    start_w = fraction = 0.0
    for point in range(POINT_COUNT):
        if power_w <= start_w:
            break
        part = min((power_w - start_w) / (points_w[point] - start_w), 1.0)
        fraction += part * (POINT_FRACTIONS[point] - fraction)
        start_w = points_w[point]
    return fraction


@inner_kernel
def choose_power(points_w: Float64Array, weight: float, price: float, extent_price: float) -> float:
    """Return the power at which weight / power equals the marginal price of power and headroom."""
    power_w = start_w = start_fraction = 0.0
    for point in range(POINT_COUNT):
        if points_w[point] > start_w:
            slope = (POINT_FRACTIONS[point] - start_fraction) / (points_w[point] - start_w)
            power_w = max(power_w, min(points_w[point], weight / (price + extent_price * slope)))
        start_w, start_fraction = points_w[point], POINT_FRACTIONS[point]
    return power_w
