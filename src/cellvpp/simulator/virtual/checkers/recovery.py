"""Liveness: once every fault is repaired, the cluster must track its target again by itself."""

from collections.abc import Iterator, Sequence
from typing import Final

from cellvpp.audit.run_records import DeskRecord
from cellvpp.audit.scoring import IntervalScore
from cellvpp.control.views import Status

FINAL_INTERVAL_COUNT: Final = 3


def find_recovery_failures(
    posts: Sequence[DeskRecord], scores: Sequence[IntervalScore], status: Status
) -> Iterator[str]:
    """Require full reports in all the final intervals, and tracking in at least one.

    On a grid of a few dozen homes, one appliance can move an interval off target.
    """
    for post in sorted(posts, key=lambda post: post.index)[-FINAL_INTERVAL_COUNT:]:
        if post.report is None:
            yield f"post {post.index} has no report: {post.error}"
        elif post.report.unavailable_cell_count or post.report.unconfirmed_mw:
            yield f"post {post.index} did not reach every home: {post.report}"
    if not any(score.on_target for score in scores[-FINAL_INTERVAL_COUNT:]):
        yield f"none of the last {FINAL_INTERVAL_COUNT} intervals is on target: {scores[-1]}"
    for group in status.groups:
        if group.state != "healthy":
            yield f"group {group.id} is still {group.state}: {group.detail}"
