"""The ranges of a report, as doubts: magnitudes up and down from its estimates.

Invariant: each true value at the interval's end is inside its range, unless an event starts that no
message has shown yet. Errors with independent causes add in quadrature. Those of homes that move
together add in full. The shortfall has no doubt of its own.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.dispatcher.market import Market
from cellvpp.control.estimation.trend import BASELINE, SUN
from cellvpp.market.clearing import HOME_TOLERANCE_W
from cellvpp.market.offers import (
    DOWN,
    UP,
    Offers,
    compute_baseline_range_w,
    split_by_side,
    sum_rows,
)
from cellvpp.market.shortfall import HOME_PRECISION_W, combine_spans_w
from cellvpp.numerics.arrays import MAX_HOME_POWER_W, BoolArray, Float64Array, Int64Array
from cellvpp.protocol.forecast import Estimate

_DEVICE_W: Final = 5000  # one inverter, whose offer can start or end without any trend
_STEP_PROBABILITY: Final = 0.02  # of a step of one load, from its offer to the interval's end
_HOME_NOISE_W: Final = 1000.0  # 99.9% of the sum of those steps, per root of the number of homes
_UNKNOWN_HOME_W: Final = 2000.0  # by which the mean home without a baseline differs from the others
# Of the baseline's error, the part that arises after the last correction that meters can inform.
_METERED_LAG: Final = 0.35
_CORRECTION_LAG: Final = 0.25  # in rounds, from a home's reading to the correction that uses it


class Prediction(NamedTuple):
    """The totals of a dispatch, as changes at `end_s`."""

    target_w: int
    expected_w: int
    direct_w: int  # the part from the setpoints of reachable homes
    pending_w: int  # the part from corrections that may come late, or not at all
    is_absolute: bool
    end_s: float


class Doubts(NamedTuple):
    """Each has shape (2,), indexed by `UP` and `DOWN`."""

    change_w: Float64Array
    baseline_w: Float64Array
    target_w: Float64Array  # of the power that the target names: the change, or the net export
    direct_w: Float64Array  # the part of `change_w` by which `Prediction.direct_w` is often wrong


class _Drift(NamedTuple):
    """The doubt about the baseline of the homes that report it, up and down."""

    unmetered_w: Float64Array  # from the movement of feeders without meter readings
    total_w: Float64Array  # of all feeders, also from a movement that starts as recent ones did
    lag_w: Float64Array  # the part of that which arises too late for a correction
    onset_w: Float64Array  # the part from clouds and steps of load that have not started
    limits_w: float  # the part from the next step of metered feeders' limits


def compute_doubts(
    market: Market,
    offers: Offers,
    estimate: Estimate,
    prediction: Prediction,
    unavailable_counts: Int64Array,
) -> Doubts:
    """`estimate` has the totals. `unavailable_counts` has each feeder's number of such cells."""
    totals, leads = sum_rows(offers), market.trend.compute_leads(prediction.end_s)
    swings_w = market.trend.compute_swings_w(prediction.end_s)
    is_metered = market.find_metered_feeders()
    movement_w = market.trend.bound_movement_w(leads * ~is_metered)  # `bias_w` has the others'
    # An offer can lose an inverter at any time, but only the sun makes a fall continue.
    saturation_w = combine_spans_w(estimate.saturation_w2)
    fall_w = np.minimum(swings_w[:BASELINE] + _DEVICE_W, saturation_w)
    fall_w += np.minimum(movement_w[:BASELINE, DOWN], movement_w[SUN].max())
    clipping_w = _estimate_clipping_w(totals, prediction.direct_w, fall_w)
    noise_w = _STEP_PROBABILITY**0.5 * saturation_w + HOME_TOLERANCE_W * market.home_count
    # Spare offers replace what steps of load clip, so they only delay that power.
    direct_w = estimate.error_w + clipping_w
    own_w = np.hypot(estimate.bias_w, clipping_w.clip(min(noise_w, saturation_w)))
    own_w = np.hypot(own_w, combine_spans_w(estimate.squared_spans_w2, estimate.independent_w))
    own_w += split_by_side(-prediction.pending_w)[0]
    # Corrections use the offers that appear within the interval, as far as the target needs them.
    added_w = _estimate_lost_offers_w(market, offers, unavailable_counts > 0)
    added_w += market.trend.bound_movement_w(leads.clip(max=1))[:BASELINE, UP] + _DEVICE_W
    added_w = np.minimum(split_by_side(prediction.target_w - prediction.expected_w)[0], added_w)
    common_w = np.maximum(estimate.common_w, added_w)

    weather_w = compute_baseline_range_w(offers)
    drift = _compute_drift(market, estimate, leads, is_metered, swings_w, weather_w.sum(axis=0))
    # The fraction of each feeder that has failed since its offers, which count it as observed.
    failed = (unavailable_counts - offers.unavailable_cell_count) / market.offers.cell_counts
    baseline_w = drift.total_w + totals.unread_range_w + estimate.hidden_w[::-1]
    baseline_w += totals.unobserved_baseline_w + failed @ weather_w
    baseline_w += _UNKNOWN_HOME_W * totals.unknown_home_count
    if not prediction.is_absolute:
        change_w = own_w + common_w + estimate.hidden_w
        return Doubts(change_w, baseline_w, change_w, direct_w)

    # Weather that no home observes moves the net export either way, even without a lapse.
    unobserved_w = totals.unobserved_range_w + failed @ offers.sun_range_w
    unobserved_w += split_by_side(totals.unreachable_lapse_change_w)[0] * unobserved_w.any()
    common_w = np.maximum(common_w, unobserved_w)
    unknown_count = offers.unknown_home_count @ ~offers.unobserved_range_w.any(axis=1)
    uncorrected_w = _estimate_uncorrected_w(totals, prediction, drift.total_w)
    net_export_w = np.hypot(own_w, np.maximum(drift.lag_w, uncorrected_w))
    net_export_w += common_w + drift.limits_w
    # What has not started is no reason for a shortfall, so it stays within the precision.
    onset_w = drift.onset_w.clip(max=HOME_PRECISION_W * market.home_count)
    net_export_w = np.maximum(net_export_w, onset_w)
    net_export_w += totals.unread_range_w + _UNKNOWN_HOME_W * unknown_count
    # Corrections oppose the baseline's movement.
    unmetered_w, total_w = np.array(drift[:2])[:, ::-1].clip(max=totals.available_w.sum())
    change_w = np.hypot(own_w, total_w) + common_w + estimate.hidden_w
    return Doubts(change_w, baseline_w, net_export_w, direct_w + unmetered_w)


