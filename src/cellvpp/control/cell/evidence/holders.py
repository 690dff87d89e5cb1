"""Kernels that read the evidence: which homes may lapse, and what is known of each of them."""

from typing import NamedTuple

import numpy as np

from cellvpp.control.cell.evidence.arrays import Evidence, Leases
from cellvpp.control.cell.poll_prediction import PollTimes, predict_poll_s
from cellvpp.control.estimation.spans import Holders
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array, Int64Array, UInt8Array
from cellvpp.numerics.compiler import borrowing_kernel, kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.gateway_frames import GATEWAY_DEPENDENCE, LAPSED, OFFLINE


class HomeStates(NamedTuple):
    """What a head knows beyond the evidence. Shapes are (homes,)."""

    is_reachable: BoolArray
    is_offering: BoolArray
    is_polled: BoolArray
    is_failing: BoolArray
    is_usual: BoolArray
    status: UInt8Array  # in the newest telemetry
    capabilities: UInt8Array
    fetched_s: Float64Array  # read only for polled homes
    deferred_s: Float64Array  # `ReturnDeferral.due_s`
    observer_counts: Int64Array  # (cells,)


def create_holders(rows: Int64Array) -> Holders:
    """Return holders whose other fields are unset."""
    flags = np.empty((4, len(rows)), np.bool_)
    values = np.empty((len(Holders._fields) - len(flags) - 1, len(rows)))
    return Holders._make([rows, *values, *flags])


@borrowing_kernel
def fill_holders(
    homes: Int64Array,
    evidence: Evidence,
    states: HomeStates,
    times: PollTimes,
    baseline_memory_s: float,
    holders: Holders,
) -> None:
    """Fill all of `holders` but the cells in `rows` and `lapse_change_w`."""
    commands, leases, readings, is_common = evidence
    for index, home in enumerate(homes):
        status, is_offering = readings.status[home], states.is_offering[home]
        is_reachable, is_polled = states.is_reachable[home], states.is_polled[home]
        weight, observer_count = 1.0 - is_reachable, states.observer_counts[holders.rows[index]]
        holders.setpoint_w[index] = commands.held_w[home] * weight
        holders.setpoint_expiry_s[index] = commands.held_expiry_s[home]
        holders.low_w[index] = commands.low_w[home] * weight
        holders.high_w[index] = commands.high_w[home] * weight
        holders.range_expiry_s[index] = commands.sent_expiry_s[home]
        holders.lapse_low_w[index] = -float(leases.lapse_range_w[DOWN, home])
        holders.lapse_high_w[index] = leases.lapse_range_w[UP, home]
        bound_s = times.now_s if is_reachable else np.inf
        holders.earliest_expiry_s[index] = min(leases.earliest_expiry_s[home], bound_s)
        holders.expected_expiry_s[index] = leases.expected_expiry_s[home]
        holders.latest_expiry_s[index] = leases.latest_expiry_s[home]
        holders.return_s[index], holders.is_awaiting_lease[index] = np.inf, False
        if is_reachable or status == LAPSED or states.status[home] == LAPSED:
            if states.deferred_s[home] > -np.inf:
                holders.return_s[index] = states.deferred_s[home]
            elif is_polled:
                holders.return_s[index] = predict_poll_s(states.fetched_s[home], times)
            else:
                # An online home can accept a lease at any time, even if it has refused the last.
                holders.return_s[index] = times.now_s + baseline_memory_s * (not is_offering)
                is_unleased = status == LAPSED and not is_offering
                holders.is_awaiting_lease[index] = is_unleased and not states.is_failing[home]
        # These may all have lost their gateway, which ends their leases at once.
        is_dependent = states.capabilities[home] & GATEWAY_DEPENDENCE != 0 and not is_reachable
        is_dependent = is_dependent and (status == OFFLINE or is_offering)
        # The rule of succession: the chance of weather that none of its neighbours has.
        holders.common_weather[index] = 1 if is_dependent else 1 / (1 + observer_count)
        holders.is_common[index] = is_common[home] | is_offering | (observer_count == 0)
        holders.may_have_rebooted[index] = (status == OFFLINE) | is_dependent
        holders.is_usual[index] = states.is_usual[home]


@kernel
def mark_late_leases(
    expiry_s: Float64Array, age_ms: Int32Array, is_polled: BoolArray, round_s: float
) -> BoolArray:
    """A direct home's round trip is at most twice the age of its reading."""
    is_late = np.empty(len(expiry_s), np.bool_)
    for home in range(len(expiry_s)):
        home_age_ms = np.int32(0) if is_polled[home] else max(age_ms[home], np.int32(0))
        is_late[home] = expiry_s[home] < round_s + home_age_ms / 500
    return is_late


@kernel
def mark_expiring_fetches(
    is_counted: BoolArray,
    fetched_s: Float64Array,
    expiry_s: Float64Array,
    times: PollTimes,
    end_s: float,
) -> BoolArray:
    """Mark the counted homes whose fetched leases end before `end_s` and their next poll."""
    is_expiring = np.empty(len(is_counted), np.bool_)
    for home in range(len(is_counted)):
        due_s = min(predict_poll_s(fetched_s[home], times), end_s)
        # A fetch of unknown time or duration has `expiry_s == fetched_s`.
        is_dated = is_counted[home] & (fetched_s[home] < expiry_s[home])
        is_expiring[home] = is_dated & (expiry_s[home] < due_s)
    return is_expiring


@borrowing_kernel
def sum_lapse_ranges(
    home_start: Int32Array, leases: Leases, oldest_s: float, range_w: Int64Array
) -> None:
    """Fill `range_w` (cells, 2) from the homes whose lease may have lasted beyond `oldest_s`."""
    for cell in range(len(range_w)):
        up_w = down_w = 0
        for home in get_span(home_start, cell):
            is_recent = leases.latest_expiry_s[home] > oldest_s
            up_w += leases.lapse_range_w[UP, home] * is_recent
            down_w += leases.lapse_range_w[DOWN, home] * is_recent
        range_w[cell, UP], range_w[cell, DOWN] = up_w, down_w
