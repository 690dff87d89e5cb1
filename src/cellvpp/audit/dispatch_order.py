"""Checks the order half of P3 at the desk and in every replica's log.

`cellvpp.audit.leases` checks the order in which each home applies setpoints.
"""

from collections.abc import Iterator
from itertools import pairwise

from cellvpp.audit.run_records import Finding, RunRecords


def find_order_violations(records: RunRecords) -> Iterator[Finding]:
    details = [
        *_find_desk_inversions(records),
        *_find_log_inversions(records),
    ]
    return (Finding("dispatch_order", detail) for detail in details)


def _find_desk_inversions(records: RunRecords) -> Iterator[str]:
    for (_, previous), (post, report) in pairwise(records.list_received_reports()):
        if report.sequence <= previous.sequence:
            yield f"post {post.index} got sequence {report.sequence} after {previous.sequence}"


def _find_log_inversions(records: RunRecords) -> Iterator[str]:
    for log in records.replica_logs:
        location = f"the log of group {log.group} on node {log.node}"
        for previous, share in pairwise(log.shares):
            if share.sequence <= previous.sequence:
                yield f"{location} has dispatch {share.sequence} after {previous.sequence}"
