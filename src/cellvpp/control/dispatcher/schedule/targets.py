"""Combines the running block with the desk's posts, and says when a target is due without a post.

Invariant: every plan is the running block plus the newest posted change, or else the newest posted
net export alone. A post counts only until its own expiry, also in a scheduled target that repeats
it. While a block runs, or a removed one is committed, a plan is made in every interval, and before
any home drops the setpoints of the previous one. If a scheduled target expires inside its interval,
a successor ends the interval first, so no report predicts power past its target's expiry.
"""

import math
from collections.abc import Iterator
from typing import Final, NamedTuple

from msgspec.structs import replace

from cellvpp.control.dispatcher.market import Market
from cellvpp.control.dispatcher.schedule.blocks import (
    compute_block_power,
    find_running_block,
    join_commitments,
)
from cellvpp.control.dispatcher.schedule.store import ScheduleStore
from cellvpp.control.host.context import HeadContext
from cellvpp.protocol.entries import Plan, PlanOrigin
from cellvpp.protocol.log_time import LogTime
from cellvpp.protocol.requests import PostTarget
from cellvpp.protocol.schedule import BlockPower, Commitment

SCHEDULE_CLIENT_ID: Final = "schedule"


class CombinedTarget(NamedTuple):
    request: PostTarget  # with the power to clear
    origin: PlanOrigin
    expiry_s: float
    logged_at: LogTime


class TargetCombiner:
    """Call `combine_target` for each plan."""

    def __init__(
        self,
        context: HeadContext,
        store: ScheduleStore,
        market: Market,
        inherited: Plan | None,
        request_numbers: Iterator[int],
    ) -> None:
        """All combiners of a head share `request_numbers`."""
        self._resource, self._request_numbers = market.region.name, request_numbers
        self._context, self._store, self._market = context, store, market
        self._origin = inherited.get_origin() if inherited else PlanOrigin()  # of the newest plan
        self._planned_s = self._posted_expiry_s = -math.inf
        if inherited and inherited.logged_at:
            logged = context.convert_log_time(inherited.logged_at)
            self._planned_s = logged.expected_s
            # Without a bound on its age, a post is never repeated, but an override is awaited.
            is_override = self._origin.posted and self._origin.posted.net_export_mw is not None
            start_s = logged.expected_s if is_override else logged.earliest_s
            self._posted_expiry_s = start_s + inherited.duration_s
        self._posted_end_s = self._posted_expiry_s  # earlier if some homes drop its setpoints
        self._overridden: Commitment | None = None  # as of the first of consecutive overrides

    @property
    def is_overridden(self) -> bool:
        """Whether a posted net export is in force."""
        posted = self._get_live_post()
        return posted is not None and posted.net_export_mw is not None

    def end_post(self, end_s: float) -> None:
        """Homes drop the newest plan's setpoints at `end_s`, which include the block's part."""
        self._posted_end_s = min(self._posted_end_s, end_s)

    def compute_due_s(self) -> float:
        """Return when the next scheduled target is due, if no post comes first."""
        timing, now_s, now = self._context.timing, self._context.now_s, self._store.read_lead_time()
        schedule, origin = self._store.get_active(self._resource), self._origin
        block, commitment = find_running_block(schedule.blocks, now), schedule.commitment
        edges = (time for each in schedule.blocks for time in (each.starts_at, each.ends_at))
        edge_s = now_s + next(
            ((time - now).total_seconds() for time in edges if time > now), math.inf
        )
        is_live = now_s < self._planned_s + timing.target_validity_s
        has_changed = block != (origin.block if is_live else None)
        is_committed = commitment is not None and commitment.starts_at <= now < commitment.ends_at
        next_s = self._planned_s + timing.dispatch_interval_s
        expires_early = is_live and origin.posted and self._posted_end_s < next_s
        if not (block or has_changed or is_committed or (origin.is_scheduled and expires_early)):
            return edge_s
        if not origin.is_scheduled and now_s > next_s - timing.retry_s:
            has_changed = False  # the desk's next post is imminent, and must not queue
        next_s += 0 if origin.is_scheduled else 2 * timing.retry_s
        end_s = self._posted_end_s - timing.retry_s
        if origin.is_scheduled and origin.posted:
            next_s = min(next_s, end_s)  # the block's part of that plan ends with the post
        if self._get_live_post():
            if self.is_overridden:
                return end_s
            if end_s < next_s + timing.dispatch_interval_s:
                next_s = end_s  # a report needs a target that lasts for its interval
        return now_s if has_changed else min(next_s, edge_s)

    def create_request(self) -> PostTarget:
        """Return a request for a scheduled target, whose power `combine_target` fills in."""
        request_id = f"{SCHEDULE_CLIENT_ID}-{self._context.epoch}-{next(self._request_numbers)}"
        return PostTarget(
            request_id,
            self._store.read_time(),
            0.0,
            client_id=SCHEDULE_CLIENT_ID,
            resource=self._resource,
        )

    def combine_target(
        self, request: PostTarget, is_scheduled: bool, expiry_s: float
    ) -> CombinedTarget:
        schedule, now = self._store.get_active(self._resource), self._store.read_lead_time()
        was_overridden = self.is_overridden and self._overridden is not None
        posted = self._get_live_post() if is_scheduled else request
        if not is_scheduled:
            self._posted_expiry_s = self._posted_end_s = expiry_s
        elif posted:
            expiry_s = min(expiry_s, self._posted_expiry_s)
        block = None
        if posted and posted.net_export_mw is not None:
            if not was_overridden:
                self._overridden = self._store.compute_commitment(schedule.blocks, now)
        else:
            self._overridden, block = None, find_running_block(schedule.blocks, now)
            change_mw = (posted.export_change_mw or 0.0) if posted else 0.0
            step_s = self._context.timing.dispatch_interval_s
            power = compute_block_power(schedule, block, now, step_s)
            request = self._add_block(request, change_mw, power)
        commitment = join_commitments(schedule.commitment, self._overridden, now=now)
        self._origin = PlanOrigin(posted, is_scheduled, block, commitment and commitment.ends_at)
        self._planned_s = self._context.now_s
        return CombinedTarget(request, self._origin, expiry_s, self._context.create_log_time())

    def _add_block(self, request: PostTarget, change_mw: float, power: BlockPower) -> PostTarget:
        power_mw = change_mw + power.power_mw
        if not power.net_weight:
            return replace(request, export_change_mw=power_mw)
        if power.net_weight < 1:
            power_mw += (1 - power.net_weight) * self._market.clear_target(request).baseline_w / 1e6
        return replace(request, export_change_mw=None, net_export_mw=round(power_mw, 6))

    def _get_live_post(self) -> PostTarget | None:
        """A posted change of 0 adds nothing, so it does not shorten a scheduled target."""
        posted, end_s = self._origin.posted, self._posted_end_s - self._context.timing.retry_s
        is_live = posted and posted.export_change_mw != 0 and self._context.now_s < end_s
        return posted if is_live else None
