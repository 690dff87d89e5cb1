"""A live run in which the nodes, the fleet or the API get twice the load that they can carry.

python -m benchmarks.overload nodes|fleet|readers [--homes 1500000] [--seed 1]

`nodes` and `fleet` stop those processes for part of every 50 ms, so that each gets half the CPU
time that it used before. `readers` keeps 256 requests for large views open. The load lasts 60 s.
"""

import argparse
import asyncio
import json
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp
import psutil

from benchmarks.scorecard.runner import write_scenario

START_S, END_S, DURATION_S = 24, 84, 136
RECOVERY_S = 30
THROTTLE_PERIOD_S = 0.05
READER_COUNT = 256
MODULES = {
    "nodes": "cellvpp.simulator.live.node_process",
    "fleet": "cellvpp.simulator.fleet_process",
}


async def throttle_process(process):
    initial_cpu_s = sum(process.cpu_times()[:2])
    await asyncio.sleep(START_S)
    start_cpu_s, start_s = sum(process.cpu_times()[:2]), time.monotonic()
    core_fraction = (start_cpu_s - initial_cpu_s) / START_S / 2
    while (elapsed_s := time.monotonic() - start_s) < END_S - START_S:
        # Other processes take part of each slot, so the next one makes up for that.
        deficit_s = core_fraction * elapsed_s - (sum(process.cpu_times()[:2]) - start_cpu_s)
        slot_s = THROTTLE_PERIOD_S * min(core_fraction * (1.5 if deficit_s > 0 else 0.75), 1)
        process.suspend()
        await asyncio.sleep(THROTTLE_PERIOD_S - slot_s)
        process.resume()
        await asyncio.sleep(slot_s)
    used_fraction = (sum(process.cpu_times()[:2]) - start_cpu_s) / elapsed_s
    print(f"cores used before the load {2 * core_fraction:.3f}, during it {used_fraction:.3f}")


async def read_views(client_file, home_count):
    config, status_counts = json.loads(client_file.read_text()), Counter()
    await asyncio.sleep(START_S)
    end_s = time.monotonic() + END_S - START_S

    async def run_reader(rng):
        headers = {"authorization": f"Bearer {config['token']}"}
        async with aiohttp.ClientSession(rng.choice(config["urls"]), headers=headers) as session:
            while time.monotonic() < end_s:
                path = rng.choice(["/v1/feeders", f"/v1/cells/{rng.randrange(home_count // 200)}"])
                async with session.get(path) as response:
                    await response.read()
                status_counts[response.status] += 1

    await asyncio.gather(*(run_reader(random.Random(seed)) for seed in range(READER_COUNT)))
    print("responses by status", dict(status_counts))


async def apply_load(options, launcher, output_directory):
    if options.part == "readers":
        await read_views(output_directory / "cluster" / "client.json", options.homes)
    else:
        children = [each for each in launcher.children() if MODULES[options.part] in each.cmdline()]
        await asyncio.gather(*map(throttle_process, children))


def print_results(output_directory):
    summary = json.loads((output_directory / "summary.json").read_text())
    rows = list(map(json.loads, (output_directory / "dispatches.jsonl").read_text().splitlines()))
    for name, start_s, end_s in (
        ("before", 0, START_S),
        ("during", START_S, END_S),
        ("recovering", END_S, END_S + RECOVERY_S),
        ("after", END_S + RECOVERY_S, DURATION_S),
    ):
        selected = [row for row in rows if start_s <= row["at_s"] < end_s]
        answered_count = sum(row["desk_latency_ms"] is not None for row in selected)
        on_target_count = sum(row["on_target"] for row in selected)
        print(f"{name}: {answered_count} answered, {on_target_count} on target, of {len(selected)}")
    keys = "unforced_lapse_count", "skipped_fraction", "violations"
    print({key: summary[key] for key in keys}, f"load average {psutil.getloadavg()[0]:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=[*MODULES, "readers"])
    parser.add_argument("--homes", type=int, default=1_500_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    table = {
        "seed": options.seed,
        "duration_s": DURATION_S,
        "grid": {"homes": options.homes, "size_skew": 1.0},
        "field": {"model": "realistic"},
        "desk": {"regulation_mw": options.homes / 7500},
    }
    with tempfile.TemporaryDirectory() as directory:
        path = write_scenario(Path(directory, "overload.toml"), table)
        output_directory = Path(directory, "run")
        arguments = "simulate", path, "--output", output_directory
        command = [sys.executable, "-u", "-m", "cellvpp", *arguments]
        with psutil.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
            next(line for line in launcher.stdout if line.startswith("Every online home"))
            asyncio.run(apply_load(options, launcher, output_directory))
            print(launcher.stdout.read(), file=sys.stderr)
        print_results(output_directory)


if __name__ == "__main__":
    main()
