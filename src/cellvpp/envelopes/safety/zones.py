"""The voltage bounds at a regulated bus, once its taps have moved.

The bus is within its band, or else at its last tap. With g that tap's squared ratio, each bound on
the squared voltage is the worse of the band's edge and g times the bound on the regulator's input.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.compiler import inner_kernel

# One for each MV bus. Deviations are of squared voltage, from the source's planned band.
ZONE: Final = np.dtype(
    [
        ("is_regulated", np.uint32),
        ("band_deviation", np.float32, (2,)),
        ("last_tap_gain", np.float32, (2,)),
        ("last_tap_deviation", np.float32, (2,)),  # with no deviation at the input
        ("imbalance_gain", np.float32),  # the part of the input's imbalance that remains
        ("price_gain", np.float32, (3, 2)),  # output per input deviation, at the last evaluation
    ]
)
_IMBALANCE_PRICE_SHARE: Final = 0.5  # about the part of a feeder's deviation that is imbalance


@inner_kernel
def regulate_bus(
    branches: NDArray[Any], buses: NDArray[Any], zones: NDArray[Any], index: int
) -> None:
    """Replace the `deviation` of bus `index`, which is that of the regulator's input."""
    bus, zone = buses[index], zones[index]
    imbalance, above = 0.0, index
    while above < len(branches):
        power_w = buses[above].power_w
        for phase_set in range(len(power_w)):
            width_w = power_w[phase_set, EXPORT] + power_w[phase_set, IMPORT]
            imbalance += branches[above].imbalance_pu[0] * width_w
        above = branches[above].parent + 0
    for phase in range(len(bus.deviation)):
        for direction in range(2):
            node, gain = (phase, direction), zone.last_tap_gain[direction]
            in_band = zone.band_deviation[direction] + zone.imbalance_gain * imbalance
            at_last_tap = zone.last_tap_deviation[direction] + gain * bus.deviation[node]
            bus.deviation[node], bus.export_deviation[node] = max(in_band, at_last_tap), 0.0
            in_band_gain = _IMBALANCE_PRICE_SHARE * zone.imbalance_gain
            zone.price_gain[node] = gain if at_last_tap > in_band else in_band_gain
