"""Solves the inverters' volt-var curves to equilibrium.

A *fraction* is an inverter's exported var over its rating.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.audit.power_flow import Injections
from cellvpp.numerics.arrays import Float32Array
from cellvpp.numerics.batches import Number, select_if_greater
from cellvpp.numerics.compiler import inline_kernel, kernel

MAX_LAG_S: Final = 10.0
MAX_ITERATION_COUNT: Final = 80
FRACTION_TOLERANCE: Final = 5e-4  # which the curve gains in 6.5e-5 pu
# Region Australia A of AS/NZS 4777.2:2020: each ramp's start and end, and its final fraction.
_SUPPLY: Final = (220 / 230, 207 / 230, 0.44)
_ABSORPTION: Final = (240 / 230, 258 / 230, -0.6)


def settle_curves(
    rating_va: Float32Array,
    build_injections: Callable[[Float32Array], Injections],
    solve_home_voltages_pu: Callable[[Injections], Float32Array],
    fractions: Float32Array,
) -> Injections:
    """Iterate `fractions` in place, and halve the gain whenever their largest error grows."""
    if not len(rating_va):
        return build_injections(fractions)
    gain, previous_error = 0.5, np.inf
    for _ in range(MAX_ITERATION_COUNT):
        injections = build_injections(fractions)
        errors = _compute_errors(solve_home_voltages_pu(injections), rating_va, fractions)
        if (error := abs(errors).max()) < FRACTION_TOLERANCE:
            break
        gain, previous_error = _adapt_gain(gain, error, previous_error), error
        fractions += gain * errors
    return injections


def _adapt_gain(gain: Number, error: Number, previous_error: Number) -> Number:
    return max(select_if_greater(error, 0.9 * previous_error, gain / 2, gain), 0.05)


adapt_gain: Final = inline_kernel(_adapt_gain)


@inline_kernel
def _follow_ramp(ramp: tuple[float, float, float], voltage_pu: Number) -> Number:
    start_pu, end_pu, fraction = ramp
    position = (voltage_pu - np.float32(start_pu)) * np.float32(1 / (end_pu - start_pu))
    # In this order, a NaN voltage gives no response.
    return np.float32(fraction) * min(np.float32(1), max(np.float32(0), position))


@inline_kernel
def compute_fraction(voltage_pu: Number) -> Number:
    return _follow_ramp(_SUPPLY, voltage_pu) + _follow_ramp(_ABSORPTION, voltage_pu)


@kernel
def _compute_errors(
    voltage_pu: Float32Array, rating_va: Float32Array, fractions: Float32Array
) -> Float32Array:
    errors = np.empty_like(fractions)
    for home in range(len(errors)):
        error = compute_fraction(voltage_pu[home]) - fractions[home]
        errors[home] = error if rating_va[home] > 0 else np.float32(0)
    return errors
