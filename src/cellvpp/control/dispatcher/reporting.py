"""Builds the report of a dispatch: its estimates, and its shortfall by cause."""

import numpy as np

from cellvpp.control.dispatcher.execution import Execution
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.dispatcher.ranges import Prediction, compute_doubts
from cellvpp.control.formatting import convert_to_mega
from cellvpp.control.host.context import HeadContext
from cellvpp.market.clearing import CORRECTION_PERIOD_S, is_material_change
from cellvpp.market.endurance import compute_exhaustion_s
from cellvpp.market.offers import BAND_NAMES, DOWN, UP, Offers, split_by_side, sum_rows
from cellvpp.market.setpoints import split_shares
from cellvpp.market.shortfall import (
    attribute_shortfall,
    compute_delivered_w,
    compute_deviation,
    compute_discounts_w,
)
from cellvpp.numerics.arrays import Float64Array
from cellvpp.protocol.requests import PostTarget
from cellvpp.protocol.views import PowerByKind, Report, ShortfallByCause


def build_report(
    context: HeadContext,
    market: Market,
    execution: Execution,
    request: PostTarget,
    posted_s: float,
) -> Report:
    plan, offers = execution.plan, market.offers.get_offers(context.now_s)
    delivery, estimate = sum_rows(execution.delivery), sum_rows(execution.estimate)
    # What corrections will add to the shards' goals is not delivered yet.
    final = market.clear_target(plan.request, execution.end_s, is_prediction=True)
    goal_w = sum(execution.goals_w.values())
    pending_w = int(final.share_w @ execution.has_answered) - goal_w
    pending_w *= is_material_change(pending_w, goal_w, market.home_count)
    baseline_w = final.baseline_w + market.predict_drift_w(execution.end_s)
    target_w = final.target_w
    if is_absolute := request.net_export_mw is not None:
        target_w -= baseline_w - final.baseline_w

    expected_w = round(float(estimate.expected_w)) + pending_w
    polled_w, fallback_w = round(float(estimate.polled_w)), round(float(estimate.fallback_w))
    direct_w = round(float(estimate.delivered_w))
    # A shard that learns sends no baseline while its meters are unusable, as when homes return.
    is_exact = not (market.find_metered_feeders().any() or estimate.closed_loop_count)
    if not is_exact and target_w:  # a correction towards the target may be late
        direct_w += pending_w * (pending_w * target_w < 0)
    else:  # an exact field's power stays between 0 and its setpoints
        direct_w = sorted([0, direct_w + pending_w, direct_w])[1]
    missing_count = offers.unavailable_cell_count + execution.delivery.failed_cell_count
    cell_counts = market.offers.cell_counts
    unavailable_count = np.where(
        execution.has_answered, missing_count.clip(0, cell_counts), cell_counts
    )
    affected_feeders = market.region.feeder_ids[unavailable_count > 0]

    # Corrections for unreachable homes are due at known times, and exact devices follow at once.
    moved_w = plan.offset_w + plan.rebound_w - final.offset_w - final.rebound_w
    pending_w -= (timed_w := sorted([0, pending_w, moved_w])[1] * is_exact)
    prediction = Prediction(target_w, expected_w, direct_w, pending_w, is_absolute, execution.end_s)
    doubts = compute_doubts(market, offers, estimate, prediction, unavailable_count)
    if timed_w:  # a newer target may end the interval before they are due
        times_s = np.array([context.now_s + CORRECTION_PERIOD_S / 2])  # the period that starts now
        present = sum_rows(market.offers.compute_forecast(context.now_s, times_s))
        excess_w = estimate.delivered_w + polled_w - expected_w
        excess_w += present.rebound_w
        ends_w = excess_w + np.r_[present.low_w, present.high_w, fallback_w]
        np.maximum(doubts.change_w, split_by_side(ends_w).max(axis=0), out=doubts.change_w)
    discounts_w = compute_discounts_w(expected_w, doubts.target_w, market.home_count)
    # The tolerance of `delivered_mw` is relative to the true power, which is lower by its error.
    least_w = max(abs(expected_w) - round(doubts.direct_w[DOWN if expected_w > 0 else UP]), 0)
    doubts_w = np.array([doubts.direct_w, doubts.direct_w + estimate.polled_error_w])
    direct_discounts_w, reachable_discounts_w = compute_discounts_w(
        least_w, doubts_w, market.home_count
    )
    polled_w -= round(float(estimate.unsent_w))
    polled_w = _discount_polled_w(
        target_w, polled_w, reachable_discounts_w - direct_discounts_w, offers, estimate.hidden_w
    )
    # A shard without an outcome delivers nothing, and may still hold its opposing setpoints.
    direct_discounts_w += execution.estimate.late_w[~execution.has_answered].sum(axis=0)
    delivered_w = polled_w + compute_delivered_w(
        target_w, direct_w, direct_discounts_w, estimate.late_w, is_exact
    )
    delivered_w += (rebound_w := round(float(estimate.rebound_w)))
    deviation = compute_deviation(
        target_w, delivered_w + fallback_w, expected_w, discounts_w, is_absolute
    )
    causes_w = _find_causes(context, market, execution, offers, deviation.shortfall_w)
    net_export_range_mw = _create_range_mw(baseline_w + expected_w, doubts.target_w)
    kind_w = split_shares(execution.share_w, offers.available_w).sum(axis=0)
    assumed_w = plan.offset_w + int(execution.share_w @ ~execution.has_answered)
    return Report(
        sequence=plan.sequence,
        request_id=request.request_id,
        client_id=request.client_id,
        issued_at=request.issued_at,
        valid_for_s=context.timing.target_validity_s,
        target_mw=convert_to_mega(target_w),
        target_net_export_mw=request.net_export_mw,
        accepted_mw=convert_to_mega(delivery.accepted_w),
        delivered_mw=convert_to_mega(delivered_w),
        unconfirmed_mw=convert_to_mega(
            assumed_w + delivery.unacknowledged_w + delivery.unreached_w
        ),
        fallback_mw=convert_to_mega(fallback_w),
        shortfall_mw=convert_to_mega(deviation.shortfall_w),
        overshoot_mw=convert_to_mega(deviation.overshoot_w),
        shortfall_by_cause_mw=ShortfallByCause(
            **{cause: convert_to_mega(part_w) for cause, part_w in causes_w.items()}
        ),
        unavailable_cell_count=int(unavailable_count.sum()),
        affected_feeders=sorted(affected_feeders.tolist()),
        baseline_mw=convert_to_mega(baseline_w),
        latency_ms=round(1000 * (context.now_s - posted_s), 2),
        confirmed_mw=convert_to_mega(delivery.confirmed_w),
        expected_mw=convert_to_mega(expected_w),
        expected_range_mw=_create_range_mw(expected_w, doubts.change_w),
        baseline_range_mw=_create_range_mw(baseline_w, doubts.baseline_w),
        net_export_range_mw=net_export_range_mw if is_absolute else None,
        planned_by_kind_mw=PowerByKind(
            **dict(zip(BAND_NAMES, map(convert_to_mega, kind_w), strict=True))
        ),
        exhaustion_s=compute_exhaustion_s(market.offers.sum_offers(offers), int(kind_w.sum())),
        recovery_mwh=convert_to_mega(offers.recovery_wh.sum()),
        polled_mw=convert_to_mega(polled_w),
        rebound_mw=convert_to_mega(rebound_w),
        capped_mw=convert_to_mega(offers.committed_w.sum()),
    )


