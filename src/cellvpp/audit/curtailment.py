"""Accumulates the solar energy that each home could have generated and did not."""

from itertools import pairwise

import numpy as np

from cellvpp.arrays import SOLAR, Float32Array, Int32Array, Int64Array
from cellvpp.audit.records import CURTAILMENT_BIN_COUNT
from cellvpp.audit.true_state import HomePowers
from cellvpp.compiler import kernel


class CurtailmentMeter:
    def __init__(self, home_start: Int32Array) -> None:
        self._home_start = home_start
        self.available_wh = np.zeros(home_start[-1], np.float32)
        self.curtailed_wh = np.zeros(home_start[-1], np.float32)

    def accumulate_energy(self, powers: HomePowers, elapsed_s: float) -> None:
        _accumulate_curtailment(
            powers, np.float32(elapsed_s / 3600), self.available_wh, self.curtailed_wh
        )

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


@kernel
def _accumulate_curtailment(
    powers: HomePowers,
    elapsed_h: np.float32,
    available_wh: Float32Array,
    curtailed_wh: Float32Array,
) -> None:
    for home in range(len(available_wh)):
        available_w = np.float32(powers.maximum_w[SOLAR, home])
        available_wh[home] += available_w * elapsed_h
        curtailed_wh[home] += (available_w - np.float32(powers.actual_w[SOLAR, home])) * elapsed_h
