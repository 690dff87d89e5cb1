"""P4: no setpoint outlives its target, and every answer to it is the same, true report."""

import math
from collections import defaultdict
from collections.abc import Hashable
from typing import Final

from cellvpp.audit.lost_dispatch import remove_metering
from cellvpp.audit.run_records import DeskRecord
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.errors import SafetyError
from cellvpp.leases.terms import Token
from cellvpp.model.index import load_index
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import (
    NO_ANSWER,
    Acknowledgement,
    Poll,
    Setpoints,
)
from cellvpp.protocol.requests import PostTarget, Request
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.views import Report
from cellvpp.simulator.virtual.checkers.claims import SentTerms, find_false_claims
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet

# A report predicts the rebound for its interval's end, and a head can overestimate it.
_SHIFT_FACTOR: Final = 1.5
_POWER_FRACTION: Final = 0.05


class ShortfallChecker:
    """Add `check_report` to the observers of each desk."""

    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        self._posted_at_s: dict[str, float] = {}  # when a node last took the request
        self._request_ids: dict[int, str] = {}  # by sequence
        self._included_ids: dict[int, str] = {}  # likewise; of the post in a scheduled target
        self._planned_s: dict[int, float] = {}  # likewise
        self.timings: dict[int, Timing] = {}  # likewise; of the model in which it was planned
        self._validities_s: dict[int, float] = defaultdict(float)  # likewise
        self._model_timings = {"": cluster.topology.index.timing}  # by digest
        self._sent_terms = SentTerms(cluster)
        self._reports: dict[str, Report] = {}
        self._confirmed_w: dict[int, list[tuple[Hashable, int]]] = defaultdict(list)  # by sequence
        self._requested_w: dict[int, list[tuple[Hashable, int]]] = defaultdict(list)
        self._zero_flags: dict[int, set[bool]] = defaultdict(set)  # of each sequence's frames
        self._peak_shift_w = self._peak_power_w = 0.0
        self._open_loop_s: dict[int, float] = {}  # by shard: when its last closed loop ended
        cluster.network.add_observer(Poll, self._record_poll)
        cluster.environment.request_observers.append(self._record_request)
        cluster.environment.step_observers.append(self._record_plan)
        cluster.network.add_observer(Setpoints, self._check_expiry)
        cluster.network.add_observer(Setpoints, self._record_setpoints)
        cluster.network.add_observer(Acknowledgement, self._record_confirmation)

    def check_report(self, post: DeskRecord) -> None:
        if post.report is None:
            return
        report = remove_metering(post.report)
        if self._reports.setdefault(report.request_id, report) != report:
            raise SafetyError(f"P4: request {report.request_id} has two different reports")
        validity_s = max(self._validities_s.values())
        planned_s = self._planned_s[report.sequence]
        is_closed_loop = any(planned_s < end_s + validity_s for end_s in self._open_loop_s.values())
        requested_w = None if is_closed_loop else self._requested_w[report.sequence]
        confirmed_w, polled_w = (
            self._confirmed_w[report.sequence],
            self._sent_terms.list_powers_w(planned_s),
        )
        if error := next(find_false_claims(report, confirmed_w, requested_w, polled_w), None):
            raise SafetyError(f"P4: report {report.sequence} has {error}")
        self._check_rebound(report)

    def _check_rebound(self, report: Report) -> None:
        """The true baseline relies on `is_zero_target`, and no frame shows `rebound_mw`."""
        is_zero = report.target_net_export_mw is None and report.target_mw == 0
        if (not is_zero) in self._zero_flags[report.sequence]:
            raise SafetyError(f"P4: target {report.sequence} has is_zero_target = {not is_zero}")
        simulations = self._cluster.fleet.machine.simulations.values()
        shifts_w = (each.homes.equipment.powers.undispatched_shift_w for each in simulations)
        self._peak_shift_w = max(self._peak_shift_w, sum(abs(each).sum() for each in shifts_w))
        power_w = 1e6 * (abs(report.accepted_mw) + abs(report.capped_mw or 0))
        self._peak_power_w = max(self._peak_power_w, power_w)
        bound_w = _SHIFT_FACTOR * self._peak_shift_w + _POWER_FRACTION * self._peak_power_w + 1
        if 1e6 * abs(report.rebound_mw or 0) > bound_w:
            raise SafetyError(
                f"P4: report {report.sequence} has rebound_mw = {report.rebound_mw}, "
                f"but the batteries allow {bound_w / 1e6:.5f} MW"
            )

    def _record_poll(self, packet: Packet) -> None:
        shard = packet.message.shard
        if packet.message.meter_period_s > 0:
            self._open_loop_s[shard] = math.inf
        elif packet.message.model_version and self._open_loop_s.get(shard) == math.inf:
            self._open_loop_s[shard] = self._cluster.loop.now_s

    def _record_request(self, request: Request) -> None:
        if isinstance(request, PostTarget):
            self._posted_at_s[request.request_id] = self._cluster.loop.now_s

    def _record_plan(self, address: int, _output: object) -> None:
        state = self._cluster.get_replicated_state(address, DISPATCHER_GROUP)
        if not isinstance(state, DispatcherState):
            return
        for plan in (each.open_plan for each in state.resources.values() if each.open_plan):
            self._record_timing(plan.sequence, state.model.active.digest)
            request_id = plan.request.request_id
            self._planned_s.setdefault(plan.sequence, self._cluster.loop.now_s)
            if (origin := plan.get_origin()).is_scheduled:
                self._posted_at_s[request_id] = self._planned_s[plan.sequence]
                if origin.posted:
                    self._included_ids[plan.sequence] = origin.posted.request_id
            if plan.sequence not in self._request_ids and request_id in self._request_ids.values():
                raise SafetyError(f"P4: request {request_id} was dispatched twice")
            if self._request_ids.setdefault(plan.sequence, request_id) != request_id:
                raise SafetyError(f"P4: sequence {plan.sequence} was given to two requests")

    def _record_timing(self, sequence: int, digest: str) -> None:
        """A plan that is open across an activation is reported with the new model's validity."""
        if digest not in self._model_timings:
            self._model_timings[digest] = load_index(self._cluster.settings.store, digest).timing
        timing = self._model_timings[digest]
        self.timings.setdefault(sequence, timing)
        self._validities_s[sequence] = max(self._validities_s[sequence], timing.target_validity_s)

    def _record_confirmation(self, packet: Packet) -> None:
        frame: Acknowledgement = packet.message
        total_w = int(frame.confirmed_w[frame.confirmed_w != NO_ANSWER].sum())
        self._confirmed_w[frame.lease_id.sequence].append(((frame.shard, frame.gateway), total_w))

    def _record_setpoints(self, packet: Packet) -> None:
        frame: Setpoints = packet.message
        total_w = int(frame.change_w.sum())
        self._zero_flags[frame.lease_id.sequence].add(frame.is_zero_target)
        self._requested_w[frame.lease_id.sequence].append(((frame.shard, frame.gateway), total_w))

    def _check_expiry(self, packet: Packet) -> None:
        frame: Setpoints = packet.message
        self._check_duration("setpoints", frame.lease_id.sequence, frame.token, frame.duration_s)

    def _compute_end_s(self, sequence: int, slowest_rate: float) -> float:
        """A scheduled target also expires with the post in it, which has its own validity."""
        included_id = self._included_ids.get(sequence)
        return min(
            self._posted_at_s[request_id] + self._validities_s[each] / slowest_rate
            for each, request_id in self._request_ids.items()
            if each == sequence or request_id == included_id
        )

    def _check_duration(self, name: str, sequence: int, token: Token, duration_s: float) -> None:
        slowest_rate = 1 - self.timings[sequence].margins.clock_drift
        end_s = self._compute_end_s(sequence, slowest_rate)
        excess_s = token.time_s + duration_s / slowest_rate - end_s
        if duration_s > 0 and excess_s > 0:
            raise SafetyError(f"P4: {name} outlive target {sequence} by {excess_s:.6f} s")
