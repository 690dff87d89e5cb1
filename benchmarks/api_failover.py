"""Times a dispatch whose serving node, the dispatcher's head, freezes during the request.

Start `cellvpp up --data-dir DIR` on this machine, then run `python -m benchmarks.api_failover DIR`.
"""

import asyncio
import os
import signal
import time
from pathlib import Path

import typer
import uvloop

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.runtime.credentials import read_client_config

HEDGE_DELAYS_S = (0.15, 0.5, 60)  # the last exceeds the timeout, so it never hedges
FREEZE_DELAY_S = 0.005
RECOVERY_S = 5


async def time_frozen_dispatch(config, hedge_delay_s):
    async with Client(config, hedge_delay_s=hedge_delay_s) as client:
        await client.connect_to_head()
        status = await client.get_status()
        pid = next(node.pid for node in status.nodes if node.id == status.dispatcher_head)
        target_mw = -(await client.get_capacity()).down_mw / 15
        freeze = asyncio.get_running_loop().call_later(FREEZE_DELAY_S, os.kill, pid, signal.SIGSTOP)
        started_at_s = time.perf_counter()
        try:
            report = await client.post_target(target_mw)
            outcome = f"{report.delivered_mw / target_mw:.1%} delivered"
        except ApiError as error:
            outcome = error.reason
        finally:
            freeze.cancel()
            os.kill(pid, signal.SIGCONT)
        duration_s = time.perf_counter() - started_at_s
        print(f"hedge_delay_s {hedge_delay_s:<5} {duration_s:.3f} s, {outcome}", flush=True)


def main(data_directory: Path, round_count: int = 3):
    for hedge_delay_s in round_count * HEDGE_DELAYS_S:
        uvloop.run(time_frozen_dispatch(read_client_config(data_directory), hedge_delay_s))
        time.sleep(RECOVERY_S)


if __name__ == "__main__":
    typer.run(main)
