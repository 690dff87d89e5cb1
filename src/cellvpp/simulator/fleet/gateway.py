"""The gateway's side of the protocol for one shard."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Final

import numpy as np

from cellvpp.arrays import EV_CHARGER, SOLAR, BoolArray, Int16Array, Int32Array
from cellvpp.audit.true_state import HomePowers
from cellvpp.compiler import kernel
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.model.topology import Shard
from cellvpp.protocol.gateway_frames import (
    NO_ANSWER,
    Acknowledgement,
    ChangeNotice,
    Envelopes,
    FieldFrame,
    HeadFrame,
    MeterReading,
    Poll,
    Setpoints,
    Telemetry,
)
from cellvpp.simulator.fleet.equipment import gather_devices
from cellvpp.simulator.fleet.homes import SimulatedHomes
from cellvpp.simulator.fleet.link import Exchange, Impairments, start_exchange
from cellvpp.simulator.fleet.scheduler import ScenarioScheduler
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.vectorisation import get_span

CHANGE_THRESHOLD_W: Final = 100


@dataclass
class _Dispatch:
    node_id: int
    frame: Setpoints
    is_addressed: BoolArray  # (homes,)
    confirmed_w: Int16Array | None = None  # (homes,) valid where a copy was delivered
    is_finished: bool = False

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
        own_homes: slice,
    ) -> None:
        self._own_homes = own_homes
        self._settings, self._homes, self._scheduler, self._send = settings, homes, scheduler, send
        self._cells = (int(shard.cells.start), len(shard.cells))
        self._home_start = homes.equipment.table.home_start
        self._generator = np.random.default_rng([settings.seed, shard.cells.start, 2])
        self.impairments: Impairments | None = None
        self._every_home = np.ones(len(shard.homes), np.bool_)
        self._is_online = self._every_home  # as of the last telemetry
        self._has_answered = ~self._every_home  # a poll, since the last telemetry
        self._envelope_id = LeaseId(0, 0)
        self._polling_node: int | None = None
        # A repeat joins the exchange in progress, or each retry would slow a slow gateway further.
        self._is_polling = False
        self._dispatch: _Dispatch | None = None
        self._unmetered: _Dispatch | None = None
        self._acknowledgement: Acknowledgement | None = None  # of the highest lease id
        self._noticed_w = np.zeros(len(shard.homes), np.int16)

    def receive_frame(self, node_id: int, frame: HeadFrame) -> None:
        match frame:
            case Poll():
                self._receive_poll(node_id)
            case Envelopes() if frame.token.boot_id == self._settings.boot_id:
                self._envelope_id = max(self._envelope_id, frame.lease_id)
                deliver = partial(self._homes.deliver_envelopes, frame)
                self._start_exchange(Exchange(deliver, lambda *_: None, self._is_online, 0.0))
            case Setpoints():
                self._receive_setpoints(node_id, frame)

    def send_change_notice(self) -> None:
        powers = self._homes.equipment.powers
        counts = _count_changes(powers, self._home_start, self._is_online, self._noticed_w)
        if self._polling_node is not None and counts.any():
            self._send(self._polling_node, ChangeNotice(*self._cells, counts))

    def _start_exchange(self, exchange: Exchange) -> None:
        if self.impairments is None:
            exchange.deliver(self._every_home)
            exchange.collect(self._every_home, True)
        else:
            seed = int(self._generator.integers(2**63))
            start_exchange(exchange, self.impairments, self._scheduler, seed)

    def _receive_poll(self, node_id: int) -> None:
        if self._is_polling and node_id == self._polling_node:
            return
        self._polling_node, self._is_polling = node_id, True
        collect = partial(self._collect_poll_answers, node_id, self._scheduler.now_s)
        # A slow home that is reported offline makes the dispatcher compensate for its lapse.
        timeout_s = self._settings.timing.renewal_s / 4
        self._start_exchange(Exchange(lambda _: None, collect, self._is_online, timeout_s))

    def _collect_poll_answers(
        self, node_id: int, polled_at_s: float, has_answered: BoolArray, is_final: bool
    ) -> None:
        """An answer that arrives too late for its own poll counts for the next one."""
        self._homes.expire_leases()
        self._homes.leases.record_tokens(has_answered, polled_at_s)
        self._has_answered |= has_answered
        if is_final:
            self._is_polling = False
            self._is_online, self._has_answered = self._has_answered, ~self._every_home
            self._send(node_id, self._create_telemetry())

    def _create_telemetry(self) -> Telemetry:
        homes = self._homes
        powers, table = homes.equipment.powers, homes.equipment.table
        stored_wh, storable_wh = homes.equipment.sum_battery_energy_wh()
        return Telemetry(
            *self._cells,
            token=Token(self._settings.boot_id, self._scheduler.now_s),
            lease_id=self._envelope_id,
            status=homes.leases.compute_status(self._is_online, self._envelope_id),
            load_w=powers.load_w.copy(),
            voltage_mpu=homes.equipment.network.measure_home_voltages_mpu(),
            preferred_w=gather_devices(table, powers.preferred_w),
            minimum_w=gather_devices(table, powers.minimum_w),
            maximum_w=gather_devices(table, powers.maximum_w),
            stored_wh=stored_wh,
            storable_wh=storable_wh,
        )

    def _receive_setpoints(self, node_id: int, frame: Setpoints) -> None:
        if self._dispatch and self._dispatch.is_delivering(node_id, frame):
            return
        if not frame.revision:
            self._scheduler.pause_tasks()
        is_addressed = self._every_home
        if not frame.addressed.all():
            is_addressed = np.repeat(frame.addressed != 0, np.diff(self._home_start))
        dispatch = self._dispatch = _Dispatch(node_id, frame, is_addressed)
        self._schedule_meter_reading(dispatch)
        self._start_exchange(
            Exchange(
                partial(self._deliver_setpoints, dispatch),
                partial(self._send_acknowledgement, dispatch),
                self._is_online & is_addressed,
                self._settings.timing.report_cutoff_s,
            )
        )

    def _deliver_setpoints(self, dispatch: _Dispatch, is_delivered: BoolArray) -> None:
        if dispatch.frame.token.boot_id != self._settings.boot_id:
            return
        confirmed_w = self._homes.deliver_setpoints(
            dispatch.frame, is_delivered & dispatch.is_addressed
        )
        if dispatch.confirmed_w is not None:
            confirmed_w = _select_answers(is_delivered, confirmed_w, dispatch.confirmed_w)
        dispatch.confirmed_w = confirmed_w

    def _send_acknowledgement(
        self, dispatch: _Dispatch, has_answered: BoolArray, is_final: bool
    ) -> None:
        if dispatch.is_finished:
            return
        frame, confirmed_w, dispatch.is_finished = dispatch.frame, dispatch.confirmed_w, is_final
        if confirmed_w is None:
            confirmed_w = np.zeros(len(has_answered), np.int16)
        has_answered = has_answered & dispatch.is_addressed
        previous = self._acknowledgement
        if not has_answered.all():
            # A revised frame has its own exchange, but acknowledgements are cumulative.
            if previous and previous.lease_id == frame.lease_id:
                earlier_w = previous.confirmed_w
            else:
                earlier_w = np.full_like(confirmed_w, NO_ANSWER)
            confirmed_w = _select_answers(has_answered, confirmed_w, earlier_w)
        acknowledgement = Acknowledgement(*self._cells, frame.lease_id, is_final, confirmed_w)
        if not previous or previous.lease_id <= frame.lease_id:
            self._acknowledgement = acknowledgement
        self._send(dispatch.node_id, acknowledgement)
        self._homes.audit.dispatches.record_confirmation(frame, confirmed_w, self._own_homes)

    def _schedule_meter_reading(self, dispatch: _Dispatch) -> None:
        previous, lease_id = self._unmetered, dispatch.frame.lease_id
        if dispatch.frame.revision or (previous and lease_id < previous.frame.lease_id):
            return
        if previous and lease_id.sequence != previous.frame.lease_id.sequence:
            self._send_meter_reading(previous.frame.lease_id)
        self._unmetered = dispatch
        due_s = self._scheduler.now_s + dispatch.frame.meter_after_s
        self._scheduler.call_at(due_s, None, partial(self._send_meter_reading, lease_id))

    def _send_meter_reading(self, lease_id: LeaseId) -> None:
        if not self._unmetered or self._unmetered.frame.lease_id != lease_id:
            return
        node_id, self._unmetered = self._unmetered.node_id, None
        self._homes.request_meter_reading(
            ~self.impairments.is_offline if self.impairments else self._every_home,
            lambda sums_w: self._send(
                node_id, MeterReading(*self._cells, lease_id.sequence, *sums_w)
            ),
        )


@kernel
def _select_answers(is_new: BoolArray, new_w: Int16Array, old_w: Int16Array) -> Int16Array:
    """`np.where` without its branch, which a random mask mispredicts."""
    answers_w = np.empty(len(is_new), np.int16)
    for home in range(len(is_new)):
        answers_w[home] = old_w[home] + is_new[home] * (new_w[home] - old_w[home])
    return answers_w


@kernel
def _count_changes(
    powers: HomePowers, home_start: Int32Array, is_online: BoolArray, noticed_w: Int16Array
) -> Int32Array:
    """Count per cell the homes whose solar power plus EV demand has moved from `noticed_w`."""
    counts = np.empty(len(home_start) - 1, np.int32)
    for cell in range(len(counts)):
        count = 0
        for home in get_span(home_start, cell):
            power_w = powers.preferred_w[SOLAR, home] + powers.preferred_w[EV_CHARGER, home]
            previous_w = noticed_w[home]
            has_changed = is_online[home] & (abs(power_w - previous_w) > CHANGE_THRESHOLD_W)
            noticed_w[home] = power_w if has_changed else previous_w
            count += has_changed
        counts[cell] = count
    return counts
