"""The true state of the recent past, on which the live leases may rest."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BATTERY, EV_CHARGER, EXPORT, SOLAR, Int32Array
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.protocol.gateway_frames import Envelopes

# Rows of the response terms of homes' envelopes. They are 0 where a home has none.
THRESHOLDS_MPU: Final = slice(0, 2)  # at which its export starts to fall, and ends
VAR_PER_KW: Final = 2  # that its export absorbs
TERM_COUNT: Final = 3

# Rows of `RecentState.peak_w`.
FIRM: Final = 0  # a quarter of the available solar power, less the charge rates
EXPORTABLE: Final = 1
LOAD: Final = 2

_FIRM_SOLAR_FRACTION: Final = 0.25
_MAX_AVAILABILITY_GAIN: Final = 1.08  # of a reading of available power


class RecentState(NamedTuple):
    """Arrays have the homes on their last axis."""

    load_w: Int32Array  # the least
    response_terms: Int32Array | None = None
    peak_w: Int32Array | None = None  # present with `response_terms`

    def select_homes(self, homes: slice) -> "RecentState":
        optional = (None if rows is None else rows[:, homes] for rows in self[1:])
        return RecentState(self.load_w[homes], *optional)


def read_response_terms(frame: Envelopes) -> Int32Array:
    absent = np.zeros_like(frame.export_limit_w)
    rows = frame.export_reduce_mpu, frame.export_stop_mpu, frame.absorbed_var_per_kw
    return np.stack([absent if row is None else row for row in rows]).clip(0)


class SupplyHistory:
    """Keeps each home's peaks over the present window of `horizon_s` and the one before."""

    def __init__(self, powers: HomePowers, state: ControllerState, horizon_s: float) -> None:
        self._powers, self._state, self._horizon_s = powers, state, horizon_s
        self._peaks_w = np.zeros((2, 3, len(powers.load_w)), np.int32)
        self._start_s = -np.inf

    def observe_supply(self, time_s: float) -> None:
        powers, (previous_w, peak_w) = self._powers, self._peaks_w
        if time_s >= self._start_s + self._horizon_s:
            previous_w[:], peak_w[:], self._start_s = peak_w.copy(), 0, time_s
        solar_w = np.multiply(powers.maximum_w[SOLAR], _MAX_AVAILABILITY_GAIN, dtype=np.float32)
        firm_w = (_FIRM_SOLAR_FRACTION * solar_w).astype(np.int32)
        firm_w += powers.minimum_w[BATTERY]
        firm_w += powers.minimum_w[EV_CHARGER]
        export_w = solar_w.astype(np.int32) + powers.maximum_w[BATTERY]
        np.maximum(peak_w[FIRM], firm_w, out=peak_w[FIRM])
        np.maximum(peak_w[LOAD], powers.load_w, out=peak_w[LOAD])
        np.minimum(export_w, self._state.applied_w[EXPORT], out=export_w)
        np.maximum(peak_w[EXPORTABLE], export_w, out=peak_w[EXPORTABLE])

    def compute_peaks_w(self) -> Int32Array:
        return np.asarray(self._peaks_w.max(axis=0))
