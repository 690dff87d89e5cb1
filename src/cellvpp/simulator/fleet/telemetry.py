"""Collects the homes' answers to polls, and builds the gateway's `Telemetry` from them.

A home answers with what it measures when the poll reaches it. An answer that is too late for its
own poll counts for the next one, with those older values.
"""

from collections.abc import Callable
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.arrays import BoolArray, Int32Array, Selection
from cellvpp.compiler import kernel
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.protocol.gateway_frames import (
    ARRAY_AXES,
    LAPSED,
    OFFLINE,
    REACTIVE_CONTROL,
    VOLTAGE_RESPONSE,
    Poll,
    Telemetry,
)
from cellvpp.simulator.fleet.equipment import gather_devices
from cellvpp.simulator.fleet.homes import SimulatedHomes
from cellvpp.simulator.fleet.link import Exchange, Link, Transfer, select_answers
from cellvpp.simulator.fleet.settings import FleetSettings

_READ_TIME: Final = "read_s"  # becomes `reading_age_ms`
_AXES: Final = {**ARRAY_AXES[Telemetry], _READ_TIME: "homes"}

_Answers = dict[str, NDArray[Any]]  # the arrays of `Telemetry`, by field name


class _Poll(NamedTuple):
    transfer: Transfer
    answers: _Answers  # valid where the poll was delivered; empty if the link has no delay


