"""Home batteries: state of charge, conversion losses, the owner's reserve and self-consumption."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.true_state import HomePowers
from cellvpp.grid.model import Homes
from cellvpp.numerics.arrays import BATTERY, SOLAR, Float32Array, Float64Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.simulator.fleet.daily import DAY_S, HOUR_S, interpolate_daily

EFFICIENCY: Final = 0.95  # in each direction
# Near full or near the reserve, power tapers to what could be sustained for this long.
TAPER_S: Final = 300.0

# A battery in a home without solar charges from the grid in these hours.
_LOW_TARIFF_HOURS: Final = (10, 15)
_RESERVE_SHARES: Final = np.array([0.1, 0.2, 0.3], np.float32)
_INITIAL_CHARGE_BY_HOUR: Final = {0: 0.45, 6: 0.25, 8: 0.25, 10: 0.4, 12: 0.6, 16.5: 0.95, 20: 0.7}


class Batteries(NamedTuple):
    """Arrays have shape (batteries,)."""

    home: Int32Array
    rating_w: Float32Array
    capacity_wh: Float32Array
    reserve_wh: Float32Array
    tariff_charge_w: Int32Array
    energy_wh: Float64Array
    taper_s: float = TAPER_S


def create_batteries(
    homes: Homes, solar_time_s: float, generator: np.random.Generator
) -> Batteries:
    home = np.flatnonzero(homes.battery_w).astype(np.int32)
    capacity_wh = homes.battery_wh[home].astype(np.float32)
    reserve_wh = capacity_wh * generator.choice(_RESERVE_SHARES, len(home))
    mean_charge = interpolate_daily(_INITIAL_CHARGE_BY_HOUR, solar_time_s)
    charge = generator.beta(6 * mean_charge, 6 * (1 - mean_charge), len(home))
    energy_wh = reserve_wh + charge * (capacity_wh - reserve_wh)
    rating_w = homes.battery_w[home].astype(np.float32)
    tariff_h = _LOW_TARIFF_HOURS[1] - _LOW_TARIFF_HOURS[0]
    tariff_charge_w = (capacity_wh / tariff_h * (homes.solar_w[home] == 0)).astype(np.int32)
    return Batteries(home, rating_w, capacity_wh, reserve_wh, tariff_charge_w, energy_wh)


@inline_kernel
def check_low_tariff(solar_time_s: float) -> bool:
    return _LOW_TARIFF_HOURS[0] <= solar_time_s % DAY_S / HOUR_S < _LOW_TARIFF_HOURS[1]


@inline_kernel
def compute_drained_wh(power_w: int, elapsed_s: float) -> float:
    drain_w = max(power_w * (1 / EFFICIENCY), power_w * EFFICIENCY)
    return drain_w * (min(elapsed_s, TAPER_S) / HOUR_S)


@inline_kernel
def compute_battery_powers_w(
    batteries: Batteries, powers: HomePowers, battery: int, energy_wh: float, is_low_tariff: bool
) -> tuple[int, int, int]:
    """Return the minimum, the preferred and the maximum power of `battery` at `energy_wh`."""
    home, taper_rate = np.uint32(batteries.home[battery]), HOUR_S / batteries.taper_s
    storable_wh = max(batteries.capacity_wh[battery] - energy_wh, 0.0)
    usable_wh = max(energy_wh - batteries.reserve_wh[battery], 0.0) * EFFICIENCY
    minimum_w = -int(min(batteries.rating_w[battery], storable_wh * taper_rate))
    maximum_w = int(min(batteries.rating_w[battery], usable_wh * taper_rate))
    deficit_w = powers.load_w[home] - powers.preferred_w[SOLAR, home]
    if is_low_tariff and batteries.tariff_charge_w[battery]:
        deficit_w = -batteries.tariff_charge_w[battery]
    return minimum_w, min(max(deficit_w, minimum_w), maximum_w), maximum_w


@inline_kernel
def limit_shared_power_w(
    powers_w: tuple[int, int, int], inverter_kw: float, solar_w: int
) -> tuple[int, int, int]:
    """Return a battery's `powers_w` inside an inverter that also carries `solar_w`."""
    rating_w = round(1000 * inverter_kw)
    return (
        min(max(powers_w[0], -rating_w), rating_w - solar_w),
        min(max(powers_w[1], -rating_w), rating_w - solar_w),
        min(max(powers_w[2], -rating_w), rating_w - solar_w),
    )


@kernel
def step_batteries(
    batteries: Batteries, powers: HomePowers, solar_time_s: float, elapsed_s: float
) -> None:
    """Integrate the power over `elapsed_s`, then set each battery's range and preferred power."""
    is_low_tariff = check_low_tariff(solar_time_s)
    for battery in range(len(batteries.home)):
        home = np.uint32(batteries.home[battery])
        batteries.energy_wh[battery] -= compute_drained_wh(
            powers.actual_w[BATTERY, home], elapsed_s
        )
        store_battery_powers(
            powers,
            home,
            compute_battery_powers_w(
                batteries, powers, battery, batteries.energy_wh[battery], is_low_tariff
            ),
        )


@inline_kernel
def store_battery_powers(
    powers: HomePowers, home: np.uint32, powers_w: tuple[int, int, int]
) -> None:
    powers.minimum_w[BATTERY, home] = powers_w[0]
    powers.preferred_w[BATTERY, home] = powers_w[1]
    powers.maximum_w[BATTERY, home] = powers_w[2]


@kernel
def sum_energy_by_cell(
    batteries: Batteries, gain: Float32Array, home_start: Int32Array
) -> Int32Array:
    """Sum the energy above the reserve and the unused capacity, times `gain`, as (2, cells)."""
    sums_wh = np.zeros((2, len(home_start) - 1), np.int32)
    cell = 0
    for battery in range(len(batteries.home)):
        while batteries.home[battery] >= home_start[cell + 1]:
            cell += 1
        energy_wh = batteries.energy_wh[battery]
        sums_wh[0, cell] += int(gain[battery] * (energy_wh - batteries.reserve_wh[battery]))
        sums_wh[1, cell] += int(gain[battery] * (batteries.capacity_wh[battery] - energy_wh))
    return sums_wh
