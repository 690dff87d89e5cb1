"""Dates a shard's samples, so that one wrong wall clock cannot misplace them."""

from typing import Final

from cellvpp.control.host.context import HeadContext
from cellvpp.protocol.entries import SampleTime
from cellvpp.protocol.history import PERIOD_S
from cellvpp.protocol.messages import ClockQuery, ClockReading

_TOLERANCE_S: Final = 2  # of a reading's delay, and of the difference between correct clocks


class SampleClock:
    """The median of the replicas' wall clocks, each kept as an offset from the monotonic clock."""

    def __init__(self, context: HeadContext) -> None:
        self._context = context
        self._started_s = self._queried_s = context.now_s
        self._offsets_s: dict[int, float] = {}  # by node
        self.request_readings()

    def request_readings(self) -> None:
        context = self._context
        self._queried_s = context.now_s
        for node_id in context.list_nodes(context.group):
            context.send_to_node(node_id, ClockQuery(context.topology.index.version, context.group))

    def handle_reading(self, reading: ClockReading) -> None:
        now_s = self._context.now_s
        if now_s <= self._queried_s + _TOLERANCE_S or reading.node not in self._offsets_s:
            self._offsets_s[reading.node] = reading.time.timestamp() - now_s

    def create_time(self, previous: SampleTime | None) -> SampleTime | None:
        """Return None without a majority of clocks, or while their time already has samples.

        The time is later than that of any sample that an earlier head took.
        """
        offsets_s = self._list_middle_offsets_s()
        if not offsets_s:
            return None
        now_s = max(self._context.now_s, self._started_s + 1)
        # Of two middle clocks, the later counts only if the earlier is known to be behind.
        times_s = [int(now_s + offset_s) for offset_s in offsets_s]
        if previous is None:
            return SampleTime(times_s[0])
        for time_s in times_s:
            if time_s > previous.time_s + PERIOD_S:
                return SampleTime(time_s, (previous.time_s, time_s))
            if time_s > previous.time_s - _TOLERANCE_S:
                return SampleTime(max(time_s, previous.time_s + 1), previous.gap_s)
        if previous.gap_s[0] < times_s[0] < previous.gap_s[1] - PERIOD_S:
            return SampleTime(times_s[0])  # a majority of the clocks was ahead, and is corrected
        return None

    def _list_middle_offsets_s(self) -> list[float]:
        """Return the lower and the upper median, or nothing without a majority of clocks."""
        node_ids = self._context.list_nodes(self._context.group)
        offsets_s = sorted(self._offsets_s[each] for each in node_ids if each in self._offsets_s)
        if 2 * len(offsets_s) <= len(node_ids):
            return []
        return [offsets_s[(len(offsets_s) - each) // 2] for each in (1, 0)]
