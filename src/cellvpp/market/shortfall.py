"""P4: how much of a target is cleared, and how far a dispatch fell short of it or passed it.

Invariant: while the true power is inside a report's range, its shortfall exceeds the reported one
by at most the *precision*. With powers measured towards the target:

    counted   = min(expected, near end of the range + precision)
    shortfall = max(target - counted, target - delivered - fallback, 0)
"""

from collections.abc import Mapping
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.market.clearing import RELATIVE_TOLERANCE
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import Float64Array

# By Hoeffding's inequality, a sum of independent terms is further than this times the root of
# their squared spans from its mean with a probability of at most 0.1%.
_SPAN_FACTOR: Final = 1.95
# The precision of a small power: 40 MW for 3,000,000 homes.
HOME_PRECISION_W: Final = 40 / 3


class Deviation(NamedTuple):
    """Magnitudes."""

    shortfall_w: int
    overshoot_w: int


class PlanTerms(NamedTuple):
    """What a cell needs to know of a plan besides its share. Log entries store it."""

    retired_doubt_fraction: float = 0.0  # the retired fields were stored by 0.3.0
    is_absolute: bool = False  # the target is a net export
    retired_fallback_w: int | None = None
    correction: int = 0  # orders the plans of one dispatch
    retired_cap_fraction: float = 0.0  # stored by 0.5.0
    retired_deferred_w: int = 0
    # The other shards' irradiance, active chargers, default export, and spread of irradiance.
    surroundings: tuple[float, ...] | None = None
    home_count: int = 0  # of the resource in all shards; 0 for the whole plant
    battery_fraction: float = 1.0  # of the batteries' offers up, that the resource's reserve leaves
    is_zero_target: bool = False  # it is a change of 0, which prolongs no undispatched state


def compute_offset_w(target_w: int, fallback_w: int, low_w: int, high_w: int) -> int:
    """Return the change that a plan assumes of unreachable homes. The others get the rest.

    Certain lapses count in either direction. The range from `low_w` to `high_w` counts at its end
    towards the target, but never sends the other homes against the target.
    """
    if target_w > 0:
        return max(fallback_w, min(high_w, target_w))
    if target_w < 0:
        return min(fallback_w, max(low_w, target_w))
    return fallback_w


def combine_spans_w(squared_spans_w2: ArrayLike, ends_w: ArrayLike = np.inf) -> Float64Array:
    """Return how far a sum of independent homes may be from its mean: at most to their `ends_w`."""
    return np.asarray(np.minimum(ends_w, _SPAN_FACTOR * np.sqrt(squared_spans_w2)))


def compute_discounts_w(power_w: int, doubt_w: Float64Array, home_count: int) -> Float64Array:
    """Return the part of `doubt_w`, up and down, that exceeds the precision of `power_w`."""
    precision_w = max(HOME_PRECISION_W * home_count, RELATIVE_TOLERANCE * abs(power_w))
    return (doubt_w - precision_w).clip(0)


def compute_delivered_w(
    target_w: int, power_w: int, discounts_w: Float64Array, late_w: Float64Array, is_exact: bool
) -> int:
    """Discount `power_w` against the target. Only earlier setpoints, `late_w`, can reverse it.

    A power that opposes the target can grow only if the field is not exact, by at most its size.
    """
    side, sign = (DOWN, 1) if target_w > 0 else (UP, -1)
    limit_w = (max(sign * power_w, 0) if is_exact else abs(power_w)) + late_w[side]
    return power_w - sign * round(float(min(discounts_w[side], limit_w))) * (target_w != 0)


def compute_deviation(
    target_w: int, reachable_w: int, expected_w: int, discounts_w: Float64Array, is_absolute: bool
) -> Deviation:
    """`reachable_w` is the delivered power plus the fallback: it omits unreachable setpoints.

    A net export can miss on either side, so its shortfall also has the discount of the far side.
    """
    if target_w == 0 and not is_absolute:
        return Deviation(0, abs(expected_w))
    sign, near_w, far_w = (1, *discounts_w[[DOWN, UP]])
    if (target_w or expected_w) < 0:
        sign, near_w, far_w = -1, far_w, near_w
    excess_w = sign * (expected_w - target_w)
    shortfall_w = max(sign * (target_w - reachable_w), round(near_w) - excess_w, 0)
    if is_absolute:
        shortfall_w = max(shortfall_w, round(far_w) + min(excess_w, 0))
    return Deviation(shortfall_w, max(excess_w, 0))


def attribute_shortfall(
    shortfall_w: int, limits_w: Mapping[str, int], other_cause: str
) -> dict[str, int]:
    """Give each cause in turn at most its limit, and `other_cause` what remains."""
    parts_w = {}
    for cause, limit_w in limits_w.items():
        parts_w[cause] = min(max(limit_w, 0), shortfall_w)
        shortfall_w -= parts_w[cause]
    return parts_w | {other_cause: shortfall_w}
