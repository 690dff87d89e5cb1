"""Accumulates the solar energy that each home could have generated and did not, by cause."""

from itertools import pairwise

import numpy as np

from cellvpp.audit.records import CURTAILMENT_BIN_COUNT, CURTAILMENT_CAUSES
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    SOLAR,
    Float32Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import noalias_kernel
from cellvpp.numerics.vectorisation import narrow_int32


class CurtailmentMeter:
    def __init__(self, home_start: Int32Array) -> None:
        self._home_start = home_start
        self.available_wh = np.zeros(home_start[-1], np.float32)
        self.curtailed_wh = np.zeros(home_start[-1], np.float32)
        self.dispatch_curtailed_wh = np.zeros(home_start[-1], np.float32)
        self._network_wh = self._dispatch_wh = self._lapse_wh = 0.0

    def accumulate_energy(
        self,
        powers: HomePowers,
        state: ControllerState,
        solar_limit_w: Int32Array,
        elapsed_s: float,
    ) -> None:
        """`solar_limit_w`, of shape (homes,), is what the inverters' voltage response allows."""
        elapsed_h = elapsed_s / 3600
        energies_wh = self.available_wh, self.curtailed_wh, self.dispatch_curtailed_wh
        network_w, dispatch_w, lapse_w = _sum_by_cause(
            powers, state, solar_limit_w, np.float32(elapsed_h), energies_wh
        )
        self._network_wh += network_w * elapsed_h
        self._dispatch_wh += dispatch_w * elapsed_h
        self._lapse_wh += lapse_w * elapsed_h

    def get_energy_by_cause_wh(self) -> dict[str, float]:
        energies_wh = self._network_wh, self._dispatch_wh, self._lapse_wh
        return dict(zip(CURTAILMENT_CAUSES, energies_wh, strict=True))

    def find_most_curtailed_homes(self) -> Int32Array:
        """Return one local home index per cell."""
        bounds = pairwise(self._home_start)
        return np.array(
            [start + self.curtailed_wh[start:stop].argmax() for start, stop in bounds], np.int32
        )

    def compute_histogram(self) -> Int64Array:
        has_solar = self.available_wh > 0
        shares = self.curtailed_wh[has_solar] / self.available_wh[has_solar]
        return np.histogram(shares, CURTAILMENT_BIN_COUNT, (0, 1))[0]


@noalias_kernel
def _sum_by_cause(
    powers: HomePowers,
    state: ControllerState,
    solar_limit_w: Int32Array,
    elapsed_h: np.float32,
    energies_wh: tuple[Float32Array, Float32Array, Float32Array],
) -> tuple[int, int, int]:
    """Return the curtailed power for each of `CURTAILMENT_CAUSES`, and add to `energies_wh`.

    Undispatched, a home generates up to its export limit plus its load and its fastest charging.
    It loses the rest to the network if it has a lease, and otherwise to the lapse.
    """
    available_wh, curtailed_wh, dispatch_wh = energies_wh
    total_w = forced_total_w = lapse_w = 0
    for home in range(len(solar_limit_w)):
        available_w, actual_w = powers.maximum_w[SOLAR, home], powers.actual_w[SOLAR, home]
        available_wh[home] += np.float32(available_w) * elapsed_h
        curtailed_wh[home] += (np.float32(available_w) - np.float32(actual_w)) * elapsed_h
        charging_w = -powers.minimum_w[BATTERY, home] - powers.minimum_w[EV_CHARGER, home]
        highest_w = narrow_int32(state.applied_w[EXPORT, home] + powers.load_w[home])
        usable_w = narrow_int32(max(highest_w, narrow_int32(0)) + charging_w)
        inverter_w = min(solar_limit_w[home], available_w)
        undispatched_w = max(min(usable_w, inverter_w), actual_w)
        total_w += available_w - actual_w
        forced_total_w += available_w - undispatched_w
        dispatch_wh[home] += np.float32(narrow_int32(undispatched_w - actual_w)) * elapsed_h
        lapse_w += (max(inverter_w, actual_w) - undispatched_w) * (not state.is_leased[home])
    return forced_total_w - lapse_w, total_w - forced_total_w, lapse_w
