"""Sums the homes' acknowledgements for each cell."""

import numpy as np

from cellvpp.arrays import KIND_COUNT, Int16Array, Int64Array
from cellvpp.compiler import kernel
from cellvpp.control.gateway_protocol import NO_ANSWER
from cellvpp.control.messages import DELIVERED, UNCONFIRMED
from cellvpp.market.devices import DeviceTable


@kernel
def tally_acknowledgement(
    table: DeviceTable,
    first_cell: int,
    setpoints_w: Int16Array,
    confirmed_w: Int16Array,
    power_w: Int64Array,
    has_failed: Int64Array,
) -> None:
    """Set each cell's delivered and unconfirmed power, and whether none of its homes answered.

    `table` and `setpoints_w` cover the shard. The other arrays cover one gateway's cells, from
    `first_cell`.
    """
    first_home = table.home_start[first_cell]
    for row in range(len(power_w)):
        cell = first_cell + row
        start, stop = table.home_start[cell] - first_home, table.home_start[cell + 1] - first_home
        total_w = unanswered_count = 0
        for home in range(np.uint32(start), np.uint32(stop)):
            total_w += confirmed_w[home]
            unanswered_count += confirmed_w[home] == NO_ANSWER
        unconfirmed_w = 0
        if unanswered_count:
            first_device = np.uint32(table.band_start[cell * KIND_COUNT])
            for device in range(first_device, np.uint32(table.band_start[(cell + 1) * KIND_COUNT])):
                is_unanswered = confirmed_w[np.uint32(table.home[device] - first_home)] == NO_ANSWER
                unconfirmed_w += setpoints_w[device] * is_unanswered
        power_w[row, DELIVERED] = total_w - unanswered_count * NO_ANSWER
        power_w[row, UNCONFIRMED] = unconfirmed_w
        has_failed[row] = 0 < unanswered_count == stop - start
