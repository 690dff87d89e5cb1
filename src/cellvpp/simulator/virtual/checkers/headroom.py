"""P2: the live envelopes fit the published headroom, and all their corners are safe in AC.

Only a new round of envelopes, headroom or network can break this, so those steps are checked.
"""

from typing import Any

import numpy as np

from cellvpp.audit.network.live_box import LeaseRound, LiveBoxChecker, create_closed_limits_w
from cellvpp.errors import SafetyError
from cellvpp.grid.substations import join_feeders
from cellvpp.model.bundle import load_grid
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.records import HeadroomRecord
from cellvpp.simulator.virtual.checkers.live_envelopes import LiveEnvelopes
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import GATEWAY, Packet


class HeadroomChecker:
    """Checks the feeders of one shard."""

    def __init__(self, cluster: VirtualCluster, live: LiveEnvelopes) -> None:
        self._live = live
        stored = load_grid(cluster.settings.store, live.shard.bundle_digest)
        self._grid = grid = join_feeders(stored)
        self._network = live.homes.audit.network
        self._live_box = LiveBoxChecker(self._network)
        self._first_homes = grid.lv.connection_start[stored.mv.connection_start[:-1]]
        self._key = live.index.version, grid.first_feeder
        # A feeder head may publish in a new version before the homes hear of it.
        earlier = filter(
            self._is_own, (record for _, record in cluster.environment.headroom_records)
        )
        self._published = max(earlier, key=lambda record: record.lease_id, default=None)
        self._previous_limits_w = create_closed_limits_w(grid.home_count)
        cluster.environment.step_observers.append(self._observe_step)
        cluster.network.add_observer(Envelopes, self._observe_round)

    def _is_own(self, record: HeadroomRecord) -> bool:
        return (record.model_version, record.first_feeder) == self._key

    def _observe_step(self, address: int, output: Any) -> None:
        for record in () if address == GATEWAY else output.records:
            is_newest = not self._published or record.lease_id >= self._published.lease_id
            if is_newest and self._is_own(record):
                self._published = record
                self._check_sums()

    def _observe_round(self, packet: Packet) -> None:
        frame: Envelopes = packet.message
        if self._live.covers(frame):
            self._check_sums()
            self._check_voltages(frame.token.time_s)

    def _check_sums(self) -> None:
        if not self._live.is_current:
            return
        live_w, default_w = (
            np.add.reduceat(limits_w.clip(min=0), self._first_homes, axis=1, dtype=np.int64)
            for limits_w in (self._live.compute_limits_w(), self._live.homes.leases.state.default_w)
        )
        excess_w = live_w - (self._published.headroom_w if self._published else default_w)
        if excess_w.max() > 0:
            feeder = self._grid.ids.feeders[excess_w.max(axis=0).argmax()]
            raise SafetyError(
                f"P2: live envelopes exceed the headroom of feeder {feeder} by {excess_w.max()} W"
            )

    def _check_voltages(self, polled_s: float) -> None:
        if not self._live.is_current or self._network.history.is_empty:
            return
        limits_w, previous_w = self._live.compute_limits_w(), self._previous_limits_w
        self._previous_limits_w = limits_w
        if (limits_w <= previous_w).all():
            return
        ratios = self._live.compute_absorbed_var_per_kw()
        lease_round = LeaseRound(limits_w, previous_w, polled_s, ratios)
        for failure in filter(None, self._live_box.check_round(lease_round)):
            raise SafetyError(f"P2: with the envelopes that were sent, {failure.detail}")
