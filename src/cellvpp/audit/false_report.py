"""Checks P4: a report claims only power that homes confirmed, and states all of its shortfall."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Final

import msgspec
import numpy as np

from cellvpp.audit.records import Confirmation
from cellvpp.audit.run_records import DeskRecord, Finding, RunRecords
from cellvpp.control.views import Report

ROUNDING_MW: Final = 1e-5


def check_reports(records: RunRecords) -> Iterator[Finding]:
    confirmations = defaultdict(list)
    for time_s, record in records.field:
        if isinstance(record, Confirmation):
            confirmations[record.sequence].append((time_s, record))
    for post, report in records.list_received_reports():
        confirmed = (
            (record.shard, record.confirmed_w)
            for time_s, record in confirmations[report.sequence]
            if time_s <= post.completed_s + records.clock_error_s
        )
        if errors := list(_find_errors(post, report, compute_sum_range_mw(confirmed))):
            yield Finding("false_report", f"report {report.sequence}: {'; '.join(errors)}")


def compute_sum_range_mw(shard_powers_w: Iterable[tuple[int, int]]) -> tuple[float, float]:
    """Return the range of the sums that take at most one power of each shard, with rounding."""
    powers_w: dict[int, list[int]] = defaultdict(lambda: [0])
    for shard, power_w in shard_powers_w:
        powers_w[shard].append(power_w)
    return (
        sum(min(choices) for choices in powers_w.values()) / 1e6 - ROUNDING_MW,
        sum(max(choices) for choices in powers_w.values()) / 1e6 + ROUNDING_MW,
    )


def _find_errors(
    post: DeskRecord, report: Report, confirmed_range_mw: tuple[float, float]
) -> Iterator[str]:
    minimum_mw, maximum_mw = confirmed_range_mw
    if not minimum_mw <= report.delivered_mw <= maximum_mw:
        yield (
            f"delivered_mw = {report.delivered_mw}, but homes had confirmed "
            f"{minimum_mw:.4f} to {maximum_mw:.4f} MW"
        )
    if abs(report.target_mw - post.target_mw) > ROUNDING_MW:
        yield f"target_mw = {report.target_mw}, but the desk posted {post.target_mw}"
    undelivered_mw = abs(post.target_mw) - np.sign(post.target_mw) * report.delivered_mw
    if report.shortfall_mw < undelivered_mw - ROUNDING_MW:
        yield f"shortfall_mw = {report.shortfall_mw}, but {undelivered_mw:.6f} MW is undelivered"
    cause_sum_mw = sum(msgspec.structs.astuple(report.shortfall_by_cause_mw))
    if abs(cause_sum_mw - report.shortfall_mw) > ROUNDING_MW:
        yield f"shortfall_mw = {report.shortfall_mw}, but its causes sum to {cause_sum_mw}"
