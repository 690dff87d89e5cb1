"""How far a dispatch fell short of its target or passed it, given the range of silent homes."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from cellvpp.arrays import Int64Array
from cellvpp.market.offers import SILENT_HIGH_W, SILENT_LOW_W


class Deviation(NamedTuple):
    """Magnitudes. Each assumes the end of the silent range that makes it larger."""

    shortfall_w: int
    overshoot_w: int


def choose_silent_change_w(target_w: int, totals: Int64Array) -> int:
    """Return the end of the silent range that lies furthest in the direction of `target_w`."""
    low_w, high_w = int(totals[SILENT_LOW_W]), int(totals[SILENT_HIGH_W])
    if target_w == 0:
        return (low_w + high_w) // 2
    return high_w if target_w > 0 else low_w


def widen_silent_range(totals: Int64Array, residual_w: Int64Array) -> Int64Array:
    """Return `totals` with a silent range that allows for the ranges in `residual_w`."""
    widened = totals.copy()
    widened[SILENT_LOW_W] += residual_w[:, 0].sum()
    widened[SILENT_HIGH_W] += residual_w[:, 1].sum()
    return widened


def compute_deviation(target_w: int, delivered_w: int, totals: Int64Array) -> Deviation:
    if target_w == 0:
        return Deviation(0, int(np.abs(delivered_w + totals[[SILENT_LOW_W, SILENT_HIGH_W]]).max()))
    most_w = delivered_w + choose_silent_change_w(target_w, totals)
    least_w = delivered_w + choose_silent_change_w(-target_w, totals)
    sign = 1 if target_w > 0 else -1
    return Deviation(max(sign * (target_w - least_w), 0), max(sign * (most_w - target_w), 0))


def attribute_shortfall(
    shortfall_w: int, limits_w: Mapping[str, int], other_cause: str
) -> dict[str, int]:
    """Give each cause in turn at most its limit, and `other_cause` what remains."""
    parts_w = {}
    for cause, limit_w in limits_w.items():
        parts_w[cause] = min(max(limit_w, 0), shortfall_w)
        shortfall_w -= parts_w[cause]
    return parts_w | {other_cause: shortfall_w}
