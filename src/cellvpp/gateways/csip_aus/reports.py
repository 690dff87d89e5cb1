"""Builds the frames that report one shard's homes to its head."""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.gateways.csip_aus.homes import (
    READING_COLUMNS,
    HomeTable,
    compute_least_rise_w,
    compute_peak_limits_w,
    get_followed_limits_w,
)
from cellvpp.gateways.csip_aus.loads import estimate_device_w, estimate_load_w, estimate_site_w
from cellvpp.gateways.csip_aus.starts import find_overdue_responses
from cellvpp.grid.model import POLLED_CLASS
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.numerics.arrays import (
    EV_CHARGER,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
)
from cellvpp.protocol.gateway_frames import (
    CAP_UNCONFIRMED,
    LAPSED,
    LEASED,
    NO_ANSWER,
    OFFLINE,
    PREFERRED_LOWER_BOUND,
    PREFERRED_OUTDATED,
    VOLT_VAR_DISABLED,
    Acknowledgement,
    HomeRegister,
    MeterReading,
    Setpoints,
    Telemetry,
)

POWER_TOLERANCE_W: Final = 50  # a reading this close to a limit counts as being at that limit
_MAX_AGE_S: Final = 86_400
# A lower bound is outdated once a higher limit allows this fraction of the rating more. Limits
# vary a little between polls, and a new reading interrupts the cap.
_MAX_UNREAD_FRACTION: Final = 0.1


class _DeviceEstimate(NamedTuple):
    """One kind of device at each home."""

    preferred_w: Float64Array
    offered_w: Float64Array  # the power that a cap can remove; NaN if no reading shows it
    read_s: Float64Array  # of the reading that is repeated; NaN unless a cap hides the power
    is_lower_bound: BoolArray  # a limit hid the power before its cap did
    is_outdated: BoolArray  # that limit has risen since


class ShardRegister:
    """The array orders of one shard in one model version."""

    def __init__(self, frame: HomeRegister, homes: HomeTable) -> None:
        self.frame = frame
        self.header = (frame.gateway, frame.shard, frame.model_version)
        self.indices = homes.add_register(frame)
        self.home_cell = np.arange(len(frame.cell_ids)).repeat(frame.home_counts)
        nominal_v = frame.nominal_voltage_v
        self.nominal_voltage_v = np.nan if nominal_v is None else nominal_v[self.home_cell]
        kinds, device_homes = np.nonzero([frame.battery_w, frame.ev_charger_w, frame.solar_w])
        order = self.home_cell[device_homes].argsort(kind="stable")
        self.devices = (kinds[order], device_homes[order])  # indexes a (kinds, homes) array
        self.lengths = {
            "cells": len(frame.cell_ids),
            "homes": len(frame.home_ids),
            "devices": len(order),
        }

    def sum_by_cell(self, values: NDArray[Any]) -> Int32Array:
        return _encode_values(np.bincount(self.home_cell, np.nan_to_num(values)))


