"""One committed plan, from its shares going out to the moment that its report is due.

The report is due when every addressed shard has given its outcome, or at the cutoff.
"""

from collections.abc import Callable

import numpy as np

from cellvpp.control.dispatcher.market import Market
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import Deadlines
from cellvpp.market.offers import copy_rows
from cellvpp.protocol.entries import Plan
from cellvpp.protocol.forecast import create_delivery, create_estimate
from cellvpp.protocol.messages import Outcome


class Execution:
    """Sends shares again, unchanged, until their shard has answered. Rows are feeders."""

    def __init__(
        self,
        context: HeadContext,
        market: Market,
        plan: Plan,
        deadlines: Deadlines,
        on_due: Callable[["Execution"], None],
    ) -> None:
        self._context, self._market, self._on_due = context, market, on_due
        self.plan, self.deadlines, self.share_w = plan, deadlines, plan.share_w.astype(np.int64)
        self.end_s = context.now_s + context.timing.dispatch_interval_s
        self.delivery = create_delivery(len(plan.share_w))
        self.estimate = create_estimate(len(plan.share_w))
        self.has_answered = np.zeros(len(plan.share_w), np.bool_)
        self.goals_w: dict[int, int] = {}  # by shard, the part of its shares that it pursues
        self._unanswered_shards = market.find_addressed_shards(self.share_w)
        self._is_due = False

    def start(self) -> None:
        self._send_until_due()
        self._context.call_later(self.deadlines.cutoff_s - self._context.now_s, self._stop_waiting)
        if not self._unanswered_shards:
            self.finish()

    def send_shares(self, shard: int) -> None:
        if shard in self._unanswered_shards and not self._is_due:
            self._market.send_shares(shard, self.plan, self.share_w, self.deadlines)

    def handle_outcome(self, outcome: Outcome) -> None:
        if outcome.sequence == self.plan.sequence:
            feeders = self._market.feeders[outcome.shard]
            copy_rows(self.delivery, feeders, outcome.delivery)
            copy_rows(self.estimate, feeders, outcome.estimate)
            self.has_answered[feeders], self.goals_w[outcome.shard] = True, outcome.goal_w
            self._unanswered_shards.discard(outcome.shard)
            if not self._unanswered_shards:
                self.finish()

    def finish(self) -> None:
        """Estimate the feeders that gave no outcome, and call `on_due`."""
        self._is_due = True
        self._market.offers.complete_estimate(
            self.estimate, self.has_answered, self.end_s, self.deadlines.expiry_s
        )
        self._on_due(self)

    def _send_until_due(self) -> None:
        if not self._is_due:
            for shard in sorted(self._unanswered_shards):
                self.send_shares(shard)
            # The cutoff bounds these retries, and a lossy link needs each of them.
            self._context.call_later(self._context.compute_backoff_s(0), self._send_until_due)

    def _stop_waiting(self) -> None:
        if not self._is_due:
            for shard in self._unanswered_shards:
                self._market.offers.withdraw_offers(self._market.feeders[shard])
            self.finish()
