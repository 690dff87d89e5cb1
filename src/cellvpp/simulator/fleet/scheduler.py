"""The fleet's timers and background tasks, with scenario time."""

import math
from enum import IntEnum

from cellvpp.control.host.scheduler import Callback, Scheduler, Task


class FleetPriority(IntEnum):
    """A lower value runs first. Skipped steps and checks are counted in the run's verdict."""

    PROTOCOL = -2
    METERS = -1
    PHYSICS = 0  # with the checks of each step; the default of `start_task`
    AUDIT = 1


class ScenarioScheduler(Scheduler):
    origin_s = math.inf  # when the first dispatch is due

    def get_scenario_time_s(self) -> float:
        return max(self.now_s - self.origin_s, 0.0)

    def schedule_protocol_work(self, time_s: float, callback: Callback) -> None:
        """Like `call_at`, but a busy process queues `callback`, so that setpoints need not wait."""

        def run_task() -> Task:
            callback()
            yield from ()

        def start_work() -> None:
            if self.load.has_spare_capacity:
                callback()
            else:
                self.start_task(None, run_task(), FleetPriority.PROTOCOL)

        self.call_at(time_s, None, start_work)

    def advance_to(self, now_s: float) -> None:
        self.now_s = float(now_s)
        self.fire_timers()
