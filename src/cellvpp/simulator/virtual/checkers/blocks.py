"""P3 and P4 for blocks: polled homes get terms only of a logged block, and none outlasts it.

A term counts from the moment that it is sent, until the slowest clock has passed its end or that of
its lease. After a cancellation, no term that was or will be sent may pass `committed_until`.
"""

import math
from datetime import datetime
from typing import Final

import numpy as np

from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.errors import SafetyError
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Int32Array
from cellvpp.protocol.gateway_frames import BLOCK_FIELDS, Envelopes
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import ScheduleView
from cellvpp.simulator.targets import ScenarioBlock
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet

_ROUNDING_S: Final = 0.01


class BlockChecker:
    """For a scenario of at most one block. Add `check_answer` to the desk's schedule observers."""

    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster, self._counters = cluster, cluster.environment.counters
        self._is_committed = False  # a replica has applied a schedule with the block
        self._followed_until_s = -math.inf
        self._promised_end_s = math.inf
        cluster.environment.step_observers.append(self._record_commit)
        cluster.network.add_observer(Envelopes, self._check_frame)

    def check_answer(self, cancelled: ScenarioBlock | None, view: ScheduleView) -> None:
        if not self._is_committed:
            raise SafetyError(f"P3: schedule version {view.version} was answered before its commit")
        if cancelled and not view.blocks:
            self._counters["block cancelled"] += 1
            self._promised_end_s = self._convert_time_s(view.committed_until)
            self._check_end()

    def _record_commit(self, address: int, _output: object) -> None:
        state = self._cluster.get_replicated_state(address, DISPATCHER_GROUP)
        if isinstance(state, DispatcherState):
            self._is_committed |= any(schedule.blocks for schedule in state.schedules.values())

    def _check_frame(self, packet: Packet) -> None:
        frame: Envelopes = packet.message
        for names in BLOCK_FIELDS:
            start_ms, end_ms, export_w, import_w, _ = (getattr(frame, name) for name in names)
            if end_ms is None or not (has_terms := end_ms != UNKNOWN).any():
                continue
            self._counters["block terms sent"] += 1
            if not self._is_committed:
                raise SafetyError(f"P3: lease {frame.lease_id} has terms of no committed block")
            _check_limits(frame, has_terms, export_w, frame.export_limit_w)
            _check_limits(frame, has_terms, import_w, frame.import_limit_w)
            self._record_period(frame, start_ms[has_terms].min(), end_ms[has_terms].max())

    def _record_period(self, frame: Envelopes, start_ms: int, end_ms: int) -> None:
        cluster, token_s = self._cluster, frame.token.time_s
        (block,) = cluster.scenario.desk.blocks
        timing = cluster.fleet.machine.index.timing
        if not timing.polled or frame.polled_duration_s is None:
            raise SafetyError(f"P4: lease {frame.lease_id} has block terms, but no polled homes")
        lease_s = float(frame.polled_duration_s.max())
        if lease_s <= 0 or start_ms / 1000 >= lease_s:
            return
        if token_s + end_ms / 1000 > cluster.origin_s + block.end_s + _compute_drift_s(
            end_ms, timing
        ):
            raise SafetyError(f"P4: the terms of lease {frame.lease_id} end after their block")
        held_s = min(end_ms / 1000, lease_s) / (1 - timing.margins.clock_drift)
        end_s = token_s + held_s + timing.polled.clock_allowance_s + timing.polled.settle_s
        self._followed_until_s = max(self._followed_until_s, end_s)
        self._check_end()

    def _check_end(self) -> None:
        if (excess_s := self._followed_until_s - self._promised_end_s) > _ROUNDING_S:
            raise SafetyError(f"P4: block terms outlast committed_until by {excess_s:.3f} s")

    def _convert_time_s(self, time: datetime | None) -> float:
        now = self._cluster.read_wall_clock()
        return self._cluster.loop.now_s + ((time or now) - now).total_seconds()


def _compute_drift_s(end_ms: int, timing: Timing) -> float:
    """The time to a block's end passes through the clocks of two nodes."""
    return _ROUNDING_S + 2 * timing.margins.clock_drift * end_ms / 1000


def _check_limits(
    frame: Envelopes, has_terms: BoolArray, term_w: Int32Array | None, envelope_w: Int32Array
) -> None:
    """A term is a net limit, so zero is inside an export limit that forbids generation."""
    if term_w is not None:
        is_leased = has_terms & (envelope_w != UNKNOWN)
        if np.any((term_w > envelope_w.clip(0)) & is_leased):
            raise SafetyError(f"P1: a block term of lease {frame.lease_id} exceeds its envelope")
