"""Checks the durability half of P3: what was accepted, applied or reported is still stored."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator

from msgspec.structs import replace

from cellvpp.audit.false_report import ROUNDING_MW
from cellvpp.audit.records import Confirmation
from cellvpp.audit.run_records import Finding, RunRecords
from cellvpp.model.topology import Shard
from cellvpp.protocol.views import METERED_FIELDS, Report


def find_lost_dispatches(records: RunRecords) -> Iterator[Finding]:
    details: list[str] = []
    for own in map(records.select_resource, records.list_resources()):
        details += [*_find_lost_reports(own), *_find_unlogged_power(own)]
    details += _find_changed_values(records)
    for shard in records.topology.shards:
        details += _find_lost_shares(records, shard)
    return (Finding("lost_dispatch", detail) for detail in details)


def remove_metering(report: Report) -> Report:
    return replace(report, **dict.fromkeys(METERED_FIELDS))


def compute_sum_range_mw(sender_powers_w: Iterable[tuple[Hashable, int]]) -> tuple[float, float]:
    """Return the range of the sums that take at most one power of each sender, with rounding."""
    powers_w: dict[Hashable, list[int]] = defaultdict(lambda: [0])
    for sender, power_w in sender_powers_w:
        powers_w[sender].append(power_w)
    return (
        sum(min(choices) for choices in powers_w.values()) / 1e6 - ROUNDING_MW,
        sum(max(choices) for choices in powers_w.values()) / 1e6 + ROUNDING_MW,
    )


def _find_lost_reports(records: RunRecords) -> Iterator[str]:
    if records.stored_reports is None:
        return  # `find_missing_records` fails the run
    stored = {report.sequence: remove_metering(report) for report in records.stored_reports}
    for _, report in records.list_received_reports():
        if report.sequence not in stored:
            yield f"report {report.sequence} reached the desk, but the cluster no longer has it"
        elif stored[report.sequence] != remove_metering(report):
            yield f"stored report {report.sequence} differs from the one that the desk received"


def _find_changed_values(records: RunRecords) -> Iterator[str]:
    """Metered power and the final value are each added once, so every read of one must agree."""
    stored = {report.sequence: report for report in records.stored_reports or ()}
    received = (post.report for post in (*records.desk, *records.other_desks) if post.report)
    changes = {
        report.sequence: f"{name} of report {report.sequence} changed from {value} to {last}"
        for report in (*received, *records.reread_reports)
        if report.sequence in stored
        for name in METERED_FIELDS
        if (value := getattr(report, name))
        not in (None, last := getattr(stored[report.sequence], name))
    }
    yield from changes.values()


def _find_unlogged_power(records: RunRecords) -> Iterator[str]:
    logged = defaultdict(list)
    first_sequence = 0
    for shard in records.topology.shards:
        for log in records.list_replica_logs(shard)[:1]:
            first_sequence = max(first_sequence, log.first_sequence)
            for share in log.shares:
                logged[share.sequence].append((shard.id, share.total_w))
    for _, report in records.list_received_reports():
        minimum_mw, maximum_mw = compute_sum_range_mw(logged[report.sequence])
        if report.sequence >= first_sequence and not minimum_mw <= report.accepted_mw <= maximum_mw:
            yield (
                f"report {report.sequence} has accepted_mw = {report.accepted_mw}, but the logs "
                f"hold {minimum_mw:.4f} to {maximum_mw:.4f} MW"
            )


def _find_lost_shares(records: RunRecords, shard: Shard) -> Iterator[str]:
    """A share that reached homes must be on a majority of the disks, less those that were lost."""
    logs = records.list_replica_logs(shard)
    if not logs:
        return  # `find_missing_records` fails the run
    members = records.placement[shard.cell_group]
    lost_disks = {outage.node for outage in records.outages if outage.loses_disk}
    required_count = len(members) // 2 + 1 - len(lost_disks.intersection(members))
    logged = [{share.sequence for share in log.shares} for log in logs]
    copy_counts = Counter(sequence for sequences in logged for sequence in sequences)
    first_sequence = max(log.first_sequence for log in logs)
    applied = {record.sequence for _, record in records.list_shard_records(Confirmation, shard)}
    for sequence in sorted(applied):
        if sequence < first_sequence:
            continue
        subject = f"homes of shard {shard.id} applied dispatch {sequence}"
        if sequence not in logged[0]:
            yield f"{subject}, but the most advanced log, on node {logs[0].node}, lacks it"
        elif copy_counts[sequence] < required_count:
            yield f"{subject}, but only {copy_counts[sequence]} of {len(members)} logs have it"
