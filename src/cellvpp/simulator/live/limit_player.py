"""Sets and lifts a scenario's operator limits through the API, as an operator would."""

import asyncio
import math
from functools import partial
from typing import Final

from msgspec.structs import asdict, replace

from cellvpp.api.client import Client
from cellvpp.runtime.records import RecordWriter
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.live.waiting import retry_request, sleep_until
from cellvpp.simulator.scenario import Scenario

_POLL_PERIOD_S: Final = 0.5


async def play_limits(
    client: Client, writer: RecordWriter, scenario: Scenario, origin_s: float
) -> None:
    """Record each limit when it is due, and again when it is first met."""

    async def lift_limit(name: str) -> None:
        if any(view.name == name for view in (await client.list_limits()).limits):
            await client.delete_limit(name)

    async def play_limit(event: OperatorLimitEvent) -> None:
        period = event.create_period(scenario.events, scenario.timing, origin_s)
        await sleep_until(writer.clock, origin_s + event.at_s)
        writer.append([period])
        view = await retry_request(partial(client.set_limit, **asdict(event.limit)))
        while not view.is_met and writer.clock.read_s() < period.lifted_s:
            await asyncio.sleep(_POLL_PERIOD_S)
            view = await retry_request(partial(client.get_limit, event.name))
        if view.is_met:
            writer.append([replace(period, met_s=writer.clock.read_s())])
        if period.lifted_s < math.inf:
            await sleep_until(writer.clock, period.lifted_s)
            await retry_request(partial(lift_limit, event.name))

    await asyncio.gather(*map(play_limit, scenario.limit_events))
