"""Builds the report of a dispatch, with its shortfall by cause."""

import numpy as np

from cellvpp.control.context import HeadContext
from cellvpp.control.dispatcher.execution import Execution
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.formatting import convert_to_mega
from cellvpp.control.messages import ACCEPTED, DELIVERED, RESIDUAL, UNCONFIRMED, UNREACHABLE
from cellvpp.control.requests import PostTarget
from cellvpp.control.views import Report, ShortfallByCause
from cellvpp.market import offers as column
from cellvpp.market.offers import Offers
from cellvpp.market.shortfall import (
    attribute_shortfall,
    choose_silent_change_w,
    compute_deviation,
    widen_silent_range,
)


def build_report(
    context: HeadContext, market: Market, execution: Execution, request: PostTarget, posted_s: float
) -> Report:
    plan = execution.plan
    offers = market.board.get_offers(context.now_s)
    power_w = execution.power_w.sum(axis=0).tolist()
    unanswered_w = int(execution.share_w[~execution.has_answered].sum())
    silent_w = choose_silent_change_w(plan.target_w, plan.totals)
    missing_count = offers.totals[:, column.UNAVAILABLE_CELL_COUNT] + execution.failed_cell_count
    unavailable_count = np.where(
        execution.has_answered, np.minimum(missing_count, market.cell_counts), market.cell_counts
    )
    totals = widen_silent_range(plan.totals, execution.power_w[:, RESIDUAL])
    allowance_w = market.allowances.estimate_silent_range_w(totals, int(unavailable_count.sum()))
    totals = widen_silent_range(totals, allowance_w)
    silent_range_w = int(totals[column.SILENT_HIGH_W] - totals[column.SILENT_LOW_W])
    deviation = compute_deviation(plan.target_w, power_w[DELIVERED], totals)
    causes_w = _find_causes(
        context, market, execution, offers, deviation.shortfall_w, silent_range_w
    )
    return Report(
        sequence=plan.sequence,
        request_id=request.request_id,
        issued_at=request.issued_at,
        valid_for_s=context.timing.target_validity_s,
        target_mw=convert_to_mega(plan.target_w),
        target_net_export_mw=request.net_export_mw,
        accepted_mw=convert_to_mega(power_w[ACCEPTED]),
        delivered_mw=convert_to_mega(power_w[DELIVERED]),
        unconfirmed_mw=convert_to_mega(
            silent_w + unanswered_w + power_w[UNCONFIRMED] + power_w[UNREACHABLE]
        ),
        fallback_mw=convert_to_mega(plan.totals[column.FALLBACK_W]),
        shortfall_mw=convert_to_mega(deviation.shortfall_w),
        overshoot_mw=convert_to_mega(deviation.overshoot_w),
        shortfall_by_cause_mw=ShortfallByCause(
            **{cause: convert_to_mega(part_w) for cause, part_w in causes_w.items()}
        ),
        unavailable_cell_count=int(unavailable_count.sum()),
        affected_feeders=np.flatnonzero(unavailable_count).tolist(),
        baseline_mw=convert_to_mega(plan.totals[column.BASELINE_W]),
        latency_ms=round(1000 * (context.now_s - posted_s), 2),
    )


def _find_causes(
    context: HeadContext,
    market: Market,
    execution: Execution,
    offers: Offers,
    shortfall_w: int,
    silent_range_w: int,
) -> dict[str, int]:
    """Attribute the shares that failed, and then the part of the target that was never cleared."""
    plan = execution.plan
    sign = 1 if plan.target_w > 0 else -1
    power_w = (sign * execution.power_w.sum(axis=0)).tolist()
    silent_w = sign * choose_silent_change_w(plan.target_w, plan.totals)
    uncleared_w = max(sign * (plan.target_w - int(execution.share_w.sum())) - silent_w, 0)
    uncommitted_w = sign * int(execution.share_w[~execution.has_answered].sum())
    missing_w = _sum_missing_offers(context, market, execution, offers, uncleared_w)
    uncleared_parts_w = attribute_shortfall(uncleared_w, missing_w, "capacity")
    limits_w = {
        "unreachable": power_w[UNREACHABLE] + uncleared_parts_w["unreachable"],
        "no_quorum": uncommitted_w + uncleared_parts_w["no_quorum"],
        "capacity": uncleared_parts_w["capacity"],
        "unconfirmed": power_w[UNCONFIRMED] + silent_range_w,
    }
    return attribute_shortfall(shortfall_w, limits_w, "stale")


def _sum_missing_offers(
    context: HeadContext, market: Market, execution: Execution, offers: Offers, uncleared_w: int
) -> dict[str, int]:
    """Return, by cause, the power that silent homes, cells and shards could have offered."""
    sign = 1 if execution.plan.target_w > 0 else -1
    lost_w = offers.totals[:, column.LOST_UP_W if sign > 0 else column.LOST_DOWN_W]
    missing_w = {
        "no_quorum": 0,
        "stale": 0,
        "unreachable": int(lost_w[execution.has_answered].sum()),
    }
    if not execution.has_answered.all():
        for shard, feeders in zip(context.topology.shards, market.feeders, strict=True):
            if not execution.has_answered[feeders.start]:
                cause = "stale" if market.has_heads(shard) else "no_quorum"
                share_w = sign * int(execution.share_w[feeders].sum())
                # A shard that this head has never heard from might have covered everything.
                has_offered = market.links[shard.id].request is not None
                missing_w[cause] += (
                    int(lost_w[feeders].sum()) - share_w if has_offered else uncleared_w
                )
    return missing_w
