"""The fleet's timers and background tasks, with scenario time."""

import math

from cellvpp.control.host.scheduler import Scheduler


class ScenarioScheduler(Scheduler):
    origin_s = math.inf  # when the first dispatch is due

    def get_scenario_time_s(self) -> float:
        return max(self.now_s - self.origin_s, 0.0)

    def advance_to(self, now_s: float) -> None:
        self.now_s = float(now_s)
        self.fire_timers()
