"""The replicated state of the dispatcher: its resources, commands and model."""

from collections.abc import Sequence
from typing import Final

from msgspec.structs import replace

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.consensus.blobs import Part, read_part
from cellvpp.control.dispatcher.operator_log import OperatorLog
from cellvpp.control.dispatcher.report_archive import ReportArchive
from cellvpp.control.dispatcher.resource_state import ResourceState
from cellvpp.control.model_change.state import (
    apply_model_entry,
    find_old_positions,
    remap_array,
)
from cellvpp.numerics.arrays import Int64Array
from cellvpp.protocol.entries import (
    ActivateModel,
    ChildEvidence,
    DispatcherEntry,
    DispatcherSnapshot,
    Drains,
    EpochStart,
    Finalised,
    LimitTable,
    LimitTimers,
    LoggedOperation,
    MembershipChange,
    Metered,
    ModelChange,
    ModelEntry,
    ModelState,
    Plan,
    Reported,
    ResourceChange,
    ResourceSnapshot,
    Schedule,
    Settled,
)
from cellvpp.protocol.resources import MAX_RESOURCE_COUNT
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.protocol.views import Report

_RECENT_REPORT_COUNT: Final = 10 * MAX_RESOURCE_COUNT  # which may still get their final values
_ENTRY_DECODER: Final = create_decoder(DispatcherEntry)
_SNAPSHOT_DECODER: Final = create_decoder(DispatcherSnapshot)


