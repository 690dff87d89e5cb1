"""Virtual time: a queue of callbacks in true time."""

import heapq
import itertools
from collections.abc import Callable, Iterable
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
        due_s = time_s if time_s > self.now_s else self.now_s
        heapq.heappush(self._events, (due_s, next(self._event_ids), callback, arguments))

    def call_later(self, delay_s: float, callback: Callable[..., object], *arguments: Any) -> None:
        due_s = self.now_s + delay_s if delay_s > 0 else self.now_s
        heapq.heappush(self._events, (due_s, next(self._event_ids), callback, arguments))

    def call_at_each(self, times_s: Iterable[float], callback: Callable[[int], object]) -> None:
        """Do `call_at(time_s, callback, index)` for increasing `times_s`, with one queued event."""
        event_id, remaining = next(self._event_ids), enumerate(times_s)

        def queue_next() -> None:
            for index, time_s in itertools.islice(remaining, 1):
                heapq.heappush(
                    self._events, (max(time_s, self.now_s), event_id, run_call, (index,))
                )

        def run_call(index: int) -> None:
            queue_next()
            callback(index)

        queue_next()

    def run_until(self, end_s: float, is_done: Callable[[], object] = bool) -> bool:
        """Run to `end_s` and return False, or return True as soon as `is_done()` is true."""
        events = self._events
        while not is_done():
            if not events or events[0][0] > end_s:
                self.now_s = max(self.now_s, end_s)
                return False
            due_s, _, callback, arguments = heapq.heappop(events)
            self.now_s = float(due_s)  # a NumPy scalar from a delay cannot be encoded
            callback(*arguments)
        return True
