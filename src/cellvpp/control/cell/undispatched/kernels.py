"""Advances each battery, and the same battery without a dispatch, by one round.

A battery takes the power that its controller *wishes* for, inside its rating and its taper:

    -min(rating, vacancy / taper)  <=  power  <=  min(rating, efficiency * energy / taper)

Readings anchor the real battery. The undispatched one has only its own energy, and the same wish,
limits and envelope. A home's *rebound* is its baseline with the first, less that with the second.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.evidence.arrays import Leases, Readings
from cellvpp.market.endurance import BATTERY_EFFICIENCY
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    IMPORT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
)
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel
from cellvpp.protocol.gateway_frames import OFFLINE

MAX_TAPER_H: Final = 0.5  # a limit that is lower than this explains has another cause
_TAPERED_FRACTION: Final = 0.95  # of its rating, below which a limit is tapered
_MIN_STEP_W: Final = 100.0  # between two limits that measure the taper
_READING_JITTER_S: Final = 0.5  # of the time of one reading in two frames
# Until a battery has tapered, its full energy is within this fraction of its capacity of the mean.
_FULL_SPREAD: Final = 0.15
_MIN_FULL_SPAN: Final = 0.05
_MIN_DEFICIT_WH: Final = 1.0
_ROUNDING_WH: Final = 2.0
_UNLIMITED_WH: Final = 1e9
_SPREAD_ERROR: Final = 0.4  # of the smaller of the probabilities that it is full, and not full
# Errors that batteries may have in common, as fractions of their rebound.
_DIRECT_ERROR: Final = 0.03
_POLLED_ERROR: Final = 0.15
_OFFLINE_ERROR: Final = 0.5


class Batteries(NamedTuple):
    """What the model says of them. Shapes are (batteries,), in the order of their homes."""

    device: Int32Array
    home: Int32Array
    cell: Int32Array
    rating_w: Float32Array
    inverter_w: Float32Array  # shared with the solar system; infinite without one
    capacity_wh: Float32Array
    has_solar: BoolArray
    is_polled: BoolArray


class States(NamedTuple):
    """Energies are above the owner's reserve. The first `LOGGED_COLUMN_COUNT` fields are logged."""

    undispatched_wh: Float32Array
    energy_wh: Float32Array  # NaN before any reading
    wish_w: Float32Array
    nearest_wh: Float32Array  # the energy of the tapered reading that was nearest to full, or NaN
    nearest_w: Float32Array  # its charge limit
    peak_wh: Float32Array  # the highest energy
    rebound_w: Float32Array
    earlier_deficit_wh: Float32Array  # from dispatches whose state has ended; it is not a change
    is_moved: BoolArray  # it has had a change since its cell's first target
    has_energy: BoolArray  # `energy_wh` comes from a reading of the energy
    is_imputed: BoolArray  # `undispatched_wh` is from the mean of other batteries
    vacancy_wh: Float32Array  # by the real charge limit; NaN before this head's first reading
    usable_wh: Float32Array  # by the real discharge limit
    full_wh: Float32Array  # the expected one
    need_shift_w: Float32Array  # its home's undispatched need for export, less the real one
    read_s: Float64Array


LOGGED_COLUMN_COUNT: Final = 11


class Inputs(NamedTuple):
    readings: Readings
    leases: Leases
    has_reading: BoolArray  # (homes,)
    has_usual_lapse: BoolArray  # (homes,)
    read_s: Float64Array  # (homes,) NaN if unknown
    energy_wh: Int32Array  # (devices,) may be `UNKNOWN`
    storable_wh: Int32Array  # likewise
    change_w: Int32Array  # (devices,) what setpoints or a block ask for
    is_active: BoolArray  # (cells,) it has had a target that is not zero, without a later end
    charge_fractions: Float64Array  # (cells,) the stored energy, as a fraction of the capacity
    has_pulses: bool  # so any direct battery may have had a change between two rounds


class Terms(NamedTuple):
    now_s: float
    elapsed_s: float
    lead_s: float
    baseline_memory_s: float
    taper_h: float
    usable_fraction: float  # the mean full energy, as a fraction of the capacity
    room_factor: float  # scales the room that unknown full energies leave above their least
    imputed_deficit_h: float  # of a battery from another shard, in hours of its rating


