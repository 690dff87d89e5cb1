"""Passes the heads' leases to the homes, and collects their answers."""

import math
from dataclasses import dataclass
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.gateways.registers import RegisterOrder, encode_values, list_home_names
from cellvpp.gateways.sunspec.energy import ChangeSeries
from cellvpp.gateways.sunspec.home import Home
from cellvpp.gateways.sunspec.homes import Homes
from cellvpp.gateways.sunspec.planning import Limits
from cellvpp.gateways.sunspec.reports import build_meter_reading, build_telemetry
from cellvpp.gateways.sunspec.store import Listing
from cellvpp.gateways.uplink import OLD_REGISTER_TIMEOUT_S, BaseUplink
from cellvpp.grid.model import POLLED_CLASS
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.numerics.arrays import UNKNOWN, Float64Array
from cellvpp.protocol.gateway_frames import (
    NO_LEASE,
    OFFLINE,
    Acknowledgement,
    Envelopes,
    FieldFrame,
    HomeRegister,
    MeterReading,
    Setpoints,
    Telemetry,
)

ACKNOWLEDGEMENT_TIMEOUT_S: Final = 1.2  # a report waits for 2 s


class ShardRegister(RegisterOrder):
    def __init__(self, frame: HomeRegister) -> None:
        super().__init__(frame)
        self.is_active = False  # a head has polled it, so its homes exist
        self.listings: dict[int, Listing] = {}  # by home id, in order
        self.feeder_ids: list[int | None] = [None] * len(frame.home_ids)  # of each home
        if frame.feeder_ids is not None:
            self.feeder_ids = frame.feeder_ids[self.home_cell].tolist()
        ratings_w = {
            "battery": frame.battery_w.tolist(),
            "ev_charger": frame.ev_charger_w.tolist(),
            "solar": frame.solar_w.tolist(),
        }
        for index, name in enumerate(list_home_names(frame)):
            self.listings[int(frame.home_ids[index])] = Listing(
                name,
                frame.shard,
                frame.model_version,
                bool(frame.lease_class[index] != POLLED_CLASS),
                {kind: values[index] for kind, values in ratings_w.items() if values[index]},
                int(frame.battery_wh[index]),
                0 if frame.initial_export_w is None else int(frame.initial_export_w[index]),
                frame.settle_s,
            )


@dataclass
class _PendingAcknowledgement:
    node_id: int
    frame: Setpoints
    register: ShardRegister
    deadline_s: float
    waiting_homes: dict[int, Home]  # by index
    confirmed_w: Float64Array
    end_s: float | None  # when the homes drop the setpoints; None if all those are 0

    def collect_answers(self) -> bool:
        """Return whether a home has answered, or gone offline, since the previous call."""
        count = len(self.waiting_homes)
        for index, home in list(self.waiting_homes.items()):
            self.confirmed_w[index] = confirmed_w = home.get_confirmed_w(self.frame)
            if not math.isnan(confirmed_w) or home.get_status() == OFFLINE:
                del self.waiting_homes[index]
        return len(self.waiting_homes) < count

    def build_frame(self, now_s: float) -> Acknowledgement:
        is_final = not self.waiting_homes or now_s >= self.deadline_s
        confirmed_w = encode_values(self.confirmed_w)
        remaining_s = None if self.end_s is None else max(self.end_s - now_s, 0)
        header = *self.register.header, self.frame.lease_id
        return Acknowledgement(*header, is_final, confirmed_w, remaining_s)


