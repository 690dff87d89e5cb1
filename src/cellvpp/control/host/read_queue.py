"""Runs large reads as background work, which pauses around each dispatch."""

from collections.abc import Callable
from typing import Final

from cellvpp.control.host.scheduler import Scheduler, Task
from cellvpp.control.host.shedding import Priority
from cellvpp.protocol.messages import Call

MAX_QUEUED_CALL_COUNT: Final = 64


class ReadQueue:
    """One task answers all calls in arrival order, so reads cannot starve the envelope loop."""

    def __init__(self, scheduler: Scheduler, answer_call: Callable[[Call], None]) -> None:
        self._scheduler = scheduler
        self._answer_call = answer_call
        self._calls: dict[tuple[int, tuple[int, int]], Call] = {}

    def try_enqueue(self, call: Call) -> bool:
        """Return False if the queue is full. A retry of a queued call replaces it."""
        key = call.caller, call.call_id
        if key not in self._calls and len(self._calls) >= MAX_QUEUED_CALL_COUNT:
            return False
        if not self._calls:
            self._scheduler.start_task(None, self._answer_calls(), Priority.HISTORY_AND_VIEWS)
        self._calls[key] = call
        return True

    def _answer_calls(self) -> Task:
        while True:
            self._answer_call(self._calls.pop(next(iter(self._calls))))
            if not self._calls:
                return
            yield
