"""Injects random faults into the nodes, the network and the desk until the time of repair.

Each run enables a random subset of the kinds, so that frequent faults cannot mask rare ones. Only
a fixed minority of the nodes ever loses a disk, which is what P3 assumes.
"""

from collections.abc import Callable
from itertools import chain
from typing import Any, Final

from msgspec.structs import replace

from cellvpp.consensus.messages import AppendAccepted, InstallChunk, VoteGranted, VoteRequest
from cellvpp.control.node import Output
from cellvpp.protocol.gateway_frames import Envelopes, Setpoints
from cellvpp.protocol.messages import Call, Grants, Outcome, Reply, Shares, Summary
from cellvpp.simulator import node_events as events
from cellvpp.simulator.targets import Target
from cellvpp.simulator.virtual.desk import VirtualDesk
from cellvpp.simulator.virtual.network import GATEWAY, LinkConditions, Packet
from cellvpp.simulator.virtual.run import VirtualRun
from cellvpp.simulator.virtual.seeds.scenarios import draw_duration_s

# A fault can start in the step that sends one of these, before the message leaves.
_TRIGGER_TYPES: Final = (
    (Envelopes, Grants),
    (Setpoints, Shares),
    (Outcome, Reply, Summary, Call),
    (AppendAccepted,),
    (VoteRequest, VoteGranted, InstallChunk),
)


