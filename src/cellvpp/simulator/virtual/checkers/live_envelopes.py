"""Derives from the gateway's frames alone which envelopes a home could still act on.

An envelope counts from the moment that it is sent, whether or not it arrives, because the network
may deliver a copy at any time. It stops counting when the slowest clock has passed its expiry and
the devices have settled, or when the home reports that it has settled on a newer one. A default
counts in the same way, but has no expiry.
"""

from collections.abc import Sequence
from typing import Literal, NamedTuple

import numpy as np

from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import (
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
    Selection,
)
from cellvpp.protocol.energisation import merge_envelopes
from cellvpp.protocol.gateway_frames import NO_LEASE, OFFLINE, Envelopes, Telemetry
from cellvpp.simulator.fleet.carry_over import Match
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet


class _SentRound(NamedTuple):
    lease_id: int  # packed
    homes: Selection  # those of one gateway
    limits_w: Int32Array  # (2, homes)
    live_until_s: Float64Array  # (homes,) in true time
    kind: Literal["lease", "default", "previous_default"] = "lease"
    absorbed_var_per_kw: Int32Array | None = None  # (homes,) None for a default


class LiveEnvelopes:
    """Tracks one shard in one model version."""

    def __init__(
        self, cluster: VirtualCluster, shard: Shard, predecessors: Sequence["LiveEnvelopes"] = ()
    ) -> None:
        self.shard, self._fleet = shard, cluster.fleet.machine
        self.index, self.has_predecessors = self._fleet.index, bool(predecessors)
        simulation = cluster.fleet.machine.simulations[shard.id]
        self.homes, self._scopes = simulation.homes, simulation.gateways.scopes
        self._loop = cluster.loop
        self._timing = self.index.timing
        self._rounds: list[_SentRound] = []
        self._settled_ids = np.zeros(len(shard.homes), np.int64)
        self._default_ids = np.zeros(len(shard.homes), np.int64)
        self._newest_defaults_w = self.homes.leases.state.default_w.copy()  # as sent
        for predecessor in predecessors:
            self._inherit_rounds(predecessor)
        cluster.network.add_observer(Envelopes, self._add_round)
        cluster.network.add_observer(Telemetry, self._record_settled)

    @property
    def is_current(self) -> bool:
        return self._fleet.index is self.index

    def covers(self, frame: Envelopes | Telemetry) -> bool:
        return (frame.shard, frame.model_version) == (self.shard.id, self.index.version)

    def compute_limits_w(self) -> Int32Array:
        """Return each home's maximum over its default and its live envelopes."""
        self._rounds = [sent for sent in self._rounds if self._find_live(sent).any()]
        limits_w = self.homes.leases.state.default_w.copy()
        has_settled_default = self._find_settled_defaults()
        for sent in self._rounds:
            is_live = self._find_live(sent)
            if sent.kind == "previous_default":
                is_live &= ~has_settled_default[sent.homes]
            live_w = np.where(is_live, sent.limits_w, NO_LEASE)
            limits_w[:, sent.homes] = np.maximum(limits_w[:, sent.homes], live_w)
        return limits_w

    def compute_absorbed_var_per_kw(self) -> Int32Array:
        """Return each home's ratio in the last live lease that it was sent, or 0 without one."""
        ratios = np.zeros(len(self._settled_ids), np.int32)
        for sent in self._rounds:
            if sent.absorbed_var_per_kw is not None:
                is_live = self._find_live(sent)
                ratios[sent.homes] = np.where(is_live, sent.absorbed_var_per_kw, ratios[sent.homes])
        return ratios

    def _find_settled_defaults(self) -> BoolArray:
        """Mark the homes whose settled lease carried a default.

        They can follow only that default or a later one, and each of those counts by itself.
        """
        is_settled = np.zeros(len(self._settled_ids), np.bool_)
        for sent in self._rounds:
            if sent.kind == "default":
                is_settled_round = self._settled_ids[sent.homes] == sent.lease_id
                is_settled[sent.homes] |= is_settled_round & self._find_live(sent)
        return is_settled

    def _inherit_rounds(self, old: "LiveEnvelopes") -> None:
        """The rounds of another shard are older than every round of this one."""
        match = Match.from_ids(old.shard.homes, self.shard.homes)
        is_same_shard = old.shard.id == self.shard.id
        self._settled_ids[match.new] = old._settled_ids[match.old] * is_same_shard
        for sent in old._rounds:
            limits_w = np.zeros((2, match.old_count), np.int32)
            end_s = np.full(match.old_count, -np.inf)
            limits_w[:, sent.homes] = sent.limits_w
            end_s[sent.homes] = np.where(old._find_live(sent), sent.live_until_s, -np.inf)
            lease_id, kind = (sent.lease_id, sent.kind) if is_same_shard else (0, "lease")
            ratios = None
            if sent.absorbed_var_per_kw is not None:
                ratios = np.zeros(match.old_count, np.int32)
                ratios[sent.homes] = sent.absorbed_var_per_kw
                ratios = ratios[match.old]
            limits_w, end_s = limits_w[:, match.old], end_s[match.old]
            self._rounds.append(_SentRound(lease_id, match.new, limits_w, end_s, kind, ratios))

    def _find_live(self, sent: _SentRound) -> BoolArray:
        is_unreleased = self._settled_ids[sent.homes] <= sent.lease_id
        return is_unreleased & (sent.live_until_s > self._loop.now_s)

    def _add_round(self, packet: Packet) -> None:
        frame = merge_envelopes(packet.message)
        if not self.covers(frame):
            return
        lease_id, homes = frame.lease_id.pack(), self._scopes[frame.gateway].homes
        end_s = self._compute_end_s(frame, frame.duration_s, self._timing.margins.settle_s)
        if (polled := self._timing.polled) and frame.polled_duration_s is not None:
            late_s = polled.settle_s + polled.clock_allowance_s
            polled_end_s = self._compute_end_s(frame, frame.polled_duration_s, late_s)
            end_s = np.where(self.homes.polled.is_polled[homes], polled_end_s, end_s)
        is_offered = frame.export_limit_w != NO_LEASE
        limits_w = np.stack((frame.export_limit_w, frame.import_limit_w))
        end_s[~is_offered] = -np.inf
        ratios = frame.absorbed_var_per_kw
        ratios = np.zeros(len(end_s), np.int32) if ratios is None else ratios.clip(min=0)
        self._rounds.append(_SentRound(lease_id, homes, limits_w, end_s, "lease", ratios))
        if frame.default_export_w is not None and frame.default_import_w is not None:
            defaults_w = np.stack((frame.default_export_w, frame.default_import_w))
            offered_homes = np.arange(len(self._settled_ids))[homes][is_offered]
            self._add_defaults(lease_id, offered_homes, defaults_w[:, is_offered])

    def _add_defaults(self, lease_id: int, homes: Int64Array, defaults_w: Int32Array) -> None:
        """A home stores a default at once, but may follow the previous one until it has settled.

        That is the one that it stores now, or the newest that was sent, which it may never get.
        """
        forever_s = np.full(len(homes), np.inf)
        self._rounds.append(_SentRound(lease_id, homes, defaults_w, forever_s, "default"))
        is_newest = self._default_ids[homes] < lease_id
        homes = homes[is_newest]
        stored_w = self.homes.leases.state.default_w
        previous_w = np.maximum(self._newest_defaults_w, stored_w)[:, homes]
        self._rounds.append(
            _SentRound(lease_id - 1, homes, previous_w, forever_s[is_newest], "previous_default")
        )
        self._default_ids[homes] = lease_id
        self._newest_defaults_w[:, homes] = defaults_w[:, is_newest]

    def _compute_end_s(
        self, frame: Envelopes, duration_s: Float32Array, late_s: float
    ) -> Float64Array:
        """Return, for each home of `frame`, the last time at which it may act on such a lease."""
        true_s = duration_s.astype(np.float64) / (1 - self._timing.margins.clock_drift)
        end_s = np.where(duration_s > 0, frame.token.time_s + true_s + late_s, -np.inf)
        return end_s.repeat(np.diff(self._scopes[frame.gateway].home_start))

    def _record_settled(self, packet: Packet) -> None:
        frame: Telemetry = packet.message
        if self.covers(frame):
            homes = self._scopes[frame.gateway].homes
            settled_ids = frame.pack_settled_ids() * (frame.status != OFFLINE)
            self._settled_ids[homes] = np.maximum(self._settled_ids[homes], settled_ids)
