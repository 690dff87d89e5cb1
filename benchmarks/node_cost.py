"""Measure the nodes' CPU time per home in virtual time: python -m benchmarks.node_cost

Three nodes replicate one uneven shard, which follows a regulation signal under a cloud. The time
leaves out the transport and the disk. Equal digests show that two checkouts sent the same frames.

`--real` selects three phases, standard curves and polled homes. Its start includes one poll
interval, so that every polled home has replaced its first lease before the measurement. With
`--block`, the plant follows a scheduled net export of 0 instead, which needs the polled homes.
"""

import argparse
import cProfile
import time

import msgspec
import numpy as np
import xxhash

from benchmarks.scorecard.real_condition_rows import POLLED_FIELD
from cellvpp.control.node import ControlNode
from cellvpp.control.warm_up import compile_kernels
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

START_S, DURATION_S, POLL_INTERVAL_S = 16, 48, 300
HANDLERS = ["receive_from_node", "receive_from_gateway", "submit", "confirm_durable"]


def start_cluster(home_count, arguments):
    """Return a cluster that has run until the start of the measurement."""
    field, phase_count, start_s = {"model": arguments.field}, arguments.phases, START_S
    if arguments.real:
        field = POLLED_FIELD | field | {"poll_interval_s": arguments.poll_interval_s}
        phase_count, start_s = 3, START_S + arguments.poll_interval_s
    start_s = arguments.start_s or start_s
    cloud = {"kind": "cloud_edge", "duration_s": 24, "ramp_s": 20, "irradiance": 0.2}
    block = {"blocks": [{"at_s": 8, "duration_s": 900, "net_export_mw": 0.0}]}
    scenario = {
        "seed": arguments.seed,
        "start_time": "12:00",
        "duration_s": start_s + DURATION_S,
        "grid": {"homes": home_count, "phases": phase_count, "size_skew": 1.0},
        "field": field,
        "desk": block if arguments.block else {"regulation_mw": home_count / 7500},
        "events": [cloud | {"at_s": start_s + 8, "solar_systems": home_count * 2 // 15}],
    }
    cluster = VirtualCluster(msgspec.convert(scenario, Scenario), shard_count=1)
    VirtualRun(cluster).cluster.run_for(start_s)
    return cluster


class NodeTimer:
    """Wraps the entry points of `ControlNode`."""

    def __init__(self, profile):
        self.cpu_s, self.digest, self._profile = 0.0, xxhash.xxh3_64(), profile
        self._is_running = False
        for name in [*HANDLERS, "run_background", "advance"]:
            setattr(ControlNode, name, self._wrap_method(getattr(ControlNode, name)))

    def _wrap_method(self, method):
        def call_method(*arguments):
            if self._is_running:  # `advance` delivers the node's own messages
                return method(*arguments)
            start_s, profile, self._is_running = time.thread_time(), self._profile, True
            result = profile.runcall(method, *arguments) if profile else method(*arguments)
            self.cpu_s += time.thread_time() - start_s
            self._is_running = False
            for _, frame in result.gateway_frames if result else ():
                for value in msgspec.structs.astuple(frame):
                    if isinstance(value, np.ndarray):
                        self.digest.update(value.tobytes())
            return result

        return call_method


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=250_000)
    parser.add_argument("--phases", type=int, default=1)
    parser.add_argument("--field", default="realistic")
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--real", action="store_true")
    parser.add_argument("--poll-interval-s", type=int, default=POLL_INTERVAL_S)
    parser.add_argument("--block", action="store_true")
    parser.add_argument("--start-s", type=int, help="the virtual time before the measurement")
    parser.add_argument("--profile", action="store_true")
    arguments = parser.parse_args()
    compile_kernels(3 if arguments.real else arguments.phases)  # those that only some rounds need
    start_cluster(1500, arguments).run_for(DURATION_S)  # loads the kernels
    cluster = start_cluster(arguments.homes, arguments)
    profile = cProfile.Profile() if arguments.profile else None
    timer = NodeTimer(profile)
    cluster.run_for(DURATION_S)
    if profile:
        profile.print_stats("tottime")
    cost_ns = 1e9 * timer.cpu_s / arguments.homes / DURATION_S
    print(
        f"{timer.cpu_s:.2f} CPU s, {cost_ns:.0f} ns per home and second", timer.digest.hexdigest()
    )


if __name__ == "__main__":
    main()
