"""Converts the timestamps of log entries to this node's monotonic clock.

Invariant: the true instant of a `LogTime` is inside the bounds that `convert_time` returns, for any
message delay and any wall clock, if clock rates stay within `clock_drift`.

A head timestamps entries by its own monotonic clock. Each replica measures that clock's offset by a
round trip. The reply also relays the clocks of earlier heads, for a replica that has restarted. If
all replicas have restarted, only the wall clocks remain. They give an estimate, but no bounds.
"""

import math
from collections import defaultdict
from collections.abc import Collection
from typing import Final, NamedTuple

from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.control.host.settings import NodeSettings
from cellvpp.protocol.log_time import LogClockQuery, LogClockReply, LogTime
from cellvpp.protocol.messages import ClockQuery, ClockReading

_QUERY_PERIOD_S: Final = 2.0
_MAX_CLOCK_COUNT: Final = 16  # for each group; entries of an earlier head use the wall clock


class Instant(NamedTuple):
    """The bounds on a time, on this node's monotonic clock."""

    earliest_s: float  # -inf if the writer's clock is unknown
    expected_s: float
    latest_s: float

    def add_duration(self, duration_s: float) -> "Instant":
        return Instant(*(time_s + duration_s for time_s in self))


class _Offset(NamedTuple):
    """The bounds on this node's clock less a head's, at the local time `measured_s`."""

    low_s: float
    high_s: float
    measured_s: float
    drift: float  # by which both bounds widen per second; 0 for a head of this process

    def compute_bounds_s(self, time_s: float) -> tuple[float, float]:
        margin_s = self.drift * abs(time_s - self.measured_s)
        return self.low_s - margin_s, self.high_s + margin_s


class LogClock:
    """One for each node. `groups` is a live view of the groups that it holds a replica of."""

    def __init__(
        self, settings: NodeSettings, scheduler: Scheduler, outbox: Outbox, groups: Collection[int]
    ) -> None:
        self._settings, self._scheduler = settings, scheduler
        self._outbox, self._groups = outbox, groups
        self._drift = 0.0
        self.raise_drift(settings)
        self._offsets: defaultdict[int, dict[int, _Offset]] = defaultdict(dict)  # by group and boot
        scheduler.call_at(scheduler.now_s + _QUERY_PERIOD_S, None, self._query_periodically)

    def raise_drift(self, settings: NodeSettings) -> None:
        """Allow for the `clock_drift` of a new model, if that is higher."""
        self._drift = max(self._drift, settings.timing.margins.rate_ratio - 1)

    def register_head(self, group: int, boot_id: int) -> None:
        """Record a head that runs in this process."""
        self._store_offset(group, boot_id, _Offset(0.0, 0.0, 0.0, 0.0))

    def create_time(self, boot_id: int) -> LogTime:
        return LogTime(boot_id, self._scheduler.now_s, self._read_unix_s())

    def convert_time(self, group: int, time: LogTime) -> Instant:
        """Return when a head of `group` created `time`."""
        now_s, offset = self._scheduler.now_s, self._offsets[group].get(time.boot_id)
        if offset is None:
            return Instant(-math.inf, now_s - max(self._read_unix_s() - time.unix_s, 0), now_s)
        expected_s = time.time_s + (offset.low_s + offset.high_s) / 2
        low_s, high_s = offset.compute_bounds_s(expected_s)
        return Instant(
            *(min(t, now_s) for t in (time.time_s + low_s, expected_s, time.time_s + high_s))
        )

    def query_heads(self, groups: Collection[int]) -> None:
        groups_by_node: defaultdict[int, list[int]] = defaultdict(list)
        for group in groups:
            node_id = self._outbox.get_head(group)
            if group in self._groups and node_id is not None and node_id != self._settings.node_id:
                groups_by_node[node_id].append(group)
        for node_id, headed_groups in groups_by_node.items():
            query = LogClockQuery(self._settings.boot_id, self._scheduler.now_s, headed_groups)
            self._outbox.send_to_node(node_id, query)

    def handle_message(
        self, sender: int, message: ClockQuery | LogClockQuery | LogClockReply
    ) -> None:
        now_s = self._scheduler.now_s
        if isinstance(message, ClockQuery):
            node_id, time = self._settings.node_id, self._settings.read_wall_clock()
            reading = ClockReading(
                message.group, node_id, time, message.queried_s, model_version=message.model_version
            )
            self._outbox.send_to_node(sender, reading)
        elif isinstance(message, LogClockQuery):
            readings = [
                (group, boot_id, now_s - high_s, now_s - low_s)
                for group in message.groups
                for boot_id, offset in self._offsets[group].items()
                for low_s, high_s in [offset.compute_bounds_s(now_s)]
            ]
            self._outbox.send_to_node(sender, LogClockReply(message, readings))
        elif message.query.boot_id == self._settings.boot_id:
            delay_s = (now_s - message.query.sent_s) * (1 + self._drift)
            for group, boot_id, low_s, high_s in message.readings:
                offset = _Offset(now_s - high_s - delay_s, now_s - low_s, now_s, self._drift)
                self._store_offset(group, boot_id, offset)

    def _store_offset(self, group: int, boot_id: int, offset: _Offset) -> None:
        """Keep whichever of `offset` and the stored one has the narrower bounds at present."""
        offsets = self._offsets[group]
        low_s, high_s = offsets.get(boot_id, offset).compute_bounds_s(self._scheduler.now_s)
        if offset.high_s - offset.low_s <= high_s - low_s:
            offsets[boot_id] = offset
        if len(offsets) > _MAX_CLOCK_COUNT:
            del offsets[next(iter(offsets))]

    def _query_periodically(self) -> None:
        self.query_heads(self._groups)
        due_s = self._scheduler.now_s + _QUERY_PERIOD_S
        self._scheduler.call_at(due_s, None, self._query_periodically)

    def _read_unix_s(self) -> float:
        return self._settings.read_wall_clock().timestamp()
