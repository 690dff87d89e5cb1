"""One committed plan, from its shares going out to the moment that its report is due.

The report is due when every addressed shard has given its final outcome; or a short grace after
all have answered for every cell and little power is outstanding; or at the cutoff.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.control.dispatcher.market import Market
from cellvpp.control.dispatcher.unobserved_feeders import estimate_unobserved_errors_w
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import Deadlines
from cellvpp.protocol.entries import Plan
from cellvpp.protocol.forecast import EXPECTED, FALLBACK, HIGH, LOW
from cellvpp.protocol.messages import (
    DELIVERED,
    ESTIMATE,
    OUTCOME_COLUMN_COUNT,
    UNCONFIRMED,
    Outcome,
)

_OUTSTANDING_FRACTION: Final = 0.005  # of the target, or of the shares if they are less


class Execution:
    """Sends shares again, unchanged, until their shard has answered."""

    def __init__(
        self,
        context: HeadContext,
        market: Market,
        plan: Plan,
        deadlines: Deadlines,
        on_due: Callable[["Execution"], None],
    ) -> None:
        self._context = context
        self._market = market
        self._deadlines = deadlines
        self._on_due = on_due
        self._is_due = False
        self._is_in_grace = False
        self._all_feeders = np.ones(len(plan.share_w), np.bool_)
        self.plan = self._first_plan = plan
        self.share_w = self._first_share_w = plan.share_w.astype(np.int64)
        self.power_w = np.zeros((len(plan.share_w), OUTCOME_COLUMN_COUNT), np.int64)
        self.failed_cell_count = np.zeros(len(plan.share_w), np.int64)
        self.has_answered = np.zeros(len(plan.share_w), np.bool_)
        self._started_s = context.now_s
        # A share that no head has sent is not in doubt.
        shard_count = len(market.links) if market.has_created(plan) else 0
        self._unsent_shards = {shard for shard in range(shard_count) if not self._has_head(shard)}
        self._record_sent_shares()
        self._unfinished_shards = market.find_addressed_shards(plan)
        self._unanswered_shards = set(self._unfinished_shards)

    def start(self) -> None:
        self._send_until_due()
        self._context.call_later(
            self._deadlines.start_s - self._context.now_s, self._finish_dispatch
        )
        self._check_progress()

    def replace_plan(self, plan: Plan) -> None:
        """Report against a correction. Retries still send the first plan's shares."""
        self.plan, self.share_w = plan, plan.share_w.astype(np.int64)
        self._market.offers.record_shares(self.share_w, self._context.now_s)

    def send_shares(self, shard: int) -> None:
        if shard in self._unfinished_shards and not self._is_due:
            if shard in self._unsent_shards and self._has_head(shard):
                self._unsent_shards.remove(shard)
                self._record_sent_shares()
            feeders = self._market.feeders[shard]
            self._market.links[shard].send_shares(
                self.plan.sequence,
                self._deadlines,
                self._all_feeders[feeders],
                self._first_share_w[feeders],
                self._first_plan.allowance_w,
                self._market.create_terms(self._first_plan, shard),
            )

    def handle_outcome(self, outcome: Outcome) -> None:
        """Store a shard's newest outcome. Only a final outcome replaces a final one."""
        is_expected = outcome.is_final or outcome.shard in self._unfinished_shards
        if outcome.sequence != self.plan.sequence or not is_expected:
            return
        feeders = self._market.feeders[outcome.shard]
        self.power_w[feeders] = outcome.power_w
        self.failed_cell_count[feeders] = outcome.failed_cell_count
        self.has_answered[feeders] = True
        self._unanswered_shards.discard(outcome.shard)
        if outcome.is_final:
            self._unfinished_shards.discard(outcome.shard)
        self._check_progress()

    def _has_head(self, shard: int) -> bool:
        return self._context.get_head(self._context.topology.shards[shard].feeder_group) is not None

    def _record_sent_shares(self) -> None:
        sent_w = self._first_share_w.copy()
        for shard in self._unsent_shards:
            sent_w[self._market.feeders[shard]] = 0
        self._market.offers.record_shares(sent_w, self._started_s)

    def _send_until_due(self) -> None:
        if not self._is_due:
            for shard in sorted(self._unfinished_shards):
                self.send_shares(shard)
            self._context.call_later(self._context.timing.retry_s, self._send_until_due)

    def _check_progress(self) -> None:
        if not self._unfinished_shards:
            self._finish_dispatch()
        elif not self._unanswered_shards and not self._is_in_grace:
            power_w, estimate_w = self.power_w, self.power_w[:, ESTIMATE]
            # The previous setpoints of the homes that have not answered.
            held_w = estimate_w[:, EXPECTED] - estimate_w[:, FALLBACK] - power_w[:, DELIVERED]
            outstanding_w = np.maximum(np.abs(power_w[:, UNCONFIRMED]), np.abs(held_w)).sum()
            scale_w = min(abs(self.plan.target_w), np.abs(self.share_w).sum())
            if outstanding_w <= _OUTSTANDING_FRACTION * scale_w and not self._has_silent_cells():
                self._is_in_grace = True
                self._context.call_later(self._context.timing.report_grace_s, self._finish_dispatch)

    def _has_silent_cells(self) -> bool:
        """Return whether a report would now list cells as unavailable that may still answer."""
        feeders = self._market.feeders
        return any(self.failed_cell_count[feeders[each]].any() for each in self._unfinished_shards)

    def _finish_dispatch(self) -> None:
        if self._is_due:
            return
        self._is_due = True
        self.complete_estimate()
        for shard in self._unanswered_shards:
            self._market.offers.withdraw_offers(self._market.feeders[shard])
        self._on_due(self)

    def complete_estimate(self) -> None:
        """Store the feeders' own estimates, and estimate the feeders that gave none."""
        offers, estimate_w = self._market.offers, self.power_w[:, ESTIMATE]
        offers.record_outcome(estimate_w, self.has_answered, self._started_s)
        if len(feeders := np.flatnonzero(~self.has_answered)):
            estimate_w[feeders] = offers.estimate_for_report(feeders, self._started_s)
            has_feeder_head, has_cell_head = self._market.find_feeders_with_heads()
            # Heads that cannot commit may resume, and end their homes' lapse, at any time.
            resuming = feeders[(has_feeder_head & has_cell_head)[feeders]]
            estimate_w[resuming, LOW] = estimate_w[resuming, LOW].clip(max=0)
            estimate_w[resuming, HIGH] = estimate_w[resuming, HIGH].clip(min=0)
            # Each renewal sends a summary, unless there is no feeder head to forward it.
            feeders = feeders[(has_feeder_head | ~has_cell_head)[feeders]]
            estimate_w[feeders, EXPECTED] = offers.estimate_unrenewed_w(feeders, self._started_s)
        delivered_w = self.power_w[:, DELIVERED]
        errors_w = offers.compute_errors_w(delivered_w, self.has_answered, self._context.now_s)
        errors_w += estimate_unobserved_errors_w(self._context, self._market)
        estimate_w[:, [LOW, HIGH]] += np.outer(errors_w, (-1, 1))
