"""The polled homes' devices. Arrays have one column per polled home of the shard."""

from typing import Final

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.flexibility import HomeLimits
from cellvpp.market.offers import sum_spans
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import KIND_COUNT, UNKNOWN, Float64Array, Int32Array, Int64Array

_NO_DEVICE: Final = -1


class PolledDevices:
    """Gathers the polled homes' values, and carries their old solar readings to the present."""

    def __init__(self, telemetry: TelemetryStore, register: Register) -> None:
        self._telemetry, table = telemetry, telemetry.table
        self.homes = np.flatnonzero(register.is_polled)
        self._cell_start = self.homes.searchsorted(table.home_start).astype(np.int32)
        self.cells = table.home_start.searchsorted(self.homes, side="right") - 1
        band_sizes = np.diff(table.band_start)
        kinds = (np.arange(len(band_sizes)) % KIND_COUNT).repeat(band_sizes)
        indices = np.full((KIND_COUNT, len(register.solar_w)), _NO_DEVICE)
        indices[kinds, table.home] = np.arange(len(kinds))
        self.indices = indices.take(self.homes, axis=1)  # (kinds, homes) of their devices
        self.solar_rating_w = register.solar_w[self.homes]
        self._reported_w = np.full(len(self.homes), UNKNOWN, np.int32)
        self._reported_irradiance = np.full(len(self.homes), np.nan)
        self._was_unread = np.zeros(len(self.homes), np.bool_)

    def gather_devices(self, power_w: Int32Array) -> Int32Array:
        """Return `power_w`, (devices,), in shape (kinds, homes). No device gives 0."""
        return np.append(power_w, np.int32(0)).take(self.indices)

    def gather_envelopes(self, limits: HomeLimits) -> Int32Array:
        """Return the lowest and the highest sum of device powers, in shape (2, homes)."""
        export_w, import_w = limits.limits_w.take(self.homes, axis=1)
        load_w = limits.load_w[self.homes]
        includes_load = self._telemetry.import_limit_includes_load[self.homes]
        import_w = np.where(includes_load, (import_w - load_w).clip(0), import_w)
        return np.stack([-import_w, np.maximum(export_w + load_w, 0)])

    def estimate_solar_w(self, reported_w: Int32Array, irradiance: Float64Array) -> Int32Array:
        """Move each available solar power as its cell's `irradiance` has moved since its report.

        A home without any reading asks for a power that only `irradiance` determines.
        """
        irradiance, rating_w = irradiance[self.cells], self.solar_rating_w
        is_unread = self._telemetry.reading_age_ms[self.homes] == UNKNOWN
        is_unread &= self._telemetry.estimated_load_w[self.homes] != UNKNOWN
        is_new = np.isnan(self._reported_irradiance) | (reported_w != self._reported_w)
        is_new |= is_unread != self._was_unread
        new_irradiance = np.where(is_unread, reported_w / rating_w.clip(1), irradiance)
        np.copyto(self._reported_irradiance, new_irradiance, where=is_new)
        self._reported_w, self._was_unread = reported_w, is_unread
        step_w = np.nan_to_num(irradiance - self._reported_irradiance) * rating_w
        return np.asarray(np.minimum(reported_w + step_w.astype(np.int32), rating_w).clip(0))

    def sum_by_cell(self, power_w: Float64Array | Int32Array) -> Int64Array:
        return sum_spans(power_w.astype(np.int32), self._cell_start)
