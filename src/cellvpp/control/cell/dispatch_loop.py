"""The dispatch loop of one resource's cells in a shard: the critical path, without voltage math.

    shares -> commit (accepted) -> setpoints to homes -> acknowledgements -> outcome to feeders

New shares, new offers and an overdue target each lead to a *correction*, by the same path. A new
head resumes the logged dispatch with its first offers, until the expiry that the log clock proves.
A home from another feeder may have applied a higher sequence, which only the dispatcher knows. So
after such a move, only a retry or a correction from the dispatcher resumes the dispatch.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.control.cell.evidence.arrays import ACKNOWLEDGED
from cellvpp.control.cell.gateway_monitor import GatewayMonitor
from cellvpp.control.cell.offering import CellOffering
from cellvpp.control.cell.resource_scope import ResourceScope
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.cell.tracking.division import Command
from cellvpp.control.cell.tracking.tracker import Tracker
from cellvpp.control.estimation.meters import MeterCollector
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.log_clock import Instant
from cellvpp.control.host.shedding import Priority
from cellvpp.control.share_link import Deadlines, create_deadlines, read_deadlines
from cellvpp.leases.terms import LeaseId
from cellvpp.market.clearing import CORRECTION_PERIOD_S, clip_to_offers, is_material_change
from cellvpp.market.setpoints import sum_clipped_w
from cellvpp.market.shortfall import PlanTerms
from cellvpp.model.topology import DISPATCHER_GROUP, Shard
from cellvpp.numerics.arrays import BoolArray, Int32Array, Selection
from cellvpp.protocol.entries import AcceptedRevision, AcceptedShares, CommandTerms, DispatchLog
from cellvpp.protocol.forecast import create_delivery
from cellvpp.protocol.gateway_frames import (
    NO_ANSWER,
    REVISION_COUNT,
    Acknowledgement,
    MeterReading,
    Setpoints,
)
from cellvpp.protocol.messages import Outcome, ShareQuery, ShareReceipt, Shares

_INTERVAL_PART_COUNT: Final = 12  # each gets a revision; the others are available at once
_METERING_POINT: Final = 0.9  # of the dispatch interval, so that the reading precedes the next
_ANSWER_POINT: Final = 0.8  # of `retry_s`, so that an outcome precedes the dispatcher's retry
_RECENT_SEQUENCE_COUNT: Final = 16  # of the dispatches whose readings may still arrive
_PULSE_DELAY_S: Final = 0.25  # by which homes end a pulse late on average, at a control step


@dataclass
class ActiveDispatch:
    """The newest accepted dispatch that this head has turned into setpoints."""

    shares: AcceptedShares
    lease_id: LeaseId
    started_s: float  # when this head first sent it; a retry of the target starts it again
    end_s: float  # of its interval
    reading_due_s: float  # counted from the first setpoints, as no revision starts a reading
    deadlines: Deadlines
    # As of the dispatcher's newest correction:
    correction: int
    addressed: BoolArray  # (cells,)
    share_w: int
    stranded_w: int = 0  # the setpoints of homes that had stopped offering, which it counted
    # As of the newest frame:
    revision: int = 0
    goal_w: int = 0
    sent_s: float = 0.0
    pulse_s: float = 0.0
    is_final: dict[int, bool | None] = field(default_factory=dict)  # by gateway; None if silent
    is_committing: bool = False  # the next revision
    is_outcome_due: bool = True
    is_receipt_due: bool = False


class DispatchLoop:
    """Accepts shares in increasing sequence. A retry never changes an accepted share."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        log: DispatchLog,
        shard: Shard,
        scope: ResourceScope,
        telemetry: TelemetryStore,
        offering: CellOffering,
        monitor: GatewayMonitor,
        tracker: Tracker,
        poll_gateway: Callable[[Gateway], None],
        send_metering: Callable[[int, dict[int, MeterReading]], None],
    ) -> None:
        """`log` is the resource's with the cells of `scope`, which `state` may not have yet."""
        self._context, self._state, self._shard = context, state, shard
        self._telemetry, self._offering = telemetry, offering
        self._monitor, self.tracker, self._poll_gateway = monitor, tracker, poll_gateway
        self.scope, self._first_log, self.proposed_sequence = scope, log, log.sequence
        self.sequences = deque([log.sequence], _RECENT_SEQUENCE_COUNT)
        self._meters = MeterCollector(
            context, len(scope.gateway_ids), context.timing.retry_s, send_metering
        )
        self.active: ActiveDispatch | None = None
        self._shares_due_s = -np.inf
        self._is_resuming = False
        self._deferred_shares: Shares | None = None  # the newest that arrived while it was
        self._previous_answers: tuple[int, Int32Array] | None = None  # with their sequence

    @property
    def _log(self) -> DispatchLog:
        log = self._state.dispatch_logs.get(self.scope.resource)
        is_current = log and (
            log.sequence > self._first_log.sequence or self.scope.has_members(log.members)
        )
        return log if log and is_current else self._first_log

    def describe_log(self) -> DispatchLog:
        """Return the log as a successor of this loop must see it."""
        log = self._log
        shares = log.shares if log.sequence == self.proposed_sequence else None
        return replace(
            log, members=self.scope.members, sequence=self.proposed_sequence, shares=shares
        )

    def close(self) -> None:
        self._context.close()

    def handle_shares(self, message: Shares) -> None:
        deadlines = read_deadlines(self._context, message)
        if deadlines is None or message.sequence < self.proposed_sequence:
            return
        self._offering.record.weather.surroundings[:] = message.terms.surroundings or np.nan
        self.tracker.terms = message.terms
        accepted, active = self._log.shares, self.active
        if message.sequence > self.proposed_sequence:
            self._accept_shares(message, deadlines)
        elif active and active.shares.sequence == message.sequence:
            if (
                deadlines.expiry_s
                > active.deadlines.expiry_s + self._context.timing.expiry_spread_s
            ):
                self._restart_dispatch(active, message, deadlines)
                return
            if message.terms.correction <= active.correction:
                active.deadlines = active.deadlines._replace(cutoff_s=deadlines.cutoff_s)
                active.is_outcome_due = True
                self._send_outcome(active)
            self._apply_correction(message)
        elif accepted and accepted.sequence == message.sequence:  # by a previous head, or too late
            self._deferred_shares = message
            self._resume_dispatch(accepted, self._context.now_s, deadlines)

    def handle_query(self, message: ShareQuery) -> None:
        if (active := self.active) and active.shares.sequence == message.sequence:
            active.is_receipt_due = True
            self._send_receipt(active)

    def handle_acknowledgement(self, gateway: Gateway, frame: Acknowledgement) -> None:
        active, tracker = self.active, self.tracker
        if not active or frame.lease_id != active.lease_id or gateway.id not in active.is_final:
            return
        if active.is_final[gateway.id] is None:
            self._request_outcome(active)
        active.is_final[gateway.id] = frame.is_final
        if frame.is_final:
            tracker.record_answers(gateway, frame.confirmed_w, active.started_s)
        may_answer = active.addressed & tracker.find_slow_cells(frame.is_final)
        expiry_s = active.deadlines.expiry_s
        self._offering.record.record_answers(
            gateway, frame.confirmed_w, may_answer, expiry_s, self.scope
        )
        self._send_outcome(active)
        self._send_receipt(active)
        if frame.is_final and self._offering.record.record_missed_setpoints(gateway, self.scope):
            self._offering.memory.commit_homes()

    def is_answer_awaited(self, frame: Acknowledgement) -> bool:
        """Return whether the setpoints are repeated until `frame`, or their outcome is unsent."""
        active = self.active
        if not active or frame.lease_id != active.lease_id:
            return False
        return active.is_outcome_due or active.is_final.get(frame.gateway, True) is None

    def handle_new_offers(self) -> None:
        """Correct if the offers no longer fit the setpoints, or allow more of the share."""
        if active := self.get_unexpired_dispatch():
            offering, goal_w = self._offering, self._compute_goal_w(active)
            powers_w = offering.setpoints_w, offering.flexibility.device_w
            error_w = sum_clipped_w(self._telemetry.table.band_start, *powers_w, self.scope.cells)
            if is_material_change(
                error_w + abs(goal_w - active.goal_w), goal_w, self.scope.home_count
            ):
                self._correct_setpoints(active, error_w)
        elif not self.active and (shares := self._log.shares) and shares.command:
            now_s, timing = self._context.now_s, self._context.timing
            left_s = (self._convert_logged_expiry().earliest_s - now_s) / timing.margins.rate_ratio
            may_resume = left_s > timing.retry_s and not shares.has_moved_homes
            if may_resume and self._offering.is_offering.any():
                started_s = self._context.convert_log_time(shares.command.logged_at).expected_s
                cutoff_s = now_s + min(timing.report_cutoff_s, left_s)
                deadlines = create_deadlines(self._context, cutoff_s, now_s + left_s)
                self._resume_dispatch(shares, started_s, deadlines)

    def handle_feedback(self) -> None:
        """Correct after the last reading that can affect the interval, or if shares are overdue."""
        if active := self.get_unexpired_dispatch():
            started_s = active.end_s - self._context.timing.dispatch_interval_s
            period_index = (self._context.now_s - started_s) // CORRECTION_PERIOD_S
            is_due = period_index == 1 and not active.shares.terms.is_absolute
            if is_due or self._context.now_s >= self._shares_due_s:
                self._correct_setpoints(active)

    def handle_reading(self, gateway: Gateway, frame: MeterReading, sequence: int) -> None:
        if self._is_reading_due(sequence):
            self._meters.add(sequence, gateway.id, frame)
            self._compare_reading(gateway, frame)

    def _compare_reading(self, gateway: Gateway, frame: MeterReading) -> None:
        """Let the tracker compare the reading that concludes a dispatch with its answers."""
        active, tracker = self.active, self.tracker
        if tracker.is_learning:
            return
        if active and active.shares.sequence == frame.sequence:
            tracker.compare_reading(gateway, frame, self._list_own_answers_w()[gateway.homes])
        elif (previous := self._previous_answers) and previous[0] == frame.sequence:
            # The gateway read the meters just before it applied the newer dispatch.
            tracker.compare_reading(gateway, frame, previous[1][gateway.homes])

    def _is_reading_due(self, sequence: int) -> bool:
        """An early reading would end the collection before the other gateways' readings arrive."""
        active = self.active
        if sequence != self._log.sequence:
            return sequence < self._log.sequence
        if active is None or active.shares.sequence != sequence:
            return False
        return self._context.now_s >= active.reading_due_s

    def get_unexpired_dispatch(self) -> ActiveDispatch | None:
        active = self.active
        return active if active and self._context.now_s < active.deadlines.expiry_s else None

    def has_inherited_setpoints(self) -> bool:
        """Homes follow the previous head's setpoints until their expected expiry, or new ones."""
        return not self.active and self._context.now_s < self._convert_logged_expiry().expected_s

    def list_answers_w(self, homes: Selection) -> Int32Array:
        """Return the change that each of `homes` has acknowledged, or `NO_ANSWER`."""
        commands = self._offering.record.evidence.commands
        has_answer = (commands.state[homes] == ACKNOWLEDGED) & bool(self.get_unexpired_dispatch())
        return np.where(has_answer, commands.held_w[homes], NO_ANSWER)

    def _list_own_answers_w(self) -> Int32Array:
        """Return `list_answers_w` of the shard, with `NO_ANSWER` outside the scope's range."""
        answers_w = np.full(len(self.scope.homes), NO_ANSWER, np.int32)
        answers_w[self.scope.home_range] = self.list_answers_w(self.scope.home_range)
        return answers_w

    def _accept_shares(self, message: Shares, deadlines: Deadlines) -> None:
        self.proposed_sequence = message.sequence
        self.sequences.append(message.sequence)
        self._expect_shares(message.terms)
        context, share_w = self._context, (message.share_w * message.present).astype(np.int32)
        self.tracker.record_share(total_w := int(share_w.sum()))
        due_s = self._compute_due_s(
            message.terms, context.now_s + context.timing.dispatch_interval_s
        )
        command = self.tracker.plan_command(total_w, message.present, due_s, deadlines.expiry_s)
        time, duration_s = context.create_log_time(), deadlines.expiry_s - context.now_s
        terms = CommandTerms(
            time, duration_s, message.present, total_w, 0, message.terms.correction, command.pulse
        )
        entry = AcceptedShares(
            message.sequence,
            message.present,
            share_w,
            terms=message.terms,
            band_w=command.band_w,
            has_prompt_answers=self.tracker.has_prompt_answers,
            command=terms,
            resource=self.scope.resource,
            members=self.scope.members,
        )

        def send_shares() -> None:
            self._start_dispatch(
                self._create_dispatch(entry, terms, context.now_s, deadlines), command
            )

        context.commit(entry, send_shares)

    def _resume_dispatch(
        self, shares: AcceptedShares, started_s: float, deadlines: Deadlines
    ) -> None:
        """Send the share of the newest logged command, planned for the present offers."""
        logged = self._log.commands
        if self._is_resuming or shares.sequence != self.proposed_sequence or not logged:
            return
        active = self._create_dispatch(shares, logged[-1][0], started_s, deadlines)
        due_s = self._compute_due_s(shares.terms, active.end_s)
        command = self.tracker.plan_command(
            active.goal_w, active.addressed, due_s, deadlines.expiry_s
        )

        def send_shares() -> None:
            message, self._deferred_shares, self._is_resuming = self._deferred_shares, None, False
            self._start_dispatch(active, command)
            if message:
                self.handle_shares(message)

        self._is_resuming = True
        self._context.commit(self._create_revision(active, 0, command, deadlines), send_shares)

    def _create_dispatch(
        self, shares: AcceptedShares, terms: CommandTerms, started_s: float, deadlines: Deadlines
    ) -> ActiveDispatch:
        now_s, timing = self._context.now_s, self._context.timing
        delay_s = _METERING_POINT * timing.dispatch_interval_s / timing.margins.rate_ratio
        active = ActiveDispatch(
            shares,
            LeaseId(self._context.epoch, shares.sequence),
            now_s,
            max(started_s + timing.dispatch_interval_s, now_s),
            now_s + delay_s - timing.retry_s / 2,
            deadlines,
            *(terms.correction, terms.addressed, terms.share_w, terms.stranded_w),
        )
        active.goal_w, active.is_receipt_due = self._compute_goal_w(active), terms.correction > 0
        return active

    def _start_dispatch(self, active: ActiveDispatch, command: Command) -> None:
        if self._context.now_s > active.deadlines.start_s:
            return
        if self.active and not self.tracker.is_learning:
            self._previous_answers = self.active.shares.sequence, self._list_own_answers_w()
        self.active, active.started_s = active, self._context.now_s
        record = self._offering.record
        record.returns.record_interval(
            self.scope.cells & (record.observer_counts > 0), active.end_s
        )
        self._send_commands(active, command)

    def _create_revision(
        self, active: ActiveDispatch, revision: int, command: Command, deadlines: Deadlines
    ) -> AcceptedRevision:
        terms = CommandTerms(
            self._context.create_log_time(),
            deadlines.expiry_s - self._context.now_s,
            *(active.addressed, active.share_w, active.stranded_w, active.correction),
            command.pulse,
        )
        sequence = active.shares.sequence
        return AcceptedRevision(sequence, revision, command.band_w, terms, self.scope.resource)

    def _convert_logged_expiry(self) -> Instant:
        """Return the expiry of the newest logged command."""
        if not self._log.commands:
            return Instant(-np.inf, -np.inf, -np.inf)
        terms, _ = self._log.commands[-1]
        return self._context.convert_log_time(terms.logged_at).add_duration(terms.duration_s)

    def _restart_dispatch(
        self, active: ActiveDispatch, message: Shares, deadlines: Deadlines
    ) -> None:
        """Send setpoints that last as long as a retried target. Only those give its outcome."""
        if not self._may_revise(active):
            return
        context, goal_w = self._context, self._compute_goal_w(active)
        self._expect_shares(message.terms)
        self.tracker.record_share(active.share_w)
        interval_s = context.timing.dispatch_interval_s
        due_s = self._compute_due_s(message.terms, context.now_s + interval_s)
        command = self.tracker.plan_command(goal_w, active.addressed, due_s, deadlines.expiry_s)

        def send_revision() -> None:
            active.revision, active.is_committing = entry.revision, False
            if context.now_s > deadlines.start_s:
                return
            active.started_s, active.deadlines, active.goal_w = context.now_s, deadlines, goal_w
            active.end_s, active.stranded_w, active.is_outcome_due = (
                context.now_s + interval_s,
                0,
                True,
            )
            self._send_commands(active, command)
            self._apply_correction(message)

        active.is_committing = True
        entry = self._create_revision(active, active.revision + 1, command, deadlines)
        context.commit(entry, send_revision)

    def _may_revise(self, active: ActiveDispatch) -> bool:
        is_newest = active.shares.sequence == self.proposed_sequence
        return is_newest and not active.is_committing and active.revision + 1 < REVISION_COUNT

    def _has_spare_revision(self, active: ActiveDispatch) -> bool:
        """Keep a revision for each remaining part of the interval, and the last for its end."""
        interval_s = self._context.timing.dispatch_interval_s
        part_s = max(interval_s / _INTERVAL_PART_COUNT, CORRECTION_PERIOD_S)
        remaining_s = active.end_s - CORRECTION_PERIOD_S - self._context.now_s
        return active.revision + 2 + remaining_s / part_s <= REVISION_COUNT

    def _apply_correction(self, message: Shares) -> None:
        active, key = self.get_unexpired_dispatch(), (message.sequence, message.terms.correction)
        if active and active.shares.sequence == key[0] and active.correction < key[1]:
            active.correction, active.addressed = message.terms.correction, message.present
            active.share_w = int(message.share_w @ message.present)
            active.stranded_w = self._sum_stranded_w(active)
            self._expect_shares(message.terms)
            active.is_receipt_due = True
            self._correct_setpoints(active)
            self._send_receipt(active)

    def _expect_shares(self, terms: PlanTerms) -> None:
        timing = self._context.timing
        period_s = CORRECTION_PERIOD_S if terms.is_absolute else timing.dispatch_interval_s
        self._shares_due_s = self._context.now_s + period_s + timing.retry_s / 2

    def _compute_due_s(self, terms: PlanTerms, end_s: float) -> float:
        """An absolute target's share changes every second, so it is due at once."""
        return self._context.now_s if terms.is_absolute else end_s

    def _compute_goal_w(self, active: ActiveDispatch) -> int:
        """A home that has stopped offering may still follow its setpoints, which are not moved."""
        share_w, stranded_w = active.share_w, self._sum_stranded_w(active)
        goal_w = min(
            max(share_w + active.stranded_w - stranded_w, min(share_w, 0)), max(share_w, 0)
        )
        return clip_to_offers(goal_w, self.tracker.get_available_w(active.addressed))

    def _sum_stranded_w(self, active: ActiveDispatch) -> int:
        return self._offering.estimator.sum_stranded_w(active.deadlines.expiry_s, self.scope.homes)

    def _correct_setpoints(self, active: ActiveDispatch, clipped_w: int = 0) -> None:
        """Plan new commands. If they or `clipped_w` are material, log them and then send them."""
        if not (self._may_revise(active) and self._has_spare_revision(active)):
            return
        context, timing = self._context, self._context.timing
        next_target_s = active.sent_s + timing.dispatch_interval_s + timing.report_cutoff_s
        if context.is_shed(Priority.METER_FEEDBACK) and context.now_s < next_target_s:
            return
        tracker, goal_w = self.tracker, self._compute_goal_w(active)
        due_s = self._compute_due_s(active.shares.terms, active.end_s)
        command = tracker.plan_command(goal_w, active.addressed, due_s, active.deadlines.expiry_s)
        change_w = clipped_w + tracker.compute_step_w(command)
        if not is_material_change(change_w, goal_w, self.scope.home_count):
            return
        inputs = active.correction, self._offering.offered_s

        def send_revision() -> None:
            active.revision, active.goal_w, active.is_committing = entry.revision, goal_w, False
            self._request_outcome(active)
            self._send_commands(active, command)
            if inputs != (active.correction, self._offering.offered_s):
                self.handle_new_offers()

        active.is_committing = True
        entry = self._create_revision(active, active.revision + 1, command, active.deadlines)
        self._context.commit(entry, send_revision)

    def _send_commands(self, active: ActiveDispatch, command: Command) -> None:
        context, tracker, expiry_s = self._context, self.tracker, active.deadlines.expiry_s
        self._offering.replace_setpoints(
            command, self.scope, active.addressed, expiry_s, tracker.is_learning
        )
        self._offering.record.record_setpoints_id(active.lease_id, active.addressed)
        active.sent_s, requests = context.now_s, self._telemetry.list_requests()
        active.is_final = {
            gateway.id: None
            for gateway, _ in requests
            if gateway.is_responsive and gateway.id in self.scope.gateway_ids
        }
        active.pulse_s = command.pulse.duration_s - _PULSE_DELAY_S if command.pulse else 0.0
        self._send_frames(active, active.addressed, active.revision)
        tracker.record_command(command, active.addressed, expiry_s)
        self._send_outcome(active)

    def _send_frames(
        self, active: ActiveDispatch, addressed: BoolArray, revision: int, retry_count: int = 0
    ) -> None:
        """Send the setpoints to each gateway, until it answers or becomes unresponsive.

        If a retry is not acknowledged either, telemetry can show whether they have arrived.
        """
        context, timing = self._context, self._context.timing
        deadline_s = active.sent_s + timing.report_cutoff_s - timing.retry_s / 2
        if active is not self.active or revision != active.revision or context.now_s >= deadline_s:
            return
        if None not in active.is_final.values():
            return
        mask_devices, pulse_w = self.scope.mask_devices, self._offering.pulse_w
        pulse_w = mask_devices(pulse_w) if active.pulse_s and pulse_w is not None else None
        setpoints_w = mask_devices(self._offering.setpoints_w)
        for gateway, request in self._telemetry.list_requests():
            if active.is_final.get(gateway.id, True) is None:
                if context.now_s > active.sent_s:
                    self._monitor.expect_frame(gateway, deadline_s)
                frame = Setpoints(
                    *gateway.header,
                    request.token,
                    active.lease_id,
                    timing.margins.compute_duration_s(request, active.deadlines.expiry_s),
                    _METERING_POINT * timing.dispatch_interval_s,
                    addressed[gateway.cells].view(np.uint8),
                    setpoints_w[gateway.devices],
                    revision,
                    pulse_w=None if pulse_w is None else pulse_w[gateway.devices],
                    pulse_s=active.pulse_s,
                    is_zero_target=active.shares.terms.is_zero_target,
                )
                context.send_to_gateway(gateway.id, frame)
                if retry_count == 2 and not context.is_shed(Priority.REPLANNING):
                    self._poll_gateway(gateway)
        context.call_later(
            context.compute_backoff_s(0),
            lambda: self._send_frames(active, addressed, revision, retry_count + 1),
        )

    def _send_receipt(self, active: ActiveDispatch) -> None:
        """Send any due receipt, once every responsive gateway has answered the newest frame."""
        is_awaited = any(
            active.is_final.get(gateway.id, True) is None and gateway.is_responsive
            for gateway in self._telemetry.gateways.values()
        )
        if active.is_receipt_due and not (is_awaited or active.is_committing):
            active.is_receipt_due = False
            header = DISPATCHER_GROUP, self._shard.id, active.shares.sequence, active.correction
            self._context.send_to_head(ShareReceipt(*header, active.share_w, active.goal_w))

    def _request_outcome(self, active: ActiveDispatch) -> None:
        """Until the cutoff, the report may still be waiting for another shard."""
        is_open = self._context.now_s < active.deadlines.cutoff_s and not active.correction
        active.is_outcome_due |= is_open

    def _send_outcome(self, active: ActiveDispatch) -> None:
        """Send any due outcome. Wait briefly for slow homes, and longer for a silent gateway."""
        context, offering, states = self._context, self._offering, active.is_final.values()
        due_s = active.started_s + _ANSWER_POINT * context.timing.retry_s
        if None in states:
            due_s = active.deadlines.cutoff_s - context.timing.retry_s / 2
            due_s = max(due_s, active.started_s + context.timing.retry_s / 4)  # after a late start
        if active is not self.active or not active.is_outcome_due:
            return
        if context.now_s < due_s and not all(states):
            context.call_later(due_s - context.now_s + 1e-6, lambda: self._send_outcome(active))
            return
        active.is_outcome_due = False
        answers = offering.estimator.sum_answers(active.addressed)
        self.tracker.record_late_answers(answers)
        end_s = active.end_s
        estimate = offering.estimator.estimate_unreachable(
            answers, context.now_s, end_s, self.scope
        )
        moving_goal_w = active.goal_w if active.shares.terms.is_absolute else None
        self.tracker.add_prediction(estimate, answers, end_s, moving_goal_w)
        if offering.polled:
            offering.polled.add_estimate(estimate, end_s)
        offering.rebounds.add_estimate(estimate, end_s, self.scope.cells)
        has_failed = (answers.reachable_count == 0) & (self._telemetry.home_counts > 0)
        delivery = create_delivery(len(has_failed))._replace(
            accepted_w=active.shares.share_w.astype(np.int64),
            confirmed_w=answers.confirmed_w,
            unacknowledged_w=answers.unacknowledged_w,
            failed_cell_count=has_failed.astype(np.int64),
        )
        header = self._shard.feeder_group, self._shard.id, active.shares.sequence
        context.send_to_head(
            Outcome(*header, np.ones_like(has_failed), active.goal_w, delivery, estimate)
        )
