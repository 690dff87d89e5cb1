"""Takes one resource's targets and runs them one at a time, in the order of their arrival.

    queued -> plan committed -> executing -> report committed -> answered

`TargetCombiner` adds the running block to each, and says when a target is due without a post.

A new head corrects the newest reported plan until it expires. It sends the shares of a plan without
a report again only if the desk retries. Otherwise it reports them as unconfirmed. It sends
nothing of a plan whose resource has gained homes that may have applied a higher sequence.

A conflict follows from committed entries, and no later entry ends it. So every copy of a refused
target is refused too, at any node and by any later head.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from msgspec.structs import replace

from cellvpp.control.dispatcher.corrections import Corrector, resume_corrections
from cellvpp.control.dispatcher.execution import Execution
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.dispatcher.plan_starter import PlanStarter
from cellvpp.control.dispatcher.reporting import build_report
from cellvpp.control.dispatcher.resource_state import ResourceState
from cellvpp.control.dispatcher.schedule.targets import TargetCombiner
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.control.share_link import create_deadlines
from cellvpp.protocol.entries import Plan, PlanOrigin, Reported
from cellvpp.protocol.messages import Call, EarlyExpiry
from cellvpp.protocol.requests import PostTarget, Refusal
from cellvpp.protocol.views import Report

MAX_QUEUED_TARGETS: Final = 16
_COMMIT_SAMPLE_COUNT: Final = 4  # the longest of these predicts the commit of a report
_TIMER_MARGIN_S: Final = 1e-3  # so that a timer for the start of a block runs inside that block


@dataclass
class _Target:
    request: PostTarget
    posted_s: float  # no later than the desk's post
    received_s: float
    callers: dict[tuple[int, int], Respond]
    report_due_s: float = math.inf  # a later report may miss the earliest call's timeout
    is_scheduled: bool = False
    expiry_s: float = math.inf  # of a post that a scheduled target repeats

    def respond(self, response: Report | Refusal) -> None:
        for respond in self.callers.values():
            respond(response)


class Sequencer:
    """The first of `_targets` is the one that runs."""

    def __init__(
        self,
        context: HeadContext,
        state: ResourceState,
        market: Market,
        combiner: TargetCombiner,
        starter: PlanStarter,
        on_report: Callable[[int], None],
    ) -> None:
        self._context = context
        self._state = state
        self._market = market
        self._combiner = combiner
        self._starter, self._on_report = starter, on_report
        self.is_paused = False  # no new plan starts
        self._targets: dict[str, _Target] = {}
        self._is_busy = False
        self._planned_sequence = 0  # of the newest plan that it has created
        self._commit_durations_s = deque([0.0], _COMMIT_SAMPLE_COUNT)
        # A new head waits for every shard's offers, then for those of shards that have heads,
        # whose first poll of slow homes takes over a second, and then for a retry.
        cutoff_s = context.timing.report_cutoff_s
        timeouts_s = cutoff_s / 2, 0.8 * cutoff_s, context.timing.request_timeout_s
        self._offers_due_s, self._first_polls_due_s, self._retry_due_s = (
            context.now_s + timeout_s for timeout_s in timeouts_s
        )
        self.execution: Execution | None = None
        self.corrector: Corrector | None = None
        for timeout_s in timeouts_s:
            context.call_later(timeout_s, self.start_next)
        context.call_later(context.timing.retry_s, self._review_schedule)

    @property
    def is_idle(self) -> bool:
        return not (self._is_busy or self._state.open_plan)

    def submit(self, call: Call, request: PostTarget, respond: Respond) -> None:
        context = self._context
        if not call.posted or not context.is_own_token(call.posted):
            return
        if response := self._find_response(request):
            respond(response)
            return
        target = _Target(request, call.posted.time_s, context.now_s, {})
        target = self._targets.setdefault(request.request_id, target)
        queued = target.request
        if not _has_target(request, queued.export_change_mw or 0, queued.net_export_mw):
            return  # `queued` may never be dispatched, so only a later copy can be refused
        target.callers[call.call_id] = respond
        due_s = call.posted.time_s + context.timing.request_timeout_s - context.timing.retry_s
        target.report_due_s = min(target.report_due_s, due_s)
        if self._state.open_plan and not self._is_busy:
            context.call_later(due_s - context.timing.retry_s - context.now_s, self._resume_plan)
        self.start_next()

    def submit_scheduled(self) -> float:
        """Start a scheduled target if one is due and no other waits. Return the next due time."""
        now_s, due_s, plan = (
            self._context.now_s,
            self._combiner.compute_due_s(),
            self._state.open_plan,
        )
        # The desk may still retry an inherited plan.
        is_idle = not (self._targets or (plan and not plan.get_origin().is_scheduled))
        if is_idle and due_s <= now_s and not self._is_awaiting_offers():
            request = self._combiner.create_request()
            self._targets[request.request_id] = _Target(
                request, now_s, now_s, {}, is_scheduled=True
            )
            self.start_next()
        return due_s

    def handle_early_expiry(self, message: EarlyExpiry) -> None:
        if message.sequence == self._planned_sequence:
            self._combiner.end_post(self._context.now_s + message.remaining_s)

    def start_next(self) -> None:
        """Start the oldest target that is still current, unless one is running."""
        now_s, name = self._context.now_s, self._market.region.name
        if self._is_awaiting_offers():
            return
        plan = self._state.open_plan
        if (
            plan
            and not self._is_busy
            and (self._targets or self.is_paused or now_s >= self._retry_due_s)
        ):
            self._finish_inherited(plan)
        while self._targets and not (self._is_busy or self.is_paused):
            shard_ids = self._market.region.shard_indices
            if not self._starter.try_acquire_slots(name, shard_ids, self._schedule_start):
                break
            self._start_dispatch(next(iter(self._targets.values())))
        if not self._is_busy:
            self._starter.release_slots(name)
        plan = self._state.reported_plan
        if plan and self._may_resend(plan) and self.is_idle and not self.corrector:
            self.corrector = resume_corrections(
                self._context, self._market, self._select_rows(plan)
            )

    def _may_resend(self, plan: Plan) -> bool:
        """Return whether a retry or correction of `plan` keeps every home's sequences in order."""
        return plan.sequence >= max(self._state.first_sequence, self._state.min_resend_sequence)

    def _schedule_start(self) -> None:
        self._context.call_later(0, self.start_next)

    def _review_schedule(self) -> None:
        context, retry_s = self._context, self._context.timing.retry_s
        delay_s = self.submit_scheduled() - context.now_s
        delay_s = min(delay_s + _TIMER_MARGIN_S, retry_s) if delay_s > 0 else retry_s
        context.call_later(delay_s, self._review_schedule)

    def _resume_plan(self) -> None:
        """An inherited plan needs no offers, so its report does not wait for the last of them."""
        if (plan := self._state.open_plan) and not self._is_busy:
            self._finish_inherited(plan)

    def _is_awaiting_offers(self) -> bool:
        market, now_s = self._market, self._context.now_s
        return now_s < self._first_polls_due_s and any(
            now_s < self._offers_due_s or market.has_heads(shard)
            for shard in market.shards
            if not market.links[shard.id].request
        )

    def _find_response(self, request: PostTarget) -> Report | Refusal | None:
        """Return the answer to a request that does not need to wait for a dispatch."""
        if report := self._state.archive.find(request.request_id):
            return answer_repeat(request, report)
        if (plan := self._state.open_plan) and plan.request.request_id == request.request_id:
            posted = plan.get_origin().posted or plan.request
            return _find_reuse(request, posted.export_change_mw or 0, posted.net_export_mw)
        if request.request_id not in self._targets and len(self._targets) >= MAX_QUEUED_TARGETS:
            return Refusal("overloaded", f"{MAX_QUEUED_TARGETS} targets are already waiting")
        return None

    def _start_dispatch(self, target: _Target) -> None:
        request = target.request
        if self._is_expired(target):
            # Its callers have timed out or will resend it, so a refusal could be false.
            del self._targets[request.request_id]
        elif refusal := self._find_order_conflict(request):
            self._targets.pop(request.request_id).respond(refusal)
        else:
            self._is_busy = True
            if self.corrector:
                self.corrector.stop()
            plan = self._create_plan(target)
            entry = replace(plan, share_w=self._market.region.expand_rows(plan.share_w))
            self._commit_entry(entry, lambda: self._execute_plan(plan, target))

    def _select_rows(self, plan: Plan) -> Plan:
        """A logged plan has the rows of the plant, so that a model change can reorder them."""
        return replace(plan, share_w=plan.share_w[self._market.region.rows])

    def _commit_entry(self, entry: Plan | Reported, on_commit: Callable[[], None]) -> None:
        started_s = self._context.now_s

        def record_duration() -> None:
            self._commit_durations_s.append(self._context.now_s - started_s)
            on_commit()

        self._context.commit(entry, record_duration)

    def _create_plan(self, target: _Target) -> Plan:
        context = self._context
        expiry_s = target.posted_s + context.timing.target_validity_s
        request, origin, target.expiry_s, logged_at = self._combiner.combine_target(
            target.request, target.is_scheduled, expiry_s
        )
        self._market.offers.hold_spare_energy(context.now_s, target.expiry_s)
        self._planned_sequence = self._starter.allocate_sequence()
        return replace(
            self._market.create_plan(self._planned_sequence, request),
            logged_at=logged_at,
            duration_s=target.expiry_s - context.now_s,
            origin=None if origin == PlanOrigin(request) else origin,
        )

    def _find_order_conflict(self, request: PostTarget) -> Refusal | None:
        other_sequence = self._state.get_other_client_sequence(request.client_id)
        if request.seen_sequence is not None and other_sequence > request.seen_sequence:
            return Refusal("conflict", f"another client has posted dispatch {other_sequence}")
        if request.client_sequence is None:
            return None
        last_sequence = self._state.client_sequences.get_sequence(request.client_id)
        if last_sequence is None or request.client_sequence > last_sequence:
            return None
        message = f"client_sequence {request.client_sequence} is not above {last_sequence}"
        return Refusal("conflict", message)

    def _finish_inherited(self, plan: Plan) -> None:
        self._is_busy, plan = True, self._select_rows(plan)
        now_s = self._context.now_s
        expiry_s = now_s + self._context.timing.target_validity_s
        self._market.offers.record_shares(slice(None), plan.share_w.astype(int), expiry_s, now_s)
        retry = self._targets.get(plan.request.request_id)
        if retry and not self._is_expired(retry) and self._may_resend(plan):
            self._execute_plan(plan, retry)
        else:
            origin = plan.get_origin()
            request = plan.request if origin.is_scheduled else origin.posted or plan.request
            target = _Target(request, now_s, now_s, {})
            target = self._targets.setdefault(plan.request.request_id, target)
            self._create_execution(plan, target).finish()

    def _is_expired(self, target: _Target) -> bool:
        return self._context.now_s > target.posted_s + self._context.timing.request_timeout_s

    def _create_execution(self, plan: Plan, target: _Target) -> Execution:
        context, timing = self._context, self._context.timing
        # After a failover or on slow disks, a full cutoff would end after the caller's timeout.
        # `report_due_s` has a margin of `retry_s`, half of which is for the report's commit.
        commit_s = max(max(self._commit_durations_s) - timing.retry_s / 2, 0)
        remaining_s = max(target.report_due_s - commit_s - context.now_s, timing.retry_s)
        cutoff_s = min(remaining_s, timing.report_cutoff_s)
        expiry_s = min(target.posted_s + timing.target_validity_s, target.expiry_s)
        deadlines = create_deadlines(context, context.now_s + cutoff_s, expiry_s)
        return Execution(
            context, self._market, plan, deadlines, lambda due: self._commit_report(due, target)
        )

    def _execute_plan(self, plan: Plan, target: _Target) -> None:
        self.execution = self._create_execution(plan, target)
        self.execution.start()

    def _commit_report(self, execution: Execution, target: _Target) -> None:
        plan = execution.plan
        request = replace(plan.request, issued_at=target.request.issued_at)
        report = build_report(self._context, self._market, execution, request, target.received_s)
        report = _add_origin(report, plan)

        def answer() -> None:
            self._targets.pop(report.request_id).respond(report)
            self._on_report(report.sequence)
            self._is_busy = False
            self._starter.release_slots(plan.resource)
            self.start_next()

        if self.execution:
            self.execution, share_w = None, execution.share_w * execution.has_answered
            times_s = execution.end_s, execution.deadlines.expiry_s
            self.corrector = Corrector(self._context, self._market, plan, share_w, *times_s)
        self._market.plant.commit_table(is_urgent=self._market.region.is_whole)
        self._commit_entry(Reported(report), answer)


