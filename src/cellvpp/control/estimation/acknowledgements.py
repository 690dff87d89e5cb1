"""Turns the homes' answers to one dispatch into an outcome for each cell.

A home without an answer is *late* if the gateway was still waiting for it and a neighbour has
answered. It is expected to follow its new setpoints. Any other is unreachable. The range of both
covers the old setpoints and the new. In closed loop, the tracker estimates the late homes instead.

A home is *lagging* if it has not confirmed the leases of several rounds. New leases keep its lapse
from becoming certain, so the fallback counts that lapse with its probability, unless the tracker
meters it.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import KIND_COUNT, BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.compiler import borrowing_kernel, inline_kernel
from cellvpp.market.devices import DeviceTable
from cellvpp.market.offers import DOWN, UP
from cellvpp.protocol import messages
from cellvpp.protocol.forecast import (
    EXPECTED,
    FALLBACK,
    HIGH,
    LOW,
    Holders,
    Horizon,
    estimate_holder,
)
from cellvpp.protocol.gateway_frames import NO_ANSWER


class SentSetpoints(NamedTuple):
    """What a dispatch asked of a shard's homes."""

    setpoints_w: Int32Array  # (devices,)
    offered_w: Int32Array  # (devices,) the setpoints without their allowance
    has_allowance: bool
    is_offering: BoolArray  # (homes,)
    is_addressed: BoolArray  # (cells,)
    expiry_s: float
    horizon: Horizon
    is_closed_loop: bool
    is_metered: BoolArray  # (cells,) has a fresh periodic reading, so it is reachable


class Allowances(NamedTuple):
    """Magnitudes of shape (2, homes), up and down. They widen a report's range, but no plan's."""

    possible_w: Int32Array  # the largest setpoints, with allowance, that a home may hold
    rated_w: Int32Array  # the largest change that its devices' ratings allow


class ReportedLeases(NamedTuple):
    """The newest lease that each home has reported or answered under. Shapes are (homes,)."""

    expiry_s: Float64Array  # infinite if this head has none
    is_polled: BoolArray  # its gateway answers for it
    max_lag_s: float  # from a confirmed to a sent lease, above which a home is lagging


class Answers(NamedTuple):
    """One gateway's acknowledgement."""

    confirmed_w: Int32Array  # (gateway's homes,)
    home_indices: Int64Array  # (gateway's homes,) in the shard


class Tally(NamedTuple):
    """One gateway's part of the outcome of each of its cells."""

    power_w: Int64Array  # (cells, OUTCOME_COLUMN_COUNT)
    has_failed: BoolArray  # (cells,) none of its homes has answered


