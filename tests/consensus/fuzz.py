"""Seeded random faults. `python -m tests.consensus.fuzz FIRST_SEED STOP_SEED` runs a range."""

import contextlib
import sys
from unittest import mock

from cellvpp.consensus import checkpoints, progress, snapshots
from cellvpp.consensus.pauses import MAX_PAUSE_S
from cellvpp.errors import InputError
from cellvpp.runtime.wal import store as log_store
from cellvpp.simulator.virtual.disk import VirtualDisk
from checks.harness.consensus import start_cluster

SHAPES = [(3, 3), (5, 5), (5, 3), (6, 5)]  # nodes and replicas
FIRST_THREE_SITE_SEED = 100_000  # from here on, 9 nodes, all of which replicate the dispatcher
FIRST_MARKER_SEED = 200_000  # from here on, `SHAPES` again, with crashes that leave a log marker
FIRST_LONG_PAUSE_SEED = 300_000  # from here on, pauses can also exceed `MAX_PAUSE_S`
FAULT_COUNT = 30


@contextlib.contextmanager
def shrink_limits():
    """Make chunking, throttling, checkpoints and segment reuse happen within seconds."""
    with (
        mock.patch.multiple(checkpoints, RETAINED_ENTRY_COUNT=6, MIN_LOG_BYTES=2000),
        mock.patch.object(progress, "MAX_APPEND_BYTES", 200),
        mock.patch.object(snapshots, "CHUNK_BYTES", 300),
        mock.patch.object(log_store, "SEGMENT_BYTES", 1500),
    ):
        yield


class FaultInjector:
    """Any faults at all, except that at most a minority of disks is damaged and not repaired."""

    def __init__(self, cluster, replica_count, has_long_pauses=False):
        self.cluster = cluster
        self.has_long_pauses = has_long_pauses
        self.random = cluster.random
        self.damage_limit = replica_count // 2
        self.damaged_nodes = set()
        self.backups = {}

    def inject_fault(self):
        cluster = self.cluster
        if len(cluster.processes) == len(cluster.infos) and cluster.is_healthy():
            self.damaged_nodes.clear()
        node = self.random.randrange(len(cluster.infos))
        if node not in cluster.processes:
            self.start_node(node)
            return
        faults = [
            cluster.kill_node,
            self.restart_node,
            self.restart_node,
            self.restart_cluster,
            self.stop_gracefully,
            self.pause_node,
            cluster.isolate_node,
            self.cut_links,
            self.degrade_network,
            self.slow_disk,
            self.fill_disk,
            self.copy_disk,
            self.toggle_drain,
            *[self.repair_faults] * 4,
        ]
        if self.cluster.infos[0].site != self.cluster.infos[1].site:
            faults += [self.lose_site] * 3
        if cluster.has_markers:
            faults += [self.crash_node] * 10
        if self.has_long_pauses:
            faults += [self.suspend_nodes] * 4
        self.random.choice(faults)(node)

    def suspend_nodes(self, _):
        for node in self.cluster.processes:
            if self.random.random() < 0.5:
                self.cluster.pause_node(node, MAX_PAUSE_S + self.random.random())
        self.cluster.run_for(MAX_PAUSE_S)

    def crash_node(self, node):
        self.cluster.kill_node(node, self.random.random() < 0.5, loses_power=False)
        self.cluster.disks[node].failures = []
        self.random.choice([self.start_node, self.cluster.start_node])(node)

    def lose_site(self, node):
        cluster = self.cluster
        fail_node = self.random.choice([cluster.kill_node, cluster.isolate_node])
        for info in cluster.infos:
            if info.site == cluster.infos[node].site:
                fail_node(info.id)

    def start_node(self, node):
        disks = self.cluster.disks
        disks[node].failures = []
        if len(self.damaged_nodes | {node}) <= self.damage_limit and self.random.random() < 0.7:
            self.damaged_nodes.add(node)
            corrupt = disks[node].copy_durable_files()
            for data in filter(None, corrupt.durable_files.values()):
                data[self.random.randrange(len(data))] ^= 0xFF
            stale = self.backups.get(node, VirtualDisk()).copy_durable_files()
            disks[node] = self.random.choice([VirtualDisk(), stale, corrupt])
        self.cluster.start_node(node)

    def restart_node(self, node):
        self.cluster.kill_node(node, closes_connections=self.random.random() < 0.5)
        self.start_node(node)

    def restart_cluster(self, _):
        nodes = list(self.cluster.processes)
        for node in self.random.sample(nodes, len(nodes)):
            self.restart_node(node)

    def stop_gracefully(self, node):
        self.cluster.call_host(node, lambda host: host.begin_shutdown())
        self.cluster.run_for(self.random.uniform(0, 0.2))
        self.cluster.kill_node(node, closes_connections=True)

    def pause_node(self, node):
        self.cluster.pause_node(node, self.random.uniform(0.1, 2.0))

    def cut_links(self, _):
        nodes = range(len(self.cluster.infos))
        self.cluster.cut_links = {tuple(self.random.sample(nodes, 2)) for _ in nodes}

    def degrade_network(self, _):
        self.cluster.loss = self.random.choice([0, 0.05, 0.3])
        self.cluster.duplication = self.random.choice([0, 0.2])
        self.cluster.jitter_s = self.random.choice([0.01, 0.2, 2.0])

    def slow_disk(self, node):
        self.cluster.fsync_s[node] = self.random.choice([0.02, 0.25, 2.0])

    def fill_disk(self, node):
        self.cluster.disks[node].failures = ["full"]

    def copy_disk(self, node):
        self.backups[node] = self.cluster.disks[node].copy_durable_files()

    def toggle_drain(self, node):
        process = self.cluster.processes[node]
        with contextlib.suppress(InputError):
            self.cluster.set_drained(node, node, not process.host.peers.is_drained(node))

    def repair_faults(self, _=None):
        cluster = self.cluster
        cluster.loss = cluster.duplication = cluster.jitter_s = 0.0
        cluster.cut_links.clear()
        cluster.fsync_s.clear()
        for node in range(len(cluster.infos)):
            if node not in cluster.processes:
                self.start_node(node)
            elif cluster.disks[node].failures:
                self.restart_node(node)


