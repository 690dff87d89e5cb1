"""The change in export that a silent home, cell or feeder may be making.

It follows its last setpoint, then returns to its baseline, then falls to its defaults. Once its
baseline has become the default too, it makes no change. The times of those steps are uncertain.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int64Array
from cellvpp.market.offers import BASELINE_W, FALLBACK_W, LAPSE_CHANGE_W


class SilenceTimeline(NamedTuple):
    """Times since the last contact."""

    setpoint_end_s: float  # by which the last setpoint has expired
    earliest_lapse_s: float  # from which the lease may lapse before the estimate is replaced
    latest_lapse_s: float
    baseline_memory_s: float  # after the lapse


class SilentChange(NamedTuple):
    """Estimates, one per silent party. The range always includes zero."""

    low_w: Int64Array
    high_w: Int64Array
    fallback_w: Int64Array  # the change made by leases that have certainly lapsed
    is_forgotten: BoolArray  # the baseline is the default now, so the last one is out of date


def estimate_silent_change(
    silent_for_s: Float64Array,
    setpoint_range_w: Int64Array,
    lapse_change_w: Int64Array,
    timeline: SilenceTimeline,
) -> SilentChange:
    """`setpoint_range_w`, of shape (2, parties), bounds the setpoints that may be in force."""
    may_follow = silent_for_s < timeline.setpoint_end_s
    is_forgotten = silent_for_s > timeline.latest_lapse_s + timeline.baseline_memory_s
    remembered_w = lapse_change_w * ~is_forgotten
    candidates_w = np.stack(
        [
            setpoint_range_w[0] * may_follow,
            setpoint_range_w[1] * may_follow,
            remembered_w * (silent_for_s > timeline.earliest_lapse_s),
        ]
    )
    return SilentChange(
        candidates_w.min(axis=0, initial=0),
        candidates_w.max(axis=0, initial=0),
        remembered_w * (silent_for_s > timeline.latest_lapse_s),
        is_forgotten,
    )


def estimate_baselines_w(totals: Int64Array, home_counts: Int64Array) -> Int64Array:
    """Return the offers' baselines, with an estimate for each that is unknown and therefore 0.

    Its homes are taken to export what the other offers' homes would on their default limits.
    """
    baseline_w = totals[:, BASELINE_W]
    is_known = baseline_w != 0
    if is_known.all():
        return baseline_w
    lapsed_w = totals[is_known][:, [BASELINE_W, LAPSE_CHANGE_W, FALLBACK_W]].sum()
    mean_w = lapsed_w // max(home_counts[is_known].sum(), 1)
    return np.where(is_known, baseline_w, home_counts * mean_w)
