"""Numbers the plans of all resources, and limits how many start at once.

Invariant: at most `MAX_SLOT_COUNT` plans that are younger than `_SLOT_TIMEOUT_S` lack a report.
So a burst of targets reaches the nodes in short steps, and is served in order. A plan that waits
for a failed shard keeps its slot for no longer than that.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext

# These admit 64 plans a second even if none gets an answer. 200 resources need 50.
MAX_SLOT_COUNT: Final = 16
_SLOT_TIMEOUT_S: Final = 0.25


class PlanStarter:
    """One for each head. A resource holds at most one slot."""

    def __init__(self, context: HeadContext, state: DispatcherState) -> None:
        self._context, self._state, self._proposed_sequence = context, state, 0
        self._slots: dict[str, object] = {}  # by resource; a value identifies its grant
        self._waiting: dict[str, Callable[[], None]] = {}  # oldest first

    def allocate_sequence(self) -> int:
        self._proposed_sequence = max(self._proposed_sequence, self._state.last_sequence) + 1
        return self._proposed_sequence

    def try_acquire_slot(self, resource: str, on_grant: Callable[[], None]) -> bool:
        """Return whether `resource` has a slot. Otherwise call `on_grant` once it has one."""
        if resource not in self._slots:
            if len(self._slots) >= MAX_SLOT_COUNT:
                self._waiting[resource] = on_grant
                return False
            self._grant_slot(resource)
        return True

    def release_slot(self, resource: str) -> None:
        if self._slots.pop(resource, None) and self._waiting:
            self._grant_slot(oldest := next(iter(self._waiting)))
            self._waiting.pop(oldest)()

    def _grant_slot(self, resource: str) -> None:
        grant = self._slots[resource] = object()
        self._context.call_later(_SLOT_TIMEOUT_S, partial(self._expire_slot, resource, grant))

    def _expire_slot(self, resource: str, grant: object) -> None:
        if self._slots.get(resource) is grant:
            self.release_slot(resource)
