"""Measure the CPU time of many resources in virtual time: python -m benchmarks.resource_cost

Every resource posts a target at the same instant, every 4 s. The *burst* lasts until all have their
reports, and the *rest* is the remainder of the interval. The times leave out the transport and the
disk. Equal digests show that two checkouts gave the same reports.

`--uneven` gives three resources half of the feeders, and most of the others one feeder each.
"""

import argparse
import gc
import time
from collections import Counter

import msgspec
import numpy as np
import xxhash

from benchmarks.node_cost import HANDLERS
from benchmarks.resources import CAPACITY_FRACTION, INTERVAL_S, divide_feeders
from cellvpp.control.node import ControlNode
from cellvpp.protocol.requests import GetCapacity, SetResource
from cellvpp.protocol.resources import ResourceView
from cellvpp.protocol.views import Capacity, Report
from cellvpp.simulator.fleet.fleet import Fleet
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


def start_cluster(home_count, feeder_count, resource_count, arguments):
    """Return a cluster and each resource's target in MW."""
    scenario = {
        "seed": arguments.seed,
        "grid": {"homes": home_count, "feeders": feeder_count, "cells": home_count // 200},
        "field": {"model": arguments.field},
    }
    scenario = msgspec.convert(scenario, Scenario)
    cluster = VirtualCluster(scenario, shard_count=min(arguments.shards, feeder_count))
    cluster.wait_until_ready()
    feeder_ids = sorted(cluster.topology.index.ids.feeders)
    parts = divide_feeders(feeder_ids, resource_count, arguments.uneven)
    targets_mw = {}
    for name, feeders in parts.items():
        cluster.send_request(SetResource(name, tuple(feeders), 0, name), ResourceView)
        capacity = cluster.send_request(GetCapacity(resource=name), Capacity)
        targets_mw[name] = -CAPACITY_FRACTION * capacity.down_mw
    cluster.start_scenario()
    return cluster, targets_mw


def run_burst(cluster, targets_mw, interval):
    responses = []
    for name, target_mw in targets_mw.items():
        request = cluster.create_target(target_mw * (1 + interval % 2 / 10))
        request = msgspec.structs.replace(request, resource=name)
        cluster.submit_request(0, request, responses.append)
    cluster.wait_until(lambda: len(responses) == len(targets_mw))
    reports = [msgspec.json.decode(each, type=Report) for each in responses]
    return sorted(reports, key=lambda report: report.resource)


def run_interval(cluster, targets_mw, interval, timer):
    end_s, timer.phase = cluster.loop.now_s + INTERVAL_S, "burst"
    reports = run_burst(cluster, targets_mw, interval)
    timer.phase = "rest"
    cluster.run_for(end_s - cluster.loop.now_s)
    return reports


class CpuTimer:
    """Wraps the entry points of `ControlNode` and `Fleet`."""

    def __init__(self):
        self.cpu_s, self.phase, self._is_running = Counter(), "", False
        for name in [*HANDLERS, "run_background", "advance"]:
            setattr(ControlNode, name, self._wrap_method("nodes", getattr(ControlNode, name)))
        for name in ["receive", "run_background", "advance"]:
            setattr(Fleet, name, self._wrap_method("fleet", getattr(Fleet, name)))

    def _wrap_method(self, part, method):
        def call_method(*arguments):
            if self._is_running:
                return method(*arguments)
            start_s, self._is_running = time.thread_time(), True
            result = method(*arguments)
            self.cpu_s[part, self.phase] += time.thread_time() - start_s
            self._is_running = False
            return result

        return call_method


def measure_intervals(cluster, targets_mw, interval_count, timer):
    timer.cpu_s.clear()
    return [
        report
        for interval in range(interval_count)
        for report in run_interval(cluster, targets_mw, interval, timer)
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=250_000)
    parser.add_argument("--feeders", type=int, default=75)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--resources", type=int, default=17)
    parser.add_argument("--uneven", action="store_true")
    parser.add_argument("--field", default="realistic")
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--intervals", type=int, default=6)
    arguments = parser.parse_args()
    timer, counts = CpuTimer(), (arguments.homes, arguments.feeders, arguments.resources)
    cluster, targets_mw = start_cluster(*counts, arguments)
    for interval in range(4):  # loads the kernels, and starts the meter feedback
        run_interval(cluster, targets_mw, interval, timer)
    gc.freeze()  # as a node does
    reports = measure_intervals(cluster, targets_mw, arguments.intervals, timer)
    for (part, phase), cpu_s in sorted(timer.cpu_s.items()):
        print(f"{part}, {phase}: {1000 * cpu_s / len(reports):.2f} ms for each target")
    powers_mw = np.array([(each.expected_mw, *each.expected_range_mw) for each in reports])
    print("reports", xxhash.xxh3_64_hexdigest(powers_mw.tobytes()))


if __name__ == "__main__":
    main()