class Sums(NamedTuple):
    """By cell."""

    rebound_w: Float64Array
    offline_w: Float64Array  # the part of that from offline homes
    step_w: Float64Array  # its movement in `Terms.lead_s`, under the present changes
    doubt_w: Float64Array  # errors that add in full
    squared_spans_w2: Float64Array  # independent errors
    deficit_wh: Float64Array  # the energy without any past dispatch, less the real one


class Totals(NamedTuple):
    """What a round shows of the parameters in `Terms`."""

    taper_wh: float  # over the next, it is the taper
    taper_w: float
    least_vacancy_wh: float  # of all batteries, with a `room_factor` of 0
    room_wh: float  # what a factor of 1 adds to that


class _Home(NamedTuple):
    wish_w: float
    charge_w: float  # the largest, apart from the taper
    discharge_w: float
    others_w: float  # the preferred power of its other devices
    taper_rate: float  # per hour


class _Course(NamedTuple):
    envelope_w: tuple[float, float]
    change_w: float
    duration_s: float


@noalias_kernel
def advance_batteries(
    batteries: Batteries, states: States, inputs: Inputs, terms: Terms, sums: Sums
) -> Totals:
    """Fill `sums`, which must be zero."""
    taper_wh = taper_w = least_vacancy_wh = room_wh = 0.0
    step_fraction = _compute_fraction(terms.elapsed_s, terms)
    lead_fraction = _compute_fraction(terms.lead_s, terms)
    for index in range(len(batteries.home)):
        home, cell = np.uint32(batteries.home[index]), np.uint32(batteries.cell[index])
        is_online = inputs.readings.status[home] != OFFLINE
        change_w = float(inputs.change_w[np.uint32(batteries.device[index])])
        is_started = (change_w != 0) | (inputs.has_pulses & (not batteries.is_polled[index]))
        is_started &= not np.isnan(states.undispatched_wh[index])
        is_moved = states.is_moved[index] = (states.is_moved[index] | is_started) & (
            inputs.is_active[cell]
        )
        states.need_shift_w[index] = 0
        if not inputs.has_reading[home] or not (is_online or states.energy_wh[index] >= 0):
            _advance_unread_battery(batteries, states, terms, index)
            states.rebound_w[index] *= is_moved * (1 - step_fraction)
            _add_rebound(sums, cell, states.rebound_w[index], False, 1.0)
            continue
        model = _describe_home(batteries, states, inputs.readings, terms, index)
        expiry_s = inputs.leases.expected_expiry_s[home]
        applied_w = _get_envelope_w(inputs, home, expiry_s > terms.now_s)
        read_s = terms.now_s if np.isnan(inputs.read_s[home]) else inputs.read_s[home]
        age_s, age_fraction = terms.elapsed_s, step_fraction
        if is_online and read_s > states.read_s[index] + _READING_JITTER_S:
            states.read_s[index], age_s = read_s, max(terms.now_s - read_s, 0.0)
            age_fraction = _compute_fraction(age_s, terms)
            # Most readings of an exact field lack the energy.
            course = _Course(applied_w, change_w, max(terms.elapsed_s - age_s, 0.0))
            _advance_energy(states.energy_wh, states, terms, model, course, index)
            pair = _store_reading(batteries, states, inputs, terms, model, index)
            taper_wh, taper_w = taper_wh + pair[0], taper_w + pair[1]
        least_wh, low_wh, high_wh = _bound_full_wh(batteries, states, terms, model, index)
        least_vacancy_wh += least_wh - states.energy_wh[index]
        room_wh += (low_wh + high_wh) / 2
        lowest_wh = least_wh + terms.room_factor * low_wh
        highest_wh = least_wh + terms.room_factor * high_wh
        states.full_wh[index] = (lowest_wh + highest_wh) / 2
        if np.isnan(states.vacancy_wh[index]):
            states.vacancy_wh[index] = max(states.full_wh[index] - states.energy_wh[index], 0.0)
            states.usable_wh[index] = states.energy_wh[index]

        real = float(states.usable_wh[index]), float(states.vacancy_wh[index])
        real_w = _compute_power_w(model, real, applied_w, change_w)
        drained_wh = _compute_drained_wh(real, real_w, age_s, age_fraction)
        real = _drain_battery(real, drained_wh)
        states.usable_wh[index], states.vacancy_wh[index] = real
        states.energy_wh[index] = max(states.energy_wh[index] - drained_wh, 0.0)
        if abs(states.earlier_deficit_wh[index]) >= _MIN_DEFICIT_WH:
            sums.deficit_wh[cell] += _recover_deficit_wh(states, terms, model, applied_w, index)
        if not is_moved:
            states.undispatched_wh[index], states.rebound_w[index] = states.energy_wh[index], 0
            states.is_imputed[index] = False
            continue

        if np.isnan(states.undispatched_wh[index]):
            # Setpoints are pro rata, so a battery without a range has taken no part in them.
            side = UP if terms.imputed_deficit_h > 0 else DOWN
            range_w = min(inputs.readings.battery_range_w[side, home], batteries.rating_w[index])
            deficit_wh = terms.imputed_deficit_h * range_w
            states.undispatched_wh[index] = states.energy_wh[index] + deficit_wh
        # Both batteries are full or empty, so they have no memory of the imputed energy.
        states.is_imputed[index] &= min(real) + abs(states.rebound_w[index]) > 1
        energy_wh = min(max(float(states.undispatched_wh[index]), 0.0), highest_wh)
        own = energy_wh, highest_wh - energy_wh
        own_w = _compute_power_w(model, own, applied_w, 0.0)
        own = _drain_battery(own, _compute_drained_wh(own, own_w, terms.elapsed_s, step_fraction))
        states.undispatched_wh[index] = own[0]
        sums.deficit_wh[cell] += min(own[0], states.full_wh[index]) - states.energy_wh[index]

        expiry_s += terms.baseline_memory_s * (is_online | (not inputs.has_usual_lapse[home]))
        counted_w = _get_envelope_w(inputs, home, expiry_s > terms.now_s)
        span_wh = highest_wh - lowest_wh
        rebound_w, stop_w, probability = _compute_rebound_w(model, real, own, span_wh, counted_w)
        need_w = _compute_need_w(model, own, inputs.readings, home)
        states.need_shift_w[index] = need_w - _compute_need_w(model, real, inputs.readings, home)
        real = _drain_battery(real, _compute_drained_wh(real, real_w, terms.lead_s, lead_fraction))
        own = _drain_battery(own, _compute_drained_wh(own, own_w, terms.lead_s, lead_fraction))
        sums.step_w[cell] += _compute_rebound_w(model, real, own, span_wh, counted_w)[0] - rebound_w
        states.rebound_w[index] = rebound_w
        error = _POLLED_ERROR if batteries.is_polled[index] else _DIRECT_ERROR
        error = 1.0 if states.is_imputed[index] else error if is_online else _OFFLINE_ERROR
        _add_rebound(sums, cell, rebound_w, is_online, error)
        sums.doubt_w[cell] += _SPREAD_ERROR * stop_w * min(probability, 1 - probability)
        sums.squared_spans_w2[cell] += 4 * probability * (1 - probability) * stop_w**2
    return Totals(taper_wh, taper_w, least_vacancy_wh, room_wh)


