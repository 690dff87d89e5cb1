"""P4: how much of a target is cleared, and how far a dispatch fell short of it or passed it."""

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
# The stated precision of `delivered_mw` and `shortfall_mw`: 40 MW for 3,000,000 homes.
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


def compute_excess_doubt_w(doubt_w: Float64Array, power_w: int, home_count: int) -> Float64Array:
    """Return the part of `doubt_w` that exceeds the precision of a report of `power_w`."""
    return (doubt_w - HOME_PRECISION_W * home_count - RELATIVE_TOLERANCE * abs(power_w)).clip(0)


def compute_deviation(
    target_w: int, counted_w: int, expected_w: int, doubts_w: Float64Array
) -> Deviation:
    """`counted_w` is the delivered power plus the fallback: it omits unreachable setpoints.

    The shortfall is at least that of `expected_w` with the one of `doubts_w` against the target.
    """
    if target_w == 0:
        return Deviation(0, abs(expected_w))
    sign, doubt_w = (1, doubts_w[DOWN]) if target_w > 0 else (-1, doubts_w[UP])
    excess_w = sign * (expected_w - target_w)
    shortfall_w = max(sign * (target_w - counted_w), round(doubt_w) - excess_w, 0)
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
