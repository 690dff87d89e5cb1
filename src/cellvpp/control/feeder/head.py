"""The head of a shard's feeders: routes each message, and sums the cells' offers."""

from collections import deque
from functools import partial
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.control.estimation.memory import TableMemory
from cellvpp.control.feeder.dispatch_loop import DispatchLoop
from cellvpp.control.feeder.grant_loop import GrantLoop
from cellvpp.control.feeder.inspector import FeederInspector
from cellvpp.control.feeder.state import FeederState
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.control.limits.identity import describe_lost_derate
from cellvpp.control.shard_model import ShardModel
from cellvpp.counters import compute_next_rating_version
from cellvpp.market.offers import sum_by_parent, sum_children
from cellvpp.model.index import ModelIndex
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import BoolArray
from cellvpp.protocol.entries import AbortModel, Derate, PrepareModel
from cellvpp.protocol.forecast import compute_leads_s
from cellvpp.protocol.grid_health import HealthTable, summarise_feeders
from cellvpp.protocol.messages import (
    METERED_OFFLINE_LEASED,
    AbortCommand,
    Call,
    Metering,
    Outcome,
    PendingChange,
    PrepareCommand,
    RoleMessage,
    Shares,
    Summary,
)
from cellvpp.protocol.model_change import ModelId
from cellvpp.protocol.requests import DerateFeeder, GetFeeder, Refusal
from cellvpp.protocol.views import FeederView

_CHANGE_POLL_PERIOD_S: Final = 0.5


