"""Real hosts, log stores and cluster operations on a simulated network, clock and disk.

Safety is checked in every callback: one command per index, one server per term, and every new
server holds all that was committed in earlier terms.
"""

import heapq
import itertools
from collections import Counter, defaultdict
from functools import partial
from io import BytesIO
from pathlib import Path
from random import Random
from types import SimpleNamespace

import msgspec

from cellvpp.consensus.host import ReplicaHost
from cellvpp.consensus.messages import ConsensusMessage, is_bulk
from cellvpp.consensus.storage import DrainFlags
from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.control.cluster.operations import ClusterOperations
from cellvpp.control.cluster.placement import place_groups
from cellvpp.control.cluster.recovery import force_recovery
from cellvpp.control.host.settings import NodeInfo, NodeSettings
from cellvpp.model.topology import Shard
from cellvpp.protocol.timing import Timing
from cellvpp.runtime.wal.marker import LogMarker
from cellvpp.runtime.wal.store import LogStore
from cellvpp.simulator.virtual.disk import VirtualDisk

DECODER = msgspec.msgpack.Decoder(list[ConsensusMessage])


class ViolationError(Exception):
    """A safety property does not hold."""


def create_shards(device_counts):
    empty = range(0)
    return [Shard(index, empty, empty, empty, count) for index, count in enumerate(device_counts)]


def create_node_info(node, site_count=1):
    return NodeInfo(node, f"site{node % site_count}", f"host{node}", "")


class History:
    """What the replicas of one group have applied and served."""

    def __init__(self):
        self.commands = []
        self.commit_terms = []
        self.served_terms = []


class Machine:
    """A list of commands."""

    def __init__(self, cluster, group):
        self.cluster = cluster
        self.history = cluster.histories[group]
        self.commands = []
        self.term = None
        self.restore_count = 0

    def require_property(self, holds, description):
        if not holds and self.cluster.checks_safety:
            raise ViolationError(description)

    def apply(self, index, data):
        history = self.history
        if len(self.commands) >= len(history.commands):
            history.commands.append((index, data))
            history.commit_terms.append(self.term or 0)
        expected = history.commands[len(self.commands)]
        self.require_property(expected == (index, data), f"two commands at index {index}")
        self.commands.append((index, data))

    def create_snapshot(self):
        return [msgspec.msgpack.encode(self.commands), b"", bytes(self.cluster.padding_bytes)]

    def restore_snapshot(self, parts):
        self.commands = msgspec.msgpack.decode(parts[0], type=list[tuple[int, bytes]])
        self.restore_count += 1
        is_prefix = self.commands == self.history.commands[: len(self.commands)]
        self.require_property(is_prefix and parts == self.create_snapshot(), "wrong snapshot")

    def start_leading(self, term):
        history = self.history
        self.require_property(self.term is None, "start_leading was called twice")
        self.require_property(term not in history.served_terms, f"term {term} was served twice")
        missing_terms = history.commit_terms[len(self.commands) :]
        self.require_property(all(each > term for each in missing_terms), "a commit was lost")
        held_terms = history.commit_terms[: len(self.commands)]
        self.require_property(all(each < term for each in held_terms), "the term has decreased")
        history.served_terms.append(term)
        self.term = term

    def stop_leading(self):
        self.require_property(self.term is not None, "stop_leading without start_leading")
        self.term = None


class Process:
    """One incarnation of a node."""

    def __init__(self, cluster, node):
        self.node = node
        marker = LogMarker(cluster.shared_memory[node]) if cluster.has_markers else None
        self.store = LogStore(Path("log"), cluster.disks[node], marker)
        self.paused_until_s = 0.0
        self.wake_at_s = None
        incarnation = cluster.random.getrandbits(63)
        recovered = self.store.recover()
        if marker:
            recovered.incarnation = marker.choose_incarnation(incarnation)
        self.host = ReplicaHost(
            node,
            incarnation,
            cluster.placement,
            recovered,
            lambda group: Machine(cluster, group),
            Random(incarnation),
            cluster.timing,
            cluster.now_s,
            Timing().lease_expiry_s,
        )
        topology = SimpleNamespace(shards=cluster.shards)
        settings = NodeSettings(
            node, incarnation, 0, cluster.infos, cluster.placement, topology, None,
            consensus_timing=cluster.timing,
        )  # fmt: skip
        self.operations = ClusterOperations(settings, self.host)
        self.force_recovery = partial(force_recovery, self.host, now=settings.read_wall_clock())


