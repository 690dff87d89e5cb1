"""Decides whether each interval was on target. `docs/audit.md` gives the definition."""

import msgspec

from cellvpp.audit.deadlines import find_missed_deadlines, has_timely_report
from cellvpp.audit.records import DeviceTotals, Lapses
from cellvpp.audit.run_records import RunRecords
from cellvpp.audit.true_power import TrueInterval, compute_tolerance_w, list_true_intervals


class IntervalScore(msgspec.Struct, kw_only=True):
    """The audit's verdict on one dispatch. True values are None if a shard's sample is missing."""

    index: int
    at_s: float
    target_mw: float  # for an absolute target, its distance from the true baseline; 0 if unknown
    target_net_export_mw: float | None = None
    desk_latency_ms: float | None  # None without a report
    error: str | None
    missed_deadline: bool
    off_target_reasons: list[str]
    on_target: bool = False
    requested_target_met: bool = False
    feasible_target_met: bool = False
    true_mw: float | None = None
    true_mean_mw: float | None = None
    true_net_export_mw: float | None = None
    feasible_mw: float | None = None
    true_shortfall_mw: float | None = None  # against the target as requested
    voltage_min_pu: float | None = None
    voltage_max_pu: float | None = None
    devices: DeviceTotals | None = None


def score_intervals(records: RunRecords) -> list[IntervalScore]:
    true_intervals = {interval.post.index: interval for interval in list_true_intervals(records)}
    missed_deadlines = find_missed_deadlines(records)
    scores = []
    for post in sorted(records.desk, key=lambda post: post.index):
        score = IntervalScore(
            index=post.index,
            at_s=round(post.index * records.interval_s, 9),
            target_mw=0.0 if post.is_absolute else post.target_mw,
            target_net_export_mw=post.target_mw if post.is_absolute else None,
            desk_latency_ms=round(1000 * post.latency_s, 3) if post.report else None,
            error=post.error,
            missed_deadline=post.index in missed_deadlines,
            off_target_reasons=[] if has_timely_report(post) else ["no_timely_report"],
        )
        if post.index in true_intervals:
            _add_true_values(score, true_intervals[post.index], records.resource_home_count)
        else:
            score.off_target_reasons.append("missing_records")
        score.on_target = not score.off_target_reasons
        scores.append(score)
    return scores


def count_unforced_lapses(records: RunRecords) -> int:
    lapses = records.list_field_records(Lapses)
    return sum(record.unforced_count for record in lapses if 0 < record.time_s < records.duration_s)


def compute_feasible_w(interval: TrueInterval) -> float:
    """Clip the target to what reachable homes can add to the true change of the others."""
    tracking = interval.tracking
    cut_off_w = tracking.true_w - tracking.reachable_w
    minimum_w = cut_off_w + tracking.reachable_minimum_w
    maximum_w = cut_off_w + tracking.reachable_maximum_w
    missing_w = _compute_missing_block_power_w(interval, minimum_w, maximum_w)
    return min(max(interval.target_w, minimum_w + min(missing_w, 0)), maximum_w + max(missing_w, 0))


def _compute_missing_block_power_w(interval: TrueInterval, minimum_w: int, maximum_w: int) -> float:
    """Return what polled homes can add to their true change, and must for the block alone.

    `minimum_w` and `maximum_w` are the plant's range with that true change.
    """
    post, tracking = interval.post, interval.tracking
    if post.posted_change_mw is None:
        return 0
    low_w, high_w = tracking.polled_change_minimum_w, tracking.polled_change_maximum_w
    if post.is_absolute:
        low_w, high_w = tracking.polled_net_export_minimum_w, tracking.polled_net_export_maximum_w
    block_w = interval.target_w - post.posted_change_mw * 1e6
    excess_w = block_w - min(max(block_w, minimum_w), maximum_w)
    return min(max(excess_w, min(low_w - tracking.polled_w, 0)), max(high_w - tracking.polled_w, 0))


def _add_true_values(score: IntervalScore, interval: TrueInterval, home_count: int) -> None:
    true_w, target_w = interval.tracking.true_w, interval.target_w
    feasible_w, error_w = compute_feasible_w(interval), target_w - true_w
    score.requested_target_met = abs(error_w) <= compute_tolerance_w(target_w, home_count)
    score.feasible_target_met = abs(feasible_w - true_w) <= compute_tolerance_w(
        feasible_w, home_count
    )
    if not score.requested_target_met:
        score.off_target_reasons.append("tracking_error")
    if interval.post.is_absolute:
        score.target_mw = round(target_w / 1e6, 6)
    score.true_mw = true_w / 1e6
    score.true_mean_mw = round(float(interval.change_w.mean()) / 1e6, 6)
    score.true_net_export_mw = interval.end_net_export_w / 1e6
    score.feasible_mw = round(feasible_w / 1e6, 6)
    score.true_shortfall_mw = round(abs(error_w) / 1e6, 6) if error_w * target_w > 0 else 0.0
    score.voltage_min_pu = interval.voltage_min_pu
    score.voltage_max_pu = interval.voltage_max_pu
    score.devices = interval.devices
