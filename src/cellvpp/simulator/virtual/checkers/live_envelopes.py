"""Derives from the gateway's frames alone which envelopes a home could still act on.

An envelope counts from the moment that it is sent, whether or not it arrives, because the network
may deliver a copy at any time. It stops counting when the slowest clock has passed its expiry and
the devices have settled, or when the home reports that it has settled on a newer one.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import Float64Array, Int32Array, Selection
from cellvpp.model.topology import Shard
from cellvpp.protocol.gateway_frames import NO_LEASE, OFFLINE, Envelopes, Telemetry
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet


class _SentRound(NamedTuple):
    lease_id: int  # packed
    homes: Selection  # those of one gateway
    limits_w: Int32Array  # (2, homes)
    live_until_s: Float64Array  # (homes,) in true time


class LiveEnvelopes:
    """Tracks one shard."""

    def __init__(self, cluster: VirtualCluster, shard: Shard) -> None:
        self.shard = shard
        simulation = cluster.fleet.machine.simulations[shard.id]
        self.homes, self._scopes = simulation.homes, simulation.gateways.scopes
        self._loop = cluster.loop
        self._margins = cluster.scenario.timing.margins
        self._rounds: list[_SentRound] = []
        self._settled_ids = np.zeros(len(shard.homes), np.int64)
        cluster.network.add_observer(Envelopes, self._add_round)
        cluster.network.add_observer(Telemetry, self._record_settled)

    def compute_limits_w(self) -> Int32Array:
        """Return each home's maximum over its default and its live envelopes."""
        now_s = self._loop.now_s
        self._rounds = [sent for sent in self._rounds if sent.live_until_s.max() > now_s]
        limits_w = self.homes.leases.state.default_w.copy()
        for sent in self._rounds:
            is_live = (sent.live_until_s > now_s) & (self._settled_ids[sent.homes] <= sent.lease_id)
            limits_w[:, sent.homes] = np.maximum(limits_w[:, sent.homes], sent.limits_w * is_live)
        return limits_w

    def _add_round(self, packet: Packet) -> None:
        frame: Envelopes = packet.message
        if frame.shard == self.shard.id:
            scope = self._scopes[frame.gateway]
            duration_s = frame.duration_s.astype(np.float64).repeat(np.diff(scope.home_start))
            end_s = frame.token.time_s + duration_s / (1 - self._margins.clock_drift)
            is_offered = (frame.export_limit_w != NO_LEASE) & (duration_s > 0)
            limits_w = np.stack((frame.export_limit_w, frame.import_limit_w)) * is_offered
            self._rounds.append(
                _SentRound(
                    frame.lease_id.pack(),
                    scope.homes,
                    limits_w,
                    end_s + self._margins.settle_s,
                )
            )

    def _record_settled(self, packet: Packet) -> None:
        frame: Telemetry = packet.message
        if frame.shard == self.shard.id:
            homes = self._scopes[frame.gateway].homes
            settled_ids = frame.pack_settled_ids() * (frame.status != OFFLINE)
            self._settled_ids[homes] = np.maximum(self._settled_ids[homes], settled_ids)
