"""What a cap does to a polled home. Arrays have one column per polled home of the shard.

Those of shape (2, homes) have the rows `UP`, for the load cap on the EV charger, and `DOWN`, for
the generation cap on the solar.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.devices import DeviceRanges
from cellvpp.market.flexibility import HomeLimits
from cellvpp.market.offers import DOWN, UP
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    EV_CHARGER,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
)

CAPPED_KINDS: Final = [EV_CHARGER, SOLAR]
_NO_DEVICE: Final = -1


class PolledPowers(NamedTuple):
    total_w: Int32Array  # (homes,) of all devices, without caps and with all available solar
    uncapped_w: Int32Array  # (2, homes) magnitudes
    least_w: Int32Array  # (2, homes) the magnitudes below which no cap takes them
    envelope_w: Int32Array  # (2, homes) the lowest and the highest total

    def compute_totals_w(self, shift_w: Int32Array | int = 0) -> Int32Array:
        """Return `total_w` + `shift_w`, clipped to the envelope."""
        lowest_w, highest_w = self.envelope_w
        return np.asarray(np.minimum(np.maximum(self.total_w + shift_w, lowest_w), highest_w))

    def compute_shifts_w(self, caps_w: Int32Array) -> Int32Array:
        """Return how far `caps_w` move `total_w`. `UNKNOWN` is no cap."""
        if caps_w.max() == UNKNOWN:
            return np.zeros_like(self.total_w)
        removed_w = (self.uncapped_w - np.maximum(caps_w, self.least_w)) * (caps_w != UNKNOWN)
        load_w, generation_w = np.maximum(removed_w, 0)
        return np.asarray(load_w - generation_w)

    def compute_changes_w(self, caps_w: Int32Array) -> Int32Array:
        """Return the change of each home's power that `caps_w` make inside its envelope."""
        return self.compute_totals_w(self.compute_shifts_w(caps_w)) - self.compute_totals_w()

    def compute_offers_w(self) -> Int32Array:
        """Return the magnitude of the change that each cap makes at 0, in shape (2, homes)."""
        shifts_w = np.maximum(self.uncapped_w - self.least_w, 0)
        shifts_w[DOWN] *= -1
        return np.asarray(np.abs(self.compute_totals_w(shifts_w) - self.compute_totals_w()))

    def compute_cap_w(self, direction: int, change_w: Float64Array) -> Int32Array:
        """Return the cap of `direction` that makes the signed `change_w`."""
        shift_w = self.compute_totals_w() - self.total_w + change_w
        cap_w = self.uncapped_w[direction] + (shift_w if direction == DOWN else -shift_w)
        return np.asarray(cap_w.round(), np.int32)


