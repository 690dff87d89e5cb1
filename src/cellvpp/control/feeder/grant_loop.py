"""The envelope loop of a shard's feeders. Each summary from the cells asks for one round:

summary -> optimise -> commit a round -> publish the headroom -> grants to cells
"""

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array, Int64Array
from cellvpp.control.feeder.planner import GrantPlanner
from cellvpp.control.feeder.state import FeederState
from cellvpp.control.host.coalescing_task import Repeater
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import encode_change
from cellvpp.leases.ledger import Ledger, Lifetimes, Requests
from cellvpp.market.offers import sum_by_parent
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
        self._summary: Summary | None = None
        self._slow_grants: Int32Array | None = None  # as requested in `_summary`
        self._is_releasing: BoolArray = np.zeros(len(model.shard.cells), np.bool_)
        self._rounds = Repeater(context, self._run_round)
        lifetimes = Lifetimes(
            timing.margins.compute_expiry_s(0.0, timing.slow_grant_lease_s),
            timing.margins.compute_expiry_s(0.0, timing.grant_lease_s),
        )
        self.ledger = Ledger(
            model.feeders.default_grants, self._cell_start, lifetimes, context.epoch
        )
        self.ledger.inherit(state.ledger, context.now_s + state.model.old_lease_s)
        self._planner = GrantPlanner(
            model.feeders, self._cell_start, self.ledger.limits, timing.renewal_s
        )

    def handle_request(self, summary: Summary, request: GrantRequest) -> None:
        self._summary, self._slow_grants = summary, request.slow_grants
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

    def check_fit(self, horizon: Horizon, grants: Int32Array, feeders: Int32Array) -> BoolArray:
        """Default grants outlast any derate, so they must fit the least rating that one leaves."""
        model, rating_factor = self._model.feeders, self._state.rating_factor
        if horizon == Horizon.DEFAULT:
            if np.array_equal(grants, model.default_grants):
                return np.ones(len(feeders), np.bool_)
            rating_factor = np.zeros_like(rating_factor)
        return model.check_fit(grants, rating_factor, feeders)

    def _run_round(self) -> Task:
        yield from self._planner.optimise(
            self._state.rating_factor.copy(), self._is_releasing, self._context.now_s
        )
        if self._summary:
            self._commit_round(self._summary)

    def _commit_round(self, summary: Summary) -> None:
        context, shard = self._context, self._model.shard
        ledger, timing = self.ledger, context.timing
        # A fast grant that covers an old default lets the cell's other homes grow meanwhile.
        desired = np.maximum(self._planner.desired, ledger.default_charges)
        requests = {Horizon.FAST: Requests(desired, summary.present)}
        if self._slow_grants is not None:
            requests[Horizon.SLOW] = Requests(self._slow_grants, summary.present)
        lease_id, image, _ = ledger.issue_round(requests, self.check_fit, context.now_s)
        message = Grants(
            shard.cell_group,
            summary.token,
            lease_id,
            timing.grant_lease_s,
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
            )
            context.publish(context.group, record)
            context.send_to_head(message)
            self._rounds.finish()

        context.commit(LeaseRound(encode_change(self._state.ledger, image)), send_round)
