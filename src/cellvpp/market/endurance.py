"""For how long an offer lasts, as batteries run out and solar, load and EV demand change."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.market.offers import DOWN, HORIZONS_S, UP, Offers
from cellvpp.numerics.arrays import BATTERY, Float32Array, Float64Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, kernel

MAX_HORIZON_S: Final = HORIZONS_S[-1]
BATTERY_EFFICIENCY: Final = 0.95  # assumed, in each direction
TAPER_H: Final = 300 / 3600  # until it is learnt: a battery offers what it could hold for so long
# Telemetry has no vehicle's energy. One that offers more charging is assumed to take it so long.
EXTRA_CHARGING_H: Final = 0.5
# Without it, the whole of an offer that declines at all, however slowly, would last for 0 s.
HOLD_TOLERANCE: Final = 0.01

# Batteries approach a reserve with this time constant, or with twice a target's validity.
RESERVE_TAPER_S: Final = 60.0

_STEP_S: Final = 100
LEADS_S: Final = np.arange(0.0, MAX_HORIZON_S + 1, _STEP_S)
_BISECTION_STEP_COUNT: Final = 8
# Between horizons, the power is interpolated as a power law of `_TIME_SCALE_S + horizon_s`.
_TIME_SCALE_S: Final = 600
_LOG_HORIZONS: Final = np.log1p(np.append(0, HORIZONS_S) / _TIME_SCALE_S)


class OfferForecast(NamedTuple):
    """One direction's offers at each of `LEADS_S`. Powers are positive in that direction."""

    preferred_w: Float32Array  # (leads, batteries) as long as energy remains
    limit_w: Float32Array  # (leads, batteries) of the rating and the envelope
    energy_wh: Float32Array  # (batteries,) at the terminals, until it is empty or full
    opposite_wh: Float32Array  # (batteries,) the same in the other direction
    charger_offer_w: Float64Array  # (leads,) as long as `charger_energy_wh` remains
    charger_energy_wh: Float64Array  # (leads,) of the vehicles that offer, before any hold
    solar_offer_w: Float64Array  # (leads,)
    deficit_wh: Float32Array = np.zeros(0, np.float32)  # what `energy_wh` lacks through dispatches
    taper_h: float = TAPER_H


def compute_sustained_fractions(forecast: OfferForecast) -> Float64Array:
    """Return the fraction of the present offer that can be held for each of `HORIZONS_S`."""
    held_w = [_find_lowest_offer_w(forecast, 0.0, 1)]
    for horizon_s in HORIZONS_S:
        lead_count, high_w = horizon_s // _STEP_S + 1, held_w[-1]
        low_w = min(_find_lowest_offer_w(forecast, high_w, lead_count), high_w)
        for _ in range(_BISECTION_STEP_COUNT):
            if low_w < high_w:
                # A larger hold leaves a lower offer, so the solution is between the two.
                trial_w = (low_w + high_w) / 2
                ends_w = trial_w, _find_lowest_offer_w(forecast, trial_w, lead_count)
                low_w, high_w = max(low_w, min(ends_w)), min(high_w, max(ends_w))
        held_w.append(min(low_w, high_w))
    return np.array([max(power_w, 0) / max(held_w[0], 1) for power_w in held_w[1:]])


@kernel
def _find_lowest_offer_w(forecast: OfferForecast, change_w: float, lead_count: int) -> float:
    """Hold the change that setpoints of `change_w` make now, and return the lowest total offer.

    Batteries come first. The setpoints also offset the growth of their rebound, which therefore
    counts against the offer.
    """
    energy_wh, opposite_wh = forecast.energy_wh.copy(), forecast.opposite_wh.copy()
    own_wh, own_opposite_wh = energy_wh + forecast.deficit_wh, opposite_wh - forecast.deficit_wh
    baseline_w, offer_w = np.empty_like(energy_wh), np.empty_like(energy_wh)
    rebound_w, step_h = np.empty_like(energy_wh), np.float32(_STEP_S / 3600)
    # A shorter taper than a step would take more energy than a battery has.
    lowest_w, rate = np.inf, min(np.float32(1 / forecast.taper_h), 1 / step_h)
    charged_wh = first_rebound_w = 0.0
    for lead in range(lead_count):
        for index in range(len(energy_wh)):
            powers_w = forecast.preferred_w[lead, index], forecast.limit_w[lead, index]
            baseline_w[index], offer_w[index] = _limit_battery_w(
                powers_w, energy_wh[index], opposite_wh[index], rate
            )
            own_w, _ = _limit_battery_w(powers_w, own_wh[index], own_opposite_wh[index], rate)
            rebound_w[index] = baseline_w[index] - own_w
            own_wh[index] -= step_h * own_w
            own_opposite_wh[index] += step_h * own_w
        first_rebound_w = first_rebound_w if lead else float(rebound_w.sum())
        total_w, growth_w = float(offer_w.sum()), float(rebound_w.sum()) - first_rebound_w
        setpoint_w = max(change_w - growth_w, 0.0)
        remaining_wh = max(forecast.charger_energy_wh[lead] - charged_wh, 0.0)
        charger_w = min(forecast.charger_offer_w[lead], remaining_wh / TAPER_H)
        charged_wh += _STEP_S / 3600 * min(max(setpoint_w - total_w, 0.0), charger_w)
        lowest_w = min(lowest_w, total_w + growth_w + charger_w + forecast.solar_offer_w[lead])
        fraction = np.float32(min(setpoint_w / max(total_w, 1.0), 1.0))
        for index in range(len(energy_wh)):
            used_wh = step_h * (baseline_w[index] + fraction * offer_w[index])
            energy_wh[index] -= used_wh
            opposite_wh[index] += used_wh
    return lowest_w


