"""A virtual cluster in three sites, with the delays, retransmissions and timeouts of TCP."""

import dataclasses
import math
from collections.abc import Callable, Collection
from random import Random
from typing import Final
from unittest import mock

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.control.cluster.placement import place_groups
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import GridSource
from cellvpp.model.compiler import compile_model
from cellvpp.model.index import GatewayRange, ModelIndex
from cellvpp.model.sharding import split_into_shards
from cellvpp.model.store import MemoryStore
from cellvpp.protocol.messages import is_bulk
from cellvpp.protocol.requests import Request, Response
from cellvpp.protocol.timing import Timing
from cellvpp.runtime.transport.transport import MAX_KEEPALIVE_GAP_S, is_bulk_frame
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual import cluster as virtual
from cellvpp.simulator.virtual.network import GATEWAY, Packet

SITE_COUNT: Final = 3
ROUND_TRIP_S: Final = 0.06
LOSS_FRACTION: Final = 0.01
RETRANSMISSION_TIMEOUT_S: Final = 0.2 + ROUND_TRIP_S
RECONNECTION_S: Final = (4 * ROUND_TRIP_S, 0.6 + 4 * ROUND_TRIP_S)  # redial, TLS and handshake
TIMING: Final = ConsensusTiming(missed_heartbeat_limit=20)  # as `init` writes it

Endpoint = tuple[str, int]  # "node", "gateway" or "desk", and an id
DESK: Final = ("desk", 0)


def _compile_with_shard_gateways(
    source: GridSource, planning: Planning, timing: Timing, shard_count: int, _: int
) -> tuple[ModelIndex, MemoryStore]:
    store, shards = MemoryStore(), split_into_shards(source.layout, shard_count)
    gateways = [GatewayRange(shard.id, shard.cells[0], len(shard.cells)) for shard in shards]
    index = compile_model(source, planning, timing, shard_count, gateways, store, is_simulated=True)
    return index, store


class SiteCluster(virtual.VirtualCluster):
    """Has one gateway per shard, and by default one shard per node. The desk is in site 0."""

    def __init__(self, scenario: Scenario, node_count: int, shard_count: int | None = None) -> None:
        shard_count = shard_count or node_count
        with mock.patch.object(virtual, "compile_in_memory", _compile_with_shard_gateways):
            settings = virtual._create_settings(scenario, TIMING, shard_count, shard_count)
        shards = settings.topology.shards
        sites = ["site-0", *(f"site-{shard.id % SITE_COUNT}" for shard in shards for _ in range(2))]
        placement = place_groups(shards, settings.nodes, scenario.cluster.replicas, False, sites)
        settings = dataclasses.replace(settings, placement=placement, head_sites=sites)
        with mock.patch.object(virtual, "_create_settings", return_value=settings):
            super().__init__(scenario)
        self.endpoints = [DESK]
        self.endpoints += [("node", node_id) for node_id in range(node_count)]
        self.endpoints += [("gateway", gateway_id) for gateway_id in range(shard_count)]
        self._random = Random(scenario.seed)
        self._cut_until_s: dict[tuple[Endpoint, Endpoint], float] = {}
        # By connection and lane, the send and arrival times of the newest segment.
        self._segments: dict[tuple[Endpoint, Endpoint, bool], tuple[float, float]] = {}
        self.network.drop_rules.append(self._intercept_packet)

    def get_site(self, endpoint: Endpoint) -> int:
        kind, index = endpoint
        return index * SITE_COUNT // len(self.nodes) if kind == "node" else index % SITE_COUNT

    def list_site(self, site: int) -> list[Endpoint]:
        return [endpoint for endpoint in self.endpoints if self.get_site(endpoint) == site]

    def cut_links(
        self, side: Collection[Endpoint], other_side: Collection[Endpoint], duration_s: float
    ) -> None:
        for first in side:
            for second in other_side:
                outage_s = duration_s + self._random.uniform(*RECONNECTION_S)
                end_s = self.loop.now_s + outage_s
                self._cut_until_s[first, second] = self._cut_until_s[second, first] = end_s
                if (ids := dict([first, second])).keys() == {"node", "gateway"}:
                    timeout_s = MAX_KEEPALIVE_GAP_S + TIMING.stall_allowance_s
                    timeout_s += self._random.uniform(-0.4, 0.2)  # the phase of the keepalives
                    self.loop.call_later(timeout_s, self._report_gateway, ids, False)
                    self.loop.call_later(outage_s, self._report_gateway, ids, True)

    def submit_request(
        self, node_id: int, request: Request, respond: Callable[[Response], None]
    ) -> None:
        def respond_unless_cut(response: Response) -> None:
            if not self._is_cut(DESK, ("node", node_id)):
                respond(response)

        if not self._is_cut(DESK, ("node", node_id)):
            super().submit_request(node_id, request, respond_unless_cut)

    def _close_connections(self, node_id: int) -> None:
        """The end of a connection arrives after its last message."""
        for peer in self.list_running_processes():
            lane = ("node", node_id), ("node", peer.machine.settings.node_id), False
            _, arrival_s = self._segments.get(lane, (-math.inf, -math.inf))
            closed_s = max(arrival_s, self.loop.now_s + ROUND_TRIP_S / 2)
            self.loop.call_at(closed_s, peer.run_step, peer.machine.report_disconnect, node_id)

    def _report_gateway(self, ids: dict[str, int], is_connected: bool) -> None:
        if process := self.nodes[ids["node"]].process:
            report = process.machine.report_gateway_connection
            process.run_step(report, ids["gateway"], is_connected)

    def _is_cut(self, source: Endpoint, destination: Endpoint) -> bool:
        return self.loop.now_s < self._cut_until_s.get((source, destination), -math.inf)

    def _intercept_packet(self, packet: Packet) -> bool:
        """Drop a packet on a cut link, and deliver those between sites late and in order."""
        message, now_s = packet.message, self.loop.now_s
        source, destination = (
            ("gateway", message.gateway) if address == GATEWAY else ("node", address)
            for address in (packet.source, packet.destination)
        )
        if self._is_cut(source, destination):
            return True
        if self.get_site(source) == self.get_site(destination):
            return False
        is_frame = source[0] != destination[0]
        lane = source, destination, is_bulk_frame(message) if is_frame else is_bulk(message)
        sent_s, arrival_s = self._segments.get(lane, (-math.inf, -math.inf))
        if sent_s < now_s:
            delay_s, timeout_s = ROUND_TRIP_S / 2, RETRANSMISSION_TIMEOUT_S
            while self._random.random() < LOSS_FRACTION:
                delay_s, timeout_s = delay_s + timeout_s, 2 * timeout_s
            arrival_s = max(arrival_s, now_s + delay_s)
            self._segments[lane] = now_s, arrival_s
        self.loop.call_at(arrival_s, self.network.deliver_packet, packet)
        return True
