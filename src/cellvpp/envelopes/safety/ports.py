"""The coupling between cells whose angle is unknown."""

from typing import NamedTuple

import numpy as np

from cellvpp.numerics.arrays import BoolArray, ComplexArray, Float64Array, Int64Array


class Coupling(NamedTuple):
    """Impedances of the path to each MV bus, of shape (buses,)."""

    zero_pu: ComplexArray  # the zero sequence's magnitude, at the angle of the negative sequence
    spread_pu: Float64Array  # the magnitude of a negative sequence that can act with either sign
    is_mixed: BoolArray  # the ports' phases are only approximate

    def bound_effect(
        self, buses: Int64Array, rotation: ComplexArray, injected_va: complex
    ) -> Float64Array:
        """Return the most that they add to each side, (len(buses), 3, 2).

        `rotation` refers each injection to each phase. The zero sequence has an angle from 0 to 90
        degrees, or a delta winding blocks it.
        """
        current = (rotation * np.conj(injected_va))[..., None] * [1, -1]
        per_pu = np.hypot(current.real.clip(0), current.imag.clip(max=0))
        per_pu[self.is_mixed[buses]] = abs(injected_va)
        zero_pu, spread_pu = abs(self.zero_pu[buses, None, None]), self.spread_pu[buses, None, None]
        return np.asarray(zero_pu * per_pu + spread_pu * abs(injected_va))
