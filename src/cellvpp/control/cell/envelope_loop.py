"""The envelope loop of a shard's cells. One refresh runs at a time:

    telemetry -> conditions -> optimise -> backstop -> commit a round -> envelopes -> summary

A new head first sends a summary of the envelopes that it inherited. That restores dispatch at
once, and fetches the fresh grant that it needs before it can renew them.
"""

import math
from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.control.cell.alarms import AlarmTable
from cellvpp.control.cell.anomalies.monitor import AnomalyMonitor
from cellvpp.control.cell.backstop.regulator import VoltageBackstop
from cellvpp.control.cell.evidence.record import SentLeases
from cellvpp.control.cell.health import assess_cells, summarise_health
from cellvpp.control.cell.leasing.issuer import EnvelopeIssuer
from cellvpp.control.cell.measured_state import MeasuredState
from cellvpp.control.cell.offering import CellOffering
from cellvpp.control.cell.planning.fairness import CurtailmentMemory
from cellvpp.control.cell.planning.planner import EnvelopePlanner
from cellvpp.control.cell.self_supply import SelfSupplyLimiter
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.coalescing_task import CoalescingTask
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.limits.enforcement import LimitEnforcer
from cellvpp.control.model_change.preparation import ModelPreparation
from cellvpp.control.shard_model import ShardModel
from cellvpp.leases.image import is_empty
from cellvpp.leases.transition import Caps
from cellvpp.protocol.gateway_frames import LEASED
from cellvpp.protocol.grid_health import GridHealth
from cellvpp.protocol.messages import Grants, Summary

# Inherited leases have already waited for the takeover, so their renewal comes before a full plan.
_FIRST_OPTIMISATION_TIMEOUT_S: Final = 0.05


