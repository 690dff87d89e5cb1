"""The head of the dispatcher: routes each message, and answers queries about reports."""

from collections.abc import Callable
from functools import partial
from typing import Any, Final

import numpy as np
from msgspec.structs import fields, replace

from cellvpp.control.dispatcher.lease_probe import LeaseProbe
from cellvpp.control.dispatcher.limit_coordinator import LimitCoordinator
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.dispatcher.model_coordinator import ChangeCoordinator
from cellvpp.control.dispatcher.plant_market import PlantMarket
from cellvpp.control.dispatcher.regions import Region, mark_members
from cellvpp.control.dispatcher.report_clock import ReportClock
from cellvpp.control.dispatcher.resource_dispatcher import ShardMessage
from cellvpp.control.dispatcher.resource_store import ResourceStore
from cellvpp.control.dispatcher.schedule.store import ScheduleStore
from cellvpp.control.dispatcher.sequencer import answer_repeat
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.protocol.entries import LoggedOperation
from cellvpp.protocol.messages import (
    Beacon,
    BlockOrder,
    BlockRequest,
    Call,
    ChangeSeries,
    ClockReading,
    LimitProgress,
    ModelLoaded,
    PendingChange,
    RoleMessage,
    ShardProgress,
    Summary,
)
from cellvpp.protocol.requests import (
    GetCapacity,
    GetModel,
    GetReport,
    LimitRequest,
    ListFeeders,
    ListIntervals,
    ListNewestReports,
    ListOperations,
    ListReports,
    LogOperation,
    ModelRequest,
    PostTarget,
    Refusal,
    ResourceRequest,
    ScheduleRequest,
    SetSchedule,
)
from cellvpp.protocol.schedule import ALL_RESOURCES, DEFAULT_RESOURCE
from cellvpp.protocol.views import Capacity, Report, ReportPage, View

_BEACON_PERIOD_S: Final = 0.5


