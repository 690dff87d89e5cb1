"""Virtual time: a queue of callbacks in true time."""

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

    def get_time_s(self) -> float:
        return self.now_s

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