class EnvelopeLoop:
    """Keeps the homes' leases and the cells' offers current."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
        on_offers: Callable[[], None],
    ) -> None:
        self._context = context
        self._model = model
        self._telemetry = telemetry
        self._on_offers = on_offers
        self._has_inherited = not is_empty(state.ledger)
        self._summary_sent_s = -math.inf
        self._granted_token_s = -math.inf
        self._refresh_duration_s = 0.0
        self.alarms = AlarmTable(context, model)
        self.measured = MeasuredState(context, model, telemetry, state.conditions)
        self.issuer = EnvelopeIssuer(
            context, state, self.measured, telemetry, model.register.is_polled
        )
        self._curtailment = CurtailmentMemory(
            telemetry,
            model.register.solar_w,
            state.curtailment,
            context.now_s,
            context.topology.index.phase_count,
        )
        self.planner = EnvelopePlanner(self.measured, telemetry, self.issuer.ledger.limits)
        self.planner.set_weights(self._curtailment.weights)
        self.backstop = VoltageBackstop(
            model, telemetry, context.settings.planning, context.timing, self.issuer.ledger.ceilings
        )
        self.self_supply = SelfSupplyLimiter(model, telemetry, context.settings.planning)
        self.offering = CellOffering(context, state, model, telemetry)
        self.anomalies = AnomalyMonitor(context, model, telemetry)
        self.limits = LimitEnforcer(context, state, model, telemetry, self.issuer)
        self.preparation = ModelPreparation(context, state, model, self.measured)
        self.refresh = CoalescingTask(context, self._run_refresh)

    def handle_grants(self, message: Grants) -> None:
        grants = self.issuer.grants
        # Refresh at once if a cell could not have issued a full lease until now.
        deadline_s = self._context.now_s + self.issuer.direct_lease_s
        was_valid = grants.is_valid_at(deadline_s)
        grants.accept(message)
        if self._context.is_own_token(message.token):
            self._granted_token_s = max(self._granted_token_s, message.token.time_s)
        # A second round in one period is not worth its cost to a slow node, or with slow devices.
        now_s, timing = self._context.now_s, self._context.timing
        has_time = self._refresh_duration_s < timing.retry_s
        has_time &= timing.margins.settle_s < timing.renewal_s
        is_urgent = has_time and self.planner.try_schedule_refresh(grants.get_grants(now_s))
        if is_urgent or (grants.is_valid_at(deadline_s) & ~was_valid).any():
            self.refresh.request()

    def resend_summary(self) -> None:
        if self._summary_sent_s > -math.inf:
            self._send_summary()

    def _summarise_health(self) -> GridHealth:
        context, issuer, telemetry = self._context, self.issuer, self._telemetry
        health = assess_cells(
            telemetry, issuer.ledger.limits, self._model.cells, context.settings.planning
        )
        budget_w = issuer.grants.get_grants(context.now_s)[:2].T.astype(np.int64, order="C")
        return summarise_health(health, telemetry, self.alarms, budget_w)

    def _run_refresh(self) -> Task:
        context, grants = self._context, self.issuer.grants
        self._telemetry.discard_older(context.now_s - context.timing.offer_validity_s)
        has_grant = grants.is_valid_at(context.now_s).any()
        if not (has_grant or self._has_inherited or self._telemetry.status.any()):
            # A first grant requested without telemetry would hold the homes back for two rounds.
            self.refresh.finish()
            return
        yield from self.measured.update_models(self.issuer.ledger, self.offering.setpoints_w)
        self.self_supply.update_limits()
        if has_grant or not self._has_inherited:
            # Under overload the deadline cuts the optimisation short, and the round only renews.
            deadline_s = self.refresh.requested_s + context.timing.renewal_s / 2
            is_first_renewal = has_grant and self.issuer.has_inherited_leases()
            if is_first_renewal:
                deadline_s = context.now_s + _FIRST_OPTIMISATION_TIMEOUT_S
            self.planner.update_demand()
            yield from self.planner.optimise(
                grants.get_grants(context.now_s), lambda: context.now_s > deadline_s
            )
            if is_first_renewal and context.now_s > deadline_s:
                self.refresh.request()
            need_w, desired_w = self.planner.demand.need_w, self.planner.desired_w
            if entry := self._curtailment.record_plan(need_w, desired_w, context.now_s):
                context.commit(entry, lambda: None)
            yield
        if has_grant:
            ledger = self.issuer.ledger
            yield from self.backstop.update_ceilings(
                self.planner.desired_w, ledger.limits, self.offering.setpoints_w
            )
            self.issuer.set_ceilings(
                self.backstop.ceilings_w, self.backstop.get_sustained_ceilings_w()
            )
            caps = yield from self.preparation.cap_round(
                Caps(ledger.target_defaults, self.planner.desired_w), self._telemetry.status
            )
            ledger.target_defaults, desired_w = yield from self.limits.cap_round(
                caps, self.planner.demand.need_w
            )
            yield from self.issuer.start_round(
                desired_w,
                self.preparation.compute_export_thresholds_mpu(),
                lambda: context.start_task(self._publish_offers()),
                self.self_supply.apply_limits,
                self.offering.caps,
            )
        else:
            yield from self._publish_offers()

    def _publish_offers(self) -> Task:
        issuer, now_s = self.issuer, self._context.now_s
        if issuer.is_leased is None:
            is_offering = self._telemetry.status == LEASED
        else:
            is_unexpired = issuer.expiry_s > now_s
            is_offering = issuer.is_leased & is_unexpired
        text = "may still have a default that is unsafe in this model"
        self.alarms.set_alarm(None, "home", issuer.find_unsafe_defaults(), text)
        limits_w = self.self_supply.apply_limits(issuer.ledger.limits).clip(
            max=issuer.ledger.ceilings
        )
        self.offering.update_offers(
            SentLeases(limits_w, issuer.ledger.default_charges, is_offering, issuer.expiry_s)
        )
        self._send_summary()
        self._refresh_duration_s = now_s - self.refresh.requested_s
        self.refresh.finish()
        yield
        self._on_offers()
        yield from self.anomalies.assess_readings(issuer.ledger)

    def _send_summary(self) -> None:
        context, issuer = self._context, self.issuer
        if self.measured.is_outdated():
            self.refresh.request()
            return
        context.send_to_head(
            Summary(
                self._model.shard.feeder_group,
                self._model.shard.id,
                context.epoch,
                context.create_token(),
                np.ones(len(self._model.shard.cells), np.bool_),
                self.offering.offers,
                self.offering.forecast,
                self._summarise_health(),
                issuer.create_grant_request(self.planner.get_curves(), self.planner.desired_w),
                age_s=context.now_s - self.offering.offered_s,
                lease_age_s=self.offering.lease_age_s,
            )
        )
        sent_s = self._summary_sent_s = context.now_s

        def resend_unless_answered() -> None:
            if self._granted_token_s < sent_s == self._summary_sent_s:
                self._send_summary()

        context.call_later(2 * context.timing.retry_s, resend_unless_answered)
