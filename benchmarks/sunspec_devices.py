"""Devices that one core of the SunSpec gateway serves: `python -m benchmarks.sunspec_devices`.

Each home has a battery, a solar inverter and a meter, on a loopback connection to another process.
Every 4 s it gets a lease and a new setpoint. The count of devices is divided by the gateway's share
of one core, which includes building its frames, but not sending them.
"""

import argparse
import asyncio
import math
import random
import tempfile
import time
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import uvloop

from cellvpp.gateways.sunspec.timing import DeviceTiming
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.runtime.process.tuning import tune_interpreter
from checks.harness.sunspec import FaultyHome, Gateway, create_register

INTERVAL_S = 4.0
DEVICES_PER_HOME = 3


def create_homes(home_count):
    return [FaultyHome(f"home-{index}") for index in range(home_count)]


def serve_homes(home_count, pipe):
    async def serve_forever():
        for home in homes:
            await home.listen()
        pipe.send([home.port for home in homes])
        await asyncio.Event().wait()

    homes = create_homes(home_count)
    tune_interpreter()
    uvloop.run(serve_forever())


async def measure_rounds(gateway, round_count):
    random_source, latencies_s, confirmed_count = random.Random(0), [], 0
    async with asyncio.TaskGroup() as tasks:
        gateway.start(tasks)
        while UNKNOWN in gateway.get_telemetry().load_w:
            gateway.send_envelopes(export_w=5000)
            await asyncio.sleep(INTERVAL_S)
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        for index in range(round_count):
            gateway.send_envelopes(export_w=5000)
            sent_s = time.monotonic()
            confirmed_w = await gateway.send_setpoints(change_w := random_source.randint(500, 3000))
            latencies_s.append(time.monotonic() - sent_s)
            confirmed_count += sum(math.isclose(each, change_w, abs_tol=1) for each in confirmed_w)
            await asyncio.sleep(start_s + (index + 1) * INTERVAL_S - time.monotonic())
        core_fraction = (time.process_time() - start_cpu_s) / (time.monotonic() - start_s)
        gateway.kill()
    device_count = DEVICES_PER_HOME * len(gateway.homes)
    print(
        f"{device_count} devices use {core_fraction:.0%} of a core, so one core serves "
        f"{device_count / core_fraction:,.0f}. Confirmed: "
        f"{confirmed_count / round_count / len(gateway.homes):.1%}, in a median of "
        f"{np.median(latencies_s):.2f} s and at most {max(latencies_s):.2f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=500)
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--read-interval-s", type=float, default=DeviceTiming().read_interval_s)
    options, context = parser.parse_args(), get_context("spawn")
    receiver, sender = context.Pipe(duplex=False)
    context.Process(target=serve_homes, args=(options.homes, sender), daemon=True).start()
    homes = create_homes(options.homes)
    for home, port in zip(homes, receiver.recv(), strict=True):
        home.port = port
    tune_interpreter()
    with tempfile.TemporaryDirectory() as directory:
        timing = DeviceTiming(read_interval_s=options.read_interval_s)
        gateway = Gateway(Path(directory), homes, timing)
        gateway.register = create_register(homes, version=1, settle_s=15.0)
        uvloop.run(measure_rounds(gateway, options.rounds))


if __name__ == "__main__":
    main()
