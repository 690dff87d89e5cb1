"""Clears the newest target again, every second and on new offers, until it expires.

That follows a moving baseline, capacity that comes and goes, and unreachable homes that lapse or
return. A correction keeps its dispatch's sequence and expiry, and has a number of its own. Cells
log it before they act on it. The dispatcher does not, because it follows from the logged target.
"""

import numpy as np

from cellvpp.control.dispatcher.market import Market
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import create_deadlines
from cellvpp.leases.terms import LeaseId
from cellvpp.market.clearing import CORRECTION_PERIOD_S, clip_to_offers, is_material_change
from cellvpp.numerics.arrays import Int64Array
from cellvpp.protocol.entries import Plan
from cellvpp.protocol.gateway_frames import REVISION_COUNT


class Corrector:
    """Corrects one reported plan, in phase with the interval that ends at `end_s`."""

    def __init__(
        self,
        context: HeadContext,
        market: Market,
        plan: Plan,
        share_w: Int64Array | None,
        end_s: float,
        expiry_s: float,
    ) -> None:
        """`share_w` are the feeders' present shares, or None if they are unknown."""
        self._context, self._market, self._plan = context, market, plan
        self._share_w, self._expiry_s = share_w, expiry_s
        # The epoch orders this head's corrections after those of a previous head of the plan.
        self._correction = LeaseId(context.epoch, 0).pack()
        self._unscheduled_s = -np.inf  # the time of the last correction between two periods
        # The last period's midpoint, which its shares are for, is the end of the interval.
        remaining_s = (end_s - CORRECTION_PERIOD_S / 2 - context.now_s) % CORRECTION_PERIOD_S
        self._period_start_s = context.now_s + remaining_s - CORRECTION_PERIOD_S
        context.call_later(remaining_s, self._run_period)

    def stop(self) -> None:
        self._expiry_s = -np.inf

    def handle_new_offers(self) -> None:
        """Correct at once, unless that rate would use up the revisions within an interval."""
        min_gap_s = 2 * self._context.timing.dispatch_interval_s / REVISION_COUNT
        if self._context.now_s >= self._unscheduled_s + min_gap_s and self._correct_plan():
            self._unscheduled_s = self._context.now_s

    def _run_period(self) -> None:
        if self._context.now_s < self._expiry_s:
            self._context.call_later(CORRECTION_PERIOD_S, self._run_period)
            self._period_start_s = self._context.now_s
            self._correct_plan()

    def _correct_plan(self) -> bool:
        """Send new shares and return True, unless the present ones deliver about as much."""
        market, now_s = self._market, self._context.now_s
        if now_s >= self._expiry_s:
            return False
        time_s = market.compute_effect_time_s(self._period_start_s)
        share_w = market.clear_target(self._plan.request, time_s).share_w
        if self._share_w is not None:
            available_w = market.offers.get_available_w(now_s)
            kept_w = sum(
                clip_to_offers(int(self._share_w[feeders].sum()), available_w[feeders])
                for feeders in market.feeders
            )
            if not is_material_change(int(share_w.sum()) - kept_w, kept_w, market.home_count):
                return False
        self._correction, self._share_w = self._correction + 1, share_w
        deadlines = create_deadlines(self._context, now_s + CORRECTION_PERIOD_S, self._expiry_s)
        for shard in sorted(market.find_addressed_shards(share_w)):
            market.send_shares(shard, self._plan, share_w, deadlines, self._correction)
        return True


def resume_corrections(context: HeadContext, market: Market, plan: Plan | None) -> Corrector | None:
    """Correct a previous head's `plan`, for as long as the log clock proves it to be unexpired."""
    if not (plan and plan.logged_at):
        return None
    logged = context.convert_log_time(plan.logged_at)
    end_s = logged.expected_s + context.timing.dispatch_interval_s
    expiry_s = logged.earliest_s + plan.duration_s / context.timing.margins.rate_ratio
    return Corrector(context, market, plan, None, end_s, expiry_s)
