"""P4: how much of a target is cleared, and how far a dispatch fell short of it or passed it."""

from collections.abc import Mapping
from typing import NamedTuple

from cellvpp.arrays import Int64Array
from cellvpp.market.offers import FALLBACK_W, UNREACHABLE_HIGH_W, UNREACHABLE_LOW_W


class Deviation(NamedTuple):
    """Magnitudes."""

    shortfall_w: int
    overshoot_w: int


class PlanTerms(NamedTuple):
    """What a cell needs to keep its change as planned until the next dispatch."""

    doubt_fraction: float = 0.0  # see `compute_doubt_fraction`
    is_absolute: bool = False  # the target is a net export
    fallback_w: int | None = None  # that the plan assumed of the shard, if its head remembers
    correction: int = 0  # orders the plans of one dispatch
    cap_fraction: float = 0.0  # see `Plan`
    deferred_w: int = 0  # that the shard adds late in the interval; see `compute_deferred_w`


def compute_offset_w(target_w: int, totals: Int64Array) -> int:
    """Return the change that a plan assumes of unreachable homes. The others get the rest.

    Certain lapses count in either direction. Power in doubt counts at its far end if it helps and
    as zero if it opposes, and never sends the other homes against the target.
    """
    fallback_w = int(totals[FALLBACK_W])
    if target_w > 0:
        return max(fallback_w, min(int(totals[UNREACHABLE_HIGH_W]), target_w))
    if target_w < 0:
        return min(fallback_w, max(int(totals[UNREACHABLE_LOW_W]), target_w))
    return fallback_w


def compute_deferred_w(target_w: int, totals: Int64Array, pending_w: int) -> int:
    """Return the power that must wait for the lapses of `pending_w`, which are part of `totals`."""
    in_doubt = totals.copy()
    in_doubt[FALLBACK_W] -= pending_w
    in_doubt[UNREACHABLE_HIGH_W if pending_w < 0 else UNREACHABLE_LOW_W] -= pending_w
    return compute_offset_w(target_w, in_doubt) - compute_offset_w(target_w, totals)


def compute_doubt_fraction(target_w: int, totals: Int64Array) -> float:
    """Return where the offset lies, from -1 (low end) through 0 (the fallback) to 1 (high end)."""
    fallback_w = int(totals[FALLBACK_W])
    far_end_w = int(totals[UNREACHABLE_HIGH_W if target_w > 0 else UNREACHABLE_LOW_W])
    return (compute_offset_w(target_w, totals) - fallback_w) / max(abs(far_end_w - fallback_w), 1)


def compute_deviation(target_w: int, counted_w: int, expected_w: int) -> Deviation:
    """`counted_w` is the delivered power plus the fallback: it omits unreachable setpoints.

    Those never lower the shortfall, but they raise it if they oppose the target.
    """
    if target_w == 0:
        return Deviation(0, abs(expected_w))
    sign = 1 if target_w > 0 else -1
    excess_w = sign * (expected_w - target_w)
    return Deviation(max(sign * (target_w - counted_w), -excess_w, 0), max(excess_w, 0))


def attribute_shortfall(
    shortfall_w: int, limits_w: Mapping[str, int], other_cause: str
) -> dict[str, int]:
    """Give each cause in turn at most its limit, and `other_cause` what remains."""
    parts_w = {}
    for cause, limit_w in limits_w.items():
        parts_w[cause] = min(max(limit_w, 0), shortfall_w)
        shortfall_w -= parts_w[cause]
    return parts_w | {other_cause: shortfall_w}
