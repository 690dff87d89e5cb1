"""The priorities of a node's work, and how much of it the node sheds under overload.

Heartbeats and dispatch outrank every priority here: they run when their message arrives, and are
never shed. Shed work is not dropped. It runs at a longer period.
"""

from enum import IntEnum
from typing import Final

# A window covers a whole renewal period, so that one round's burst does not count as overload.
LOAD_WINDOW_S: Final = 4.0
# Fractions of a window in which work was due and had yet to finish:
_OVERLOAD_FRACTION: Final = 0.8
_SPARE_FRACTION: Final = 0.5

SHED_PERIOD_FACTOR: Final = 4


class Priority(IntEnum):
    """A lower value runs first, and is shed last."""

    RENEWAL = 0
    METER_FEEDBACK = 1
    REPLANNING = 2
    HISTORY_AND_VIEWS = 3


def list_shed_work(shed_count: int) -> list[str]:
    """Return the names of the `shed_count` lowest priorities, in the order of shedding."""
    return [priority.name.lower() for priority in reversed(Priority)][:shed_count]


class LoadShedder:
    """Sums a process's scheduling delay, and changes `shed_count` by at most one in each window.

    The delay counts whatever its cause: too much work, a slow processor or another process.
    """

    def __init__(self, now_s: float, max_shed_count: int = len(Priority)) -> None:
        self.shed_count = 0
        self._max_shed_count = max_shed_count
        self._window_start_s = self._due_s = now_s
        self._delay_s = 0.0  # in the present window
        self._previous_fraction = 0.0
        self._stall_s = self._previous_stall_s = 0.0

    @property
    def has_spare_capacity(self) -> bool:
        fraction = max(self._previous_fraction, self._delay_s / LOAD_WINDOW_S)
        return not self.shed_count and fraction < _SPARE_FRACTION

    @property
    def longest_stall_s(self) -> float:
        """The longest delay of one step, in this window and the previous one."""
        return max(self._stall_s, self._previous_stall_s)

    def is_shed(self, priority: Priority) -> bool:
        return priority >= len(Priority) - self.shed_count

    def record_step(self, now_s: float, next_due_s: float) -> None:
        """Record a step at `now_s`, after which the process has no work until `next_due_s`."""
        self._delay_s += max(now_s - self._due_s, 0.0)
        self._stall_s = max(self._stall_s, now_s - self._due_s)
        self._due_s = max(next_due_s, now_s)
        if (elapsed_s := now_s - self._window_start_s) < LOAD_WINDOW_S:
            return
        fraction = self._previous_fraction = self._delay_s / elapsed_s
        self._window_start_s, self._delay_s = now_s, 0.0
        self._previous_stall_s, self._stall_s = self._stall_s, 0.0
        if fraction > _OVERLOAD_FRACTION:
            self.shed_count = min(self.shed_count + 1, self._max_shed_count)
        elif fraction < _SPARE_FRACTION:
            self.shed_count = max(self.shed_count - 1, 0)