class ShardReport:
    """A shard's homes at `now_s`. Contacts and readings expire after two poll intervals."""

    def __init__(self, register: ShardRegister, homes: HomeTable, now_s: float) -> None:
        self._register, self._homes, terms = register, homes, homes.terms
        self._rows = rows = homes.rows.take(register.indices)
        self._is_online = rows["contact_expiry_s"] > now_s
        self._is_online &= register.frame.lease_class == POLLED_CLASS
        self._is_leased = rows["started_expiry_s"] > now_s
        self._is_overdue = find_overdue_responses(rows, now_s)
        self._followed_w = get_followed_limits_w(rows, now_s).T
        has_reading = self._is_online & (rows["reading_expiry_s"] > now_s)
        self._age_ms = np.where(has_reading, 1000 * (now_s - rows["reading_s"]), np.nan)
        for name in READING_COLUMNS:
            rows[name][~has_reading] = np.nan
        site_w, device_w = rows["site_export_w"], rows["device_export_w"]
        self._has_load = rows["is_reading_complete"] & ~np.isnan(device_w - site_w)
        self._device_w = estimate_device_w(rows)
        # A cap bounds one kind's gross power, which a net reading of several kinds does not show.
        frame, generation_w = register.frame, rows["generation_w"]
        has_one_kind = (frame.solar_w == 0) | (frame.ev_charger_w == 0)
        self._has_gross_powers = ~np.isnan(np.where(has_one_kind, device_w, generation_w))
        self._has_gross_powers &= frame.battery_w == 0
        is_split = self._has_gross_powers & ~has_one_kind
        self._solar_w = np.where(is_split, generation_w, self._device_w).clip(0, frame.solar_w)
        charging_w = np.where(is_split, device_w - generation_w, self._device_w)
        self._charging_w = charging_w.clip(-frame.ev_charger_w, 0)
        caps_w = np.stack([rows["ramp_start_w"].T[2:], self._followed_w[2:]])
        highest_caps_w = caps_w.max(axis=0, initial=-np.inf, where=np.isfinite(caps_w))
        self._limits_w = self._compute_limits_at_reading(now_s, terms.settle_s)
        self._is_solar_hidden, self._is_charging_hidden = map(
            self._find_hidden,
            (self._solar_w, -self._charging_w),
            (rows["available_w"], -rows["charging_w"]),
            self._limits_w[2:] - POWER_TOLERANCE_W,
            highest_caps_w + POWER_TOLERANCE_W,
        )
        self._load_w = estimate_load_w(
            rows,
            compute_peak_limits_w(rows, now_s, terms.settle_s),
            self._charging_w < -POWER_TOLERANCE_W,
            self._is_solar_hidden | self._is_charging_hidden,
        )
        self._site_w = estimate_site_w(rows, self._load_w)

    def build_telemetry(self, token: Token, lease_id: LeaseId, setpoints_id: LeaseId) -> Telemetry:
        rows, register = self._rows, self._register
        status = np.where(self._is_online, np.where(self._is_leased, LEASED, LAPSED), OFFLINE)
        preferred_w, offered_w, measured_w, read_s = np.full((4, KIND_COUNT, len(rows)), np.nan)
        measured_w[SOLAR] = self._solar_w
        measured_w[EV_CHARGER] = self._charging_w
        cap_flags = np.tile(self._is_overdue * np.uint8(CAP_UNCONFIRMED), (KIND_COUNT, 1))
        for kind, estimate in (
            (SOLAR, self._update_available_w()),
            (EV_CHARGER, self._update_charging_w()),
        ):
            preferred_w[kind], offered_w[kind], read_s[kind], is_lower_bound, is_outdated = estimate
            cap_flags[kind, is_lower_bound] |= PREFERRED_LOWER_BOUND
            cap_flags[kind, is_outdated] |= PREFERRED_OUTDATED
        self._homes.rows["estimated_load_w"][register.indices] = self._load_w
        preferred_w, offered_w = preferred_w[register.devices], offered_w[register.devices]
        preferred_age_s = (token.time_s - read_s[register.devices]).clip(0, _MAX_AGE_S)
        settled_id = rows["settled_id"] * (rows["shard"] == register.frame.shard)
        no_energy_wh = np.zeros(register.lengths["cells"], np.int32)
        fetched_s = np.maximum(rows["started_s"], rows["empty_poll_s"])
        fetched_s[fetched_s <= token.time_s - _MAX_AGE_S] = np.nan
        export_w, import_w, generation_cap_w, load_cap_w = np.where(
            np.isfinite(rows["started_s"]), rows["started_limits_w"].T, UNKNOWN
        ).copy()
        voltage_mpu, opposite_voltage_mpu = self._sort_voltages_mpu()
        return Telemetry(
            *register.header,
            token=token,
            lease_id=lease_id,
            setpoints_id=setpoints_id,
            status=status.astype(np.uint8),
            settled_epoch=(settled_id >> 32).astype(np.int32),
            settled_sequence=settled_id.astype(np.int32),
            default_export_w=rows["served_default_w"][:, 0].copy(),
            default_import_w=rows["served_default_w"][:, 1].copy(),
            load_w=_encode_values(np.where(self._has_load, self._load_w, np.nan)),
            voltage_mpu=voltage_mpu,
            preferred_w=_encode_values(preferred_w),
            minimum_w=_encode_values(np.minimum(offered_w, 0)),
            maximum_w=_encode_values(np.maximum(offered_w, 0)),
            stored_wh=no_energy_wh,
            storable_wh=no_energy_wh,
            reading_age_ms=_encode_values(self._age_ms),
            measured_w=_encode_values(measured_w[register.devices]),
            net_export_w=_encode_values(rows["site_export_w"]),
            net_export_var=_encode_values(rows["site_export_var"]),
            capabilities=rows["is_volt_var_disabled"] * np.uint8(VOLT_VAR_DISABLED),
            fetch_age_ms=_encode_values(1000 * (token.time_s - fetched_s)),
            fetched_duration_ms=_encode_values(
                1000 * (rows["started_expiry_s"] - fetched_s).clip(0)
            ),
            export_limit_w=export_w,
            import_limit_w=import_w,
            generation_cap_w=generation_cap_w,
            load_cap_w=load_cap_w,
            preferred_age_ms=_encode_values(1000 * preferred_age_s),
            import_limit_includes_load=np.ones(len(rows), np.uint8),
            needs_defaults=self._needs_defaults(lease_id),
            estimated_load_w=_encode_values(np.where(self._has_load, np.nan, self._load_w)),
            cap_flags=cap_flags[register.devices],
            opposite_voltage_mpu=opposite_voltage_mpu,
        )

    def build_acknowledgement(self, frame: Setpoints) -> Acknowledgement:
        """Polled homes take no setpoints, so each confirms 0."""
        has_answer = self._is_online & (frame.addressed[self._register.home_cell] != 0)
        confirmed_w = np.where(has_answer, 0, NO_ANSWER).astype(np.int32)
        return Acknowledgement(*self._register.header, frame.lease_id, True, confirmed_w)

    def build_meter_reading(self, sequence: int | None) -> MeterReading:
        sum_by_cell = self._register.sum_by_cell
        export_limit_w, import_limit_w, generation_cap_w, load_cap_w = self._limits_w
        allowed_w = export_limit_w + self._load_w
        rows = self._rows
        baseline_w = np.minimum(np.fmin(rows["available_w"], rows["available_least_w"]), allowed_w)
        home_count = sum_by_cell(~np.isnan(self._site_w))
        available_w = import_limit_w + self._solar_w - self._load_w
        demand_w = np.fmax(rows["charging_w"], -rows["charging_least_w"])
        demand_w = np.maximum(demand_w, -available_w.clip(0))
        change_w = np.where(generation_cap_w < baseline_w, self._solar_w - baseline_w, 0)
        change_w += np.where(load_cap_w < -demand_w, self._charging_w - demand_w, 0)
        kinds_w = self._device_w - self._charging_w - self._solar_w, self._charging_w, self._solar_w
        kinds_w[0][self._register.frame.battery_w == 0] = 0
        kind_power_w = np.column_stack([sum_by_cell(power_w) for power_w in kinds_w]).ravel()
        return MeterReading(
            *self._register.header,
            sequence,
            change_w=sum_by_cell(change_w),
            net_export_w=sum_by_cell(self._site_w),
            home_count=home_count,
            mean_age_ms=np.full_like(home_count, UNKNOWN),
            kind_power_w=kind_power_w,
            kind_change_w=np.zeros_like(kind_power_w),
            estimated_home_count=home_count - sum_by_cell(~np.isnan(self._rows["site_export_w"])),
        )

    def _sort_voltages_mpu(self) -> Int32Array:
        """Return the extremes of each home's phases, (2, homes), the farther from 1 pu first."""
        highest_v = self._rows["voltage_v"]
        lowest_v = np.fmin(self._rows["lowest_voltage_v"], highest_v)  # older records have none
        voltages_pu = np.stack([highest_v, lowest_v]) / self._register.nominal_voltage_v
        is_low = voltages_pu.mean(axis=0) < 1
        return _encode_values(1000 * np.where(is_low, voltages_pu[::-1], voltages_pu))

    def _needs_defaults(self, lease_id: LeaseId) -> bool:
        """Whether a row's default may differ from the ledger's without the head noticing.

        A head compares only the reported defaults, of the homes to which it sends a lease.
        """
        rows = self._rows
        is_unleased = (rows["lease_id"] != max(lease_id.pack(), 1)) | (rows["round_version"] < 0)
        is_unreported = (rows["default_w"] != rows["served_default_w"]).any(axis=1)
        has_polled = np.isfinite(rows["contact_expiry_s"])
        may_differ = is_unleased | (has_polled & (is_unreported | ~self._is_online))
        return bool(may_differ[self._register.frame.lease_class == POLLED_CLASS].any())

    def _compute_limits_at_reading(self, now_s: float, ramp_s: float) -> Float64Array:
        """Return the lowest limits during the period of each home's reading, (4, homes).

        A reading is an average, so a home at or above these may have been curtailed.
        """
        rows, end_s = self._rows, now_s - self._age_ms / 1000
        start_s = end_s - rows["reading_duration_s"]
        previous_w, ramp_start_w = rows["previous_limits_w"], rows["ramp_start_w"]
        followed_w = get_followed_limits_w(rows, now_s)
        site_w = estimate_site_w(rows, np.nan_to_num(rows["last_load_w"]))
        no_generation_w = np.fmin(site_w - self._solar_w, 0)
        for limits_w in (previous_w, ramp_start_w, followed_w):  # as a negative limit is served
            np.copyto(limits_w[:, 0], no_generation_w, where=limits_w[:, 0] < 0)
        ramped_w = np.minimum(
            followed_w, ramp_start_w + compute_least_rise_w(rows, start_s, ramp_s)
        )
        ramped_w[np.maximum(end_s, rows["newest_reading_s"]) < rows["started_s"]] = np.inf
        previous_w[~(start_s < rows["started_s"])] = np.inf
        return np.asarray(np.minimum(previous_w, ramped_w).T)

    def _update_available_w(self) -> _DeviceEstimate:
        """Estimate the solar power without curtailment, which no client reports.

        At the generation cap it is the previous estimate. At the export limit, or without a
        reading, it is the rating.
        """
        export_limit_w, _, generation_cap_w, _ = self._limits_w - POWER_TOLERANCE_W
        is_hidden = self._is_solar_hidden
        is_limited = (self._site_w >= export_limit_w) | np.isnan(self._solar_w)
        is_limited &= ~(self._solar_w >= generation_cap_w)
        available_w = np.where(is_limited, self._register.frame.solar_w, self._solar_w)
        least_w = np.where(is_limited, np.nan_to_num(self._solar_w), np.nan)
        is_offered = self._has_gross_powers
        return self._store_estimate("available", available_w, least_w, is_hidden, is_offered)

    def _update_charging_w(self) -> _DeviceEstimate:
        """Estimate the EV demand: as before at the load cap, and the rating at the import limit.

        Household load alone can reach that limit. An idle charger then asks for capacity, as a
        vehicle may be waiting, but offers nothing.
        """
        _, import_limit_w, _, load_cap_w = self._limits_w - POWER_TOLERANCE_W
        power_w, rated_w = -self._charging_w, -self._register.frame.ev_charger_w
        is_hidden = self._is_charging_hidden
        is_limited = (-self._site_w >= import_limit_w) & ~(power_w >= load_cap_w) & ~is_hidden
        is_waiting = is_limited & (power_w <= POWER_TOLERANCE_W)
        demand_w = np.where(is_limited & ~is_waiting, rated_w, self._charging_w)
        is_offered = self._has_gross_powers & ~is_waiting
        least_w = np.where(is_limited & ~is_waiting, np.nan_to_num(power_w), np.nan)
        estimate = self._store_estimate("charging", demand_w, least_w, is_hidden, is_offered)
        return estimate._replace(preferred_w=np.where(is_waiting, rated_w, estimate.preferred_w))

    def _find_hidden(
        self,
        power_w: Float64Array,
        previous_w: Float64Array,
        cap_w: Float64Array,
        highest_cap_w: Float64Array,
    ) -> BoolArray:
        """Mark the devices whose cap may hold them below their uncapped power. All are magnitudes.

        `highest_cap_w`, of the last two controls, can exceed the estimate `previous_w`, because
        the head fits caps to the present weather.
        """
        is_capped = np.isfinite(cap_w) & ~np.isnan(previous_w)
        is_at_cap = is_capped & (power_w >= cap_w)
        is_at_cap &= (power_w < previous_w) | (power_w <= highest_cap_w)
        return np.where(self._has_gross_powers, is_at_cap, is_capped)

    def _store_estimate(
        self,
        name: str,
        read_w: Float64Array,
        least_w: Float64Array,
        is_hidden: BoolArray,
        is_offered: BoolArray,
    ) -> _DeviceEstimate:
        """Write `read_w` to the column `name`_w, except where a cap hides the power.

        Where `read_w` is an assumed rating, `least_w` is the magnitude that was read, and otherwise
        NaN. A rating only requests capacity, so a capped device reports `least_w` instead.
        """
        rows, indices = self._rows, self._register.indices
        power_w = np.where(is_hidden, rows[f"{name}_w"], read_w)
        read_s = np.where(is_hidden, rows[f"{name}_read_s"], rows["reading_s"])
        self._homes.rows[f"{name}_w"][indices] = power_w
        self._homes.rows[f"{name}_read_s"][indices] = read_s
        least_w = np.where(is_hidden, rows[f"{name}_least_w"], least_w)
        self._homes.rows[f"{name}_least_w"][indices] = least_w
        side = ("available", "charging").index(name)
        limit_w, cap_w = self._followed_w[side::2]
        # `_limits_w` assumes the slowest ramp, so a reading above it shows the limit better.
        read_limit_w = np.fmax(self._limits_w[side], -self._site_w if side else self._site_w)
        read_limit_w = np.where(is_hidden, rows[f"{name}_limit_w"], read_limit_w)
        self._homes.rows[f"{name}_limit_w"][indices] = read_limit_w
        is_lower_bound = (is_hidden | np.isfinite(cap_w)) & ~np.isnan(least_w)
        margin_w = _MAX_UNREAD_FRACTION * abs(power_w)
        is_outdated = is_lower_bound & (least_w + margin_w < abs(power_w))
        is_outdated &= (limit_w >= 0) & (limit_w > read_limit_w + margin_w)
        power_w = np.where(is_lower_bound, np.copysign(least_w, power_w), power_w)
        offered_w = np.where(is_offered | is_hidden, power_w, np.nan)
        read_s = np.where(is_hidden, read_s, np.nan)
        return _DeviceEstimate(power_w, offered_w, read_s, is_lower_bound, is_outdated)


def _encode_values(values: NDArray[Any]) -> Int32Array:
    """Round to int32. NaN and values outside its range become `UNKNOWN`."""
    return np.where(np.abs(values) < 2**31 - 1, np.rint(values), UNKNOWN).astype(np.int32)
