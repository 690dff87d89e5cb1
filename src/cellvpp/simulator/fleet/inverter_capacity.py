"""The export that a home's inverters have left when they also absorb reactive power."""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.arrays import BATTERY, EV_CHARGER, MAX_HOME_POWER_W, SOLAR, Float32Array, Int32Array


class InverterState(NamedTuple):
    """A home's solar and battery inverters together. Arrays have shape (homes,)."""

    rating_va: Float32Array  # what charging leaves of their ratings
    available_w: Float32Array
    consumed_w: Float32Array  # in the home

    @classmethod
    def from_devices(
        cls, rating_va: Int32Array, maximum_w: Int32Array, power_w: Int32Array, load_w: Int32Array
    ) -> "InverterState":
        """`maximum_w` and `power_w` have shape (KIND_COUNT, homes)."""
        charging_w = -power_w[BATTERY].clip(max=0)
        available_w = maximum_w[SOLAR] + maximum_w[BATTERY] * (charging_w == 0)
        consumed_w = load_w + charging_w - power_w[EV_CHARGER]
        return cls(*np.array([rating_va - charging_w, available_w, consumed_w], np.float32))

    def compute_export_cap_w(self, var_per_kw: ArrayLike) -> Int32Array:
        """Return the largest export x with min(x + consumed, available)^2 + (k x)^2 <= rating^2."""
        ratio = np.asarray(var_per_kw, np.float32) / 1000
        squared_rating, gain = self.rating_va**2, 1 + ratio**2
        root = np.sqrt((gain * squared_rating - (ratio * self.consumed_w) ** 2).clip(0))
        spare_var = np.sqrt((squared_rating - self.available_w**2).clip(0))
        cap_w = np.maximum((root - self.consumed_w) / gain, spare_var / ratio.clip(1e-3))
        return np.where(ratio > 0, cap_w.clip(max=MAX_HOME_POWER_W), MAX_HOME_POWER_W).astype(
            np.int32
        )
