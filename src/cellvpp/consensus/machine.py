"""What a group replicates."""

from typing import Protocol


class StateMachine(Protocol):
    """The callbacks may call `ReplicaHost.propose` between `start_leading` and `stop_leading`."""

    def apply(self, index: int, data: bytes) -> None:
        """Apply a committed command. Indices increase, and skip the configuration entries."""

    def create_snapshot(self) -> list[bytes]:
        """Return the state after the last applied command."""

    def restore_snapshot(self, parts: list[bytes]) -> None:
        """Replace the whole state."""

    def start_leading(self, term: int) -> None:
        """Begin to serve. Every command committed in an earlier term has been applied."""

    def stop_leading(self) -> None:
        """Stop serving. Commands proposed but not yet applied may or may not commit."""
