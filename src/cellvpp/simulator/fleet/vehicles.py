"""Electric vehicles that arrive, charge and depart on a daily schedule.

A vehicle charges at full power until it has its required energy. Its charger can be slowed to
the constant power that still finishes before departure. Afterwards it can take some more energy
on request.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.true_state import HomePowers
from cellvpp.model.register import MINIMUM_CHARGING_A
from cellvpp.numerics.arrays import EV_CHARGER, BoolArray, Float32Array, Float64Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.simulator.fleet.batteries import TAPER_S
from cellvpp.simulator.fleet.daily import DAY_S, HOUR_S

_OVERNIGHT_SHARE: Final = 0.8
_OPTIONAL_WH: Final = 8_000.0
_SURGE_WH: Final = 30_000.0
_SURGE_STAY_S: Final = 10 * HOUR_S
_DEPARTURE_MARGIN_S: Final = 0.5 * HOUR_S


class Vehicles(NamedTuple):
    """Arrays of shape (chargers,). Energy is measured at the charger's AC side."""

    home: Int32Array
    cell: Int32Array
    rating_w: Float32Array
    stay_s: Float32Array
    daily_wh: Float32Array
    surge_rank: Float32Array  # connects once this fraction of its cell's chargers has surged
    departure_s: Float64Array  # solar time of the next scheduled departure
    required_wh: Float64Array  # negative once the vehicle has taken optional energy
    is_scheduled: BoolArray  # connected by its schedule
    is_surging: BoolArray  # connected by an `ev_surge` event


def create_vehicles(
    charger_w: Int32Array,
    home_start: Int32Array,
    solar_time_s: float,
    generator: np.random.Generator,
) -> Vehicles:
    """Return vehicles in the state that uncontrolled charging leaves at `solar_time_s`."""
    home = np.flatnonzero(charger_w).astype(np.int32)
    count = len(home)
    rating_w = charger_w[home].astype(np.float32)
    is_overnight = generator.random(count) < _OVERNIGHT_SHARE
    arrival_h = np.where(
        is_overnight, generator.normal(18.2, 1.4, count), generator.uniform(8, 14, count)
    )
    overnight_h = generator.normal(31.3, 0.9, count) - arrival_h
    stay_h = np.where(is_overnight, overnight_h, generator.uniform(5, 8, count)).clip(5, 20)
    mean_power_w = np.minimum(generator.lognormal(np.log(950), 0.4, count), 0.6 * rating_w)
    stay_s, daily_wh = (stay_h * HOUR_S).astype(np.float32), mean_power_w * stay_h
    remaining_s = ((arrival_h + stay_h) * HOUR_S - solar_time_s) % DAY_S
    is_scheduled = remaining_s <= stay_s
    charged_wh = rating_w * (stay_s - remaining_s) / HOUR_S
    return Vehicles(
        home=home,
        cell=(np.searchsorted(home_start, home, side="right") - 1).astype(np.int32),
        rating_w=rating_w,
        stay_s=stay_s,
        daily_wh=daily_wh.astype(np.float32),
        surge_rank=generator.random(count, np.float32),
        departure_s=solar_time_s + remaining_s,
        required_wh=np.maximum(daily_wh - charged_wh, 0) * is_scheduled,
        is_scheduled=is_scheduled,
        is_surging=np.zeros(count, np.bool_),
    )


@inline_kernel
def round_down_charging(power_w: int, step_w: int) -> int:
    """Return the highest power up to `power_w` that is 0, or at least 6 A in whole amperes."""
    amperes = np.int32((np.float32(power_w) + np.float32(0.5)) / np.float32(step_w))
    return narrow_int32(int(amperes) * step_w * (int(amperes) >= MINIMUM_CHARGING_A))


@kernel
def step_vehicles(
    vehicles: Vehicles,
    powers: HomePowers,
    surge_fraction: Float32Array,
    solar_time_s: float,
    elapsed_s: float,
    charger_step_w: Int32Array,
    has_current_steps: bool,
) -> tuple[int, int]:
    """Integrate the power over `elapsed_s`, connect and disconnect, and set each charger's range.

    Return the number of departures, and the number of those that lacked required energy.
    """
    departure_count = undercharged_count = active_count = 0
    active = np.empty(len(vehicles.home), np.int64)
    for index in range(len(vehicles.home)):
        is_surging = vehicles.surge_rank[index] < surge_fraction[np.uint32(vehicles.cell[index])]
        was_connected = vehicles.is_scheduled[index] | vehicles.is_surging[index]
        is_due = vehicles.departure_s[index] - solar_time_s <= vehicles.stay_s[index]
        active[active_count] = index
        active_count += was_connected | is_due | is_surging
    for index in active[:active_count]:  # the others keep their powers of zero
        home = np.uint32(vehicles.home[index])
        required_wh = vehicles.required_wh[index]
        required_wh += powers.actual_w[EV_CHARGER, home] * (elapsed_s / HOUR_S)
        is_surging = vehicles.surge_rank[index] < surge_fraction[vehicles.cell[index]]
        if solar_time_s >= vehicles.departure_s[index]:
            vehicles.departure_s[index] += DAY_S
            if not is_surging:
                departure_count += 1
                undercharged_count += required_wh > 0
        remaining_s = vehicles.departure_s[index] - solar_time_s
        is_scheduled = remaining_s <= vehicles.stay_s[index]
        if is_scheduled and not vehicles.is_scheduled[index]:
            required_wh += vehicles.daily_wh[index]
        if is_surging != vehicles.is_surging[index]:
            required_wh = max(required_wh + (_SURGE_WH if is_surging else -_SURGE_WH), 0.0)
        vehicles.is_scheduled[index], vehicles.is_surging[index] = is_scheduled, is_surging
        is_connected = is_scheduled | is_surging
        vehicles.required_wh[index] = required_wh * is_connected

        rating_w = vehicles.rating_w[index] * is_connected
        full_w = int(min(rating_w, max(required_wh + _OPTIONAL_WH, 0.0) * (HOUR_S / TAPER_S)))
        deadline_s = _SURGE_STAY_S if is_surging else max(remaining_s - _DEPARTURE_MARGIN_S, 1.0)
        paced_w = int(np.ceil(max(required_wh, 0.0) * HOUR_S / deadline_s))
        if has_current_steps:
            step_w = charger_step_w[home]
            full_w = round_down_charging(full_w, step_w)
            can_pause = paced_w < MINIMUM_CHARGING_A * step_w
            paced_w = 0 if can_pause else round_down_charging(paced_w + step_w - 1, step_w)
        powers.minimum_w[EV_CHARGER, home] = -full_w
        powers.maximum_w[EV_CHARGER, home] = -min(paced_w, full_w)
        powers.preferred_w[EV_CHARGER, home] = -full_w if required_wh > 0 else 0
    return departure_count, undercharged_count
