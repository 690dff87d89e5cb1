"""Collects the homes' answers to polls, and builds the gateway's `Telemetry` from them.

A home answers with what it measures when the poll reaches it. An answer that is too late for its
own poll counts for the next one, with those older values.
"""

from collections.abc import Callable
from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.leases.terms import NO_LEASE_ID, Token
from cellvpp.numerics.arrays import BoolArray, Selection, UInt8Array
from cellvpp.protocol.gateway_frames import (
    AVAILABILITY_READING,
    BLOCK_CONTROL,
    COUNTER_FIELDS,
    LAPSED,
    OFFLINE,
    PULSE_CONTROL,
    REACTIVE_CONTROL,
    VOLT_VAR_DISABLED,
    Envelopes,
    Poll,
    Setpoints,
    Telemetry,
)
from cellvpp.simulator.fleet.answers import (
    AXES,
    READ_TIME,
    Answers,
    TelemetryArrays,
    compile_answer_kernels,
    copy_marked,
    find_devices,
    gather_values,
    narrow_arrays,
    widen_values,
)
from cellvpp.simulator.fleet.homes import SimulatedHomes
from cellvpp.simulator.fleet.link import Exchange, Link, Transfer, select_answers
from cellvpp.simulator.fleet.settings import FleetSettings

_EPOCH_COUNT: Final = 1 << 14  # so that the array stays narrow


class _Poll(NamedTuple):
    transfer: Transfer
    # Both are empty if the link has no delay.
    answers: list[Answers]  # by delivery, until they have arrived
    cell_sums: TelemetryArrays  # as of the first delivery


