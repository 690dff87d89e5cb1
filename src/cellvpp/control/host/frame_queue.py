"""Keeps a busy process's frames from delaying its heartbeats, and from piling up."""

from collections.abc import Hashable
from contextlib import suppress

from cellvpp.control.host.scheduler import Callback, Scheduler, Stage, Task
from cellvpp.errors import ProtocolError


class FrameQueue:
    """Handles a frame at once while the process has spare capacity, and otherwise as a task.

    A waiting frame is replaced by the next one with its key, as if the network had lost it.
    """

    def __init__(self, scheduler: Scheduler) -> None:
        self.queued_count = 0  # of all frames that were not handled at once
        self._scheduler = scheduler
        self.handlers: dict[Hashable, Callback] = {}

    def submit_frame(
        self, key: Hashable, priority: int, handle_frame: Callback, group: int | None = None
    ) -> None:
        if key not in self.handlers and self._scheduler.load.has_spare_capacity:
            handle_frame()
        else:
            self.enqueue_frame(key, priority, handle_frame, group)

    def enqueue_frame(
        self, key: Hashable, priority: int, handle_frame: Callback, group: int | None = None
    ) -> None:
        """Handle the frame as a task, even if the process has spare capacity."""
        if key not in self.handlers:
            self._scheduler.start_task(group, self._run_handler(key), priority, Stage.INPUT)
        self.handlers[key] = handle_frame
        self.queued_count += 1

    def discard_frame(self, key: Hashable) -> None:
        if key in self.handlers:
            self.handlers[key] = lambda: None

    def _run_handler(self, key: Hashable) -> Task:
        with suppress(ProtocolError):  # it is too late to close the sender's connection
            self.handlers.pop(key)()
        yield from ()
