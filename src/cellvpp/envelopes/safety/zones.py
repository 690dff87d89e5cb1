"""The voltage bounds at a regulated bus.

The bus is within its band, or else at its last tap. With g that tap's squared ratio, each bound on
the squared voltage is the worse of the band's edge and g times the bound on the regulator's input.
Until a tap moves, a change at the input passes through. So the band widens by the change bound, and
by the swing of all budgets from one end to the other. Line drop compensation moves it further.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.numerics.compiler import borrowing_kernel, inner_kernel

# One for each MV bus. Deviations are of squared voltage, from the source's planned band.
ZONE: Final = np.dtype(
    [
        ("is_regulated", np.uint32),
        ("band_deviation", np.float32, (2,)),
        ("last_tap_gain", np.float32, (2,)),
        ("last_tap_deviation", np.float32, (2,)),  # with no deviation at the input
        ("imbalance_gain", np.float32),  # the part of the input's imbalance that remains
        ("compensation_per_w", np.float32, (2, 2)),  # by the directions of the bound and the budget
    ]
)


@borrowing_kernel
def compute_swing_per_w(branch: Any, zone: Any) -> float:
    """Return the deviation beyond the band per watt of budget on a `branch` above `zone`."""
    delayed = 2.0 * zone.last_tap_gain[IMPORT] * abs(branch.resistance_pu[0, -1])
    return float(delayed + zone.imbalance_gain * branch.imbalance_pu[0])


@inner_kernel
def regulate_bus(
    branches: NDArray[Any], buses: NDArray[Any], zones: NDArray[Any], index: int
) -> None:
    """Replace the `deviation` of bus `index`, which is that of the regulator's input."""
    bus, zone = buses[index], zones[index]
    swing, above = 0.0, index
    while above < len(branches):
        power_w = buses[above].power_w
        for phase_set in range(len(power_w)):
            width_w = power_w[phase_set, EXPORT] + power_w[phase_set, IMPORT]
            swing += compute_swing_per_w(branches[above], zone) * width_w
        above = branches[above].parent + 0
    for phase in range(len(bus.deviation)):
        for direction in range(2):
            node, gain = (phase, direction), zone.last_tap_gain[direction]
            in_band = zone.band_deviation[direction] + swing
            for phase_set in range(len(bus.power_w)):
                for flow in range(2):
                    per_w = zone.compensation_per_w[direction, flow]
                    in_band += per_w * bus.power_w[phase_set, flow]
            at_last_tap = zone.last_tap_deviation[direction] + gain * bus.deviation[node]
            bus.deviation[node] = max(in_band, at_last_tap)
