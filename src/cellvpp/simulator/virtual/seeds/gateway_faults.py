"""Injects random faults into single gateways, one at a time, until the time of repair."""

import random

import numpy as np
from msgspec.structs import replace

from cellvpp.model.topology import GatewayRange
from cellvpp.protocol.gateway_frames import GatewayFrame, Telemetry
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import LATENCY_S, Packet
from cellvpp.simulator.virtual.seeds.scenarios import draw_duration_s


class GatewayFaultInjector:
    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        self._counters = cluster.environment.counters
        self._rng = random.Random(f"gateway faults {cluster.scenario.seed}")

    def schedule_faults(self, repair_at_s: float) -> None:
        cluster, rng, start_s = self._cluster, self._rng, 0.0
        while (start_s := start_s + rng.expovariate(1 / 30)) < repair_at_s:
            start_fault = rng.choice((self._cut_off, self._flap_link, self._corrupt_telemetry))
            gateway = rng.choice(cluster.topology.gateways)
            duration_s = draw_duration_s(rng, repair_at_s - start_s)
            cluster.loop.call_at(cluster.origin_s + start_s, start_fault, gateway, duration_s)
            start_s += duration_s

    def _cut_off(self, gateway: GatewayRange, duration_s: float) -> None:
        self._record_fault("gateway cut off", gateway, duration_s)
        for node_id in range(len(self._cluster.nodes)):
            self._disconnect_node(gateway, node_id, duration_s)

    def _flap_link(self, gateway: GatewayRange, duration_s: float) -> None:
        self._record_fault("gateway keeps reconnecting", gateway, duration_s)
        node_id, period_s = self._rng.randrange(len(self._cluster.nodes)), self._rng.uniform(0.2, 3)
        for index in range(int(duration_s / period_s)):
            self._cluster.loop.call_later(
                index * period_s, self._disconnect_node, gateway, node_id, 0.8 * period_s
            )

    def _corrupt_telemetry(self, gateway: GatewayRange, duration_s: float) -> None:
        self._record_fault("gateway sends invalid telemetry", gateway, duration_s)
        cluster = self._cluster

        def replace_telemetry(packet: Packet) -> bool:
            frame = packet.message
            if is_match := isinstance(frame, Telemetry) and _belongs_to(packet, gateway):
                frame = replace(frame, preferred_w=np.append(frame.preferred_w, np.int32(0)))
                corrupted = replace(packet, message=frame)
                cluster.loop.call_later(LATENCY_S, cluster.network.deliver_packet, corrupted)
            return is_match

        cluster.network.drop_rules.append(replace_telemetry)
        cluster.loop.call_later(duration_s, cluster.network.drop_rules.remove, replace_telemetry)

    def _disconnect_node(self, gateway: GatewayRange, node_id: int, duration_s: float) -> None:
        cluster = self._cluster

        def is_cut(packet: Packet) -> bool:
            return _belongs_to(packet, gateway) and node_id in (packet.source, packet.destination)

        def report_connection(is_connected: bool) -> None:
            if process := cluster.nodes[node_id].process:
                process.run_step(
                    process.machine.report_gateway_connection, gateway.id, is_connected
                )

        cluster.network.drop_rules.append(is_cut)
        report_connection(False)
        cluster.loop.call_later(duration_s, cluster.network.drop_rules.remove, is_cut)
        cluster.loop.call_later(duration_s, report_connection, True)

    def _record_fault(self, name: str, gateway: GatewayRange, duration_s: float) -> None:
        self._counters[name] += 1
        self._cluster.environment.trace_fault(f"{name}: {gateway} for {duration_s:.3f} s")


def _belongs_to(packet: Packet, gateway: GatewayRange) -> bool:
    frame = packet.message
    return isinstance(frame, GatewayFrame) and frame.gateway == gateway.id
