"""Solves the inverters' volt-var curves to equilibrium.

A *fraction* is an inverter's exported var over its rating.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.audit.power_flow import Injections
from cellvpp.numerics.arrays import Float32Array

MAX_LAG_S: Final = 10.0
# Region Australia A of AS/NZS 4777.2:2020.
_VOLTAGES_PU: Final = np.array([207, 220, 240, 258]) / 230
_FRACTIONS: Final = (0.44, 0.0, 0.0, -0.6)
_MAX_ITERATION_COUNT: Final = 80
_TOLERANCE: Final = 5e-4  # of a fraction, which the curve gains in 6.5e-5 pu


def settle_curves(
    rating_va: Float32Array | None,
    build_injections: Callable[[Float32Array], Injections],
    solve_home_voltages_pu: Callable[[Injections], Float32Array],
    fractions: Float32Array,
) -> Injections:
    """Iterate `fractions` in place, and halve the gain whenever their largest error grows."""
    if rating_va is None:
        return build_injections(fractions)
    gain, previous_error = 0.5, np.inf
    for _ in range(_MAX_ITERATION_COUNT):
        injections = build_injections(fractions)
        voltage_pu = np.nan_to_num(solve_home_voltages_pu(injections), nan=1.0)
        errors = (np.interp(voltage_pu, _VOLTAGES_PU, _FRACTIONS) - fractions) * (rating_va > 0)
        if (error := abs(errors).max()) < _TOLERANCE:
            break
        gain, previous_error = gain / 2 if error > 0.9 * previous_error else gain, error
        gain = max(gain, 0.05)
        fractions += gain * errors
    return injections
