"""Clears the newest target again, every second and on new offers, until it expires.

That follows a moving baseline, capacity that comes and goes, and unreachable homes that lapse or
return. A correction keeps its dispatch's sequence and expiry, and has a number of its own. Cells
log it before they act on it. The dispatcher does not, because it follows from the logged target.

Invariant: whichever corrections a fault keeps from whichever shards, the shares in force sum to no
more than was cleared. A correction moves all shards one way, and gives a shard the power that
another held only after that one's `ShareReceipt`.
"""

from typing import Final

import numpy as np

from cellvpp.control.dispatcher.market import Market
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import create_deadlines
from cellvpp.leases.terms import LeaseId
from cellvpp.market.clearing import CORRECTION_PERIOD_S, clear_offers, is_material_change
from cellvpp.market.offers import DOWN, UP, sum_by_parent
from cellvpp.numerics.arrays import BoolArray, Int64Array
from cellvpp.protocol.entries import Plan
from cellvpp.protocol.gateway_frames import REVISION_COUNT
from cellvpp.protocol.messages import ShareQuery, ShareReceipt

# Both a clearing's cost and the rate of new offers grow with the shard count. This gap between
# clearings, for each shard, bounds their share of the head's time. See journal/time-table.md.
_CLEARING_GAP_S_PER_SHARD: Final = 0.001
_MAX_UNLIMITED_SHARD_COUNT: Final = 16  # so few shards send under ten offers a second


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
        self._expiry_s = expiry_s
        first_feeders = [feeders.start for feeders in market.feeders]
        self._feeder_start = np.array([*first_feeders, len(plan.share_w)], np.int32)
        # By shard: its newest share, and the range of those that its setpoints may still serve.
        planned_w = self._sum_shards(plan.share_w.astype(np.int64))
        self._share_w = planned_w if share_w is None else self._sum_shards(share_w)
        self._held_w = np.array([planned_w, planned_w], np.float64)
        self._awaited: dict[int, int | None] = {}  # by shard, the correction that lacks a receipt
        self._is_withholding, self._query_end_s = False, -np.inf
        if share_w is None:
            self._query_end_s = context.now_s + context.timing.retry_s
            self._held_w[UP], self._held_w[DOWN] = np.inf, -np.inf
            self._awaited, self._is_withholding = dict.fromkeys(range(len(planned_w))), True
            for shard in market.shards:
                context.send_to_head(ShareQuery(shard.cell_group, plan.sequence))
        # The epoch orders this head's corrections after those of a previous head of the plan.
        self._correction = LeaseId(context.epoch, 0).pack()
        self._unscheduled_s = -np.inf  # the time of the last correction between two periods
        self._is_in_gap = self._is_clearing_deferred = False
        # The last period's midpoint, which its shares are for, is the end of the interval.
        remaining_s = (end_s - CORRECTION_PERIOD_S / 2 - context.now_s) % CORRECTION_PERIOD_S
        self._period_start_s = context.now_s + remaining_s - CORRECTION_PERIOD_S
        context.call_later(remaining_s, self._run_period)

    def stop(self) -> None:
        self._expiry_s = -np.inf

    def handle_new_offers(self) -> None:
        """Correct at once, unless that rate would use up the revisions within an interval."""
        min_gap_s = 2 * self._context.timing.dispatch_interval_s / REVISION_COUNT
        now_s = self._context.now_s
        if now_s < self._unscheduled_s + min_gap_s:
            return
        if self._is_in_gap:
            self._is_clearing_deferred = True
            return
        if (shard_count := len(self._share_w)) > _MAX_UNLIMITED_SHARD_COUNT:
            half_gap_s = _CLEARING_GAP_S_PER_SHARD * shard_count / 2
            # Timers fire after a backlog of messages, and the second starts after this clearing
            # has ended, however long it takes.
            self._is_in_gap, call_later = True, self._context.call_later
            call_later(half_gap_s, lambda: call_later(half_gap_s, self._end_gap))
        if self._correct_plan():
            self._unscheduled_s = now_s

    def _end_gap(self) -> None:
        is_deferred = self._is_clearing_deferred
        self._is_in_gap = self._is_clearing_deferred = False
        if is_deferred:
            self.handle_new_offers()

    def handle_receipt(self, receipt: ShareReceipt) -> None:
        """Pass on withheld power, once every available shard has answered."""
        shard = receipt.shard
        if receipt.sequence != self._plan.sequence or shard not in self._awaited:
            return
        if self._awaited[shard] not in (None, receipt.correction):
            return
        del self._awaited[shard]
        powers_w = receipt.share_w, receipt.goal_w
        self._share_w[shard] = receipt.share_w
        self._held_w[UP, shard], self._held_w[DOWN, shard] = max(powers_w), min(powers_w)
        if self._is_withholding and not self._find_available_shards()[[*self._awaited]].any():
            self._query_end_s = -np.inf
            self._correct_plan(is_completion=True)

    def _run_period(self) -> None:
        if self._context.now_s < self._expiry_s:
            self._context.call_later(CORRECTION_PERIOD_S, self._run_period)
            self._period_start_s = self._context.now_s
            self._correct_plan()

    def _correct_plan(self, is_completion: bool = False) -> bool:
        """Send new shares and return True, unless the present ones deliver about as much."""
        market, now_s = self._market, self._context.now_s
        if not self._query_end_s <= now_s < self._expiry_s:
            return False
        self._is_withholding &= not is_completion
        time_s = market.compute_effect_time_s(self._period_start_s)
        cleared_w = self._sum_shards(market.clear_target(self._plan.request, time_s).share_w)
        available_w = market.offers.get_available_w(now_s)
        offered_w = self._sum_shards(available_w.sum(axis=2))
        kept_w = self._share_w.clip(-offered_w[:, DOWN], offered_w[:, UP])
        step_w, total_w = int((cleared_w - kept_w).sum()), int(cleared_w.sum())
        is_material = is_material_change(step_w, total_w - step_w, market.home_count)
        if not (is_material or (is_completion and step_w)):
            return False
        share_w = kept_w + _divide_step(step_w, np.sign(step_w) * (cleared_w - kept_w))
        withheld_w = self._compute_withheld_w(share_w, kept_w, 1 if total_w > 0 else -1)
        share_w -= withheld_w
        self._is_withholding = not is_completion and bool(withheld_w.any())
        self._correction, self._share_w = self._correction + 1, share_w
        self._held_w[UP] = np.maximum(self._held_w[UP], share_w)
        self._held_w[DOWN] = np.minimum(self._held_w[DOWN], share_w)
        feeder_w = clear_offers(share_w, available_w, self._feeder_start)
        deadlines = create_deadlines(self._context, now_s + CORRECTION_PERIOD_S, self._expiry_s)
        self._awaited = dict.fromkeys(
            sorted(market.find_addressed_shards(feeder_w)), self._correction
        )
        for shard in self._awaited:
            market.send_shares(shard, self._plan, feeder_w, deadlines, self._correction)
        return True

    def _compute_withheld_w(self, share_w: Int64Array, kept_w: Int64Array, sign: int) -> Int64Array:
        """Return the part of each shard's growth, towards `sign`, that others may still hold."""
        held_w = sign * self._held_w[UP if sign > 0 else DOWN]
        is_available = self._find_available_shards()
        excess_w = (held_w - sign * share_w).clip(0)[is_available].sum()
        floor_w = np.maximum(sign * kept_w, np.where(np.isfinite(held_w), held_w, -np.inf))
        growth_w = (sign * share_w - floor_w).clip(0).astype(np.int64)
        return _divide_step(sign * int(min(excess_w, growth_w.sum())), growth_w)

    def _find_available_shards(self) -> BoolArray:
        """The clearing itself offsets what the other shards may hold."""
        is_available = self._market.offers.find_available(self._context.now_s)
        return self._sum_shards(is_available.astype(np.int64)) > 0

    def _sum_shards(self, values: Int64Array) -> Int64Array:
        return sum_by_parent(values, self._feeder_start)


def _divide_step(step_w: int, room_w: Int64Array) -> Int64Array:
    """Divide `step_w` pro rata to the positive elements of `room_w`."""
    totals_w = room_w.clip(0).cumsum()
    totals_w = np.rint(totals_w * (step_w / max(totals_w[-1], 1)))  # so that no watt is lost
    return np.asarray(np.diff(totals_w, prepend=0), np.int64)


def resume_corrections(context: HeadContext, market: Market, plan: Plan | None) -> Corrector | None:
    """Correct a previous head's `plan`, for as long as the log clock proves it to be unexpired."""
    if not (plan and plan.logged_at):
        return None
    logged = context.convert_log_time(plan.logged_at)
    end_s = logged.expected_s + context.timing.dispatch_interval_s
    expiry_s = logged.earliest_s + plan.duration_s / context.timing.margins.rate_ratio
    return Corrector(context, market, plan, None, end_s, expiry_s)
