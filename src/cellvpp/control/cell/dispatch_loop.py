"""The dispatch loop of a shard's cells, which is the critical path and does no voltage math.

shares -> commit (accepted) -> setpoints to homes -> acknowledgements -> outcome to feeders
"""

from collections.abc import Container
from dataclasses import dataclass
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array, Int64Array
from cellvpp.control.cell.gateway_monitor import GatewayMonitor
from cellvpp.control.cell.offering import CellOffering
from cellvpp.control.cell.revision import (
    Revision,
    add_returned_power,
    compute_clipped_w,
    divide_deferred_w,
    find_cells_above_ceilings,
    plan_revision,
)
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.control.cell.tracking.tracker import Tracker
from cellvpp.control.estimation.acknowledgements import SentSetpoints, Tally
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import Deadlines, read_deadlines
from cellvpp.leases.terms import LeaseId
from cellvpp.market.setpoints import compute_remainder_w, split_shares
from cellvpp.market.shortfall import PlanTerms
from cellvpp.model.topology import Shard
from cellvpp.protocol.entries import AcceptedRevision, AcceptedShares
from cellvpp.protocol.forecast import EXPECTED, HIGH, LOW
from cellvpp.protocol.gateway_frames import (
    NO_ANSWER,
    REVISION_COUNT,
    Acknowledgement,
    MeterReading,
    Setpoints,
)
from cellvpp.protocol.messages import (
    ACCEPTED,
    DELIVERED,
    ESTIMATE,
    OUTCOME_COLUMN_COUNT,
    Outcome,
    Shares,
)

_METERING_POINT: Final = 0.9  # of the dispatch interval
_DEFERRAL_POINT: Final = 0.85  # likewise; when setpoints start to offset the interval's lapses
# A gateway that waited this fraction of `report_cutoff_s` has slow links: missing homes are late.
_SLOW_LINK_FRACTION: Final = 0.5
_MIN_RETURNED_HOME_W: Final = 10  # of ended lapses, at which a correction precedes the next target
_CORRECTION_TIMEOUT_S: Final = 1.2  # after which no correction from the dispatcher is expected


@dataclass
class ActiveDispatch:
    """The newest accepted dispatch that this head has turned into setpoints."""

    shares: AcceptedShares
    lease_id: LeaseId
    started_s: float
    deadlines: Deadlines
    sent: SentSetpoints
    tallies: dict[int, Tally]  # by gateway
    clipped_w: Int64Array  # (cells,) confirmed power that newer offers no longer allow
    awaited_gateways: set[int]
    acknowledgements: dict[int, Acknowledgement]
    correction: int  # the dispatcher's newest
    total_share_w: int  # as of that correction
    is_revised: BoolArray | bool = False  # (homes,) those that a revision gave setpoints
    returned_w: Int64Array | None = None  # the sum of its revisions' `returned_w`
    is_return_sent: bool = False  # the revision for all of `returned_w` has been sent
    revision: int = 0
    is_revising: bool = False  # the next revision is being committed


