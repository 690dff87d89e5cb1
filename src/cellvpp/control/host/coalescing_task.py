"""A background job of which at most one run is active and one is waiting."""

from collections.abc import Callable

from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Stage, Task
from cellvpp.control.host.shedding import Priority


class CoalescingTask:
    """Merges requests, so that no queue grows with their rate. A run ends by calling `finish`."""

    def __init__(
        self,
        context: HeadContext,
        create_task: Callable[[], Task],
        priority: Priority = Priority.RENEWAL,
        stage: Stage = Stage.PENDING,
    ) -> None:
        self._priority, self._stage = priority, stage
        self._context = context
        self._create_task = create_task
        self._is_running = False
        self._is_requested = False
        self.requested_s = context.now_s  # when the current run was queued

    def request(self) -> None:
        if self._is_running:
            self._is_requested = True
        else:
            self.start_if_idle(self._run_task())

    def start_if_idle(self, task: Task) -> None:
        """Start `task` as a run, unless one is active."""
        if not self._is_running:
            self._is_running, self._is_requested = True, False
            self.requested_s = self._context.now_s
            self._context.start_task(task, self._priority, self._stage)

    def finish(self) -> None:
        self._is_running = False
        if self._is_requested:
            self.request()

    def _run_task(self) -> Task:
        self._is_requested = False  # this run also serves the requests made while it was queued
        yield from self._create_task()
