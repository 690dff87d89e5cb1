"""What a group replicates."""

from collections.abc import Sequence
from typing import Protocol

from cellvpp.consensus.blobs import Part


class StateMachine(Protocol):
    """The callbacks may call `ReplicaHost.propose` between `start_leading` and `stop_leading`."""

    def apply(self, index: int, data: bytes) -> None:
        """Apply a committed command. Indices increase, and skip the configuration entries."""

    def create_snapshot(self) -> Sequence[Part]:
        """Return the state after the last applied command. Only `bytes` are copied each time."""

    def restore_snapshot(self, parts: Sequence[Part]) -> None:
        """Replace the whole state."""

    def start_leading(self, term: int) -> None:
        """Begin to serve. Every command committed in an earlier term has been applied."""

    def stop_leading(self) -> None:
        """Stop serving. Commands proposed but not yet applied may or may not commit."""
