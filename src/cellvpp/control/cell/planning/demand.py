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

from cellvpp.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    SOLAR,
    BoolArray,
    Float32Array,
    Int32Array,
    UInt8Array,
)
from cellvpp.compiler import kernel
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.vectorisation import get_span

# The time constant with which a peak of solar power is forgotten. Limits stay put through a cloud.
_PEAK_MEMORY_S: Final = 1200.0
# The brightest roof of a shard has at least this fraction of any roof's clear-sky power.
_LEAST_TRANSMITTANCE: Final = 0.1
_DAWN_RISE: Final = 0.05  # of a solar rating, while a polled lease lives


class HomeDevices(NamedTuple):
    """The telemetry's device ranges by kind and home, and zero for a home that is offline."""

    preferred_w: Int32Array
    minimum_w: Int32Array
    maximum_w: Int32Array


class DemandTracker:
    """Its public arrays have shape (2, homes), and are replaced by each update."""

    def __init__(self, model: ShardModel, now_s: float) -> None:
        register = self._register = model.register
        self._updated_s = now_s
        self._largest_w = np.minimum(register.cap_w, MAX_HOME_POWER_W)
        if model.bounded_state:
            self._largest_w *= model.cells.withholding.is_allowed
        self._peak_w = np.zeros(len(register.solar_w), np.float32)
        self._absorbing_w = (
            register.installed_w[EXPORT] / math.hypot(1, ABSORBED_VAR_PER_W)
        ).astype(np.int32)
        self.solar_margin = 0.0  # the fraction of the solar peak that requests add
        self.demand = Demand(*np.zeros((2, *register.cap_w.shape), np.int32))
        self.capacity_w: Float32Array = register.installed_w.astype(np.float32)

    def update_demand(self, telemetry: TelemetryStore, now_s: float) -> Float32Array:
        """Return each home's preferred device power. An offline one has its cell's sunlight."""
        register, status = self._register, telemetry.status
        devices = HomeDevices(*_scatter_devices(telemetry.table, telemetry.powers, status))
        solar_w, discharge_w = devices.maximum_w[SOLAR], np.maximum(devices.maximum_w[BATTERY], 0)
        charge_w, charger_w = np.maximum(-devices.minimum_w[[BATTERY, EV_CHARGER]], 0)
        self._peak_w *= np.float32(math.exp((self._updated_s - now_s) / _PEAK_MEMORY_S))
        self._peak_w, self._updated_s = np.maximum(self._peak_w, solar_w, dtype=np.float32), now_s

        supply_w = np.minimum(solar_w + discharge_w, telemetry.load_w)
        charging_w = np.minimum(np.maximum(-devices.preferred_w[EV_CHARGER], 0), charger_w)
        peak_w = (self._peak_w * np.float32(1 + self.solar_margin)).astype(np.int32)
        request_w = np.stack([peak_w + discharge_w, charge_w + charger_w])
        self.demand = Demand(
            np.stack([np.maximum(solar_w - charge_w, supply_w), charging_w]), request_w
        )

        rating_w = register.solar_w.astype(np.float32)
        brightest = float((self._peak_w / np.maximum(rating_w, 1)).max())
        is_dark = brightest < _LEAST_TRANSMITTANCE and rating_w[status != OFFLINE].any()
        self.capacity_w = register.installed_w.astype(np.float32)
        if is_dark:
            clear_sky = brightest / _LEAST_TRANSMITTANCE + _DAWN_RISE * register.is_polled
            self.capacity_w[EXPORT] -= rating_w * np.maximum(1 - clear_sky, 0)
        first_homes, is_offline = telemetry.table.home_start[:-1], status == OFFLINE
        online_w = np.add.reduceat(rating_w * ~is_offline, first_homes)
        sunlight = np.add.reduceat(solar_w, first_homes, dtype=np.float32) / np.maximum(online_w, 1)
        surplus_w = rating_w * sunlight.repeat(telemetry.home_counts) - register.battery_w.astype(
            "f4"
        )
        preferred_w = devices.preferred_w.sum(axis=0, dtype=np.float32)
        return np.asarray(np.where(is_offline, np.maximum(surplus_w, 0), preferred_w))

    def limit_requests(self, is_absorbing: BoolArray) -> Demand:
        """Return `demand`, inside the contracts and what inverters can carry while they absorb."""
        request_w = np.minimum(self.demand.request_w, self._largest_w)
        np.minimum(request_w[EXPORT], self._absorbing_w, out=request_w[EXPORT], where=is_absorbing)
        return self.demand._replace(request_w=request_w)


@kernel
def _scatter_devices(table: DeviceTable, powers: DeviceRanges, status: UInt8Array) -> Int32Array:
    power_w = np.zeros((3, KIND_COUNT, len(status)), np.int32)
    for band in range(len(table.band_start) - 1):
        kind = np.uint32(band % KIND_COUNT)
        for device in get_span(table.band_start, band):
            home = np.uint32(table.home[device])
            if status[home] != OFFLINE:
                power_w[0, kind, home] = powers.preferred_w[device]
                power_w[1, kind, home] = powers.minimum_w[device]
                power_w[2, kind, home] = powers.maximum_w[device]
    return power_w
