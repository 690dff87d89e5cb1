"""The voltages that the records predict for the homes of some cells."""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.ac.power_flow import AcTree, solve_power_flow
from cellvpp.envelopes.safety.network import PHASE_SHARE, Network, sum_paths, sum_subtrees
from cellvpp.numerics.arrays import EXPORT, IMPORT, ComplexArray, Float64Array, Int64Array
from cellvpp.numerics.compiler import kernel

_Scalar = TypeVar("_Scalar", bound=np.generic)


class CellRange:
    """Consecutive cells of a network. Arrays have one element for each of their homes."""

    def __init__(self, network: Network, cells: slice) -> None:
        bus_start, home_start = (
            start[cells.start : cells.stop + 1]
            for start in (network.bus_start, network.connection_start)
        )
        self.cells, self.homes = cells, slice(int(home_start[0]), int(home_start[-1]))
        self._bus_start, self._home_start = bus_start - bus_start[0], home_start - home_start[0]
        self._branches = network.branches[bus_start[0] : bus_start[-1]]
        self._parent = self._branches["parent"].astype(np.int32)
        self._home_bus = self.expand(self._bus_start[:-1]) + network.connection_bus[self.homes]
        self._home_set = network.connection_set[self.homes]
        _, phase_count, set_count = self._branches["resistance_pu"].shape
        self._phase_share = PHASE_SHARE[:set_count, :phase_count]

    def expand(self, values: NDArray[_Scalar]) -> NDArray[_Scalar]:
        return values.repeat(np.diff(self._home_start))

    def reduce(self, operation: np.ufunc, values: NDArray[_Scalar]) -> NDArray[_Scalar]:
        return operation.reduceat(values, self._home_start[:-1])

    def find_minimum(self, values: Float64Array) -> Int64Array:
        """Return the index of each cell's lowest value."""
        indices = np.flatnonzero(values == self.expand(self.reduce(np.minimum, values)))
        return np.asarray(indices[indices.searchsorted(self._home_start[:-1])])

    def solve_voltages_pu(self, export_va: ComplexArray, no_load_pu: Float64Array) -> Float64Array:
        """Return each home's AC voltage, or NaN in a cell with no solution."""
        power_va = self._sum_by_bus(export_va.real) + 1j * self._sum_by_bus(export_va.imag)
        single_phases = 2 ** np.arange(self._phase_share.shape[1]) - 1
        impedance_pu = self._branches["resistance_pu"] + 1j * self._branches["reactance_pu"]
        forest = AcTree(self._parent, impedance_pu.take(single_phases, 2).astype(complex))
        voltage_pu = _solve_trees(forest, self._bus_start, power_va @ self._phase_share, no_load_pu)
        shares = self._phase_share[self._home_set]
        return np.asarray((abs(voltage_pu)[self._home_bus] * shares).sum(axis=1))

    def bound_deviation_pu(self, range_w: Float64Array) -> Float64Array:
        """Return how far fixed power, and export and import up to `range_w`, move any phase."""
        flow_w = np.array([self._sum_by_bus(row_w) for row_w in range_w], np.float32)
        sum_subtrees(self._bus_start, self._parent, flow_w)
        resistance_pu, largest_pu = self._branches["resistance_pu"], np.zeros(len(self._parent))
        fixed_pu = (self._branches["deviation"] - self._branches["metered_deviation"]) / 2
        for side, other in ((EXPORT, IMPORT), (IMPORT, EXPORT)):
            worst_w = np.where(resistance_pu > 0, flow_w[side, :, None], -flow_w[other, :, None])
            for path_pu in ((resistance_pu * worst_w).sum(axis=2) + fixed_pu[..., side]).T.copy():
                sum_paths(self._bus_start, self._parent, path_pu)
                np.maximum(largest_pu, path_pu, out=largest_pu)
        return np.asarray(largest_pu[self._home_bus])

    def _sum_by_bus(self, power_w: Float64Array) -> Float64Array:
        shape = len(self._parent), len(self._phase_share)
        slots = np.ravel_multi_index((self._home_bus, self._home_set), shape)
        return np.asarray(np.bincount(slots, power_w, shape[0] * shape[1]).reshape(shape), float)


@kernel
def _solve_trees(
    forest: AcTree, bus_start: Int64Array, power_va: ComplexArray, no_load_pu: Float64Array
) -> ComplexArray:
    voltage_pu, current_va = np.empty_like(power_va), np.empty_like(power_va)
    for index, source_pu in enumerate(no_load_pu):
        buses = slice(bus_start[index], bus_start[index + 1])
        tree = AcTree(forest.parent[buses], forest.impedance_pu[buses])
        voltage_pu[buses] = source_pu
        if not solve_power_flow(
            tree, power_va[buses], source_pu, voltage_pu[buses], current_va[buses]
        ):
            voltage_pu[buses] = np.nan
    return voltage_pu
