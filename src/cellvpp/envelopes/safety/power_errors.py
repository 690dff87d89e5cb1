"""What wrong estimates of device power can hide from the voltage readings.

Invariant: an error moves a correction only through the readings, each by its effect at that home
when the reading was taken. So an offline home's power counts as far as its neighbours see it, and
a polled reading keeps its error after the other homes have reported again.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.residuals import gather_voltages, spread_residuals
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Float64Array

READ_TIME_ERROR_S: Final = 4.0  # from the varying delay of the frames that repeat one reading


class PowerErrors:
    """`effect_pu`, of shape (buses, P, 2), is how far each correction may be too low, or None."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers, home_count = tiers, len(tiers.planned_load_w)
        self._error_pu = np.zeros((2, home_count), np.float32)  # of each home's newest reading
        self._read_s = np.full(home_count, -np.inf)
        self.effect_pu: Float32Array | None = None

    def add_sample(
        self, error_w: Float32Array, read_s: Float64Array, is_stale: BoolArray, is_used: BoolArray
    ) -> None:
        """`is_used` marks the readings that give room. A cell with none has the present effect."""
        if not (error_w.any() or self._error_pu.any()):
            self.effect_pu = None
            return
        trees, usage_pu = self._tiers.cells.trees, self._tiers.compute_usage(error_w)[0][VOLTAGE]
        is_new = ~(is_stale & (read_s <= self._read_s + READ_TIME_ERROR_S))
        np.copyto(self._read_s, read_s, where=is_new)
        no_distance_pu, spread_pu = np.zeros_like(usage_pu), np.empty_like(usage_pu)
        for side in EXPORT, IMPORT:
            present_pu = gather_voltages(trees, usage_pu[..., side].copy())
            np.copyto(self._error_pu[side], present_pu, where=is_new)
            error_pu = np.where(is_used, self._error_pu[side], np.float32(np.nan))
            spread_pu[..., side] = spread_residuals(trees, error_pu, no_distance_pu)[..., EXPORT]
        spread_pu -= np.float32(METER_ERROR_PU)  # the correction has it already
        self.effect_pu = np.where(np.isnan(spread_pu), usage_pu, spread_pu.clip(0))
