"""Finds the cells whose voltage is beyond a limit, or would be with no device power.

Envelopes only bound how far devices worsen a voltage. A dispatch must not end their relief either.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.bus_rows import list_members
from cellvpp.envelopes.safety.trees import SIDE_SIGNS, Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.simd import create_vector, select_larger, store_vector
from cellvpp.numerics.vectorisation import get_span

# An excursion lasts until N is inside the limit by this fraction of the devices' modelled relief.
# Otherwise impedances that are recorded too low would end it as soon as the relief resumes.
_RELIEF_DOUBT: Final = np.float32(0.25)


class Excesses(NamedTuple):
    """The readings beyond a limit."""

    homes: Int64Array
    sides: Int64Array
    excess_pu: Float32Array


class ExcursionDetector:
    """Uses only the voltages of homes with a valid reading, so no assumed load marks a cell."""

    def __init__(self, trees: Trees, planning: Planning) -> None:
        self._trees = trees
        self._limits_pu = SIDE_SIGNS * (planning.voltage_max_pu, planning.voltage_min_pu)
        self.is_outside: BoolArray = np.zeros((len(trees.bus_start) - 1, 2), np.bool_)  # by side
        self._sample = np.zeros((2, 0), np.float32), np.zeros(0, np.float32)

    def list_excesses(self) -> Excesses:
        """Return those of the newest sample. An old reading follows the model since it was new."""
        cells = np.flatnonzero(self.is_outside.any(axis=1))
        homes, _ = list_members(self._trees.connection_start, cells)
        residuals_pu, measured_pu = self._sample
        excess_pu = (residuals_pu[:, homes] + measured_pu[homes]).T * SIDE_SIGNS - self._limits_pu
        indices, sides = np.nonzero(excess_pu > 0)
        return Excesses(homes[indices], sides, excess_pu[indices, sides].astype(np.float32))

    def add_sample(
        self, residuals_pu: Float32Array, measured_pu: Float32Array, idle_pu: Float32Array
    ) -> None:
        """`measured_pu` and `idle_pu` model the homes' voltages with and without device power.

        `residuals_pu`, of shape (2, homes), has each home's highest and lowest phase. It is NaN
        for no reading, and for one that is contradicted or unconfirmed.
        """
        starts, self._sample = self._trees.connection_start, (residuals_pu, measured_pu)
        extremes_pu = _find_extremes(starts, residuals_pu, measured_pu, idle_pu)
        is_beyond = extremes_pu > self._limits_pu
        self.is_outside = is_beyond[:, 0] | (self.is_outside & is_beyond[:, 1])


@kernel
def _find_extremes(
    home_start: Int32Array,
    residuals_pu: Float32Array,
    measured_pu: Float32Array,
    idle_pu: Float32Array,
) -> Float32Array:
    """Return the worst signed voltages, (cells, 2, sides): to start and to keep an excursion."""
    extremes_pu, lowest = np.empty((len(home_start) - 1, 2, 2), np.float32), np.float32(-np.inf)
    for cell in range(len(extremes_pu)):
        worst_pu = create_vector((lowest, lowest, lowest, lowest))
        for home in get_span(home_start, cell):
            high_pu, low_pu = residuals_pu[0, home], residuals_pu[1, home]
            signed_pu = create_vector((high_pu, -low_pu, high_pu, -low_pu))
            read_pu, load_pu = measured_pu[home], idle_pu[home]
            doubted_pu = load_pu + _RELIEF_DOUBT * (load_pu - read_pu)
            model_pu = select_larger(
                create_vector((read_pu, -read_pu, doubted_pu, -doubted_pu)),
                create_vector((load_pu, -load_pu, lowest, lowest)),
            )
            worst_pu = select_larger(signed_pu + model_pu, worst_pu)
        store_vector(extremes_pu, (cell,), worst_pu)
    return extremes_pu
