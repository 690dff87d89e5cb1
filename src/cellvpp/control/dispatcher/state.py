"""The replicated state of the dispatcher: the open plan and the reports."""

import math
from typing import Final

from msgspec.structs import replace

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.control.dispatcher.client_sequences import ClientSequences
from cellvpp.control.dispatcher.operator_log import OperatorLog
from cellvpp.control.dispatcher.report_archive import ReportArchive
from cellvpp.control.model_change.state import (
    apply_model_entry,
    find_old_positions,
    remap_array,
    remap_fields,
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
    Metered,
    ModelChange,
    ModelEntry,
    ModelState,
    Plan,
    Reported,
    Schedule,
)
from cellvpp.protocol.requests import ListReports
from cellvpp.protocol.views import Report

_ENTRY_DECODER: Final = create_decoder(DispatcherEntry)
_SNAPSHOT_DECODER: Final = create_decoder(DispatcherSnapshot)


class DispatcherState:
    """What every replica of the dispatcher holds. At most one plan is without a report."""

    def __init__(self) -> None:
        self.model = ModelState()
        self.change: ModelChange | None = None  # the newest
        self.change_ids: dict[str, int] = {}  # by request id, for all changes
        self.limit_table = LimitTable()
        self.limit_timers: LimitTimers | None = None
        self.last_sequence = 0
        self.last_epoch = 0
        self.open_plan: Plan | None = None
        self.reported_plan: Plan | None = None  # the newest
        self._last_post = ("", 0)  # the client and the sequence of the newest reported post
        self._previous_client_sequence = 0  # the newest post of another client
        self.schedules: dict[str, Schedule] = {}  # by resource
        self.client_sequences = ClientSequences({}, [])
        self.feeders: ChildEvidence | None = None
        self.baselines_w: Int64Array | None = None  # of 0.5.0 or earlier; `feeders` replaces it
        self.archive = ReportArchive()
        self.unmetered_sequences: set[int] = set()  # of the reports that await a `Metered`
        self.operator_log = OperatorLog([])
        self.drains = Drains()

    def apply(self, data: bytes) -> None:
        match _ENTRY_DECODER.decode(data):
            case EpochStart(epoch, last_sequence):
                self.last_epoch, self.last_sequence = epoch, last_sequence
            case Plan() as plan:
                self._open_dispatch(plan)
            case Reported(report, baselines_w=baselines_w):
                self.archive.add(report)
                self._await_metered(report)
                self._close_dispatch()
                self.baselines_w = self.baselines_w if baselines_w is None else baselines_w
            case ChildEvidence() as feeders:
                self.feeders, self.baselines_w = feeders, None
            case Metered() | Finalised() as metered:
                self._add_metered(metered)
            case (
                LoggedOperation() | Drains() | LimitTable() | LimitTimers() | Schedule() as command
            ):
                self._apply_command(command)
            case ModelChange() as change:
                self.change, self.change_ids[change.request_id] = change, change.id
            case entry if isinstance(entry, ModelEntry):
                self.model = apply_model_entry(self.model, entry)
                if isinstance(entry, ActivateModel):
                    self._remap_arrays(entry)

    def accepts_metered(self, entry: Metered) -> bool:
        """Return whether `entry` is its report's first. A client may have stored that one."""
        report = self.archive.get(entry.sequence)
        return report is not None and report.metered_mw is None

    def get_other_client_sequence(self, client_id: str) -> int:
        """Return the newest reported post's sequence of any client except `client_id`, or 0."""
        last_client_id, sequence = self._last_post
        return self._previous_client_sequence if last_client_id == client_id else sequence

    def create_snapshot(self) -> list[bytes]:
        client_segments = self.client_sequences.segments
        header = DispatcherSnapshot(
            self.last_sequence,
            self.open_plan,
            self.client_sequences.unsealed,
            len(client_segments),
            self.last_epoch,
            self.reported_plan,
            baselines_w=self.baselines_w,
            feeders=self.feeders,
            model=self.model,
            change=self.change,
            change_ids=self.change_ids,
            limit_table=self.limit_table,
            limit_timers=self.limit_timers,
            drains=self.drains,
            operations=self.operator_log.operations,
            previous_client_sequence=self._previous_client_sequence,
            unmetered_sequences=sorted(self.unmetered_sequences),
            schedules=self.schedules,
            last_post=self._last_post,
        )
        return [ENCODER.encode(header), *client_segments, *self.archive.create_snapshot()]

    def restore_snapshot(self, parts: list[bytes]) -> None:
        header: DispatcherSnapshot = _SNAPSHOT_DECODER.decode(parts[0])
        self.last_sequence, self.last_epoch = header.last_sequence, header.last_epoch
        self.model, self.change = header.model, header.change
        self.change_ids = header.change_ids
        if self.change:  # releases up to 0.4.0 stored no other request id
            self.change_ids[self.change.request_id] = self.change.id
        self.limit_table, self.drains = header.limit_table, header.drains
        self.limit_timers = header.limit_timers
        self.operator_log = OperatorLog(header.operations)
        self.open_plan = header.open_plan
        self.reported_plan = header.reported_plan
        self._previous_client_sequence = header.previous_client_sequence
        self.schedules, self._last_post = header.schedules, header.last_post or ("", 0)
        if header.last_post is None and (plan := header.reported_plan):
            self._last_post = plan.request.client_id, plan.sequence
        archive_start = 1 + header.client_segment_count
        self.client_sequences = ClientSequences(header.client_sequences, parts[1:archive_start])
        self.feeders, self.baselines_w = header.feeders, header.baselines_w
        self.archive.restore_snapshot(parts[archive_start:])
        self.unmetered_sequences = set(header.unmetered_sequences or ())
        if header.unmetered_sequences is None:
            for report in self.archive.list_page(ListReports(1000, descending=True)).dispatches:
                self._await_metered(report)

    def _apply_command(
        self, entry: LoggedOperation | Drains | LimitTable | LimitTimers | Schedule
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

    def _await_metered(self, report: Report) -> None:
        # A report without `expected_mw` is from before 0.3.0, and stays unchanged.
        if report.metered_mw is None and report.expected_mw is not None:
            self.unmetered_sequences.add(report.sequence)

    def _open_dispatch(self, plan: Plan) -> None:
        self.last_sequence = plan.sequence
        self.open_plan = plan
        if plan.request.client_sequence is not None:
            self.client_sequences.set_sequence(plan.request.client_id, plan.request.client_sequence)

    def _close_dispatch(self) -> None:
        if (plan := self.open_plan) and not plan.get_origin().is_scheduled:
            self._previous_client_sequence = self.get_other_client_sequence(plan.request.client_id)
            self._last_post = plan.request.client_id, plan.sequence
        self.reported_plan, self.open_plan = plan, None

    def _add_metered(self, entry: Metered | Finalised) -> None:
        if isinstance(entry, Finalised):
            self.archive.set_final(entry.sequence, entry.final_mw, entry.range_mw)
            return
        self.unmetered_sequences.discard(entry.sequence)
        # A timeout and readings can both be proposed before either is committed.
        # An entry without `home_fraction` is from before 0.3.0, and always applies.
        if entry.home_fraction is None or self.accepts_metered(entry):
            known_mw = None if math.isnan(entry.net_export_mw) else entry.net_export_mw
            self.archive.set_metered(entry.sequence, entry.change_mw, known_mw, entry.home_fraction)

    def _remap_arrays(self, entry: ActivateModel) -> None:
        old, new = entry.old_ids.feeders, entry.ids.feeders
        feeders = find_old_positions(old, new)
        self.open_plan = self.open_plan and remap_fields(self.open_plan, feeders, "share_w")
        if self.reported_plan:
            self.reported_plan = remap_fields(self.reported_plan, feeders, "share_w")
        if self.baselines_w is not None:
            self.baselines_w = remap_array(self.baselines_w, feeders)
        # Only after a loss of entries can the open change be in another stage, or be another.
        if (change := self.change) and change.model == entry.model:
            self.change = replace(change, stage="activating", error=None)
        elif change and change.is_open:
            self.change = None
