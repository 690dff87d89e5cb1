"""The fleet's clock, timers and background jobs."""

import heapq
import math
from collections import deque
from collections.abc import Callable, Iterator
from itertools import count
from typing import Final

POSTPONEMENT_S: Final = 0.03


class Scheduler:
    """A job is a generator that yields after about a millisecond of work."""

    def __init__(self, now_s: float) -> None:
        self.now_s = now_s
        self.origin_s = math.inf  # when the first dispatch is due
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._timer_ids = count()
        self._jobs: deque[Iterator[None]] = deque()
        self._postponed_until_s = -math.inf

    def get_scenario_time_s(self) -> float:
        return max(self.now_s - self.origin_s, 0.0)

    def call_at(self, time_s: float, callback: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (time_s, next(self._timer_ids), callback))

    def fire_timers(self, now_s: float) -> None:
        self.now_s = float(now_s)
        while self._timers and self._timers[0][0] <= now_s:
            heapq.heappop(self._timers)[2]()

    def add_job(self, job: Iterator[None]) -> None:
        self._jobs.append(job)

    def postpone_jobs(self) -> None:
        """Leave the thread to a dispatch. Jobs still get at least half of the time."""
        if self.now_s >= self._postponed_until_s + POSTPONEMENT_S:
            self._postponed_until_s = self.now_s + POSTPONEMENT_S

    def run_slice(self) -> None:
        if self.has_runnable_job:
            try:
                next(self._jobs[0])
            except StopIteration:
                self._jobs.popleft()

    def run_all_jobs(self) -> None:
        self._postponed_until_s = -math.inf
        while self._jobs:
            self.run_slice()

    @property
    def has_runnable_job(self) -> bool:
        return bool(self._jobs) and self.now_s >= self._postponed_until_s

    @property
    def wake_at_s(self) -> float:
        timer_s = self._timers[0][0] if self._timers else math.inf
        is_waiting = self._jobs and not self.has_runnable_job
        return min(timer_s, self._postponed_until_s) if is_waiting else timer_s
