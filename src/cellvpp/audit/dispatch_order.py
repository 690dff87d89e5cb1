"""Checks the order half of P3 at the desk and in every replica's log.

`cellvpp.audit.leases` checks the order in which each home applies setpoints.
"""

from collections.abc import Iterator
from itertools import pairwise

from cellvpp.audit.run_records import Finding, RunRecords
from cellvpp.protocol.schedule import DEFAULT_RESOURCE


def find_order_violations(records: RunRecords) -> Iterator[Finding]:
    details = list(_find_log_inversions(records))
    for resource in records.list_resources():
        details += _find_desk_inversions(records.select_resource(resource))
    return (Finding("dispatch_order", detail) for detail in details)


def _find_desk_inversions(records: RunRecords) -> Iterator[str]:
    for (_, previous), (post, report) in pairwise(records.list_received_reports()):
        if report.sequence <= previous.sequence:
            yield f"post {post.index} got sequence {report.sequence} after {previous.sequence}"


def _find_log_inversions(records: RunRecords) -> Iterator[str]:
    for log in records.replica_logs:
        location = f"the log of group {log.group} on node {log.node}"
        resources = [DEFAULT_RESOURCE] * (len(log.shares) - len(log.resources)) + [*log.resources]
        sequences: dict[str, int] = {}  # by resource, the newest
        for share, resource in zip(log.shares, resources, strict=False):
            if share.sequence <= sequences.get(resource, -1):
                yield f"{location} has dispatch {share.sequence} after {sequences[resource]}"
            sequences[resource] = share.sequence
