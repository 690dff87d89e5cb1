"""The figures of `summary.json` that compare true power with the targets and the reports."""

import math
from collections.abc import Sequence
from typing import Final

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from cellvpp.audit.false_report import (
    ROUNDING_MW,
    get_expected_range_mw,
    list_inaccurate_periods,
    list_outcomes,
)
from cellvpp.audit.run_records import RunRecords
from cellvpp.audit.scoring import compute_feasible_w
from cellvpp.audit.settling import list_step_responses
from cellvpp.audit.true_power import (
    NEAR_TARGET_ERROR_PER_HOME_W,
    TrueInterval,
    compute_tolerance_w,
    list_true_intervals,
)

BASELINE_WINDOW_S: Final = 300.0


class Statistics(msgspec.Struct, frozen=True):
    mean: float
    p95: float
    max: float


class Deviations(msgspec.Struct, frozen=True):
    """The intervals in which one kind of deviation exceeded the tolerance."""

    count: int
    max_mw: float
    energy_mwh: float


class ReportAccuracy(msgspec.Struct, frozen=True):
    """What reports got wrong, whether or not it lasted long enough to be a violation."""

    inaccurate_count: int
    inaccurate_run_count: int
    longest_inaccurate_run_s: float
    understated_shortfall: Deviations
    overstated_shortfall: Deviations
    overshoot: Deviations
    unreported_overshoot: Deviations


class TrackingSummary(msgspec.Struct, frozen=True, kw_only=True):
    """A figure is None if it has no samples, and in the output of 0.2.0."""

    tracking_error_mw: Statistics | None = None
    end_error_mw: Statistics | None = None
    settling_time_s: Statistics | None = None
    step_count: int = 0
    unsettled_step_count: int = 0
    near_target_count: int | None = None
    near_target_error_mw: float | None = None
    infeasible_count: int = 0
    feasible_delivered_fraction: float | None = None
    # The following two are None in the output of 0.5.0.
    delivered_fraction: float | None = None  # of every interval's target, feasible or not
    baseline_fall_mw: float | None = None
    report_error_mw: Statistics | None = None
    expected_range_coverage: float | None = None
    expected_range_width_mw: float | None = None
    report_accuracy: ReportAccuracy | None = None


def summarise_tracking(records: RunRecords) -> TrackingSummary:
    intervals, home_count = list_true_intervals(records), records.resource_home_count
    end_errors_w = np.abs([interval.tracking.true_w - interval.target_w for interval in intervals])
    step_errors_w = np.array([interval.errors_w for interval in intervals])
    responses = list_step_responses(intervals, records.interval_s, home_count)
    near_w = round(NEAR_TARGET_ERROR_PER_HOME_W * home_count)
    infeasible_count, delivered_fraction = _measure_infeasible_targets(intervals, home_count)
    reported = [
        (interval.tracking.true_w / 1e6, report.expected_mw, *get_expected_range_mw(report))
        for interval in intervals
        if (report := interval.post.report) and report.expected_mw is not None
    ]
    true_mw, expected_mw, low_mw, high_mw = np.array(reported).reshape(-1, 4).T
    is_covered = np.abs(true_mw - true_mw.clip(low_mw, high_mw)) <= ROUNDING_MW
    return TrackingSummary(
        tracking_error_mw=_compute_statistics(step_errors_w / 1e6),
        end_error_mw=_compute_statistics(end_errors_w / 1e6),
        settling_time_s=_compute_statistics([response.duration_s for response in responses]),
        step_count=len(responses),
        unsettled_step_count=sum(not response.has_settled for response in responses),
        near_target_count=int(np.count_nonzero(end_errors_w <= near_w)),
        near_target_error_mw=near_w / 1e6,
        infeasible_count=infeasible_count,
        feasible_delivered_fraction=delivered_fraction,
        delivered_fraction=_measure_delivered_fraction(intervals),
        baseline_fall_mw=_measure_baseline_fall_mw(intervals, records.interval_s),
        report_error_mw=_compute_statistics(np.abs(expected_mw - true_mw)),
        expected_range_coverage=_compute_ratio(is_covered.sum(), len(intervals)),
        expected_range_width_mw=_compute_ratio((high_mw - low_mw).sum(), len(reported)),
        report_accuracy=_score_reports(records),
    )