def answer_repeat(request: PostTarget, report: Report) -> Report | Refusal:
    """Return `report`, which has the same `request_id`, unless it has another target."""
    if report.posted_change_mw is not None:
        return _find_reuse(request, report.posted_change_mw, None) or report
    return _find_reuse(request, report.target_mw, report.target_net_export_mw) or report


def _find_reuse(
    request: PostTarget, change_mw: float, net_export_mw: float | None
) -> Refusal | None:
    if _has_target(request, change_mw, net_export_mw):
        return None
    return Refusal("conflict", f"request_id {request.request_id!r} has another target")


def _has_target(request: PostTarget, change_mw: float, net_export_mw: float | None) -> bool:
    """Compare to the watt, which is the resolution of a report."""
    if request.export_change_mw is None or net_export_mw is not None:
        return request.net_export_mw == net_export_mw
    return round(1e6 * request.export_change_mw) == round(1e6 * change_mw)


def _add_origin(report: Report, plan: Plan) -> Report:
    posted, is_scheduled, block, committed_until = plan.get_origin()
    return replace(
        report,
        resource=plan.resource,
        valid_for_s=round(plan.duration_s, 3) if is_scheduled else report.valid_for_s,
        is_scheduled=is_scheduled,
        block_starts_at=block.starts_at if block else None,
        posted_change_mw=posted.export_change_mw if posted and block else None,
        committed_until=committed_until,
    )
