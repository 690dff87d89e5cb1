"""Checks voltages against the planning limits, and keeps each cell's extremes."""

from collections.abc import Callable, Iterator
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.arrays import Float32Array, Float64Array
from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, Solution
from cellvpp.grid.model import Grid

TOLERANCE_PU: Final = 1e-4

# Yields the voltages of a cell's buses and phases, in each case of uncontrolled power alone.
LoadOnlyVoltages = Callable[[int], Iterator[Float32Array]]


class LoadChange(NamedTuple):
    """Within `horizon_s`, the load of any k homes below a branch rises by `step_w + drift_w k`."""

    step_w: float
    drift_w: float
    horizon_s: float
    source_step_pu: float  # by which the source can move in that time
    export_stop_fraction: float  # of any phase's export


class NetworkLimits(NamedTuple):
    """The limits to check, and the bounds within which the control system guarantees them."""

    voltage_min_pu: float
    voltage_max_pu: float
    source_band_pu: Float32Array  # (2, feeders) minimum and maximum
    compute_load_bound_w: Callable[[ArrayLike], Float64Array]  # on the total of so many homes
    reactive_ratio: float  # var per watt of uncontrolled load
    thermal_limits: bool
    change: LoadChange | None = None  # None if leases keep to the planning bounds

    def compute_excess_pu(self, extremes_pu: Float32Array) -> Float32Array:
        """Return how far each range of `extremes_pu`, of shape (2, N), is beyond a limit."""
        below_pu = self.voltage_min_pu - extremes_pu[MINIMUM]
        return np.asarray(np.maximum(below_pu, extremes_pu[MAXIMUM] - self.voltage_max_pu))


class VoltageChecker:
    def __init__(
        self, grid: Grid, limits: NetworkLimits, iterate_load_only_pu: LoadOnlyVoltages
    ) -> None:
        self._iterate_load_only_pu = iterate_load_only_pu
        self._grid = grid
        self._limits = limits
        self.minimum_pu = np.full(grid.cell_count, np.inf, np.float32)
        self.maximum_pu = np.full(grid.cell_count, -np.inf, np.float32)
        self.exempt_count = 0
        self._recent_pu = self._reported_pu = (np.inf, -np.inf)

    def check_feeders(
        self,
        solution: Solution,
        feeders: range,
        source_pu: Float32Array,
        solve_assumed: Callable[[], Solution] | None = None,
    ) -> tuple[int, str]:
        """Return the number of cells of `feeders` that are beyond a limit, and the worst of them.

        A cell whose source is outside the planning band counts in `exempt_count` instead. So
        does one that waits for a tap, or where no bus and phase is further out than uncontrolled
        power alone can take it.
        If `solve_assumed` is given, its solution is the one compared with uncontrolled power.
        """
        limits, cell_start = self._limits, self._grid.mv.connection_start
        cells = slice(cell_start[feeders.start], cell_start[feeders.stop])
        minimum_pu, maximum_pu = solution.extremes_pu[:, cells]
        np.minimum(self.minimum_pu[cells], minimum_pu, out=self.minimum_pu[cells])
        np.maximum(self.maximum_pu[cells], maximum_pu, out=self.maximum_pu[cells])
        lowest_pu, highest_pu = float(minimum_pu.min()), float(maximum_pu.max())
        self._recent_pu = (min(self._recent_pu[0], lowest_pu), max(self._recent_pu[1], highest_pu))
        if limits.voltage_min_pu <= lowest_pu and highest_pu <= limits.voltage_max_pu:
            return 0, ""

        excess_pu = limits.compute_excess_pu(solution.extremes_pu[:, cells])
        is_beyond = ~(excess_pu <= TOLERANCE_PU)  # true for NaN as well
        is_in_band = np.isclose(source_pu.clip(*limits.source_band_pu), source_pu)
        is_guaranteed = np.repeat(is_in_band, np.diff(cell_start))[cells]
        is_guaranteed &= ~solution.is_tap_pending[cells]
        for index in np.flatnonzero(is_beyond & is_guaranteed):
            assumed = solve_assumed() if solve_assumed else solution
            is_guaranteed[index] = self._is_worse_than_load(assumed, cells.start + index)
        self.exempt_count += int(np.count_nonzero(is_beyond & ~is_guaranteed))
        worst = int(np.where(is_guaranteed, excess_pu, -np.inf).argmax())
        return int(np.count_nonzero(is_beyond & is_guaranteed)), (
            f"{self._grid.describe_element('cells', cells.start + worst)} spans "
            f"{minimum_pu[worst]:.4f} to {maximum_pu[worst]:.4f} pu"
        )

    def pop_recent_range_pu(self) -> tuple[float, float]:
        """Return the range since the previous call, or the same again if nothing was checked."""
        if self._recent_pu[0] < np.inf:
            self._reported_pu, self._recent_pu = self._recent_pu, (np.inf, -np.inf)
        return self._reported_pu

    def _is_worse_than_load(self, solution: Solution, cell: int) -> bool:
        """Return whether a bus and phase of `cell` is beyond both its limit and load alone."""
        lv, limits = self._grid.lv, self._limits
        nodes = slice(*lv.bus_start[cell : cell + 2] * lv.resistance_pu.shape[1])
        voltage_pu = np.abs(solution.lv.voltage_pu[nodes])
        floor_pu = np.full_like(voltage_pu, limits.voltage_min_pu)
        ceiling_pu = np.full_like(voltage_pu, limits.voltage_max_pu)
        for load_only_pu in self._iterate_load_only_pu(cell):
            np.minimum(floor_pu, load_only_pu, out=floor_pu)
            np.maximum(ceiling_pu, load_only_pu, out=ceiling_pu)
            if np.maximum(floor_pu - voltage_pu, voltage_pu - ceiling_pu).max() <= TOLERANCE_PU:
                return False
        return True
