"""Virtual time: a queue of callbacks in true time, and the drifting clocks that processes read."""

import heapq
import itertools
from collections.abc import Callable
from typing import Any


class EventLoop:
    """Callbacks that are due at the same time run in the order in which they were scheduled."""

    def __init__(self) -> None:
        self.now_s = 0.0
        self._events: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._event_ids = itertools.count()

    def call_at(self, time_s: float, callback: Callable[..., object], *arguments: Any) -> None:
        event = (max(time_s, self.now_s), next(self._event_ids), callback, arguments)
        heapq.heappush(self._events, event)

    def call_later(self, delay_s: float, callback: Callable[..., object], *arguments: Any) -> None:
        self.call_at(self.now_s + delay_s, callback, *arguments)

    def run_until(self, end_s: float, is_done: Callable[[], object] = lambda: False) -> bool:
        """Run to `end_s` and return False, or return True as soon as `is_done()` is true."""
        events = self._events
        while not is_done():
            if not events or events[0][0] > end_s:
                self.now_s = max(self.now_s, end_s)
                return False
            self.now_s, _, callback, arguments = heapq.heappop(events)
            callback(*arguments)
        return True


class DriftingClock:
    """A monotonic clock with its own origin and rate."""

    def __init__(self, loop: EventLoop, local_s: float, rate: float) -> None:
        self._loop = loop
        self._anchor_true_s, self._anchor_local_s, self._rate = loop.now_s, local_s, rate

    def read_s(self) -> float:
        return self._anchor_local_s + (self._loop.now_s - self._anchor_true_s) * self._rate

    def convert_to_true_s(self, local_s: float) -> float:
        return self._anchor_true_s + (local_s - self._anchor_local_s) / self._rate

    def set_rate(self, rate: float) -> None:
        self._anchor_local_s, self._anchor_true_s = self.read_s(), self._loop.now_s
        self._rate = rate
