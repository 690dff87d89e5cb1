"""The head of the dispatcher: routes each message, and answers queries about reports."""

from collections.abc import Callable
from functools import partial
from typing import Final

from cellvpp.control.dispatcher.lease_probe import LeaseProbe
from cellvpp.control.dispatcher.limit_coordinator import LimitCoordinator
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.dispatcher.metering import MeteringLog
from cellvpp.control.dispatcher.model_coordinator import ChangeCoordinator
from cellvpp.control.dispatcher.schedule.polled_parts import PartPlanner
from cellvpp.control.dispatcher.schedule.store import ScheduleStore
from cellvpp.control.dispatcher.schedule.targets import TargetCombiner
from cellvpp.control.dispatcher.sequencer import Sequencer
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.protocol.entries import LoggedOperation
from cellvpp.protocol.messages import (
    Beacon,
    BlockRequest,
    Call,
    ChangeSeries,
    ClockReading,
    LimitProgress,
    MeteredBaseline,
    Metering,
    ModelLoaded,
    Outcome,
    RoleMessage,
    ShardProgress,
    ShareReceipt,
    Summary,
)
from cellvpp.protocol.requests import (
    GetCapacity,
    GetModel,
    GetReport,
    LimitRequest,
    ListFeeders,
    ListOperations,
    ListReports,
    LogOperation,
    ModelRequest,
    PostTarget,
    Refusal,
    ScheduleRequest,
)
from cellvpp.protocol.views import Report, View

_BEACON_PERIOD_S: Final = 0.5


class DispatcherHead:
    """Exists for one epoch, on the node that leads the dispatcher group."""

    def __init__(self, context: HeadContext, state: DispatcherState) -> None:
        self.context = context
        self.state = state
        self.market = Market(context)
        self.market.memory.restore_table(state.feeders, state.baselines_w)
        self.lease_probe = LeaseProbe(context, self.market.offers)
        self._schedules = ScheduleStore(context, state, lambda: self.sequencer.submit_scheduled())
        self._metering = MeteringLog(context, state, self.market, self._schedules.read_time)
        combiner = TargetCombiner(
            context, self._schedules, self.market, state.open_plan or state.reported_plan
        )
        self._parts = PartPlanner(context, self._schedules, combiner, self.market)
        self.sequencer: Sequencer = Sequencer(
            context, state, self.market, combiner, self._metering.handle_report
        )
        self.changes = ChangeCoordinator(context, state, self.market)
        self._limits = LimitCoordinator(context, state)
        self._deferred_reads: list[Callable[[], None]] | None = []  # None once offers are complete
        context.call_later(context.timing.report_cutoff_s, self._resume_reads)
        self._send_beacons()

    def handle_message(self, message: RoleMessage) -> None:
        execution = self.sequencer.execution
        match message:
            case Outcome() if execution:
                execution.handle_outcome(message)
            case Summary():
                self._handle_summary(message)
            case ModelLoaded():
                self.changes.handle_loaded(message)
            case ShardProgress():
                self.changes.handle_progress(message)
            case LimitProgress():
                self._limits.handle_message(message)
            case ClockReading():
                self._limits.handle_message(message)
                self._schedules.clock.handle_reading(message)
            case BlockRequest():
                self._parts.handle_request(message)
            case ShareReceipt() if corrector := self.sequencer.corrector:
                corrector.handle_receipt(message)
            case MeteredBaseline():
                self.market.store_baseline(message)
            case Metering() | ChangeSeries():
                self._metering.handle_metering(message)

    def handle_call(self, call: Call, respond: Respond) -> None:
        context, archive = self.context, self.state.archive
        match call.request:
            case PostTarget() as request:
                self.sequencer.submit(call, request, respond)
            case GetCapacity(horizon_s):
                self._read_offers(respond, lambda: self.market.describe_capacity(horizon_s))
            case ListFeeders():
                self._read_offers(respond, self.market.describe_feeders)
            case GetReport(sequence):
                is_found = archive.get(sequence) is not None
                self._confirm_unless(is_found, respond, lambda: self._get_report(sequence))
            case ListReports() as query:
                is_found = bool(query.request_id and archive.find(query.request_id))
                self._confirm_unless(is_found, respond, lambda: archive.list_page(query))
            case LogOperation(operation):
                context.commit(LoggedOperation(operation), lambda: respond(operation))
            case ListOperations() as page:
                log = self.state.operator_log
                context.answer_confirmed_read(respond, lambda: log.list_page(page))
            case GetModel() as request:
                answer = partial(self.changes.handle_request, request, respond)
                context.confirm_leadership(context.guard_read(respond)(answer))
            case request if isinstance(request, ModelRequest):
                self.changes.handle_request(request, respond)
            case request if isinstance(request, LimitRequest):
                self._limits.handle_request(request, respond)
            case request if isinstance(request, ScheduleRequest):
                self._schedules.handle_request(request, respond)

    def handle_new_parent(self) -> None:
        """The dispatcher has no parent."""

    def _handle_summary(self, summary: Summary) -> None:
        execution = self.sequencer.execution
        is_new_head = summary.epoch > self.market.links[summary.shard].epoch
        self.market.store_summary(summary)
        if self.sequencer.corrector:
            self.sequencer.corrector.handle_new_offers()
        if is_new_head and execution:
            execution.send_shares(summary.shard)
        elif is_new_head:
            self.sequencer.start_next()
        if is_new_head and self.market.has_heard_from_all():
            self._resume_reads()

    def _read_offers(self, respond: Respond, create_view: Callable[[], View]) -> None:
        """A new head answers once every shard has sent its offers, or has had the time to."""
        if self._deferred_reads is not None:
            self._deferred_reads.append(lambda: self._read_offers(respond, create_view))
        else:
            is_complete = self.market.offers.find_reachable(self.context.now_s).all()
            self._confirm_unless(bool(is_complete), respond, create_view)

    def _resume_reads(self) -> None:
        answers, self._deferred_reads = self._deferred_reads or [], None
        for answer in answers:
            answer()

    def _confirm_unless(
        self, is_complete: bool, respond: Respond, create_view: Callable[[], View | Refusal]
    ) -> None:
        """Before answering that a report or an offer is missing, rule out a newer head."""
        if is_complete:
            with self.context.guard_read(respond):
                respond(create_view())
        else:
            self.context.answer_confirmed_read(respond, create_view)

    def _get_report(self, sequence: int) -> Report | Refusal:
        report = self.state.archive.get(sequence)
        return report or Refusal("not_found", f"there is no report with sequence {sequence}")

    def _send_beacons(self) -> None:
        context = self.context
        context.broadcast(Beacon(context.epoch, context.create_token(), self.state.last_sequence))
        context.call_later(_BEACON_PERIOD_S, self._send_beacons)
