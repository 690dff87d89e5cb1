"""Outages after the loss of a site and then of the dispatcher's head, for each defence by itself.

Run `python -m benchmarks.alternatives.second_failure`. See `journal/second-failure.md`.
"""

import itertools
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple
from unittest import mock

from cellvpp.control.cluster import placement
from checks.harness.consensus import Cluster, start_cluster

CLUSTER_SIZE = 12
SEED_COUNT = 2
WINDOW_S = 20.0  # the site stays down throughout
STEP_S = 0.1
DISABLED_S = 86_400.0


class Design(NamedTuple):
    max_dispatcher_replica_count: int = 3
    has_marker: bool = False
    replace_after_s: float = 60.0
    seal_after_s: float = DISABLED_S


class Fault(NamedTuple):
    delay_s: float  # after the loss of the site
    loses_power: bool
    downtime_s: float = 3.0


DESIGNS = {
    "none": Design(),
    "9 dispatcher replicas": Design(max_dispatcher_replica_count=9),
    "marker": Design(has_marker=True),
    "replace after 2 s": Design(replace_after_s=2.0),
    "seal": Design(seal_after_s=2.0),
    "seal, 9 dispatcher replicas": Design(max_dispatcher_replica_count=9, seal_after_s=2.0),
}
FAULTS = [
    *itertools.starmap(Fault, itertools.product((1.0, 4.0), (False, True))),
    Fault(10.0, True),
    Fault(10.0, True, WINDOW_S),
]


def restart_with_marker(cluster: Cluster, node: int, incarnation: int) -> None:
    """Keep the incarnation, as a valid marker would allow. This is the marker's best case."""
    with mock.patch.object(cluster.random, "getrandbits", return_value=incarnation):
        cluster.start_node(node)
    for process in cluster.processes.values():
        if peer := process.host.peers.by_node.get(node):
            peer.sequence = peer.received_version = 0


def measure_outages_s(design: Design, fault: Fault, seed: int) -> dict[int, float]:
    """Return the time without a head, by group."""
    placement.MAX_DISPATCHER_REPLICA_COUNT = design.max_dispatcher_replica_count  # type: ignore[misc]
    timing = {"replace_after_s": design.replace_after_s, "seal_after_s": design.seal_after_s}
    cluster = start_cluster(seed, CLUSTER_SIZE, 3, CLUSTER_SIZE, site_count=3, **timing)
    cluster.start_load(1.0)
    cluster.run_for(5.0)
    for node in range(seed % 3, CLUSTER_SIZE, 3):
        cluster.kill_node(node)
    cluster.run_for(fault.delay_s)
    cluster.run_until(cluster.list_servers)
    (node,) = cluster.list_servers()
    incarnation = cluster.get_host(node).peers.identity.incarnation
    cluster.kill_node(node, not fault.loses_power, fault.loses_power)
    if design.has_marker and not fault.loses_power:
        cluster.schedule_call(fault.downtime_s, restart_with_marker, cluster, node, incarnation)
    else:
        cluster.schedule_call(fault.downtime_s, cluster.start_node, node)
    step_counts: Counter[int] = Counter()
    for _ in range(round(WINDOW_S / STEP_S)):
        cluster.run_for(STEP_S)
        step_counts.update(group for group in cluster.placement if not cluster.list_servers(group))
    return {group: STEP_S * step_counts[group] for group in cluster.placement}


def describe_worst_run(design: Design, fault: Fault) -> str:
    runs = [measure_outages_s(design, fault, seed) for seed in range(SEED_COUNT)]
    dispatcher_s = max(outages_s.pop(0) for outages_s in runs)
    return f"{dispatcher_s:.1f}, {max(max(outages_s.values()) for outages_s in runs):.1f}"


if __name__ == "__main__":
    print("seconds without a head: dispatcher, worst shard", *FAULTS, sep="\n")
    with ProcessPoolExecutor(3) as pool:
        for name, design in DESIGNS.items():
            print(name, *pool.map(describe_worst_run, itertools.repeat(design), FAULTS), sep=" | ")
