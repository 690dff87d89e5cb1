"""Turns a shard's telemetry into the sample from which a round's state is estimated."""

from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, UNKNOWN, BoolArray, Float32Array, Int32Array
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.assumed_errors import READING_ERROR_VAR
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.sweeps import Reach
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.model.register import Register
from cellvpp.protocol.gateway_frames import OFFLINE, REACTIVE_CONTROL
from cellvpp.protocol.timing import Timing

# In each sample, an offline home's load moves this far toward the shard's mean, and a polled home's
# toward its reading. An appliance that ran minutes ago says little about the next minutes.
_LOAD_REVERSION: Final = 0.01
# Standard volt-var response absorbs above this voltage, up to this fraction of a rating.
_ABSORPTION_START_MPU: Final = 1035
_MAX_ABSORPTION: Final = 0.6


class ReadingSampler:
    """An offline home has no voltage. Its power is estimated, as is that of a polled home."""

    def __init__(
        self, tiers: Tiers, register: Register, telemetry: TelemetryStore, timing: Timing
    ) -> None:
        self._tiers, self._telemetry, self._timing = tiers, telemetry, timing
        self._is_polled, self._installed_w = register.is_polled, register.installed_w.astype("f4")
        self._load_w = np.full(len(telemetry.status), np.nan, np.float32)
        self._read_s = np.array(-np.inf)  # by home, once a reading is stale
        self.has_reactive_control = np.zeros(len(telemetry.status), np.bool_)  # when last online

    def sample_readings(
        self,
        preferred_w: Float32Array,
        limits_w: Int32Array,
        charges_w: Int32Array,
        *,
        is_starting: bool,
    ) -> Readings:
        """`preferred_w` is each home's device power with no envelope and no dispatch.

        While the cluster `is_starting`, a home that has yet to connect has an unknown load.
        """
        telemetry, planning = self._telemetry, self._tiers.planning
        is_online = telemetry.status != OFFLINE
        is_online &= telemetry.reading_age_ms <= 1000 * self._timing.slow_grant_lease_s
        is_stale = self._is_polled | (
            telemetry.reading_age_ms > 1000 * self._timing.envelope_lease_s
        )
        has_load = is_online & telemetry.has_load_reading & planning.measured_state
        is_unknown = (is_online | is_starting) & ~has_load
        load_w = self._update_loads(has_load) * ~is_unknown

        has_power = is_online & (telemetry.net_export_w != UNKNOWN)
        read_w = telemetry.load_w.astype(np.float32) * has_load
        measured_w = (telemetry.net_export_w.astype(np.float32) + read_w) * has_power
        device_w = self._clip_to_limits(measured_w, read_w, charges_w)
        uncontrolled_va = np.empty(len(load_w), np.complex64)
        uncontrolled_va.real = np.maximum(measured_w - device_w, 0) - load_w
        # Import beyond an envelope may end at any time, so it makes no room for export.
        excess_import_w = np.maximum(device_w - measured_w, 0) * ~is_stale
        device_w -= excess_import_w
        error_w = np.zeros(charges_w.shape, np.float32)
        if (is_estimated := is_stale | ~has_power).any():
            if self._is_polled.any():
                fetched_w = telemetry.fetched_limits_w
                limits_w = np.where(
                    fetched_w == UNKNOWN, limits_w, np.minimum(fetched_w, charges_w)
                )
            expected_w = self._clip_to_limits(preferred_w, load_w, limits_w)
            np.copyto(device_w, expected_w, where=is_estimated)
            reach_w = Reach.from_load(load_w, self._installed_w).compute_power_w(charges_w)
            error_w = np.maximum(reach_w[::-1] + np.stack([device_w, -device_w]), 0) * is_estimated

        var_per_w = np.float32(-planning.reactive_ratio)
        has_var = is_online & (telemetry.net_export_var != UNKNOWN)
        lagging_var = (var_per_w * read_w - telemetry.net_export_var.astype(np.float32)) * has_var
        absorbed_var = np.minimum(
            lagging_var, np.float32(_MAX_ABSORPTION) * self._installed_w[EXPORT]
        )
        absorbed_var *= (lagging_var > READING_ERROR_VAR) & (
            telemetry.voltage_mpu > _ABSORPTION_START_MPU
        )
        # An inverter has one reactive mode at a time. Commanded absorption ends with its export.
        np.copyto(
            self.has_reactive_control,
            telemetry.capabilities & REACTIVE_CONTROL > 0,
            where=is_online,
        )
        absorbed_var *= ~self.has_reactive_control
        commanded_var = np.maximum(device_w - load_w, 0) * self.has_reactive_control
        commanded_var = np.minimum(np.maximum(lagging_var, 0), _MAX_ABSORPTION * commanded_var)
        uncontrolled_va.imag = var_per_w * load_w - lagging_var + absorbed_var + commanded_var

        has_voltage = is_online & (telemetry.voltage_mpu != UNKNOWN)
        voltage_pu = np.float32(0.001) * telemetry.voltage_mpu.astype(np.float32)
        unknown_w = self._tiers.planned_load_w * is_unknown
        # The shard's mean says nothing about a large customer that has no reading.
        unknown_w += self._tiers.reserved_load_w * ~has_load
        return Readings(
            load_w,
            unknown_w * planning.measured_state + excess_import_w,
            uncontrolled_va,
            device_w - np.complex64(1j) * commanded_var,
            absorbed_var,
            np.where(has_voltage, voltage_pu, np.float32(np.nan)),
            error_w,
            is_stale,
            self._find_repeated_readings() if is_stale.any() else is_stale,
        )

    def _update_loads(self, has_load: BoolArray) -> Float32Array:
        load_w = self._telemetry.load_w.astype(np.float32)
        if count := np.count_nonzero(has_load):
            mean_w = np.float32(load_w @ has_load / count)
            load_w = np.where(has_load, load_w, mean_w)
            is_exact = (has_load & ~self._is_polled) | np.isnan(self._load_w)
            kept_w = self._load_w + np.float32(_LOAD_REVERSION) * (load_w - self._load_w)
            self._load_w = np.where(is_exact, load_w, kept_w)
            return self._load_w
        return np.nan_to_num(self._load_w)

    def _find_repeated_readings(self) -> BoolArray:
        previous_s, self._read_s = self._read_s, self._telemetry.compute_reading_times_s()
        return ~np.asarray(self._read_s > previous_s + self._timing.renewal_s)

    def _clip_to_limits(
        self, power_w: Float32Array, load_w: Float32Array, limits_w: Int32Array
    ) -> Float32Array:
        reach_w = Reach.from_load(load_w, self._installed_w).compute_power_w(limits_w)
        return np.asarray(np.maximum(np.minimum(power_w, reach_w[EXPORT]), -reach_w[IMPORT]))
