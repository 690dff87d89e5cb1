"""Everything that the run-level checkers read. All times are on one true clock."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, Literal, NamedTuple, TypeVar

import msgspec

from cellvpp.audit.records import FieldRecord, IntervalSample, ResourceSample, ShardRecord, Tracking
from cellvpp.model.topology import Shard, Topology
from cellvpp.protocol.limits import OperatorLimit
from cellvpp.protocol.records import HeadroomRecord
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import Report

RecordT = TypeVar("RecordT", bound=ShardRecord)

Counter = Literal[
    "voltage",
    "overload",
    "expired_lease",
    "headroom",
    "lost_dispatch",
    "dispatch_order",
    "false_report",
    "operator_limit",
]


class Finding(msgspec.Struct, frozen=True):
    """A broken promise. It adds `count` to one counter of the summary."""

    counter: Counter
    detail: str
    count: int = 1
    is_statistical: bool = False  # about a promise that holds for 99% of intervals


class DeskRecord(msgspec.Struct, frozen=True, tag=True):
    """One dispatch as the desk saw it. Exactly one of `report` and `error` is set."""

    index: int
    scheduled_s: float
    completed_s: float
    target_mw: float
    report: Report | None = None
    error: str | None = None
    is_absolute: bool = False  # `target_mw` is a net export, and not a change from the baseline
    posted_change_mw: float | None = None  # if `target_mw` includes a block, the rest of it
    resource: str = DEFAULT_RESOURCE

    @property
    def latency_s(self) -> float:
        return self.completed_s - self.scheduled_s


class NodeOutage(msgspec.Struct, frozen=True, tag=True):
    """A period in which the scenario kept a node out of its groups. `end_s` may be infinite."""

    node: int
    start_s: float
    end_s: float
    loses_disk: bool = False


class DerateDelay(msgspec.Struct, frozen=True, tag=True):
    """The time that the cluster took to confirm a feeder's new rating."""

    feeder: int
    posted_s: float
    confirmed_s: float


class LimitPeriod(msgspec.Struct, frozen=True, tag=True):
    """An operator limit as its operator saw it. A later record of the same name replaces it."""

    limit: OperatorLimit
    met_s: float  # when the API first said so; infinite until then
    lifted_s: float  # the earliest time of the request to lift it
    is_delayed_by_fault: bool  # the scenario may have kept the cluster from sending it at once


class LoggedShare(NamedTuple):
    """The sum of a shard's cell shares in one dispatch."""

    sequence: int
    total_w: int


class ReplicaLog(NamedTuple):
    """The shares in one replica of a cell group, in log order, with its snapshot's first."""

    node: int
    group: int
    last_term_and_index: tuple[int, int]
    shares: list[LoggedShare]
    first_sequence: int = 0  # the snapshot has dropped the shares before this one
    resources: Sequence[str] = ()  # of the newest `shares`; the others are the default resource's


@dataclass(frozen=True, kw_only=True)
class RunRecords:
    """`desk`, the true power and the scores are those of `resource`. See `select_resource`."""

    topology: Topology
    timing: Timing
    node_count: int
    placement: Mapping[int, Sequence[int]]  # each group's nodes at the start
    origin_s: float  # the scheduled time of the first dispatch
    interval_s: float
    dispatch_count: int
    desk: Sequence[DeskRecord]
    stored_reports: Sequence[Report] | None  # after the run; None if they could not be read
    field: Sequence[tuple[float, FieldRecord]]
    headroom: Sequence[tuple[float, HeadroomRecord]]
    replica_logs: Sequence[ReplicaLog]
    reread_reports: Sequence[Report] = ()  # during the run, with the values added by then
    outages: Sequence[NodeOutage] = ()
    derate_delays: Sequence[DerateDelay] = ()  # a derate that is not listed counts at once
    limit_periods: Sequence[LimitPeriod] = ()
    clock_error_s: float = 0.0  # between the machines that wrote the records
    are_homes_reachable: bool = False  # by every round, so that none stays on an old lease
    resource: str = DEFAULT_RESOURCE
    other_desks: Sequence[DeskRecord] = ()  # the posts for all other resources

    @property
    def binding_timing(self) -> Timing:
        """`timing`, with the durations for which homes may act on an outdated lease."""
        extension_s = 0 if self.are_homes_reachable else self.timing.lease_extension_s
        return msgspec.structs.replace(self.timing, lease_extension_s=extension_s)

    @property
    def duration_s(self) -> float:
        """From the first dispatch to the end of the last interval."""
        return self.dispatch_count * self.interval_s

    @cached_property
    def home_count(self) -> int:
        return len(self.topology.index.ids.homes)

    @cached_property
    def resource_home_count(self) -> int:
        """The homes of `resource` at the start, by which its tolerances scale."""
        samples = [
            self.list_shard_records(IntervalSample, each)[:1] for each in self.topology.shards
        ]
        firsts = [sample for records in samples for _, sample in records]
        if not any(sample.resources for sample in firsts):
            return self.home_count
        return sum(self.select_sample(sample, 0).home_count for sample in firsts)

    def list_resources(self) -> list[str]:
        return sorted({self.resource, *(post.resource for post in self.other_desks)})

    def select_resource(self, name: str) -> "RunRecords":
        """Return the same run, with the posts and the true power of the resource `name`."""
        if name == self.resource:
            return self
        posts = [*self.desk, *self.other_desks]
        selected = replace(
            self,
            resource=name,
            desk=[post for post in posts if post.resource == name],
            other_desks=[post for post in posts if post.resource != name],
        )
        vars(selected)["_field_index"] = self._field_index  # it does not depend on the resource
        return selected

    def select_sample(self, sample: IntervalSample, shard_home_count: int) -> ResourceSample:
        """Return the part of `sample` that is the resource's, which may have no home."""
        if not sample.resources:
            net_export_w = sample.devices.net_export_w
            return ResourceSample(sample.sequence, sample.tracking, net_export_w, shard_home_count)
        return sample.resources.get(self.resource) or ResourceSample(
            0, Tracking(0, 0, 0, 0, 0), 0, 0
        )

    @cached_property
    def _field_index(self) -> dict[tuple[type, int], list[tuple[float, Any]]]:
        index = defaultdict(list)
        for time_s, record in sorted(self.field, key=lambda item: item[0]):
            index[type(record), record.shard].append((time_s, record))
        return dict(index)

    def list_shard_records(
        self, record_type: type[RecordT], shard: Shard
    ) -> list[tuple[float, RecordT]]:
        """Return one shard's field records of one type with their times, oldest first."""
        return self._field_index.get((record_type, shard.id), [])

    def list_field_records(self, record_type: type[RecordT]) -> list[RecordT]:
        """Return the field records of one type, by shard and then by time."""
        return [
            record
            for shard in self.topology.shards
            for _, record in self.list_shard_records(record_type, shard)
        ]

    def list_received_reports(self) -> list[tuple[DeskRecord, Report]]:
        """Return the dispatches that got a report, in the order in which they were posted."""
        ordered = sorted(self.desk, key=lambda post: post.index)
        return [(post, post.report) for post in ordered if post.report is not None]

    def list_replica_logs(self, shard: Shard) -> list[ReplicaLog]:
        """Return the logs of a shard's cell group, the most advanced first."""
        logs = [log for log in self.replica_logs if log.group == shard.cell_group]
        return sorted(logs, key=lambda log: log.last_term_and_index, reverse=True)
