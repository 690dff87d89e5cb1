"""The priorities of a node's work, and how much of it the node sheds under overload.

Heartbeats and dispatch outrank every priority here: they run when their message arrives, and are
never shed. Shed work is not dropped. It runs at a longer period.
"""

from collections import deque
from enum import IntEnum
from typing import Final

# A window covers a whole renewal period, so that one round's burst does not count as overload.
LOAD_WINDOW_S: Final = 4.0
# Fractions of a window in which work was due and had yet to finish:
_OVERLOAD_FRACTION: Final = 0.8
_SPARE_FRACTION: Final = 0.5

SHED_PERIOD_FACTOR: Final = 4
# Some long steps recur only after several windows. A stall of this length is a pause instead.
_MAX_STEP_S: Final = 1.0
_STEP_WINDOW_COUNT: Final = 8
_EARLIER_STEP_WEIGHT: Final = 0.5  # the failure timeout is then still twice such a step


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
    """Sums the scheduling delay of each priority, and revises `shed_count` after each window.

    A priority is delayed while work of that or a higher priority is due, whatever the cause: too
    much work, a slow processor or another process. If it is overloaded, all lower priorities are
    shed, and if that is not enough, so is that one. A flood of reads therefore sheds only views.
    """

    def __init__(self, now_s: float) -> None:
        self.shed_count = 0
        self._window_start_s = self._due_s = now_s
        self._due_priority: int = Priority.RENEWAL
        self._delays_s = [0.0] * len(Priority)  # in the present window
        self._was_busy = False  # in the previous window
        self._has_margin = False  # the highest shed priority was not overloaded in that window
        self._stall_s = self._previous_stall_s = 0.0
        self._earlier_steps_s = deque([0.0], _STEP_WINDOW_COUNT)  # the longest of each window

    @property
    def has_spare_capacity(self) -> bool:
        is_busy = max(self._delays_s) >= _SPARE_FRACTION * LOAD_WINDOW_S
        return not (self.shed_count or self._was_busy or is_busy)

    @property
    def longest_stall_s(self) -> float:
        """The longest delay of one step, since the previous window or the start of shedding.

        The steps of earlier windows count in part.
        """
        earlier_s = _EARLIER_STEP_WEIGHT * max(self._earlier_steps_s)
        return max(self._stall_s, self._previous_stall_s, earlier_s)

    def is_shed(self, priority: Priority) -> bool:
        return priority >= len(self._delays_s) - self.shed_count

    def record_step(self, now_s: float, wake_at_s: float, ready_priority: int | None) -> None:
        """Record a step, its next timer, and the highest priority of the tasks that it left."""
        if (delay_s := now_s - self._due_s) > 0:
            self._stall_s = max(self._stall_s, delay_s)
            # One long pause of the process is no overload.
            counted_s = min(delay_s, _SPARE_FRACTION * LOAD_WINDOW_S)
            for priority in range(max(self._due_priority, 0), len(self._delays_s)):
                self._delays_s[priority] += counted_s
        if ready_priority is None:
            self._due_s, self._due_priority = max(wake_at_s, now_s), Priority.RENEWAL
        else:
            self._due_s, self._due_priority = now_s, ready_priority
        if now_s >= self._window_start_s + LOAD_WINDOW_S:
            self._revise_shedding(now_s - self._window_start_s)
            self._window_start_s, self._delays_s = now_s, [0.0] * len(Priority)
            self._earlier_steps_s.append(self._stall_s * (self._stall_s < _MAX_STEP_S))
            # Shed work returns in bursts, several windows apart.
            kept_s = self._previous_stall_s if self.shed_count else 0.0
            self._previous_stall_s, self._stall_s = max(self._stall_s, kept_s), 0.0

    def _revise_shedding(self, window_s: float) -> None:
        # Delays grow towards the lowest priority, so each count is of the lowest priorities.
        overloaded_count, busy_count = (
            sum(delay_s >= fraction * window_s for delay_s in self._delays_s)
            for fraction in (_OVERLOAD_FRACTION, _SPARE_FRACTION)
        )
        self._was_busy = busy_count > 0
        # A backlog of plans leaves no time for more urgent work either. One of reads is refused.
        tested_count = min(self.shed_count, len(Priority) - Priority.REPLANNING)
        had_margin, self._has_margin = self._has_margin, overloaded_count < tested_count
        if overloaded_count > self.shed_count:
            self.shed_count = max(overloaded_count - 1, self.shed_count + 1)
        elif busy_count < tested_count or (had_margin and self._has_margin):
            self.shed_count, self._has_margin = self.shed_count - 1, False
