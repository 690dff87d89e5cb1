"""Builds the frames that report one shard's homes to its head."""

from typing import Any, Final

import numpy as np

from cellvpp.gateways.csip_aus import batteries
from cellvpp.gateways.csip_aus.evidence import (
    ENERGISE_MODE,
    compute_faults,
    compute_held_defaults_w,
)
from cellvpp.gateways.csip_aus.homes import (
    POWER_TOLERANCE_W,
    READING_COLUMNS,
    HomeTable,
    find_block_readings,
)
from cellvpp.gateways.csip_aus.loads import estimate_device_w, estimate_load_w, estimate_site_w
from cellvpp.gateways.csip_aus.measurements import MAX_SKEW_S
from cellvpp.gateways.csip_aus.ramps import (
    compute_lowest_blocks_w,
    compute_lowest_limits_w,
    compute_peak_limits_w,
    get_followed_limits_w,
)
from cellvpp.gateways.registers import RegisterOrder, encode_values
from cellvpp.grid.model import POLLED_CLASS
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Int32Array,
    UInt8Array,
)
from cellvpp.protocol import home_faults
from cellvpp.protocol.gateway_frames import (
    BLOCK_CONTROL,
    BLOCK_FIELDS,
    COUNTER_MODULUS,
    ENERGISATION_CONTROL,
    LAPSED,
    LEASED,
    NO_ANSWER,
    OFFLINE,
    VOLT_VAR_DISABLED,
    Acknowledgement,
    HomeRegister,
    MeterReading,
    Setpoints,
    Telemetry,
)

_MAX_AGE_S: Final = 86_400


class ShardRegister(RegisterOrder):
    """Adds the row index of each home."""

    def __init__(self, frame: HomeRegister, homes: HomeTable, now_s: float) -> None:
        super().__init__(frame)
        self.indices = homes.add_register(frame, now_s)