@inline_kernel
def _advance_unread_battery(batteries: Batteries, states: States, terms: Terms, index: int) -> None:
    """This head has no reading of its home, so it keeps the logged wish, in any envelope."""
    rating_w = float(batteries.rating_w[index])
    model = _Home(float(states.wish_w[index]), rating_w, rating_w, 0.0, 1 / terms.taper_h)
    course = _Course((-np.inf, np.inf), 0.0, terms.elapsed_s)
    _advance_energy(states.energy_wh, states, terms, model, course, index)
    _advance_energy(states.undispatched_wh, states, terms, model, course, index)


@inline_kernel
def _advance_energy(
    energy_wh: Float32Array, states: States, terms: Terms, model: _Home, course: _Course, index: int
) -> None:
    if energy_wh[index] >= 0:
        full_wh = states.nearest_wh[index] + states.nearest_w[index] * terms.taper_h
        vacancy_wh = _UNLIMITED_WH if np.isnan(full_wh) else max(full_wh - energy_wh[index], 0.0)
        rooms_wh = float(energy_wh[index]), float(vacancy_wh)
        power_w = _compute_power_w(model, rooms_wh, course.envelope_w, course.change_w)
        fraction = _compute_fraction(course.duration_s, terms)
        energy_wh[index] -= _compute_drained_wh(rooms_wh, power_w, course.duration_s, fraction)


@inline_kernel
def _add_rebound(
    sums: Sums, cell: np.uint32, rebound_w: float, is_online: bool, error: float
) -> None:
    sums.rebound_w[cell] += rebound_w
    sums.offline_w[cell] += rebound_w * (not is_online)
    sums.doubt_w[cell] += error * abs(rebound_w)


