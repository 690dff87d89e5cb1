"""P2: the live envelopes fit the published headroom, and all their corners are safe in AC.

Only a new round of envelopes, headroom or network can break this, so those steps are checked.
"""

from typing import Any

import numpy as np

from cellvpp.audit.power_flow import PowerFlow
from cellvpp.audit.recent_state import read_response_terms
from cellvpp.audit.voltage import TOLERANCE_PU, VoltageChecker
from cellvpp.audit.worst_case.corners import Corners
from cellvpp.errors import SafetyError
from cellvpp.grid.substations import join_feeders
from cellvpp.model.bundle import load_grid
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.records import HeadroomRecord
from cellvpp.simulator.fleet.shard import derive_network_limits
from cellvpp.simulator.virtual.checkers.live_envelopes import LiveEnvelopes
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import GATEWAY, Packet


class HeadroomChecker:
    """Checks the feeders of one shard."""

    def __init__(self, cluster: VirtualCluster, live: LiveEnvelopes) -> None:
        self._live = live
        stored = load_grid(cluster.settings.store, live.shard.bundle_digest)
        self._grid = grid = join_feeders(stored)
        self._limits = derive_network_limits(grid, live.index.planning, live.index.timing)
        self._corners = Corners(grid, self._limits)
        self._first_homes = grid.lv.connection_start[stored.mv.connection_start[:-1]]
        self._key = live.index.version, grid.first_feeder
        # A feeder head may publish in a new version before the homes hear of it.
        earlier = filter(
            self._is_own, (record for _, record in cluster.environment.headroom_records)
        )
        self._published = max(earlier, key=lambda record: record.lease_id, default=None)
        self._safe_limits_w = np.full((2, grid.home_count), -1, np.int32)
        self._scopes = cluster.fleet.machine.simulations[live.shard.id].gateways.scopes
        # Like its limits, the terms of an envelope count from the time that it is sent.
        state = live.homes.audit.worst_case.capture_state()
        self._response_terms = state.response_terms if state else None
        cluster.environment.step_observers.append(self._observe_step)
        cluster.network.add_observer(Envelopes, self._observe_round)
        self._check_voltages()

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
            if self._response_terms is not None:
                self._response_terms[:, self._scopes[frame.gateway].homes] = read_response_terms(
                    frame
                )
            self._check_sums()
            self._check_voltages()

    def _check_sums(self) -> None:
        if not self._live.is_current:
            return
        live_w, default_w = (
            np.add.reduceat(limits_w, self._first_homes, axis=1, dtype=np.int64)
            for limits_w in (self._live.compute_limits_w(), self._live.homes.leases.state.default_w)
        )
        excess_w = live_w - (self._published.headroom_w if self._published else default_w)
        if excess_w.max() > 0:
            feeder = self._grid.ids.feeders[excess_w.max(axis=0).argmax()]
            raise SafetyError(
                f"P2: live envelopes exceed the headroom of feeder {feeder} by {excess_w.max()} W"
            )

    def _check_voltages(self) -> None:
        grid, limits_w = self._grid, self._live.compute_limits_w()
        if not self._live.is_current or (limits_w <= self._safe_limits_w).all():
            return
        feeders = range(grid.feeder_count)
        state = self._live.homes.audit.worst_case.capture_state()
        self._corners.set_state(state and state._replace(response_terms=self._response_terms))
        checker = VoltageChecker(grid, self._limits, self._corners.iterate_load_only_pu)
        for index, corner in enumerate(self._corners.iterate_injections(limits_w)):
            solution = self._corners.solve_corner(
                PowerFlow(self._corners.grid, TOLERANCE_PU), index, corner, feeders
            )
            if solution.has_diverged.any():
                raise SafetyError("P2: the worst case of the live envelopes does not converge")
            count, detail = checker.check_feeders(solution, feeders, corner.source_pu)
            if count:
                raise SafetyError(f"P2: in the worst case of the live envelopes, {detail}")
        self._safe_limits_w = limits_w