def _score_reports(records: RunRecords) -> ReportAccuracy:
    outcomes = list_outcomes(records)
    run_lengths = [len(period) for period in list_inaccurate_periods(outcomes)]
    tolerances_mw = [
        compute_tolerance_w(item.report.target_mw * 1e6, records.resource_home_count) / 1e6
        for item in outcomes
    ]

    def count_deviations(values_mw: ArrayLike) -> Deviations:
        large_mw = np.extract(np.greater(values_mw, tolerances_mw), values_mw)
        figures = large_mw.max(initial=0), large_mw.sum() * records.interval_s / 3600
        return Deviations(len(large_mw), *(round(float(figure), 6) for figure in figures))

    hidden_mw = np.array([item.true_shortfall_mw - item.report.shortfall_mw for item in outcomes])
    return ReportAccuracy(
        inaccurate_count=sum(run_lengths),
        inaccurate_run_count=len(run_lengths),
        longest_inaccurate_run_s=max(run_lengths, default=0) * records.interval_s,
        understated_shortfall=count_deviations(hidden_mw),
        overstated_shortfall=count_deviations(-hidden_mw),
        overshoot=count_deviations([item.true_overshoot_mw for item in outcomes]),
        unreported_overshoot=count_deviations(
            [item.true_overshoot_mw - item.report.overshoot_mw for item in outcomes]
        ),
    )


def _measure_infeasible_targets(
    intervals: Sequence[TrueInterval], home_count: int
) -> tuple[int, float | None]:
    """Return their count, and the share of their feasible power that was delivered."""
    count, delivered_w, total_w = 0, 0.0, 0.0
    for interval in intervals:
        target_w = interval.target_w
        feasible_w = compute_feasible_w(interval)
        if abs(target_w - feasible_w) > compute_tolerance_w(target_w, home_count):
            count, sign = count + 1, np.sign(target_w)
            delivered_w += min(sign * interval.tracking.true_w, sign * feasible_w)
            total_w += sign * feasible_w
    return count, _compute_ratio(delivered_w, total_w)


def _measure_delivered_fraction(intervals: Sequence[TrueInterval]) -> float | None:
    """Feasible power follows the product's own limits, so this figure does not use it."""
    powers_w = [(interval.target_w, interval.tracking.true_w) for interval in intervals]
    target_w, true_w = np.array(powers_w).reshape(-1, 2).T
    delivered_w = np.minimum(np.sign(target_w) * true_w, abs(target_w))
    return _compute_ratio(delivered_w.sum(), abs(target_w).sum())


def _measure_baseline_fall_mw(intervals: Sequence[TrueInterval], interval_s: float) -> float:
    """Return the largest fall within `BASELINE_WINDOW_S` that sun, load and EVs do not explain."""
    powers_w = np.zeros((2, len(intervals)))
    for index, interval in enumerate(intervals):
        devices = interval.devices
        powers_w[:, index] = devices.net_export_w - interval.tracking.true_w
        powers_w[1, index] -= devices.solar_available_w - devices.load_w + devices.ev_charger_w
    # Row 1 alone also falls when the sun returns to homes that are at their limits.
    falls_w = (
        (powers_w[:, :-lag] - powers_w[:, lag:]).min(axis=0).max(initial=0)
        for lag in range(1, math.ceil(BASELINE_WINDOW_S / interval_s) + 1)
    )
    return round(float(max(falls_w)) / 1e6, 6)


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return round(float(numerator / denominator), 6) if denominator > 0 else None


def _compute_statistics(samples: ArrayLike) -> Statistics | None:
    values = np.asarray(samples, np.float64)
    if not values.size:
        return None
    figures = values.mean(), np.percentile(values, 95, method="inverted_cdf"), values.max()
    return Statistics(*(round(float(figure), 6) for figure in figures))
