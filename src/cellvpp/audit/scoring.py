"""Decides whether each interval was on target. `docs/audit.md` gives the definition."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Final, NamedTuple, TypeVar

import msgspec

from cellvpp.audit.deadlines import find_missed_deadlines, has_timely_report
from cellvpp.audit.records import DeviceTotals, IntervalSample, Lapses, Tracking
from cellvpp.audit.run_records import DeskRecord, RunRecords

RELATIVE_TOLERANCE: Final = 0.02
TOLERANCE_PER_HOME_W: Final = 2.0
_MAX_PROMPT_LATENCY_S: Final = 1.0  # a later report may not describe the start of its interval

SumsT = TypeVar("SumsT", Tracking, DeviceTotals)


class TrueInterval(NamedTuple):
    """The whole fleet at the end of one interval."""

    tracking: Tracking
    devices: DeviceTotals
    voltage_min_pu: float
    voltage_max_pu: float


class IntervalScore(msgspec.Struct, kw_only=True):
    """The audit's verdict on one dispatch. True values are None if a shard's sample is missing."""

    index: int
    at_s: float
    target_mw: float
    desk_latency_ms: float | None  # None without a report
    error: str | None
    missed_deadline: bool
    off_target_reasons: list[str]
    on_target: bool = False
    requested_target_met: bool = False
    true_mw: float | None = None
    feasible_mw: float | None = None
    true_shortfall_mw: float | None = None  # against the target as requested
    voltage_min_pu: float | None = None
    voltage_max_pu: float | None = None
    devices: DeviceTotals | None = None


def score_intervals(records: RunRecords) -> list[IntervalScore]:
    true_intervals = _combine_samples(records)
    missed_deadlines = find_missed_deadlines(records)
    lapse_counts = count_unforced_lapses(records)
    home_count = len(records.topology.index.ids.homes)
    metered_mw = {report.sequence: report.metered_mw for report in records.stored_reports or ()}
    scores = []
    for post in sorted(records.desk, key=lambda post: post.index):
        failures = {
            "no_timely_report": not has_timely_report(post),
            "unforced_lapse": lapse_counts[post.index] > 0,
            "missing_records": post.index not in true_intervals,
        }
        score = IntervalScore(
            index=post.index,
            at_s=round(post.index * records.interval_s, 9),
            target_mw=post.target_mw,
            desk_latency_ms=round(1000 * post.latency_s, 3) if post.report else None,
            error=post.error,
            missed_deadline=post.index in missed_deadlines,
            off_target_reasons=[reason for reason, has_failed in failures.items() if has_failed],
        )
        if post.index in true_intervals:
            end = true_intervals[post.index]
            start = true_intervals.get(post.index - 1, end)
            reading_mw = metered_mw.get(post.report.sequence) if post.report else None
            _add_true_values(score, post, start.tracking, end, reading_mw, home_count)
        score.on_target = not score.off_target_reasons
        scores.append(score)
    return scores


def count_unforced_lapses(records: RunRecords) -> Counter[int]:
    """Return the count for each interval of the run."""
    counts = Counter[int]()
    for record in records.list_field_records(Lapses):
        if 0 < record.time_s < records.duration_s:
            counts[math.floor(record.time_s / records.interval_s)] += record.unforced_count
    return counts


def _sum_fields(parts: Sequence[SumsT]) -> SumsT:
    columns = zip(*map(msgspec.structs.astuple, parts), strict=True)
    return type(parts[0])(*map(sum, columns))


def _combine_samples(records: RunRecords) -> dict[int, TrueInterval]:
    """Return the intervals that every shard sampled."""
    samples: dict[int, dict[int, IntervalSample]] = defaultdict(dict)
    for sample in records.list_field_records(IntervalSample):
        samples[sample.interval][sample.shard] = sample
    return {
        interval: TrueInterval(
            _sum_fields([sample.tracking for sample in by_shard.values()]),
            _sum_fields([sample.devices for sample in by_shard.values()]),
            min(sample.voltage_min_pu for sample in by_shard.values()),
            max(sample.voltage_max_pu for sample in by_shard.values()),
        )
        for interval, by_shard in samples.items()
        if len(by_shard) == len(records.topology.shards)
    }


def _clip_to_reachable(power_w: float, tracking: Tracking) -> float:
    return min(max(power_w, tracking.reachable_minimum_w), tracking.reachable_maximum_w)


def _compute_tolerance_w(target_w: float, home_count: int) -> float:
    return max(RELATIVE_TOLERANCE * abs(target_w), TOLERANCE_PER_HOME_W * home_count)


def _add_true_values(
    score: IntervalScore,
    post: DeskRecord,
    start: Tracking,
    interval: TrueInterval,
    metered_mw: float | None,
    home_count: int,
) -> None:
    tracking, target_w = interval.tracking, post.target_mw * 1e6
    cut_off_w = tracking.true_w - tracking.reachable_w
    feasible_w = cut_off_w + _clip_to_reachable(target_w - cut_off_w, tracking)
    tolerance_w = _compute_tolerance_w(feasible_w, home_count)
    if abs(tracking.true_w - feasible_w) > tolerance_w:
        score.off_target_reasons.append("tracking_error")
    if _compute_report_error_w(post, metered_mw, start, tracking) > tolerance_w:
        score.off_target_reasons.append("report_mismatch")
    error_w = target_w - tracking.true_w
    score.requested_target_met = abs(error_w) <= _compute_tolerance_w(target_w, home_count)
    score.true_mw = tracking.true_w / 1e6
    score.feasible_mw = round(feasible_w / 1e6, 6)
    score.true_shortfall_mw = round(abs(error_w) / 1e6, 6) if error_w * target_w > 0 else 0.0
    score.voltage_min_pu = interval.voltage_min_pu
    score.voltage_max_pu = interval.voltage_max_pu
    score.devices = interval.devices


def _compute_report_error_w(
    post: DeskRecord, metered_mw: float | None, start: Tracking, end: Tracking
) -> float:
    """Return how far the report of `post` is from the true change of the reachable homes.

    If their capacity moved the feasible target during the interval, no one value describes it. A
    prompt `delivered_mw` may then match the start instead, if `metered_mw` matches the end.
    """
    if post.report is None:
        return 0.0
    reported_w = post.report.delivered_mw * 1e6 - end.cut_off_confirmed_w
    error_w = reported_w - end.reachable_w
    is_prompt = post.latency_s <= _MAX_PROMPT_LATENCY_S
    if metered_mw is None or not is_prompt or start.cut_off_home_count != end.cut_off_home_count:
        return abs(error_w)
    needed_w = post.target_mw * 1e6 - (end.true_w - end.reachable_w)
    start_w, end_w = _clip_to_reachable(needed_w, start), _clip_to_reachable(needed_w, end)
    start_error_w = max(abs(reported_w - start_w), abs(error_w + end_w - start_w))
    # Homes count as cut off for one lease after their link returns, but are metered at once.
    meter_error_w = min(abs(metered_mw * 1e6 - true_w) for true_w in (end.reachable_w, end.true_w))
    return min(abs(error_w), max(start_error_w, meter_error_w))
