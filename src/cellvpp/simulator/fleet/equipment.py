"""The loads, devices and network of one shard."""

from typing import Final

import numpy as np

from cellvpp.audit.power_flow import PowerFlow
from cellvpp.audit.records import DeviceTotals
from cellvpp.audit.true_state import HomePowers, create_compact_zeros
from cellvpp.grid.model import Grid, Homes
from cellvpp.market.devices import build_device_table
from cellvpp.model.register import get_register
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    KIND_COUNT,
    SOLAR,
    Float32Array,
    Int32Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.sparse_arrays import create_sparse_zeros
from cellvpp.simulator.field_settings import FieldModel, FieldSettings
from cellvpp.simulator.fleet.batteries import (
    TAPER_S,
    create_batteries,
    limit_shared_power_w,
    step_batteries,
    store_battery_powers,
)
from cellvpp.simulator.fleet.daily import DAY_S, HOUR_S
from cellvpp.simulator.fleet.load import Loads
from cellvpp.simulator.fleet.profiles import FieldProfiles, ProfilePlayer
from cellvpp.simulator.fleet.solar import SolarSystems
from cellvpp.simulator.fleet.true_network import remove_reserved_load, separate_metered_power
from cellvpp.simulator.fleet.vehicles import create_vehicles, step_vehicles

_DAWN_S: Final = 6 * HOUR_S


class Equipment:
    def __init__(
        self,
        grid: Grid,
        position_km: Float32Array,
        solar_time_s: float,
        field: FieldSettings,
        profiles: FieldProfiles,
        generator: np.random.Generator,
    ) -> None:
        homes, home_start = grid.homes, grid.lv.connection_start
        self.table = build_device_table(
            home_start, homes.battery_w, homes.ev_charger_w, homes.solar_w
        )
        model = field.create_model()
        bound_w = _compute_power_bound_w(homes, model)
        devices_w = create_compact_zeros((4, KIND_COUNT, grid.home_count), bound_w)
        preferred_w, minimum_w, maximum_w, actual_w = devices_w
        load_w = np.zeros(grid.home_count, np.int32)
        rounding_w = create_sparse_zeros((2, grid.home_count), devices_w.dtype)
        shift_w = create_sparse_zeros((grid.home_count,), np.int32)
        self.powers = HomePowers(
            load_w, preferred_w, minimum_w, maximum_w, actual_w, rounding_w, shift_w
        )
        self.export_var = np.zeros(grid.home_count, np.float32)  # net, at the last physics step
        self.solar_time_s = float(solar_time_s)
        load_player = ProfilePlayer(profiles.load, grid)
        solar_player = ProfilePlayer(profiles.solar, grid) if profiles.solar else None
        lv, metered = separate_metered_power(grid)
        self.grid = grid._replace(lv=remove_reserved_load(lv, load_player.has_profile))
        self.network = PowerFlow(self.grid)
        self.loads = Loads(
            grid.home_count, generator, load_player, metered if lv.metered_power.size else None
        )
        self._solar = SolarSystems(homes.solar_w, home_start, position_km, generator, solar_player)
        self._vehicles = create_vehicles(homes.ev_charger_w, home_start, solar_time_s, generator)
        # Last, because the number of values that it draws depends on `solar_time_s`.
        self.batteries = create_batteries(homes, solar_time_s, generator)
        self._departure_count = self._undercharged_count = 0
        self._ev_requested_wh = self._ev_delivered_wh = self._ev_withheld_wh = 0.0
        batteries = self.batteries
        self._charger_step_w = get_register(grid).charger_step_w
        self._has_ev_current_steps = model.has_ev_current_steps
        if field.battery_state_of_charge is not None:
            energy_wh = field.battery_state_of_charge * batteries.capacity_wh
            batteries.energy_wh[:] = np.maximum(energy_wh, batteries.reserve_wh)
        elif model.simulates_morning:
            dawn_s = solar_time_s - (solar_time_s - _DAWN_S) % DAY_S
            self.batteries = create_batteries(homes, dawn_s, generator)
            self._simulate_batteries(dawn_s)

    def advance_to(
        self, solar_time_s: float, irradiance: Float32Array, surge_fraction: Float32Array
    ) -> None:
        """Integrate the actual powers up to `solar_time_s`, and update all the other powers."""
        elapsed_s, self.solar_time_s = solar_time_s - self.solar_time_s, solar_time_s
        self._step_batteries(solar_time_s, irradiance, elapsed_s)
        elapsed_h = elapsed_s / HOUR_S
        requested_w, delivered_w, withheld_w = _sum_charging_w(self.powers, self._vehicles.home)
        self._ev_requested_wh += requested_w * elapsed_h
        self._ev_delivered_wh += delivered_w * elapsed_h
        self._ev_withheld_wh += withheld_w * elapsed_h
        counts = step_vehicles(
            self._vehicles,
            self.powers,
            surge_fraction,
            solar_time_s,
            elapsed_s,
            self._charger_step_w,
            self._has_ev_current_steps,
        )
        self._departure_count += counts[0]
        self._undercharged_count += counts[1]

    def compute_clear_sky_w(self) -> Int32Array:
        """Return each home's available solar power without the scenario's clouds."""
        available_w = np.zeros_like(self.powers.maximum_w[SOLAR])
        irradiance = np.ones(self.grid.cell_count, np.float32)
        self._solar.compute_power(self.solar_time_s, irradiance, available_w)
        return np.asarray(available_w, np.int32)

    def sum_devices(self) -> DeviceTotals:
        powers, vehicles = self.powers, self._vehicles
        return DeviceTotals(
            load_w=_sum_power_w(powers.load_w),
            solar_available_w=_sum_power_w(powers.maximum_w[SOLAR]),
            solar_w=_sum_power_w(powers.actual_w[SOLAR]),
            battery_w=_sum_power_w(powers.actual_w[BATTERY]),
            ev_charger_w=_sum_power_w(powers.actual_w[EV_CHARGER]),
            battery_energy_wh=float(self.batteries.energy_wh.sum()),
            battery_capacity_wh=float(self.batteries.capacity_wh.sum()),
            ev_connected_count=int(np.count_nonzero(vehicles.is_scheduled | vehicles.is_surging)),
            ev_required_wh=float(np.maximum(vehicles.required_wh, 0).sum()),
            ev_departure_count=self._departure_count,
            ev_undercharged_count=self._undercharged_count,
            ev_requested_wh=self._ev_requested_wh,
            ev_delivered_wh=self._ev_delivered_wh,
            ev_withheld_wh=self._ev_withheld_wh,
        )

    def _step_batteries(
        self, solar_time_s: float, irradiance: Float32Array, elapsed_s: float
    ) -> None:
        """Update load and solar, and then the batteries that balance them."""
        powers = self.powers
        self.loads.compute_power(solar_time_s, powers.load_w)
        self._solar.compute_power(solar_time_s, irradiance, powers.maximum_w[SOLAR])
        powers.preferred_w[SOLAR] = powers.maximum_w[SOLAR]
        step_batteries(self.batteries, powers, solar_time_s, elapsed_s)
        _limit_shared_inverters(powers, self.grid.site_ratings.inverter_kw)

    def _simulate_batteries(self, start_s: float) -> None:
        """Run self-consumption from `start_s` to the present, with no event or dispatch."""
        irradiance = np.ones(len(self.table.home_start) - 1, np.float32)
        previous_s = start_s
        for time_s in [*np.arange(start_s, self.solar_time_s, TAPER_S).tolist(), self.solar_time_s]:
            self._step_batteries(time_s, irradiance, time_s - previous_s)
            self.powers.actual_w[BATTERY], previous_s = self.powers.preferred_w[BATTERY], time_s


