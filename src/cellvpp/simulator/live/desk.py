"""The wholesale desk: posts a scenario's targets on schedule, and records what it gets back."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Final

import msgspec

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.audit.run_records import DerateDelay, DeskRecord, LimitPeriod, NodeOutage
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.protocol.views import Report
from cellvpp.runtime.records import RecordWriter
from cellvpp.simulator.blocks import DeskSchedule
from cellvpp.simulator.live.waiting import retry_request, sleep_until
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import Target

DESK_RECORD_NAME: Final = "desk"
METERING_DELAY_S: Final = 0.2  # for the last interval's meter readings to be logged
_REREAD_DELAY_S: Final = 10.0


class RunStart(msgspec.Struct, frozen=True, tag=True):
    """The desk's first record."""

    origin_s: float


class StoredReports(msgspec.Struct, frozen=True, tag=True):
    """The desk's last record: the reports that the cluster returns after the run."""

    reports: list[Report]


class RereadReport(msgspec.Struct, frozen=True, tag=True):
    """A report as the cluster returned it during the run, when it should have its final value."""

    report: Report


DeskEntry = (
    RunStart | DeskRecord | RereadReport | StoredReports | DerateDelay | LimitPeriod | NodeOutage
)


async def define_resources(client: Client, scenario: Scenario) -> None:
    """Call this before the time of the first dispatch is chosen."""
    for each in scenario.resources:
        await retry_request(partial(client.set_resource, each.name, each.feeders))


class Desk:
    def __init__(
        self, client: Client, writer: RecordWriter, on_dispatch: Callable[[DeskRecord], None]
    ) -> None:
        self._client = client
        self._writer = writer
        self._on_dispatch = on_dispatch  # only for the default resource
        self._resources = [DEFAULT_RESOURCE]
        self._unread: deque[tuple[float, int]] = deque()  # the time and sequence of each report

    async def play_targets(self, scenario: Scenario, origin_s: float) -> None:
        """Return at the end of the last interval. A slow report never delays the next post."""
        self._writer.append([RunStart(origin_s)])
        self._resources = list(scenario.list_desks())
        async with asyncio.TaskGroup() as players:
            for resource in self._resources:
                players.create_task(self._play_resource(scenario, resource, origin_s))

    async def _play_resource(self, scenario: Scenario, resource: str, origin_s: float) -> None:
        clock, table = self._writer.clock, scenario.list_desks()[resource]
        schedule = DeskSchedule(table.blocks, origin_s, scenario.timing.dispatch_interval_s)
        player = asyncio.create_task(
            self._play_blocks(resource, schedule, table.minimum_stored_mwh, origin_s)
        )
        async with asyncio.TaskGroup() as posts:
            for index, target in enumerate(scenario.list_dispatch_targets(resource)):
                scheduled_s = origin_s + target.at_s
                await sleep_until(clock, scheduled_s)
                posts.create_task(self._post_target(resource, index, scheduled_s, target, schedule))
        end_s = origin_s + scenario.dispatch_count * scenario.desk.interval_s
        await sleep_until(clock, end_s + METERING_DELAY_S)
        player.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await player
        if schedule.blocks or table.minimum_stored_mwh:  # neither may outlast the run
            with contextlib.suppress(ApiError):
                await self._client.set_schedule([], resource, minimum_stored_mwh=0.0)

    async def record_stored_reports(self, timeout_s: float) -> bool:
        """Read every report back. Return False if the cluster stays unavailable."""
        try:
            reports = await asyncio.wait_for(retry_request(self._list_reports), timeout_s)
        except TimeoutError:
            return False
        self._writer.append([StoredReports(reports)])
        return True

    async def _list_reports(self) -> list[Report]:
        return [
            report
            for resource in self._resources
            async for report in self._client.iterate_reports(resource=resource)
        ]

    async def _play_blocks(
        self, resource: str, schedule: DeskSchedule, minimum_stored_mwh: float, origin_s: float
    ) -> None:
        clock = self._writer.clock
        origin = datetime.now(UTC) + timedelta(seconds=origin_s - clock.read_s())
        if (blocks := schedule.list_blocks(origin)) or minimum_stored_mwh:
            await retry_request(
                lambda: self._client.set_schedule(
                    blocks, resource, minimum_stored_mwh=minimum_stored_mwh
                )
            )
            schedule.set_s = clock.read_s() - origin_s
        for block in schedule.blocks:
            if block.cancel_at_s:
                await sleep_until(clock, origin_s + block.cancel_at_s)
                await retry_request(lambda: self._client.cancel_block(resource))
                schedule.cancelled_s[block] = clock.read_s() - origin_s

    async def _post_target(
        self, resource: str, index: int, scheduled_s: float, target: Target, schedule: DeskSchedule
    ) -> None:
        report, failure = None, None
        try:
            report = await self._client.post_target(
                target.export_change_mw, net_export_mw=target.net_export_mw, resource=resource
            )
        except ApiError as error:
            failure = f"{error.reason}: {error}"
        completed_s = self._writer.clock.read_s()
        record = DeskRecord(
            index,
            scheduled_s,
            completed_s,
            target.power_mw,
            report,
            failure,
            target.is_absolute,
            resource=resource,
        )
        record = schedule.add_blocks(record)
        self._writer.append([record])
        if resource == DEFAULT_RESOURCE:
            self._on_dispatch(record)
            if report:
                self._unread.append((completed_s, report.sequence))
            await self._reread_report()

    async def _reread_report(self) -> None:
        """Read at most one report for each post, so that the audit can see a value that changes."""
        if self._unread and self._unread[0][0] + _REREAD_DELAY_S <= self._writer.clock.read_s():
            with contextlib.suppress(ApiError):
                report = await self._client.get_report(self._unread.popleft()[1])
                self._writer.append([RereadReport(report)])
