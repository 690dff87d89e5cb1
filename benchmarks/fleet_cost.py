"""Measures the CPU and memory of the fleet, its physics and its audit, under the control system.

    python -m benchmarks.fleet_cost [--homes 250000] [--phases 3] [--real] [--recording FILE]

One shard of an uneven grid follows a regulation signal under a cloud, in virtual time. The calls
into the fleet are recorded, and then replayed into a new fleet, which is timed. Two checkouts that
replay one recording have the same input. Equal digests show that they also have the same output.
"""

import argparse
import cProfile
import gc
import pickle
import time
import types
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import xxhash

from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import CloudEdge
from cellvpp.simulator.field_settings import FIELD_MODELS, FieldSettings
from cellvpp.simulator.fleet.fleet import Fleet
from cellvpp.simulator.fleet.warm_up import compile_model_kernels
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

WARM_UP_S = 40.0
DURATION_S = 60.0
REAL_CONDITIONS = {"polled_fraction": 1.0, "volt_var": True, "volt_watt": True}


def create_scenario(options: argparse.Namespace) -> Scenario:
    home_count, seed = options.homes, options.seed
    target_mw = 200e-6 * home_count
    return Scenario(
        seed=seed,
        duration_s=WARM_UP_S + DURATION_S + 4,
        grid=GridSpec(homes=home_count, phases=options.phases, seed=seed, size_skew=1.0),
        field=FieldSettings(options.field, **REAL_CONDITIONS if options.real else {}),
        desk=DeskTable(
            targets=(Target(at_s=0, export_change_mw=-target_mw),), regulation_mw=target_mw
        ),
        events=(CloudEdge(at_s=WARM_UP_S + 10, solar_systems=home_count * 2 // 15),),
    )


def record_calls(scenario: Scenario) -> bytes:
    """Return the fleet's settings, and its calls in the warm-up and after it."""
    cluster = VirtualCluster(scenario, shard_count=1)
    fleet, calls = cluster.fleet.machine, []

    def wrap_method(name: str, method: Callable[..., Any]) -> Callable[..., Any]:
        def call_method(*arguments: Any) -> Any:
            calls.append(pickle.dumps((name, arguments)))
            return method(*arguments)

        return call_method

    for name in ("start_scenario", "receive", "run_background", "advance"):
        setattr(fleet, name, wrap_method(name, getattr(fleet, name)))
    VirtualRun(cluster).cluster.run_for(WARM_UP_S)
    warm_up_count = len(calls)
    cluster.run_for(DURATION_S)
    calls.append(pickle.dumps(("record_summaries", (cluster.loop.now_s,))))
    calls.append(pickle.dumps(("advance", (cluster.loop.now_s,))))
    periods = calls[:warm_up_count], calls[warm_up_count:-2], calls[-2:]
    return pickle.dumps((fleet._settings, *periods))


class Replay:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self.frame_digest, self.record_digest = xxhash.xxh3_64(), xxhash.xxh3_64()

    def run_calls(self, calls: list[bytes], profile: cProfile.Profile | None = None) -> float:
        """Return the CPU time of `calls` in seconds."""
        total_s = 0.0
        for name, arguments in map(pickle.loads, calls):
            method, started_s = getattr(self._fleet, name), time.thread_time()
            output = profile.runcall(method, *arguments) if profile else method(*arguments)
            total_s += time.thread_time() - started_s
            if output and (output.frames or output.records):
                self.frame_digest.update(encode_output(output.frames))
                self.record_digest.update(encode_output(output.records))
        return total_s


def encode_output(items: list[Any]) -> bytes:
    return msgspec.msgpack.encode(items, enc_hook=lambda value: np.asarray(value).tobytes())


def count_array_bytes(root: object) -> int:
    """Sum the buffers of the arrays that `root` refers to, without following code or classes."""
    pending, visited, byte_count = [root], set(), 0
    while pending:
        item = pending.pop()
        if id(item) in visited or isinstance(item, type | types.ModuleType | types.FunctionType):
            continue
        visited.add(id(item))
        if isinstance(item, bytearray):
            byte_count += len(item)
        elif not isinstance(item, np.ndarray):
            pending += gc.get_referents(item)
        elif isinstance(item.base, np.ndarray | memoryview):
            pending.append(item.base)
        else:
            byte_count += item.nbytes
    return byte_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=250_000)
    parser.add_argument("--phases", type=int, choices=(1, 3), default=1)
    parser.add_argument("--field", choices=FIELD_MODELS, default="realistic")
    parser.add_argument("--real", action="store_true", help="polled homes and standard curves")
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--recording", type=Path, help="replay this file, or else create it")
    parser.add_argument("--profile", action="store_true", help="list the costliest functions")
    options = parser.parse_args()

    if options.recording and options.recording.exists():
        recording = options.recording.read_bytes()
    else:
        recording = record_calls(create_scenario(options))
        if options.recording:
            options.recording.write_bytes(recording)
    settings, warm_up_calls, timed_calls, final_calls = pickle.loads(recording)
    home_count, profile = len(settings.shards[0].homes), cProfile.Profile()
    compile_model_kernels(settings.index.phase_count, settings.field.model)
    started_s = time.thread_time()
    fleet = Fleet(settings, 0.0)
    print(f"start: {1e9 * (time.thread_time() - started_s) / home_count:.0f} ns per home")
    replay, scale = Replay(fleet), 1e9 / (DURATION_S * home_count)
    replay.run_calls(warm_up_calls)
    cpu_s = replay.run_calls(timed_calls, profile if options.profile else None)
    print(f"CPU: {cpu_s * scale:.0f} ns per home and second")
    print(f"arrays: {count_array_bytes(fleet) / home_count:.0f} bytes per home")
    replay.run_calls(final_calls)
    print(f"frames: {replay.frame_digest.hexdigest()}; records: {replay.record_digest.hexdigest()}")
    for entry in sorted(profile.getstats(), key=lambda entry: -entry.inlinetime)[:100]:
        name = getattr(entry.code, "co_qualname", entry.code)
        own_ns, total_ns = entry.inlinetime * scale, entry.totaltime * scale
        print(f"{own_ns:7.1f} {total_ns:7.1f} {entry.callcount / DURATION_S:7.1f}/s  {name}")


if __name__ == "__main__":
    main()
