"""Measures the CPU and memory of the fleet, its physics and its audit, under the control system.

    python -m benchmarks.fleet_cost [--homes 250000] [--phases 3] [--field ideal] [--profile]

One shard of an uneven grid follows a regulation signal under a cloud, in virtual time. Only the
calls into the fleet are timed.
"""

import argparse
import cProfile
import gc
import time
import types
from collections.abc import Callable
from typing import Any

import numpy as np

from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import CloudEdge
from cellvpp.simulator.field_settings import FIELD_MODELS, FieldModelName, FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

WARM_UP_S = 40.0
DURATION_S = 60.0


class CallTimer:
    def __init__(self, profile: cProfile.Profile | None) -> None:
        self._profile = profile
        self.total_s = 0.0

    def wrap_method(self, method: Callable[..., Any]) -> Callable[..., Any]:
        def call_method(*arguments: Any) -> Any:
            profile, started_s = self._profile, time.thread_time()
            result = profile.runcall(method, *arguments) if profile else method(*arguments)
            self.total_s += time.thread_time() - started_s
            return result

        return call_method


def create_scenario(
    home_count: int, phase_count: int, field: FieldModelName, seed: int
) -> Scenario:
    target_mw = 200e-6 * home_count
    return Scenario(
        seed=seed,
        duration_s=WARM_UP_S + DURATION_S + 4,
        grid=GridSpec(homes=home_count, phases=phase_count, seed=seed, size_skew=1.0),
        field=FieldSettings(field),
        desk=DeskTable(
            targets=(Target(at_s=0, export_change_mw=-target_mw),), regulation_mw=target_mw
        ),
        events=(CloudEdge(at_s=WARM_UP_S + 10, solar_systems=home_count * 2 // 15),),
    )


def count_array_bytes(root: object) -> int:
    """Sum the NumPy buffers that `root` refers to, without following code or classes."""
    pending, visited, byte_count = [root], set(), 0
    while pending:
        item = pending.pop()
        if id(item) in visited or isinstance(item, type | types.ModuleType | types.FunctionType):
            continue
        visited.add(id(item))
        if not isinstance(item, np.ndarray):
            pending += gc.get_referents(item)
        elif isinstance(item.base, np.ndarray):
            pending.append(item.base)
        else:
            byte_count += item.nbytes
    return byte_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=250_000)
    parser.add_argument("--phases", type=int, choices=(1, 3), default=1)
    parser.add_argument("--field", choices=FIELD_MODELS, default="realistic")
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--profile", action="store_true", help="list the costliest functions")
    options = parser.parse_args()

    scenario = create_scenario(options.homes, options.phases, options.field, options.seed)
    cluster = VirtualRun(VirtualCluster(scenario, shard_count=1)).cluster
    cluster.run_for(WARM_UP_S)
    fleet, profile = cluster.fleet.machine, cProfile.Profile()
    timer = CallTimer(profile if options.profile else None)
    for name in ("receive", "run_background", "advance"):
        setattr(fleet, name, timer.wrap_method(getattr(fleet, name)))
    cluster.run_for(DURATION_S)

    scale = 1e9 / (DURATION_S * options.homes)
    print(f"CPU: {timer.total_s * scale:.0f} ns per home and second")
    print(f"arrays: {count_array_bytes(fleet) / options.homes:.0f} bytes per home")
    for entry in sorted(profile.getstats(), key=lambda entry: -entry.inlinetime)[:40]:
        print(f"{entry.inlinetime * scale:7.1f}  {getattr(entry.code, 'co_qualname', entry.code)}")


if __name__ == "__main__":
    main()
