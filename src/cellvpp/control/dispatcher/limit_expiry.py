"""Decides when an operator limit has expired, so that no step of one wall clock lifts it.

Its time must have passed on a majority of the dispatcher's nodes. Those may share a machine, so the
time that remained when this head first saw it must also have passed on the monotonic clock.
"""

from collections.abc import Mapping
from datetime import datetime

from cellvpp.control.host.context import HeadContext
from cellvpp.protocol.limits import OperatorLimit
from cellvpp.protocol.messages import ClockQuery, ClockReading


class LimitExpiry:
    """Asks for the other nodes' clocks only while a limit is due by this node's."""

    def __init__(self, context: HeadContext) -> None:
        self._context = context
        self._deadlines_s: dict[int, float] = {}  # monotonic, by the version of each limit
        self._readings: dict[int, datetime] = {}  # by node

    def handle_reading(self, reading: ClockReading) -> None:
        self._readings[reading.node] = reading.time

    def find_expired_versions(self, limits: Mapping[int, OperatorLimit]) -> set[int]:
        """Call this periodically, because the other nodes' readings arrive after a call."""
        context, now = self._context, self._context.settings.read_wall_clock()
        expiries = {key: limit.expires_at for key, limit in limits.items() if limit.expires_at}
        self._deadlines_s = {
            key: self._deadlines_s.get(key, context.now_s + (expires_at - now).total_seconds())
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
        context.broadcast(ClockQuery(context.topology.index.version, context.group))
        nodes = context.list_nodes(context.group)
        times = [self._readings[node] for node in nodes if node in self._readings]
        return {
            key
            for key, expires_at in due.items()
            if 2 * sum(expires_at <= time for time in times) > len(nodes)
        }
