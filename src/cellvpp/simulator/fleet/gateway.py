"""The gateway's side of the protocol for one shard."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.leases.terms import LeaseId, Token
from cellvpp.model.gateway_scope import GatewayScope
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import BoolArray, Int32Array
from cellvpp.protocol.gateway_frames import (
    ANY_VERSION,
    NO_ANSWER,
    Acknowledgement,
    ChangeNotice,
    Envelopes,
    FieldFrame,
    HeadFrame,
    MeterReading,
    Poll,
    Setpoints,
)
from cellvpp.simulator.fleet.arrivals import ATTEMPT_OFFSETS_S
from cellvpp.simulator.fleet.homes import SimulatedHomes
from cellvpp.simulator.fleet.link import Exchange, Link, select_answers
from cellvpp.simulator.fleet.meters import Meters
from cellvpp.simulator.fleet.scheduler import ScenarioScheduler
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.fleet.telemetry import TelemetryCollector

_ACKNOWLEDGEMENT_POINT: Final = 0.9  # of `report_cutoff_s`, when the gateway stops waiting
_MIN_METER_PERIOD_S: Final = 0.1
_POLLED_BATCH_S: Final = (
    4.0  # polls are rounded up to this, because each batch is a pass over the shard
)


@dataclass
class _Dispatch:
    node_id: int
    frame: Setpoints
    is_addressed: BoolArray  # (homes,)
    answerable_until_s: float  # the answer to a later delivery misses the final acknowledgement
    delivered_s: float = -math.inf
    confirmed_w: Int32Array | None = None  # (homes,) valid where a copy was delivered
    acknowledged_w: Int32Array | None = None  # as last sent
    is_finished: bool = False

    def is_replaced_by(self, frame: Setpoints) -> bool:
        """The dispatches of different resources address different cells, and run concurrently."""
        own = self.frame.addressed
        return bool((own & frame.addressed).any() or not own.any())

    def is_delivering(self, node_id: int, frame: Setpoints) -> bool:
        own_key = self.node_id, self.frame.lease_id, self.frame.revision
        return not self.is_finished and own_key == (node_id, frame.lease_id, frame.revision)


class ShardGateway:
    def __init__(
        self,
        settings: FleetSettings,
        shard: Shard,
        homes: SimulatedHomes,
        scheduler: ScenarioScheduler,
        send: Callable[[int, FieldFrame], None],
        scope: GatewayScope,
    ) -> None:
        self._scope = scope
        self._settings, self._homes, self._scheduler, self._send = settings, homes, scheduler, send
        self._home_start = homes.equipment.table.home_start
        generator = np.random.default_rng([settings.seed, shard.cells[0], 2])
        self.link = Link(scheduler, generator, settings.physics_step_s)
        self.telemetry = TelemetryCollector(homes, self.link, scope.homes)
        cell_start = settings.index.layout.cell_start[
            settings.index.get_positions(shard, "feeders")
        ]
        cell_start = np.append(cell_start - cell_start[0], np.int32(len(shard.cells)))
        cell_feeder_ids = np.asarray(shard.feeders).repeat(np.diff(cell_start))
        self._feeder_ids = np.unique(
            cell_feeder_ids[scope.cells]
        ).tolist()  # those of its own homes
        self._needs_feeder_series = False
        self.meters = Meters(
            homes.sensors.powers,
            homes.leases.state,
            self._home_start,
            homes.polled.is_direct,
            list(shard.feeders),
            cell_start,
        )
        homes.counters.observers.append(self.meters.record_energy)
        self._meter_period_s, self._has_meter_timer = 0.0, False
        self._head_node: int | None = None  # that sent the newest poll of a named version
        self._every_home = np.ones(len(shard.homes), np.bool_)
        self._polling_node: int | None = None
        # A repeat joins the exchange in progress, or each retry would slow a slow gateway further.
        self._polling_until_s, self._was_poll_repeated = -math.inf, False
        self._dispatches: list[_Dispatch] = []  # the last that each cell has had
        self._unmetered: dict[LeaseId, _Dispatch] = {}
        self._expiry_s = -math.inf  # of the earliest lease of the newest round
        self._collected_s = -math.inf  # when the newest poll of the homes ended
        self._answers: dict[
            LeaseId, _Dispatch
        ] = {}  # the last acknowledged, of each cell's highest id
        self.polled_envelopes: Envelopes | None = None  # what a polled home would fetch
        if len(homes.polled.indices):
            scheduler.call_at(scheduler.now_s, None, self._serve_polled_homes)

    def receive_frame(self, node_id: int, frame: HeadFrame) -> None:
        match frame:
            case Poll():
                self._receive_poll(node_id, frame)
            case Envelopes() if frame.token.boot_id == self._settings.boot_id:
                self._receive_envelopes(frame)
            case Setpoints():
                self._receive_setpoints(node_id, frame)

    def send_samples(self) -> None:
        """Run one physics step of the meters."""
        counts = self.meters.send_samples(self._scheduler.now_s)
        if self._head_node is not None and counts.any():
            self._send(self._head_node, ChangeNotice(*self._scope.header, counts))

    def _receive_envelopes(self, frame: Envelopes) -> None:
        end_s = frame.token.time_s + float(frame.duration_s[self._scope.cells].min())
        self.telemetry.observe_envelopes(frame, end_s)
        newest = self.polled_envelopes
        if frame.polled_duration_s is not None and not (
            newest and newest.lease_id > frame.lease_id
        ):
            self.polled_envelopes = replace(frame, duration_s=frame.polled_duration_s)

        def deliver(is_delivered: BoolArray) -> None:
            self._homes.deliver_envelopes(frame, is_delivered & self._homes.polled.is_direct)

        # A delivery that is merged with later ones must not let the previous lease lapse.
        is_urgent = self._scheduler.now_s + self.link.max_merged_delivery_s > self._expiry_s
        duration_s = float(frame.duration_s.min())  # a float32 sum has steps of 2 s after 194 days
        self._expiry_s = frame.token.time_s + duration_s - 2 * self.link.max_delay_s
        exchange = Exchange(deliver, lambda *_: None, self._every_home, 0.0, is_urgent)
        self.link.create_transfer(exchange).start()
        self._homes.schedule_worst_case_check(self.link.max_delivery_s)

    def _serve_polled_homes(self) -> None:
        """Let the homes that are due fetch their lease, and take their reports."""
        homes, impairments, now_s = self._homes, self.link.impairments, self._scheduler.now_s
        is_due = homes.polled.pop_due_homes(self.telemetry.is_own, now_s)
        is_served = is_due & ~impairments.is_offline if impairments else is_due
        # Devices have yet to follow what a home fetches, so its change is from the old baseline.
        self.meters.record_reports(is_served, is_served)
        if frame := self.polled_envelopes:
            homes.deliver_envelopes(frame, is_served)
            homes.schedule_worst_case_check(0.0)
        homes.polled.record_fetches(is_served, now_s)
        is_replaced = homes.polled.record_missed_polls(is_due, is_served)
        self.telemetry.record_reports(is_replaced, is_served)
        self.meters.record_reports(is_replaced & ~is_served, is_served)
        self._scheduler.call_at(now_s + _POLLED_BATCH_S, None, self._serve_polled_homes)

    def _receive_poll(self, node_id: int, frame: Poll) -> None:
        if frame.model_version != ANY_VERSION:
            self._head_node, self._meter_period_s = node_id, frame.meter_period_s
            self.telemetry.select_readings(frame)
            self._needs_feeder_series = frame.needs_feeder_series
            self.meters.has_kind_sums = bool(
                frame.meter_period_s or len(self._homes.polled.indices)
            )
            self._schedule_periodic_reading()
        age_s = self._scheduler.now_s - self._collected_s
        has_answers = self.link.max_delay_s and age_s < self._settings.timing.offer_validity_s
        if frame.is_urgent and has_answers:
            self._send_telemetry(node_id)
        if self._scheduler.now_s < self._polling_until_s and node_id == self._polling_node:
            self._was_poll_repeated = True
            return
        self._polling_node, self._polling_until_s = node_id, math.inf
        # A slow home that is reported offline makes the dispatcher compensate for its lapse.
        timeout_s = self._settings.timing.renewal_s / 4
        self.telemetry.start_poll(timeout_s, partial(self._finish_poll, node_id))

    def _finish_poll(self, node_id: int) -> None:
        # The head's last repeat can cross the answer.
        crossing_s = self._was_poll_repeated * self._settings.timing.retry_s / 2
        self._polling_until_s, self._was_poll_repeated = self._scheduler.now_s + crossing_s, False
        self._collected_s = self._scheduler.now_s
        self._send_telemetry(node_id)

    def _send_telemetry(self, node_id: int) -> None:
        token = Token(self._settings.boot_id, self._scheduler.now_s)
        frame = self.telemetry.create_telemetry(self._scope.header, token)
        list_points = partial(self.meters.list_change_points, token.time_s - self.link.max_delay_s)
        series = []
        if self._needs_feeder_series:
            feeder_ids = self.meters.list_series_ids(self._feeder_ids, token.time_s)
            series = [(each, list_points(each)) for each in feeder_ids]
        self._send(node_id, replace(frame, change_series=list_points(), feeder_series=series))

    def _receive_setpoints(self, node_id: int, frame: Setpoints) -> None:
        if any(each.is_delivering(node_id, frame) for each in self._dispatches):
            return
        self.telemetry.observe_setpoints(frame)
        self._homes.undispatched.record_target(frame, self._scheduler.now_s)
        if not frame.revision:
            self._scheduler.pause_tasks()
        is_addressed = self._every_home
        if not frame.addressed.all():
            is_addressed = np.repeat(frame.addressed != 0, np.diff(self._home_start))
        timeout_s = _ACKNOWLEDGEMENT_POINT * self._settings.timing.report_cutoff_s
        answerable_until_s = self._scheduler.now_s + (timeout_s + ATTEMPT_OFFSETS_S[-1]) / 2
        dispatch = _Dispatch(node_id, frame, is_addressed, answerable_until_s)
        kept = [each for each in self._dispatches if not each.is_replaced_by(frame)]
        self._dispatches = [*kept, dispatch]
        self._schedule_meter_reading(dispatch)
        exchange = Exchange(
            partial(self._deliver_setpoints, dispatch),
            partial(self._send_acknowledgement, dispatch),
            self.telemetry.is_awaited & is_addressed & self._homes.polled.is_direct,
            timeout_s,
            is_dispatch=True,
        )
        self.link.create_transfer(exchange).start()

    def _deliver_setpoints(self, dispatch: _Dispatch, is_delivered: BoolArray) -> None:
        if dispatch.frame.token.boot_id != self._settings.boot_id:
            return
        is_delivered = is_delivered & dispatch.is_addressed
        previous_s, dispatch.delivered_s = dispatch.delivered_s, self._scheduler.now_s
        if previous_s > dispatch.answerable_until_s:
            self._homes.deliver_unconfirmed_setpoints(dispatch.frame, is_delivered)
            return
        confirmed_w = self._homes.deliver_setpoints(dispatch.frame, is_delivered)
        if dispatch.confirmed_w is not None:
            confirmed_w = select_answers(is_delivered, confirmed_w, dispatch.confirmed_w)
        dispatch.confirmed_w = confirmed_w

    def _send_acknowledgement(
        self, dispatch: _Dispatch, has_answered: BoolArray, is_final: bool
    ) -> None:
        if dispatch.is_finished:
            return
        frame, confirmed_w, dispatch.is_finished = dispatch.frame, dispatch.confirmed_w, is_final
        if confirmed_w is None:
            confirmed_w = np.zeros(len(has_answered), np.int32)
        has_answered = (has_answered | self.telemetry.has_report) & dispatch.is_addressed
        previous = self._answers.get(frame.lease_id)
        if not has_answered.all():
            # A revised frame has its own exchange, but acknowledgements are cumulative.
            if previous and previous.acknowledged_w is not None:
                earlier_w = previous.acknowledged_w
            else:
                earlier_w = np.full_like(confirmed_w, NO_ANSWER)
            confirmed_w = select_answers(has_answered, confirmed_w, earlier_w)
        acknowledgement = Acknowledgement(
            *self._scope.header, frame.lease_id, is_final, confirmed_w
        )
        dispatch.acknowledged_w = confirmed_w
        self._answers = {
            lease_id: each
            for lease_id, each in self._answers.items()
            if lease_id > frame.lease_id or not each.is_replaced_by(frame)
        } | {frame.lease_id: dispatch}
        self._send(dispatch.node_id, acknowledgement)
        self._homes.audit.record_confirmation(frame)

    def _schedule_meter_reading(self, dispatch: _Dispatch) -> None:
        frame, lease_id = dispatch.frame, dispatch.frame.lease_id
        previous_ids = [key for key, each in self._unmetered.items() if each.is_replaced_by(frame)]
        if frame.revision or any(lease_id < each for each in previous_ids):
            return
        for previous_id in previous_ids:
            if previous_id.sequence != lease_id.sequence:
                self._send_meter_reading(previous_id)
            self._unmetered.pop(previous_id, None)
        self._unmetered[lease_id] = dispatch
        due_s = self._scheduler.now_s + dispatch.frame.meter_after_s
        self._scheduler.call_at(due_s, None, partial(self._send_meter_reading, lease_id))

    def _send_meter_reading(self, lease_id: LeaseId) -> None:
        if dispatch := self._unmetered.pop(lease_id, None):
            self._read_meters(dispatch.node_id, lease_id.sequence)

    def _schedule_periodic_reading(self) -> None:
        def send_reading() -> None:
            self._has_meter_timer = False
            if self._meter_period_s > 0 and self._head_node is not None:
                self._read_meters(self._head_node, None)
                self._schedule_periodic_reading()

        if self._meter_period_s > 0 and not self._has_meter_timer:
            self._has_meter_timer = True
            period_s = max(self._meter_period_s, _MIN_METER_PERIOD_S)
            self._scheduler.call_at(self._scheduler.now_s + period_s, None, send_reading)

    def _read_meters(self, node_id: int, sequence: int | None) -> None:
        self._homes.request_meter_reading(
            self.meters,
            lambda sums: self._send(node_id, MeterReading(*self._scope.header, sequence, *sums)),
        )
