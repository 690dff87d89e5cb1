"""A node's timers and background tasks, without a clock of their own."""

import heapq
import itertools
import math
from collections.abc import Callable, Iterator
from enum import IntEnum
from operator import attrgetter
from typing import Final, NamedTuple

from cellvpp.control.host.shedding import LOAD_WINDOW_S, LoadShedder, Priority

# A task does at most a few milliseconds of work between yields.
Task = Iterator[None]
Callback = Callable[[], object]

# Background work waits for a fraction of the dispatch interval after a dispatch starts.
_PAUSE_FRACTION: Final = 0.1
_MIN_PAUSE_S: Final = 0.03
_MAX_PAUSE_S: Final = 0.15
_MIN_DISPATCH_INTERVAL_S: Final = 0.2  # messages that are closer count as one dispatch
# A desk posts at a fixed interval. No slice starts from this long before its next dispatch is due,
# so that neither a slice nor the messages that it causes are in the way.
_PAUSE_LEAD_S: Final = 0.03
# A process that runs only in short bursts can find a dispatch in each. It then stops pausing.
_STARVATION_TIMEOUT_S: Final = 0.5
_PAUSE_SUSPENSION_S: Final = 10.0
_MAX_URGENT_S: Final = 0.5  # for which one urgent task may delay all others
# One slice in this many goes to a lower priority, so that no task starves. Limits grow only after
# several plans, so plans need this share unless a lease is at risk. See journal/overload-growth.md.
_FAIR_SLICE_PERIOD: Final = 8
# Of a lease. The rest is for its round, its delivery, and slow homes, whose tokens are older.
_RISK_FRACTION: Final = 0.4


class Stage(IntEnum):
    """The order of a group's tasks of one priority. New work waits for all that is running."""

    RUNNING = 0
    INPUT = 1  # a received frame, which outlives the group's head
    PENDING = 2  # a round that has yet to read its input


class _QueuedTask(NamedTuple):
    group: int | None
    task: Task
    started_s: float
    priority: int
    stage: Stage
    number: int  # in the order of starting


_get_priority: Final = attrgetter("priority")
_get_priority_and_stage: Final = attrgetter("priority", "stage")


def _is_read(queued: _QueuedTask) -> bool:
    return queued.priority == Priority.HISTORY_AND_VIEWS and queued.stage == Stage.INPUT


class _Round(NamedTuple):
    sent_s: float
    expiry_s: float  # of its shortest lease
    model_version: int = 0


_NO_ROUND: Final = _Round(-math.inf, -math.inf)