@inline_kernel
def _compute_fraction(duration_s: float, terms: Terms) -> float:
    """Return 1 - exp(-duration / taper): the part of its room that a tapered battery uses."""
    ratio = duration_s / (3600 * terms.taper_h)
    return ratio / (1 + ratio / 2) if ratio < 0.5 else -math.expm1(-ratio)


@inline_kernel
def _describe_home(
    batteries: Batteries, states: States, readings: Readings, terms: Terms, index: int
) -> _Home:
    """A limit hides the wish. It is then to balance the home, or to go on charging."""
    home = np.uint32(batteries.home[index])
    preferred_w = float(readings.preferred_w[BATTERY, home])
    solar_w = float(readings.preferred_w[SOLAR, home])
    up_w, down_w = readings.battery_range_w[UP, home], readings.battery_range_w[DOWN, home]
    wish_w = readings.load_w[home] - solar_w
    if down_w <= 0 and not batteries.has_solar[index]:
        wish_w = states.wish_w[index]
    wish_w = wish_w if down_w <= 0 else max(wish_w, preferred_w)
    states.wish_w[index] = wish_w = wish_w if up_w <= 0 else min(wish_w, preferred_w)
    charge_w = min(batteries.rating_w[index], batteries.inverter_w[index])
    discharge_w = max(min(batteries.rating_w[index], batteries.inverter_w[index] - solar_w), 0.0)
    lowest_w, highest_w = preferred_w - down_w, preferred_w + up_w
    # An untapered limit is the rating, as the home's own meter measures it.
    is_derated = highest_w * MAX_TAPER_H < states.energy_wh[index] - batteries.rating_w[index] / 10
    return _Home(
        wish_w,
        -lowest_w if -lowest_w >= _TAPERED_FRACTION * charge_w else charge_w,
        highest_w if is_derated or highest_w >= _TAPERED_FRACTION * discharge_w else discharge_w,
        solar_w + readings.preferred_w[EV_CHARGER, home],
        1 / terms.taper_h,
    )


@inline_kernel
def _store_reading(
    batteries: Batteries, states: States, inputs: Inputs, terms: Terms, model: _Home, index: int
) -> tuple[float, float]:
    """Anchor the real battery, and return what its reading shows of the taper."""
    home, readings, taper_h = np.uint32(batteries.home[index]), inputs.readings, terms.taper_h
    preferred_w = readings.preferred_w[BATTERY, home]
    charge_w = max(float(readings.battery_range_w[DOWN, home] - preferred_w), 0.0)
    discharge_w = max(float(readings.battery_range_w[UP, home] + preferred_w), 0.0)
    is_filling, is_emptying = charge_w < model.charge_w, discharge_w < model.discharge_w
    shown_wh = discharge_w * taper_h / BATTERY_EFFICIENCY
    read_wh = inputs.energy_wh[np.uint32(batteries.device[index])]
    energy_wh, taper_wh, taper_w = float(states.energy_wh[index]), 0.0, 0.0
    if np.isnan(energy_wh):
        energy_wh = batteries.capacity_wh[index] * inputs.charge_fractions[batteries.cell[index]]
    if read_wh != UNKNOWN:
        storable_wh = inputs.storable_wh[np.uint32(batteries.device[index])]
        _store_energies(states, index, read_wh - energy_wh, read_wh, storable_wh)
        energy_wh = float(read_wh)
        step_w, step_wh = charge_w - states.nearest_w[index], states.nearest_wh[index] - energy_wh
        # An untapered limit only bounds the taper from above.
        if abs(step_w) > _MIN_STEP_W and 0 <= step_wh / step_w < (
            MAX_TAPER_H if is_filling else taper_h
        ):
            taper_wh, taper_w = abs(step_wh), abs(step_w)
        step_wh = BATTERY_EFFICIENCY * energy_wh
        if discharge_w > _MIN_STEP_W and step_wh / discharge_w < (
            MAX_TAPER_H if is_emptying else taper_h
        ):
            taper_wh, taper_w = taper_wh + step_wh, taper_w + discharge_w
    elif is_emptying:
        energy_wh = shown_wh
    elif not states.has_energy[index]:
        energy_wh = max(energy_wh, shown_wh)
    full_wh = states.nearest_wh[index] + states.nearest_w[index] * taper_h
    if energy_wh > full_wh + _MIN_FULL_SPAN * batteries.capacity_wh[index]:
        states.nearest_wh[index] = full_wh = np.nan  # as after its owner has lowered the reserve
    is_nearer = np.isnan(full_wh) or (read_wh != UNKNOWN and charge_w <= states.nearest_w[index])
    if is_filling and is_nearer and (read_wh != UNKNOWN or not states.has_energy[index]):
        states.nearest_wh[index], states.nearest_w[index] = energy_wh, charge_w
    vacancy_wh = charge_w * taper_h
    if not is_filling:
        full_wh = 2 * batteries.capacity_wh[index] if np.isnan(full_wh) else full_wh
        vacancy_wh = max(vacancy_wh, full_wh - energy_wh)
    elif read_wh == UNKNOWN and not np.isnan(full_wh):
        energy_wh = max(full_wh - vacancy_wh, 0.0)
    states.energy_wh[index], states.vacancy_wh[index] = energy_wh, vacancy_wh
    states.peak_wh[index] = max(states.peak_wh[index], energy_wh)
    states.usable_wh[index] = shown_wh if is_emptying else max(shown_wh, energy_wh)
    return taper_wh, taper_w


