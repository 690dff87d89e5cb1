"""The change that an unreachable holder (a home, or a part of a cell) makes from its baseline.

    its last setpoints --their expiry--> 0 --lease expiry--> the lapse change --300 s--> 0

A *usual* lapse is baseline, so it is expected to change nothing. It may be part of a fault that is
too small to detect, so its range stays that of any lapse.

Each arrow happens at an uncertain time, so a holder has a *span*: every value that it may have at
one instant. A lapse is *certain* once the newest lease that was sent has expired, and devices
follow it at a uniform time within `settle_s`. The functions here are pure.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.market.clearing import CORRECTION_PERIOD_S
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int64Array
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel
from cellvpp.protocol.forecast import Estimate, Forecast, create_estimate, create_forecast
from cellvpp.protocol.timing import Timing

# Timing and a charger put a holder at either end of its span. Sun and load spread an exporting one
# uniformly, which has the 99.9% quantile of a span this much shorter.
_UNIFORM_SPAN_FACTOR: Final = 0.49


class Holders(NamedTuple):
    """What a head knows of unreachable holders. Shapes are (holders,); times are on its clock."""

    rows: Int64Array  # of the result
    setpoint_w: Float64Array  # the newest change that it is known to have accepted
    setpoint_expiry_s: Float64Array
    low_w: Float64Array  # the range over 0 and all setpoints that it may have received
    high_w: Float64Array
    range_expiry_s: Float64Array
    lapse_change_w: Float64Array  # from its baseline to its default limits
    lapse_low_w: Float64Array  # the range of that change in any weather
    lapse_high_w: Float64Array
    earliest_expiry_s: Float64Array  # of its lease
    expected_expiry_s: Float64Array
    latest_expiry_s: Float64Array
    return_s: Float64Array  # when it is expected to hold a lease again; infinite if unknown
    common_weather: Float64Array  # the fraction of the weather's range that is common doubt
    is_common: BoolArray  # it became unreachable together with many others
    may_have_rebooted: BoolArray  # which ends a lease at once
    is_awaiting_lease: (
        BoolArray  # it has asked for a lease, which the next grant or round may bring
    )
    is_usual: BoolArray  # its lapse is baseline


class _Durations(NamedTuple):
    settle_s: float
    baseline_memory_s: float
    drift_s: float  # between two clocks, over the longest lease


def estimate_holders(holders: Holders, row_count: int, timing: Timing, time_s: float) -> Estimate:
    """Return the expected change at `time_s` and the spans around it, summed by row."""
    estimate = create_estimate(row_count)
    _add_spans(holders, _get_durations(timing), float(time_s), estimate)
    return estimate


def forecast_holders(
    holders: Holders, row_count: int, timing: Timing, times_s: Float64Array
) -> Forecast:
    """Return what a plan may assume of `holders` at each of `times_s`, summed by row."""
    forecast = create_forecast(row_count, len(times_s))
    _add_forecasts(holders, _get_durations(timing), times_s, forecast)
    return forecast


def compute_counted_lapses_w(holders: Holders) -> Float64Array:
    """Return the lapse changes that are changes from the baseline."""
    return holders.lapse_change_w * ~holders.is_usual


def compute_pending_steps_w(holders: Holders, timing: Timing, time_s: float) -> Float64Array:
    """Return the part of each usual lapse by which the baseline has yet to move at `time_s`."""
    elapsed_s = time_s - holders.expected_expiry_s
    fractions = np.interp(elapsed_s, (0, _get_durations(timing).settle_s), (1, 0))
    return np.asarray(holders.lapse_change_w * holders.is_usual * fractions)


def _get_durations(timing: Timing) -> _Durations:
    drift_s = timing.longest_envelope_lease_s * (timing.margins.rate_ratio - 1)
    settle_s = max(timing.margins.settle_s, np.finfo(float).eps)
    return _Durations(float(settle_s), float(timing.baseline_memory_s), float(drift_s))


@borrowing_kernel
def _add_spans(holders: Holders, durations: _Durations, time_s: float, estimate: Estimate) -> None:
    settle_s, memory_s, drift_s = durations
    for index, row in enumerate(holders.rows):
        earliest_s = holders.earliest_expiry_s[index] - drift_s
        latest_s = holders.latest_expiry_s[index] + drift_s
        expected_w = _compute_lapsed_w(holders, index, durations, time_s)
        if time_s > holders.latest_expiry_s[index]:
            estimate.fallback_w[row] += expected_w
        # Each hop has taken its drift margin from the setpoints.
        if time_s < min(
            holders.setpoint_expiry_s[index] - drift_s, holders.expected_expiry_s[index]
        ):
            expected_w = holders.setpoint_w[index]
        estimate.expected_w[row] += expected_w

        has_setpoints = time_s < min(holders.range_expiry_s[index] + drift_s, latest_s) + settle_s
        may_have_lapsed = time_s > earliest_s or holders.may_have_rebooted[index]
        may_have_lapsed &= time_s < latest_s + memory_s
        low_w = high_w = _get_counted_lapse_w(holders, index) * may_have_lapsed
        has_settled = latest_s + settle_s < time_s < earliest_s + memory_s
        if not has_settled or holders.return_s[index] < np.inf:
            low_w = min(low_w, holders.low_w[index] * has_setpoints)
            high_w = max(high_w, holders.high_w[index] * has_setpoints)

        low_w, high_w = min(low_w, expected_w), max(high_w, expected_w)
        span_w, common_weather = 0.0, holders.common_weather[index]
        factor = _UNIFORM_SPAN_FACTOR if holders.lapse_change_w[index] < 0 else 1.0
        for side, timing_w, weather_w in (
            (UP, high_w - expected_w, holders.lapse_high_w[index] - high_w),
            (DOWN, expected_w - low_w, low_w - holders.lapse_low_w[index]),
        ):
            reach_w = max(weather_w, 0.0) * may_have_lapsed
            common_w = timing_w * holders.is_common[index] + reach_w * common_weather
            estimate.common_w[row, side] += common_w
            estimate.independent_w[row, side] += timing_w + reach_w - common_w
            span_w += timing_w * (not holders.is_common[index])
            span_w += factor * reach_w * (1 - common_weather)
        estimate.squared_spans_w2[row] += span_w**2


@borrowing_kernel
def _add_forecasts(
    holders: Holders, durations: _Durations, times_s: Float64Array, forecast: Forecast
) -> None:
    """A plan is in force for the period around its step, so the range covers both of its ends."""
    for index, row in enumerate(holders.rows):
        lapse_w, expiry_s = _get_counted_lapse_w(holders, index), holders.expected_expiry_s[index]
        for step, time_s in enumerate(times_s):
            start_s, end_s = time_s - CORRECTION_PERIOD_S / 2, time_s + CORRECTION_PERIOD_S / 2
            if time_s > holders.latest_expiry_s[index]:
                low_w = high_w = _compute_lapsed_w(holders, index, durations, time_s)
                lapsed_w = low_w and lapse_w * _compute_settled_fraction(
                    end_s - expiry_s, durations
                )
                forecast.fallback_w[row, step] += low_w
                if holders.is_awaiting_lease[index]:
                    low_w = high_w = 0.0
                forecast.expired_w[row, step] += lapse_w * (
                    time_s >= expiry_s + durations.baseline_memory_s
                )
            else:
                lapsed_w = lapse_w * _compute_settled_fraction(
                    end_s - holders.earliest_expiry_s[index], durations
                )
                has_setpoints = start_s < holders.range_expiry_s[index]
                low_w, high_w = (
                    holders.low_w[index] * has_setpoints,
                    holders.high_w[index] * has_setpoints,
                )
            forecast.low_w[row, step] += min(low_w, lapsed_w)
            forecast.high_w[row, step] += max(high_w, lapsed_w)


@inline_kernel
def _get_counted_lapse_w(holders: Holders, index: int) -> float:
    return 0.0 if holders.is_usual[index] else float(holders.lapse_change_w[index])


@inline_kernel
def _compute_lapsed_w(holders: Holders, index: int, durations: _Durations, time_s: float) -> float:
    """Return the part of the lapse change that is expected to count at `time_s`."""
    elapsed_s = time_s - holders.expected_expiry_s[index]
    if elapsed_s < durations.baseline_memory_s and time_s < holders.return_s[index]:
        lapse_w = _get_counted_lapse_w(holders, index)
        return lapse_w * _compute_settled_fraction(elapsed_s, durations)
    return 0.0


@inline_kernel
def _compute_settled_fraction(elapsed_s: float, durations: _Durations) -> float:
    """The homes' own clocks spread an expiry both ways, and their devices follow it."""
    settle_s, _, drift_s = durations
    return min(max((elapsed_s + drift_s / 4) / (settle_s + drift_s / 2), 0.0), 1.0)
