"""The envelope loop of a shard's feeders. Each summary from the cells asks for one round:

summary -> release -> commit a round -> publish the headroom -> grants to cells
"""

from typing import Final

import numpy as np

from cellvpp.control.feeder.state import FeederState, widen_image
from cellvpp.control.host.coalescing_task import CoalescingTask
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Stage, Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.plans.grants import create_grant
from cellvpp.envelopes.safety.estimation import TierState
from cellvpp.envelopes.safety.grants import (
    BAND,
    BAND_UNIT_PU,
    LEASED_ROW_COUNT,
    Grant,
    add_leased_rows,
)
from cellvpp.envelopes.safety.rows import FeederRows, bound_feeders
from cellvpp.leases.image import encode_change
from cellvpp.leases.ledger import Ledger, Lifetimes, Round
from cellvpp.market.offers import sum_by_parent
from cellvpp.numerics.arrays import GRANT_ROW_COUNT, BoolArray, Int32Array, Int64Array
from cellvpp.protocol.entries import LeaseRound
from cellvpp.protocol.messages import GrantRequest, Grants, Summary
from cellvpp.protocol.records import HeadroomRecord

_BAND_DIGIT_COUNT: Final = 3  # as in a reading


class GrantLoop:
    """A feeder's headroom is the sum of the totals that it has checked and still honours."""

    def __init__(self, context: HeadContext, state: FeederState, model: ShardModel) -> None:
        timing = context.timing
        self._context, self._state, self._model = context, state, model
        self._phase_count = context.topology.index.phase_count
        self._tree_start = model.tiers.grid.mv.connection_start  # of each MV tree's cells
        self._newest: tuple[Summary, GrantRequest] | None = None
        # A round of grants is short, and continues a round of the cells.
        self._rounds = CoalescingTask(context, self._run_round, stage=Stage.RUNNING)
        # The grant of a cell with polled homes bounds their leases too, so it is charged as long.
        self._is_slow: BoolArray = bool(timing.polled) & np.logical_or.reduceat(
            model.register.is_polled, model.grid.lv.connection_start[:-1]
        )
        lifetimes = Lifetimes(
            timing.margins.compute_expiry_s(0.0, timing.slow_grant_lease_s),
            timing.margins.compute_expiry_s(0.0, timing.longest_grant_lease_s),
        )
        self.row_type = FeederRows
        self.target_defaults = model.feeders.default_grants  # replace the array to change it
        defaults = add_leased_rows(self.target_defaults)
        self.ledger = Ledger(defaults, self._tree_start, lifetimes, context.epoch)
        self.ledger.inherit(widen_image(state.ledger), context.now_s + state.model.old_lease_s)

    def handle_request(self, summary: Summary, request: GrantRequest) -> None:
        self._newest = summary, request
        self._rounds.request()

    def repeat_round(self) -> None:
        """Answer the newest request again."""
        self._rounds.request()

    def sum_budgets(self, grants: Int32Array) -> Int64Array:
        """Return each feeder's export and import total, with shape (feeders, 2)."""
        return sum_by_parent(grants[:BAND].T.astype(np.int64), self._model.grid.mv.connection_start)

    def create_rows(self) -> FeederRows | None:
        """Return the rows under the newest request and the present derates."""
        if self._newest is None:
            return None
        _, request = self._newest
        state, floor = TierState(*request.feeder_state), request.demand.get_floor()
        charges = self.ledger.default_charges[:BAND]
        raised = np.maximum(charges, self.target_defaults[:BAND])
        default_total_w = np.where(self._evaluate_default_totals(raised), raised, charges)
        return self.row_type(
            self._model.tiers,
            state,
            self._state.rating_factor,
            floor,
            default_total_w,
            request.demand.base_w,
            bound_feeders(self._model.tiers, state, request.demand.cap_w),
        )

    def compute_fitting_totals(
        self, rows: FeederRows, charges: Int32Array, *, has_old_defaults: bool = True
    ) -> Int32Array:
        """Return the totals of `charges`, or the newest round's where they worsen an exceeded row.

        Rule 6 also decides by cell and direction, so every total that may still grow is counted.
        No expiry ends the old default of a cell that the round did not reach, so that counts too.
        """
        lasting = self.ledger.limits
        if has_old_defaults:
            lasting = np.maximum(lasting, self.ledger.default_charges)
        charged, newest = (Grant.from_rows(each, self._phase_count) for each in (charges, lasting))
        if rows.evaluate_fit(charged).all():
            return charged.total_w
        is_fitting = rows.mark_fitting_totals(charged)
        return np.where(is_fitting, charged.total_w, rows.reduce_grant(newest).total_w)

    def _run_round(self) -> Task:
        rows = self.create_rows()
        if not (self._newest and rows):
            self._rounds.finish()
            return
        summary, request = self._newest
        yield
        self._commit_round(summary, rows, self._issue_round(summary.present, request, rows))

    def _issue_round(self, present: BoolArray, request: GrantRequest, rows: FeederRows) -> Round:
        """A cell releases its older grants in exchange for a charge of what it still uses."""
        ledger, now_s, residuals = self.ledger, self._context.now_s, request.residuals
        ledger.release(request.held_ids * present, residuals=residuals)
        ledger.charge_reported_defaults(add_leased_rows(request.default_grants))
        bands = self.target_defaults[BAND:]
        desired = np.maximum(
            create_grant(rows, request.demand).to_rows(bands), ledger.default_charges
        )
        target = add_leased_rows(self.target_defaults), desired
        proposal = ledger.start_round(target, present, self._evaluate_defaults, now_s)
        # A new model or an upgrade leaves no budgets. To keep what a cell uses is no growth.
        previous, is_new = proposal.previous, np.zeros(residuals.shape, np.bool_)
        is_new[GRANT_ROW_COUNT:] = (previous == ledger.defaults)[GRANT_ROW_COUNT:].all(axis=0)
        held = np.maximum(proposal.charges, residuals), np.where(is_new, residuals, previous)
        grant = rows.limit_round(
            *(Grant.from_rows(grants, self._phase_count) for grants in (proposal.limits, *held))
        )
        bands = np.maximum(self._describe_bands(rows, grant), bands)
        proposal = proposal._replace(limits=grant.to_rows(bands))
        return ledger.finish_round(proposal, self._is_slow, now_s)

    def _evaluate_default_totals(self, grants: Int32Array) -> BoolArray:
        """Mark the cells whose feeder fits the model's default totals, which any derate leaves."""
        fits = self.sum_budgets(grants) <= self.sum_budgets(self._model.feeders.default_grants)
        return np.repeat(fits.all(axis=1), np.diff(self._model.grid.mv.connection_start))

    def _evaluate_defaults(self, grants: Int32Array, feeders: Int32Array) -> BoolArray:
        model, is_inside = self._model, self._evaluate_default_totals(grants)
        fits: BoolArray = np.logical_and.reduceat(is_inside, self._tree_start[:-1])[feeders]
        return fits & model.feeders.evaluate_fit(grants[:GRANT_ROW_COUNT], feeders)

    def _describe_bands(self, rows: FeederRows, grant: Grant) -> Int32Array:
        """Return the band rows of N plus the allowances, which record what the round assumed."""
        planning = self._context.settings.planning
        slack_pu = rows.state.voltage_room_pu[rows.tiers.port_nodes] - grant.allowance_pu
        band_pu = slack_pu.min(axis=1) + np.array(
            [-planning.voltage_max_pu, planning.voltage_min_pu]
        )
        return np.asarray(np.rint(band_pu.T.round(_BAND_DIGIT_COUNT) / BAND_UNIT_PU), np.int32)

    def _commit_round(self, summary: Summary, rows: FeederRows, lease_round: Round) -> None:
        context, shard, ledger = self._context, self._model.shard, self.ledger
        charges = ledger.compute_charges(context.now_s)
        computed_w = self.sum_budgets(self.compute_fitting_totals(rows, charges)).T
        old_default_w = None
        if (ledger.default_charges > ledger.limits).any():
            totals_w = self.compute_fitting_totals(rows, charges, has_old_defaults=False)
            old_default_w = (computed_w - self.sum_budgets(totals_w).T).clip(0)
        message = Grants(
            shard.cell_group,
            summary.token,
            lease_round.lease_id,
            context.timing.longest_grant_lease_s,
            summary.present,
            ledger.limits,
            ledger.defaults[:GRANT_ROW_COUNT],
            self._state.rating_factor.copy(),
            context.timing.slow_grant_lease_s * bool(self._is_slow.any()),
        )

        def send_round() -> None:
            # Grants may have expired during a slow commit, so the charges are read again.
            record = HeadroomRecord(
                shard.feeders[0],
                lease_round.lease_id,
                self.sum_budgets(self.ledger.compute_charges(context.now_s)).T,
                self._state.rating_factor.copy(),
                context.topology.index.version,
                computed_w=computed_w,
                old_default_w=old_default_w,
            )
            context.publish(context.group, record)
            context.send_to_head(message)
            self._rounds.finish()

        change = encode_change(widen_image(self._state.ledger), lease_round.image)
        context.commit(LeaseRound(change, grant_row_count=LEASED_ROW_COUNT), send_round)
