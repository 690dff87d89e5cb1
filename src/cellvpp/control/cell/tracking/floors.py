"""The lowest change that each cell's batteries and solar can make: their *floors*.

A saturated device's change follows its baseline at once, whatever its command was. A cloud takes
the curtailment of an inverter at zero, and returning sun takes a battery's room to charge. Meters
show those baselines seconds before offers do:

    solar floor   = -offer * metered baseline / baseline in the offer's telemetry
    battery floor = -offer - (metered baseline - baseline in the offer's telemetry)
"""

import math
from typing import Final

import numpy as np

from cellvpp.control.cell.tracking.readings import ShardReading
from cellvpp.numerics.arrays import BATTERY, KIND_COUNT, SOLAR, BoolArray, Float64Array, Int64Array

# Of the batteries' offers, which a few lost homes or loads move without saturating the others.
_BATTERY_MARGIN: Final = 0.05


class Floors:
    """Arrays have shape (cells, kinds). Without a usable reading, a floor is that of the offers."""

    def __init__(self, cell_count: int) -> None:
        self._offered_w, self._baseline_w = np.zeros((2, cell_count, KIND_COUNT))
        self._metered_w = np.full_like(self._offered_w, np.nan)

    def record_offers(self, offered_w: Float64Array, baseline_w: Int64Array) -> None:
        self._offered_w, self._baseline_w = offered_w, baseline_w.astype(np.float64)

    def record_reading(self, reading: ShardReading, is_usable: BoolArray) -> None:
        baseline_w = reading.kind_power_w - reading.kind_change_w
        self._metered_w = np.where(is_usable[:, None], baseline_w, np.nan)

    def compute_floors_w(self) -> Float64Array:
        """Chargers have none, because they take turns."""
        steps_w = np.nan_to_num(self._metered_w - self._baseline_w)
        steps_w[:, SOLAR] *= self._offered_w[:, SOLAR] / self._baseline_w[:, SOLAR].clip(1)
        steps_w[:, BATTERY] += _BATTERY_MARGIN * self._offered_w[:, BATTERY]
        floors_w = np.full_like(steps_w, -np.inf)
        floors_w[:, [BATTERY, SOLAR]] = -(self._offered_w + steps_w)[:, [BATTERY, SOLAR]].clip(0)
        return floors_w

    def predict_losses_w(
        self, change_w: float, gain: float, expected_step_w: float, lowest_step_w: float
    ) -> tuple[float, float]:
        """Return the expected and the largest loss of solar's `change_w`, for steps of its sun.

        Inverters start to reach zero once half of the available solar is curtailed. A cloud that
        covers only some cells stops them sooner.
        """
        floor_w = gain * self.compute_floors_w()[:, SOLAR].sum()
        usage = min(max(change_w / min(floor_w, -1), 0), 1)
        return (
            _compute_loss_w(-change_w, -max(2 * usage - 1, 0) * expected_step_w),
            _compute_loss_w(-change_w, -(usage**2) * min(lowest_step_w, expected_step_w)),
        )


def _compute_loss_w(curtailed_w: float, fall_w: float) -> float:
    """Return the part of `curtailed_w` that ends if the stopped inverters' sun falls by `fall_w`.

    A cloud scales the power, so `fall_w`, which extrapolates a slope, is the initial rate of an
    exponential decay: loss = curtailed * (1 - exp(-fall / curtailed)).
    """
    return -curtailed_w * math.expm1(-max(fall_w, 0) / curtailed_w) if curtailed_w > 0 else 0.0
