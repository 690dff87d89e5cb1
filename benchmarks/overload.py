"""A live run in which the nodes, the fleet or the API get twice the load that they can carry.

python -m benchmarks.overload nodes|fleet|readers [--homes 1500000] [--seed 1] [--real]

`nodes` and `fleet` stop those processes for part of every 50 ms, so that each gets half the CPU
time that it used before. `readers` keeps 900 requests for large views open. The load lasts 60 s.
It prints one line of JSON.
"""

import argparse
import asyncio
import json
import random
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp

from benchmarks.growth import start_simulation
from benchmarks.live_faults import create_real_table
from benchmarks.scorecard.runner import write_scenario

START_S, END_S, DURATION_S = 24, 84, 136
RECOVERY_S = 30
THROTTLE_PERIOD_S = 0.05
READER_COUNT = 900  # 3 nodes queue 384 reads, and refuse the others
MODULES = {
    "nodes": "cellvpp.simulator.live.node_process",
    "fleet": "cellvpp.simulator.fleet_process",
}


async def throttle_process(process):
    """Return the CPU time that `process` used before the load, over what it then got."""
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
    return 2 * core_fraction / used_fraction


async def read_views(config, home_count):
    """Return the number of requests for each that was served."""
    status_counts = Counter()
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
    return status_counts.total() / max(status_counts[200], 1)


async def count_shedding_nodes(config):
    headers = {"authorization": f"Bearer {config['token']}"}
    async with aiohttp.request("GET", f"{config['urls'][0]}/v1/status", headers=headers) as reply:
        return sum(map(bool, (await reply.json())["load_shedding"].values()))


async def apply_load(options, launcher, output_directory):
    config = json.loads((output_directory / "cluster" / "client.json").read_text())
    if options.part == "readers":
        load_factor = await read_views(config, options.homes)
    else:
        children = [each for each in launcher.children() if MODULES[options.part] in each.cmdline()]
        load_factor = min(await asyncio.gather(*map(throttle_process, children)))
    await asyncio.sleep(RECOVERY_S)
    return {"load_factor": load_factor, "shedding_node_count": await count_shedding_nodes(config)}


def compute_delivered_fraction(rows):
    """Return one less the true error over the target. An interval without a truth is all error."""
    error_mw = sum(abs(row["target_mw"] - (row["true_mw"] or 0)) for row in rows)
    return 1 - error_mw / sum(abs(row["target_mw"]) for row in rows)


def read_results(output_directory):
    summary = json.loads((output_directory / "summary.json").read_text())
    rows = list(map(json.loads, (output_directory / "dispatches.jsonl").read_text().splitlines()))
    keys = "unforced_lapse_count", "skipped_fraction", "violations", "failures"
    results = {key: summary[key] for key in keys}
    for name, start_s, end_s in (
        ("before", 0, START_S),
        ("during", START_S, END_S),
        ("after", END_S + RECOVERY_S, DURATION_S),
        ("total", 0, DURATION_S),
    ):
        selected = [row for row in rows if start_s <= row["at_s"] < end_s]
        results[name] = {
            "interval_count": len(selected),
            "unanswered_count": sum(row["error"] is not None for row in selected),
            "missed_deadline_count": sum(row["missed_deadline"] for row in selected),
            "on_target_count": sum(row["on_target"] for row in selected),
            "delivered_fraction": compute_delivered_fraction(selected),
        }
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=[*MODULES, "readers"])
    parser.add_argument("--homes", type=int, default=1_500_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--real", action="store_true", help="three phases, curves and polled homes")
    options = parser.parse_args()
    table = {
        "seed": options.seed,
        "duration_s": DURATION_S,
        "grid": {"homes": options.homes, "size_skew": 1.0},
        "field": {"model": "realistic"},
        "desk": {"regulation_mw": options.homes / 7500},
    }
    table |= create_real_table(options.homes) if options.real else {}
    with tempfile.TemporaryDirectory() as directory:
        path = write_scenario(Path(directory, "overload.toml"), table)
        output_directory = Path(directory, "run")
        with start_simulation(path, output_directory) as launcher:
            load = asyncio.run(apply_load(options, launcher, output_directory))
        print(json.dumps(load | read_results(output_directory)))


if __name__ == "__main__":
    main()