class DispatchLoop:
    """Accepts shares in increasing sequence. A retry never changes an accepted share."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        shard: Shard,
        telemetry: TelemetryStore,
        offering: CellOffering,
        monitor: GatewayMonitor,
        tracker: Tracker,
    ) -> None:
        self._tracker = tracker
        self._context = context
        self._state = state
        self._shard = shard
        self._telemetry = telemetry
        self._offering = offering
        self._monitor = monitor
        self._proposed_sequence = state.last_sequence
        self.active: ActiveDispatch | None = None
        self._shares_due_s = -np.inf
        self._all_cells = np.ones(len(shard.cells), np.bool_)
        offering.endurance.restore_state(state.energy, context.settings.read_wall_clock)

    def handle_shares(self, message: Shares) -> None:
        deadlines = read_deadlines(self._context, message)
        if deadlines is None or message.sequence < self._proposed_sequence:
            return
        accepted = self._state.shares
        if message.sequence > self._proposed_sequence:
            self._proposed_sequence = message.sequence
            self._expect_shares(message.terms)
            entry = self._create_entry(message)
            self._context.commit(entry, lambda: self._actuate_shares(entry, deadlines))
            if entry.band_w is None:
                share_w = entry.share_w
                self._context.call_during_write(lambda: self._offering.prepare_setpoints(share_w))
        elif (active := self.active) and active.shares.sequence == message.sequence:
            if message.terms.correction > active.correction:
                active.correction = message.terms.correction
                self._expect_shares(message.terms)
                active.total_share_w = int(message.share_w @ message.present)
                self.correct_setpoints()
            else:
                self._retry_dispatch(active, deadlines)
        elif accepted and accepted.sequence == message.sequence:
            self._actuate_shares(accepted, deadlines)

    def handle_acknowledgement(self, gateway: Gateway, frame: Acknowledgement) -> None:
        active = self.active
        if not active or frame.lease_id != active.lease_id:
            return
        if gateway.id not in active.awaited_gateways:
            return
        active.acknowledgements[gateway.id] = frame
        if frame.is_final:
            active.awaited_gateways.remove(gateway.id)
        if not active.awaited_gateways:  # otherwise the next dispatch would wait for this pass
            self._context.call_after_pause(self._offering.estimator.store_incomplete_answers)
        waited_s = self._context.now_s - active.started_s
        is_slow = waited_s > _SLOW_LINK_FRACTION * self._context.timing.report_cutoff_s
        if frame.is_final and (is_slow or self._tracker.is_closed_loop):
            self._tracker.record_answers(gateway, frame.confirmed_w, waited_s)
        elif frame.is_final:
            self._tracker.record_prompt_answers()
        if self._tracker.is_closed_loop:
            is_metered = self._tracker.find_metered_cells()
            active.sent = active.sent._replace(is_closed_loop=True, is_metered=is_metered)
        self._tally_answers(active, gateway, frame.confirmed_w, is_slow or not frame.is_final)
        if not active.awaited_gateways and self._offering.estimator.share_correction_w.any():
            self._revise_setpoints(active)  # first, because a final outcome can close the report
        self._send_outcome(active)

    def is_reading_due(self, sequence: int) -> bool:
        """An early reading would end the collection before the other gateways' readings arrive."""
        active, timing = self.active, self._context.timing
        if sequence != self._state.last_sequence:
            return sequence < self._state.last_sequence
        if active is None or active.shares.sequence != sequence:
            return False
        delay_s = _METERING_POINT * timing.dispatch_interval_s / timing.margins.rate_ratio
        return self._context.now_s >= active.started_s + delay_s - timing.retry_s / 2

    def stop_awaiting(self, gateway: Gateway) -> None:
        if self.active and gateway.id in self.active.awaited_gateways:
            self.active.awaited_gateways.remove(gateway.id)
            self._send_outcome(self.active)

    def handle_new_offers(self) -> None:
        if not (active := self._get_unexpired_dispatch()):
            # The backstop and the compliance monitor count `setpoints_w` as in force.
            self._offering.setpoints_w = np.zeros_like(self._offering.setpoints_w)
        if digest := self._offering.endurance.record_setpoints(self._offering.setpoints_w):
            self._context.commit(digest, lambda: None)
        if self._tracker.is_closed_loop:
            self._tracker.record_offers()
        if active:
            self._revise_setpoints(active)

    def handle_feedback(self) -> None:
        """Correct after a reading, if the dispatcher's next target or correction is overdue."""
        if self._context.now_s >= self._shares_due_s:
            self.correct_setpoints()

    def correct_setpoints(self, is_required: bool = False) -> None:
        """Run one step of the closed loop."""
        active, offering = self._get_unexpired_dispatch(), self._offering
        if not (active and self._tracker.is_closed_loop and self._can_revise(active)):
            return
        terms, addressed = active.shares.terms, active.shares.addressed
        share_w = active.total_share_w
        if not terms.is_absolute:  # otherwise the dispatcher's corrections include it
            share_w += int(offering.estimator.share_correction_w.sum())
        due_s = self._compute_due_s(terms, active.started_s)
        band_w = self._tracker.plan_commands(share_w, addressed, due_s)
        if is_required or self._tracker.is_material_change(band_w, share_w):
            self._commit_revision(
                active, Revision(addressed, offering.divide_commands(band_w), band_w)
            )

    def compare_reading(self, gateway: Gateway, frame: MeterReading) -> None:
        """Let the tracker compare the reading that concludes a dispatch with its answers."""
        active = self.active
        if active and active.shares.sequence == frame.sequence and not active.revision:
            answers = active.acknowledgements.get(gateway.id)
            if answers and not active.sent.has_allowance:
                self._tracker.compare_reading(gateway, frame, active.tallies[gateway.id])

    def _get_unexpired_dispatch(self) -> ActiveDispatch | None:
        active = self.active
        return active if active and self._context.now_s < active.deadlines.expiry_s else None

    def _expect_shares(self, terms: PlanTerms) -> None:
        timing = self._context.timing
        target_timeout_s = timing.dispatch_interval_s + timing.retry_s
        timeout_s = _CORRECTION_TIMEOUT_S if terms.is_absolute else target_timeout_s
        self._shares_due_s = self._context.now_s + timeout_s

    def _compute_due_s(self, terms: PlanTerms, started_s: float) -> float:
        """An absolute target's share changes every second, so it is due at once."""
        return started_s + (0 if terms.is_absolute else self._context.timing.dispatch_interval_s)

    def _create_entry(self, message: Shares) -> AcceptedShares:
        share_w, band_w = (message.share_w * message.present).astype(np.int32), None
        available_w = self._offering.offers.available_w
        offered_w = share_w - compute_remainder_w(share_w.astype(np.int64), available_w)
        if self._tracker.is_closed_loop:
            self._tracker.record_share(int(offered_w.sum()))
            due_s = self._compute_due_s(message.terms, self._context.now_s)
            band_w = self._tracker.plan_commands(int(share_w.sum()), message.present, due_s)
        return AcceptedShares(
            message.sequence,
            message.present,
            share_w,
            offered_w=offered_w.astype(np.int32),
            terms=message.terms,
            band_w=band_w,
        )

    def _revise_setpoints(self, active: ActiveDispatch) -> None:
        """Keep each cell's change as planned after new envelopes have clipped or freed power."""
        telemetry, offering = self._telemetry, self._offering
        if self._tracker.is_closed_loop:
            is_above = find_cells_above_ceilings(telemetry.table, offering, offering.is_offering)
            returned_w = abs(offering.estimator.share_correction_w.sum())
            has_returns = returned_w > _MIN_RETURNED_HOME_W * len(self._shard.homes)
            if is_above.any() or (has_returns and not active.shares.terms.is_absolute):
                self.correct_setpoints(is_required=True)
            return
        confirmed_w = self.collect_answers(active)
        if self._context.now_s < active.deadlines.start_s:
            self._report_clipped_power(active, confirmed_w)
        if active.awaited_gateways or not self._can_revise(active):
            return
        has_setpoints = (confirmed_w != NO_ANSWER) | active.is_revised
        if revision := plan_revision(telemetry.table, self._offering, has_setpoints):
            active.is_revised |= self._offering.is_offering & telemetry.expand_to_homes(
                revision.addressed
            )
            active.is_return_sent = False
            self._report_returned_homes(active, revision.returned_w)
            self._offering.estimator.clear_share_correction()
            self._commit_revision(active, revision)

    def _add_deferred_power(self, shares: AcceptedShares) -> None:
        active, offering = self._get_unexpired_dispatch(), self._offering
        if active and active.shares is shares:
            offering.estimator.share_correction_w += divide_deferred_w(
                active.total_share_w, shares.terms.deferred_w, offering.offers.available_w
            )
            self._revise_setpoints(active)

    def _can_revise(self, active: ActiveDispatch) -> bool:
        is_newest = active.shares.sequence == self._proposed_sequence
        return is_newest and not active.is_revising and active.revision + 1 < REVISION_COUNT

    def _commit_revision(self, active: ActiveDispatch, revision: Revision) -> None:
        offers = self._offering.offers

        def send_revision() -> None:
            active.revision, active.is_revising = entry.revision, False
            self._offering.setpoints_w = revision.setpoints_w
            self._send_frames(active, revision.addressed, self._telemetry.gateways)
            self._tracker.record_command(revision.band_w, active.deadlines.expiry_s)
            if active.returned_w is not None and not active.is_return_sent:
                active.is_return_sent = True
                self._send_outcome(active)
            if self._offering.offers is not offers:
                self._revise_setpoints(active)

        active.is_revising = True
        entry = AcceptedRevision(active.shares.sequence, active.revision + 1, revision.band_w)
        self._context.commit(entry, send_revision)

    def collect_answers(self, active: ActiveDispatch) -> Int32Array:
        """Return the change that each home of the shard has confirmed, or `NO_ANSWER`."""
        confirmed_w = np.full(len(self._telemetry.status), NO_ANSWER, np.int32)
        for gateway_id, frame in active.acknowledgements.items():
            confirmed_w[self._telemetry.gateways[gateway_id].homes] = frame.confirmed_w
        return confirmed_w

    def _tally_answers(
        self, active: ActiveDispatch, gateway: Gateway, confirmed_w: Int32Array, is_waiting: bool
    ) -> None:
        active.tallies[gateway.id] = self._offering.estimator.tally_answers(
            active.sent, gateway, confirmed_w, is_waiting
        )

    def _report_clipped_power(self, active: ActiveDispatch, confirmed_w: Int32Array) -> None:
        """Update the outcome, because the report may still be waiting for another shard."""
        clipped_w = compute_clipped_w(self._telemetry.table, self._offering, confirmed_w)
        if (clipped_w != active.clipped_w).any():
            active.clipped_w = clipped_w
            self._send_outcome(active)

    def _report_returned_homes(self, active: ActiveDispatch, returned_w: Int64Array) -> None:
        if returned_w.any() and self._context.now_s < active.deadlines.start_s:
            active.returned_w = returned_w + (0 if active.returned_w is None else active.returned_w)
            self._send_outcome(active)

    def _actuate_shares(self, shares: AcceptedShares, deadlines: Deadlines) -> None:
        if self._context.now_s > deadlines.start_s:
            return
        offering, now_s = self._offering, self._context.now_s
        if offering.caps:
            offering.caps.record_dispatch(shares, deadlines.expiry_s)
        if shares.band_w is None:
            offered_w = offering.replace_setpoints(shares.share_w)
        else:
            offered_w = offering.setpoints_w = offering.divide_commands(shares.band_w)
        sent = SentSetpoints(
            offering.setpoints_w,
            offered_w,
            offering.setpoints_w is not offered_w,
            offering.is_offering,
            shares.addressed,
            deadlines.expiry_s,
            offering.estimator.start_dispatch(shares.terms, now_s),
            self._tracker.is_closed_loop,
            self._tracker.find_metered_cells(),
        )
        self.active = ActiveDispatch(
            shares,
            LeaseId(self._context.epoch, shares.sequence),
            now_s,
            deadlines,
            sent,
            tallies={},
            clipped_w=np.zeros_like(shares.share_w, np.int64),
            awaited_gateways={
                gateway.id
                for gateway, _ in self._telemetry.list_requests()
                if gateway.is_responsive
            },
            acknowledgements={},
            correction=shares.terms.correction,
            total_share_w=int(shares.share_w.sum()),
        )
        self._send_setpoints(self.active)
        if (band_w := shares.band_w) is None:
            share_w = shares.share_w.astype(np.int64)
            band_w = split_shares(share_w, offering.offers.available_w).astype(np.int32)
        self._tracker.record_command(band_w, deadlines.expiry_s)
        if shares.terms.deferred_w:
            delay_s = _DEFERRAL_POINT * self._context.timing.dispatch_interval_s
            self._context.call_later(delay_s, lambda: self._add_deferred_power(shares))
        if not self.active.awaited_gateways:
            self._send_outcome(self.active)

    def _retry_dispatch(self, active: ActiveDispatch, deadlines: Deadlines) -> None:
        active.deadlines = deadlines
        for gateway_id in active.awaited_gateways - active.acknowledgements.keys():
            self._monitor.expect_frame(self._telemetry.gateways[gateway_id], deadlines.start_s)
        self._send_setpoints(active)
        self._send_outcome(active)

    def _send_setpoints(self, active: ActiveDispatch) -> None:
        self._send_frames(active, active.shares.addressed, active.awaited_gateways)

    def _send_frames(
        self, active: ActiveDispatch, addressed: BoolArray, gateway_ids: Container[int]
    ) -> None:
        timing = self._context.timing
        for gateway, request in self._telemetry.list_requests():
            if gateway.id in gateway_ids:
                frame = Setpoints(
                    *gateway.header,
                    request.token,
                    active.lease_id,
                    timing.margins.compute_duration_s(request, active.deadlines.expiry_s),
                    _METERING_POINT * timing.dispatch_interval_s,
                    addressed[gateway.cells].view(np.uint8),
                    self._offering.setpoints_w[gateway.devices],
                    active.revision,
                )
                self._context.send_to_gateway(gateway.id, frame)

    def _send_outcome(self, active: ActiveDispatch) -> None:
        power_w = np.zeros((len(self._all_cells), OUTCOME_COLUMN_COUNT), np.int64)
        has_failed = self._telemetry.home_counts > 0
        for gateway in self._telemetry.gateways.values():
            if gateway.id not in active.tallies:
                no_answers_w = np.full(len(gateway.home_indices), NO_ANSWER, np.int32)
                self._tally_answers(active, gateway, no_answers_w, is_waiting=False)
                self._offering.estimator.record_missing_acknowledgement(active.sent, gateway)
            power_w[gateway.cells] += active.tallies[gateway.id].power_w
            has_failed[gateway.cells] &= active.tallies[gateway.id].has_failed
        power_w[:, ACCEPTED] = active.shares.share_w
        if active.returned_w is not None:
            is_absolute, is_sent = active.shares.terms.is_absolute, active.is_return_sent
            add_returned_power(power_w, active.returned_w, is_absolute, is_sent)
        if active.sent.is_closed_loop:
            end_s = active.started_s + self._context.timing.dispatch_interval_s
            is_absolute = active.shares.terms.is_absolute
            with self._tracker.assume_corrections(
                active.total_share_w, end_s if is_absolute else -np.inf
            ):
                self._tracker.apply_prediction(power_w, has_failed, end_s, is_absolute)
        elif active.clipped_w.any():
            power_w[:, DELIVERED] -= active.clipped_w
            power_w[:, ESTIMATE][:, [EXPECTED, LOW, HIGH]] -= active.clipped_w[:, None]
        if self._offering.caps:
            self._offering.caps.add_estimate(power_w[:, ESTIMATE], active.started_s)
        self._context.send_to_head(
            Outcome(
                self._shard.feeder_group,
                self._shard.id,
                active.shares.sequence,
                not active.awaited_gateways,
                self._all_cells,
                power_w,
                has_failed.astype(np.int64),
            )
        )
