"""Plays the events that act on virtual nodes, and posts derates. The fleet plays the others."""

from functools import partial

import msgspec

from cellvpp.audit.run_records import DerateDelay, NodeOutage
from cellvpp.protocol.requests import DerateFeeder, GetFeeder, Refusal, Response
from cellvpp.protocol.views import FeederView
from cellvpp.simulator.fault_state import ActiveFault, compute_fault_state
from cellvpp.simulator.field_events import (
    CutCells,
    DerateFeeders,
    compute_rating_factors,
    select_feeders,
)
from cellvpp.simulator.node_events import (
    KillNode,
    NodeEvent,
    PauseNode,
    select_nodes,
)
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.desk import send_hedged_request
from cellvpp.simulator.virtual.node import FSYNC_S


class FaultPlayer:
    """Derives each node's state from the set of active faults, so faults may overlap."""

    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        self._active: list[tuple[ActiveFault, float]] = []  # with the time of its start
        self._blocked_links: set[tuple[int, int]] = set()
        self._posting_since_s: dict[int, float] = {}  # by feeder
        self.derate_delays: list[DerateDelay] = []
        self.outages: list[NodeOutage] = []
        cluster.network.drop_rules.append(
            lambda packet: (packet.source, packet.destination) in self._blocked_links
        )

    def schedule_events(self) -> None:
        cluster, call_at = self._cluster, self._cluster.loop.call_at
        scenario, origin_s = cluster.scenario, cluster.origin_s
        for event in scenario.field_events:
            if isinstance(event, CutCells) and event.link == "feeder":
                call_at(origin_s + event.at_s, self.start_fault, event)
            elif isinstance(event, DerateFeeders):
                for feeder in select_feeders(
                    event, cluster.topology.layout, scenario.seed
                ).tolist():
                    for time_s in (event.at_s, event.end_s):
                        call_at(origin_s + time_s, self._post_rating, feeder)
        for node_event in scenario.node_events:
            call_at(origin_s + node_event.at_s, self.start_fault, node_event)

    def start_fault(self, event: NodeEvent | CutCells) -> None:
        """Start `event` now, whatever its `at_s`, and end it after its `duration_s`."""
        cluster, node_ids = self._cluster, []
        if not isinstance(event, CutCells):
            status, rng = cluster.get_status(), cluster.environment.rng
            node_ids = select_nodes(event.node, status, len(cluster.nodes), rng)
        entry = ActiveFault(event, node_ids), cluster.loop.now_s
        self._active.append(entry)
        cluster.environment.trace_fault(f"start of {event} on nodes {node_ids}")
        if isinstance(event, KillNode):
            for node_id in node_ids:
                cluster.kill_node(node_id, event.discard_unsynced)
                cluster.nodes[node_id].damage_disk(event.disk)
        self._apply_faults()
        if event.duration_s is not None:
            cluster.loop.call_later(event.duration_s, self._end_fault, entry)

    def end_faults(self) -> None:
        for entry in self._active.copy():
            self._end_fault(entry)

    def _end_fault(self, entry: tuple[ActiveFault, float]) -> None:
        if entry not in self._active:
            return
        self._active.remove(entry)
        self._apply_faults()
        fault, start_s = entry
        self._cluster.environment.trace_fault(f"end of {fault.event} on nodes {fault.nodes}")
        self.outages += fault.list_outages(start_s, self._cluster.loop.now_s)

    def _apply_faults(self) -> None:
        nodes, faults = self._cluster.nodes, [fault for fault, _ in self._active]
        self._blocked_links.clear()
        for node_id, node in enumerate(nodes):
            state = compute_fault_state(faults, node_id, len(nodes))
            kinds = {type(event) for event, node_ids in faults if node_id in node_ids}
            self._blocked_links |= {(node_id, peer) for peer in state.unreachable_nodes}
            self._cluster.feeder_links.set_cuts(state.feeder_cuts)
            node.fsync_s = max(state.fsync_s, FSYNC_S)
            node.disk.failures = state.disk_failures
            node.set_clock_rate(state.clock_rate)
            if KillNode not in kinds:
                node.start()
            if node.process and PauseNode in kinds:
                node.process.pause()
            elif node.process:
                node.process.resume()

    def _post_rating(self, feeder: int) -> None:
        """Post the feeder's present factor until it is confirmed, one request at a time."""
        if feeder not in self._posting_since_s:
            self._posting_since_s[feeder] = self._cluster.loop.now_s
            self._read_version(feeder)

    def _read_version(self, feeder: int) -> None:
        send_hedged_request(self._cluster, GetFeeder(feeder), partial(self._send_rating, feeder))

    def _send_rating(self, feeder: int, response: Response) -> None:
        if isinstance(response, Refusal):
            self._read_version(feeder)
            return
        version = msgspec.json.decode(response, type=FeederView).rating_version
        request = DerateFeeder(feeder, self._get_rating_factor(feeder), version)
        send_hedged_request(self._cluster, request, partial(self._confirm_rating, request))

    def _confirm_rating(self, request: DerateFeeder, response: Response) -> None:
        if isinstance(response, Refusal) or request.factor != self._get_rating_factor(request.id):
            self._read_version(request.id)
        else:
            posted_s = self._posting_since_s.pop(request.id)
            self.derate_delays.append(DerateDelay(request.id, posted_s, self._cluster.loop.now_s))

    def _get_rating_factor(self, feeder: int) -> float:
        cluster, scenario = self._cluster, self._cluster.scenario
        time_s = cluster.loop.now_s - cluster.origin_s + 1e-9  # rounding must not undo an event
        layout = cluster.topology.layout
        return float(compute_rating_factors(scenario.events, layout, scenario.seed, time_s)[feeder])
