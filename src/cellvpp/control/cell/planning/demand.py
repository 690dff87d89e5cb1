"""What homes ask of their envelopes, and the most that their devices can do.

    export need    = available solar - battery charge rate, or what covers the load if that is more
    export request = recent peak of available solar + battery discharge rate
    import need    = EV charging power
    import request = all charge rates

A need is device power. A request is a limit, which ignores the load because that may switch off.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.numerics.arrays import (
    BATTERY,
    EXPORT,
    IMPORT,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Int32Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.gateway_frames import OFFLINE

# The time constant with which a peak of solar power is forgotten. Limits stay put through a cloud.
_PEAK_MEMORY_S: Final = 1200.0
# The brightest roof of a shard has at least this fraction of any roof's clear-sky power.
_LEAST_TRANSMITTANCE: Final = 0.1
_SUNLIT_FRACTION: Final = np.float32(0.005)  # of a solar rating; less may be a meter's offset
_DAWN_RISE: Final = 0.05  # of a solar rating, while a polled lease lives


class _Homes(NamedTuple):
    status: UInt8Array
    load_w: Int32Array
    solar_rating_w: Int32Array
    battery_rating_w: Int32Array
    peak_w: Float32Array
    preferred_w: Float32Array


class DemandTracker:
    """Each update replaces its public arrays, which have shape (2, homes) unless noted."""

    def __init__(self, model: ShardModel, now_s: float, peak_sunlight: float) -> None:
        # The brightest roof's recent peak, as a fraction of its rating. A new head inherits it,
        # because it could not tell a dark cloud from night.
        self.peak_sunlight = peak_sunlight
        register = self._register = model.register
        self._updated_s = now_s
        self._model, self.cap_w = model, register.cap_w  # the contracts' caps at the last loads
        self._peak_w = np.zeros(len(register.solar_w), np.float32)
        self._absorbing_w = (
            register.installed_w[EXPORT] / math.hypot(1, ABSORBED_VAR_PER_W)
        ).astype(np.int32)
        self.solar_margin = 0.0  # the fraction of the solar peak that requests add
        self.demand = Demand(*np.zeros((2, *register.cap_w.shape), np.int32))
        self.capacity_w = self.installed_w = register.installed_w.astype(np.float32)
        self.running_va = self.installed_w[EXPORT]  # (homes,) the rating of running inverters

    def update_demand(self, telemetry: TelemetryStore, now_s: float) -> Float32Array:
        """Return each home's preferred device power. An offline one has its cell's sunlight."""
        register, status = self._register, telemetry.status
        decay = math.exp((self._updated_s - now_s) / _PEAK_MEMORY_S)
        self._peak_w *= np.float32(decay)
        self._updated_s, preferred_w = now_s, np.zeros_like(self._peak_w)
        self.demand = Demand._make(map(np.zeros_like, self.demand))
        homes = _Homes(
            status,
            telemetry.load_w,
            register.solar_w,
            register.battery_w,
            self._peak_w,
            preferred_w,
        )
        solar_w = _sum_devices(
            telemetry.table, telemetry.powers, homes, np.float32(1 + self.solar_margin), self.demand
        )
        if self._model.grid.site_ratings.site_import_limit_kw.size:
            self.cap_w = self._compute_caps_w(telemetry)
        if register.is_polled.any():
            self._request_charger_ratings(telemetry)

        rating_w, self.capacity_w = register.solar_w.astype(np.float32), self.installed_w
        brightest = float((self._peak_w / np.maximum(rating_w, 1)).max())
        brightest = self.peak_sunlight = max(brightest, decay * self.peak_sunlight)
        self.running_va = self.installed_w[EXPORT]
        if brightest < _LEAST_TRANSMITTANCE and not (solar_w > _SUNLIT_FRACTION * rating_w).any():
            rating_w *= _mark_dark_roofs(telemetry, rating_w > 0)
            clear_sky = brightest / _LEAST_TRANSMITTANCE + _DAWN_RISE * register.is_polled
            self.capacity_w = self.installed_w.copy()
            self.capacity_w[EXPORT] -= rating_w * np.maximum(1 - clear_sky, 0)
            self.running_va = self.running_va - rating_w * (not solar_w.any())
        return preferred_w

    def limit_requests(self, is_absorbing: BoolArray) -> Demand:
        """Return `demand`, inside the contracts and what inverters can carry while they absorb."""
        request_w = np.minimum(self.demand.request_w, self.cap_w).clip(max=MAX_HOME_POWER_W)
        if self._model.bounded_state:
            request_w *= self._model.cells.withholding.is_allowed
        np.minimum(request_w[EXPORT], self._absorbing_w, out=request_w[EXPORT], where=is_absorbing)
        return self.demand._replace(request_w=request_w)

    def _compute_caps_w(self, telemetry: TelemetryStore) -> Int32Array:
        """An unread load counts at its bound, unless the home counts it against its own limit."""
        tiers = self._model.tiers
        bound_w = tiers.planning.compute_load_bound_w(1) + tiers.reserved_loads.largest_w
        load_w = np.where(telemetry.has_load_reading, telemetry.load_w, bound_w)
        return self._model.grid.compute_caps_w(load_w * ~telemetry.import_limit_includes_load)

    def _request_charger_ratings(self, telemetry: TelemetryStore) -> None:
        """Request the charger's rating where the import limit includes the load.

        A limit of the charging power that was read would lower that power by the load at each poll.
        Without a site reading, an idle charger may be one that the load already displaces.
        """
        homes = np.flatnonzero(telemetry.import_limit_includes_load)
        homes = homes[telemetry.status[homes] != OFFLINE]
        need_w, request_w = (power_w[IMPORT] for power_w in self.demand)
        homes = homes[(need_w[homes] > 0) | (telemetry.net_export_w[homes] == UNKNOWN)]
        request_w[homes] = np.maximum(request_w[homes], self._register.ev_charger_w[homes])


def _mark_dark_roofs(telemetry: TelemetryStore, has_solar: BoolArray) -> BoolArray:
    """Mark the systems that are known to be dark, in a shard where none reports sunlight.

    One with no reading needs half of the shard's as evidence, because an inverter may have tripped.
    """
    has_reading = has_solar & (telemetry.status != OFFLINE) & ~telemetry.is_solar_hidden
    is_majority = 2 * np.count_nonzero(has_reading) >= np.count_nonzero(has_solar)
    return has_solar if is_majority else has_reading


@kernel
def _sum_devices(
    table: DeviceTable, powers: DeviceRanges, homes: _Homes, peak_factor: np.float32, demand: Demand
) -> Int32Array:
    """Raise `homes.peak_w`, and fill `homes.preferred_w` and `demand`, which must be zero.

    Return each home's available solar power, which is 0 if it is offline.
    """
    (need_w, request_w), solar_w = demand, np.zeros(len(homes.status), np.int32)
    for band in range(len(table.band_start) - 1):
        kind = band % KIND_COUNT
        for device in get_span(table.band_start, band):
            home = np.uint32(table.home[device])
            if homes.status[home] == OFFLINE:
                continue
            homes.preferred_w[home] += powers.preferred_w[device]
            charge_w = max(-powers.minimum_w[device], 0) * (kind != SOLAR)
            request_w[IMPORT, home] += charge_w
            if kind == SOLAR:
                solar_w[home] = powers.maximum_w[device]
            elif kind == BATTERY:
                need_w[EXPORT, home] = -charge_w
                request_w[EXPORT, home] = max(powers.maximum_w[device], 0)
            else:
                need_w[IMPORT, home] = min(max(-powers.preferred_w[device], 0), charge_w)
    shard_sunlight = solar_w.sum() / max((homes.solar_rating_w * (solar_w > 0)).sum(), 1)
    for cell in range(len(table.home_start) - 1):
        available_w = rated_w = 0
        for index in get_span(table.home_start, cell):
            supply_w = min(solar_w[index] + request_w[EXPORT, index], homes.load_w[index])
            need_w[EXPORT, index] = max(need_w[EXPORT, index] + solar_w[index], supply_w)
            homes.peak_w[index] = peak_w = max(homes.peak_w[index], np.float32(solar_w[index]))
            request_w[EXPORT, index] += np.int32(peak_w * peak_factor)
            available_w += solar_w[index]
            rated_w += homes.solar_rating_w[index] * (homes.status[index] != OFFLINE)
        for index in get_span(table.home_start, cell):
            if homes.status[index] == OFFLINE:
                sunlight = available_w / rated_w if rated_w else shard_sunlight
                own_w = homes.solar_rating_w[index] * sunlight
                homes.preferred_w[index] = max(own_w - homes.battery_rating_w[index], 0)
    return solar_w
