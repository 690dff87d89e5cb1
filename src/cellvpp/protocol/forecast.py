"""The change from its baseline that an unreachable holder (a home, cell or feeder) makes.

    its last setpoints --expiry--> 0 --lease expiry--> the lapse change --baseline expiry--> 0

An estimate refers to the end of a dispatch interval. A lapse is *certain* once the newest lease
that was sent has expired. It is *in doubt* if the newest lease that the holder confirmed expires
before the interval ends: the holder may have a newer one, or reconnect in time. A lapse takes
effect at a time that is assumed to be uniform within `settle_s` of the expiry.

Extended leases end a few at a time. Their lapse also counts as certain if the newest one expires
within the interval: a holder that returns before then is dispatched to the same power.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import Float64Array, Int32Array, Int64Array
from cellvpp.compiler import inner_kernel, kernel
from cellvpp.protocol.timing import Timing

# Columns of an estimate. Each adds over holders.
EXPECTED: Final = 0
LOW: Final = 1
HIGH: Final = 2
FALLBACK: Final = 3  # the part of EXPECTED that certain lapses make
EXPIRED: Final = 4  # certain lapses that will have become part of the baseline
POLLED: Final = 5  # the change that the caps of polled homes make
PENDING: Final = 6  # the part of FALLBACK whose leases expire within the interval
ESTIMATE_COLUMN_COUNT: Final = 7

# A *forecast* has an estimate for each step of an offer's validity in which a dispatch may start.
FORECAST_STEP_COUNT: Final = 7

LAPSE_CHANGE_ERROR: Final = 0.05  # relative; assumed, as the weather comes from neighbours
# Of `lease_extension_s`. It bounds the part of a mass lapse that counts before it happens.
_MAX_LOOKAHEAD_FRACTION: Final = 1 / 8


class Holders(NamedTuple):
    """What a head knows of its holders. Shapes are (holders,), and times are on its clock."""

    setpoint_w: Int32Array  # the change that its setpoints are expected to make
    setpoint_expiry_s: Float64Array
    low_w: Int32Array  # the range over 0 and all setpoints that it may have received
    high_w: Int32Array
    range_expiry_s: Float64Array
    lapse_change_w: Int32Array  # from its baseline to its default limits
    confirmed_lease_expiry_s: Float64Array
    sent_lease_expiry_s: Float64Array
    return_s: Float64Array  # when a lapsed holder is expected to fetch its next lease, or inf


class Horizon(NamedTuple):
    """The times that an estimate compares expiries with."""

    start_s: float  # of the interval
    lookahead_s: float  # a lease that expires this soon after `start_s` counts as a certain lapse
    earliest_end_s: float
    expected_end_s: float
    latest_end_s: float
    baseline_memory_s: float
    # Reports include the error of a certain lapse in their range. Plans offset its expected size.
    includes_errors: bool
    settle_s: float = 0.0


def create_holders(holder_count: int) -> Holders:
    """Return holders that have no setpoints, and whose baseline is their default."""
    setpoint_w, low_w, high_w, lapse_change_w = np.zeros((4, holder_count), np.int32)
    setpoint_s, range_s, confirmed_s, sent_s = np.full((4, holder_count), -np.inf)
    leases = confirmed_s, sent_s, np.full(holder_count, np.inf)
    return Holders(setpoint_w, setpoint_s, low_w, high_w, range_s, lapse_change_w, *leases)


def create_report_horizon(timing: Timing, start_s: float) -> Horizon:
    drift_s = timing.longest_envelope_lease_s * (timing.margins.rate_ratio - 1)
    end_s = start_s + timing.dispatch_interval_s
    memory_s = float(timing.baseline_memory_s)
    settle_s = float(timing.margins.settle_s)
    planned_s = timing.dispatch_interval_s + timing.offer_validity_s / FORECAST_STEP_COUNT / 2
    lookahead_s = min(_MAX_LOOKAHEAD_FRACTION * timing.lease_extension_s, planned_s) - drift_s
    ends_s = end_s - drift_s, end_s, end_s + drift_s
    return Horizon(start_s + drift_s, max(lookahead_s, 0.0), *ends_s, memory_s, True, settle_s)


def create_plan_horizon(timing: Timing, offered_s: float, step: int) -> Horizon:
    """Return a horizon for every interval that starts in `step` of a forecast."""
    step_s = timing.offer_validity_s / FORECAST_STEP_COUNT
    horizon = create_report_horizon(timing, offered_s + step * step_s)
    return horizon._replace(
        expected_end_s=horizon.expected_end_s + step_s / 2,
        latest_end_s=horizon.latest_end_s + step_s,
        includes_errors=False,
    )


def find_forecast_steps(timing: Timing, age_s: Float64Array) -> Int64Array:
    steps = age_s * (FORECAST_STEP_COUNT / timing.offer_validity_s)
    return np.minimum(steps, FORECAST_STEP_COUNT - 1).astype(np.int64)


@inner_kernel
def estimate_holder(holders: Holders, index: int, horizon: Horizon) -> tuple[int, int, int, int]:
    """Return the estimate of one unreachable holder, as EXPECTED, LOW, HIGH and FALLBACK."""
    lapse_w, expiry_s = int(holders.lapse_change_w[index]), holders.sent_lease_expiry_s[index]
    earliest_lapse_s = holders.confirmed_lease_expiry_s[index]
    elapsed_s, settled_w = max(horizon.expected_end_s - expiry_s, 0), lapse_w
    if elapsed_s < horizon.settle_s:
        settled_w = round(lapse_w * elapsed_s / horizon.settle_s)
    has_setpoints = min(holders.range_expiry_s[index], expiry_s) > horizon.start_s
    low_w, high_w = holders.low_w[index] * has_setpoints, holders.high_w[index] * has_setpoints
    if expiry_s <= horizon.start_s + horizon.lookahead_s and low_w == high_w:
        baseline_expiry_s = expiry_s + horizon.baseline_memory_s
        fallback_w = least_w = most_w = settled_w * (baseline_expiry_s > horizon.expected_end_s)
        if horizon.includes_errors:
            must_count = earliest_lapse_s + horizon.baseline_memory_s > horizon.latest_end_s
            must_count &= expiry_s <= min(
                horizon.start_s, horizon.earliest_end_s - horizon.settle_s
            )
            least_w = round(lapse_w * (1 - LAPSE_CHANGE_ERROR)) * must_count
            most_w = round(lapse_w * (1 + LAPSE_CHANGE_ERROR))
            most_w *= baseline_expiry_s > horizon.earliest_end_s
        if holders.return_s[index] < horizon.earliest_end_s:
            fallback_w, least_w, most_w = 0, 0, most_w * horizon.includes_errors
        return fallback_w, min(least_w, most_w), max(least_w, most_w), fallback_w
    expected_w = holders.setpoint_w[index] * (
        holders.setpoint_expiry_s[index] > horizon.latest_end_s
    )
    if expiry_s < horizon.expected_end_s:
        expected_w = settled_w
    lapse_w = round(lapse_w * (1 + LAPSE_CHANGE_ERROR * horizon.includes_errors))
    possible_lapse_w = lapse_w * (earliest_lapse_s < horizon.latest_end_s)
    low_w = min(low_w, possible_lapse_w, expected_w)
    high_w = max(high_w, possible_lapse_w, expected_w)
    return expected_w, low_w, high_w, 0


@kernel
def sum_estimates(
    holders: Holders, indices: Int64Array, rows: Int64Array, row_count: int, horizon: Horizon
) -> Int64Array:
    """Return (row_count, ESTIMATE_COLUMN_COUNT) sums, with holder `indices[i]` in `rows[i]`."""
    sums_w = np.zeros((row_count, ESTIMATE_COLUMN_COUNT), np.int64)
    for position in range(len(indices)):
        index, row = indices[position], rows[position]
        expected_w, low_w, high_w, fallback_w = estimate_holder(holders, index, horizon)
        sums_w[row, EXPECTED] += expected_w
        sums_w[row, LOW] += low_w
        sums_w[row, HIGH] += high_w
        sums_w[row, FALLBACK] += fallback_w
        sums_w[row, PENDING] += fallback_w * (holders.sent_lease_expiry_s[index] > horizon.start_s)
        expired_by_s = min(horizon.start_s, horizon.expected_end_s - horizon.baseline_memory_s)
        if holders.sent_lease_expiry_s[index] <= expired_by_s:
            sums_w[row, EXPIRED] += holders.lapse_change_w[index]
    return sums_w


def compute_forecast(
    holders: Holders,
    indices: Int64Array,
    rows: Int64Array,
    row_count: int,
    timing: Timing,
    now_s: float,
) -> Int64Array:
    """Return `sum_estimates` for each step: (row_count, FORECAST_STEP_COUNT, columns)."""
    forecast_w = np.zeros((row_count, FORECAST_STEP_COUNT, ESTIMATE_COLUMN_COUNT), np.int64)
    for step in range(FORECAST_STEP_COUNT if len(indices) else 0):
        horizon = create_plan_horizon(timing, now_s, step)
        forecast_w[:, step] = sum_estimates(holders, indices, rows, row_count, horizon)
    return forecast_w