@borrowing_kernel
def tally_acknowledgement(
    table: DeviceTable,
    holders: Holders,
    allowances: Allowances,
    leases: ReportedLeases,
    sent: SentSetpoints,
    answers: Answers,
    home_start: Int32Array,
    is_offering: BoolArray,
    is_waiting: bool,
    tally: Tally,
    work_w: Int32Array,
) -> None:
    """Fill `tally`, and record the missing answers.

    The arguments from `answers` on cover one gateway's homes and cells, and the others the shard.
    `work_w` is scratch space of shape (2, homes of the largest cell).
    """
    power_w, has_failed = tally
    cell = 0
    offered_w, requested_w = work_w[0], work_w[1 if sent.has_allowance else 0]
    for row in range(len(power_w)):
        start, stop = home_start[row], home_start[row + 1]
        answers_w, has_offer = answers.confirmed_w[start:stop], is_offering[start:stop]
        total_w, missing_count, offering_count = _sum_answers(answers_w, has_offer)
        has_failed[row] = 0 < missing_count == stop - start
        outcome_w, estimate_w = power_w[row], power_w[row, messages.FIRST_ESTIMATE_COLUMN :]
        outcome_w[messages.CONFIRMED] = outcome_w[messages.DELIVERED] = total_w
        estimate_w[EXPECTED] = estimate_w[LOW] = estimate_w[HIGH] = total_w
        outcome_w[messages.UNCONFIRMED] = estimate_w[FALLBACK] = 0
        if not missing_count and offering_count == stop - start:
            continue
        while table.home_start[cell + 1] <= answers.home_indices[start]:
            cell += 1
        has_failed[row] &= not (is_waiting and sent.is_metered[cell])
        _sum_by_home(table, cell, sent.offered_w, offered_w)
        if sent.has_allowance:
            _sum_by_home(table, cell, sent.setpoints_w, requested_w)
        for position in range(len(answers_w)):
            is_missing = answers_w[position] == NO_ANSWER
            if has_offer[position] > is_missing:
                continue
            home = answers.home_indices[start + position]
            index = home - table.home_start[cell]
            lease_expiry_s = holders.sent_lease_expiry_s[home]
            is_lagging = lease_expiry_s > holders.confirmed_lease_expiry_s[home] + leases.max_lag_s
            probability = _compute_lapse_probability(holders, home, is_lagging, sent.horizon)
            probability *= np.isfinite(leases.expiry_s[home])  # an inherited lease should last
            if sent.is_closed_loop and has_offer[position] and not has_failed[row]:
                _record_answer(holders, allowances, home, offered_w[index], sent.expiry_s)
                outcome_w[messages.UNCONFIRMED] += offered_w[index]
                change_w = (holders.lapse_change_w[home] - offered_w[index]) * (probability > 0)
                # Fitted: the tracker's residual already has the lapses that the meters show.
                estimate_w[EXPECTED] += int(probability**2 * change_w)
                estimate_w[LOW] += min(change_w, 0)
                estimate_w[HIGH] += max(change_w, 0)
                continue
            # An offline home received every lease up to its cut, unless only its own link is slow.
            is_counted = is_lagging & (has_offer[position] | sent.is_closed_loop & ~has_failed[row])
            estimate_w[FALLBACK] += int(probability * holders.lapse_change_w[home]) * is_counted
            if not is_missing:
                _record_answer(holders, allowances, home, 0, sent.expiry_s)  # it is in `total_w`
            elif sent.is_addressed[cell]:
                _widen_range(holders, allowances, home, offered_w[index], requested_w[index], sent)
                outcome_w[messages.UNCONFIRMED] += offered_w[index]
            expected_w, low_w, high_w, fallback_w = estimate_holder(holders, home, sent.horizon)
            is_late = is_missing and is_waiting and not has_failed[row]
            if is_late and lease_expiry_s >= sent.horizon.earliest_end_s:
                expected_w = offered_w[index]
                outcome_w[messages.DELIVERED] += expected_w
            expected_w += int(probability * (holders.lapse_change_w[home] - expected_w))
            if min(lease_expiry_s, holders.range_expiry_s[home]) > sent.horizon.start_s:
                low_w = min(low_w, -allowances.possible_w[DOWN, home])
                high_w = max(high_w, allowances.possible_w[UP, home])
            # A reboot ends a lease at once, and looks like the failure of that home's link.
            may_have_rebooted = is_missing and not (is_late or has_failed[row])
            may_have_rebooted &= lease_expiry_s > sent.horizon.start_s
            reboot_w = holders.lapse_change_w[home] * may_have_rebooted
            estimate_w[EXPECTED] += expected_w
            estimate_w[LOW] += min(low_w, reboot_w) if reboot_w else low_w
            estimate_w[HIGH] += max(high_w, reboot_w) if reboot_w else high_w
            estimate_w[FALLBACK] += fallback_w


@borrowing_kernel
def record_answers(
    holders: Holders,
    allowances: Allowances,
    leases: ReportedLeases,
    answers: Answers,
    expiry_s: float,
) -> None:
    """Store each answer. Frames arrive in order, so it also confirms a direct home's lease."""
    confirmed_w, home_indices = answers
    for index in range(len(confirmed_w)):
        if confirmed_w[index] != NO_ANSWER:
            home = home_indices[index]
            _record_answer(holders, allowances, home, confirmed_w[index], expiry_s)
            if not leases.is_polled[home]:
                leases.expiry_s[home] = holders.sent_lease_expiry_s[home]
                holders.confirmed_lease_expiry_s[home] = holders.sent_lease_expiry_s[home]


