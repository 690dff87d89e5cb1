"""Runs a part of a head on which no lease and no dispatch depends, such as settlement or history.

Invariant: an exception in a service stops only that service. It then starts again from the log, as
it does in a new head, once all entries that it had proposed are committed. A `SafetyError` still
stops the node, and so does any exception while an entry is applied, which no service does.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Final, Generic, TypeVar, cast

from cellvpp.control.host.context import ChildContext, HeadContext
from cellvpp.control.host.scheduler import Stage, Task
from cellvpp.control.host.shedding import Priority
from cellvpp.errors import SafetyError
from cellvpp.protocol.entries import Entry

_Instance = TypeVar("_Instance")

_RESTART_DELAY_S: Final = 5.0
_RECOVERY_S: Final = 120.0  # without an exception, in which a service has worked off its backlog


@contextmanager
def report_errors(
    context: HeadContext, name: str, on_error: Callable[[], None] = lambda: None
) -> Iterator[None]:
    """Report an exception of the service `name`, and continue after the block."""
    try:
        yield
    except SafetyError:
        raise
    except Exception as error:
        error.add_note(f"in group {context.group}")
        context.settings.report_service_error(name, error)
        on_error()


class Service(Generic[_Instance]):
    """`instance` is None between an exception and the next start."""

    def __init__(
        self, context: HeadContext, name: str, create_instance: Callable[[HeadContext], _Instance]
    ) -> None:
        self._context, self._name, self._create_instance = context, name, create_instance
        self._first_failure_s = self._last_failure_s = -math.inf
        self._child = _ServiceContext(context, self._run_guarded)
        self.instance: _Instance | None = None
        self._start_instance()

    @property
    def outage_s(self) -> float:
        """The time since its first exception, or 0 once it has recovered."""
        now_s = self._context.now_s
        return now_s - self._first_failure_s if now_s < self._last_failure_s + _RECOVERY_S else 0.0

    def call_instance(self, method: Callable[[_Instance], None]) -> None:
        if self.instance is not None:
            self._run_guarded(partial(method, self.instance))

    def _run_guarded(self, callback: Callable[[], object]) -> None:
        with report_errors(self._context, self._name, self._stop_instance):
            callback()

    def _start_instance(self) -> None:
        if self._child.uncommitted_count:
            self._context.call_later(_RESTART_DELAY_S, self._start_instance)
            return
        self._child = _ServiceContext(self._context, self._run_guarded)
        with report_errors(self._context, self._name, self._stop_instance):
            self.instance = self._create_instance(cast("HeadContext", self._child))

    def _stop_instance(self) -> None:
        now_s = self._context.now_s
        self._first_failure_s, self._last_failure_s = now_s - self.outage_s, now_s
        self._child.close()
        self.instance = None
        self._context.call_later(_RESTART_DELAY_S, self._start_instance)


class _ServiceContext(ChildContext):
    """Passes each callback and each slice of a task to `run_guarded`."""

    def __init__(
        self, parent: HeadContext, run_guarded: Callable[[Callable[[], object]], None]
    ) -> None:
        super().__init__(parent)
        self._run_guarded, self.uncommitted_count = run_guarded, 0

    def commit(self, entry: Entry, on_commit: Callable[[], None]) -> None:
        def finish_commit() -> None:
            self.uncommitted_count -= 1
            self._run_callback(on_commit)

        self._parent.commit(entry, finish_commit)
        self.uncommitted_count += 1

    def confirm_leadership(self, on_confirmed: Callable[[], None]) -> None:
        self._parent.confirm_leadership(partial(self._run_callback, on_confirmed))

    def start_task(
        self, task: Task, priority: Priority = Priority.RENEWAL, stage: Stage = Stage.RUNNING
    ) -> None:
        self._parent.start_task(self._guard_task(task), priority, stage)

    def _guard_task(self, task: Task) -> Task:
        is_running = True

        def run_slice() -> None:
            nonlocal is_running
            is_running = next(task, StopIteration) is None

        while True:
            self._run_callback(run_slice)
            if self._is_closed or not is_running:
                return
            yield

    def _run_callback(self, callback: Callable[[], None]) -> None:
        if not self._is_closed:
            self._run_guarded(callback)
