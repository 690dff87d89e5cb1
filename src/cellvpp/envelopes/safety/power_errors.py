"""What wrong estimates of device power can hide from the voltage readings.

Invariant: an error moves a correction only through the readings, each by its effect at that home
when the reading was taken. So an offline home's power counts as far as its neighbours see it, and
a polled reading keeps its error after the other homes have reported again.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.residuals import gather_cases, spread_residuals
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Float64Array
from cellvpp.numerics.compiler import noalias_kernel

READ_TIME_ERROR_S: Final = 4.0  # from the varying delay of the frames that repeat one reading


class PowerErrors:
    """`effect_pu`, of shape (buses, P, 2), is how far each correction may be too low."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers, home_count = tiers, len(tiers.planned_load_w)
        self._error_pu = np.zeros((2, home_count), np.float32)  # of each home's newest reading
        self._read_s = np.full(home_count, -np.inf)
        self._no_effect_pu = np.zeros_like(tiers.cell_unmetered_pu)
        self.effect_pu: Float32Array = self._no_effect_pu

    def add_sample(
        self,
        error_w: Float32Array,
        read_s: Float64Array,
        is_stale: BoolArray,
        residual_pu: Float32Array,
    ) -> None:
        """A NaN in `residual_pu` gives no room. A cell with no others has the present effect."""
        if not (error_w.any() or self._error_pu.any()):
            self.effect_pu = self._no_effect_pu
            return
        trees, usage_pu = self._tiers.cells.trees, self._tiers.compute_usage(error_w)[0][VOLTAGE]
        signed_pu = gather_cases(trees, usage_pu)
        _hold_errors((self._error_pu, self._read_s), (read_s, is_stale, residual_pu), signed_pu)
        spread_pu = spread_residuals(
            trees, signed_pu[EXPORT], signed_pu[IMPORT], self._no_effect_pu
        )
        spread_pu -= np.float32(METER_ERROR_PU)  # the correction has it already
        self.effect_pu = np.maximum(spread_pu, self._no_effect_pu, out=spread_pu)
        if (is_unread := np.isnan(spread_pu)).any():
            np.copyto(self.effect_pu, usage_pu, where=is_unread)


@noalias_kernel
def _hold_errors(
    held: tuple[Float32Array, Float64Array],
    sample: tuple[Float64Array, BoolArray, Float32Array],
    present_pu: Float32Array,
) -> None:
    """Store `present_pu` for each new reading, and replace it by the errors of the used readings.

    Those get the sign of their side.
    """
    (error_pu, held_s), (read_s, is_stale, residual_pu) = held, sample
    for home in range(len(held_s)):
        new_s, old_s = read_s[home], held_s[home]
        is_old = is_stale[home] & (new_s <= old_s + READ_TIME_ERROR_S)
        held_s[home] = old_s if is_old else new_s
        factor = np.float32(np.nan if np.isnan(residual_pu[home]) else 1)
        for side in range(2):
            old_pu, new_pu = error_pu[side, home], present_pu[side, home]
            own_pu = error_pu[side, home] = old_pu if is_old else new_pu
            present_pu[side, home] = np.float32(1 - 2 * side) * factor * own_pu
