"""Builds the frames that report one shard's homes to its head."""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from cellvpp.gateways.registers import RegisterOrder, encode_values
from cellvpp.gateways.sunspec.home import Home
from cellvpp.leases.terms import NO_LEASE_ID, LeaseId, Token
from cellvpp.numerics.arrays import BATTERY, KIND_COUNT, SOLAR, Float64Array, Int32Array
from cellvpp.protocol.gateway_frames import (
    COUNTER_MODULUS,
    GATEWAY_DEPENDENCE,
    OFFLINE,
    VOLT_VAR_DISABLED,
    MeterReading,
    Telemetry,
)

_NO_BATTERY_ROOM_W: Final = 50


class _Powers(NamedTuple):
    """One device's entries in `Telemetry`."""

    preferred_w: float = math.nan
    minimum_w: float = math.nan
    maximum_w: float = math.nan
    measured_w: float = math.nan


def build_telemetry(
    register: RegisterOrder,
    homes: Sequence[Home],
    token: Token,
    lease_id: LeaseId,
    setpoints_id: LeaseId,
) -> Telemetry:
    status = np.array([home.get_status() for home in homes], np.uint8)
    has_sample = np.array([home.sample is not None for home in homes])
    rows = [
        (
            each.equipment.load_w,
            each.sample.load_w if each.sample else math.nan,
            each.equipment.net_export_w,
            each.equipment.voltage_v,
            each.equipment.stored_wh,
            each.equipment.storable_wh,
            token.time_s - each.read_s,
            each.counters.net_export_ws,
            each.counters.change_ws,
        )
        for each in homes
    ]
    columns = np.where(has_sample & (status != OFFLINE), np.array(rows).T, np.nan)
    load_w, apparent_load_w, net_export_w, voltage_v, stored_wh, storable_wh = columns[:6]
    age_s, net_export_ws, change_ws = columns[6:]
    powers_w = np.full((len(_Powers._fields), KIND_COUNT, len(homes)), np.nan)
    powers_w[:, BATTERY] = np.transpose([_describe_battery(home) for home in homes])
    powers_w[:, SOLAR] = np.transpose([_describe_solar(home) for home in homes])
    preferred_w, minimum_w, maximum_w, measured_w = (
        encode_values(each[register.devices]) for each in powers_w
    )
    kinds, device_homes = register.devices
    settled_ids = [
        home.settled_id if home.envelope.shard == register.frame.shard else NO_LEASE_ID
        for home in homes
    ]
    settled_epoch, settled_sequence = np.array(settled_ids, np.int32).T.copy()
    defaults_w = np.transpose([home.compute_held_default() for home in homes])
    is_estimated = np.isnan(load_w) & ~np.isnan(net_export_w)
    return Telemetry(
        *register.header,
        token=token,
        lease_id=lease_id,
        setpoints_id=setpoints_id,
        status=status,
        settled_epoch=settled_epoch,
        settled_sequence=settled_sequence,
        default_export_w=encode_values(defaults_w[0]),
        default_import_w=encode_values(defaults_w[1]),
        load_w=encode_values(load_w),
        estimated_load_w=encode_values(np.where(is_estimated, apparent_load_w.clip(0), np.nan)),
        voltage_mpu=encode_values(1000 * voltage_v / register.nominal_voltage_v),
        preferred_w=preferred_w,
        minimum_w=minimum_w,
        maximum_w=maximum_w,
        measured_w=measured_w,
        stored_wh=register.sum_by_cell(stored_wh),
        storable_wh=register.sum_by_cell(storable_wh),
        battery_energy_wh=encode_values(np.where(kinds == BATTERY, stored_wh[device_homes], 0)),
        battery_storable_wh=encode_values(np.where(kinds == BATTERY, storable_wh[device_homes], 0)),
        reading_age_ms=encode_values(1000 * age_s),
        net_export_w=encode_values(net_export_w),
        net_export_ws=_encode_counter(net_export_ws),
        change_ws=_encode_counter(change_ws),
        curtailed_dispatch_ws=_encode_counter(0 * change_ws),
        counter_epoch=np.array([home.counters.epoch for home in homes], np.int32),
        capabilities=np.array([_compute_capabilities(home) for home in homes], np.uint8),
        is_solar_hidden=np.array([home.is_solar_limited() for home in homes], np.uint8),
        faults=np.array([home.compute_faults() for home in homes], np.uint8),
    )


def build_meter_reading(
    register: RegisterOrder, homes: Sequence[Home], sequence: int | None, now_s: float
) -> MeterReading:
    rows = [
        (
            1,
            now_s - home.read_s,
            home.equipment.net_export_w,
            *(sample.battery_w, 0, sample.solar_w),
            *(home.battery_change_w, 0, home.solar_change_w),
        )
        if (sample := home.sample) and home.get_status() != OFFLINE
        else (0,) * (3 + 2 * KIND_COUNT)
        for home in homes
    ]
    columns, sum_by_cell = np.array(rows, float).T, register.sum_by_cell
    is_read, age_s, net_export_w = columns[:3]
    net_export_w = register.discard_impossible_exports(net_export_w)
    powers_w, changes_w = columns[3:].reshape(2, KIND_COUNT, len(homes))
    home_count, is_estimated = sum_by_cell(is_read), np.isnan(net_export_w)
    return MeterReading(
        *register.header,
        sequence,
        change_w=sum_by_cell(changes_w.sum(axis=0)),
        net_export_w=sum_by_cell(np.where(is_estimated, powers_w.sum(axis=0), net_export_w)),
        home_count=home_count,
        estimated_home_count=sum_by_cell(is_estimated),
        mean_age_ms=encode_values(sum_by_cell(1000 * age_s) / home_count.clip(1)),
        kind_power_w=np.column_stack([sum_by_cell(each) for each in powers_w]).ravel(),
        kind_change_w=np.column_stack([sum_by_cell(each) for each in changes_w]).ravel(),
    )


def _describe_battery(home: Home) -> _Powers:
    if not ((sample := home.sample) and "battery" in home.equipment.ready_inverters):
        return _Powers()
    return _Powers(
        sample.preferred_battery_w, sample.min_battery_w, sample.max_battery_w, sample.battery_w
    )


def _describe_solar(home: Home) -> _Powers:
    """It offers no decrease. Limited solar power that no battery can take asks for its rating."""
    if not ((sample := home.sample) and "solar" in home.equipment.ready_inverters):
        return _Powers()
    is_battery_saturated = home.plan.baseline_battery_w < sample.min_battery_w + _NO_BATTERY_ROOM_W
    is_hidden = is_battery_saturated and home.is_solar_limited()
    solar_w = min(sample.solar_w, sample.max_solar_w)
    preferred_w = sample.max_solar_w if is_hidden else solar_w
    return _Powers(preferred_w, solar_w, preferred_w, sample.solar_w)


def _compute_capabilities(home: Home) -> int:
    inverters = home.equipment.inverters
    has_no_curve = all(
        kind in inverters and inverters[kind].is_volt_var_disabled
        for kind in home.record.listing.ratings_w.keys() - {"ev_charger"}
    )
    return VOLT_VAR_DISABLED * has_no_curve | GATEWAY_DEPENDENCE * bool(inverters)


def _encode_counter(energy_ws: Float64Array) -> Int32Array:
    return encode_values(np.rint(energy_ws) % COUNTER_MODULUS)