@inline_kernel
def _limit_battery_w(
    powers_w: tuple[np.float32, np.float32],
    energy_wh: np.float32,
    opposite_wh: np.float32,
    taper_rate: np.float32,
) -> tuple[np.float32, np.float32]:
    """Return a battery's baseline and its offer, from its preferred power and its limit."""
    limit_w = np.minimum(powers_w[1], np.maximum(energy_wh, np.float32(0)) * taper_rate)
    baseline_w = np.minimum(np.maximum(powers_w[0], -opposite_wh * taper_rate), limit_w)
    return baseline_w, limit_w - baseline_w


def limit_to_horizon(totals: Offers, horizon_s: float) -> Int64Array:
    """Return the part of the summed offers, in shape (2, KIND_COUNT), that lasts for `horizon_s`.

    Batteries are used first, so the reduction is theirs first, and then the others' pro rata.
    """
    sustained_w = totals.available_w.copy()
    for band_w, curve_w in zip(sustained_w, _get_curves_w(totals), strict=True):
        log_power = np.interp(np.log1p(horizon_s / _TIME_SCALE_S), _LOG_HORIZONS, np.log1p(curve_w))
        power_w, band_w[BATTERY] = round(np.expm1(log_power)), 0
        band_w[:] = band_w * min(power_w / max(band_w.sum(), 1), 1)
        band_w[BATTERY] = power_w - band_w.sum()
    return sustained_w


def add_rebound(available_w: Int64Array, rebound_w: int) -> Int64Array:
    """Return the changes from the baseline that the setpoints `available_w` (2, KIND_COUNT) make.

    Offsetting the rebound takes the offers in merit order.
    """
    totals_w = available_w.cumsum(axis=1) + np.array([[rebound_w], [-rebound_w]])
    return np.asarray(np.diff(totals_w.clip(0), prepend=0))


def compute_spare_energy_wh(offers: Offers, reserve_wh: float) -> float:
    return max(int(offers.stored_wh.sum()) - reserve_wh, 0)


def compute_discharged_wh(power_w: float, duration_s: float) -> float:
    """Return the stored energy that `power_w` takes in `duration_s`."""
    return power_w * duration_s / (3600 * BATTERY_EFFICIENCY)


def compute_spare_power_w(spare_wh: float, duration_s: ArrayLike) -> Float64Array:
    """Return the power that takes `spare_wh` from batteries in `duration_s`."""
    return np.asarray(3600 * BATTERY_EFFICIENCY * spare_wh / np.asarray(duration_s))


def limit_to_reserve(
    offers: Offers, spare_wh: float, validity_s: float
) -> tuple[float, Int64Array]:
    """Return what `spare_wh` allows: a fraction of the batteries' offers, and `sustained_w`."""
    up_w, battery_w = offers.available_w[:, UP].sum(), offers.available_w[:, UP, BATTERY].sum()
    spare_w = compute_spare_power_w(spare_wh, (max(RESERVE_TAPER_S, 2 * validity_s), *HORIZONS_S))
    sustained_w = offers.sustained_w.copy()
    factors = (up_w - battery_w + spare_w[1:]) / sustained_w[:, UP].sum(axis=0).clip(1)
    sustained_w[:, UP] = sustained_w[:, UP] * factors.clip(max=1)
    return float(min(spare_w[0] / max(battery_w, 1), 1)), sustained_w


def compute_exhaustion_s(totals: Offers, change_w: int) -> float | None:
    """Return the horizon at which `limit_to_horizon` falls `HOLD_TOLERANCE` below `change_w`.

    Return None if that is `MAX_HORIZON_S` or more.
    """
    held_w = (1 - HOLD_TOLERANCE) * abs(change_w)
    curve_w = _get_curves_w(totals)[UP if change_w > 0 else DOWN]
    if held_w <= curve_w[-1]:
        return None
    log_horizon = np.interp(-np.log1p(held_w), -np.log1p(curve_w), _LOG_HORIZONS)
    return float((_TIME_SCALE_S * np.expm1(log_horizon)).round())


def _get_curves_w(totals: Offers) -> Int64Array:
    """Return the power by direction, at a horizon of 0 and then at `HORIZONS_S`."""
    curves_w = np.column_stack([totals.available_w.sum(axis=1), totals.sustained_w])
    return np.minimum.accumulate(curves_w, axis=1)
