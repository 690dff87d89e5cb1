"""Measures of a run, from the desk's reports and the true power at each interval's end.

Every posted interval counts, whether or not its target was feasible. One without a report is off
target, and no range covers it. This module also runs on release 0.5.0, for comparisons.
"""

import math

import numpy as np

from cellvpp.audit.false_report import list_outcomes
from cellvpp.audit.scoring import score_intervals
from cellvpp.audit.true_power import compute_tolerance_w

REDUCTIONS = {
    "min": np.min,
    "max": np.max,
    "mean": np.mean,
    "median": np.median,
    "count": np.count_nonzero,
    "run": lambda flags: max(map(len, "".join(map(str, flags.astype(int))).split("0"))),
}


def compute_series(records, from_s=0, until_s=math.inf):
    """Return arrays by name, with one value per interval that starts in [from_s, until_s)."""
    scores = [score for score in score_intervals(records) if from_s <= score.at_s < until_s]
    reports_by_index = {post.index: post.report for post in records.desk}
    reports = [reports_by_index[score.index] for score in scores]
    inaccurate = {each.report.sequence for each in list_outcomes(records) if each.inaccuracy}

    def get_scored(name):
        return np.array([getattr(score, name) for score in scores], float)

    def get_reported(name, missing=math.nan):
        return np.array([getattr(each, name) if each else missing for each in reports], float)

    def find_covered(name, true_mw):
        """A report without the range `name` claims nothing. An interval without a report fails."""
        ranges_mw = [getattr(each, name, None) or (-math.inf, math.inf) for each in reports]
        low_mw, high_mw = np.array(ranges_mw).reshape(-1, 2).T
        return (low_mw <= true_mw) & (true_mw <= high_mw) & ~np.isnan(shortfall_mw)

    true_mw, target_mw = get_scored("true_mw"), get_scored("target_mw")
    net_export_mw, absolute_mw = map(get_scored, ("true_net_export_mw", "target_net_export_mw"))
    low_mw, high_mw = get_reported("expected_range_mw", (math.nan, math.nan)).T
    shortfall_mw, overshoot_mw = get_reported("shortfall_mw"), get_reported("overshoot_mw")
    tolerance_mw = np.array([compute_tolerance_w(1e6 * mw, records.home_count) for mw in target_mw])
    tolerance_mw /= 1e6
    excess_mw = np.where(target_mw, np.sign(target_mw) * (true_mw - target_mw), abs(true_mw))
    true_shortfall_mw, true_overshoot_mw = (-excess_mw).clip(min=0), excess_mw.clip(min=0)
    ratio = np.where(
        np.isnan(absolute_mw),
        true_mw / np.where(target_mw, target_mw, math.nan),  # NaN fails every bound
        net_export_mw / np.where(absolute_mw, absolute_mw, math.nan),
    )
    range_error_mw = abs(true_mw - true_mw.clip(low_mw, high_mw))
    on_target = get_scored("on_target").astype(bool)
    return {
        "target_mw": target_mw,
        "true_mw": true_mw,
        "true_net_export_mw": net_export_mw,
        "true_baseline_mw": net_export_mw - true_mw,
        "true_shortfall_mw": true_shortfall_mw,
        "true_overshoot_mw": true_overshoot_mw,
        "error_mw": abs(true_mw - target_mw),
        "relative_error": abs(ratio - 1),
        "on_target_relative_error": abs(ratio - 1)[on_target],
        "wrong_sign": ratio <= 0,
        "on_target": on_target,
        "target_met": get_scored("requested_target_met").astype(bool),
        "has_report": ~np.isnan(shortfall_mw),
        "shortfall_mw": shortfall_mw,
        "overshoot_mw": overshoot_mw,
        "delivered_error_mw": abs(get_reported("delivered_mw") - true_mw),
        "expected_error_mw": abs(get_reported("expected_mw") - true_mw),
        "range_low_mw": low_mw,
        "range_high_mw": high_mw,
        "range_width_mw": high_mw - low_mw,
        "range_error_mw": range_error_mw,
        "covered": range_error_mw == 0,
        "baseline_covered": find_covered("baseline_range_mw", net_export_mw - true_mw),
        "net_export_covered": find_covered("net_export_range_mw", net_export_mw),
        "inaccurate": np.array([bool(each) and each.sequence in inaccurate for each in reports]),
        "overstated_shortfall": shortfall_mw - true_shortfall_mw > tolerance_mw,
        "understated_shortfall": true_shortfall_mw - shortfall_mw > tolerance_mw,
        "missed_overshoot": true_overshoot_mw - overshoot_mw > tolerance_mw,
    }


def compute_measure(series, name):
    """`name` is a key of `REDUCTIONS`, an underscore and a key of `series`."""
    reduction, _, key = name.partition("_")
    return REDUCTIONS[reduction](series[key])
