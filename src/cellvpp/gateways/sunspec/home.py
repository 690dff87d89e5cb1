"""One home's control loop: it reads the devices, and writes what the home's leases allow.

A setting's timer ends by the earliest of: the end of the envelope, the end of the setpoints that
it includes, and, if it rests on the load or on another inverter, `settle_s` after that reading.
"""

import asyncio
import logging
import math
import random
from contextlib import suppress
from typing import Final

from cellvpp.gateways.sunspec.energy import EnergyCounters
from cellvpp.gateways.sunspec.equipment import READING_TOLERANCE_W, Equipment
from cellvpp.gateways.sunspec.inverter import Command
from cellvpp.gateways.sunspec.leases import HeldLease
from cellvpp.gateways.sunspec.modbus import DeviceError
from cellvpp.gateways.sunspec.planning import Limits, Plan, Sample, compute_excess_w, plan_powers
from cellvpp.gateways.sunspec.store import HomeRecord
from cellvpp.gateways.sunspec.timing import DeviceTiming
from cellvpp.leases.terms import NO_LEASE_ID
from cellvpp.protocol import home_faults
from cellvpp.protocol.gateway_frames import LAPSED, LEASED, OFFLINE, Envelopes, Setpoints
from cellvpp.runtime.clock import read_monotonic_s

DEADBAND_W: Final = 25  # a reading's noise causes no write
SETTLED_TOLERANCE_W: Final = 50
BASELINE_MEMORY_S: Final = 300.0
STEP_READ_INTERVAL_S: Final = 1.0  # after a dispatched step; heads take the series as that exact
VIOLATION_MEMORY_S: Final = 300.0  # for which a home that ignored its limits gets no lease

_logger = logging.getLogger(__name__)


