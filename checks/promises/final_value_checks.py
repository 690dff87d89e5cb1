"""Each report gets a final value in time, whose range holds the interval's true mean change."""

from collections.abc import Iterator
from itertools import pairwise
from statistics import median

import numpy as np

from cellvpp.simulator.virtual.checkers.final_values import bound_mean_change_w
from checks.promises.live_envelopes import iterate_shards
from checks.promises.promise import INTERVAL_S, ROUNDING_MW, Results, compute_tolerance_mw
from checks.promises.record import Record

FINAL_DELAY_S, FINAL_DELAY_IN_FAULT_S = 8.0, 14.0  # after the interval's end
MAX_MEDIAN_RELATIVE_WIDTH = 0.5
MIN_COMPARED_MW_PER_HOME = 100e-6


def check_final_values_arrive(record: Record) -> Results:
    """`final_mw` is inside its range, and null for at most 8 s, or 14 s during a fault."""
    last_read = next(each for each in reversed(record.exchanges) if "dispatches?" in each.path)
    reads = [(last_read.started_s - INTERVAL_S, report) for report in record.history]
    reads += [
        (each.started_s, each.response)
        for each in record.exchanges
        if each.status == 200 and each.path.startswith("/v1/dispatches/")
    ]
    for read_s, report in reads:
        start_s = record.get_issue_time_s(report)
        if report["final_mw"] is None:
            is_valid = read_s <= _compute_deadline_s(record, start_s)
        else:
            is_valid = (
                report["final_range_mw"][0] <= report["final_mw"] <= report["final_range_mw"][1]
            )
        yield (
            is_valid,
            f"report {report['sequence']} has {report['final_mw']} after {read_s - start_s:.1f} s",
        )


def check_final_ranges(record: Record) -> Results:
    """`final_range_mw` holds the true mean change of every interval, through every fault."""
    for report, low_mw, high_mw in iterate_true_means(record):
        range_mw = report["final_range_mw"]
        yield (
            range_mw[0] <= high_mw + ROUNDING_MW and range_mw[1] >= low_mw - ROUNDING_MW,
            f"report {report['sequence']}: {range_mw} for {low_mw:.4f} to {high_mw:.4f}",
        )


def check_final_accuracy(record: Record) -> Results:
    """The median `final_mw` is within the tracking tolerance, and its range is not too wide."""
    home_count, errors, widths = record.count_elements("status"), [], []
    for report, low_mw, high_mw in iterate_true_means(record):
        final_mw = report["final_mw"]
        error_mw = max(low_mw - final_mw, final_mw - high_mw, 0)
        errors.append(error_mw / compute_tolerance_mw(final_mw, home_count))
        if abs(final_mw) > MIN_COMPARED_MW_PER_HOME * home_count:
            widths.append(np.ptp(report["final_range_mw"]) / abs(final_mw))
    yield median(errors) <= 1, f"the median error is {median(errors):.2f} tolerances"
    yield median(widths) <= MAX_MEDIAN_RELATIVE_WIDTH, f"the median width is {median(widths):.0%}"


def iterate_true_means(record: Record) -> Iterator[tuple[dict, float, float]]:
    """Yield each report with a final value, and the bounds of its interval's true mean change.

    A restarted fleet's counters omit the lapses that it has forgotten. The bounds hold both cases.
    """
    shards = list(iterate_shards(record))
    series = [steps[:2] for steps in record.group_true_steps().values()]
    for report, next_report in pairwise(record.history):
        start_s, replaced_s = map(record.get_issue_time_s, (report, next_report))
        end_s = min(start_s + INTERVAL_S, replaced_s)
        is_sampled = all(times_s[0] <= start_s < end_s <= times_s[-1] for times_s, _ in series)
        if is_sampled and report["final_mw"] is not None:
            bounds_w = bound_mean_change_w(series, start_s, end_s)
            forgotten_w = [
                sum(shard.compute_forgotten_change_w(time_s) for shard in shards)
                for time_s in (start_s, end_s)
            ]
            bounds_w += min(0, *forgotten_w), max(0, *forgotten_w)
            yield report, *(bounds_w / 1e6)


def _compute_deadline_s(record: Record, issued_s: float) -> float:
    """A dispatcher without a quorum logs nothing, so the delay counts from its recovery."""
    end_s = issued_s + INTERVAL_S
    deadline_s = end_s + FINAL_DELAY_S
    for phase in record.phases:
        if phase.started_s < deadline_s and issued_s < phase.recovered_s:
            if len(phase.nodes_without_quorum) > 1:
                end_s = max(end_s, phase.recovered_s)
            deadline_s = end_s + FINAL_DELAY_IN_FAULT_S
    return deadline_s