class DispatcherHead:
    """Exists for one epoch, on the node that leads the dispatcher group."""

    def __init__(self, context: HeadContext, state: DispatcherState) -> None:
        self.context = context
        self.state = state
        self.market = PlantMarket(context)
        self.market.memory.restore_table(state.feeders, state.baselines_w)
        self.lease_probe = LeaseProbe(context, self.market.offers)
        self._schedules: ScheduleStore = ScheduleStore(
            context, state, self._handle_new_schedule, self._has_discharging_terms
        )
        self._clock = ReportClock(context, self._schedules.clock)
        self.resources = ResourceStore(context, state, self.market, self._schedules, self._clock)
        feeders = np.ones(len(context.topology.index.ids.feeders), np.bool_)
        whole = Region(ALL_RESOURCES, feeders, context.topology.index)
        self._whole_market = Market(context, self.market, whole)  # only for reads
        self.changes = ChangeCoordinator(context, state, self.market, self._schedules.has_blocks)
        self._limits = LimitCoordinator(context, state, self._schedules.clock)
        # Until every shard has had the time to send its offers.
        self._deferred_reads: list[Callable[[], None]] = []
        self._is_starting = True
        context.call_later(context.timing.report_cutoff_s, self._finish_start)
        self._send_beacons()

    def handle_message(self, message: RoleMessage) -> None:
        match message:
            case _ if isinstance(message, ShardMessage):
                for dispatcher in self.resources.shard_dispatchers[message.shard]:
                    dispatcher.handle_message(message)
            case ChangeSeries():
                self.resources.accounts.handle_series(message)
            case Summary():
                self._handle_summary(message)
            case ModelLoaded():
                self.changes.handle_loaded(message)
            case ShardProgress() | PendingChange():
                self.changes.handle_progress(message)
            case LimitProgress():
                self._limits.handle_message(message)
            case ClockReading():
                self._limits.handle_message(message)
                self._schedules.clock.handle_reading(message)
                self.resources.accounts.handle_clock_reading()
            case BlockRequest():
                self._handle_block_request(message)

    def handle_call(self, call: Call, respond: Respond) -> None:
        context = self.context
        match call.request:
            case PostTarget() as request:
                self._clock.date_target(call, request, partial(self._submit_target, call, respond))
            case GetCapacity() | ListFeeders() as request:
                self._read_offers(request, respond)
            case GetReport() | ListReports() | ListIntervals() | ListNewestReports() as request:
                self._read_reports(request, respond)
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
                self._handle_schedule_request(request, respond)
            case request if isinstance(request, ResourceRequest):
                self.resources.handle_request(request, respond)

    def handle_new_parent(self) -> None:
        """The dispatcher has no parent."""

    def _read_reports(
        self, query: GetReport | ListReports | ListIntervals | ListNewestReports, respond: Respond
    ) -> None:
        match query:
            case GetReport(sequence):
                is_found = isinstance(self._get_report(sequence), Report)
                self._confirm_unless(is_found, respond, lambda: self._get_report(sequence))
            case ListReports() | ListIntervals() as page:
                own = self.state.resources.get(page.resource)
                request_id = page.request_id if isinstance(page, ListReports) else None
                is_found = bool(own and request_id and own.archive.find(request_id))
                self._confirm_unless(is_found, respond, lambda: self._list_page(page))
            case ListNewestReports():
                self.context.answer_confirmed_read(respond, self._list_newest_reports)

    def _submit_target(self, call: Call, respond: Respond, request: PostTarget) -> None:
        """A target that has been dispatched keeps its report after its resource is deleted."""
        if dispatcher := self.resources.dispatchers.get(request.resource):
            dispatcher.sequencer.submit(call, request, respond)
            return
        own = self.state.resources.get(request.resource)
        report = own and own.archive.find(request.request_id)
        absence = self.resources.describe_absence(request.resource)
        answer = answer_repeat(request, report) if report else absence
        self.context.confirm_leadership(lambda: respond(answer))

    def _handle_schedule_request(self, request: ScheduleRequest, respond: Respond) -> None:
        """The router repeats a request that arrives while the resource's feeders change."""
        resources, name = self.resources, request.resource
        has_blocks = isinstance(request, SetSchedule) and request.blocks
        if not resources.has_resource(name) or (has_blocks and name not in resources.dispatchers):
            refusal = resources.describe_absence(name)
            self.context.confirm_leadership(lambda: respond(refusal))
        elif has_blocks and not self._check_next_feeders(name, respond):
            return
        elif resources.changing_name is None or (
            name != resources.changing_name and not (has_blocks and name == DEFAULT_RESOURCE)
        ):
            self._schedules.handle_request(request, respond)

    def _check_next_feeders(self, name: str, respond: Respond) -> bool:
        """Return whether resource `name` keeps a feeder in any open model change. Refuse if not.

        While that model loads, there is no answer, so the router repeats the request.
        """
        change = self.state.change
        if not (change and change.is_open):
            return True
        if (index := self.context.catalog.poll_index(change.model)) is None:
            return change.stage == "distributing"  # which checks the schedules once it has loaded
        if mark_members(name, self.state.resource_changes, index).any():
            return True
        message = f"model change {change.id} removes the last feeder of resource {name!r}"
        self.context.confirm_leadership(lambda: respond(Refusal("conflict", message)))
        return False

    def _handle_new_schedule(self, resource: str) -> None:
        if dispatcher := self.resources.dispatchers.get(resource):
            dispatcher.sequencer.submit_scheduled()

    def _has_discharging_terms(self, resource: str) -> bool:
        market, now_s = self._find_market(resource), self.context.now_s
        return bool(market and (market.offers.get_unreserved_offers(now_s).committed_w > 0).any())

    def _handle_block_request(self, request: BlockRequest) -> None:
        dispatchers = self.resources.shard_dispatchers[request.shard]
        if request.offers:
            for each in dispatchers:
                each.parts.record_offers(each.region.shard_indices[request.shard], request.offers)
        if request.parts or any(each.parts.has_periods() for each in dispatchers):
            self.context.confirm_leadership(lambda: self._send_block_order(request))

    def _send_block_order(self, request: BlockRequest) -> None:
        context, shard = self.context, request.shard
        if context.is_closed:
            return
        pairs = [
            pair
            for each in self.resources.shard_dispatchers[shard]
            for pair in each.parts.list_parts(each.region.shard_indices[shard], request.parts)
        ]
        context.send_to_head(
            BlockOrder(
                context.topology.shards[shard].cell_group,
                request.token,
                context.timing.target_validity_s,
                tuple(part for part, _ in pairs),
                tuple(period for _, period in pairs),
            )
        )

    def _handle_summary(self, summary: Summary) -> None:
        is_new_head = summary.epoch > self.market.links[summary.shard].epoch
        if self.market.store_summary(summary):
            for dispatcher in self.resources.shard_dispatchers[summary.shard]:
                dispatcher.handle_summary(summary, is_new_head)
        if is_new_head:
            self._resume_reads()

    def _read_offers(self, request: GetCapacity | ListFeeders, respond: Respond) -> None:
        """A new head answers once the shards have sent their offers, or have had the time to."""
        now_s = self.context.now_s
        create_view: Callable[[], View]
        if isinstance(request, ListFeeders):
            has_heard = all(link.request for link in self.market.links)
            is_reachable = self.market.offers.find_reachable(now_s)
            create_view = self.market.describe_feeders
        elif market := self._find_market(request.resource):
            has_heard, is_reachable = (
                market.has_heard_from_all(),
                market.offers.find_reachable(now_s),
            )
            create_view = partial(market.describe_capacity, request.horizon_s)
        else:
            self.context.answer_confirmed_read(respond, lambda: self._describe_no_offers(request))
            return
        if self._is_starting and not has_heard:
            self._deferred_reads.append(partial(self._read_offers, request, respond))
        else:
            self._confirm_unless(bool(is_reachable.all()), respond, create_view)

    def _find_market(self, resource: str) -> Market | None:
        if dispatcher := self.resources.dispatchers.get(resource):
            return dispatcher.market
        return self._whole_market if resource == ALL_RESOURCES else None

    def _describe_no_offers(self, request: GetCapacity) -> Capacity | Refusal:
        if not self.resources.has_resource(request.resource):
            return self.resources.describe_absence(request.resource)
        zeros: dict[str, Any] = {
            each.name: each.type() for each in fields(Capacity) if each.type in (int, float)
        }
        return replace(Capacity(bands=[], **zeros), horizon_s=request.horizon_s)

    def _finish_start(self) -> None:
        self._is_starting = False
        self._resume_reads()

    def _resume_reads(self) -> None:
        answers, self._deferred_reads = self._deferred_reads, []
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
        resource = self.state.find_resource(sequence)
        report = resource and resource.archive.get(sequence)
        return report or Refusal("not_found", f"there is no report with sequence {sequence}")

    def _list_page(self, query: ListReports | ListIntervals) -> View | Refusal:
        if not (resource := self.state.resources.get(query.resource)):
            return self.resources.describe_absence(query.resource)
        if isinstance(query, ListReports):
            return resource.archive.list_page(query)
        return resource.settlement.list_page(query, self._clock.read_unix_s(), resource.is_closed)

    def _list_newest_reports(self) -> ReportPage:
        query, resources = ListReports(1, descending=True), self.state.resources
        pages = (resources[name].archive.list_page(query) for name in self.resources.dispatchers)
        reports = [report for page in pages for report in page.dispatches]
        return ReportPage(dispatches=reports, next_cursor=None)

    def _send_beacons(self) -> None:
        context = self.context
        context.broadcast(Beacon(context.epoch, context.create_token(), self.state.last_sequence))
        context.call_later(_BEACON_PERIOD_S, self._send_beacons)
