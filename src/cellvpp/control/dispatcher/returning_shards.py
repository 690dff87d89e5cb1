"""Holds a shard that returns between two targets at the power that the plan assumed of it.

Otherwise its lapse ends while the other shards still offset it, which can reverse the plant.
A shard that has accepted the dispatch does this itself, in `control.cell.revision`.
"""

import numpy as np

from cellvpp.arrays import Int64Array
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.estimation.children import estimate_baselines_w
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import Deadlines
from cellvpp.market.shortfall import compute_doubt_fraction
from cellvpp.protocol.entries import Plan
from cellvpp.protocol.forecast import EXPIRED, FALLBACK, HIGH, LOW


class ReturningShards:
    """Sends one share of `plan` to each shard that had no offer, once that shard has one."""

    def __init__(self, context: HeadContext, market: Market, plan: Plan, expiry_s: float) -> None:
        self._context, self._market = context, market
        self._plan, self._expiry_s = plan, expiry_s
        self._shards = set(range(len(market.feeders))) - market.find_addressed_shards(plan)
        if plan.request.net_export_mw is not None and market.has_metered_baselines():
            self._shards.clear()  # corrections address every shard
        self._planned_w = self._compute_assumed_w() if self._shards else 0

    def handle_summary(self, shard: int) -> None:
        market, now_s = self._market, self._context.now_s
        if shard not in self._shards or now_s >= self._expiry_s:
            return
        feeders = market.feeders[shard]
        is_available = market.offers.find_available(now_s)[feeders]
        if not is_available.any():
            return
        self._shards.remove(shard)
        share_w = np.zeros(len(market.cell_counts), np.int64)
        share_w[feeders] = (self._planned_w - self._compute_assumed_w())[feeders]
        market.offers.record_shares(share_w, now_s)
        start_s = min(now_s + self._context.timing.report_cutoff_s, self._expiry_s)
        market.links[shard].send_shares(
            self._plan.sequence,
            Deadlines(start_s, self._expiry_s),
            np.ones_like(is_available),
            share_w[feeders],
            allowance_w=0,
            terms=market.create_terms(self._plan, shard)._replace(fallback_w=None),
        )

    def _compute_assumed_w(self) -> Int64Array:
        """Return each feeder's offset as of now. For an absolute target, add its baseline."""
        plan, offers, now_s = self._plan, self._market.offers, self._context.now_s
        estimate_w = offers.estimate_for_plan(now_s)
        fraction = compute_doubt_fraction(plan.target_w, plan.totals)
        columns = [FALLBACK, HIGH if fraction > 0 else LOW]
        assumed_w = estimate_w[:, columns] @ np.array([1 - abs(fraction), abs(fraction)])
        if plan.request.net_export_mw is not None:
            totals = offers.get_offers(now_s).totals
            assumed_w += estimate_baselines_w(totals, self._market.home_count)
            assumed_w += estimate_w[:, EXPIRED]
        return np.asarray(assumed_w, np.int64)
