"""What runs beside a live cluster from the first dispatch on: events and process monitoring."""

import asyncio
import itertools
import math
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager
from typing import Final

from msgspec.structs import replace

from cellvpp.simulator.live.cluster import LiveCluster
from cellvpp.simulator.live.console_events import take_requested_events
from cellvpp.simulator.live.derates import post_derates
from cellvpp.simulator.live.event_player import EventPlayer
from cellvpp.simulator.live.limit_player import play_limits
from cellvpp.simulator.live.model_player import play_model_events
from cellvpp.simulator.live.usage import UsageMonitor
from cellvpp.simulator.live.waiting import RunError, sleep_until
from cellvpp.simulator.node_events import KillNode

PLAN_DELAY_S: Final = 0.5  # for the fleet processes to read a new field plan
MONITOR_INTERVAL_S: Final = 0.5
POST_CLEARANCE_S: Final = 0.04


class Playback:
    """One playing of the cluster's scenario. Its time zero is `origin_s` on the audit clock."""

    def __init__(
        self,
        cluster: LiveCluster,
        report_progress: Callable[[str], None],
        stops_on_exit: bool = True,
    ) -> None:
        """Without `stops_on_exit`, a process that exits unexpectedly is only reported."""
        events = cluster.scenario.events
        if any(isinstance(event, KillNode) and event.disk == "stale" for event in events):
            cluster.processes.back_up_disks()
        self.origin_s = cluster.clock.read_s() + PLAN_DELAY_S
        self.usage = UsageMonitor()
        self.player = EventPlayer(cluster, self.origin_s, report_progress)
        self.model_errors: list[str] = []
        self._cluster = cluster
        self._report_progress = report_progress
        self._stops_on_exit = stops_on_exit
        self._task_group = asyncio.TaskGroup()
        self._tasks: list[asyncio.Task[None]] = []

    @asynccontextmanager
    async def play_events(self) -> AsyncIterator[None]:
        """Play events for the duration of the block. A process that crashes interrupts it."""
        cluster = self._cluster
        cluster.write_field_plan(self.origin_s)
        async with self._task_group:
            for event in cluster.scenario.events:
                self._start_task(self.player.play_event(event))
            self._start_task(
                post_derates(
                    cluster.client, cluster.writer, cluster.scenario, cluster.layout, self.origin_s
                )
            )
            self._start_task(
                play_model_events(
                    cluster.client,
                    cluster.directory.store,
                    cluster.clock,
                    cluster.scenario,
                    self.origin_s,
                    self._report_progress,
                    self.model_errors,
                )
            )
            self._start_task(
                play_limits(cluster.client, cluster.writer, cluster.scenario, self.origin_s)
            )
            self._start_task(self._monitor_cluster())
            yield
            for task in self._tasks:
                task.cancel()

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self._tasks.append(self._task_group.create_task(coroutine))

    def _check_processes(self) -> None:
        try:
            self._cluster.processes.check_processes()
        except RunError as error:
            if self._stops_on_exit:
                raise
            self._report_progress(str(error))

    async def _monitor_cluster(self) -> None:
        cluster = self._cluster
        interval_s = cluster.scenario.desk.interval_s
        for due_s in itertools.count(-MONITOR_INTERVAL_S / 2, MONITOR_INTERVAL_S):
            # The desk shares this event loop, so this work would add to its measured latency.
            is_near_post = abs(math.remainder(due_s, interval_s)) < POST_CLEARANCE_S
            at_s = due_s + 2 * POST_CLEARANCE_S * is_near_post
            await sleep_until(cluster.clock, self.origin_s + at_s)
            self._check_processes()
            cluster.processes.rotate_logs()
            self.usage.sample_processes(cluster.processes.get_pids())
            start_s = at_s + PLAN_DELAY_S
            for event in take_requested_events(cluster.directory.path, cluster.layout, start_s):
                events = (*cluster.scenario.events, event)
                cluster.scenario = replace(cluster.scenario, events=events)
                cluster.write_field_plan(self.origin_s)
                self._start_task(self.player.play_event(event))