class Cluster:
    def __init__(
        self, seed=0, node_count=3, replica_count=3, shard_count=1, site_count=1, **timing
    ):
        self.random = Random(seed)
        self.timing = ConsensusTiming(**timing)
        self.shards = create_shards([100] * shard_count)
        self.infos = [create_node_info(node, site_count) for node in range(node_count)]
        self.placement = place_groups(self.shards, self.infos, replica_count)
        self.histories = defaultdict(History)
        self.disks = defaultdict(VirtualDisk)
        self.shared_memory = defaultdict(BytesIO)
        self.has_markers = False  # for the processes that start from now on
        self.processes = {}
        self.now_s = 0.0
        self.delay_s = 0.0002
        self.jitter_s = self.loss = self.duplication = 0.0
        self.cut_links = set()
        self.fsync_s = defaultdict(lambda: 0.0004)
        self.padding_bytes = 0
        self.checks_safety = True
        self.message_counts = Counter()
        self._events = []
        self._drains = DrainFlags()  # stands for the dispatcher's log
        self._counter = itertools.count()
        for node in range(node_count):
            self.schedule_call(self.random.uniform(0, 0.05), self.start_node, node)

    def schedule_call(self, delay_s, callback, *arguments):
        event = self.now_s + delay_s, next(self._counter), callback, arguments
        heapq.heappush(self._events, event)

    def run_for(self, duration_s):
        end_s = self.now_s + duration_s
        while self._events and self._events[0][0] <= end_s:
            self.now_s, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        self.now_s = end_s

    def run_until(self, predicate, timeout_s=30.0, step_s=0.01):
        """Return the time that passed before `predicate` held."""
        start_s = self.now_s
        while not predicate():
            if self.now_s - start_s > timeout_s:
                raise TimeoutError(f"{predicate.__name__} is false after {timeout_s} s")
            self.run_for(step_s)
        return self.now_s - start_s

    def start_node(self, node):
        self.processes[node] = Process(self, node)
        self._step_process(self.processes[node])

    def set_drained(self, deciding_node, node, is_drained):
        """Decide and announce a drain, as the dispatcher's head would on `deciding_node`."""
        process = self.processes[deciding_node]
        process.host.peers.merge_drains(self._drains)
        self.announce_drains(deciding_node, process.operations.plan_drains(node, is_drained))

    def announce_drains(self, node, drained_nodes):
        self._drains = DrainFlags(self._drains.version + 1, frozenset(drained_nodes))
        self.get_host(node).peers.merge_drains(self._drains)

    def add_node(self):
        self.infos.append(create_node_info(len(self.infos)))
        for process in self.processes.values():
            process.operations.register_node(self.infos[-1])
        self.start_node(self.infos[-1].id)

    def kill_node(self, node, closes_connections=False, loses_power=True):
        self.processes.pop(node, None)  # it may have exited after a disk error
        if loses_power:
            self.shared_memory.pop(node, None)
            self.disks[node].lose_power(self.random)
        for other in self.processes if closes_connections else ():
            delay_s = self.delay_s * self.random.uniform(1, 2)
            self.call_host(other, lambda host: host.report_disconnect(node), delay_s)

    def restart_node(self, node, disk=None):
        self.kill_node(node)
        self.disks[node] = disk or self.disks[node]
        self.start_node(node)

    def pause_node(self, node, duration_s):
        self.processes[node].paused_until_s = self.now_s + duration_s

    def isolate_node(self, node):
        for other in range(len(self.infos)):
            self.cut_links |= {(node, other), (other, node)}

    def call_host(self, node, action, delay_s=0.0):
        self.schedule_call(delay_s, self._step_process, self.processes[node], action)

    def get_host(self, node):
        return self.processes[node].host

    def get_machine(self, node, group=0):
        return self.get_host(node).replicas[group].machine

    def list_servers(self, group=0):
        return [node for node in self.processes if self.get_host(node).get_leader(group) == node]

    def propose_command(self, group=0, size_bytes=0):
        def propose(host):
            if group in host.replicas and host.replicas[group].machine.term:
                host.propose(group, str(next(self._counter)).encode().ljust(size_bytes))

        for node in self.list_servers(group):
            self.call_host(node, propose)

    def commit_command(self, group=0, size_bytes=0):
        """Return the commit latency."""
        commands = self.histories[group].commands
        count = len(commands)
        self.propose_command(group, size_bytes)
        return self.run_until(lambda: len(commands) > count, 2.0, step_s=0.0001)

    def start_load(self, interval_s=0.1):
        for group in self.placement:
            self.propose_command(group)
        self.schedule_call(interval_s, self.start_load, interval_s)

    def count_elections(self):
        return sum(len(history.served_terms) for history in self.histories.values())

    def is_served(self):
        """Return whether every running node knows a running server of every group."""
        return bool(self.processes) and all(
            process.host.get_leader(group) in self.list_servers(group)
            for process in self.processes.values()
            for group in self.placement
        )

    def is_healthy(self):
        return self.is_served() and all(
            health.state == "healthy" and self.processes.keys() >= set(health.replicas)
            for process in self.processes.values()
            for health in process.host.describe_cluster().groups.values()
        )

    def _step_process(self, process, action=None):
        if self.processes.get(process.node) is not process:
            return
        if self.now_s < process.paused_until_s:
            delay_s = process.paused_until_s - self.now_s + 1e-9
            self.schedule_call(delay_s, self._step_process, process, action)
            return
        if action:
            action(process.host)
        process.operations.review_placement(self.now_s)
        ready = process.host.advance(self.now_s)
        for receiver, messages in ready.messages.items():
            self._send_messages(process.node, receiver, messages)
        if ready.write_batch:
            self.schedule_call(self.fsync_s[process.node], self._write_batch, process, ready)
        if ready.wake_at_s != process.wake_at_s:
            process.wake_at_s = ready.wake_at_s
            self.schedule_call(ready.wake_at_s - self.now_s + 1e-9, self._step_process, process)

    def _write_batch(self, process, ready):
        if self.processes.get(process.node) is not process:
            return
        batch = ready.write_batch
        try:
            process.store.write(batch)
        except OSError:
            self.kill_node(process.node, closes_connections=True, loses_power=False)
        else:
            self._step_process(process, lambda host: host.confirm_durable(batch.id, self.now_s))

    def _send_messages(self, sender, receiver, messages):
        self.message_counts.update(type(message).__name__ for message in messages)
        for is_delayed, batch in itertools.groupby(messages, is_bulk):
            if (sender, receiver) in self.cut_links or self.random.random() < self.loss:
                continue
            data = msgspec.msgpack.encode(list(batch))
            for _ in range(1 + (self.random.random() < self.duplication)):
                jitter_s = self.jitter_s * self.random.random() ** 4
                delay_s = self.delay_s + jitter_s + 0.002 * is_delayed
                self.schedule_call(delay_s, self._deliver_messages, sender, receiver, data)

    def _deliver_messages(self, sender, receiver, data):
        def receive(host):
            for message in DECODER.decode(data):
                host.receive(sender, message, self.now_s)

        if receiver in self.processes:
            self._step_process(self.processes[receiver], receive)


def start_cluster(*arguments, **options):
    cluster = Cluster(*arguments, **options)
    cluster.run_for(0.05)
    cluster.run_until(cluster.is_healthy)
    return cluster