@inline_kernel
def _store_energies(
    states: States, index: int, step_wh: float, energy_wh: int, storable_wh: int
) -> None:
    """`step_wh` is the reading less its estimate, which keeps its deficit if it is the first."""
    if not states.has_energy[index]:
        states.undispatched_wh[index] += step_wh
        states.has_energy[index], states.nearest_wh[index] = True, np.nan
        states.peak_wh[index] = 0
    if storable_wh == UNKNOWN:
        return
    full_step_wh = energy_wh + storable_wh - states.nearest_wh[index]
    if states.nearest_w[index] == 0 and not np.isnan(full_step_wh):
        if abs(full_step_wh) <= _ROUNDING_WH:
            return  # a full energy that followed the rounding would keep a battery charging
        # A new reserve shifts every energy, and a recalibration scales it.
        factor = full_step_wh / max(states.nearest_wh[index], 1.0)
        is_shift = abs(step_wh - full_step_wh) < abs(step_wh - factor * energy_wh)
        scaled_wh = factor * states.undispatched_wh[index]
        states.undispatched_wh[index] += full_step_wh if is_shift else scaled_wh
    states.nearest_wh[index], states.nearest_w[index] = energy_wh + storable_wh, 0


@inline_kernel
def _bound_full_wh(
    batteries: Batteries, states: States, terms: Terms, model: _Home, index: int
) -> tuple[float, float, float]:
    """Return the least full energy, and the range above that in which the true one is expected.

    Without `battery_storable_wh`, a battery's full energy is unknown until it has tapered.
    """
    full_wh = states.nearest_wh[index] + states.nearest_w[index] * terms.taper_h
    tapered_wh = model.charge_w * terms.taper_h
    if np.isnan(full_wh) and states.vacancy_wh[index] < tapered_wh:
        full_wh = states.energy_wh[index] + states.vacancy_wh[index]
    if not np.isnan(full_wh):
        return full_wh, 0.0, 0.0
    capacity_wh, fraction = batteries.capacity_wh[index], terms.usable_fraction
    spread = min(_FULL_SPREAD, 1 - fraction)
    least_wh = states.peak_wh[index] + tapered_wh
    low_wh = max(capacity_wh * (fraction - spread) - least_wh, 0.0)
    high_wh = capacity_wh * (fraction + spread) - least_wh
    return least_wh, low_wh, max(high_wh, low_wh + _MIN_FULL_SPAN * capacity_wh)


@inline_kernel
def _recover_deficit_wh(
    states: States, terms: Terms, model: _Home, envelope_w: tuple[float, float], index: int
) -> float:
    """Advance and return `earlier_deficit_wh`, which falls only where a taper limits the wish."""
    energy_wh = float(states.undispatched_wh[index] if states.is_moved[index] else np.nan)
    energy_wh = float(states.energy_wh[index]) if np.isnan(energy_wh) else energy_wh
    rooms_wh = energy_wh, max(states.full_wh[index] - energy_wh, 0.0)
    deficit_wh = min(max(float(states.earlier_deficit_wh[index]), -rooms_wh[0]), rooms_wh[1])
    fraction = _compute_fraction(terms.elapsed_s, terms)
    for sign, each_wh in (1, rooms_wh), (-1, _drain_battery(rooms_wh, -deficit_wh)):
        power_w = _compute_power_w(model, each_wh, envelope_w, 0.0)
        deficit_wh += sign * _compute_drained_wh(each_wh, power_w, terms.elapsed_s, fraction)
    states.earlier_deficit_wh[index] = deficit_wh * (abs(deficit_wh) >= _MIN_DEFICIT_WH)
    return deficit_wh