def run_seed(seed):
    """Check safety under faults, and then that every group heals and commits."""
    node_count, replica_count = SHAPES[seed % len(SHAPES)]
    timing = {"replace_after_s": 1.5, "head_return_s": 0.5, "disk_timeout_s": 1.0}
    timing["seal_after_s"] = (0.05, 0.3, 2.0)[seed % 3]
    site_count = 1
    if FIRST_THREE_SITE_SEED <= seed < FIRST_MARKER_SEED:
        node_count, replica_count, site_count = 9, 3, 3
    with shrink_limits():
        cluster = start_cluster(seed, node_count, replica_count, site_count=site_count, **timing)
        cluster.has_markers = seed >= FIRST_MARKER_SEED
        cluster.start_load(0.07)
        injector = FaultInjector(cluster, replica_count, seed >= FIRST_LONG_PAUSE_SEED)
        for _ in range(FAULT_COUNT):
            injector.inject_fault()
            cluster.run_for(cluster.random.choice([0.002, 0.1, 0.5, 2.0]) * cluster.random.random())
        injector.repair_faults()
        cluster.run_for(2.0)
        counts = {history: len(history.commands) for history in cluster.histories.values()}

        def has_recovered():
            has_commits = all(len(history.commands) > count for history, count in counts.items())
            return has_commits and cluster.is_healthy()

        cluster.run_until(has_recovered, step_s=0.1)
    return cluster


if __name__ == "__main__":
    failure_count = 0
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        try:
            run_seed(seed)
        except Exception as error:
            failure_count += 1
            print(f"seed {seed}: {error!r}", flush=True)
    print(f"{failure_count} seeds failed")
    sys.exit(failure_count > 0)
