"""Decides when an operator limit has expired, so that no step of one wall clock lifts it.

Its time must have passed on a majority of the dispatcher's nodes. Those may share a machine, so the
time that remained when it was set must also have passed on the heads' monotonic clocks. Only after
a restart of every replica do the wall clocks say how much of that has passed.
"""

from datetime import datetime

from cellvpp.control.host.context import HeadContext
from cellvpp.protocol.entries import LimitTable
from cellvpp.protocol.messages import ClockQuery, ClockReading


class LimitExpiry:
    """Asks for the other nodes' clocks only while a limit is due by this node's."""

    def __init__(self, context: HeadContext) -> None:
        self._context = context
        self._deadlines_s: dict[int, float] = {}  # monotonic, by the version of each limit
        self._readings: dict[int, datetime] = {}  # by node

    def handle_reading(self, reading: ClockReading) -> None:
        self._readings[reading.node] = reading.time

    def find_expired_versions(self, table: LimitTable) -> set[int]:
        """Call this periodically, because the other nodes' readings arrive after a call."""
        context, now = self._context, self._context.settings.read_wall_clock()
        expiries = {key: each.expires_at for key, each in table.limits.items() if each.expires_at}
        self._deadlines_s = {
            key: self._deadlines_s.get(key) or self._compute_deadline_s(table, key, expires_at)
            for key, expires_at in expiries.items()
        }
        due = {
            key: expires_at
            for key, expires_at in expiries.items()
            if expires_at <= now and self._deadlines_s[key] <= context.now_s
        }
        if not due:
            self._readings.clear()
            return set()
        context.broadcast(ClockQuery(context.topology.index.version, context.group, context.now_s))
        nodes = context.list_nodes(context.group)
        times = [self._readings[node] for node in nodes if node in self._readings]
        return {
            key
            for key, expires_at in due.items()
            if 2 * sum(expires_at <= time for time in times) > len(nodes)
        }

    def _compute_deadline_s(self, table: LimitTable, key: int, expires_at: datetime) -> float:
        set_time = table.set_times.get(key) or self._context.create_log_time()
        set_s = self._context.convert_log_time(set_time).expected_s
        return set_s + expires_at.timestamp() - set_time.unix_s