class Uplink(BaseUplink[ShardRegister]):
    def __init__(self, homes: Homes, boot_id: int) -> None:
        super().__init__(boot_id)
        self._homes = homes
        self._series: dict[
            int, dict[int | None, ChangeSeries]
        ] = {}  # by shard, then feeder or None
        self._acknowledgements: dict[tuple[int, LeaseId], _PendingAcknowledgement] = {}
        self._newest_version, self._newest_version_s = 0, math.inf  # and its first poll

    def pop_due_frames(self, now_s: float) -> list[tuple[int, FieldFrame]]:
        frames: list[tuple[int, FieldFrame]] = []
        for key, pending in list(self._acknowledgements.items()):
            if pending.collect_answers() or now_s >= pending.deadline_s:
                frames.append((pending.node_id, frame := pending.build_frame(now_s)))
                if frame.is_final:
                    del self._acknowledgements[key]
        return frames + super().pop_due_frames(now_s)

    def _add_register(self, frame: HomeRegister, now_s: float) -> ShardRegister:
        register = ShardRegister(frame)
        self._homes.add_listings(register.listings)
        return register

    def _remove_register(self, register: ShardRegister) -> None:
        """Its homes stay in the store, and follow their defaults."""

    def _activate_version(self, version: int, register: ShardRegister | None, now_s: float) -> None:
        if version > self._newest_version:
            self._newest_version, self._newest_version_s = version, now_s
        if register:
            self._list_homes(register, now_s)
            self._homes.reset_unlisted_homes(version, register.frame.shard)
        # A shard that has lost all its homes sends no register.
        if register is None or now_s >= self._newest_version_s + OLD_REGISTER_TIMEOUT_S:
            self._homes.reset_unlisted_homes(version, None)
        if register is None:
            self._homes.store.save_records()

    def _list_homes(self, register: ShardRegister, now_s: float) -> list[Home]:
        """The first call for `register` makes it active."""
        if not register.is_active:
            self._homes.activate_listings(register.listings)
        homes = [self._homes.by_id[home_id] for home_id in register.listings]
        if not register.is_active:
            timing, register.is_active = self._homes.timing, True
            delay_s = timing.read_interval_s + timing.max_write_delay_s
            series = self._series.setdefault(register.frame.shard, {})
            for home, feeder_id in zip(homes, register.feeder_ids, strict=True):
                home.counters.series = [
                    series.setdefault(key, ChangeSeries(now_s, delay_s))
                    for key in {None, feeder_id}
                ]
        return homes

    def _accept_envelopes(self, frame: Envelopes, register: ShardRegister, is_newest: bool) -> None:
        homes = self._list_homes(register, frame.token.time_s)
        unknown_w = np.full(len(homes), UNKNOWN)
        defaults_w = [
            unknown_w if each is None else each
            for each in (frame.default_export_w, frame.default_import_w)
        ]
        rows = np.transpose([frame.export_limit_w, frame.import_limit_w, *defaults_w]).tolist()
        durations_s = frame.duration_s[register.home_cell].tolist()
        for home, row, duration_s in zip(homes, rows, durations_s, strict=True):
            if row[0] != NO_LEASE and home.accept_envelope(frame, duration_s, Limits(*row[:2])):
                if row[2] != UNKNOWN:
                    home.record.default_export_w = row[2]
                if row[3] != UNKNOWN:
                    home.record.default_import_w = row[3]
        if any(each is not unknown_w for each in defaults_w):
            self._homes.store.save_records()

    def _accept_setpoints(
        self, node_id: int, frame: Setpoints, register: ShardRegister, now_s: float
    ) -> Acknowledgement:
        homes = self._list_homes(register, now_s)
        changes_w = np.bincount(register.devices[1], frame.change_w, len(homes)).tolist()
        is_addressed = frame.addressed[register.home_cell].tolist()
        waiting_homes = {}
        for index, home in enumerate(homes):
            if is_addressed[index]:
                home.accept_setpoints(frame, changes_w[index])
            is_held = (home.setpoints.shard, home.setpoints.id) == (frame.shard, frame.lease_id)
            if is_addressed[index] or is_held:
                waiting_homes[index] = home
        deadline_s, confirmed_w = now_s + ACKNOWLEDGEMENT_TIMEOUT_S, np.full(len(homes), np.nan)
        end_s = None
        if any(home.setpoints.value for home in waiting_homes.values()):
            end_s = frame.token.time_s + frame.duration_s - self._homes.timing.lease_margin_s
        pending = _PendingAcknowledgement(
            node_id, frame, register, deadline_s, waiting_homes, confirmed_w, end_s
        )
        pending.collect_answers()
        self._acknowledgements.pop((frame.shard, frame.lease_id), None)
        if waiting_homes:
            self._acknowledgements[frame.shard, frame.lease_id] = pending
        return pending.build_frame(now_s)

    def _build_telemetry(
        self, register: ShardRegister, token: Token, lease_id: LeaseId, setpoints_id: LeaseId
    ) -> Telemetry:
        homes = self._list_homes(register, token.time_s)
        self._homes.store.save_records()
        series = self._series[register.frame.shard]
        feeder_ids = sorted({each for each in register.feeder_ids if each is not None})
        return replace(
            build_telemetry(register, homes, token, lease_id, setpoints_id),
            change_series=series[None].list_points(token.time_s),
            feeder_series=[(each, series[each].list_points(token.time_s)) for each in feeder_ids],
        )

    def _build_reading(
        self, register: ShardRegister, sequence: int | None, now_s: float
    ) -> MeterReading:
        return build_meter_reading(register, self._list_homes(register, now_s), sequence, now_s)
