"""The lowest change that each cell's solar can make: its *floor*, which a cloud raises.

An inverter at zero output curtails its whole baseline, so its change follows the sun at once,
whatever its command was. Meters show that baseline seconds before offers do:

    floor = -offer * metered solar baseline / solar baseline in the offer's telemetry
"""

import math

import numpy as np

from cellvpp.control.cell.tracking.readings import ShardReading
from cellvpp.numerics.arrays import SOLAR, BoolArray, Float64Array, Int64Array


class SolarFloors:
    """Arrays have shape (cells,). Without a usable reading, a floor is that of the offers."""

    def __init__(self, cell_count: int) -> None:
        self._offered_w = self._baseline_w = np.zeros(cell_count, np.int64)
        self._metered_w = np.full(cell_count, np.nan)

    def record_offers(self, offered_w: Int64Array, baseline_w: Int64Array) -> None:
        self._offered_w, self._baseline_w = offered_w, baseline_w

    def record_reading(self, reading: ShardReading, is_usable: BoolArray) -> None:
        solar_w = (reading.kind_power_w - reading.kind_change_w)[:, SOLAR]
        self._metered_w = np.where(is_usable, solar_w.clip(0), np.nan)

    def compute_floors_w(self) -> Float64Array:
        ratios = np.nan_to_num(self._metered_w / self._baseline_w.clip(1), nan=1)
        return np.asarray(-self._offered_w * ratios)

    def predict_losses_w(
        self, change_w: float, gain: float, expected_step_w: float, lowest_step_w: float
    ) -> tuple[float, float]:
        """Return the expected and the largest loss of solar's `change_w`, for steps of its sun.

        Inverters start to reach zero once half of the available solar is curtailed. A cloud that
        covers only some cells stops them sooner.
        """
        usage = min(max(change_w / min(gain * self.compute_floors_w().sum(), -1), 0), 1)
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
