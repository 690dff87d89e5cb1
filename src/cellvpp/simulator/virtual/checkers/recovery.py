"""Liveness: once every fault is repaired, the cluster must track its target again by itself."""

from collections.abc import Container, Iterator, Sequence
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array
from cellvpp.audit.deadlines import has_timely_report
from cellvpp.audit.false_report import describe_inaccuracy
from cellvpp.audit.records import Lapses
from cellvpp.audit.run_records import DeskRecord, RunRecords
from cellvpp.audit.scoring import IntervalScore
from cellvpp.control.cell.head import CellHead
from cellvpp.protocol.gateway_frames import LAPSED
from cellvpp.protocol.views import Status
from cellvpp.simulator.virtual.cluster import VirtualCluster

FINAL_PERIOD_S: Final = 12.0


class PendingLeaseMonitor:
    """Finds the posts at which every home without an offer is waiting for its next poll.

    A lapsed polled home needs one poll to request a lease and another to fetch it, and a new head
    may not hear from it for one poll interval. Until then `unconfirmed_mw` includes its fallback.
    Add `record_post` to the observers of the desk.
    """

    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        desk = cluster.scenario.desk  # whose last target starts with the repair
        self._repair_index = desk.targets[-1].at_s / desk.interval_s
        # When each home was last seen without a lapse, or during the faults.
        self._excused_s: dict[CellHead, Float64Array] = {}
        self.post_indices: set[int] = set()
        self._first_seen_s: dict[CellHead, float] = {}

    def record_post(self, post: DeskRecord) -> None:
        is_pending: list[bool] = []
        for shard in self._cluster.topology.shards:
            for head in self._cluster.list_heads(shard.cell_group):
                if isinstance(head, CellHead):
                    is_waiting = self._find_waiting_homes(head, post.index <= self._repair_index)
                    is_pending += is_waiting[~head.envelopes.offering.is_offering].tolist()
        if is_pending and all(is_pending):
            self.post_indices.add(post.index)

    def _find_waiting_homes(self, head: CellHead, has_faults: bool) -> BoolArray:
        now_s, timing = self._cluster.loop.now_s, head.context.timing
        poll_interval_s = timing.polled.renewal_s if timing.polled else 0
        is_new_head = now_s - self._first_seen_s.setdefault(head, now_s) < poll_interval_s
        is_lapsed = head.telemetry.status == LAPSED
        excused_s = self._excused_s.setdefault(head, np.full(len(is_lapsed), now_s))
        excused_s[~is_lapsed | has_faults] = now_s
        timeout_s = 2 * (poll_interval_s + timing.renewal_s)
        is_waiting: BoolArray = (is_lapsed & (now_s - excused_s <= timeout_s)) | is_new_head
        return is_waiting & head.model.register.is_polled


def find_recovery_failures(
    records: RunRecords,
    scores: Sequence[IntervalScore],
    status: Status,
    pending_lease_posts: Container[int] = (),
) -> Iterator[str]:
    """Require full reports throughout the final period, and tracking in one of its intervals.

    On a grid of a few dozen homes, one appliance can move an interval off target.
    """
    interval_count = round(FINAL_PERIOD_S / records.interval_s)
    posts = sorted(records.desk, key=lambda post: post.index)[-interval_count:]
    for post in posts:
        if post.report is None:
            yield f"post {post.index} has no report: {post.error}"
        elif post.report.unavailable_cell_count or (
            post.report.unconfirmed_mw and post.index not in pending_lease_posts
        ):
            yield f"post {post.index} did not reach every home: {post.report}"
    if not any(_is_tracking(records, post, scores[post.index]) for post in posts):
        yield f"none of the last {interval_count} intervals is on target: {scores[-1]}"
    for group in status.groups:
        if group.state != "healthy":
            yield f"group {group.id} is still {group.state}: {group.detail}"
    for record in {record.first_feeder: record for _, record in records.headroom}.values():
        if record.rating_factor.min() < 1:
            yield f"every derate was lifted, but rating_factor is {record.rating_factor}"


def _is_tracking(records: RunRecords, post: DeskRecord, score: IntervalScore) -> bool:
    """Require the feasible power, a timely and accurate report, and no unforced lapse."""
    return (
        score.feasible_target_met
        and post.report is not None
        and has_timely_report(post)
        and not describe_inaccuracy(post.report, score.true_mw or 0.0, records.home_count)
        and not any(
            lapses.unforced_count and lapses.time_s // records.interval_s == post.index
            for lapses in records.list_field_records(Lapses)
        )
    )
