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
from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span

# Of the batteries' offers, which a few lost homes or loads move without saturating the others.
_BATTERY_MARGIN: Final = 0.05


class Floors:
    """Arrays have shape (cells, kinds). Without a usable reading, a floor is that of the offers."""

    def __init__(self, cell_count: int) -> None:
        self._offered_w, self._baseline_w = np.zeros((2, cell_count, KIND_COUNT))
        self._metered_w = np.full_like(self._offered_w, np.nan)
        self.is_metered: BoolArray = np.zeros(cell_count, np.bool_)  # in the newest reading
        self._update_floors()

    def record_offers(self, offered_w: Float64Array, baseline_w: Int64Array) -> None:
        self._offered_w, self._baseline_w = offered_w, baseline_w.astype(np.float64)
        self._update_floors()

    def record_reading(self, reading: ShardReading, is_usable: BoolArray) -> None:
        baseline_w = reading.kind_power_w - reading.kind_change_w
        self._metered_w = np.where(is_usable[:, None], baseline_w, np.nan)
        self.is_metered = is_usable
        self._update_floors()

    def predict_losses_w(
        self, change_w: float, gain: float, expected_step_w: float, lowest_step_w: float
    ) -> tuple[float, float]:
        """Return the expected and the largest loss of solar's `change_w`, for steps of its sun.

        Inverters start to reach zero once half of the available solar is curtailed. A cloud that
        covers only some cells stops them sooner.
        """
        floor_w = gain * self.floors_w[:, SOLAR].sum()
        usage = min(max(change_w / min(floor_w, -1), 0), 1)
        return (
            _compute_loss_w(-change_w, -max(2 * usage - 1, 0) * expected_step_w),
            _compute_loss_w(-change_w, -(usage**2) * min(lowest_step_w, expected_step_w)),
        )

    def _update_floors(self) -> None:
        """Chargers have none, because they take turns."""
        steps_w = self._metered_w - self._baseline_w
        steps_w[np.isnan(steps_w)] = 0
        steps_w[:, SOLAR] *= self._offered_w[:, SOLAR] / np.maximum(self._baseline_w[:, SOLAR], 1)
        steps_w[:, BATTERY] += _BATTERY_MARGIN * self._offered_w[:, BATTERY]
        self.floors_w: Float64Array = -np.maximum(self._offered_w + steps_w, 0)
        self.floors_w[:, EV_CHARGER] = -np.inf


def _compute_loss_w(curtailed_w: float, fall_w: float) -> float:
    """Return the part of `curtailed_w` that ends if the stopped inverters' sun falls by `fall_w`.

    A cloud scales the power, so `fall_w`, which extrapolates a slope, is the initial rate of an
    exponential decay: loss = curtailed * (1 - exp(-fall / curtailed)).
    """
    return -curtailed_w * math.expm1(-max(fall_w, 0) / curtailed_w) if curtailed_w > 0 else 0.0


@kernel
def sum_metered_baselines_w(
    table: DeviceTable,
    baseline_w: Int32Array,
    measured_w: Int32Array,
    is_metered: BoolArray,
    is_direct: BoolArray,
) -> Int64Array:
    """Sum the metered homes' devices by band. Meters take a polled one's power as its baseline."""
    band_w = np.empty((len(table.home_start) - 1, KIND_COUNT), np.int64)
    for band in range(len(table.band_start) - 1):
        total_w = 0
        for device in get_span(table.band_start, band):
            home, direct_w, polled_w = (
                np.uint32(table.home[device]),
                baseline_w[device],
                measured_w[device],
            )
            power_w = direct_w if is_direct[home] else polled_w
            total_w += power_w * (is_metered[home] & (power_w != UNKNOWN))
        band_w[band // KIND_COUNT, band % KIND_COUNT] = total_w
    return band_w
