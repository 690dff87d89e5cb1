"""The time by the wall clocks of a group's replicas, which one wrong clock cannot move.

With a replica down, two clocks can disagree. The time that an earlier head has logged then decides.
"""

import math
from datetime import UTC, datetime
from typing import Final

from cellvpp.control.host.context import HeadContext
from cellvpp.protocol.log_time import LogTime
from cellvpp.protocol.messages import ClockQuery, ClockReading

TOLERANCE_S: Final = 2  # of a reading's delay, and of the difference between correct clocks


class MajorityClock:
    """The median of the replicas' wall clocks, each kept as an offset from the monotonic clock."""

    def __init__(self, context: HeadContext, logged: LogTime | None = None) -> None:
        """The `unix_s` of `logged` is the median time of an earlier head."""
        self._context = context
        self._started_s = context.now_s
        self._offsets_s: dict[int, float] = {}  # by node
        self._delays_s: dict[int, float] = {}  # the round trip of each offset's reading
        # The bounds on the offset by `logged`, and its best estimate.
        self._min_offset_s, self._logged_offset_s, self._max_offset_s = (
            -math.inf,
            -math.inf,
            math.inf,
        )
        if logged:
            instant = context.convert_log_time(logged)
            self._max_offset_s, expected_s, self._min_offset_s = (
                logged.unix_s - time_s for time_s in instant
            )
            # Without an upper bound, the estimate rests on this node's own wall clock.
            is_bounded = self._is_logged_time_bounded
            self._logged_offset_s = expected_s if is_bounded else self._min_offset_s
        self.request_readings()

    @property
    def _is_logged_time_bounded(self) -> bool:
        return math.isfinite(self._max_offset_s)

    def request_readings(self) -> None:
        context = self._context
        query = ClockQuery(context.topology.index.version, context.group, context.now_s)
        for node_id in context.list_nodes(context.group):
            context.send_to_node(node_id, query)

    def handle_reading(self, reading: ClockReading) -> None:
        """A reading delayed by over `TOLERANCE_S` replaces only one that was delayed more."""
        now_s = self._context.now_s
        delay_s = now_s - reading.queried_s
        if 0 <= delay_s <= max(TOLERANCE_S, self._delays_s.get(reading.node, delay_s)):
            self._offsets_s[reading.node] = reading.time.timestamp() - now_s
            self._delays_s[reading.node] = delay_s

    def read_time(self) -> datetime | None:
        """Return None without a majority of clocks.

        A reading's delay makes its clock seem early, so without a logged time the later one of two
        that agree counts.
        """
        if not (offsets_s := self._list_middle_offsets_s()):
            return None
        earlier_s, later_s = offsets_s
        is_later = self._logged_offset_s > (earlier_s + later_s) / 2
        if not self._is_logged_time_bounded:
            is_later |= later_s - earlier_s <= TOLERANCE_S
        is_later |= earlier_s < self._min_offset_s - TOLERANCE_S
        offset_s = later_s if is_later else earlier_s
        return datetime.fromtimestamp(self._context.now_s + offset_s, UTC)

    def bound_unix_s(self) -> tuple[float, float] | None:
        """Return the range of the median that the readings' delays leave, as Unix times."""
        if (time := self.read_time()) is None:
            return None
        now_s, node_ids = self._context.now_s, self._context.list_nodes(self._context.group)
        ranges_s = [
            (now_s + offset_s, now_s + offset_s + self._delays_s[node_id])
            for node_id, offset_s in self._offsets_s.items()
            if node_id in node_ids
        ]
        lows_s, highs_s = map(sorted, zip(*ranges_s, strict=True))
        low_s, high_s = lows_s[(len(ranges_s) - 1) // 2], highs_s[len(ranges_s) // 2]
        middle = len(ranges_s) // 2
        is_agreed = lows_s[middle] - low_s <= TOLERANCE_S
        if self._is_logged_time_bounded:
            is_agreed = lows_s[middle] <= highs_s[middle - 1]
        if len(ranges_s) % 2 or is_agreed:
            return low_s, high_s
        # The two middle clocks disagree, and `read_time` has chosen one.
        return min(ranges_s, key=lambda each: abs(each[0] - time.timestamp()))

    def estimate_time(self) -> datetime:
        """Return this node's wall clock, or the logged time if that refutes it."""
        now_s, time = self._context.now_s, self._context.settings.read_wall_clock()
        offset_s = time.timestamp() - now_s
        if self._min_offset_s - TOLERANCE_S <= offset_s <= self._max_offset_s + TOLERANCE_S:
            return time
        return datetime.fromtimestamp(now_s + self._logged_offset_s, UTC)

    def _list_middle_offsets_s(self) -> list[float]:
        """Return the lower and the upper median, or nothing without a majority of clocks."""
        node_ids = self._context.list_nodes(self._context.group)
        offsets_s = sorted(self._offsets_s[each] for each in node_ids if each in self._offsets_s)
        if 2 * len(offsets_s) <= len(node_ids):
            return []
        return [offsets_s[(len(offsets_s) - each) // 2] for each in (1, 0)]
