"""One shard's homes: equipment, leases and actuation, with every change passed to the audit."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import Final

import numpy as np

from cellvpp.audit.field import FieldAudit
from cellvpp.leases.terms import LeaseId
from cellvpp.numerics.arrays import BoolArray, Int32Array, Int64Array, Selection
from cellvpp.protocol.gateway_frames import NO_LEASE, Envelopes, Setpoints
from cellvpp.simulator.fleet.actuation import (
    compute_change_range,
    confirm_setpoints,
)
from cellvpp.simulator.fleet.actuators import Actuators
from cellvpp.simulator.fleet.churn import OfflineChurn
from cellvpp.simulator.fleet.counters import EnergyCounters
from cellvpp.simulator.fleet.equipment import Equipment
from cellvpp.simulator.fleet.home_leases import HomeLeases
from cellvpp.simulator.fleet.inverters import Inverters
from cellvpp.simulator.fleet.meters import Meters
from cellvpp.simulator.fleet.polled_homes import PolledHomes
from cellvpp.simulator.fleet.scheduler import FleetPriority, ScenarioScheduler
from cellvpp.simulator.fleet.sensors import Sensors
from cellvpp.simulator.fleet.undispatched import UndispatchedBatteries

# The longest that a lapse goes unrecorded, whatever the physics step.
_LAPSE_RESOLUTION_S: Final = 0.25


class SimulatedHomes:
    """State is evaluated lazily: each method first applies what is due by the scheduler's time."""

    def __init__(
        self,
        equipment: Equipment,
        actuators: Actuators,
        inverters: Inverters,
        sensors: Sensors,
        churn: OfflineChurn | None,
        leases: HomeLeases,
        polled: PolledHomes,
        audit: FieldAudit,
        scheduler: ScenarioScheduler,
    ) -> None:
        self.equipment, self.leases, self.audit = equipment, leases, audit
        self.actuators, self.sensors, self.churn = actuators, sensors, churn
        self.polled = polled
        self.inverters = inverters
        self.undispatched = UndispatchedBatteries(equipment)
        self._scheduler = scheduler
        has_lag = bool(actuators.decay_s) or sensors.powers is not equipment.powers
        self.counters = EnergyCounters(len(leases.state.is_leased), has_lag, scheduler.now_s)
        self._range_w = np.zeros_like(leases.state.held_w)
        self._newest_setpoint_id = self._delivered_envelope_id = LeaseId(0, 0)
        self._deferred: list[Callable[[], None]] = []
        self._deferred_frame: Setpoints | None = None  # the newest that `_deferred` will store
        self._has_meter_task = False
        self._lapse_timer_s = np.inf
        self._observe_envelope_change()
        self.schedule_worst_case_check(0.0)

    def expire_leases(self) -> None:
        self._run_deferred()
        has_lapsed = self.leases.expire_leases(self._scheduler.now_s)
        if self.leases.has_new_commands:
            self.counters.record_command(self._scheduler.now_s)
        if has_lapsed is not None and has_lapsed.any():
            was_offline: BoolArray | bool = False
            if self.churn:
                was_offline = self.churn.find_recently_offline() | self.polled.find_unserved_homes()
            self.audit.record_lapses(has_lapsed, was_offline)
            self._classify_lapses(homes := np.flatnonzero(has_lapsed))
            self._observe_envelope_change(homes)

    def actuate_devices(self, is_step: bool = False) -> None:
        self.expire_leases()
        self._update_powers(self._scheduler.now_s, is_step, checks_leases=True)

    def update_change_range(self) -> None:
        """Compute the range ahead of the setpoints, unless slow links hide that latency."""
        self._is_range_stale = True
        if not self.churn:
            self._get_range_w()

    def reboot_homes(self, homes: Int32Array) -> None:
        self.expire_leases()
        self.counters.record_command(self._scheduler.now_s)
        self._classify_lapses(homes[self.leases.state.is_leased[homes]].astype(np.int64))
        self.leases.reboot_homes(homes, self._scheduler.now_s)
        self.actuators.reset_homes(homes)
        self.counters.reset_homes(homes)
        self.audit.leases.observe_reboot(homes)
        self._observe_envelope_change()

    def deliver_envelopes(self, frame: Envelopes, is_delivered: BoolArray) -> None:
        now_s, home_start = self._scheduler.now_s, self.equipment.table.home_start
        self.expire_leases()
        if frame.lease_id > self._delivered_envelope_id:
            self._delivered_envelope_id = frame.lease_id
            self._check_worst_case()
        self.counters.record_command(now_s)
        is_accepted = self.leases.accept_envelopes(frame, is_delivered, now_s)
        self._classify_missed_leases(frame)
        self.polled.record_leases(frame, is_accepted, home_start)
        self.audit.leases.observe_envelopes(frame, is_accepted, home_start, now_s)
        self._observe_envelope_change()

    def deliver_setpoints(self, frame: Setpoints, is_delivered: BoolArray) -> Int32Array:
        """Return the change that each home in `is_delivered` confirms."""
        now_s = self._scheduler.now_s
        if now_s >= self.leases.next_lapse_s:
            self.expire_leases()
        is_newest = frame is self._deferred_frame or frame.lease_id > self._newest_setpoint_id
        self._newest_setpoint_id = max(self._newest_setpoint_id, frame.lease_id)
        self._deferred.append(partial(self._store_setpoints, frame, is_delivered, now_s))
        self._deferred_frame = frame
        confirmed_w = confirm_setpoints(self.equipment.table, frame.change_w, self._get_range_w())
        # If every leased home accepts, the answer need not wait for the per-home bookkeeping.
        if not (is_newest and self.leases.will_accept_setpoints(frame, now_s)):
            self._run_deferred()
            confirmed_w *= self.leases.find_setpoint_holders(frame.lease_id)
        self.audit.check_confirmations(confirmed_w, is_delivered, now_s)
        return confirmed_w

    def deliver_unconfirmed_setpoints(self, frame: Setpoints, is_delivered: BoolArray) -> None:
        """Deliver to homes whose answer will be too late for any acknowledgement."""
        self.expire_leases()
        self._store_setpoints(frame, is_delivered, self._scheduler.now_s)

    def request_meter_reading(
        self, meters: Meters, respond: Callable[[list[Int32Array]], None]
    ) -> None:
        """Read the meters in the background, but before any later setpoints take effect."""

        def read_and_respond() -> None:
            if not meters.has_delay:
                self._update_powers(self._scheduler.now_s, is_step=False)
            respond(meters.read_arrays(self._scheduler.now_s))

        def run_task() -> Iterator[None]:
            self._has_meter_task = False
            self._run_deferred()
            yield from ()

        self._deferred.append(read_and_respond)
        if not self._has_meter_task:
            self._has_meter_task = True
            self._scheduler.start_task(0, run_task(), FleetPriority.METERS)

    def schedule_worst_case_check(self, delay_s: float) -> None:
        """One check after the last delivery covers a whole round of envelopes."""
        self._scheduler.call_at(self._scheduler.now_s + delay_s, None, self._check_worst_case)

    def _classify_lapses(self, homes: Int64Array) -> None:
        """Mark those of the lapsing `homes` that would also lapse without the scenario's faults."""
        if churn := self.churn:
            self.leases.state.has_usual_lapse[homes] = np.where(
                self.polled.is_polled[homes],
                churn.find_long_absences(homes, self.polled.interval_s),
                churn.find_recently_offline()[homes],
            )

    def _classify_missed_leases(self, frame: Envelopes) -> None:
        """A fault's lapse becomes a usual one if only churn keeps a new lease from its home."""
        if self.churn:
            state = self.leases.state
            homes = np.flatnonzero(self.churn.is_offline > state.is_leased)
            is_sent = (frame.export_limit_w[homes] != NO_LEASE) & self.polled.is_direct[homes]
            state.has_usual_lapse[homes[is_sent]] = True

    def _get_range_w(self) -> Int32Array:
        if self._is_range_stale:
            self._is_range_stale = False
            compute_change_range(self.sensors.powers, self.leases.state, self._range_w)
            if len(self.polled.indices):
                self._range_w *= self.polled.is_direct
        return self._range_w

    def _update_powers(self, now_s: float, is_step: bool, checks_leases: bool = False) -> None:
        powers = self.equipment.powers
        is_static = self.actuators.is_exact and not self.inverters.has_overrides
        has_new_commands = self.leases.has_new_commands or now_s >= self.polled.blocks.next_edge_s
        if is_step or has_new_commands or not is_static:
            self.leases.has_new_commands = False
            rates = self.leases.true_s_per_local_s
            self.polled.blocks.apply_terms(powers, self.leases.state, rates, now_s)
            self.actuators.update_powers(powers, self.leases.state, now_s, is_step)
        # Before the inverters override their commands, which no lease can prevent.
        if checks_leases:
            self.audit.check_homes(now_s)
        self.inverters.override_powers(powers, self.leases.state)
        if is_step:
            self.sensors.measure_powers(self.actuators.availability_error_w, now_s)
        self.counters.update_powers(self.sensors.powers, self.leases.state, now_s, is_step)

    def _run_deferred(self) -> None:
        for action in self._deferred:
            action()
        self._deferred, self._deferred_frame = [], None

    def _store_setpoints(self, frame: Setpoints, is_delivered: BoolArray, time_s: float) -> None:
        if self.counters.has_earlier_command(time_s):
            self._update_powers(time_s, is_step=False)
        self.counters.record_command(time_s)
        is_accepted = self.leases.accept_setpoints(
            frame, self.equipment.table, is_delivered & self.polled.is_direct, time_s
        )
        self.audit.check_setpoint_order(frame, is_accepted)

    def _observe_envelope_change(self, homes: Selection = slice(None)) -> None:
        scheduler = self._scheduler
        self.update_change_range()
        self.audit.observe_held_envelopes(homes)
        # With churn some lease is always about to lapse, and the physics steps record it.
        if not self.churn and self.leases.next_lapse_s not in (self._lapse_timer_s, np.inf):
            self._lapse_timer_s = self.leases.next_lapse_s
            scheduler.call_at(self._lapse_timer_s + _LAPSE_RESOLUTION_S, None, self.expire_leases)

    def _check_worst_case(self) -> None:
        if task := self.audit.start_worst_case_check():
            self._scheduler.start_task(0, task, FleetPriority.AUDIT)
