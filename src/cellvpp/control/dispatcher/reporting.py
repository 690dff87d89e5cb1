"""Builds the report of a dispatch, with its shortfall by cause."""

import numpy as np

from cellvpp.control.caps.planner import compute_unfetched_w
from cellvpp.control.dispatcher.execution import Execution
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.formatting import convert_to_mega
from cellvpp.control.host.context import HeadContext
from cellvpp.market import offers as column
from cellvpp.market.endurance import compute_exhaustion_s
from cellvpp.market.offers import BAND_NAMES, Offers
from cellvpp.market.setpoints import split_shares
from cellvpp.market.shortfall import attribute_shortfall, compute_deviation, compute_offset_w
from cellvpp.protocol.forecast import EXPECTED, FALLBACK, HIGH, LOW, POLLED
from cellvpp.protocol.messages import (
    ACCEPTED,
    CONFIRMED,
    DELIVERED,
    ESTIMATE,
    UNCONFIRMED,
    UNREACHABLE,
)
from cellvpp.protocol.requests import PostTarget
from cellvpp.protocol.views import PowerByKind, Report, ShortfallByCause


def build_report(
    context: HeadContext,
    market: Market,
    execution: Execution,
    request: PostTarget,
    posted_s: float,
) -> Report:
    plan = execution.plan
    offers = market.offers.get_offers(context.now_s)
    power_w = execution.power_w.sum(axis=0).tolist()
    unanswered_w = int(execution.share_w[~execution.has_answered].sum())
    offset_w = compute_offset_w(plan.direct_target_w, plan.totals)
    missing_count = offers.totals[:, column.UNAVAILABLE_CELL_COUNT] + execution.failed_cell_count
    unavailable_count = np.where(
        execution.has_answered, np.minimum(missing_count, market.cell_counts), market.cell_counts
    )
    estimate_w = power_w[ESTIMATE]
    deferred_w = market.get_deferred_w(plan, execution.has_answered)
    estimate_w[EXPECTED] += deferred_w
    estimate_w[HIGH if deferred_w > 0 else LOW] += deferred_w
    delivered_w = power_w[DELIVERED] + estimate_w[POLLED]
    counted_w = delivered_w + estimate_w[FALLBACK]
    deviation = compute_deviation(plan.target_w, counted_w, estimate_w[EXPECTED])
    causes_w = _find_causes(context, market, execution, offers, deviation.shortfall_w)
    affected_feeders = context.topology.index.ids.feeders.select_ids(unavailable_count.nonzero()[0])
    kind_w = split_shares(execution.share_w, offers.available_w).sum(axis=0)
    return Report(
        sequence=plan.sequence,
        request_id=request.request_id,
        client_id=request.client_id,
        issued_at=request.issued_at,
        valid_for_s=context.timing.target_validity_s,
        target_mw=convert_to_mega(plan.target_w),
        target_net_export_mw=request.net_export_mw,
        accepted_mw=convert_to_mega(power_w[ACCEPTED]),
        delivered_mw=convert_to_mega(delivered_w),
        unconfirmed_mw=convert_to_mega(
            offset_w + unanswered_w + power_w[UNCONFIRMED] + power_w[UNREACHABLE]
        ),
        fallback_mw=convert_to_mega(estimate_w[FALLBACK]),
        shortfall_mw=convert_to_mega(deviation.shortfall_w),
        overshoot_mw=convert_to_mega(deviation.overshoot_w),
        shortfall_by_cause_mw=ShortfallByCause(
            **{cause: convert_to_mega(part_w) for cause, part_w in causes_w.items()}
        ),
        unavailable_cell_count=int(unavailable_count.sum()),
        affected_feeders=sorted(affected_feeders.tolist()),
        baseline_mw=convert_to_mega(plan.totals[column.BASELINE_W]),
        latency_ms=round(1000 * (context.now_s - posted_s), 2),
        confirmed_mw=convert_to_mega(power_w[CONFIRMED]),
        expected_mw=convert_to_mega(estimate_w[EXPECTED]),
        expected_range_mw=(convert_to_mega(estimate_w[LOW]), convert_to_mega(estimate_w[HIGH])),
        planned_by_kind_mw=PowerByKind(
            **dict(zip(BAND_NAMES, map(convert_to_mega, kind_w), strict=True))
        ),
        exhaustion_s=compute_exhaustion_s(
            offers.available_w.sum(axis=0), offers.totals.sum(axis=0), int(kind_w.sum())
        ),
        recovery_mwh=convert_to_mega(offers.totals[:, column.RECOVERY_WH].sum()),
        polled_mw=convert_to_mega(estimate_w[POLLED]),
    )


def _find_causes(
    context: HeadContext,
    market: Market,
    execution: Execution,
    offers: Offers,
    shortfall_w: int,
) -> dict[str, int]:
    """Attribute the shares that failed, and then the part of the target that was never cleared."""
    plan = execution.plan
    sign = 1 if plan.target_w > 0 else -1
    power_w = (sign * execution.power_w.sum(axis=0)).tolist()
    offset_w = sign * compute_offset_w(plan.direct_target_w, plan.totals)
    uncleared_w = max(sign * (plan.direct_target_w - int(execution.share_w.sum())) - offset_w, 0)
    unsent_w = compute_unfetched_w(plan) + market.get_deferred_w(plan)
    unfetched_w = min(max(sign * unsent_w, 0), uncleared_w)
    uncleared_w -= unfetched_w
    uncommitted_w = sign * int(execution.share_w[~execution.has_answered].sum())
    missing_w = _sum_missing_offers(context, market, execution, offers, uncleared_w)
    uncleared_parts_w = attribute_shortfall(uncleared_w, missing_w, "capacity")
    in_doubt_w = offset_w - sign * int(plan.totals[column.FALLBACK_W])
    late_w = max(power_w[DELIVERED] - power_w[CONFIRMED], 0)
    estimate_w = power_w[ESTIMATE]
    counted_w = power_w[DELIVERED] + estimate_w[POLLED] + estimate_w[FALLBACK]
    opposing_w = max(counted_w - estimate_w[EXPECTED], 0)
    unfetched_w += max(sign * plan.polled_w - estimate_w[POLLED], 0)
    limits_w = {
        "unreachable": power_w[UNREACHABLE] + uncleared_parts_w["unreachable"],
        "no_quorum": uncommitted_w + uncleared_parts_w["no_quorum"],
        "capacity": uncleared_parts_w["capacity"],
        "unconfirmed": power_w[UNCONFIRMED] - late_w + in_doubt_w + opposing_w + unfetched_w,
    }
    return attribute_shortfall(shortfall_w, limits_w, "stale")


def _sum_missing_offers(
    context: HeadContext, market: Market, execution: Execution, offers: Offers, uncleared_w: int
) -> dict[str, int]:
    """Return, by cause, the power that unreachable homes, cells and shards would offer."""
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
