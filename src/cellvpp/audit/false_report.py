"""Checks P4: a report claims only what homes confirmed or were sent, and states its shortfall."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from typing import Final

import msgspec
import numpy as np

from cellvpp.audit.records import Confirmation
from cellvpp.audit.run_records import DeskRecord, Finding, RunRecords
from cellvpp.protocol.views import Report

ROUNDING_MW: Final = 1e-5


def check_reports(records: RunRecords) -> Iterator[Finding]:
    confirmations = defaultdict(list)
    for time_s, record in records.field:
        if isinstance(record, Confirmation):
            confirmations[record.sequence].append((time_s, record))
    for post, report in records.list_received_reports():
        timely = [
            record
            for time_s, record in confirmations[report.sequence]
            if time_s <= post.completed_s + records.clock_error_s
        ]
        confirmed = [((record.shard, record.first_home), record.confirmed_w) for record in timely]
        requested = [((record.shard, record.first_home), record.requested_w) for record in timely]
        if errors := [
            *find_false_claims(report, confirmed, requested),
            *_find_errors(post, report),
        ]:
            yield Finding("false_report", f"report {report.sequence}: {'; '.join(errors)}")


def find_false_claims(
    report: Report,
    confirmed: Sequence[tuple[Hashable, int]],
    requested: Sequence[tuple[Hashable, int]],
) -> Iterator[str]:
    """Compare `report` with each (sender, power_w) of its acknowledgements and setpoints."""
    # Before 0.3.0, `delivered_mw` was the sum of the acknowledgements.
    confirmed_mw = report.delivered_mw if report.confirmed_mw is None else report.confirmed_mw
    for name, claim_mw, source, powers_w in (
        ("confirmed_mw", confirmed_mw, "confirmed", confirmed),
        ("delivered_mw", report.delivered_mw, "confirmed or been sent", [*confirmed, *requested]),
    ):
        minimum_mw, maximum_mw = compute_sum_range_mw(powers_w)
        if not minimum_mw <= claim_mw <= maximum_mw:
            yield (
                f"{name} = {claim_mw}, but homes had {source} "
                f"{minimum_mw:.5f} to {maximum_mw:.5f} MW"
            )


def compute_sum_range_mw(sender_powers_w: Iterable[tuple[Hashable, int]]) -> tuple[float, float]:
    """Return the range of the sums that take at most one power of each sender, with rounding."""
    powers_w: dict[Hashable, list[int]] = defaultdict(lambda: [0])
    for sender, power_w in sender_powers_w:
        powers_w[sender].append(power_w)
    return (
        sum(min(choices) for choices in powers_w.values()) / 1e6 - ROUNDING_MW,
        sum(max(choices) for choices in powers_w.values()) / 1e6 + ROUNDING_MW,
    )


def _find_errors(post: DeskRecord, report: Report) -> Iterator[str]:
    if abs(report.target_mw - post.target_mw) > ROUNDING_MW:
        yield f"target_mw = {report.target_mw}, but the desk posted {post.target_mw}"
    counted_mw = report.delivered_mw + report.fallback_mw
    undelivered_mw = abs(post.target_mw) - np.sign(post.target_mw) * counted_mw
    if report.shortfall_mw < undelivered_mw - ROUNDING_MW:
        yield f"shortfall_mw = {report.shortfall_mw}, but {undelivered_mw:.6f} MW is undelivered"
    cause_sum_mw = sum(msgspec.structs.astuple(report.shortfall_by_cause_mw))
    if abs(cause_sum_mw - report.shortfall_mw) > ROUNDING_MW:
        yield f"shortfall_mw = {report.shortfall_mw}, but its causes sum to {cause_sum_mw}"
