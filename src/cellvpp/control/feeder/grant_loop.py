"""The envelope loop of a shard's feeders. Each summary from the cells asks for one round:

summary -> optimise -> commit a round -> publish the headroom -> grants to cells
"""

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array, Int64Array
from cellvpp.control.feeder.planner import GrantPlanner
from cellvpp.control.feeder.state import FeederState
from cellvpp.control.host.coalescing_task import CoalescingTask
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.measured.feeders import MeasuredFeeders
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import encode_change
from cellvpp.leases.ledger import Ledger, Lifetimes, Requests
from cellvpp.market.offers import sum_by_parent
from cellvpp.protocol.conditions import encode_conditions
from cellvpp.protocol.entries import LeaseRound
from cellvpp.protocol.messages import GrantRequest, Grants, Summary
from cellvpp.protocol.records import HeadroomRecord


class GrantLoop:
    """A feeder's headroom is the sum of the budgets that it has checked and still honours."""

    def __init__(self, context: HeadContext, state: FeederState, model: ShardModel) -> None:
        timing = context.timing
        self._context = context
        self._state = state
        self._model = model
        self._cell_start = model.grid.mv.connection_start
        self._tree_start = model.feeders.arrays.network.connection_start  # of each MV tree's cells
        self._summary: Summary | None = None
        self._slow_grants: Int32Array | None = None  # as requested in `_summary`
        self._is_releasing: BoolArray = np.zeros(len(model.shard.cells), np.bool_)
        self._rounds = CoalescingTask(context, self._run_round)
        lifetimes = Lifetimes(
            timing.margins.compute_expiry_s(0.0, timing.slow_grant_lease_s),
            timing.margins.compute_expiry_s(0.0, timing.longest_grant_lease_s),
        )
        self.ledger = Ledger(
            model.feeders.default_grants, self._tree_start, lifetimes, context.epoch
        )
        self.ledger.inherit(state.ledger, context.now_s + state.model.old_lease_s)
        self._conditions: tuple[Int32Array, ...] = ()  # of `_summary`
        self._measured: dict[Horizon, MeasuredFeeders] = {}
        planned = model.feeders
        if context.settings.planning.measured_state:
            planned = self._get_measured(Horizon.FAST).model
        self.planned_model = planned
        self._planner = GrantPlanner(
            planned, self._tree_start, self.ledger.limits, timing.renewal_s
        )

    def handle_request(self, summary: Summary, request: GrantRequest) -> None:
        self._summary, self._slow_grants = summary, request.slow_grants
        self._conditions = request.conditions
        self._is_releasing = summary.present & ~request.has_released[Horizon.FAST]
        held_ids = request.held_id.pack() * (request.has_released & summary.present)
        for horizon in Horizon:
            self.ledger.release(held_ids[horizon], horizons=[horizon])
        self.ledger.charge_reported_defaults(request.default_grants)
        if request.curves is not None:
            self._planner.store_curves(request.curves, summary.present)
        self._rounds.request()

    def sum_budgets(self, grants: Int32Array) -> Int64Array:
        """Return each feeder's export and import total, with shape (feeders, 2)."""
        return sum_by_parent(grants[:BAND].T.astype(np.int64), self._cell_start)

    def evaluate_fit(self, horizon: Horizon, grants: Int32Array, feeders: Int32Array) -> BoolArray:
        """Default grants outlast any derate, so they must fit the least rating that one leaves."""
        model, rating_factor = self._model.feeders, self._state.rating_factor
        if horizon == Horizon.DEFAULT:
            if np.array_equal(grants, model.default_grants):
                return np.ones(len(feeders), np.bool_)
            rating_factor = np.zeros_like(rating_factor)
        return self._measured.get(horizon, model).evaluate_fit(grants, rating_factor, feeders)

    def _get_measured(self, horizon: Horizon) -> MeasuredFeeders:
        if horizon not in self._measured:
            planning, model = self._context.settings.planning, self._model
            change = planning.direct_change if horizon == Horizon.FAST else planning.polled_change
            home_counts = np.diff(model.grid.lv.connection_start)
            self._measured[horizon] = MeasuredFeeders(model.feeders, home_counts, planning, change)
        return self._measured[horizon]

    def _update_models(self) -> None:
        charges = self.ledger.compute_charges(self._context.now_s)
        for horizon, conditions in zip(
            (Horizon.FAST, Horizon.SLOW), self._conditions, strict=False
        ):
            is_changed = self._get_measured(horizon).update_conditions(conditions, charges)
            self._planner.has_new_conditions |= is_changed

    def _run_round(self) -> Task:
        planned_summary = self._summary
        self._update_models()
        yield from self._planner.optimise(
            self._state.rating_factor.copy(), self._is_releasing, self._context.now_s
        )
        if self._summary is not planned_summary:  # a grant must not outlast its conditions
            self._update_models()
        if self._summary:
            self._commit_round(self._summary)

    def _sum_fitting_budgets(self, charges_fit: BoolArray) -> Int64Array:
        """Sum the charges of the feeders where they fit, and elsewhere the newest round alone."""
        ledger, now_s = self.ledger, self._context.now_s
        newest = np.maximum(ledger.limits, ledger.compute_charges(now_s, horizon=Horizon.SLOW))
        is_fitting = charges_fit.repeat(np.diff(self._tree_start))
        return self.sum_budgets(np.where(is_fitting, ledger.compute_charges(now_s), newest)).T

    def _commit_round(self, summary: Summary) -> None:
        context, shard = self._context, self._model.shard
        ledger, timing = self.ledger, context.timing
        # A fast grant that covers an old default lets the cell's other homes grow meanwhile.
        desired = np.maximum(self._planner.desired, ledger.default_charges)
        requests = {Horizon.FAST: Requests(desired, summary.present)}
        if self._slow_grants is not None:
            requests[Horizon.SLOW] = Requests(self._slow_grants, summary.present)
        lease_id, image, fits = ledger.issue_round(requests, self.evaluate_fit, context.now_s)
        computed_w = self._sum_fitting_budgets(fits[Horizon.FAST])
        message = Grants(
            shard.cell_group,
            summary.token,
            lease_id,
            timing.longest_grant_lease_s,
            summary.present,
            np.stack([ledger.get_limits(horizon) for horizon in Horizon]),
            timing.slow_grant_lease_s if Horizon.SLOW in requests else 0.0,
        )

        def send_round() -> None:
            # Grants may have expired during a slow commit, so the charges are read again.
            record = HeadroomRecord(
                shard.feeders[0],
                lease_id,
                self.sum_budgets(self.ledger.compute_charges(context.now_s)).T,
                self._state.rating_factor.copy(),
                self._model.version,
                computed_w=computed_w,
            )
            context.publish(context.group, record)
            context.send_to_head(message)
            self._rounds.finish()

        change = encode_change(self._state.ledger, image)
        conditions = encode_conditions(self._state.conditions, self._conditions)
        context.commit(LeaseRound(change, conditions), send_round)
