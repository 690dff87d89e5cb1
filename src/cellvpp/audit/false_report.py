"""Checks P4: reports are consistent, and agree with true power. `journal/score.md` has the reasons.

A report predicts the end of its interval, so an unforeseen event can make one *inaccurate*. That
becomes a violation when it persists, or is far more frequent than the 1% that the range allows.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from typing import Final, NamedTuple

import msgspec
import numpy as np

from cellvpp.audit.records import Tracking
from cellvpp.audit.run_records import DeskRecord, Finding, RunRecords
from cellvpp.audit.true_power import (
    NEAR_TARGET_ERROR_PER_HOME_W,
    TrueInterval,
    compute_tolerance_w,
    list_true_intervals,
)
from cellvpp.protocol.views import Report

ROUNDING_MW: Final = 1e-5
# Of consecutive reports: the interval of an event, and three renewals for readings to show it.
MAX_INACCURATE_S: Final = 16.0
MAX_INACCURATE_FRACTION: Final = 0.05  # of all reports, in addition to `MAX_TOTAL_INACCURATE_S`
MAX_TOTAL_INACCURATE_S: Final = 30.0
# Of a home's estimate of its available solar power. No message shows it, and a few do not cancel.
HOME_ERROR_W: Final = 250.0


class Outcome(NamedTuple):
    """A report beside the true change that it predicted."""

    report: Report
    true_mw: float
    inaccuracy: str | None
    tracking: Tracking | None = None  # None if the report predicts an earlier time than the sample

    @property
    def true_shortfall_mw(self) -> float:
        return max(_compute_shortfall_mw(self.report, self.true_mw), 0.0)

    @property
    def true_overshoot_mw(self) -> float:
        """Any change passes a target of zero."""
        if not self.report.target_mw:
            return abs(self.true_mw)
        return max(-_compute_shortfall_mw(self.report, self.true_mw), 0.0)


def find_false_reports(records: RunRecords) -> Iterator[Finding]:
    for post, report in records.list_received_reports():
        if errors := list(_find_inconsistencies(post, report)):
            yield Finding("false_report", f"report {report.sequence}: {'; '.join(errors)}")
    outcomes = list_outcomes(records)
    interval_s = min(records.interval_s, records.timing.dispatch_interval_s)
    yield from _check_accuracy(outcomes, interval_s)
    yield from _check_overshoots(outcomes, interval_s, records.resource_home_count)


def get_expected_range_mw(report: Report) -> tuple[float, float]:
    """A report of 0.2.0 has no range, and claims one value."""
    counted_mw = report.delivered_mw + report.fallback_mw
    return report.expected_range_mw or (counted_mw, counted_mw)


def describe_inaccuracy(
    report: Report, true_mw: float, home_count: int, tracking: Tracking | None = None
) -> str | None:
    """Compare `report` with the true change of all homes. Return None if they agree."""
    low_mw, high_mw = get_expected_range_mw(report)
    tolerance_mw = compute_tolerance_w(true_mw * 1e6, home_count) / 1e6
    if not low_mw - tolerance_mw <= true_mw <= high_mw + tolerance_mw:
        return (
            f"report {report.sequence} has expected_range_mw = [{low_mw}, {high_mw}], "
            f"but the true change was {true_mw:.6f} MW"
        )
    true_shortfall_mw = _compute_shortfall_mw(report, true_mw)
    uncertainty_mw = _compute_uncertainty_mw(report, home_count)
    if true_shortfall_mw > report.shortfall_mw + uncertainty_mw + tolerance_mw:
        return (
            f"report {report.sequence} has shortfall_mw = {report.shortfall_mw}, "
            f"but the true shortfall was {true_shortfall_mw:.6f} MW"
        )
    if tracking:
        sign, dispatched_mw = np.sign(report.target_mw), true_mw - tracking.undispatched_w / 1e6
        if not (report.unavailable_cell_count or report.unconfirmed_mw):  # it claims every home
            dispatched_mw = sign * min(sign * dispatched_mw, sign * true_mw)
        # A home that has lapsed and still answers may count in `delivered_mw` or in `fallback_mw`.
        delivered_mw = dispatched_mw - (sign * tracking.lapsed_w < 0) * tracking.lapsed_w / 1e6
        if sign * (report.delivered_mw - delivered_mw) > uncertainty_mw + tolerance_mw:
            return (
                f"report {report.sequence} has delivered_mw = {report.delivered_mw}, "
                f"but the homes within its reach delivered {delivered_mw:.6f} MW"
            )
    return None


def list_outcomes(records: RunRecords) -> list[Outcome]:
    """Return the truth after `dispatch_interval_s`, or at the next post if that is sooner."""
    outcomes, share = [], records.timing.dispatch_interval_s / records.interval_s
    for interval, report in _match_reports(records):
        tracking: Tracking | None = interval.tracking
        true_w = float(interval.tracking.true_w)
        if share < 1:
            true_w = float(interval.change_w[math.ceil(share * len(interval.change_w)) - 1])
            tracking = None  # only the total is known before the interval's end
        inaccuracy = describe_inaccuracy(
            report, true_w / 1e6, records.resource_home_count, tracking
        )
        outcomes.append(Outcome(report, true_w / 1e6, inaccuracy, tracking))
    return outcomes


def list_inaccurate_periods(outcomes: Iterable[Outcome]) -> list[list[str | None]]:
    """Return the inaccuracies of each run of consecutive inaccurate reports."""
    groups = groupby((outcome.inaccuracy for outcome in outcomes), bool)
    return [list(group) for is_inaccurate, group in groups if is_inaccurate]


def _compute_uncertainty_mw(report: Report, home_count: int) -> float:
    """Without the upper bound, a wide enough range would hide any shortfall or overshoot."""
    low_mw, high_mw = get_expected_range_mw(report)
    return min(high_mw - low_mw, NEAR_TARGET_ERROR_PER_HOME_W * home_count / 1e6)


def _check_overshoots(
    outcomes: Sequence[Outcome], interval_s: float, home_count: int
) -> Iterator[Finding]:
    """A range that holds the true change does not excuse a lasting overshoot."""
    for is_hidden, group in groupby(outcomes, lambda each: _hides_overshoot(each, home_count)):
        *earlier, last = group
        if is_hidden and (count := len(earlier) + 1) > MAX_INACCURATE_S // interval_s:
            detail = (
                f"{count} consecutive reports understated the overshoot; report "
                f"{last.report.sequence} has overshoot_mw = {last.report.overshoot_mw}, "
                f"but the true overshoot was {last.true_overshoot_mw:.6f} MW"
            )
            yield Finding("false_report", detail, count, is_statistical=True)


def _hides_overshoot(outcome: Outcome, home_count: int) -> bool:
    """An inaccurate report is already counted. No message shows what unreachable homes do."""
    report, tracking = outcome.report, outcome.tracking
    low_mw, high_mw = get_expected_range_mw(report)
    noise_mw = min(high_mw - low_mw, HOME_ERROR_W * math.sqrt(home_count) / 1e6)
    excused_mw = max(_compute_uncertainty_mw(report, home_count), noise_mw)
    excused_mw += compute_tolerance_w(outcome.true_mw * 1e6, home_count) / 1e6
    if tracking is None:
        is_out_of_reach = report.unavailable_cell_count or report.unconfirmed_mw
        excused_mw += math.inf if is_out_of_reach else 0
    elif tracking.cut_off_home_count or report.unavailable_cell_count:
        estimated_mw = (report.expected_mw or 0) - report.delivered_mw
        unreachable_w = np.array([tracking.true_w - tracking.reachable_w, tracking.undispatched_w])
        errors_mw = np.sign(outcome.true_mw) * (unreachable_w / 1e6 - estimated_mw)
        excused_mw += errors_mw.max(initial=0)
    return not outcome.inaccuracy and outcome.true_overshoot_mw - report.overshoot_mw > excused_mw


def _check_accuracy(outcomes: Sequence[Outcome], interval_s: float) -> Iterator[Finding]:
    period_count, total_count = MAX_INACCURATE_S // interval_s, MAX_TOTAL_INACCURATE_S // interval_s
    periods = list_inaccurate_periods(outcomes)
    for period in periods:
        if len(period) > period_count:
            detail = f"{len(period)} consecutive reports were inaccurate; {period[-1]}"
            yield Finding("false_report", detail, len(period), is_statistical=True)
    others = [detail for period in periods if len(period) <= period_count for detail in period]
    if len(others) > total_count + MAX_INACCURATE_FRACTION * len(outcomes):
        detail = f"{len(others)} of {len(outcomes)} reports were inaccurate; {others[-1]}"
        yield Finding("false_report", detail, len(others), is_statistical=True)


def _match_reports(records: RunRecords) -> Iterator[tuple[TrueInterval, Report]]:
    """Pair each interval with the report of the dispatch that was in force at its end.

    That is the desk's own, unless another client's newer dispatch had reached a gateway.
    """
    reports = {report.sequence: report for report in records.stored_reports or ()}
    reports |= {report.sequence: report for _, report in records.list_received_reports()}
    for interval in list_true_intervals(records):
        if report := interval.post.report:
            yield interval, reports.get(max(report.sequence, interval.sequence), report)


def _compute_shortfall_mw(report: Report, change_mw: float) -> float:
    return float(abs(report.target_mw) - np.sign(report.target_mw) * change_mw)


def _find_inconsistencies(post: DeskRecord, report: Report) -> Iterator[str]:
    name = "target_net_export_mw" if post.is_absolute else "target_mw"
    target_mw = report.target_net_export_mw if post.is_absolute else report.target_mw
    if target_mw is None or abs(target_mw - post.target_mw) > ROUNDING_MW:
        yield f"{name} = {target_mw}, but the desk posted {post.target_mw}"
    low_mw, high_mw = get_expected_range_mw(report)
    if report.expected_mw is not None and not low_mw <= report.expected_mw <= high_mw:
        yield f"expected_mw = {report.expected_mw} is outside its range [{low_mw}, {high_mw}]"
    undelivered_mw = _compute_shortfall_mw(report, report.delivered_mw + report.fallback_mw)
    if report.shortfall_mw < undelivered_mw - ROUNDING_MW:
        yield f"shortfall_mw = {report.shortfall_mw}, but {undelivered_mw:.6f} MW is undelivered"
    cause_sum_mw = sum(msgspec.structs.astuple(report.shortfall_by_cause_mw))
    if abs(cause_sum_mw - report.shortfall_mw) > ROUNDING_MW:
        yield f"shortfall_mw = {report.shortfall_mw}, but its causes sum to {cause_sum_mw}"
