"""P4: reports against the simulator's true power at the end of their interval."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby, pairwise
from statistics import median

import numpy as np

from checks.promises.live_envelopes import iterate_shards
from checks.promises.promise import INTERVAL_S, Results, compute_tolerance_mw
from checks.promises.record import Record

# The documented thresholds above which inaccurate reports are false.
MAX_CONSECUTIVE_COUNT = 4
MAX_TOTAL_COUNT = 7  # in addition to `MAX_INACCURATE_FRACTION`
MAX_INACCURATE_FRACTION = 0.05
MAX_EXCUSED_MW_PER_HOME = 13.3e-6  # of a range's width
MAX_MEDIAN_ERROR = 0.1
MIN_COMPARED_MW_PER_HOME = 40e-6


def check_reports_match_true_power(record: Record) -> Results:
    """P4: true power is not persistently outside `expected_range_mw`."""
    home_count, results = record.count_elements("status"), []
    for report, true_mw in iterate_true_changes(record):
        lowest_mw, highest_mw = report["expected_range_mw"]
        tolerance_mw = compute_tolerance_mw(report["target_mw"], home_count)
        is_accurate = lowest_mw - tolerance_mw <= true_mw <= highest_mw + tolerance_mw
        results.append((is_accurate, report["sequence"]))
    return _check_persistence(results)


def check_net_export_ranges(record: Record) -> Results:
    """P4: the true net export is not persistently outside `net_export_range_mw`."""
    home_count, steps_by_shard, results = (
        record.count_elements("status"),
        record.group_true_steps(),
        [],
    )
    next_reports = {report["sequence"]: following for report, following in pairwise(record.history)}
    for report, _ in iterate_true_changes(record):
        if report["target_net_export_mw"] is not None:
            issued_s, replaced_s = map(
                record.get_issue_time_s, (report, next_reports[report["sequence"]])
            )
            end_s = min(issued_s + INTERVAL_S, replaced_s)
            true_mw = sum(
                steps[2, steps[0].searchsorted(end_s, "right") - 1] / 1e6
                for steps in steps_by_shard.values()
            )
            lowest_mw, highest_mw = report["net_export_range_mw"]
            tolerance_mw = compute_tolerance_mw(0, home_count)
            is_accurate = lowest_mw - tolerance_mw <= true_mw <= highest_mw + tolerance_mw
            results.append((is_accurate, report["sequence"]))
    return _check_persistence(results)


def check_true_shortfall(record: Record) -> Results:
    """P4: `shortfall_mw` does not persistently understate the true shortfall."""
    home_count, results = record.count_elements("status"), []
    for report, true_mw in iterate_true_changes(record):
        (lowest_mw, highest_mw), target_mw = report["expected_range_mw"], report["target_mw"]
        tolerance_mw = compute_tolerance_mw(true_mw, home_count)
        tolerance_mw += min(highest_mw - lowest_mw, MAX_EXCUSED_MW_PER_HOME * home_count)
        understated_mw = np.sign(target_mw) * (target_mw - true_mw) - report["shortfall_mw"]
        results.append((understated_mw <= tolerance_mw, report["sequence"]))
    return _check_persistence(results)


def check_true_overshoot(record: Record) -> Results:
    """P4: with every cell available, `overshoot_mw` does not persistently understate the truth."""
    home_count, results = record.count_elements("status"), []
    for report, true_mw in iterate_true_changes(record):
        (lowest_mw, highest_mw), target_mw = report["expected_range_mw"], report["target_mw"]
        tolerance_mw = compute_tolerance_mw(true_mw, home_count)
        tolerance_mw += min(highest_mw - lowest_mw, MAX_EXCUSED_MW_PER_HOME * home_count)
        understated_mw = (
            np.sign(target_mw or true_mw) * (true_mw - target_mw) - report["overshoot_mw"]
        )
        is_accurate = understated_mw <= tolerance_mw or report["unavailable_cell_count"] > 0
        results.append((is_accurate, report["sequence"]))
    return _check_persistence(results)


def check_delivered_direction(record: Record) -> Results:
    """P4: `delivered_mw` does not oppose a target that both expected and true power follow."""
    tolerance_mw = MAX_EXCUSED_MW_PER_HOME * record.count_elements("status")
    for report, true_mw in iterate_true_changes(record):
        sign, delivered_mw = np.sign(report["target_mw"]), report["delivered_mw"]
        changes_mw = np.array([report["expected_mw"], true_mw]) - report["fallback_mw"]
        if (sign * changes_mw > tolerance_mw).all() and not report["unavailable_cell_count"]:
            yield (
                sign * delivered_mw >= -tolerance_mw,
                f"report {report['sequence']}: {delivered_mw:.2f} MW, for a true {true_mw:.2f} MW",
            )


def _check_persistence(results: list[tuple[bool, int]]) -> Results:
    """`results` has whether each report is accurate, and its sequence."""
    for is_accurate, group in groupby(results, key=lambda result: result[0]):
        sequences = [sequence for _, sequence in group]
        yield is_accurate or len(sequences) <= MAX_CONSECUTIVE_COUNT, f"consecutive: {sequences}"
    sequences = [sequence for is_accurate, sequence in results if not is_accurate]
    yield (
        len(sequences) <= MAX_INACCURATE_FRACTION * len(results) + MAX_TOTAL_COUNT,
        f"{len(sequences)} of {len(results)} reports are inaccurate: {sequences}",
    )


def check_expected_power(record: Record) -> Results:
    """P4: however wide the ranges, `expected_mw` has a median error within 10% of true power."""
    least_mw = MIN_COMPARED_MW_PER_HOME * record.count_elements("status")
    for sign, name in ((1, "upward"), (-1, "downward")):
        errors = [
            abs(true_mw / report["expected_mw"] - 1)
            for report, true_mw in iterate_true_changes(record)
            if sign * report["expected_mw"] > least_mw
        ]
        if len(errors) > MAX_TOTAL_COUNT:
            error = median(errors)
            yield error <= MAX_MEDIAN_ERROR, f"{error:.1%} over {len(errors)} {name} reports"


def iterate_true_changes(record: Record) -> Iterator[tuple[dict, float]]:
    """Yield each timely report whose target lasted an interval, and the true change at its end."""
    shards = list(iterate_shards(record))
    steps_by_shard = defaultdict(list)
    for sample in record.true_samples:
        if sample.change_w is not None:
            steps_by_shard[sample.shard].append(sample)
    answer_times = record.get_answer_times()
    for report, next_report in pairwise(record.history):
        issued_s, replaced_s = map(record.get_issue_time_s, (report, next_report))
        end_s = min(issued_s + INTERVAL_S, replaced_s)
        samples = [
            steps[bisect_right(steps, end_s, key=lambda step: step.time_s) - 1]
            for steps in steps_by_shard.values()
        ]
        earliest_s = max(answer_times.get(report["sequence"], end_s), issued_s + 0.75 * INTERVAL_S)
        if all(earliest_s < sample.time_s <= end_s for sample in samples):
            change_w = sum(sample.change_w for sample in samples)
            change_w += sum(shard.compute_forgotten_change_w(end_s) for shard in shards)
            yield report, change_w / 1e6
