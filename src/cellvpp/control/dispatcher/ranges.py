"""The ranges of a report, as doubts: magnitudes up and down from its estimates.

Invariant: each true value at the interval's end is inside its range, unless an event starts that no
message has shown yet. Errors with independent causes add in quadrature. Those of homes that move
together add in full. The shortfall has no doubt of its own.

    source     what errs                                       its evidence
    response   the model of the reachable homes                residuals of the meters
    faults     unreachable homes and unobserved cells          the spans of what they may hold
    growth     corrections that use offers which appear later  what limits and faults withhold
    movement   the baseline, on its present course             its recent slopes
    onset      the baseline, on a course that has not started  the sun's largest recent swing
    unread     the baseline of homes with no present reading   their estimates
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.dispatcher.market import Market
from cellvpp.control.estimation.trend import BASELINE, SUN
from cellvpp.market.clearing import HOME_TOLERANCE_W
from cellvpp.market.offers import DOWN, UP, Offers, compute_baseline_range_w, split_by_side
from cellvpp.market.shortfall import HOME_PRECISION_W, combine_spans_w
from cellvpp.numerics.arrays import Float64Array, Int64Array
from cellvpp.protocol.forecast import Estimate

_DEVICE_W: Final = 5000  # one inverter, whose offer can start or end without any trend
_STEP_PROBABILITY: Final = 0.02  # of a step of one load, from its offer to the interval's end
_HOME_NOISE_W: Final = 2000.0  # 99.9% of the sum of those steps, per root of the number of homes
_UNKNOWN_HOME_W: Final = 2000.0  # by which the mean home without a baseline differs from the others
_TREND_MARGIN: Final = 1.5  # by which a movement can exceed the bound from its recent slopes
_UNCORRECTED_FRACTION: Final = 0.5  # of the baseline's error, which arises too late for corrections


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


class _Trend(NamedTuple):
    """What `OfferTrend` says of the interval's end. The arrays are indexed by its columns."""

    swings_w: Float64Array
    steps_w: Float64Array  # (columns, 2) of the feeders without meters; `Estimate` has the others
    rises_w: Float64Array  # of all feeders, in one round
    unmetered_fraction: float  # of the homes


def compute_doubts(
    market: Market,
    offers: Offers,
    estimate: Estimate,
    prediction: Prediction,
    unavailable_counts: Int64Array,
) -> Doubts:
    """`estimate` has the totals. `unavailable_counts` has each feeder's number of such cells."""
    totals, trend = market.offers.sum_offers(offers), _read_trend(market, prediction.end_s)
    clipping_w = _estimate_clipping_w(totals, estimate, trend, prediction.direct_w)
    response_w = _estimate_response_w(estimate, clipping_w, prediction, market.home_count)
    growth_w = _estimate_growth_w(totals, trend, prediction, bool(unavailable_counts.any()))
    faults_w = np.maximum(estimate.common_w, np.hypot(response_w, growth_w) - response_w)
    direct_w = estimate.error_w + clipping_w

    # A head that sheds replanning releases what its limits withhold at its next plan.
    released_w = totals.overload_w[::-1] + totals.expiring_w
    weather_w = compute_baseline_range_w(offers)
    movement_w = _estimate_movement_w(market, estimate, trend, prediction.end_s) + released_w
    sun_w = np.minimum(trend.swings_w[SUN], weather_w.sum(axis=0))
    onset_w = np.hypot(sun_w, _HOME_NOISE_W * market.home_count**0.5)
    drift_w = np.hypot(movement_w, onset_w)
    # The fraction of each feeder that has failed since its offers, which count it as observed.
    failed = (unavailable_counts - offers.unavailable_cell_count) / market.offers.cell_counts
    baseline_w = drift_w + totals.unread_range_w + estimate.hidden_w[::-1]
    baseline_w += totals.unobserved_baseline_w + failed @ weather_w
    baseline_w += _UNKNOWN_HOME_W * totals.unknown_home_count
    if not prediction.is_absolute:
        change_w = response_w + faults_w + estimate.hidden_w
        return Doubts(change_w, baseline_w, change_w, direct_w)

    # Weather that no home observes moves the net export either way, even without a lapse.
    unobserved_w = totals.unobserved_range_w + failed @ offers.sun_range_w
    unobserved_w += split_by_side(totals.unreachable_lapse_change_w)[0] * unobserved_w.any()
    faults_w = np.maximum(faults_w, unobserved_w)
    uncorrected_w = _estimate_uncorrected_w(totals, prediction, drift_w)
    net_export_w = np.maximum(_estimate_lag_w(movement_w, trend, totals), uncorrected_w)
    net_export_w = np.hypot(response_w, net_export_w) + faults_w
    # What has not started is no reason for a shortfall, so it stays within the precision.
    net_export_w = np.maximum(net_export_w, onset_w.clip(max=HOME_PRECISION_W * market.home_count))
    unknown_count = offers.unknown_home_count @ ~offers.unobserved_range_w.any(axis=1)
    net_export_w += totals.unread_range_w + _UNKNOWN_HOME_W * unknown_count

    # Corrections oppose the baseline's movement, as far as the offers reach.
    swing_w = trend.unmetered_fraction * trend.swings_w[BASELINE]
    unmetered_w = np.maximum(trend.steps_w[BASELINE], swing_w) + released_w
    unmetered_w, drift_w = np.minimum([unmetered_w, drift_w], totals.available_w.sum())[:, ::-1]
    change_w = np.hypot(response_w, drift_w) + faults_w + estimate.hidden_w
    return Doubts(change_w, baseline_w, net_export_w, direct_w + unmetered_w)


