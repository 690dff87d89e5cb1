"""For how long an offer lasts. Batteries run out; solar, load and EV demand count as constant."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BATTERY, Float64Array, Int64Array
from cellvpp.compiler import kernel
from cellvpp.market.offers import DOWN, HORIZONS_S, SUSTAINED_W, UP

MAX_HORIZON_S: Final = HORIZONS_S[-1]
BATTERY_EFFICIENCY: Final = 0.95  # assumed, in each direction

_TAPER_S: Final = 300.0  # a battery is assumed to offer no more than it could hold for this long
_STEP_S: Final = 30.0
_LEVEL_COUNT: Final = 32


class BatteryOffers(NamedTuple):
    """Arrays of shape (batteries,), positive in the direction of the offer."""

    offer_w: Float64Array
    baseline_w: Float64Array
    energy_wh: Float64Array  # at the terminals, until the battery is empty or full


def compute_sustained_fractions(batteries: BatteryOffers) -> Float64Array:
    """Return the fraction of the total offer that can be held for each of `HORIZONS_S`."""
    levels = np.linspace(1, 0, _LEVEL_COUNT) ** 2
    total_w = float(batteries.offer_w.sum())
    durations_s = [_compute_hold_duration_s(batteries, level * total_w) for level in levels]
    return np.asarray(np.interp(HORIZONS_S, durations_s, levels))


@kernel
def _compute_hold_duration_s(batteries: BatteryOffers, change_w: float) -> float:
    """Integrate a pro rata dispatch of `change_w` until the offers sum to less than that."""
    energy_j = 3600 * batteries.energy_wh
    baseline_w, offer_w = np.empty_like(energy_j), np.empty_like(energy_j)
    elapsed_s = 0.0
    while elapsed_s < 1.5 * MAX_HORIZON_S:
        for index in range(len(energy_j)):
            limit_w = max(energy_j[index], 0.0) / _TAPER_S
            baseline_w[index] = min(batteries.baseline_w[index], limit_w)
            offer_w[index] = min(batteries.offer_w[index], limit_w - baseline_w[index])
        total_w = offer_w.sum()
        if total_w < change_w:
            break
        fraction = change_w / max(total_w, 1.0)
        for index in range(len(energy_j)):
            energy_j[index] -= _STEP_S * (baseline_w[index] + fraction * offer_w[index])
        elapsed_s += _STEP_S
    return elapsed_s


def limit_to_horizon(available_w: Int64Array, totals: Int64Array, horizon_s: float) -> Int64Array:
    """Return the part of `available_w`, of shape (2, KIND_COUNT), that lasts for `horizon_s`."""
    sustained_w = available_w.copy()
    for direction, curve_w in enumerate(_get_battery_curves_w(available_w, totals)):
        # The energy is closer to linear in the horizon than the power is.
        if horizon_s >= HORIZONS_S[0]:
            power_w = np.interp(horizon_s, HORIZONS_S, curve_w[1:] * HORIZONS_S) / horizon_s
        else:
            power_w = np.interp(horizon_s, (0, HORIZONS_S[0]), curve_w[:2])
        sustained_w[direction, BATTERY] = power_w
    return sustained_w


def compute_exhaustion_s(
    available_w: Int64Array, totals: Int64Array, change_w: int
) -> float | None:
    """Invert `limit_to_horizon`. Return None if `change_w` lasts for `MAX_HORIZON_S`."""
    direction = UP if change_w > 0 else DOWN
    curve_w = _get_battery_curves_w(available_w, totals)[direction]
    battery_w = abs(change_w) - available_w[direction].sum() + curve_w[0]
    if battery_w <= curve_w[-1]:
        return None
    if battery_w > curve_w[1]:
        return float(np.interp(-battery_w, -curve_w[:2], (0, HORIZONS_S[0])).round())
    return float((1 / np.interp(-battery_w, -curve_w[1:], 1 / np.array(HORIZONS_S))).round())


def _get_battery_curves_w(available_w: Int64Array, totals: Int64Array) -> Int64Array:
    """Return the batteries' power by direction, at a horizon of 0 and then at `HORIZONS_S`."""
    return np.column_stack([available_w[:, BATTERY], totals[SUSTAINED_W].reshape(2, -1)])
