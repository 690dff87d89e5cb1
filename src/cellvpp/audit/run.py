"""Runs every run-level checker. This is a pure function of the records, real or virtual."""

from collections.abc import Mapping
from types import MappingProxyType
from typing import NamedTuple, get_args

from cellvpp.audit.completeness import find_missing_records
from cellvpp.audit.dispatch_order import find_order_violations
from cellvpp.audit.false_report import find_false_reports
from cellvpp.audit.headroom import find_headroom_violations
from cellvpp.audit.lost_dispatch import find_lost_dispatches
from cellvpp.audit.operator_limits import find_limit_breaches
from cellvpp.audit.records import Violation
from cellvpp.audit.run_records import Counter, Finding, RunRecords
from cellvpp.audit.scoring import IntervalScore, count_unforced_lapses, score_intervals


class AuditResult(NamedTuple):
    scores: list[IntervalScore]
    findings: list[Finding]
    missing_records: list[str]
    unforced_lapse_count: int
    other_scores: Mapping[str, list[IntervalScore]] = MappingProxyType({})  # by other resource

    def count_violations(self) -> dict[str, int]:
        counts = dict.fromkeys(get_args(Counter), 0)
        for finding in self.findings:
            counts[finding.counter] += finding.count
        return counts


def audit_run(records: RunRecords) -> AuditResult:
    violations = sorted(records.list_field_records(Violation), key=lambda record: record.time_s)
    findings = [
        Finding(violation.kind, f"at {violation.time_s:.2f} s, {violation.detail}", violation.count)
        for violation in violations
    ]
    for check in (
        find_headroom_violations,
        find_lost_dispatches,
        find_order_violations,
    ):
        findings += check(records)
    resources = [records.select_resource(name) for name in records.list_resources()]
    for own in resources:
        findings += find_false_reports(own)
    findings += find_limit_breaches(records)
    return AuditResult(
        score_intervals(records),
        findings,
        find_missing_records(records),
        count_unforced_lapses(records),
        {own.resource: score_intervals(own) for own in resources if own is not records},
    )
