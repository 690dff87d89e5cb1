"""Measures the CPU and memory of the fleet, its physics and its audit, with no control system.

    python -m benchmarks.fleet_cost [--preset ruvela] [--physics-step-s 0.5] [--lossy] [--profile]
                                    [--field realistic] [--dispatches 4]

Time is virtual. In each 4 s interval every shard is polled, gets changed envelopes of which some
grow, and gets setpoints `--dispatches` times, each with a meter reading.
"""

import argparse
import cProfile
import statistics
import time

import numpy as np
import psutil

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.model.compiler import compile_in_memory
from cellvpp.model.sharding import choose_shard_count
from cellvpp.model.topology import Shard
from cellvpp.protocol.gateway_frames import Envelopes, Poll, Setpoints
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.field_settings import FIELD_MODELS, FieldSettings
from cellvpp.simulator.fleet.fleet import Fleet
from cellvpp.simulator.fleet.settings import FleetSettings

INTERVAL_S = 4.0


class Workload:
    def __init__(self, settings: FleetSettings, dispatch_count: int) -> None:
        self.dispatch_count = dispatch_count
        self.shards = settings.shards
        self.fleet = Fleet(settings, 0.0)
        self.fleet.start_scenario(0.0)
        self.now_s = 0.0
        self.acknowledgement_times_s: list[float] = []

    def run_interval(self, sequence: int) -> None:
        start_s = self.now_s
        for shard in self.shards:
            self.fleet.receive(0, Poll(0, shard.id, 1), self.now_s)
        self.run_until(start_s + 1)
        token, lease_id = Token(1, self.now_s), LeaseId(1, sequence)
        for shard in self.shards:
            self.fleet.receive(0, self.create_envelopes(shard, token, lease_id), self.now_s)
        for index in range(self.dispatch_count):
            self.run_until(start_s + 1.15 + 0.95 * index * INTERVAL_S / self.dispatch_count)
            self.send_setpoints(token, LeaseId(1, sequence * self.dispatch_count + index))
        self.run_until(start_s + INTERVAL_S)

    def send_setpoints(self, token: Token, lease_id: LeaseId) -> None:
        frames = [self.create_setpoints(shard, token, lease_id) for shard in self.shards]
        started_s = time.perf_counter()
        for frame in frames:
            self.fleet.receive(0, frame, self.now_s)
            self.fleet.advance(self.now_s)
        self.acknowledgement_times_s.append(time.perf_counter() - started_s)

    def run_until(self, end_s: float) -> None:
        while self.now_s < end_s:
            output = self.fleet.advance(self.now_s)
            if output.has_background_work:
                self.fleet.run_background(self.now_s)
            else:
                self.now_s = min(output.wake_at_s, end_s)

    def create_envelopes(self, shard: Shard, token: Token, lease_id: LeaseId) -> Envelopes:
        limits_w = self.fleet.simulations[shard.id].homes.leases.state.default_w.copy()
        limits_w[0, lease_id.sequence % 2 :: 2] += 2500
        duration_s = np.full(len(shard.cells), 12, np.float32)
        return Envelopes(0, shard.id, 1, token, lease_id, duration_s, *limits_w)

    def create_setpoints(self, shard: Shard, token: Token, lease_id: LeaseId) -> Setpoints:
        addressed = np.ones(len(shard.cells), np.uint8)
        change_w = np.full(shard.device_count, -200 - lease_id.sequence % 100, np.int32)
        return Setpoints(0, shard.id, 1, token, lease_id, 12.0, 3.5, addressed, change_w)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="ruvela")
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--intervals", type=int, default=5)
    parser.add_argument("--physics-step-s", type=float, default=0.5)
    parser.add_argument("--field", choices=FIELD_MODELS, default="ideal")
    parser.add_argument("--dispatches", type=int, default=1, help="in each interval")
    parser.add_argument("--lossy", action="store_true", help="3%% of homes offline, 2%% loss")
    parser.add_argument("--profile", action="store_true", help="list the costliest functions")
    options = parser.parse_args()

    source = open_grid(GridSpec(preset=options.preset, seed=options.seed, size_skew=1.0))
    index, store = compile_in_memory(
        source, Planning(), Timing(), choose_shard_count(source.layout, node_count=3)
    )
    home_count, device_count = source.layout.home_start[-1], source.layout.device_counts.sum()
    field, started_s = FieldSettings(options.field), time.perf_counter()
    workload = Workload(
        FleetSettings(
            boot_id=1,
            index=index,
            store=store,
            shards=index.shards,
            planning=Planning(),
            timing=field.extend_timing(Timing()),
            field=field,
            seed=options.seed,
            events=[FieldLink(at_s=0, loss=0.02, offline=0.03)] if options.lossy else [],
            physics_step_s=options.physics_step_s,
        ),
        options.dispatches,
    )
    print(f"start-up: {time.perf_counter() - started_s:.1f} s")
    workload.run_interval(1)

    profile = cProfile.Profile()
    if options.profile:
        profile.enable()
    started_s = time.process_time()
    for sequence in range(2, options.intervals + 2):
        workload.run_interval(sequence)
    profile.disable()
    simulated_s = options.intervals * INTERVAL_S
    acknowledgement_s = statistics.median(workload.acknowledgement_times_s[1:])
    print(f"CPU: {(time.process_time() - started_s) / simulated_s:.4f} cores")
    print(f"setpoints to acknowledgement: {acknowledgement_s / device_count * 1e9:.1f} ns/device")
    print(f"resident memory: {psutil.Process().memory_info().rss / 2**20:.0f} MiB")
    if options.profile:
        for entry in sorted(profile.getstats(), key=lambda entry: -entry.inlinetime)[:25]:
            name = getattr(entry.code, "co_qualname", entry.code)
            print(f"{entry.inlinetime / simulated_s / home_count * 1e9:7.1f} ns/home/s  {name}")


if __name__ == "__main__":
    main()
