"""A trader's afternoon in two regions, with the Python client: python examples/afternoon.py DIR

North runs a scheduled block, with a regulation signal on top of it. South holds the opposite
target, and then offers all that it has, except the energy that it keeps for an evening block.
Powers are fractions of each region's capacity, so any plant of two or more feeders will do.
"""

import argparse
import asyncio
import math
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.protocol.schedule import Block
from cellvpp.runtime.credentials import read_client_config

INTERVAL_S = 4.0
REGULATION_PERIOD_S = 60.0


async def post_targets(client, resource, compute_change_mw, end):
    """Post a change every interval. The last one stays in force through a short outage."""
    while (now := datetime.now(UTC)) < end:
        try:
            report = await client.post_target(compute_change_mw(now), resource=resource)
        except ApiError as error:
            if not error.is_retryable:
                raise
            print(f"{resource}: {error}")
        else:
            print(
                f"{resource} {report.sequence}: target {report.target_mw:+.3f} MW, "
                f"expected {report.expected_mw:+.3f}, shortfall {report.shortfall_mw:.3f}, "
                f"of which reserve {report.shortfall_by_cause_mw.reserve:.3f}",
                flush=True,
            )
        await asyncio.sleep(INTERVAL_S - (datetime.now(UTC) - now).total_seconds())


async def trade_north(client, start, evening):
    block_mw = -0.3 * (await client.get_capacity(resource="north")).down_mw
    duration_s = max((evening - start).total_seconds(), 300)
    await client.set_schedule([Block(start, duration_s, export_change_mw=block_mw)], "north")

    def compute_regulation_mw(now):
        phase = 2 * math.pi * (now - start).total_seconds() / REGULATION_PERIOD_S
        return 0.2 * block_mw * math.sin(phase)

    await post_targets(client, "north", compute_regulation_mw, evening)


async def trade_south(client, start, evening):
    capacity = await client.get_capacity(resource="south")
    change_mw = 0.3 * capacity.up_mw
    block = Block(evening, 300, export_change_mw=change_mw, minimum_stored_mwh=0.0)
    await client.set_schedule([block], "south")
    await post_targets(client, "south", lambda _: change_mw, start + 2 / 3 * (evening - start))

    stored_mwh = (await client.get_capacity(resource="south")).stored_mwh
    print(f"south keeps {stored_mwh:.3f} MWh for the evening")
    await client.set_schedule([block], "south", minimum_stored_mwh=stored_mwh)
    last_post = evening - timedelta(seconds=3 * INTERVAL_S)  # it expires before the block starts
    await post_targets(client, "south", lambda _: capacity.up_mw, last_post)


async def play_afternoon(data_directory, duration_s):
    async with Client(read_client_config(data_directory)) as client:
        feeder_ids = (await client.list_feeders()).id
        await client.set_resource("north", feeder_ids[::2])
        await client.set_resource("south", feeder_ids[1::2])
        start = datetime.now(UTC)
        evening = start + timedelta(seconds=duration_s)
        await asyncio.gather(
            trade_north(client, start, evening), trade_south(client, start, evening)
        )
        print("The evening block now runs without a desk.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="the directory of client.json")
    parser.add_argument("--duration-s", type=float, default=300.0, help="until the evening")
    asyncio.run(play_afternoon(**vars(parser.parse_args())))
