"""Finds the cells whose voltage is beyond a limit, or would be with no device power.

Envelopes only bound how far devices worsen a voltage. A dispatch must not end their relief either.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.trees import SIDE_SIGNS, Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array

# An excursion lasts until N is inside the limit by this fraction of the devices' modelled relief.
# Otherwise impedances that are recorded too low would end it as soon as the relief resumes.
_RELIEF_DOUBT: Final = 0.25


class ExcursionDetector:
    """Uses only the voltages of homes with a valid reading, so no assumed load marks a cell."""

    def __init__(self, trees: Trees, planning: Planning) -> None:
        self._trees = trees
        self._limits_pu = SIDE_SIGNS * (planning.voltage_max_pu, planning.voltage_min_pu)
        self.is_outside: BoolArray = np.zeros((len(trees.bus_start) - 1, 2), np.bool_)  # by side

    def add_sample(
        self,
        residual_pu: Float32Array,
        measured_pu: Float32Array,
        idle_pu: Float32Array,
        spread_pu: Float32Array | float = 0.0,
    ) -> None:
        """`measured_pu` and `idle_pu` model the buses with and without device power.

        Each home's lowest phase is `spread_pu` below that of `residual_pu`.
        """
        trees, was_outside = self._trees, self.is_outside
        reading_pu, load_only_pu = (
            residual_pu + gather_voltages(trees, model_pu) for model_pu in (measured_pu, idle_pu)
        )
        doubted_pu = load_only_pu + np.float32(_RELIEF_DOUBT) * (load_only_pu - reading_pu)
        self.is_outside = self._mark_cells(reading_pu, spread_pu)
        self.is_outside |= self._mark_cells(load_only_pu, spread_pu)
        if was_outside.any():
            self.is_outside |= was_outside & self._mark_cells(doubted_pu, spread_pu)

    def _mark_cells(self, voltage_pu: Float32Array, spread_pu: Float32Array | float) -> BoolArray:
        """Mark the sides whose limit some home of the cell is beyond. NaN is no reading."""
        first_homes = self._trees.connection_start[:-1]
        extremes_pu = [
            np.fmax.reduceat(voltage_pu, first_homes),
            np.fmin.reduceat(voltage_pu - spread_pu, first_homes),
        ]
        return np.asarray(np.column_stack(extremes_pu) * SIDE_SIGNS > self._limits_pu)
