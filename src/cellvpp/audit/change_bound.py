"""Follows the homes' true load, for the worst case of the change bound and for exits from it."""

import math

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.audit.sweeps import get_phase_share
from cellvpp.audit.voltage import LoadChange
from cellvpp.compiler import kernel
from cellvpp.grid.model import Forest, Grid


class LoadHistory:
    """Divides time into windows of `change.horizon_s`. The simulator updates `load_w` in place."""

    def __init__(self, grid: Grid, change: LoadChange, load_w: Int32Array) -> None:
        self._grid, self._change, self._load_w = grid, change, load_w
        self._minima_w = np.stack([load_w, load_w])  # of the previous window and of this one
        self._start_w, self._start_s = load_w.copy(), math.nan
        self.window_count = self.exit_count = 0  # summed over the cells

    def observe_load(self, time_s: float) -> None:
        """Call this after every change of the load."""
        np.minimum(self._minima_w[1], self._load_w, out=self._minima_w[1])
        if math.isnan(self._start_s):
            self._minima_w[:] = self._load_w
            self._find_exits()  # loads the kernel before the run
        elif time_s < self._start_s + self._change.horizon_s:
            return
        else:
            self.exit_count += int(np.count_nonzero(self._find_exits()))
            self.window_count += self._grid.cell_count
        self._minima_w[:] = self._minima_w[1].copy(), self._load_w
        self._start_w, self._start_s = self._load_w.copy(), time_s

    def get_least_load_w(self) -> Int32Array:
        """Return a load that is at most any reading on which a live lease can rest."""
        return np.asarray(self._minima_w.min(axis=0))

    def _find_exits(self) -> BoolArray:
        """Mark the cells whose own load, or whose feeder's, has left the bound in this window."""
        grid, step_w = self._grid, self._change.step_w
        excess_w = (self._load_w - self._start_w - self._change.drift_w).astype(np.float32)
        cell_excess_w = np.add.reduceat(excess_w, grid.lv.connection_start[:-1])
        is_feeder_over = _find_large_steps(grid.mv, cell_excess_w, step_w)
        is_over = _find_large_steps(grid.lv, excess_w, step_w)
        return is_over | is_feeder_over.repeat(np.diff(grid.mv.connection_start))


@kernel
def _find_large_steps(forest: Forest, excess_w: Float32Array, step_w: float) -> BoolArray:
    """Mark the trees where `excess_w` below a branch, on any set of phases, exceeds `step_w`."""
    phase_count = forest.resistance_pu.shape[1]
    is_over = np.zeros(len(forest.bus_start) - 1, np.bool_)
    for tree in range(len(is_over)):
        parent = forest.parent[forest.bus_start[tree] : forest.bus_start[tree + 1]]
        below_w = np.zeros((len(parent) + 1, phase_count))  # the last row is the source
        for connection in range(forest.connection_start[tree], forest.connection_start[tree + 1]):
            for phase in range(phase_count):
                share = get_phase_share(forest.connection_phases[connection], phase, phase_count)
                below_w[forest.connection_bus[connection], phase] += share * excess_w[connection]
        for bus in range(len(parent) - 1, -1, -1):
            total_w = 0.0
            for phase in range(phase_count):
                total_w += max(below_w[bus, phase], 0.0)
                below_w[parent[bus], phase] += below_w[bus, phase]
            is_over[tree] |= total_w > step_w
    return is_over