class FeederHead:
    """Exists for one epoch, on the node that leads the shard's feeder group."""

    def __init__(self, context: HeadContext, state: FeederState, model: ShardModel) -> None:
        self.context = context
        self.state = state
        self.model = model
        self.grants = GrantLoop(context, state, model)
        self.dispatch = DispatchLoop(context, model)
        self._memory = TableMemory(context, self.dispatch.offers, model.shard.cells)
        self._memory.restore_table(state.cells, state.baselines_w)
        self._inspector = FeederInspector(context, state, model, self.grants, self.dispatch.offers)
        self._cell_start = model.grid.mv.connection_start
        # Two for each resource, as an old parent may not have logged them.
        self._meterings: deque[Metering] = deque()
        self._outcome_due_s = np.inf  # a later outcome may miss the report
        self._offered_s = -np.inf  # when the cells computed their newest offers
        self._lease_age_s = self._grace_s = 0.0  # at that time
        self._cell_health = HealthTable(len(model.shard.cells), context.timing)
        self._proposed_refusal: PrepareModel | None = None  # until it is committed
        self._is_polling_change = False
        self._poll_pending_change()

    def refuse_derates(self, change_id: int, model: ModelId, is_replaced: BoolArray) -> None:
        """Log that a change would lose a derate of these feeders, so later heads refuse one too."""

        def finish_commit() -> None:
            self._proposed_refusal = None
            if not self._is_polling_change:
                self._poll_pending_change()

        pending = self.state.model.pending
        if not self._proposed_refusal and change_id > (pending.change_id if pending else 0):
            entry = PrepareModel(change_id, model, False, is_replaced.astype(np.float32))
            self._proposed_refusal = entry
            self.context.commit(entry, finish_commit)

    def handle_message(self, message: RoleMessage) -> None:
        match message:
            case Shares():
                self.dispatch.handle_shares(message)
                cutoff_s = message.token.time_s + message.answer_within_s
                self._outcome_due_s = cutoff_s - self.context.timing.retry_s / 2
            case Outcome():
                self.dispatch.handle_outcome(message)
                if self._grace_s or self.context.now_s > self._outcome_due_s:
                    self._send_summary()  # the dispatcher withdraws the offers of a late shard
            case Summary():
                self._handle_summary(message)
            case PrepareCommand():
                group, factor = self.model.shard.cell_group, self.state.rating_factor.copy()
                self.context.send_to_head(replace(message, group=group, rating_factor=factor))
            case AbortCommand(change_id=change_id) if self.state.model.pending:
                self.context.commit(AbortModel(change_id), lambda: None)
            case Metering():
                self._forward_metering(message)

    def handle_call(self, call: Call, respond: Respond) -> None:
        feeders = self.model.shard.feeders
        match call.request:
            case GetFeeder(feeder_id):
                describe = partial(self._describe_feeder, feeders.index(feeder_id))
                self.context.answer_confirmed_read(respond, describe)
            case DerateFeeder(feeder_id, factor) if self._is_refused(feeder_id, factor):
                message = f"in the model change that is open, {describe_lost_derate(feeder_id)}"
                self.context.confirm_leadership(lambda: respond(Refusal("conflict", message)))
            case DerateFeeder(feeder_id, factor, rating_version):
                forced_epoch = self.context.high_water.get_forced_term(self.context.group)
                next_version = compute_next_rating_version(rating_version, forced_epoch)
                entry = Derate(feeders.index(feeder_id), factor, rating_version, next_version)
                self.context.commit(entry, lambda: respond(self._answer_derate(entry)))

    def handle_new_parent(self) -> None:
        for metering in self._meterings:
            self.context.send_to_head(metering)
        self._send_summary()

    def try_adopt_index(self, index: ModelIndex) -> bool:
        """Continue in a version with the same shard. The cell head waits for its first grants."""
        self.context.adopt_index(index)
        self.grants.repeat_round()
        self.handle_new_parent()
        return True

    def _handle_summary(self, summary: Summary) -> None:
        link = self.dispatch.link
        is_new_head = summary.epoch > link.epoch
        if not link.accept_summary(summary):
            return
        self._offered_s = self.context.now_s - summary.age_s
        self._lease_age_s, self._grace_s = summary.lease_age_s, summary.grace_s
        self.dispatch.offers.update_offers(slice(None), summary, self.context.now_s)
        self._cell_health.update_rows(0, summary.health, summary.present, self.context.now_s)
        if summary.grant_request:  # a new head's first offers precede its state estimate
            self.grants.handle_request(summary, summary.grant_request)
        self._send_summary()
        if is_new_head:
            self.dispatch.send_shares()
        if not summary.present.all():
            self._memory.commit_table()

    def _forward_metering(self, message: Metering) -> None:
        present = self.dispatch.all_feeders
        power_w, is_cut = message.power_w * message.present[:, None], ~message.present
        if is_cut.any():
            offers = self.dispatch.offers.get_offers(self.context.now_s)
            power_w[is_cut, METERED_OFFLINE_LEASED] = -offers.unreachable_lapse_change_w[is_cut]
        power_w = sum_by_parent(power_w, self._cell_start)
        metering = replace(message, group=DISPATCHER_GROUP, present=present, power_w=power_w)
        self._meterings.append(metering)
        while len(self._meterings) > 2 * max(self.dispatch.count_resources(), 1):
            self._meterings.popleft()
        self.context.send_to_head(metering)

    def _send_summary(self) -> None:
        context, cell_start = self.context, self._cell_start
        if context.now_s >= self._offered_s + context.timing.offer_validity_s + self._grace_s:
            return
        offers, times_s = self.dispatch.offers, self._offered_s + compute_leads_s(context.timing)
        health = summarise_feeders(
            self._cell_health.get_health(context.now_s),
            cell_start,
            self.grants.sum_budgets(self.grants.ledger.compute_charges(context.now_s)),
        )
        context.send_to_head(
            Summary(
                DISPATCHER_GROUP,
                self.model.shard.id,
                context.epoch,
                context.create_token(),
                self.dispatch.all_feeders,
                sum_children(offers.get_offers(self._offered_s), cell_start),
                sum_children(offers.compute_forecast(self._offered_s, times_s), cell_start),
                health,
                grant_request=None,
                age_s=context.now_s - self._offered_s,
                lease_age_s=self._lease_age_s,
                grace_s=self._grace_s,
            )
        )

    def _describe_feeder(self, feeder: int) -> FeederView:
        health = self._cell_health.get_health(self.context.now_s)
        return self._inspector.describe_feeder(feeder, health)

    def _is_refused(self, feeder_id: int, factor: float) -> bool:
        feeder = self.model.shard.feeders.index(feeder_id)
        entries = self._proposed_refusal, self.state.model.pending
        return any(entry and factor < entry.rating_factor[feeder] for entry in entries)

    def _poll_pending_change(self) -> None:
        pending = self.state.model.pending
        self._is_polling_change = pending is not None
        if pending:
            shard_id = self.model.shard.id
            self.context.send_to_head(PendingChange(DISPATCHER_GROUP, shard_id, pending.change_id))
            self.context.call_later(_CHANGE_POLL_PERIOD_S, self._poll_pending_change)

    def _answer_derate(self, entry: Derate) -> FeederView | Refusal:
        """A repeated request succeeds as long as no other derate has followed it."""
        view = self._describe_feeder(entry.feeder)
        is_newest = view.rating_version == entry.next_version
        if is_newest and self.state.rating_factor[entry.feeder] == np.float32(entry.factor):
            return view
        return Refusal(
            "conflict",
            f"feeder {view.id} has rating_version {view.rating_version}, "
            f"not {entry.rating_version}, and keeps rating_factor {view.rating_factor}",
        )