def _compute_drift(
    market: Market,
    estimate: Estimate,
    leads: Float64Array,
    is_metered: BoolArray,
    swings_w: Float64Array,
    weather_w: Float64Array,
) -> _Drift:
    """A feeder without meter readings is corrected once a round, when its offers arrive.

    `weather_w` is the most that any weather can move the baseline, up and down.
    """
    lags = ((leads - _CORRECTION_LAG / 2) % 1 + _CORRECTION_LAG) * ~is_metered
    fractions = market.offers.home_counts / market.home_count
    moved_w, lagged_w = (
        market.trend.bound_movement_w(rounds)[BASELINE] for rounds in (leads * ~is_metered, lags)
    )
    # Without meter readings, an acceleration goes unseen for two rounds instead of one. With them,
    # extrapolation doubles the noise, and `trend_w` can be exceeded by half.
    unmetered = fractions @ ~is_metered
    swings_w = swings_w * (1 + unmetered)
    noise_w = _HOME_NOISE_W * market.home_count**0.5 * (2 - unmetered)
    onset_w = np.hypot(np.minimum(swings_w[SUN], weather_w), noise_w)
    total_w = np.hypot(moved_w + 1.5 * estimate.trend_w, np.maximum(swings_w[BASELINE], onset_w))
    unseen_w = fractions @ lags * swings_w[BASELINE] / 2
    lag_w = np.hypot(lagged_w + _METERED_LAG * estimate.trend_w, unseen_w)
    lag_w = lag_w.clip(HOME_TOLERANCE_W * market.home_count)  # less causes no correction
    unmetered_w = np.maximum(moved_w, unmetered * swings_w[BASELINE])
    # What the sun does not explain comes from limits, whose next step is too fast for corrections.
    limits_w = float((1 - unmetered) * max(swings_w[BASELINE] - swings_w[SUN], 0) / 2)
    return _Drift(unmetered_w, np.maximum(total_w, lag_w), lag_w, onset_w, limits_w)


def _estimate_clipping_w(totals: Offers, direct_w: int, fall_w: Float64Array) -> Float64Array:
    """Return what `direct_w` loses if offers fall by `fall_w`, and no spare ones remain."""
    side = UP if direct_w > 0 else DOWN
    spare_w = max(totals.available_w[side].sum() - abs(direct_w), 0)
    loss_w = np.clip(fall_w[side] - spare_w, 0, abs(direct_w))
    return split_by_side(-np.sign(direct_w) * loss_w).ravel()


def _estimate_uncorrected_w(
    totals: Offers, prediction: Prediction, drift_w: Float64Array
) -> Float64Array:
    """Return the part of the baseline's `drift_w` that the offers cannot offset."""
    up_w, down_w = totals.available_w.sum(axis=1)[[UP, DOWN]]
    share_w = prediction.target_w - prediction.expected_w + prediction.direct_w
    shares_w = (share_w + np.append(drift_w * (-1, 1), 0)).clip(-down_w, up_w)
    return np.asarray(drift_w - np.abs(shares_w[:2] - shares_w[2]))


def _estimate_lost_offers_w(market: Market, offers: Offers, is_lost: BoolArray) -> Float64Array:
    """Return what the feeders `is_lost` may regain, up and down."""
    lost_w, home_counts = offers.lost_w[is_lost], market.offers.home_counts[is_lost, None]
    # A feeder whose offers no head has seen would offer as much per home as the others.
    leased_count = offers.leased_home_count.sum()
    home_w = (
        offers.available_w.sum(axis=(0, 2)) / leased_count if leased_count else MAX_HOME_POWER_W
    )
    lost_w = np.where(lost_w.any(axis=1, keepdims=True), lost_w, home_counts * home_w)
    return np.asarray(lost_w.sum(axis=0), np.float64)
