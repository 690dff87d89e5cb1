"""Detects that this process has been resumed from a snapshot of its machine.

Such a process keeps its vote, but has forgotten what it acknowledged since the snapshot. Nothing on
the machine shows that, so each heartbeat says how far its receiver must have progressed.
"""

from typing import Final

from cellvpp.consensus.messages import Heartbeat, ProgressBound
from cellvpp.errors import SafetyError

_MIN_CLOCK_RATIO: Final = 0.3  # of two clocks' rates; far below what the assumed drift allows
_CLOCK_TOLERANCE_S: Final = 1.0  # a live migration can stop a clock briefly


class RollbackError(SafetyError):
    """The process must stop, and its next start must not keep its incarnation."""


def advance_bound(bound: ProgressBound, elapsed_s: float) -> ProgressBound:
    """The peer's clock has run for `elapsed_s` too, whether or not the peer was heard."""
    return ProgressBound(
        bound.boot_id, bound.sequence, bound.clock_s + _MIN_CLOCK_RATIO * elapsed_s
    )


def merge_heartbeat(bound: ProgressBound | None, heartbeat: Heartbeat) -> ProgressBound:
    """`heartbeat` has the sender's highest sequence so far, but may have been delayed."""
    clock_s = max(bound.clock_s, heartbeat.clock_s) if bound else heartbeat.clock_s
    return ProgressBound(heartbeat.boot_id, heartbeat.sequence, clock_s)


def check_progress(
    own: ProgressBound, bound: ProgressBound | None, witness: int, heartbeat_s: float
) -> None:
    """Raise `RollbackError` if this process is behind the `bound` of node `witness`.

    The witness advances `bound` by `heartbeat_s` at each tick, also just after a heartbeat.
    """
    tolerance_s = _CLOCK_TOLERANCE_S + _MIN_CLOCK_RATIO * heartbeat_s
    if (
        bound
        and bound.boot_id == own.boot_id
        and (own.sequence < bound.sequence or own.clock_s < bound.clock_s - tolerance_s)
    ):
        raise RollbackError(
            f"this process is at {own}, but node {witness} has seen it reach {bound}: "
            "its machine was resumed from a snapshot, or its clock has stopped"
        )