@borrowing_kernel
def record_allowances(
    table: DeviceTable, allowances: Allowances, setpoints_w: Int32Array, work_w: Int32Array
) -> None:
    """An answer omits the allowance, which the home still uses if capacity appears."""
    for cell in range(len(table.home_start) - 1):
        _sum_by_home(table, cell, setpoints_w, work_w)
        start = table.home_start[cell]
        for index in range(table.home_start[cell + 1] - start):
            _widen_allowance(allowances, start + index, work_w[index])


@inline_kernel
def _compute_lapse_probability(
    holders: Holders, home: int, is_lagging: bool, horizon: Horizon
) -> float:
    """Return the probability that a home has missed the leases after its confirmed one, and lapses.

    Its expiry is assumed to be uniform between the confirmed one and the sent one. Unless it is
    lagging, it is assumed to hold the sent one until the confirmed one has expired.
    """
    confirmed_s, sent_s = holders.confirmed_lease_expiry_s[home], holders.sent_lease_expiry_s[home]
    start_s, end_s = horizon.start_s, horizon.earliest_end_s
    is_in_doubt = confirmed_s < start_s and sent_s >= end_s
    is_in_doubt |= is_lagging and confirmed_s < end_s
    if is_in_doubt and sent_s > start_s + horizon.lookahead_s and confirmed_s > -np.inf:
        return min(float((end_s - confirmed_s) / (sent_s - confirmed_s)), 1.0)
    return 0.0


@inline_kernel
def _record_answer(
    holders: Holders, allowances: Allowances, home: int, answer_w: int, expiry_s: float
) -> None:
    holders.setpoint_w[home] = answer_w
    holders.low_w[home], holders.high_w[home] = min(answer_w, 0), max(answer_w, 0)
    holders.setpoint_expiry_s[home] = holders.range_expiry_s[home] = expiry_s
    allowances.possible_w[UP, home] = allowances.possible_w[DOWN, home] = 0


@inline_kernel
def _widen_range(
    holders: Holders,
    allowances: Allowances,
    home: int,
    offered_w: int,
    requested_w: int,
    sent: SentSetpoints,
) -> None:
    if not requested_w:
        return
    if holders.range_expiry_s[home] <= sent.horizon.start_s:
        _record_answer(holders, allowances, home, 0, sent.expiry_s)
    holders.low_w[home] = min(holders.low_w[home], offered_w)
    holders.high_w[home] = max(holders.high_w[home], offered_w)
    holders.range_expiry_s[home] = sent.expiry_s
    _widen_allowance(allowances, home, requested_w)


@inline_kernel
def _widen_allowance(allowances: Allowances, home: int, requested_w: int) -> None:
    direction = UP if requested_w > 0 else DOWN
    possible_w = min(abs(requested_w), allowances.rated_w[direction, home])
    allowances.possible_w[direction, home] = max(allowances.possible_w[direction, home], possible_w)


@inline_kernel
def _sum_answers(answers_w: Int32Array, is_offering: BoolArray) -> tuple[int, int, int]:
    """Return the sum of the answers, the count of homes without one, and the count that offer."""
    total_w = missing_count = offering_count = 0
    for home in range(len(answers_w)):
        total_w += answers_w[home]
        missing_count += answers_w[home] == NO_ANSWER
        offering_count += is_offering[home]
    return total_w - missing_count * NO_ANSWER, missing_count, offering_count


@inline_kernel
def _sum_by_home(table: DeviceTable, cell: int, device_w: Int32Array, sums_w: Int32Array) -> None:
    first_home = table.home_start[cell]
    sums_w[: table.home_start[cell + 1] - first_home] = 0
    start, stop = table.band_start[cell * KIND_COUNT], table.band_start[(cell + 1) * KIND_COUNT]
    for device in range(np.uint32(start), np.uint32(stop)):
        sums_w[np.uint32(table.home[device] - first_home)] += device_w[device]
