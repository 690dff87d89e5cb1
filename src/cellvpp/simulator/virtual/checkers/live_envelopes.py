"""Derives from the gateway's frames alone which envelopes a home could still act on.

An envelope counts from the moment that it is sent, whether or not it arrives, because the network
may deliver a copy at any time. It stops counting when the slowest clock has passed its expiry and
the devices have settled, or when the home reports that it has settled on a newer one.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import Float64Array, Int16Array
from cellvpp.model.topology import Shard
from cellvpp.protocol.gateway_frames import NO_LEASE, SETTLED, Envelopes, Telemetry
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet


class _SentRound(NamedTuple):
    lease_id: int  # packed
    homes: slice  # those of one gateway
    limits_w: Int16Array  # (2, homes)
    live_until_s: Float64Array  # (homes,) in true time


class LiveEnvelopes:
    """Tracks one shard."""

    def __init__(self, cluster: VirtualCluster, shard: Shard) -> None:
        self.shard = shard
        self.homes = cluster.fleet.machine.simulations[shard.cells[0]].homes
        self._loop = cluster.loop
        self._margins = cluster.scenario.timing.margins
        self._home_start = cluster.topology.layout.home_start - shard.homes[0]
        self._rounds: list[_SentRound] = []
        self._settled_ids = np.zeros(len(shard.homes), np.int64)
        cluster.network.add_observer(Envelopes, self._add_round)
        cluster.network.add_observer(Telemetry, self._record_settled)

    def compute_limits_w(self) -> Int16Array:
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
        if frame.first_cell in self.shard.cells:
            home_counts = np.diff(self._home_start[frame.first_cell :][: frame.cell_count + 1])
            duration_s = np.repeat(frame.duration_s.astype(np.float64), home_counts)
            end_s = frame.token.time_s + duration_s / (1 - self._margins.clock_drift)
            is_offered = (frame.export_limit_w != NO_LEASE) & (duration_s > 0)
            limits_w = np.stack((frame.export_limit_w, frame.import_limit_w)) * is_offered
            self._rounds.append(
                _SentRound(
                    frame.lease_id.pack(),
                    self._find_homes(frame),
                    limits_w,
                    end_s + self._margins.settle_s,
                )
            )

    def _record_settled(self, packet: Packet) -> None:
        frame: Telemetry = packet.message
        if frame.first_cell in self.shard.cells:
            settled_ids = frame.lease_id.pack() * (frame.status == SETTLED)
            known_ids = self._settled_ids[self._find_homes(frame)]
            np.maximum(known_ids, settled_ids, out=known_ids)

    def _find_homes(self, frame: Envelopes | Telemetry) -> slice:
        return slice(*self._home_start[[frame.first_cell, frame.first_cell + frame.cell_count]])