class TelemetryCollector:
    def __init__(self, homes: SimulatedHomes, link: Link, own_homes: Selection) -> None:
        compile_answer_kernels()
        self.is_own = np.zeros(len(homes.leases.state.is_leased), np.bool_)
        self.is_own[own_homes] = True
        self._needs_device_readings = self._needs_home_readings = False
        self._homes, self._link = homes, link
        self._envelope_id = self._setpoints_id = NO_LEASE_ID
        self._checksums: dict[str, int] = {}  # by field of `Telemetry`
        self._lease_end_s: float | None = None
        self._polls: list[_Poll] = []
        self._received: TelemetryArrays = {}  # each home's newest answer, while the link has delay
        self._reports: TelemetryArrays = {}  # of the polled homes
        self.has_report = np.zeros_like(self.is_own)  # it did not miss its last poll
        self._is_online = np.zeros(len(homes.leases.state.is_leased), np.bool_)
        self.is_awaited = ~self._is_online  # online in the last telemetry, if there was one

    def observe_envelopes(self, frame: Envelopes, end_s: float) -> None:
        if frame.lease_id > self._envelope_id:
            self._envelope_id, self._lease_end_s = frame.lease_id, end_s
            self._checksums["lease_checksum"] = frame.checksum

    def observe_setpoints(self, frame: Setpoints) -> None:
        if frame.lease_id > self._setpoints_id:
            self._setpoints_id = frame.lease_id
            self._checksums["setpoints_checksum"] = frame.checksum

    def select_readings(self, poll: Poll) -> None:
        needs = poll.needs_device_readings, poll.needs_home_readings
        self._needs_device_readings, self._needs_home_readings = needs

    def start_poll(self, timeout_s: float, on_finish: Callable[[], None]) -> None:
        answers: list[Answers] = []
        cell_sums: TelemetryArrays = {}
        has_delay = self._link.max_delay_s > 0
        if has_delay and not self._received:
            self._received = narrow_arrays(self._read_shard())

        def read_homes(is_delivered: BoolArray) -> None:
            if has_delay:
                if self._has_all_reports():  # they replace the polled homes' answers
                    is_delivered = is_delivered & self._homes.polled.is_direct
                answers.append(self._read_narrow_answers(is_delivered))
                self._add_missing_arrays(self._received, answers[-1])
                if not cell_sums:
                    cell_sums.update(self._read_cell_sums())

        def collect_answers(_: BoolArray, is_final: bool) -> None:
            if is_final:
                on_finish()

        exchange = Exchange(read_homes, collect_answers, self.is_awaited, timeout_s)
        self._polls.append(_Poll(self._link.create_transfer(exchange), answers, cell_sums))
        self._polls[-1].transfer.start()

    def record_reports(self, is_due: BoolArray, is_served: BoolArray) -> None:
        self.has_report = (is_due & is_served) | (~is_due & self.has_report)
        answers = self._read_narrow_answers(is_served)
        self._add_missing_arrays(self._reports, answers)
        for target in (self._reports, self._received):  # a new model may make a home direct
            answers.copy_into(target, self._homes.equipment.table, is_served)

    def create_telemetry(self, header: tuple[int, int, int], token: Token) -> Telemetry:
        self._receive_answers(token.time_s)
        if not self._link.max_delay_s:
            self._received = {}
        arrays: TelemetryArrays = {
            name: widen_values(values, copy=bool(self._received))
            for name, values in (self._received or self._read_shard()).items()
        }
        is_online, polled = self._is_online, self._homes.polled
        if len(polled.indices):
            self._insert_reports(arrays)
            arrays |= polled.report_fetches(token.time_s)
            arrays["status"][polled.find_lapsed_homes(token.time_s)] = LAPSED
            is_online = self.has_report | (is_online & polled.is_direct)
            # The gateway turns its own token into the end time that such a home is given.
            self._homes.leases.record_tokens(polled.is_polled & self.is_own, token.time_s, None)
        self._homes.leases.publish_tokens(token.time_s)
        offline = np.full_like(arrays["status"], OFFLINE)
        arrays["status"] = select_answers(is_online, arrays["status"], offline)
        if (read_s := arrays.pop(READ_TIME, None)) is not None:
            arrays["reading_age_ms"] = np.rint(1000 * (token.time_s - read_s)).astype(np.int32)
        if "counter_epoch" in arrays:  # a simulated home restarts with its fleet's process
            arrays["counter_epoch"] += token.boot_id % _EPOCH_COUNT
        fields: dict[str, Any] = {**arrays, **self._checksums, "setpoints_id": self._setpoints_id}
        return Telemetry(*header, token, self._envelope_id, lease_end_s=self._lease_end_s, **fields)

    def _receive_answers(self, now_s: float) -> None:
        has_answered, is_overdue = np.zeros((2, len(self._is_online)), np.bool_)
        self._homes.expire_leases()
        for transfer, answers, cell_sums in self._polls:
            is_new, is_missing = transfer.pop_answers()
            self._homes.leases.record_tokens(is_new, transfer.started_s, transfer.delay_s)
            has_answered |= is_new
            is_overdue |= is_missing
            if self._received:
                table = self._homes.equipment.table
                answers[:] = [
                    part for part in answers if not part.copy_into(self._received, table, is_new)
                ]
                if transfer.is_complete:  # a sum is as old as its slowest home's answer
                    self._received |= cell_sums
        self._polls = [poll for poll in self._polls if not poll.transfer.is_complete]
        self.is_awaited = self._is_online = has_answered | (self._is_online & ~is_overdue)
        self._record_meter_tokens(now_s)

    def _record_meter_tokens(self, now_s: float) -> None:
        """A direct home also sends a token with each meter reading, which needs no round trip."""
        impairments, homes = self._link.impairments, self._homes
        if impairments and impairments.delay_s is not None:
            is_sending = self._is_online & ~impairments.is_offline & homes.polled.is_direct
            sent_s = now_s - FleetSettings.physics_step_s
            homes.leases.record_tokens(is_sending, sent_s, -impairments.delay_s)

    def _has_all_reports(self) -> bool:
        """Return whether the polled homes' reports have every field that a poll now reads."""
        return (
            bool(self._reports)
            and ("measured_w" in self._reports or not self._needs_device_readings)
            and ("capabilities" in self._reports or not self._needs_home_readings)
        )

    def _insert_reports(self, arrays: TelemetryArrays) -> None:
        polled, table = self._homes.polled, self._homes.equipment.table
        masks = {"homes": polled.is_polled, "devices": polled.is_polled.take(table.home)}
        for name in self._reports.keys() & arrays:
            if (is_polled := masks.get(AXES[name])) is not None:
                copy_marked(is_polled, self._reports[name], arrays[name])

    def _add_missing_arrays(self, target: TelemetryArrays, answers: Answers) -> None:
        if answers.arrays.keys() - target:
            target |= narrow_arrays(self._read_shard()) | target

    def _read_shard(self) -> TelemetryArrays:
        return self._read_homes(np.ones_like(self.is_own)).arrays | self._read_cell_sums()

    def _read_cell_sums(self) -> TelemetryArrays:
        stored_wh, storable_wh = self._homes.sensors.measure_battery_energy_wh(self.is_own)
        return {"stored_wh": stored_wh, "storable_wh": storable_wh}

    def _list_capabilities(self) -> UInt8Array:
        """An inverter has one reactive mode at a time."""
        homes, polled = self._homes, self._homes.polled
        capabilities = polled.is_direct * np.uint8(REACTIVE_CONTROL * bool(homes.leases.absorption))
        capabilities |= np.uint8(VOLT_VAR_DISABLED)
        capabilities *= ~homes.inverters.has_volt_var
        capabilities |= polled.is_polled * np.uint8(BLOCK_CONTROL | AVAILABILITY_READING)
        capabilities |= (polled.is_direct & homes.leases.pulses.is_capable) * np.uint8(
            PULSE_CONTROL
        )
        return capabilities

    def _read_narrow_answers(self, is_read: BoolArray) -> Answers:
        answers = self._read_homes(is_read)
        return answers._replace(arrays=narrow_arrays(answers.arrays))

    def _read_homes(self, is_read: BoolArray) -> Answers:
        homes, sensors, indices = self._homes, self._homes.sensors, np.flatnonzero(is_read)
        homes.expire_leases()
        devices, flat_indices = find_devices(homes.equipment.table, is_read)
        status, settled_epoch, settled_sequence = homes.leases.report_leases(indices)
        default_export_w, default_import_w = homes.leases.state.default_w
        arrays: TelemetryArrays = {
            "status": status,
            "settled_epoch": settled_epoch,
            "settled_sequence": settled_sequence,
            "default_export_w": gather_values(default_export_w, indices),
            "default_import_w": gather_values(default_import_w, indices),
            "load_w": gather_values(sensors.powers.load_w, indices),
            "voltage_mpu": gather_values(sensors.measure_voltages_mpu(), indices),
            "preferred_w": gather_values(sensors.powers.preferred_w.ravel(), flat_indices),
            "minimum_w": gather_values(sensors.powers.minimum_w.ravel(), flat_indices),
            "maximum_w": gather_values(sensors.powers.maximum_w.ravel(), flat_indices),
        }
        if self._needs_device_readings:
            arrays["measured_w"] = gather_values(sensors.powers.actual_w.ravel(), flat_indices)
            energies_wh = sensors.measure_device_energies_wh(is_read, flat_indices)
            arrays["battery_energy_wh"], arrays["battery_storable_wh"] = energies_wh
        if self._needs_home_readings:
            arrays["net_export_w"], arrays["net_export_var"] = sensors.measure_net_export(indices)
            for name, energy_ws in zip(COUNTER_FIELDS, homes.counters.read_ws, strict=True):
                arrays[name] = gather_values(energy_ws, indices)
            arrays["counter_epoch"] = homes.counters.reboot_count.take(indices).astype(np.int32)
            arrays["capabilities"] = gather_values(self._list_capabilities(), indices)
        if self._needs_device_readings or self._needs_home_readings:
            arrays[READ_TIME] = np.full(len(indices), sensors.measured_s)
        return Answers(indices.astype(np.int32), devices, arrays)
