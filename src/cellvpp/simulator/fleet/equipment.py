"""The loads, devices and network of one shard."""

import numpy as np

from cellvpp.arrays import (
    BATTERY,
    EV_CHARGER,
    KIND_COUNT,
    SOLAR,
    Float32Array,
    Int16Array,
    Int32Array,
)
from cellvpp.audit.power_flow import PowerFlow
from cellvpp.audit.records import DeviceTotals
from cellvpp.audit.true_state import HomePowers
from cellvpp.compiler import kernel
from cellvpp.grid.model import Grid
from cellvpp.market.devices import DeviceTable, build_device_table
from cellvpp.simulator.fleet.batteries import create_batteries, step_batteries, sum_energy_by_cell
from cellvpp.simulator.fleet.load import Loads
from cellvpp.simulator.fleet.solar import SolarSystems
from cellvpp.simulator.fleet.vehicles import create_vehicles, step_vehicles
from cellvpp.vectorisation import get_span


class Equipment:
    def __init__(
        self,
        grid: Grid,
        position_km: Float32Array,
        solar_time_s: float,
        generator: np.random.Generator,
    ) -> None:
        homes, home_start = grid.homes, grid.lv.connection_start
        self.table = build_device_table(
            home_start, homes.battery_w, homes.ev_charger_w, homes.solar_w
        )
        self.powers = HomePowers(
            np.zeros(grid.home_count, np.int16),
            *np.zeros((4, KIND_COUNT, grid.home_count), np.int16),
        )
        self.solar_time_s = float(solar_time_s)
        self.network = PowerFlow(grid)
        self._loads = Loads(grid.home_count, generator)
        self._solar = SolarSystems(homes.solar_w, home_start, position_km, generator)
        self._vehicles = create_vehicles(homes.ev_charger_w, home_start, solar_time_s, generator)
        # Last, because the number of values that it draws depends on `solar_time_s`.
        self._batteries = create_batteries(homes, solar_time_s, generator)
        self._departure_count = self._undercharged_count = 0

    def advance_to(
        self, solar_time_s: float, irradiance: Float32Array, surge_fraction: Float32Array
    ) -> None:
        """Integrate the actual powers up to `solar_time_s`, and update all the other powers."""
        elapsed_s, self.solar_time_s = solar_time_s - self.solar_time_s, solar_time_s
        powers = self.powers
        self._loads.compute_power(solar_time_s, powers.load_w)
        self._solar.compute_power(solar_time_s, irradiance, powers.maximum_w[SOLAR])
        powers.preferred_w[SOLAR] = powers.maximum_w[SOLAR]
        step_batteries(self._batteries, powers, solar_time_s, elapsed_s)
        counts = step_vehicles(self._vehicles, powers, surge_fraction, solar_time_s, elapsed_s)
        self._departure_count += counts[0]
        self._undercharged_count += counts[1]

    def sum_battery_energy_wh(self) -> Int32Array:
        """Return the stored and the storable energy, of shape (2, cells)."""
        return sum_energy_by_cell(self._batteries, self.table.home_start)

    def sum_devices(self) -> DeviceTotals:
        powers, vehicles = self.powers, self._vehicles
        return DeviceTotals(
            load_w=_sum_power_w(powers.load_w),
            solar_available_w=_sum_power_w(powers.maximum_w[SOLAR]),
            solar_w=_sum_power_w(powers.actual_w[SOLAR]),
            battery_w=_sum_power_w(powers.actual_w[BATTERY]),
            ev_charger_w=_sum_power_w(powers.actual_w[EV_CHARGER]),
            battery_energy_wh=float(self._batteries.energy_wh.sum()),
            battery_capacity_wh=float(self._batteries.capacity_wh.sum()),
            ev_connected_count=int(np.count_nonzero(vehicles.is_scheduled | vehicles.is_surging)),
            ev_required_wh=float(np.maximum(vehicles.required_wh, 0).sum()),
            ev_departure_count=self._departure_count,
            ev_undercharged_count=self._undercharged_count,
        )


@kernel
def _sum_power_w(power_w: Int16Array) -> int:
    """NumPy would first convert the array to int64."""
    total_w = 0
    for home in range(len(power_w)):
        total_w += power_w[home]
    return total_w


@kernel
def gather_devices(table: DeviceTable, by_home_w: Int16Array) -> Int16Array:
    """Convert shape (KIND_COUNT, homes) to the protocol's order, of shape (devices,)."""
    by_device_w = np.empty(len(table.home), np.int16)
    for band in range(len(table.band_start) - 1):
        row_w = by_home_w[band % KIND_COUNT]
        for device in get_span(table.band_start, band):
            by_device_w[device] = row_w[np.uint32(table.home[device])]
    return by_device_w


@kernel
def scatter_devices(table: DeviceTable, by_device_w: Int16Array) -> Int16Array:
    """Convert the protocol's order to shape (KIND_COUNT, homes)."""
    by_home_w = np.zeros((KIND_COUNT, table.home_start[-1]), np.int16)
    for band in range(len(table.band_start) - 1):
        row_w = by_home_w[band % KIND_COUNT]
        for device in get_span(table.band_start, band):
            row_w[np.uint32(table.home[device])] = by_device_w[device]
    return by_home_w
