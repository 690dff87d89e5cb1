"""How much of its volt-var curve each inverter has shown.

A gateway that does not report a curve as disabled has not said that there is one. So relief counts
only as far as a home's reactive power has followed its voltage. A meter adds the load's var to the
inverter's, so each row takes the worse owner of the var that either may have caused.
"""

from typing import Any, Final

import numpy as np

from cellvpp.envelopes.assumed_errors import READING_ERROR_PU
from cellvpp.envelopes.curves.inverters import Curve, evaluate_readings
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.bounds import get_larger, get_smaller
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.numerics.arrays import BoolArray, Float32Array
from cellvpp.numerics.compiler import noalias_kernel

# A smaller response, as a fraction of the rating, is lost in the reactive power of the load.
_LEAST_FRACTION: Final[Any] = np.float32(0.05)
_SMOOTHING: Final = np.float32(0.3)  # of one sample, in which a response may lag
_ZERO: Final[Any] = np.float32(0)


def mark_ambiguous_var(readings: Readings, planning: Planning, rating_va: Float32Array) -> None:
    """Add to `readings.ambiguous_var` the part of `absorbed_var` that may be the load's.

    That is all that the curve does not give at the home's voltage, and the var that a load seems
    to export if its power factor is 1 instead of the planned one.
    """
    homes = slice(None if readings.absorbed_var.any() else 0)  # the warm-up still needs the calls
    high_pu = readings.voltage_pu[homes] + np.float32(READING_ERROR_PU)
    low_pu = high_pu - readings.phase_spread_pu[homes] - np.float32(2 * READING_ERROR_PU)
    curve, ratio = Curve.from_points(planning.volt_var), np.float32(planning.reactive_ratio)
    fractions = evaluate_readings(curve, high_pu), evaluate_readings(curve, low_pu)
    rating_va = np.require(rating_va[homes], np.float32, ["C", "W"])
    sample = readings.absorbed_var[homes], readings.load_w, rating_va
    _add_ambiguous_var(sample, fractions, ratio, readings.ambiguous_var)


@noalias_kernel
def _add_ambiguous_var(
    homes: tuple[Float32Array, Float32Array, Float32Array],
    fractions: tuple[Float32Array, Float32Array],
    reactive_ratio: np.float32,
    ambiguous_var: Float32Array,
) -> None:
    """`fractions` has the least and the most that each home's curve exports, or NaN."""
    (absorbed_var, load_w, ratings_va), (least_fractions, most_fractions) = homes, fractions
    for home in range(len(absorbed_var)):
        metered_var, rating_va = -absorbed_var[home], ratings_va[home]
        least_var, most_var = least_fractions[home] * rating_va, most_fractions[home] * rating_va
        excess_var = metered_var - reactive_ratio * load_w[home]
        exported_var = get_smaller(get_larger(excess_var, _ZERO), most_var)
        sure_var = exported_var if (metered_var > 0) & (most_var > 0) else _ZERO
        lagging_var = get_larger(metered_var, least_var)
        sure_var = lagging_var if (metered_var < 0) & (least_var < 0) else sure_var
        ambiguous_var[home] += metered_var - sure_var


class CurveEvidence:
    """A voltage at which the curve does not act leaves a home's evidence as it is."""

    def __init__(self, planning: Planning, home_count: int) -> None:
        self._curve = Curve.from_points(planning.volt_var)
        self._ratios = np.full(home_count, np.nan, np.float32)
        self._limit_fraction = planning.volt_var.compute_fractions(
            np.array([planning.voltage_min_pu])
        )[0]

    def add_sample(self, readings: Readings, rating_va: Float32Array) -> None:
        fractions = evaluate_readings(self._curve, np.ascontiguousarray(readings.voltage_pu, "f4"))
        metered = readings.absorbed_var, readings.ambiguous_var
        _smooth_ratios(self._ratios, (fractions, self._limit_fraction), metered, rating_va)

    def discard_evidence(self, is_discarded: BoolArray) -> None:
        self._ratios[is_discarded] = np.nan

    def compute_credited_va(self, rating_va: Float32Array) -> Float32Array:
        return np.asarray(rating_va * np.fmax(self._ratios, 0).clip(max=1))


@noalias_kernel
def _smooth_ratios(
    ratios: Float32Array,
    curve: tuple[Float32Array, Any],
    metered: tuple[Float32Array, Float32Array],
    rating_va: Float32Array,
) -> None:
    """Exported var that may be the load's does not grow as the voltage falls to its limit."""
    (fractions, limit_fraction), (absorbed_var, ambiguous_var) = curve, metered
    for home in range(len(ratios)):
        fraction, exported_var, earlier = fractions[home], -absorbed_var[home], ratios[home]
        load_var = ambiguous_var[home] if (fraction > 0) & (exported_var > 0) else _ZERO
        shown_va = (exported_var - load_var) / fraction
        shown_va += load_var / get_larger(get_larger(fraction, limit_fraction), _LEAST_FRACTION)
        ratio = shown_va / rating_va[home]
        smoothed = ratio if np.isnan(earlier) else earlier + _SMOOTHING * (ratio - earlier)
        is_acting = (abs(fraction) > _LEAST_FRACTION) & (rating_va[home] > 0)
        ratios[home] = smoothed if is_acting else earlier
