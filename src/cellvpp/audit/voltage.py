"""The bands and bounds of a scenario, and the allowances that the audit adds to them."""

from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.audit.power_flow import MAXIMUM, MINIMUM
from cellvpp.numerics.arrays import Float32Array, Float64Array

TOLERANCE_PU: Final = 1e-4
# By which devices may worsen the voltage of load alone, where that takes it beyond each band.
NORMAL_ALLOWANCE_PU: Final = 0.002
EMERGENCY_ALLOWANCE_PU: Final = 0.025
MODEL_ERROR_ALLOWANCE_PU: Final = 0.01  # with wrong records, or while load is to move a tap


class Band(NamedTuple):
    min_pu: float
    max_pu: float
    allowance_pu: float
    model_error_allowance_pu: float = 0.0
    allows_crossing: bool = False  # `allowance_pu` also applies where load alone is inside the band

    def compute_excess_pu(self, extremes_pu: Float32Array) -> Float32Array:
        """Return how far each range of `extremes_pu`, of shape (2, N), is beyond a limit."""
        below_pu = self.min_pu - extremes_pu[MINIMUM]
        return np.asarray(np.maximum(below_pu, extremes_pu[MAXIMUM] - self.max_pu))


class ChangeBound(NamedTuple):
    """The load of the k homes below a branch, on any phases, moves by `step_w + drift_w k`."""

    step_w: float
    drift_w: float
    source_step_pu: float


class NetworkLimits(NamedTuple):
    """The limits to check, and the bounds within which the control system guarantees them."""

    normal: Band
    emergency: Band
    source_band_pu: Float32Array  # (2, feeders) minimum and maximum
    compute_load_bound_w: Callable[[ArrayLike], Float64Array]  # on the total of so many homes
    reactive_ratio: float  # var per watt of uncontrolled load
    thermal_limits: bool
    change: ChangeBound
    is_measured: bool  # False if leases keep to the planning bounds, as defaults do
    reserves_load_step: bool  # leases leave room for one change of one home's load


class VoltageRange:
    """The extremes of each cell so far."""

    def __init__(self, cell_count: int) -> None:
        self.minimum_pu = np.full(cell_count, np.inf, np.float32)
        self.maximum_pu = np.full(cell_count, -np.inf, np.float32)

    def add_extremes(self, cells: slice, extremes_pu: Float32Array) -> None:
        np.fmin(self.minimum_pu[cells], extremes_pu[MINIMUM], out=self.minimum_pu[cells])
        np.fmax(self.maximum_pu[cells], extremes_pu[MAXIMUM], out=self.maximum_pu[cells])

    def compute_overall_pu(self) -> tuple[float, float]:
        return float(self.minimum_pu.min()), float(self.maximum_pu.max())