class FaultInjector:
    def __init__(self, run: VirtualRun, repair_at_s: float) -> None:
        self._run = run
        self._cluster = cluster = run.cluster
        self._rng = rng = cluster.environment.rng
        self._counters = cluster.environment.counters
        self._end_s = cluster.origin_s + repair_at_s
        self._node_ids = range(len(cluster.nodes))
        self._unreliable_disks = rng.sample(self._node_ids, cluster.scenario.cluster.replicas // 2)
        self._trigger: Callable[[Output], bool] | None = None
        self._cut_links: list[tuple[int, int]] = []
        self.second_desk = VirtualDesk(cluster, "second-desk")
        cluster.environment.step_observers.append(self._check_trigger)
        cluster.network.drop_rules.append(self._is_cut)
        self._skew_clocks()
        self._schedule_faults()

    def _schedule_faults(self) -> None:
        rng, loop = self._rng, self._cluster.loop
        kinds = [
            *(self._fail_nodes, self._fail_nodes, self._arm_trigger, self._arm_trigger),
            *(self._lose_disk, self._impair_network, self._cut_link),
            *(self._silence_desk, self._post_concurrently, self._repeat_post),
        ]
        enabled = rng.sample(kinds, rng.randint(2, len(kinds)))
        mean_gap_s, time_s = rng.choice((1.0, 3.0, 6.0)), loop.now_s
        while (time_s := time_s + rng.expovariate(1 / mean_gap_s)) < self._end_s:
            loop.call_at(time_s, rng.choice(enabled))
        loop.call_at(self._end_s, self._repair_all)

    def _repair_all(self) -> None:
        self._trigger = None
        self._run.desk.is_silent = False
        self._cluster.network.conditions = LinkConditions()

    def _draw_duration_s(self) -> float:
        return draw_duration_s(self._rng, self._end_s - self._cluster.loop.now_s)

    def _start_event(self, event: events.NodeEvent) -> None:
        self._counters[event.kind.replace("_", " ")] += 1
        self._run.faults.start_fault(replace(event, duration_s=self._draw_duration_s()))

    def _draw_event(self, node: events.NodeSelector) -> events.NodeEvent:
        rng = self._rng
        choices: list[events.NodeEvent] = [
            events.KillNode(at_s=0, node=node, discard_unsynced=rng.random() < 0.7),
            events.PauseNode(at_s=0, node=node),
            events.PartitionNode(at_s=0, node=node, one_way=rng.random() < 0.5),
            events.SlowDisk(at_s=0, node=node, fsync_ms=rng.choice((30, 250, 2000))),
            events.FailDisk(at_s=0, node=node, failure=rng.choice(("full", "fsync"))),
        ]
        return rng.choices(choices, (3, 3, 2, 1, 1))[0]

    def _fail_nodes(self) -> None:
        selectors: list[events.NodeSelector] = [
            *("dispatcher_head", "feeder_head", "cell_head", "random", "all"),
            self._rng.sample(self._node_ids, 2),
        ]
        self._start_event(self._draw_event(self._rng.choices(selectors, (3, 3, 3, 3, 1, 2))[0]))

    def _arm_trigger(self) -> None:
        """Fail the next node that sends a message of a random type, or that starts a write."""
        types = self._rng.choice(_TRIGGER_TYPES)

        def sends_type(output: Output) -> bool:
            frames = (frame for _, frame in output.gateway_frames)
            return any(
                isinstance(sent, types) for sent in chain(frames, *output.node_messages.values())
            )

        is_on_write = self._rng.random() < 0.3
        self._trigger = (lambda output: bool(output.write_batch)) if is_on_write else sends_type

    def _check_trigger(self, address: int, output: Any) -> None:
        if self._trigger and address != GATEWAY and self._trigger(output):
            self._trigger, event = None, self._draw_event(address)
            if self._rng.random() < 0.5:
                self._counters["fault between a step and its output"] += 1
                self._start_event(event)
            else:
                self._cluster.loop.call_later(0, self._start_event, event)

    def _lose_disk(self) -> None:
        node_id = self._rng.choice(self._unreliable_disks)
        node = self._cluster.nodes[node_id]
        if self._rng.random() < 0.3:
            node.back_up_disk()
            return
        if self._rng.random() < 0.4:
            node.back_up_disk()
            node.backup_disk.flip_bits(self._rng, bit_count=3)
            self._counters["disk corrupt"] += 1
        disk: events.DiskState = "stale" if self._rng.randrange(3) else "empty"
        self._start_event(events.KillNode(at_s=0, node=node_id, disk=disk, discard_unsynced=True))

    def _impair_network(self) -> None:
        rng = self._rng
        self._cluster.network.conditions = LinkConditions(
            loss=rng.choice((0, 0.02, 0.3)),
            duplication=rng.choice((0, 0.3)),
            delay=rng.choice((0, 0.1, 0.5, 1)),
            max_delay_s=rng.choice((0.01, 0.3, 3.0, 15.0)),
        )

    def _cut_link(self) -> None:
        source, destination = self._rng.sample([GATEWAY, *self._node_ids], 2)
        self._counters["link cut in one direction"] += 1
        self._cut_links.append((source, destination))
        self._cluster.loop.call_later(
            self._draw_duration_s(), self._cut_links.remove, (source, destination)
        )

    def _is_cut(self, packet: Packet) -> bool:
        return (packet.source, packet.destination) in self._cut_links

    def _skew_clocks(self) -> None:
        """Put every node's clock at one end of the drift bound, for the whole run."""
        bound_ppm = 1e6 * self._cluster.scenario.timing.margins.clock_drift
        for node_id in self._node_ids:
            drift_ppm = self._rng.choice((-bound_ppm, bound_ppm))
            self._run.faults.start_fault(
                events.ClockSkew(at_s=0, node=node_id, drift_ppm=drift_ppm)
            )

    def _silence_desk(self) -> None:
        self._run.desk.is_silent = not self._run.desk.is_silent

    def _post_concurrently(self) -> None:
        """Post from a second client within a millisecond of the desk's next post."""
        cluster, rng = self._cluster, self._rng
        delay_s = (cluster.origin_s - cluster.loop.now_s) % cluster.scenario.desk.interval_s
        target_mw = rng.choice(cluster.scenario.desk.targets).export_change_mw
        self._counters["post from a second client"] += 1
        cluster.loop.call_later(
            delay_s + rng.uniform(-1e-3, 1e-3),
            self.second_desk.post_target,
            0,
            Target(0, target_mw),
        )

    def _repeat_post(self) -> None:
        if requests := self._run.desk.requests:
            self._counters["late retry of a post"] += 1
            self.second_desk.send_target(0, self._rng.choice(requests[-4:]))
