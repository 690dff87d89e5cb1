"""Decides when an operator limit has expired, so that no step of a wall clock lifts it.

Invariant: a limit ends only once its time has passed on a majority of the dispatcher's nodes, and
its duration has passed on the heads' monotonic clocks.

After a restart of every replica, an outage cannot be told from a step of every wall clock. Timers
then continue from their last logged values, so a limit ends late by the outage, and never early.
"""

import math
from datetime import datetime
from typing import Final

from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.majority_clock import MajorityClock
from cellvpp.protocol.entries import LimitTable, LimitTimers
from cellvpp.protocol.messages import ClockQuery, ClockReading

LOG_PERIOD_S: Final = 10.0  # of the timers, while one runs


class LimitExpiry:
    """Asks for the other nodes' clocks only while a limit's duration has passed."""

    def __init__(
        self, context: HeadContext, timers: LimitTimers | None, clock: MajorityClock
    ) -> None:
        self._context, self._clock = context, clock
        self._deadlines_s: dict[int, float] = {}  # monotonic, by the version of each limit
        self._readings: dict[int, datetime] = {}  # by node
        self._log_due_s = context.now_s
        if timers:
            logged_s = context.convert_log_time(timers.time).latest_s
            self._deadlines_s = {key: logged_s + left for key, left in timers.remaining_s.items()}

    def handle_reading(self, reading: ClockReading) -> None:
        self._readings[reading.node] = reading.time

    def find_expired_versions(self, table: LimitTable) -> set[int]:
        """Call this periodically, because the other nodes' readings arrive after a call."""
        context, expiries = self._context, _list_expiries(table)
        self.update_timers(table)
        due = {
            key: expires_at
            for key, expires_at in expiries.items()
            if self._deadlines_s[key] <= context.now_s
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

    def update_timers(self, table: LimitTable) -> None:
        """Start a timer for each new limit of `table`, and log the timers if that is due.

        Clocks may have stepped since their readings, so new readings set such a timer again.
        """
        context, expiries = self._context, _list_expiries(table)
        new = {key: each for key, each in expiries.items() if key not in self._deadlines_s}
        self._deadlines_s = {key: self._deadlines_s.get(key, math.inf) for key in expiries}
        if new:
            self._set_timers(new)
            self._clock.request_readings()
            context.confirm_leadership(lambda: None if context.is_closed else self._set_timers(new))
        elif expiries and context.now_s >= self._log_due_s:
            self._set_timers({})

    def _set_timers(self, expiries: dict[int, datetime]) -> None:
        """Set those of `expiries` that still exist from the present time, and log all timers."""
        context, now_s = self._context, self._context.now_s
        now = self._clock.read_time() or self._clock.estimate_time()
        for key in expiries.keys() & self._deadlines_s.keys():
            self._deadlines_s[key] = now_s + (expiries[key] - now).total_seconds()
        self._log_due_s = now_s + LOG_PERIOD_S
        remaining_s = {key: end_s - now_s for key, end_s in self._deadlines_s.items()}
        context.commit(LimitTimers(context.create_log_time(), remaining_s), lambda: None)


def _list_expiries(table: LimitTable) -> dict[int, datetime]:
    return {key: limit.expires_at for key, limit in table.limits.items() if limit.expires_at}