@inline_kernel
def _get_envelope_w(inputs: Inputs, home: np.uint32, has_lease: bool) -> tuple[float, float]:
    """Return the lowest and the highest sum of the home's device powers."""
    default_w, margin_w = inputs.readings.default_w, inputs.leases.margin_w
    export_w = default_w[EXPORT, home] + margin_w[EXPORT, home] * has_lease
    import_w = default_w[IMPORT, home] + margin_w[IMPORT, home] * has_lease
    return float(-import_w), float(max(export_w + inputs.readings.load_w[home], 0))


@inline_kernel
def _limit_power_w(model: _Home, rooms_wh: tuple[float, float], power_w: float) -> float:
    """`rooms_wh` has the usable energy and the vacancy."""
    highest_w = min(model.discharge_w, BATTERY_EFFICIENCY * rooms_wh[0] * model.taper_rate)
    return min(max(power_w, -min(model.charge_w, rooms_wh[1] * model.taper_rate)), highest_w)


@inline_kernel
def _compute_need_w(
    model: _Home, rooms_wh: tuple[float, float], readings: Readings, home: np.uint32
) -> float:
    """Return the need for export, as `DemandTracker` defines it."""
    solar_w = float(readings.preferred_w[SOLAR, home])
    return solar_w + _limit_power_w(model, rooms_wh, readings.load_w[home] - solar_w)


@inline_kernel
def _clip_total_w(model: _Home, battery_w: float, envelope_w: tuple[float, float]) -> float:
    return min(max(model.others_w + battery_w, envelope_w[0]), envelope_w[1])


@inline_kernel
def _compute_power_w(
    model: _Home, rooms_wh: tuple[float, float], envelope_w: tuple[float, float], change_w: float
) -> float:
    """The battery is the first device to keep its home inside the envelope."""
    total_w = _clip_total_w(model, _limit_power_w(model, rooms_wh, model.wish_w), envelope_w)
    baseline_w = _limit_power_w(model, rooms_wh, total_w - model.others_w)
    return _limit_power_w(model, rooms_wh, baseline_w + change_w)


@inline_kernel
def _compute_drained_wh(
    rooms_wh: tuple[float, float], power_w: float, duration_s: float, fraction: float
) -> float:
    drain_w = max(power_w * (1 / BATTERY_EFFICIENCY), power_w * BATTERY_EFFICIENCY)
    drained_wh = max(drain_w * duration_s * (1 / 3600), -fraction * rooms_wh[1])
    return min(drained_wh, fraction * rooms_wh[0])


@inline_kernel
def _drain_battery(rooms_wh: tuple[float, float], drained_wh: float) -> tuple[float, float]:
    return max(rooms_wh[0] - drained_wh, 0.0), max(rooms_wh[1] + drained_wh, 0.0)


@inline_kernel
def _compute_rebound_w(
    model: _Home,
    real_wh: tuple[float, float],
    own_wh: tuple[float, float],
    span_wh: float,
    envelope_w: tuple[float, float],
) -> tuple[float, float, float]:
    """Return the expected rebound, the step if the undispatched battery is full, and its chance.

    `own_wh` assumes the highest full energy. The true one is uniform over `span_wh` below that.
    """
    own_w = _limit_power_w(model, own_wh, model.wish_w)
    baseline_w, stop_w, probability = _clip_total_w(model, own_w, envelope_w), 0.0, 0.0
    if span_wh > 0 and own_w < 0 and own_wh[1] + own_w / (2 * model.taper_rate) < span_wh:
        stop_w = _clip_total_w(model, 0.0, envelope_w) - baseline_w
        probability = 1 - (own_wh[1] + own_w / (2 * model.taper_rate)) / span_wh
    real_w = _clip_total_w(model, _limit_power_w(model, real_wh, model.wish_w), envelope_w)
    return real_w - baseline_w - probability * stop_w, stop_w, probability
