"""The mean voltage of every bus and phase, over consecutive windows of 10 minutes."""

from typing import Final

import numpy as np

from cellvpp.audit.sweeps import ComplexArray, square_magnitude
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import Float32Array
from cellvpp.numerics.compiler import kernel

WINDOW_S: Final = 600.0


class MeanWindow:
    def __init__(self, grid: Grid) -> None:
        self._node_start = grid.lv.bus_start * grid.lv.resistance_pu.shape[1]
        self._integral_pu_s = np.zeros(self._node_start[-1], np.float32)  # of the voltage less 1
        self.relief_pu_s = np.zeros(grid.cell_count)  # the integral of what devices could remove
        self.duration_s = 0.0

    def add_voltages(self, voltage_pu: ComplexArray, cells: slice, elapsed_s: float) -> None:
        nodes = slice(self._node_start[cells.start], self._node_start[cells.stop])
        _integrate_voltages(voltage_pu[nodes], np.float32(elapsed_s), self._integral_pu_s[nodes])

    def compute_extremes_pu(self) -> Float32Array:
        """Return the lowest and the highest mean of each cell, of shape (2, cells)."""
        mean_pu, starts = 1 + self._integral_pu_s / self.duration_s, self._node_start[:-1]
        return np.stack([reduce.reduceat(mean_pu, starts) for reduce in (np.minimum, np.maximum)])


@kernel
def _integrate_voltages(
    voltage_pu: ComplexArray, elapsed_s: np.float32, integral_pu_s: Float32Array
) -> None:
    for node in range(len(voltage_pu)):
        deviation_pu = np.sqrt(square_magnitude(voltage_pu[node])) - np.float32(1)
        integral_pu_s[node] += deviation_pu * elapsed_s
