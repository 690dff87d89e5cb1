"""The passes of `PolledEstimator` that run in every round, with or without a block.

Arrays have one column per polled home, unless they are by cell or cover the shard.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.poll_prediction import PollTimes, predict_poll_s
from cellvpp.control.cell.polled.terms import PolledPowers, compute_baseline_w
from cellvpp.market.flexibility import Flexibility
from cellvpp.market.offers import DOWN, UP, Offers
from cellvpp.numerics.arrays import (
    EXPORT,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32
from cellvpp.protocol.forecast import Estimate

DEVIATION_COUNT: Final = 2.0  # standard errors, for a one-sided confidence of 97.7%
_MIN_FETCH_GAP_S: Final = 1.0  # closer times of a fetch differ only by the delay of the telemetry
_OVERDUE_INTERVAL_COUNT: Final = 1.5


class Fetches(NamedTuple):
    fetched_s: Float64Array
    polls_s: Float64Array  # the next; infinite if the home is offline
    leads_s: Float64Array  # (2, homes) those two from now; infinite if it holds no lease
    is_new: BoolArray
    is_overdue: BoolArray


class LaggedLimits(NamedTuple):
    """The envelopes that slow devices may still follow. Shapes are (2, homes)."""

    limits_w: Float64Array
    pending_w: Int32Array  # a lower limit
    due_s: Float64Array  # by when they follow it; infinite without one


class Reboots(NamedTuple):
    """The inputs of `add_reboots`."""

    start: Int32Array  # (cells + 1,) each cell's first column
    homes: Int64Array  # the index of each column in the shard
    is_leased: BoolArray
    expected: Float64Array  # the probability that it has rebooted
    highest: Float64Array
    departures: Float64Array  # (cells,) from `EvidenceRecord.estimate_departures`
    lapse_change_w: Float64Array
    block_change_w: Float64Array
    lapse_range_w: Int32Array  # (2, homes of the shard)
    observer_counts: Int64Array  # (cells,)


@kernel
def add_baselines(
    columns: tuple[Int32Array, Int64Array, Int32Array, BoolArray],
    powers: PolledPowers,
    flexibility: Flexibility,
    offers: Offers,
    lapse_change_w: Float64Array,
) -> Int64Array:
    """Move the leased homes' baselines in `offers` to `powers`, and fill `lapse_change_w`.

    `columns` has each cell's first column, the homes, their solar ratings and the leased ones.
    Return each cell's rating of the leased systems that are below their export limit.
    """
    start, homes, solar_rating_w, is_leased = columns
    unlimited_w = np.empty(len(start) - 1, np.int64)
    for cell in range(len(unlimited_w)):
        shift_w = lapse_w = rating_w = 0
        for index in get_span(start, cell):  # only this loop gathers, so the next vectorises
            home = np.uint64(homes[index])
            shift_w -= flexibility.baseline_w[home] * is_leased[index]
            lapse_change_w[index] = change_w = flexibility.lapse_change_w[home] * is_leased[index]
            lapse_w += change_w
        for index in get_span(start, cell):
            load_w = powers.load_w[index]
            baseline_w = narrow_int32(compute_baseline_w(powers, powers.limits_w, index) - load_w)
            shift_w += narrow_int32(baseline_w * is_leased[index])
            is_unlimited = powers.preferred_w[index] < powers.limits_w[EXPORT, index] + load_w
            rating_w += narrow_int32(solar_rating_w[index] * (is_leased[index] & is_unlimited))
        offers.baseline_w[cell] += shift_w
        offers.polled_lapse_change_w[cell], unlimited_w[cell] = lapse_w, rating_w
    return unlimited_w


@noalias_kernel
def store_reboot_probabilities(
    in_event: Float64Array,
    is_leased: BoolArray,
    expected_if_in_event: float,
    highest_if_in_event: float,
    expected: Float64Array,
    highest: Float64Array,
) -> None:
    for home, probability in enumerate(in_event):
        expected[home] = probability * is_leased[home] * expected_if_in_event
        highest[home] = probability * highest_if_in_event if is_leased[home] else 1.0


@noalias_kernel
def advance_lagged_limits(
    lagged: LaggedLimits,
    limits_w: Int32Array,
    fetched_s: Float64Array,
    times_s: tuple[float, float],
    fraction: float,
) -> None:
    """Approach a higher limit by `fraction`, and take a lower one `settle_s` after its fetch.

    `times_s` has the present and `settle_s`. A further fall waits for the pending one.
    """
    now_s, settle_s = times_s
    for side in range(2):
        values_w, pending_w, due_s = (
            lagged.limits_w[side],
            lagged.pending_w[side],
            lagged.due_s[side],
        )
        for home, limit_w in enumerate(limits_w[side]):
            if due_s[home] <= now_s:
                values_w[home], due_s[home] = max(pending_w[home], limit_w), np.inf
            if limit_w >= values_w[home]:
                values_w[home] += fraction * (limit_w - values_w[home])
                due_s[home] = np.inf
            elif due_s[home] == np.inf:
                if fetched_s[home] + settle_s > now_s:
                    pending_w[home], due_s[home] = limit_w, fetched_s[home] + settle_s
                else:
                    values_w[home] = limit_w


@noalias_kernel
def store_fetches(
    columns: tuple[Int64Array, BoolArray, BoolArray],
    reported_s: Float64Array,
    previous_s: Float64Array,
    times: PollTimes,
    fetches: Fetches,
) -> None:
    """`columns` has the homes, and marks the online and the leased. `reported_s` is by home."""
    homes, is_online, is_leased = columns
    for index in range(len(homes)):
        fetches.fetched_s[index] = reported_s[np.uint64(homes[index])]
    for index in range(len(homes)):
        fetched_s = fetches.fetched_s[index]
        fetches.is_new[index] = fetched_s > previous_s[index] + _MIN_FETCH_GAP_S
        poll_s = predict_poll_s(fetched_s, times)
        fetches.polls_s[index] = poll_s = poll_s if is_online[index] else np.inf
        fetches.is_overdue[index] = poll_s > fetched_s + _OVERDUE_INTERVAL_COUNT * times.interval_s
        fetches.leads_s[0, index] = fetched_s - times.now_s if is_leased[index] else np.inf
        fetches.leads_s[1, index] = poll_s - times.now_s if is_leased[index] else np.inf


@noalias_kernel
def add_reboots(
    reboots: Reboots, direct_home_count: int, reachable: Float64Array, estimate: Estimate
) -> None:
    """Add each home's change on a reboot. All homes or none in an event may have one.

    Fill `reachable` with a lower bound on the probability that a home still holds its terms.
    """
    for cell, departure in enumerate(reboots.departures):
        for index in get_span(reboots.start, cell):
            # The direct homes are only a sample of an event, so a few of them may understate it.
            fraction = (1 - reboots.highest[index]) * (1 - departure)
            error = np.sqrt(fraction * (1 - fraction) / direct_home_count)
            reachable[index] = max(fraction - DEVIATION_COUNT * error, 0.0)
        for index in get_span(reboots.start, cell):
            if reachable[index] < 1 and reboots.is_leased[index]:
                _add_reboot(reboots, cell, index, 1 - reachable[index], estimate)


@inline_kernel
def _add_reboot(
    reboots: Reboots, cell: int, index: int, probability: float, estimate: Estimate
) -> None:
    lapse_w, home = reboots.lapse_change_w[index], np.uint64(reboots.homes[index])
    change_w, total_reach_w = lapse_w - reboots.block_change_w[index], 0.0
    expected_w = change_w * reboots.expected[index]
    estimate.expected_w[cell] += expected_w
    common_fraction = probability / (1 + reboots.observer_counts[cell])
    for side, sign in ((UP, 1.0), (DOWN, -1.0)):
        # Its sun and its charger may have changed since its reading, as for an offline home.
        reach_w = max(reboots.lapse_range_w[side, home] - max(sign * lapse_w, 0.0), 0.0)
        common_w = reach_w * common_fraction
        spans_w = max(sign * (change_w * probability - expected_w), 0.0) + max(
            -sign * expected_w, 0.0
        )
        estimate.common_w[cell, side] += spans_w + common_w
        timing_w = max(sign * change_w, 0.0) * (1 - probability)
        estimate.independent_w[cell, side] += timing_w + reach_w - common_w
        total_reach_w += reach_w - common_w
    # A squared span stands for four times a variance.
    square_w2 = 4 * change_w**2 * (1 - probability) + total_reach_w**2
    estimate.squared_spans_w2[cell] += probability * square_w2
