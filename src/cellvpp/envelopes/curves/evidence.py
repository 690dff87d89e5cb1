"""How much of its volt-var curve each inverter has shown.

A gateway that does not report a curve as disabled has not said that there is one. So relief counts
only as far as a home's reactive power has followed its voltage.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.planning import VoltVarCurve
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.numerics.arrays import BoolArray, Float32Array

# A smaller response, as a fraction of the rating, is lost in the reactive power of the load.
_LEAST_FRACTION: Final = 0.05
_SMOOTHING: Final = np.float32(0.3)  # of one sample, in which a response may lag


class CurveEvidence:
    """A voltage at which the curve does not act leaves a home's evidence as it is."""

    def __init__(self, curve: VoltVarCurve, home_count: int) -> None:
        self._curve, self._ratios = curve, np.full(home_count, np.nan, np.float32)

    def add_sample(self, readings: Readings, rating_va: Float32Array) -> None:
        fractions = self._curve.compute_fractions(readings.voltage_pu)
        homes = np.flatnonzero((abs(fractions) > _LEAST_FRACTION) & (rating_va > 0))
        ratios = -readings.absorbed_var[homes] / (fractions * rating_va)[homes]
        earlier = np.where(np.isnan(self._ratios[homes]), ratios, self._ratios[homes])
        self._ratios[homes] = earlier + _SMOOTHING * (ratios - earlier)

    def discard_evidence(self, is_discarded: BoolArray) -> None:
        self._ratios[is_discarded] = np.nan

    def compute_credited_va(self, rating_va: Float32Array) -> Float32Array:
        return np.asarray(rating_va * np.nan_to_num(self._ratios).clip(0, 1))