class Home:
    def __init__(self, record: HomeRecord, equipment: Equipment, timing: DeviceTiming) -> None:
        self.record, self.equipment, self._timing = record, equipment, timing
        self.envelope, self.setpoints = HeldLease(Limits(0, 0)), HeldLease(0.0)
        self.settled_id = NO_LEASE_ID  # of `envelope.shard`
        self.counters = EnergyCounters()
        self.sample: Sample | None = None  # None while its devices do not answer
        self.read_s = -math.inf
        self.plan = Plan(0, 0, 0)
        self.battery_change_w = self.solar_change_w = 0.0  # measured, from the baseline
        self._answer = NO_LEASE_ID, 0, math.nan  # the setpoints' id and revision, and their change
        self._planned_inputs: tuple[Limits, float] | None = None
        self._written_id = NO_LEASE_ID  # of the envelope of the last complete write
        self._leased_solar_w = 0.0
        self._compliant_s, self._violation_s = math.inf, -math.inf
        self._was_reached = False
        self._written_change_w, self._step_end_s = 0.0, -math.inf
        self._wakeup = asyncio.Event()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for device in self.equipment.devices:
                tasks.create_task(self.equipment.maintain_session(device))
            interval_s = self._timing.read_interval_s
            next_read_s = read_monotonic_s() + random.uniform(0, interval_s)
            while True:
                await self._wait_until(due_s := min(next_read_s, self._get_step_read_s()))
                try:
                    if (now_s := read_monotonic_s()) >= due_s:
                        next_read_s += interval_s * (1 + (now_s - next_read_s) // interval_s)
                        await self._read_devices(now_s)
                    if self.sample:
                        await self._write_devices(self.sample)
                except Exception as error:  # one device's answer must not end the other homes
                    self._abort_sessions(error)

    def accept_envelope(self, frame: Envelopes, duration_s: float, limits: Limits) -> bool:
        has_moved = frame.shard != self.envelope.shard
        has_lapsed = not self._is_leased()
        if not (self._is_leasable() and self.envelope.accept_newer(frame, duration_s, limits)):
            return False
        if has_lapsed or has_moved:
            self.setpoints.expiry_s = -math.inf
        if has_moved:
            self.settled_id = self._written_id = NO_LEASE_ID
        return True

    def accept_setpoints(self, frame: Setpoints, change_w: float) -> None:
        is_leased = self._is_leased() and frame.shard == self.envelope.shard
        if is_leased and self.setpoints.accept_newer(frame, frame.duration_s, change_w):
            self._wakeup.set()

    def get_confirmed_w(self, frame: Setpoints) -> float:
        """Return the change that the devices have accepted, or NaN if they have yet to answer."""
        if self.get_status() == OFFLINE:
            return math.nan
        if (self.setpoints.shard, self.setpoints.id) != (frame.shard, frame.lease_id):
            return 0
        is_answered = self._answer[:2] == (self.setpoints.id, self.setpoints.revision)
        return self._answer[2] if is_answered else math.nan

    def get_status(self) -> int:
        """A head ignores an offline home's default, so one that it must charge is lapsed."""
        equipment = self.equipment
        if self.sample is None or equipment.is_starting or self._has_unread_battery():
            return LAPSED if equipment.find_refusal() or self._is_unreached() else OFFLINE
        return LEASED if self._is_leased() else LAPSED

    def get_default(self) -> Limits:
        return Limits(self.record.default_export_w, self.record.default_import_w)

    def compute_held_default(self) -> Limits:
        """Return the limits that the devices keep without the gateway, also after a power cycle."""
        get_power_on_w, default = self.equipment.get_power_on_w, self.get_default()
        solar_w = max(get_power_on_w("solar"), self.record.max_reversion_w)
        battery_w = get_power_on_w("battery")
        if self._has_recent_violation():
            ratings_w = self.record.listing.ratings_w
            solar_w, battery_w = ratings_w.get("solar", 0), ratings_w.get("battery", 0)
        return Limits(
            max(default.export_w, solar_w + battery_w or -math.inf),
            max(default.import_w, battery_w + get_power_on_w("ev_charger")),
        )

    def compute_faults(self) -> int:
        equipment, get_power_on_w = self.equipment, self.equipment.get_power_on_w
        power_on_w = get_power_on_w("solar") + get_power_on_w("battery")
        is_unknown = bool(equipment.find_refusal()) or not equipment.is_tested()
        is_above_default = power_on_w > max(self.record.default_export_w, 0)
        has_meter_fault = bool(equipment.meter) and equipment.meter_trust.has_fault(self.read_s)
        return (
            home_faults.UNKNOWN_LIMITS * is_unknown
            | home_faults.DISABLED_LIMIT * (is_above_default and not is_unknown)
            | home_faults.REFUSED_CONTROL * self._has_recent_violation()
            | home_faults.UNKNOWN_SIGN * has_meter_fault
            | home_faults.IMPOSSIBLE_READING * equipment.has_impossible_reading
            | home_faults.SILENT_METER * bool(equipment.meter and not equipment.meter.is_ready)
        )

    def is_solar_limited(self) -> bool:
        """Return whether the limit may hide available solar power."""
        sample, solar = self.sample, self.equipment.ready_inverters.get("solar")
        if sample is None or solar is None or not solar.is_connected:
            return False
        return solar.shown_w - SETTLED_TOLERANCE_W <= sample.solar_w < sample.max_solar_w

    def _abort_sessions(self, error: Exception) -> None:
        """The home is offline until its devices reconnect, and their timers end its settings."""
        _logger.error(
            "home's control failed", extra={"home": self.record.listing.name}, exc_info=error
        )
        for device in self.equipment.devices:
            device.mark_failed(DeviceError(repr(error)))
        self.sample, self._written_id, self._compliant_s = None, NO_LEASE_ID, math.inf
        self.counters.mark_gap()

    def _is_usable(self, expiry_s: float) -> bool:
        return read_monotonic_s() < expiry_s - self._timing.lease_margin_s

    def _is_leasable(self) -> bool:
        equipment = self.equipment
        return equipment.is_tested() and not (
            equipment.find_refusal() or self._has_recent_violation() or self._is_unreached()
        )

    def _is_unreached(self) -> bool:
        """Return whether no inverter has answered, and they may exceed the home's default."""
        is_ready = any(inverter.is_ready for inverter in self.equipment.inverters.values())
        if self._was_reached or is_ready or self.equipment.is_starting:
            return False
        return self.compute_held_default() != self.get_default()

    def _has_unread_battery(self) -> bool:
        """Return whether the battery may still follow a write, so that its change is unknown."""
        return self.equipment.may_have_lost_timer("battery", self.read_s)

    def _get_step_read_s(self) -> float:
        read_s = self.read_s + STEP_READ_INTERVAL_S
        is_needed = self._timing.read_interval_s > STEP_READ_INTERVAL_S
        return read_s if is_needed and self.read_s < self._step_end_s else math.inf

    def _is_leased(self) -> bool:
        return self._is_usable(self.envelope.expiry_s) and self._is_leasable()

    def _has_recent_violation(self) -> bool:
        return read_monotonic_s() < self._violation_s + VIOLATION_MEMORY_S

    def _get_limits(self) -> Limits:
        return self.envelope.value if self._is_leased() else self.get_default()

    async def _wait_until(self, time_s: float) -> None:
        """Return early for new setpoints, and when a lease stops being usable."""
        for lease in (self.envelope, self.setpoints):
            if self._is_usable(lease.expiry_s):
                time_s = min(time_s, lease.expiry_s - self._timing.lease_margin_s)
        with suppress(TimeoutError):
            async with asyncio.timeout(time_s - read_monotonic_s() + 0.001):  # timers round down
                await self._wakeup.wait()
        self._wakeup.clear()

    async def _read_devices(self, now_s: float) -> None:
        self.sample = sample = await self.equipment.read_sample(
            self._get_limits(), self.get_default()
        )
        self.read_s = now_s
        if sample is None:
            self._compliant_s = math.inf
            self.counters.mark_gap()
            return
        self._was_reached = True
        self._check_compliance(sample)
        self._measure_change(sample)
        if self._has_unread_battery():
            self.counters.mark_gap()
            return
        if battery := self.equipment.ready_inverters.get("battery"):
            now_s = battery.power_read_s
            if abs(battery.power_w - battery.written_w) <= SETTLED_TOLERANCE_W:
                self._step_end_s = -math.inf
        change_w = self.battery_change_w + self.solar_change_w
        self.counters.add_reading(now_s, self.equipment.net_export_w, change_w)

    def _check_compliance(self, sample: Sample) -> None:
        """Settle the envelope that was written before this reading, or detect a violation."""
        equipment, limits, listing = self.equipment, self._get_limits(), self.record.listing
        is_shown = all(inverter.is_write_shown for inverter in equipment.ready_inverters.values())
        excess_w = compute_excess_w(sample, limits, sample.battery_w, sample.solar_w)
        if is_shown and excess_w <= READING_TOLERANCE_W:
            self._compliant_s = self.read_s
        self._compliant_s = min(self._compliant_s, self.read_s)
        if self.read_s > self._compliant_s + listing.settle_s:
            if not self._has_recent_violation():
                fields = {"home": listing.name, "excess_w": excess_w, "is_write_shown": is_shown}
                _logger.warning("home has not followed its limits for settle_s", extra=fields)
            self._violation_s = self.read_s
        if (
            is_shown
            and excess_w <= SETTLED_TOLERANCE_W
            and self._is_leased()
            and not equipment.has_impossible_reading
            and not any(
                equipment.may_have_lost_timer(kind, self.read_s) for kind in listing.ratings_w
            )
            and self._written_id == self.envelope.id
        ):
            self.settled_id = self._written_id

    def _measure_change(self, sample: Sample) -> None:
        """A lapsed home's baseline keeps its envelope, and the solar power that it last had."""
        limits, solar_w = self._get_limits(), sample.solar_w
        if self._is_leased():
            self._leased_solar_w = solar_w
        elif self.read_s < self.envelope.expiry_s + BASELINE_MEMORY_S:
            limits = self.envelope.value
            solar_w = max(solar_w, self._leased_solar_w * self.is_solar_limited())
        baseline_w = plan_powers(sample._replace(solar_w=solar_w), limits, 0).baseline_battery_w
        self.battery_change_w = sample.battery_w - baseline_w
        self.solar_change_w = sample.solar_w - solar_w

    async def _write_devices(self, sample: Sample) -> None:
        inverters = {
            kind: each for kind, each in self.equipment.ready_inverters.items() if each.is_ready
        }
        if len(inverters) < len(self.equipment.ready_inverters):
            return  # the sample is from before a failure
        envelope_id = self.envelope.id if self._is_leased() else NO_LEASE_ID
        order = self.setpoints.id, self.setpoints.revision
        commands, limits = self._plan_commands(sample), self._get_limits()
        kinds = [kind for kind, each in inverters.items() if each.needs_write(commands[kind])]
        plan = self.plan
        is_coupled = plan.solar_limit_w > sample.compute_ceiling_w(limits)
        if kinds and (is_coupled or plan.battery_w < -limits.import_w):
            kinds = list(inverters)  # each rests on the other, so their timers must end together
        # A decrease makes room for an increase. An unknown setting counts as a decrease.
        kinds.sort(key=lambda kind: commands[kind].power_w > inverters[kind].written_w)
        self._written_id = NO_LEASE_ID
        for kind in kinds:
            try:
                await inverters[kind].write_command(commands[kind])
            except DeviceError as error:
                inverters[kind].mark_failed(error)
                return
        self._written_id = envelope_id
        if battery := inverters.get("battery"):
            self._answer = *order, battery.written_w - plan.baseline_battery_w
            self._record_step(self._answer[2])
        elif not self.equipment.may_have_lost_timer("battery", self.read_s):
            self._answer = *order, 0

    def _record_step(self, change_w: float) -> None:
        """Date a step of the battery's change by its write, and not by the previous reading."""
        if abs(change_w - self._written_change_w) > READING_TOLERANCE_W:
            now_s = read_monotonic_s()
            if abs(self.battery_change_w - self._written_change_w) <= READING_TOLERANCE_W:
                self.counters.repeat_reading(now_s)
            self._step_end_s = now_s + self._timing.response_s
        self._written_change_w = change_w

    def _plan_commands(self, sample: Sample) -> dict[str, Command]:
        limits, listing, inverters = (
            self._get_limits(),
            self.record.listing,
            self.equipment.inverters,
        )
        is_leased = self._is_leased()
        is_dispatched = is_leased and self._is_usable(self.setpoints.expiry_s)
        change_w = self.setpoints.value if is_dispatched else 0
        self.plan = self._apply_deadband(sample, limits, change_w)
        battery_w, solar_w, _ = self.plan

        deadline_s = self.envelope.expiry_s if is_leased else math.inf
        if not is_leased or len(inverters) > 1 or battery_w + solar_w > max(limits.export_w, 0):
            deadline_s = min(deadline_s, self.read_s + listing.settle_s - self._timing.response_s)
        battery_deadline_s = min(deadline_s, self.setpoints.expiry_s) if change_w else deadline_s
        if battery_w < 0:  # solar power may rest on the charge
            deadline_s = battery_deadline_s
        return {
            "battery": Command(battery_w, 0, battery_deadline_s),
            "solar": Command(solar_w, min(self._update_reversion_w(), solar_w), deadline_s),
        }

    def _apply_deadband(self, sample: Sample, limits: Limits, change_w: float) -> Plan:
        """Keep the previous settings if only the readings have moved, by little, and they fit."""
        plan, previous = plan_powers(sample, limits, change_w), self.plan
        has_same_inputs = self._planned_inputs == (limits, change_w)
        self._planned_inputs = limits, change_w
        battery_w, solar_w = (
            old_w if abs(new_w - old_w) <= DEADBAND_W and new_w else new_w
            for new_w, old_w in zip(plan[:2], previous[:2], strict=True)
        )
        kept = Plan(battery_w, solar_w, plan.baseline_battery_w)
        fits = not compute_excess_w(sample, limits, kept.battery_w, kept.solar_limit_w)
        return kept if has_same_inputs and fits else plan

    def _update_reversion_w(self) -> float:
        """Return the solar inverter's part of the default, and bound what it may still hold."""
        record, solar = self.record, self.equipment.ready_inverters.get("solar")
        if solar is None:
            return 0
        share_w = max(record.default_export_w - self.equipment.get_power_on_w("battery"), 0)
        held_w = solar.shown_reversion_w if solar.is_write_shown else record.max_reversion_w
        record.max_reversion_w = max(share_w, round(held_w))
        return share_w