def _discount_polled_w(
    target_w: int, polled_w: int, discounts_w: Float64Array, offers: Offers, hidden_w: Float64Array
) -> int:
    """Terms that oppose the target make at most their whole change, plus what their limits hide."""
    if target_w * polled_w >= 0:
        return compute_delivered_w(target_w, polled_w, discounts_w, np.zeros(2), False)
    sign, side = (1, UP) if polled_w > 0 else (-1, DOWN)
    room_w = max((sign * offers.committed_w).clip(0).sum() - abs(polled_w), 0) + hidden_w[side]
    return polled_w + sign * round(float(min(discounts_w[side], room_w)))


def _create_range_mw(power_w: int, doubt_w: Float64Array) -> tuple[float, float]:
    low_w, high_w = power_w - round(doubt_w[DOWN]), power_w + round(doubt_w[UP])
    return convert_to_mega(low_w), convert_to_mega(high_w)


def _find_causes(
    context: HeadContext,
    market: Market,
    execution: Execution,
    offers: Offers,
    shortfall_w: int,
) -> dict[str, int]:
    """Attribute the shares that failed, then what could not be cleared; the rest is doubt."""
    plan, has_answered = execution.plan, execution.has_answered
    sign, side = (1, UP) if plan.target_w > 0 else (-1, DOWN)
    cleared_w = plan.offset_w + plan.polled_w + plan.rebound_w + int(execution.share_w.sum())
    uncleared_w = max(sign * (plan.target_w - cleared_w), 0)
    # What unreachable homes, cells and shards would have offered.
    lost_w = offers.lost_w[:, side] - sign * execution.share_w * ~has_answered
    missing_w = {"no_quorum": 0, "stale": 0, "unreachable": int(lost_w @ has_answered)}
    for shard, feeders in zip(market.shards, market.feeders, strict=True):
        if not has_answered[feeders.start]:
            # A shard that this head has never heard from might have covered everything.
            has_offered = market.links[shard.id].request is not None
            cause = "stale" if market.has_heads(shard) else "no_quorum"
            missing_w[cause] += int(lost_w[feeders].sum()) if has_offered else uncleared_w
    missing_w["overload"] = int(offers.overload_w[:, side].sum())
    unreserved_w = market.offers.get_unreserved_offers(context.now_s).available_w
    missing_w["reserve"] = int((unreserved_w - offers.available_w)[:, side].sum())
    limits_w = attribute_shortfall(uncleared_w, missing_w, "capacity")
    limits_w["unreachable"] += sign * int(execution.delivery.unreached_w.sum())
    limits_w["no_quorum"] += sign * int(execution.share_w @ ~has_answered)
    return attribute_shortfall(shortfall_w, limits_w, "unconfirmed")
