"""How much of its volt-var curve each inverter has shown.

A gateway that does not report a curve as disabled has not said that there is one. So relief counts
only as far as a home's reactive power has followed its voltage.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.planning import VoltVarCurve
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.numerics.arrays import BoolArray, Float32Array
from cellvpp.numerics.compiler import noalias_kernel

# A smaller response, as a fraction of the rating, is lost in the reactive power of the load.
_LEAST_FRACTION: Final = np.float32(0.05)
_SMOOTHING: Final = np.float32(0.3)  # of one sample, in which a response may lag


class CurveEvidence:
    """A voltage at which the curve does not act leaves a home's evidence as it is."""

    def __init__(self, curve: VoltVarCurve, home_count: int) -> None:
        self._curve, self._ratios = curve, np.full(home_count, np.nan, np.float32)

    def add_sample(self, readings: Readings, rating_va: Float32Array) -> None:
        fractions = self._curve.compute_fractions(readings.voltage_pu)
        _smooth_ratios(self._ratios, fractions, readings.absorbed_var, rating_va)

    def discard_evidence(self, is_discarded: BoolArray) -> None:
        self._ratios[is_discarded] = np.nan

    def compute_credited_va(self, rating_va: Float32Array) -> Float32Array:
        return np.asarray(rating_va * np.fmax(self._ratios, 0).clip(max=1))


@noalias_kernel
def _smooth_ratios(
    ratios: Float32Array,
    fractions: Float32Array,
    absorbed_var: Float32Array,
    rating_va: Float32Array,
) -> None:
    for home in range(len(ratios)):
        ratio, earlier = -absorbed_var[home] / (fractions[home] * rating_va[home]), ratios[home]
        smoothed = ratio if np.isnan(earlier) else earlier + _SMOOTHING * (ratio - earlier)
        is_acting = (abs(fractions[home]) > _LEAST_FRACTION) & (rating_va[home] > 0)
        ratios[home] = smoothed if is_acting else earlier