def _read_trend(market: Market, end_s: float) -> _Trend:
    leads, is_unmetered = market.trend.compute_leads(end_s), ~market.find_metered_feeders()
    return _Trend(
        market.trend.compute_swings_w(end_s),
        market.trend.bound_movement_w(leads * is_unmetered),
        market.trend.bound_movement_w(leads.clip(max=1))[:, UP],
        float(market.offers.home_counts @ is_unmetered / market.home_count),
    )


def _estimate_response_w(
    estimate: Estimate, clipping_w: Float64Array, prediction: Prediction, home_count: int
) -> Float64Array:
    """Spare offers replace what steps of load clip, so those only delay that power."""
    saturation_w = combine_spans_w(estimate.saturation_w2)
    noise_w = _STEP_PROBABILITY**0.5 * saturation_w + HOME_TOLERANCE_W * home_count
    error_w = np.hypot(estimate.bias_w, clipping_w.clip(min(noise_w, saturation_w)))
    error_w = np.hypot(error_w, combine_spans_w(estimate.squared_spans_w2, estimate.independent_w))
    return np.asarray(error_w + split_by_side(-prediction.pending_w)[0])


def _estimate_growth_w(
    totals: Offers, trend: _Trend, prediction: Prediction, has_unavailable_cells: bool
) -> Float64Array:
    """Return the part of the unmet target for which offers may appear within the interval."""
    unmet_w: Float64Array = split_by_side(prediction.target_w - prediction.expected_w)[0]
    if has_unavailable_cells:  # no head may have seen their offers
        return unmet_w
    offered_w = totals.withheld_w + totals.lost_w + _DEVICE_W
    return np.minimum(unmet_w, offered_w + (trend.swings_w + trend.rises_w)[:BASELINE])


def _estimate_movement_w(
    market: Market, estimate: Estimate, trend: _Trend, end_s: float
) -> Float64Array:
    """A slope may change, a ramp end or double, a cloud reach more homes, and a swing repeat."""
    ramp_w = 2 * market.predict_drift_w(end_s)  # which is half of the extrapolated step
    course_w = np.hypot(estimate.trend_w + trend.steps_w[BASELINE], ramp_w)
    course_w = _TREND_MARGIN * np.hypot(course_w, market.bound_edge_w(end_s))
    return np.asarray(np.hypot(course_w, trend.swings_w[BASELINE]))


def _estimate_lag_w(movement_w: Float64Array, trend: _Trend, totals: Offers) -> Float64Array:
    """A swing that the sun does not explain is of limits, and too fast for slow devices."""
    limits_w = max(trend.swings_w[BASELINE] - trend.swings_w[SUN], 0) + totals.expiring_w
    limits_w = limits_w * (1 - trend.unmetered_fraction)
    return np.asarray(np.hypot(_UNCORRECTED_FRACTION * movement_w, limits_w))


def _estimate_clipping_w(
    totals: Offers, estimate: Estimate, trend: _Trend, direct_w: int
) -> Float64Array:
    """Return what `direct_w` loses if offers fall, and no spare ones remain.

    An offer can lose an inverter at any time, but only the sun makes a fall continue.
    """
    saturation_w = combine_spans_w(estimate.saturation_w2)
    fall_w = np.minimum(trend.swings_w[:BASELINE] + _DEVICE_W, saturation_w)
    fall_w += np.minimum(trend.steps_w[:BASELINE, DOWN], trend.steps_w[SUN].max())
    side = UP if direct_w > 0 else DOWN
    spare_w = max(totals.available_w[side].sum() - abs(direct_w), 0)
    loss_w = min(max(fall_w[side] - spare_w, 0), abs(direct_w))
    return split_by_side(-np.sign(direct_w) * loss_w).ravel()


def _estimate_uncorrected_w(
    totals: Offers, prediction: Prediction, drift_w: Float64Array
) -> Float64Array:
    """Return the part of the baseline's `drift_w` that the offers cannot offset."""
    up_w, down_w = totals.available_w.sum(axis=1)[[UP, DOWN]]
    share_w = prediction.target_w - prediction.expected_w + prediction.direct_w
    shares_w = (share_w + np.append(drift_w * (-1, 1), 0)).clip(-down_w, up_w)
    return np.asarray(drift_w - np.abs(shares_w[:2] - shares_w[2]))
