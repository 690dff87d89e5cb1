"""Sums the homes' acknowledgements for each cell."""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import KIND_COUNT, BoolArray, Int16Array, Int64Array
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.control.gateway_protocol import NO_ANSWER
from cellvpp.control.messages import DELIVERED, RESIDUAL_HIGH, RESIDUAL_LOW, UNCONFIRMED
from cellvpp.market.devices import DeviceTable


class SentSetpoints(NamedTuple):
    """What a dispatch asked of a shard's homes."""

    offered_w: Int16Array  # (devices,) the part of the setpoints that was on offer
    is_offering: BoolArray  # (homes,) the silent range of the offers covers the other homes
    range_w: Int16Array  # (2, homes) the least and the greatest change that may be in force


@kernel
def tally_acknowledgement(
    table: DeviceTable,
    first_cell: int,
    sent: SentSetpoints,
    confirmed_w: Int16Array,
    power_w: Int64Array,
    has_failed: Int64Array,
) -> None:
    """Set each cell's outcome and whether none of its homes answered, and widen `sent.range_w`.

    `table` and `sent` cover the shard. The other arrays cover one gateway's cells, from
    `first_cell`.
    """
    first_home = table.home_start[first_cell]
    requested_w = np.empty(len(sent.is_offering), np.int16)
    for row in range(len(power_w)):
        cell = first_cell + row
        start, stop = table.home_start[cell], table.home_start[cell + 1]
        answers_w = confirmed_w[start - first_home : stop - first_home]
        power_w[row, DELIVERED], unanswered_count = _sum_answers(answers_w)
        has_failed[row] = 0 < unanswered_count == stop - start
        sums_w = (0, 0, 0)
        if unanswered_count:
            requested_w[start:stop] = 0
            first_device = np.uint32(table.band_start[cell * KIND_COUNT])
            for device in range(first_device, np.uint32(table.band_start[(cell + 1) * KIND_COUNT])):
                requested_w[np.uint32(table.home[device])] += sent.offered_w[device]
            low_w, high_w = sent.range_w[0][start:stop], sent.range_w[1][start:stop]
            sums_w = _record_missing_answers(
                answers_w, requested_w[start:stop], sent.is_offering[start:stop], low_w, high_w
            )
        power_w[row, UNCONFIRMED], power_w[row, RESIDUAL_LOW], power_w[row, RESIDUAL_HIGH] = sums_w


@kernel
def narrow_ranges(confirmed_w: Int16Array, low_w: Int16Array, high_w: Int16Array) -> None:
    """Set the range of each home that answered to span 0 and its answer. Shapes are (homes,)."""
    for home in range(len(confirmed_w)):
        answer_w, old_low_w, old_high_w = confirmed_w[home], low_w[home], high_w[home]
        low_w[home] = old_low_w if answer_w == NO_ANSWER else min(answer_w, np.int16(0))
        high_w[home] = old_high_w if answer_w == NO_ANSWER else max(answer_w, np.int16(0))


@inline_kernel
def _sum_answers(answers_w: Int16Array) -> tuple[int, int]:
    """Return the sum of the answers, and the count of homes without one."""
    total_w = unanswered_count = 0
    for home in range(len(answers_w)):
        total_w += answers_w[home]
        unanswered_count += answers_w[home] == NO_ANSWER
    return total_w - unanswered_count * NO_ANSWER, unanswered_count


@inline_kernel
def _record_missing_answers(
    answers_w: Int16Array,
    requested_w: Int16Array,
    is_offering: BoolArray,
    low_w: Int16Array,
    high_w: Int16Array,
) -> tuple[int, int, int]:
    """Widen the ranges of offering homes that did not answer. Sum their requests and ranges."""
    unconfirmed_w = total_low_w = total_high_w = 0
    for home in range(len(answers_w)):
        is_missing = (answers_w[home] == NO_ANSWER) & is_offering[home]
        missing_w = np.int16(requested_w[home] * is_missing)
        new_low_w, new_high_w = min(low_w[home], missing_w), max(high_w[home], missing_w)
        low_w[home], high_w[home] = new_low_w, new_high_w
        unconfirmed_w += int(missing_w)
        total_low_w += new_low_w * is_missing
        total_high_w += new_high_w * is_missing
    return unconfirmed_w, total_low_w, total_high_w
