"""Joins one Raft replica to its role: the replicated state always, and the head while it leads."""

from collections.abc import Callable, Sequence
from typing import Any, Protocol

from cellvpp.consensus.blobs import Part
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.protocol.entries import ModelState
from cellvpp.protocol.messages import Call, RoleMessage


class ReplicatedState(Protocol):
    """Changes only through committed entries, so it is the same on every replica."""

    model: ModelState

    def apply(self, data: bytes) -> None: ...

    def create_snapshot(self) -> Sequence[Part]: ...

    def restore_snapshot(self, parts: list[Any]) -> None:
        """`parts` has a blob only where `create_snapshot` has returned one."""


class Head(Protocol):
    """The active side of a role. It is built from the replicated state and lasts one epoch."""

    context: HeadContext

    def handle_message(self, message: RoleMessage) -> None: ...

    def handle_call(self, call: Call, respond: Respond) -> None: ...

    def handle_new_parent(self) -> None: ...


class RoleReplica:
    """The state machine that consensus drives. A leader has no head while it waits for a model."""

    def __init__(self, state: ReplicatedState, create_head: Callable[[int], Head | None]) -> None:
        self.state = state
        self.head: Head | None = None
        self.term: int | None = None  # while this replica leads
        self._create_head = create_head

    def apply(self, index: int, data: bytes) -> None:
        self.state.apply(data)
        if self.head:
            self.head.context.confirm_commit(index)

    def create_snapshot(self) -> Sequence[Part]:
        return self.state.create_snapshot()

    def restore_snapshot(self, parts: Sequence[Part]) -> None:
        self.state.restore_snapshot(list(parts))

    def start_leading(self, term: int) -> None:
        self.term = term
        self.start_head()

    def stop_leading(self) -> None:
        self.term = None
        self.stop_head()

    def start_head(self) -> None:
        """Lease ids restart with each head, so a term in which one was stopped gets no other."""
        if self.head is None and self.term is not None:
            self.head = self._create_head(self.term)

    def stop_head(self) -> None:
        if self.head:
            self.head.context.close()
            self.head = None