class Scheduler:
    """A timer or task that has a group is cancelled when the node stops heading that group."""

    def __init__(self, now_s: float) -> None:
        self.now_s = now_s
        self.load = LoadShedder(now_s)
        self.urgent_groups: set[int] = set()  # their tasks run first, and also during a pause
        self._rounds: dict[int | None, _Round] = {}  # by group, the newest on this node
        self._previous_rounds: dict[int, _Round] = {}
        self.starting_groups: set[int] = set()  # whose new cell head has sent no round yet
        self._timers: list[tuple[float, int, int | None, Callback]] = []
        self._numbers = itertools.count()  # of timers and tasks
        self._slice_numbers = itertools.count(1)
        self._tasks: list[_QueuedTask] = []
        self._was_read = False  # the previous slice
        self._paused_at_s = -math.inf
        self._pause_s = _MIN_PAUSE_S
        self._expected_dispatch_s = math.inf
        self._last_unpaused_s = now_s
        self._pauses_suspended_until_s = -math.inf

    def call_at(self, time_s: float, group: int | None, callback: Callback) -> None:
        heapq.heappush(self._timers, (time_s, next(self._numbers), group, callback))

    def call_after_pause(self, group: int, callback: Callback) -> None:
        """Run `callback` now, or when the present pause for a dispatch is due to end."""
        self.call_at(max(self.now_s, self._resume_at_s), group, callback)

    def start_task(
        self,
        group: int | None,
        task: Task,
        priority: int = Priority.RENEWAL,
        stage: Stage = Stage.RUNNING,
    ) -> None:
        number = next(self._numbers)
        self._tasks.append(_QueuedTask(group, task, self.now_s, priority, stage, number))

    def record_round(self, group: int, expiry_s: float, model_version: int = 0) -> None:
        """Record that `group` has sent leases, of which the first ends at `expiry_s`."""
        self._previous_rounds[group] = self._rounds.get(group, _NO_ROUND)
        self._rounds[group] = _Round(self.now_s, expiry_s, model_version)
        self.starting_groups.discard(group)

    def discount_recent_round(self, group: int, delivery_timeout_s: float, version: int) -> None:
        """Rank `group` by its previous round, unless the newest is `delivery_timeout_s` old.

        A gateway that switches its model may drop the envelopes that it has yet to deliver. A
        newest round that already has the model `version`, as after an election, keeps its rank.
        """
        newest = self._rounds.get(group, _NO_ROUND)
        if newest.model_version != version and self.now_s < newest.sent_s + delivery_timeout_s:
            self._rounds[group] = self._previous_rounds[group]

    def find_overdue_groups(self, timeout_s: float) -> set[int]:
        """Return the groups that have a renewal task that started more than `timeout_s` ago."""
        return {
            group
            for group, _, started_s, priority, stage, _ in self._tasks
            if group is not None
            and stage != Stage.INPUT
            and priority == Priority.RENEWAL
            and self.now_s > started_s + timeout_s
        }

    @property
    def is_renewal_late(self) -> bool:
        """Whether a step of a renewal, or its telemetry, has waited for half a load window."""
        renewals = (each for each in self._tasks if each.priority <= Priority.RENEWAL)
        return any(self.now_s > each.started_s + LOAD_WINDOW_S / 2 for each in renewals)

    def cancel_group(self, group: int) -> None:
        self.urgent_groups.discard(group)
        self.starting_groups.discard(group)
        self._timers = sorted(timer for timer in self._timers if timer[2] != group)
        self._tasks = [
            task for task in self._tasks if task.group != group or task.stage == Stage.INPUT
        ]

    def pause_tasks(self) -> None:
        """Keep the thread free for a passing dispatch, unless that risks a lease."""
        interval_s = self.now_s - self._paused_at_s
        if self._is_lease_at_risk():
            self._expected_dispatch_s = math.inf
        elif interval_s > _MIN_DISPATCH_INTERVAL_S:
            self._paused_at_s = self.now_s
            self._pause_s = min(max(_PAUSE_FRACTION * interval_s, _MIN_PAUSE_S), _MAX_PAUSE_S)
            self._expected_dispatch_s = self.now_s + interval_s

    def prevent_starvation(self) -> None:
        """Suspend the pauses if every recent call came during one. Call this at each step."""
        if not self.is_paused:
            self._last_unpaused_s = self.now_s
        elif self.now_s > self._last_unpaused_s + _STARVATION_TIMEOUT_S:
            self._pauses_suspended_until_s = self.now_s + _PAUSE_SUSPENSION_S

    def record_step(self, wake_at_s: float) -> None:
        """Measure the load. Call this at the end of each step, with the process's next timer."""
        tasks = self._tasks if self.has_ready_task else ()
        priority = min(map(_get_priority, tasks)) if tasks else None
        self.load.record_step(self.now_s, wake_at_s, priority)

    def fire_timers(self) -> None:
        while self._timers and self._timers[0][0] <= self.now_s:
            heapq.heappop(self._timers)[3]()

    def run_slice(self) -> None:
        """Run one slice of an urgent task, or else of the first by priority and waiting time."""
        if self.has_ready_task:
            self._advance_task()

    def finish_tasks(self) -> None:
        while self._tasks:
            self._advance_task()

    @property
    def is_paused(self) -> bool:
        """Whether a dispatch is running or imminent."""
        return self.now_s < self._resume_at_s

    @property
    def has_ready_task(self) -> bool:
        return bool(self._tasks) and (not self.is_paused or self._find_urgent_task() is not None)

    @property
    def wake_at_s(self) -> float:
        """The time of the next timer, or of the end of a pause that holds tasks back."""
        timer_s = self._timers[0][0] if self._timers else math.inf
        if self._tasks and not self.has_ready_task:
            return min(timer_s, self._resume_at_s)
        return timer_s

    @property
    def _resume_at_s(self) -> float:
        if self.now_s < self._pauses_suspended_until_s:
            return -math.inf
        if self.now_s > self._expected_dispatch_s - _PAUSE_LEAD_S:
            return self._expected_dispatch_s + _MIN_PAUSE_S
        return self._paused_at_s + self._pause_s

    def _find_urgent_task(self) -> _QueuedTask | None:
        for queued in self._tasks if self.urgent_groups else ():
            if queued.group in self.urgent_groups and self.now_s < queued.started_s + _MAX_URGENT_S:
                return queued
        return None

    def _choose_task(self) -> _QueuedTask:
        if self.load.has_spare_capacity:
            first = min(self._tasks, key=_get_priority_and_stage)
            # A read takes one slice, so it alternates with a plan and need not wait for its end.
            may_read = first.priority >= Priority.REPLANNING and not self._was_read
            read = next(filter(_is_read, self._tasks), None) if may_read else None
            self._was_read = read is not None
            first = read or first
        else:
            first = min(self._tasks, key=self._rank_task)
        if next(self._slice_numbers) % _FAIR_SLICE_PERIOD or self._is_lease_at_risk():
            return first
        return next((each for each in self._tasks if each.priority > first.priority), first)

    def _is_lease_at_risk(self) -> bool:
        """Return whether a busy node has queued the renewal of an old lease."""
        renewals = (each for each in self._tasks if each.priority == Priority.RENEWAL)
        rounds = (self._rounds.get(queued.group, _NO_ROUND) for queued in renewals)
        return not self.load.has_spare_capacity and any(
            sent_s + _RISK_FRACTION * (expiry_s - sent_s) < self.now_s < expiry_s
            for sent_s, expiry_s, _ in rounds
        )

    def _rank_task(self, queued: _QueuedTask) -> tuple[float, ...]:
        """Rounds that alternate all finish late. So they run in turn, by earliest expiry.

        A feeder head, whose grants a round awaits, has no expiry and so precedes those.
        """
        expiry_s = self._rounds.get(queued.group, _NO_ROUND).expiry_s
        is_waiting = queued.stage != Stage.RUNNING and queued.group not in self.starting_groups
        return queued.priority, is_waiting, expiry_s, queued.stage, queued.number

    def _advance_task(self) -> None:
        queued = self._find_urgent_task() or self._choose_task()
        self._tasks.remove(queued)
        if next(queued.task, StopIteration) is None:
            self._tasks.append(queued._replace(stage=Stage.RUNNING) if queued.stage else queued)