class TelemetryCollector:
    def __init__(self, homes: SimulatedHomes, link: Link, own_homes: Selection) -> None:
        self.is_own = np.zeros(len(homes.leases.state.is_leased), np.bool_)
        self.is_own[own_homes] = True
        self._needs_device_readings = self._needs_home_readings = False
        self._homes, self._link = homes, link
        self._envelope_id = LeaseId(0, 0)
        self._polls: list[_Poll] = []
        self._received: _Answers = {}  # each home's newest answer, while the link has delay
        self._reports: _Answers = {}  # of the polled homes
        self.has_report = np.zeros_like(self.is_own)  # it did not miss its last poll
        self._is_online = np.zeros(len(homes.leases.state.is_leased), np.bool_)
        self.is_awaited = ~self._is_online  # online in the last telemetry, if there was one

    def observe_envelopes(self, lease_id: LeaseId) -> None:
        self._envelope_id = max(lease_id, self._envelope_id)

    def select_readings(self, poll: Poll) -> None:
        needs = poll.needs_device_readings, poll.needs_home_readings
        self._needs_device_readings, self._needs_home_readings = needs

    def start_poll(self, timeout_s: float, on_finish: Callable[[], None]) -> None:
        answers: _Answers = {}
        has_delay = self._link.max_delay_s > 0
        if has_delay and not self._received:
            self._received = self._read_homes()

        def read_homes(is_delivered: BoolArray) -> None:
            if has_delay:
                self._merge_answers(answers, self._read_homes(), is_delivered)

        def collect_answers(_: BoolArray, is_final: bool) -> None:
            if is_final:
                on_finish()

        exchange = Exchange(read_homes, collect_answers, self.is_awaited, timeout_s)
        self._polls.append(_Poll(self._link.create_transfer(exchange), answers))
        self._polls[-1].transfer.start()

    def record_reports(self, is_due: BoolArray, is_served: BoolArray) -> None:
        self.has_report = np.where(is_due, is_served, self.has_report)
        self._merge_answers(self._reports, self._read_homes(), is_served)

    def create_telemetry(self, header: tuple[int, int, int], token: Token) -> Telemetry:
        self._receive_answers(token.time_s)
        if not self._link.max_delay_s:
            self._received = {}
        arrays = dict(self._received or self._read_homes())
        is_online, polled = self._is_online, self._homes.polled
        if len(polled.indices):
            reports = {name: self._reports[name] for name in self._reports.keys() & arrays}
            self._merge_answers(arrays, reports, polled.is_polled)
            arrays |= polled.report_fetches(token.time_s)
            arrays["status"] = arrays["status"].copy()
            arrays["status"][polled.find_lapsed_homes(token.time_s)] = LAPSED
            is_online = self.has_report | (is_online & polled.is_direct)
            # The gateway turns its own token into the end time that such a home is given.
            self._homes.leases.record_tokens(polled.is_polled & self.is_own, token.time_s, None)
        offline = np.full_like(arrays["status"], OFFLINE)
        arrays["status"] = select_answers(is_online, arrays["status"], offline)
        if (read_s := arrays.pop(_READ_TIME, None)) is not None:
            arrays["reading_age_ms"] = np.rint(1000 * (token.time_s - read_s)).astype(np.int32)
        gateway, shard, model_version = header
        return Telemetry(gateway, shard, model_version, token, self._envelope_id, **arrays)

    def _receive_answers(self, now_s: float) -> None:
        has_answered, is_overdue = np.zeros((2, len(self._is_online)), np.bool_)
        self._homes.expire_leases()
        for transfer, answers in self._polls:
            is_new, is_missing = transfer.pop_answers()
            self._homes.leases.record_tokens(is_new, transfer.started_s, transfer.delay_s)
            has_answered |= is_new
            is_overdue |= is_missing
            if answers and self._received:
                self._merge_answers(self._received, answers, is_new, transfer.is_complete)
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

    def _read_homes(self) -> _Answers:
        homes = self._homes
        homes.expire_leases()
        powers, table = homes.sensors.powers, homes.equipment.table
        stored_wh, storable_wh = homes.sensors.measure_battery_energy_wh(self.is_own)
        status, settled_epoch, settled_sequence = homes.leases.report_leases()
        default_export_w, default_import_w = homes.leases.state.default_w.copy()
        answers: _Answers = {
            "status": status,
            "settled_epoch": settled_epoch,
            "settled_sequence": settled_sequence,
            "default_export_w": default_export_w,
            "default_import_w": default_import_w,
            "load_w": powers.load_w.copy(),
            "voltage_mpu": homes.sensors.measure_voltages_mpu(),
            "preferred_w": gather_devices(table, powers.preferred_w),
            "minimum_w": gather_devices(table, powers.minimum_w),
            "maximum_w": gather_devices(table, powers.maximum_w),
            "stored_wh": stored_wh,
            "storable_wh": storable_wh,
        }
        if self._needs_device_readings:
            answers["measured_w"] = gather_devices(table, powers.actual_w)
            answers["battery_energy_wh"] = gather_devices(
                table, homes.sensors.measure_usable_energy_wh()
            )
        if self._needs_home_readings:
            answers["net_export_w"], answers["net_export_var"] = homes.sensors.measure_net_export()
            is_responsive = homes.polled.is_direct & bool(homes.leases.response)
            # An inverter has one reactive mode at a time.
            capabilities = VOLTAGE_RESPONSE | REACTIVE_CONTROL * (not homes.inverters.response)
            answers["capabilities"] = is_responsive * np.uint8(capabilities)
        if self._needs_device_readings or self._needs_home_readings:
            answers[_READ_TIME] = np.full(len(status), homes.sensors.measured_s)
        return answers

    def _merge_answers(
        self, target: _Answers, source: _Answers, is_new: BoolArray, has_new_sums: bool = False
    ) -> None:
        """Copy the homes in `is_new`. A sum per cell is as old as its slowest home's answer."""
        table = self._homes.equipment.table
        masks = {
            "homes": is_new,
            "devices": _mark_devices(table.home, is_new),
            "cells": np.full(len(table.home_start) - 1, has_new_sums),
        }
        for name, values in source.items():
            target[name] = select_answers(masks[_AXES[name]], values, target.get(name, values))


@kernel
def _mark_devices(device_home: Int32Array, is_home_marked: BoolArray) -> BoolArray:
    is_marked = np.empty(len(device_home), np.bool_)
    for device in range(len(device_home)):
        is_marked[device] = is_home_marked[np.uint32(device_home[device])]
    return is_marked
