"""Raises the weight of the homes that have lost the most solar energy to the network."""

import math
from typing import Final

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.numerics.arrays import EXPORT, KIND_COUNT, SOLAR, Float32Array, Int32Array
from cellvpp.protocol.entries import CurtailmentDigest

# A home that has lost the share s of its energy has the weight exp(gain * s). By phase count:
# on three phases a far home's watt displaces several others. See journal/curtailment-weights.md.
WEIGHT_GAINS: Final = {1: 8.0, 3: 1.0}
MEMORY_S: Final = 3 * 86_400.0  # the time constant with which a loss is forgotten

_SAMPLE_PERIOD_S: Final = 60.0
_LOG_PERIOD_S: Final = 900.0
_PRIOR_S: Final = 1800.0  # of full sun without a loss, so that the first minutes count for little
_SHARE_SCALE: Final = 255


class CurtailmentMemory:
    """Energies are in seconds at a solar system's rating, so one total serves every home."""

    def __init__(
        self,
        telemetry: TelemetryStore,
        solar_w: Int32Array,
        inherited: CurtailmentDigest | None,
        now_s: float,
        phase_count: int = 1,
    ) -> None:
        self._gain = WEIGHT_GAINS[phase_count]
        self._telemetry, self._solar_w = telemetry, solar_w
        self._sampled_s = self._logged_s = now_s
        self._logged = inherited or CurtailmentDigest(0.0, np.zeros(len(solar_w), np.uint8))
        self._available_s = self._logged.available_s
        self._lost_s = self._logged.shares * np.float32(
            (self._available_s + _PRIOR_S) / _SHARE_SCALE
        )
        self.weights: Float32Array = np.ones((2, len(solar_w)), np.float32)  # changed in place
        self._update_weights()

    def record_plan(
        self, need_w: Int32Array, desired_w: Int32Array, now_s: float
    ) -> CurtailmentDigest | None:
        """Count what the planned limits withhold, and return an entry if one is due."""
        telemetry, elapsed_s = self._telemetry, now_s - self._sampled_s
        if elapsed_s < _SAMPLE_PERIOD_S:
            return None
        self._sampled_s, decay = now_s, math.exp(-elapsed_s / MEMORY_S)
        band_start = telemetry.table.band_start
        is_solar = (np.arange(len(band_start) - 1) % KIND_COUNT == SOLAR).repeat(
            np.diff(band_start)
        )
        irradiance = telemetry.powers.maximum_w[is_solar].sum() / max(self._solar_w.sum(), 1)
        lost_w = (need_w[EXPORT] - telemetry.load_w - desired_w[EXPORT]).clip(0)
        self._available_s = decay * self._available_s + _SAMPLE_PERIOD_S * float(irradiance)
        self._lost_s *= decay
        self._lost_s += _SAMPLE_PERIOD_S * lost_w / self._solar_w.clip(1)
        shares = np.rint(_SHARE_SCALE * self._update_weights()).astype(np.uint8)
        if now_s < self._logged_s + _LOG_PERIOD_S or np.array_equal(shares, self._logged.shares):
            return None
        self._logged, self._logged_s = CurtailmentDigest(self._available_s, shares), now_s
        return self._logged

    def _update_weights(self) -> Float32Array:
        """Return each home's lost share."""
        shares: Float32Array = (self._lost_s / (self._available_s + _PRIOR_S)).clip(max=1)
        self.weights[EXPORT] = np.exp(self._gain * shares)
        return shares
