"""Finds the dispatches whose report was late, or whose shares were not applied by the cutoff."""

from typing import Final

from cellvpp.audit.records import Confirmation, IntervalSample
from cellvpp.audit.run_records import DeskRecord, RunRecords
from cellvpp.model.topology import DISPATCHER_GROUP, Shard

REPORT_DEADLINE_S: Final = 4.0


def has_timely_report(post: DeskRecord) -> bool:
    return post.report is not None and post.latency_s <= REPORT_DEADLINE_S


def find_missed_deadlines(records: RunRecords) -> set[int]:
    """Return the indices of the dispatches that missed a deadline."""
    missed = {post.index for post in records.desk if not has_timely_report(post)}
    for shard in records.topology.shards:
        missed |= _find_late_shares(records, shard)
    return missed


def _find_late_shares(records: RunRecords, shard: Shard) -> set[int]:
    applied_times_s: dict[int, float] = {}
    for time_s, confirmation in records.list_shard_records(Confirmation, shard):
        if confirmation.unaddressed_cell_count == 0:
            applied_times_s.setdefault(confirmation.sequence, time_s)
    cut_off_intervals = set()  # also those in which the resource has no home here
    for _, sample in records.list_shard_records(IntervalSample, shard):
        own = records.select_sample(sample, len(shard.homes))
        if own.tracking.cut_off_home_count == own.home_count:
            cut_off_intervals.add(sample.interval)
    late = set()
    for post, report in records.list_received_reports():
        cutoff_s = post.scheduled_s + records.timing.report_cutoff_s + records.clock_error_s
        if (
            applied_times_s.get(report.sequence, float("inf")) > cutoff_s
            and post.index not in cut_off_intervals
            and _has_live_majorities(records, shard, post.scheduled_s, cutoff_s)
        ):
            late.add(post.index)
    return late


def _has_live_majorities(records: RunRecords, shard: Shard, start_s: float, end_s: float) -> bool:
    """Return whether every group on the shard's dispatch path kept a majority for the period."""
    down_nodes = {
        outage.node
        for outage in records.outages
        if outage.start_s <= end_s and outage.end_s >= start_s
    }
    return all(
        2 * len(down_nodes.intersection(records.placement[group])) < len(records.placement[group])
        for group in (DISPATCHER_GROUP, shard.feeder_group, shard.cell_group)
    )
