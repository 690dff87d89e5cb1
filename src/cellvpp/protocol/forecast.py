"""What heads tell their parents about the change that homes make from their baseline.

Each record has a row per cell or feeder, and every field adds over rows. Fields of shape (rows, 2)
are magnitudes, indexed by `UP` and `DOWN`. `docs/dispatch.md` works through one interval.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import Float32Array, Float64Array, Int64Array
from cellvpp.protocol.timing import Timing

FORECAST_STEP_COUNT: Final = 12  # one per second in the default timing


class Delivery(NamedTuple):
    """What has become of the shares of one dispatch."""

    accepted_w: Int64Array
    confirmed_w: Int64Array  # the sum of the acknowledgements
    unacknowledged_w: Int64Array  # setpoints without an answer
    unreached_w: Int64Array  # shares that did not reach their cells
    failed_cell_count: Int64Array  # cells that were addressed, and have no reachable home


class Estimate(NamedTuple):
    """The change at the end of a dispatch's interval, and the doubt about it."""

    expected_w: Float64Array  # of all homes
    delivered_w: Float64Array  # the part from the setpoints of reachable homes
    polled_w: Float64Array  # the part from the blocks of reachable polled homes
    unsent_w: Float64Array  # the part of that from terms that only the next round will send
    fallback_w: Float64Array  # the part from certain lapses, and the rebound of offline homes
    rebound_w: Float64Array  # the part from the rebound of online homes
    squared_spans_w2: Float64Array  # of the homes in `independent_w`
    saturation_w2: Float64Array  # the same of reachable devices, which a step of load may clip
    closed_loop_count: Float64Array  # of the cells whose `delivered_w` is from a learnt response
    independent_w: Float64Array  # (rows, 2) to the ends of the spans of independent homes
    common_w: Float64Array  # (rows, 2) the same for unreachable homes that may move together
    bias_w: Float64Array  # (rows, 2) the error of the model of the reachable homes
    trend_w: Float64Array  # (rows, 2) the error of the extrapolation of a metered baseline
    error_w: Float64Array  # (rows, 2) the part of that by which `delivered_w` is often wrong
    late_w: Float64Array  # (rows, 2) the most that earlier setpoints make on slow links
    hidden_w: Float64Array  # (rows, 2) doubt about the change that the baseline offsets exactly
    polled_error_w: Float64Array  # (rows, 2) the doubt about `polled_w`


class Forecast(NamedTuple):
    """The changes that a plan does not command, at each of `compute_leads_s`: (rows, steps)."""

    fallback_w: Float32Array  # from certain lapses
    low_w: Float32Array  # the range of all unreachable homes, without reboots and weather
    high_w: Float32Array
    expired_w: Float32Array  # the baseline's known movement: old lapses, and polled homes' limits
    polled_w: Float32Array  # from blocks
    rebound_w: (
        Float32Array  # the part of `Offers.baseline_w` that is a change; see `ReboundEstimator`
    )


def create_estimate(row_count: int) -> Estimate:
    return Estimate(*np.zeros((9, row_count)), *np.zeros((8, row_count, 2)))


def create_delivery(row_count: int) -> Delivery:
    return Delivery(*np.zeros((len(Delivery._fields), row_count), np.int64))


def create_forecast(row_count: int, step_count: int = FORECAST_STEP_COUNT) -> Forecast:
    return Forecast(*np.zeros((len(Forecast._fields), row_count, step_count), np.float32))


def compute_leads_s(timing: Timing) -> Float64Array:
    """Return the times of a forecast's steps, counted from its offers."""
    return np.linspace(0, timing.offer_validity_s + timing.dispatch_interval_s, FORECAST_STEP_COUNT)