def _compute_power_bound_w(homes: Homes, model: FieldModel) -> float:
    """Return a bound on the true and the measured power of any device."""
    rating_w = int(np.max((homes.battery_w, homes.ev_charger_w, homes.solar_w)))
    return rating_w * (1 + model.meter_gain_error) * (1 + model.availability_error) + 1


@kernel
def _limit_shared_inverters(powers: HomePowers, inverter_kw: Float32Array) -> None:
    """Make any solar and battery powers in their ranges fit the inverter. Solar comes first."""
    for home in np.flatnonzero(inverter_kw):
        solar_w = min(powers.maximum_w[SOLAR, home], round(1000 * inverter_kw[home]))
        powers.preferred_w[SOLAR, home] = powers.maximum_w[SOLAR, home] = solar_w
        minimum_w, maximum_w = powers.minimum_w[BATTERY, home], powers.maximum_w[BATTERY, home]
        powers_w = minimum_w, powers.preferred_w[BATTERY, home], maximum_w
        store_battery_powers(
            powers, np.uint32(home), limit_shared_power_w(powers_w, inverter_kw[home], solar_w)
        )


@kernel
def _sum_charging_w(powers: HomePowers, homes: Int32Array) -> tuple[int, int, int]:
    """Return the requested, the delivered and the withheld power of the chargers of `homes`."""
    requested_w = delivered_w = withheld_w = 0
    for home in homes:
        preferred_w = powers.preferred_w[EV_CHARGER, home]
        actual_w = powers.actual_w[EV_CHARGER, home]
        requested_w -= preferred_w
        delivered_w -= actual_w
        withheld_w += max(actual_w - preferred_w, 0)
    return requested_w, delivered_w, withheld_w


@kernel
def _sum_power_w(power_w: Int32Array) -> int:
    """NumPy would first convert the array to int64."""
    total_w = 0
    for home in range(len(power_w)):
        total_w += power_w[home]
    return total_w