class DispatcherState:
    """What every replica of the dispatcher holds."""

    def __init__(self) -> None:
        self.model = ModelState()
        self.change: ModelChange | None = None  # the newest
        self.change_ids: dict[str, int] = {}  # by request id, for all changes
        self.limit_table = LimitTable()
        self.limit_timers: LimitTimers | None = None
        self.last_sequence = 0
        self.last_epoch = 0
        self.resources = {DEFAULT_RESOURCE: ResourceState()}  # by name; also deleted ones
        self._recent_resources: dict[int, str] = {}  # by sequence; it only shortens searches
        self.resource_changes: dict[str, ResourceChange] = {}  # the newest of each, oldest first
        self.schedules: dict[str, Schedule] = {}  # by resource
        self.feeders: ChildEvidence | None = None
        self.baselines_w: Int64Array | None = None  # of 0.5.0 or earlier; `feeders` replaces it
        self.operator_log = OperatorLog()
        self.drains = Drains()

    @property
    def archive(self) -> ReportArchive:
        """That of the default resource."""
        return self.resources[DEFAULT_RESOURCE].archive

    @property
    def reported_sequence(self) -> int:
        """The sequence up to which every dispatch has its report."""
        plans = (each.open_plan for each in self.resources.values())
        return min((plan.sequence - 1 for plan in plans if plan), default=self.last_sequence)

    def apply(self, data: bytes) -> None:
        match _ENTRY_DECODER.decode(data):
            case EpochStart(epoch, last_sequence):
                self.last_epoch, self.last_sequence = epoch, last_sequence
            case Plan() as plan:
                self.last_sequence = plan.sequence
                self.resources[plan.resource].open_dispatch(plan)
            case Reported(report, baselines_w=baselines_w):
                self.resources[report.resource].close_dispatch(report)
                self._remember_resource(report)
                self.baselines_w = self.baselines_w if baselines_w is None else baselines_w
            case ChildEvidence() as feeders:
                self.feeders, self.baselines_w = feeders, None
            case Metered() | Finalised() | Settled() | MembershipChange() as metered:
                self._add_metered(metered)
            case (
                LoggedOperation()
                | Drains()
                | LimitTable()
                | LimitTimers()
                | Schedule()
                | ResourceChange() as command
            ):
                self._apply_command(command)
            case ModelChange() as change:
                self.change, self.change_ids[change.request_id] = change, change.id
            case entry if isinstance(entry, ModelEntry):
                self.model = apply_model_entry(self.model, entry)
                if isinstance(entry, ActivateModel):
                    self._remap_arrays(entry)
                    self._record_moved_homes(entry)

    def find_resource(self, sequence: int) -> ResourceState | None:
        """Return the resource that has the report `sequence`."""
        recent = self.resources.get(self._recent_resources.get(sequence, ""))
        candidates = [recent] if recent else self.resources.values()
        return next((each for each in candidates if sequence in each.archive), None)

    def create_snapshot(self) -> list[Part]:
        """Return the header, the parts of each resource, and those of the operator log."""
        resources = {name: each.create_snapshot() for name, each in self.resources.items()}
        header = DispatcherSnapshot(
            self.last_sequence,
            open_plan=None,
            client_sequences={},
            last_epoch=self.last_epoch,
            baselines_w=self.baselines_w,
            feeders=self.feeders,
            model=self.model,
            change=self.change,
            change_ids=self.change_ids,
            limit_table=self.limit_table,
            limit_timers=self.limit_timers,
            drains=self.drains,
            schedules=self.schedules,
            resources={name: resource for name, (resource, _) in resources.items()},
            resource_changes=self.resource_changes,
        )
        return [
            ENCODER.encode(header),
            *(part for _, parts in resources.values() for part in parts),
            *self.operator_log.create_snapshot(),
        ]

    def restore_snapshot(self, parts: Sequence[Part]) -> None:
        header: DispatcherSnapshot = _SNAPSHOT_DECODER.decode(read_part(parts[0]))
        self.last_sequence, self.last_epoch = header.last_sequence, header.last_epoch
        self.model, self.change = header.model, header.change
        self.change_ids = header.change_ids
        if self.change:  # releases up to 0.4.0 stored no other request id
            self.change_ids[self.change.request_id] = self.change.id
        self.limit_table, self.drains = header.limit_table, header.drains
        self.limit_timers = header.limit_timers
        self.operator_log = OperatorLog(header.operations)
        self.schedules, self.resource_changes = header.schedules, header.resource_changes
        self.feeders, self.baselines_w = header.feeders, header.baselines_w
        only = ResourceSnapshot(
            *(header.open_plan, header.reported_plan, header.client_sequences),
            *(header.client_segment_count, len(parts) - 1, header.last_post),
            *(header.previous_client_sequence, header.unmetered_sequences),
        )
        self.resources, self._recent_resources, start = {}, {}, 1
        for name, resource in (header.resources or {DEFAULT_RESOURCE: only}).items():
            self.resources[name], stop = ResourceState(), start + resource.part_count
            self.resources[name].restore_snapshot(resource, parts[start:stop])
            start = stop
        if parts[start:]:  # 0.6.0 and earlier stored the operator log in the header
            self.operator_log.restore_snapshot(parts[start:])

    def _apply_command(
        self, entry: LoggedOperation | Drains | LimitTable | LimitTimers | Schedule | ResourceChange
    ) -> None:
        match entry:
            case LoggedOperation(operation):
                self.operator_log.store_operation(operation)
            case Drains():
                self.drains = entry
            case LimitTable():
                self.limit_table = entry
            case LimitTimers():
                self.limit_timers = entry
            case Schedule():
                self.schedules[entry.resource] = entry
            case ResourceChange():
                self._change_resource(entry)

    def _remember_resource(self, report: Report) -> None:
        if len(self._recent_resources) >= _RECENT_REPORT_COUNT:
            del self._recent_resources[next(iter(self._recent_resources))]
        self._recent_resources[report.sequence] = report.resource

    def _change_resource(self, change: ResourceChange) -> None:
        """Of more than `MAX_RESOURCE_COUNT` deleted resources, the oldest loses its reports."""
        changes, name = self.resource_changes, change.name
        changes.pop(name, None)
        changes[name] = change
        self.resources.setdefault(name, ResourceState())
        for each in (name, DEFAULT_RESOURCE):
            self.resources[each].first_sequence = self.last_sequence + 1
        if change.feeder_ids is None:
            self.resources[name].reported_plan = None
            if schedule := self.schedules.get(name):
                self.schedules[name] = Schedule(name, schedule.version + 1, ())
        deleted_names = [each.name for each in changes.values() if each.feeder_ids is None]
        for each in deleted_names[:-MAX_RESOURCE_COUNT]:
            del changes[each], self.resources[each]
            self.schedules.pop(each, None)

    def _add_metered(self, entry: Metered | Finalised | Settled | MembershipChange) -> None:
        if isinstance(entry, MembershipChange):
            for name, each in self.resources.items():
                each.memberships = entry.update_memberships(name, each.memberships)
        elif isinstance(entry, Settled):
            if own := self.resources.get(entry.resource):
                own.add_samples(entry)
        elif resource := self.find_resource(entry.sequence):
            if isinstance(entry, Finalised):
                resource.archive.set_final(entry)
            else:
                resource.add_metered(entry)

    def _record_moved_homes(self, entry: ActivateModel) -> None:
        """Update the resources that get homes from another by `entry`."""
        changes = self.resource_changes.values()
        names = {feeder_id: each.name for each in changes for feeder_id in each.feeder_ids or ()}
        for feeder_ids in entry.feeder_moves:
            old_name, new_name = (names.get(each, DEFAULT_RESOURCE) for each in feeder_ids)
            if old_name != new_name:
                self.resources[new_name].min_resend_sequence = self.last_sequence

    def _remap_arrays(self, entry: ActivateModel) -> None:
        old, new = entry.old_ids.feeders, entry.ids.feeders
        feeders = find_old_positions(old, new)
        for resource in self.resources.values():
            resource.remap_plans(feeders)
        if self.baselines_w is not None:
            self.baselines_w = remap_array(self.baselines_w, feeders)
        # Only after a loss of entries can the open change be in another stage, or be another.
        if (change := self.change) and change.model == entry.model:
            self.change = replace(change, stage="activating", error=None)
        elif change and change.is_open:
            self.change = None
