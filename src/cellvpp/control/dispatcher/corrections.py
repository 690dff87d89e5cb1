"""Clears an absolute target again between dispatches, as the metered baseline moves.

A correction keeps its dispatch's sequence and expiry, and has a number of its own. The cells log it
before they act on it. The dispatcher does not, because a new head corrects only its own dispatches.
"""

from typing import Final

import numpy as np

from cellvpp.control.dispatcher.execution import Execution
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import Deadlines
from cellvpp.market.clearing import CORRECTION_PERIOD_S
from cellvpp.protocol.entries import Plan

_MIN_CHANGE_HOME_W: Final = 1.0  # of the sum of the shares, per home


class Corrector:
    """Corrects one plan, until `stop` or the plan's expiry."""

    def __init__(
        self, context: HeadContext, market: Market, execution: Execution, expiry_s: float
    ) -> None:
        self._context, self._market = context, market
        self._execution, self._expiry_s = execution, expiry_s
        self._correction_count = 0
        context.call_later(CORRECTION_PERIOD_S, self._correct_plan)

    def stop(self) -> None:
        self._expiry_s = -np.inf

    def _correct_plan(self) -> None:
        context, market = self._context, self._market
        if context.now_s >= self._expiry_s:
            return
        context.call_later(CORRECTION_PERIOD_S, self._correct_plan)
        if not market.has_metered_baselines():
            return
        previous = self._execution.plan
        plan = market.create_plan(previous.sequence, previous.request)
        change_w = abs(int(plan.share_w.sum()) - int(previous.share_w.sum()))
        if change_w > _MIN_CHANGE_HOME_W * market.home_count:
            self._execution.replace_plan(plan)
            self._send_shares(plan)

    def _send_shares(self, plan: Plan) -> None:
        market, now_s = self._market, self._context.now_s
        self._correction_count += 1
        share_w = plan.share_w.astype(np.int64)
        deadlines = Deadlines(min(now_s + CORRECTION_PERIOD_S, self._expiry_s), self._expiry_s)
        for shard, feeders in enumerate(market.feeders):
            terms = market.create_terms(plan, shard)._replace(correction=self._correction_count)
            present = np.ones_like(share_w[feeders], np.bool_)
            market.links[shard].send_shares(
                plan.sequence, deadlines, present, share_w[feeders], plan.allowance_w, terms
            )
