"""Finds absent records. A checker cannot fail on what it never saw, so these fail the run."""

from collections.abc import Iterator

from cellvpp.audit.records import CellSummary, FeederRatings, HeldEnvelopes, IntervalSample
from cellvpp.audit.run_records import RunRecords
from cellvpp.model.topology import Shard


def find_missing_records(records: RunRecords) -> list[str]:
    """Return one sentence for each kind of record that is incomplete."""
    missing = []
    for own in map(records.select_resource, records.list_resources()):
        post_indices, count = sorted(post.index for post in own.desk), records.dispatch_count
        if post_indices != list(range(count)):
            desk = f"the desk of resource {own.resource}" if records.other_desks else "the desk"
            missing.append(f"{desk} recorded {len(post_indices)} dispatches instead of {count}")
    if records.stored_reports is None:
        missing.append("the stored reports were not read back from the cluster after the run")
    published_feeders = {record.first_feeder for _, record in records.headroom}
    shards_by_kind: dict[str, list[int]] = {}
    for shard in records.topology.shards:
        for kind in _list_missing_kinds(records, shard, published_feeders):
            shards_by_kind.setdefault(kind, []).append(shard.id)
    return missing + [
        f"{kind} are missing for {len(shards)} of {len(records.topology.shards)} shards, "
        f"starting with shard {shards[0]}"
        for kind, shards in shards_by_kind.items()
    ]


def _list_missing_kinds(
    records: RunRecords, shard: Shard, published_feeders: set[int]
) -> Iterator[str]:
    for record_type in (FeederRatings, HeldEnvelopes, CellSummary):
        if not records.list_shard_records(record_type, shard):
            yield f"{record_type.__name__} records"
    intervals = {sample.interval for _, sample in records.list_shard_records(IntervalSample, shard)}
    if not intervals.issuperset(range(records.dispatch_count)):
        yield "IntervalSample records"
    if shard.feeders[0] not in published_feeders:
        yield "published headroom records"
    if 2 * len(records.list_replica_logs(shard)) <= len(records.placement[shard.cell_group]):
        yield "the logs of a majority of replicas"