class ShardReport:
    """A shard's homes at `now_s`. Contacts and readings expire after two poll intervals."""

    def __init__(self, register: ShardRegister, homes: HomeTable, now_s: float) -> None:
        self._register, ramp_s = register, homes.terms.settle_s
        self._rows = rows = homes.rows.take(register.indices)
        self._is_online = rows["contact_expiry_s"] > now_s
        self._is_online &= register.frame.lease_class == POLLED_CLASS
        self._is_leased = rows["started_expiry_s"] > now_s
        has_reading = self._is_online & (rows["reading_expiry_s"] > now_s)
        self._age_ms = np.where(has_reading, 1000 * (now_s - rows["reading_s"]), np.nan)
        for name in READING_COLUMNS:
            rows[name][~has_reading] = np.nan
        site_w, device_w = rows["site_export_w"], rows["device_export_w"]
        self._has_load = rows["is_reading_complete"] & ~np.isnan(device_w - site_w)
        self._device_w = estimate_device_w(rows)
        # A net reading of several kinds does not show the power of each.
        frame, generation_w = register.frame, rows["generation_w"]
        has_one_kind = (frame.solar_w == 0) | (frame.ev_charger_w == 0)
        self._has_gross_powers = ~np.isnan(np.where(has_one_kind, device_w, generation_w))
        self._has_gross_powers &= (frame.battery_w == 0) | ~np.isnan(rows["battery_w"])
        is_split = self._has_gross_powers & ~has_one_kind
        solar_w = self._device_w - np.nan_to_num(rows["battery_w"])
        self._solar_w = np.where(is_split, generation_w, solar_w).clip(0, frame.solar_w)
        charging_w = np.where(is_split, device_w - generation_w, self._device_w)
        self._charging_w = charging_w.clip(-frame.ev_charger_w, 0)
        is_charging = self._charging_w < -POWER_TOLERANCE_W
        self._load_w = estimate_load_w(
            rows, compute_peak_limits_w(rows, now_s, ramp_s), is_charging
        )
        self._site_w = estimate_site_w(rows, self._load_w)
        self._now_s, self._ramp_s = now_s, ramp_s

    def build_telemetry(self, token: Token, lease_id: LeaseId, setpoints_id: LeaseId) -> Telemetry:
        rows, register = self._rows, self._register
        status = np.where(self._is_online, np.where(self._is_leased, LEASED, LAPSED), OFFLINE)
        preferred_w, measured_w = np.full((2, KIND_COUNT, len(rows)), np.nan)
        measured_w[SOLAR], measured_w[EV_CHARGER] = self._solar_w, self._charging_w
        # A limit hides what a device would do without it, so the device asks for its rating.
        is_solar_limited, is_charger_limited = self._find_limited_devices()
        preferred_w[SOLAR] = np.where(is_solar_limited, register.frame.solar_w, measured_w[SOLAR])
        preferred_w[SOLAR] = np.nan_to_num(preferred_w[SOLAR])
        preferred_w[EV_CHARGER] = np.where(
            is_charger_limited, -register.frame.ev_charger_w, self._charging_w
        )
        rating_w, battery_w = register.frame.battery_w, rows["battery_w"]
        measured_w[BATTERY] = battery_w.clip(-rating_w, rating_w)
        # Without its own meter, a battery has the part that the other devices cannot have.
        residual_w = self._device_w - self._charging_w - self._solar_w
        baseline_w = np.where(np.isnan(battery_w), residual_w, rows["baseline_battery_w"])
        preferred_w[BATTERY] = baseline_w.clip(-rating_w, rating_w)
        capabilities = self._compute_capabilities()
        is_offered = self._has_gross_powers & (capabilities & BLOCK_CONTROL != 0)
        offered_w = np.where(is_offered, preferred_w, np.nan)
        offered_w[EV_CHARGER, is_charger_limited & ~(self._charging_w < -POWER_TOLERANCE_W)] = (
            np.nan
        )
        minimum_w, maximum_w = np.minimum(offered_w, 0), np.maximum(offered_w, 0)
        fastest_charge_w, fastest_discharge_w = batteries.compute_range_w(rows)
        minimum_w[BATTERY] = np.minimum(offered_w[BATTERY], fastest_charge_w)
        maximum_w[BATTERY] = np.maximum(offered_w[BATTERY], fastest_discharge_w)
        has_battery = ~np.isnan(offered_w[BATTERY])
        stored_wh, storable_wh = np.where(has_battery, batteries.compute_energies_wh(rows), np.nan)
        kinds, device_homes = register.devices
        settled_id = rows["settled_id"] * (rows["shard"] == register.frame.shard)
        fetched_s = np.where(
            rows["fetched_s"] > token.time_s - _MAX_AGE_S, rows["fetched_s"], np.nan
        )
        export_w, import_w = np.where(
            np.isfinite(rows["started_s"]), rows["fetched_limits_w"].T, UNKNOWN
        ).copy()
        default_export_w, default_import_w = compute_held_defaults_w(rows).T.copy()
        is_energised = rows["served_is_energised"] | (capabilities & ENERGISATION_CONTROL == 0)
        has_counter = ~np.isnan(self._age_ms) & (
            rows["counter_s"] <= rows["reading_s"] + MAX_SKEW_S
        )
        has_counter &= rows["counter_s"] >= rows["reading_s"]
        counter_ws = np.rint(rows["counter_ws"]) % COUNTER_MODULUS
        change_ws = np.where(has_counter & ~rows["is_counter_in_block"], 0, UNKNOWN).astype(
            np.int32
        )
        voltage_mpu, opposite_voltage_mpu = self._sort_voltages_mpu()
        return Telemetry(
            *register.header,
            token=token,
            lease_id=lease_id,
            setpoints_id=setpoints_id,
            status=status.astype(np.uint8),
            settled_epoch=(settled_id >> 32).astype(np.int32),
            settled_sequence=settled_id.astype(np.int32),
            default_export_w=default_export_w,
            default_import_w=default_import_w,
            load_w=encode_values(np.where(self._has_load, self._load_w, np.nan)),
            voltage_mpu=voltage_mpu,
            preferred_w=encode_values(preferred_w[register.devices]),
            minimum_w=encode_values(minimum_w[register.devices]),
            maximum_w=encode_values(maximum_w[register.devices]),
            stored_wh=register.sum_by_cell(stored_wh),
            storable_wh=register.sum_by_cell(storable_wh),
            battery_energy_wh=encode_values(np.where(kinds == BATTERY, stored_wh[device_homes], 0)),
            battery_storable_wh=encode_values(
                np.where(kinds == BATTERY, storable_wh[device_homes], 0)
            ),
            reading_age_ms=encode_values(self._age_ms),
            measured_w=encode_values(measured_w[register.devices]),
            net_export_w=encode_values(rows["site_export_w"]),
            net_export_var=encode_values(rows["site_export_var"]),
            capabilities=capabilities,
            fetch_age_ms=encode_values(1000 * (token.time_s - fetched_s)),
            fetched_duration_ms=encode_values(
                1000 * (rows["started_expiry_s"] - fetched_s).clip(0)
            ),
            export_limit_w=export_w,
            import_limit_w=import_w,
            import_limit_includes_load=np.ones(len(rows), np.uint8),
            needs_defaults=self._needs_defaults(lease_id),
            estimated_load_w=encode_values(np.where(self._has_load, np.nan, self._load_w)),
            opposite_voltage_mpu=opposite_voltage_mpu,
            default_is_energised=is_energised.astype(np.uint8),
            net_export_ws=np.where(has_counter, counter_ws, UNKNOWN).astype(np.int32),
            change_ws=change_ws,
            curtailed_dispatch_ws=change_ws,
            is_solar_hidden=(is_solar_limited | ~self._has_gross_powers).astype(np.uint8),
            counter_epoch=rows["counter_epoch"].copy(),
            faults=compute_faults(rows) * self._is_online,
            **self._encode_blocks(token.time_s),
        )

    def _encode_blocks(self, token_s: float) -> dict[str, Any]:
        """Return the block terms that each home was last served, even without a response.

        A battery holds a power, so its change moves with its baseline.
        """
        fields: dict[str, Any] = {}
        for slot, names in enumerate(BLOCK_FIELDS):
            span_ms = 1000 * (self._rows["served_block_spans_s"][:, slot] - token_s)
            span_ms[span_ms[:, 1] < -1000 * _MAX_AGE_S] = np.nan
            if not np.isnan(span_ms).all():
                limits_w = self._rows["served_block_limits_w"][:, slot]
                limits_w = np.where(np.isnan(span_ms), UNKNOWN, limits_w)
                battery_w = self._rows["served_block_battery_w"][:, slot]
                change_w = battery_w - self._rows["baseline_battery_w"]
                change_w = encode_values(np.where(np.isnan(span_ms[:, 1]), np.nan, change_w))
                arrays = *encode_values(span_ms).T.copy(), *limits_w.T.copy(), change_w
                fields |= dict(zip(names, arrays, strict=True))
        return fields

    def build_acknowledgement(self, frame: Setpoints) -> Acknowledgement:
        """Polled homes take no setpoints, so each confirms 0."""
        has_answer = self._is_online & (frame.addressed[self._register.home_cell] != 0)
        confirmed_w = np.where(has_answer, 0, NO_ANSWER).astype(np.int32)
        return Acknowledgement(*self._register.header, frame.lease_id, True, confirmed_w)

    def build_meter_reading(self, sequence: int | None) -> MeterReading:
        """Polled homes take no setpoints, and a block hides their baseline, so the change is 0."""
        sum_by_cell = self._register.sum_by_cell
        site_w = self._register.discard_impossible_exports(self._site_w)
        home_count = sum_by_cell(~np.isnan(site_w))
        is_estimated = ~np.isnan(site_w) & np.isnan(self._rows["site_export_w"])
        kinds_w = self._device_w - self._charging_w - self._solar_w, self._charging_w, self._solar_w
        kinds_w[0][self._register.frame.battery_w == 0] = 0
        kind_power_w = np.column_stack([sum_by_cell(power_w) for power_w in kinds_w]).ravel()
        return MeterReading(
            *self._register.header,
            sequence,
            change_w=np.zeros_like(home_count),
            net_export_w=sum_by_cell(site_w),
            home_count=home_count,
            mean_age_ms=np.full_like(home_count, UNKNOWN),
            kind_power_w=kind_power_w,
            kind_change_w=np.zeros_like(kind_power_w),
            estimated_home_count=sum_by_cell(is_estimated),
        )

    def _sort_voltages_mpu(self) -> Int32Array:
        """Return the extremes of each home's phases, (2, homes), the farther from 1 pu first."""
        highest_v = self._rows["voltage_v"]
        lowest_v = np.fmin(self._rows["lowest_voltage_v"], highest_v)  # older records have none
        voltages_pu = np.stack([highest_v, lowest_v]) / self._register.nominal_voltage_v
        is_low = voltages_pu.mean(axis=0) < 1
        return encode_values(1000 * np.where(is_low, voltages_pu[::-1], voltages_pu))

    def _needs_defaults(self, lease_id: LeaseId) -> bool:
        """Whether a row's default may differ from the ledger's without the head noticing.

        A head compares only the reported defaults, of the homes to which it sends a lease.
        """
        rows = self._rows
        is_unleased = (rows["lease_id"] != max(lease_id.pack(), 1)) | (rows["round_version"] < 0)
        is_unreported = (rows["default_w"] != rows["served_default_w"]).any(axis=1)
        is_unreported |= rows["default_is_energised"] != rows["served_is_energised"]
        has_polled = np.isfinite(rows["contact_expiry_s"])
        may_differ = is_unleased | (has_polled & (is_unreported | ~self._is_online))
        return bool(may_differ[self._register.frame.lease_class == POLLED_CLASS].any())

    def _compute_capabilities(self) -> UInt8Array:
        rows = self._rows
        follows_blocks = rows["is_leasable"] & ~rows["is_disconnected"]
        follows_blocks &= rows["faults"] & home_faults.REFUSED_CONTROL == 0
        has_usable_battery = rows["battery_mode"] != batteries.NO_MODE
        has_usable_battery &= ~np.isnan(rows["baseline_battery_w"] + rows["charge_fraction"])
        follows_blocks &= (self._register.frame.battery_w == 0) | has_usable_battery
        follows_blocks &= self._is_online
        return np.asarray(
            rows["is_volt_var_disabled"] * VOLT_VAR_DISABLED
            | (rows["enabled_modes"] & ENERGISE_MODE != 0) * ENERGISATION_CONTROL
            | follows_blocks * BLOCK_CONTROL,
            np.uint8,
        )

    def _find_limited_devices(self) -> tuple[BoolArray, BoolArray]:
        """Mark the solar systems and the chargers that a limit may hold back.

        That includes a solar system without a reading. Household load alone can reach the import
        limit, and then marks an idle charger, as a vehicle may be waiting. A home that cannot use
        a lease, or whose inverter has disconnected by itself, is not held back.
        """
        rows = self._rows
        site_w = estimate_site_w(rows, np.nan_to_num(rows["last_load_w"]))
        no_generation_w = np.fmin(site_w - self._solar_w, 0)
        limits_w = compute_lowest_limits_w(rows, no_generation_w, self._now_s, self._ramp_s)
        export_limit_w, import_limit_w = limits_w.T - POWER_TOLERANCE_W
        # A block's battery power rises with the limit, so the mean can exceed an earlier limit.
        room_w = np.minimum(
            compute_lowest_blocks_w(rows)[:, 2] - POWER_TOLERANCE_W,
            export_limit_w - rows["baseline_battery_w"],
        )
        start_s = rows["reading_s"] - rows["reading_duration_s"]
        has_room = find_block_readings(rows, start_s, rows["reading_s"])
        has_room &= self._site_w - rows["battery_w"] < room_w
        is_solar_limited = (self._site_w >= export_limit_w) & ~has_room | np.isnan(self._solar_w)
        may_generate = get_followed_limits_w(rows, self._now_s)[:, EXPORT] >= 0
        is_solar_limited &= ~(rows["is_disconnected"] & may_generate)
        may_lease = rows["faults"] & (home_faults.UNKNOWN_LIMITS | home_faults.DISABLED_LIMIT) == 0
        return is_solar_limited & may_lease, (-self._site_w >= import_limit_w) & may_lease
