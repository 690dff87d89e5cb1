"""The replication core's CPU cost and failover time, and the log store's fsync time.

python -m benchmarks.replication
"""

import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

from benchmarks.timing.percentiles import print_percentiles
from cellvpp.consensus.host import ReplicaHost
from cellvpp.consensus.log import ORIGIN, Entry
from cellvpp.consensus.storage import EntriesRecord, TombstoneRecord, WriteBatch
from cellvpp.control.cluster.placement import adapt_placement, place_groups
from cellvpp.runtime.wal.store import LogStore
from checks.harness.consensus import create_node_info, create_shards, start_cluster


def measure_host_cpu_s(cluster, duration_s):
    """Return the time that all hosts together spend in `duration_s` of virtual time."""
    total_s = 0.0

    def add_timer(method):
        def call_method(*arguments):
            nonlocal total_s
            start_s = time.perf_counter()
            previous_s = total_s  # nested calls must not count twice
            result = method(*arguments)
            total_s = previous_s + time.perf_counter() - start_s
            return result

        return call_method

    names = ["receive", "propose", "confirm_durable", "advance"]
    methods = {name: add_timer(getattr(ReplicaHost, name)) for name in names}
    with mock.patch.multiple(ReplicaHost, **methods):
        cluster.run_for(duration_s)
    return total_s


def report_cpu(node_count, shard_count):
    cluster = start_cluster(0, node_count, shard_count=shard_count)
    cluster.run_for(1.0)
    idle_s = measure_host_cpu_s(cluster, 5.0)
    cluster.start_load(0.5)
    entry_s = (measure_host_cpu_s(cluster, 4.99) - idle_s) / (10 * len(cluster.placement))
    print(
        f"{node_count} nodes, {len(cluster.placement)} groups: idle {idle_s / 5 / node_count:.2%} "
        f"of a core per node; {entry_s * 1e6:.0f} us per entry over 3 replicas"
    )


def report_failover(replica_count, round_trip_s, closes_connections):
    times_s, extra_term_count = [], 0
    for seed in range(30):
        cluster = start_cluster(seed, 6, replica_count, shard_count=24)
        cluster.delay_s = round_trip_s / 2
        cluster.start_load(0.25)
        cluster.run_for(cluster.random.uniform(0.25, 0.5))
        cluster.kill_node(seed % 6, closes_connections)
        times_s.append(cluster.run_until(cluster.is_served, step_s=0.002))
        extra_term_count += sum(each.served_terms[-1] > 2 for each in cluster.histories.values())
    print(
        f"{'killed' if closes_connections else 'frozen'}, {replica_count} replicas, round trip "
        f"{round_trip_s * 1e3:g} ms: p50 {statistics.median(times_s) * 1e3:.0f} ms, "
        f"max {max(times_s) * 1e3:.0f} ms, {extra_term_count} repeated elections"
    )


def report_fsync(reuses_files):
    records = [EntriesRecord(0, 1, 0, 0, (Entry(1, bytes(15_000)),), 0)]
    if reuses_files:
        records.append(TombstoneRecord(0, 1, ORIGIN))
    times_s = []
    with tempfile.TemporaryDirectory() as directory:
        store = LogStore(Path(directory))
        for _ in range(1600):
            start_s = time.perf_counter()
            store.write(WriteBatch(0, records))
            times_s.append(time.perf_counter() - start_s)
    label = f"15 KB batch, {'reused' if reuses_files else 'new'} files"
    print_percentiles(label, [1000 * time_s for time_s in times_s[600:]])


def report_placement():
    nodes, shards = [create_node_info(node, 3) for node in range(100)], create_shards([1] * 500)
    for initial_count, count in [(100, 99), (100, 67), (99, 100), (50, 100)]:
        initial = place_groups(shards, nodes[:initial_count], 3)
        start_s = time.perf_counter()
        adapt_placement(initial, shards, nodes[:count])
        duration_ms = (time.perf_counter() - start_s) * 1e3
        print(f"target for 1001 groups, {initial_count} to {count} nodes: {duration_ms:.0f} ms")


if __name__ == "__main__":
    report_cpu(3, 48)
    report_cpu(100, 500)
    for closes_connections in (True, False):
        report_failover(3, 0.0004, closes_connections)
        report_failover(5, 0.02, closes_connections)
    for reuses_files in [False, True] * 3:
        report_fsync(reuses_files)
    report_placement()