class PolledDevices:
    """Gathers the polled homes' values, and carries their old solar readings to the present."""

    def __init__(self, telemetry: TelemetryStore, register: Register) -> None:
        self._telemetry, table = telemetry, telemetry.table
        self.homes = np.flatnonzero(register.is_polled)
        self.cell_start = self.homes.searchsorted(table.home_start).astype(np.int32)
        self.cells = table.home_start.searchsorted(self.homes, side="right") - 1
        band_sizes = np.diff(table.band_start)
        kinds = (np.arange(len(band_sizes)) % KIND_COUNT).repeat(band_sizes)
        indices = np.full((KIND_COUNT, len(register.solar_w)), _NO_DEVICE)
        indices[kinds, table.home] = np.arange(len(kinds))
        self.indices = indices.take(self.homes, axis=1)  # (kinds, homes) of their devices
        self._rating_w = register.solar_w[self.homes]
        self.ratings_w = np.stack([register.ev_charger_w[self.homes], self._rating_w])
        # The direct homes' readings show the sun. Nothing shows the vehicle at a capped charger.
        has_direct_solar = register.solar_w[~register.is_polled].any()
        self.is_unobserved = (self.ratings_w > 0) & np.array([[True], [not has_direct_solar]])
        self._reported_w = np.full(len(self.homes), UNKNOWN, np.int32)
        self._reported_irradiance = np.full(len(self.homes), np.nan)
        self._was_unread = np.zeros(len(self.homes), np.bool_)
        # (2, homes) the solar powers that a cap has hidden since before this head's first round.
        self.is_inherited = np.zeros((2, len(self.homes)), np.bool_)
        self._inherited_age_ms = np.zeros(len(self.homes), np.int32)  # their age in that round

    def gather_devices(self, power_w: Int32Array, kinds: int | list[int] | slice) -> Int32Array:
        """Return the elements of `power_w`, (devices,), by kind and home. No device gives 0."""
        return np.append(power_w, np.int32(0)).take(self.indices[kinds])

    def gather_envelopes(self, limits_w: Int32Array, load_w: Int32Array) -> Int32Array:
        export_w, import_w = limits_w.take(self.homes, axis=1)
        load_w, includes_load = load_w[self.homes], self._telemetry.import_limit_includes_load
        import_w = np.where(includes_load[self.homes], (import_w - load_w).clip(0), import_w)
        return np.stack([-import_w, np.maximum(export_w + load_w, 0)])

    def compute_unobserved_durations_s(self) -> Float64Array:
        """Return for how long no reading has shown each uncapped power, in shape (2, homes).

        Direct homes showed an inherited solar power only to the previous head.
        """
        age_ms = self.gather_devices(self._telemetry.preferred_age_ms, CAPPED_KINDS).clip(0)
        inherited_ms = (age_ms - self._inherited_age_ms).clip(0) * self.is_inherited
        return np.where(self.is_unobserved, age_ms, inherited_ms) / 1000

    def find_flagged_devices(self, flag: int) -> BoolArray:
        """Mark the devices that have `flag` in `Telemetry.cap_flags`, in shape (2, homes)."""
        flags = self.gather_devices(self._telemetry.cap_flags.astype(np.int32), CAPPED_KINDS)
        return np.asarray(flags & flag != 0)

    def apply_ratings(self, powers: PolledPowers, is_selected: BoolArray) -> PolledPowers:
        """Return `powers` with the devices `is_selected`, (2, homes), uncapped at their ratings."""
        charging_w, solar_w = added_w = (self.ratings_w - powers.uncapped_w) * is_selected
        return powers._replace(
            total_w=powers.total_w + solar_w - charging_w, uncapped_w=powers.uncapped_w + added_w
        )

    def gather_powers(
        self, ranges: DeviceRanges, baseline_w: Int32Array, limits: HomeLimits
    ) -> PolledPowers:
        """Return the reported powers. A home that does not offer has no valid `baseline_w`."""
        battery_w, ev_charger_w, solar_w = device_w = self.gather_devices(
            ranges.preferred_w, slice(None)
        )
        shifted_w = self.gather_devices(baseline_w, slice(SOLAR))
        np.copyto(device_w[:SOLAR], shifted_w, where=limits.is_offering[self.homes])
        least_w = np.empty_like(shifted_w)
        least_w[UP] = -self.gather_devices(ranges.maximum_w, EV_CHARGER)
        least_w[DOWN] = self.gather_devices(ranges.minimum_w, SOLAR)
        return PolledPowers(
            battery_w + ev_charger_w + solar_w,
            np.stack([-ev_charger_w, solar_w]),
            least_w,
            self.gather_envelopes(limits.limits_w, limits.load_w),
        )

    def apply_weather(self, reported: PolledPowers, irradiance: Float64Array) -> PolledPowers:
        """Move each available solar power as its cell's `irradiance` has moved since its report.

        A power that a cap already hid at this head's first round is from an unknown irradiance.
        The mean of its cell's inherited readings stands for that, if it exceeds `irradiance`.
        A home without any reading asks for a power that only `irradiance` determines.
        """
        irradiance, (charging_w, reported_w) = irradiance[self.cells], reported.uncapped_w
        age_ms = self.gather_devices(self._telemetry.preferred_age_ms, SOLAR)
        is_hidden, is_first = age_ms != UNKNOWN, np.isnan(self._reported_irradiance)
        is_unread = self._telemetry.reading_age_ms[self.homes] == UNKNOWN
        is_unread &= (self._telemetry.estimated_load_w[self.homes] != UNKNOWN) & ~is_hidden
        is_inherited = self.is_inherited[DOWN]
        is_new = is_first | (reported_w != self._reported_w) | (is_unread != self._was_unread)
        is_new |= is_inherited & ~is_hidden
        # Until its gateway has answered, a home reports 0.
        is_undated = is_hidden & (is_first | (self._reported_w == 0)) & np.isfinite(irradiance)
        np.copyto(is_inherited, is_undated, where=is_new)
        own_irradiance = reported_w / self._rating_w.clip(1)
        inherited_w = np.bincount(self.cells, reported_w * is_inherited)
        ratings_w = np.bincount(self.cells, self._rating_w * (is_inherited & (reported_w > 0)))
        mean_irradiance = (inherited_w / ratings_w.clip(1))[self.cells]
        new_irradiance = np.select(
            [is_unread, is_inherited],
            [own_irradiance, np.maximum(mean_irradiance, irradiance)],
            irradiance,
        )
        np.copyto(self._reported_irradiance, new_irradiance, where=is_new)
        self._reported_w, self._was_unread = reported_w, is_unread
        np.copyto(self._inherited_age_ms, age_ms, where=is_new)
        step_w = np.nan_to_num(irradiance - self._reported_irradiance) * self._rating_w
        solar_w = np.minimum(reported_w + step_w.astype(np.int32), self._rating_w).clip(0)
        total_w = reported.total_w + solar_w - reported_w
        return reported._replace(total_w=total_w, uncapped_w=np.stack([charging_w, solar_w]))
