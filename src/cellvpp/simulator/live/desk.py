"""The wholesale desk: posts a scenario's targets on schedule, and records what it gets back."""

import asyncio
from collections.abc import Callable
from typing import Final

import msgspec

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.audit.run_records import DerateDelay, DeskRecord, LimitPeriod, NodeOutage
from cellvpp.protocol.views import Report
from cellvpp.runtime.records import RecordWriter
from cellvpp.simulator.live.waiting import retry_request, sleep_until
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import Target

DESK_RECORD_NAME: Final = "desk"
METERING_DELAY_S: Final = 0.2  # for the last interval's meter readings to be logged


class RunStart(msgspec.Struct, frozen=True, tag=True):
    """The desk's first record."""

    origin_s: float


class StoredReports(msgspec.Struct, frozen=True, tag=True):
    """The desk's last record: the reports that the cluster returns after the run."""

    reports: list[Report]


DeskEntry = RunStart | DeskRecord | StoredReports | DerateDelay | LimitPeriod | NodeOutage


class Desk:
    def __init__(
        self, client: Client, writer: RecordWriter, on_dispatch: Callable[[DeskRecord], None]
    ) -> None:
        self._client = client
        self._writer = writer
        self._on_dispatch = on_dispatch

    async def play_targets(self, scenario: Scenario, origin_s: float) -> None:
        """Return at the end of the last interval. A slow report never delays the next post."""
        clock = self._writer.clock
        self._writer.append([RunStart(origin_s)])
        async with asyncio.TaskGroup() as posts:
            for index, target in enumerate(scenario.list_dispatch_targets()):
                scheduled_s = origin_s + target.at_s
                await sleep_until(clock, scheduled_s)
                posts.create_task(self._post_target(index, scheduled_s, target))
        end_s = origin_s + scenario.dispatch_count * scenario.desk.interval_s
        await sleep_until(clock, end_s + METERING_DELAY_S)

    async def record_stored_reports(self, timeout_s: float) -> bool:
        """Read every report back. Return False if the cluster stays unavailable."""
        try:
            reports = await asyncio.wait_for(retry_request(self._list_reports), timeout_s)
        except TimeoutError:
            return False
        self._writer.append([StoredReports(reports)])
        return True

    async def _list_reports(self) -> list[Report]:
        return [report async for report in self._client.iterate_reports()]

    async def _post_target(self, index: int, scheduled_s: float, target: Target) -> None:
        report, failure = None, None
        try:
            report = await self._client.post_target(
                target.export_change_mw, net_export_mw=target.net_export_mw
            )
        except ApiError as error:
            failure = f"{error.reason}: {error}"
        completed_s = self._writer.clock.read_s()
        record = DeskRecord(
            index, scheduled_s, completed_s, target.power_mw, report, failure, target.is_absolute
        )
        self._writer.append([record])
        self._on_dispatch(record)
