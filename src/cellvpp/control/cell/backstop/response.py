"""The linear voltage response of some cells or feeders to the power of their connections."""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from cellvpp.arrays import EXPORT, IMPORT, Float64Array, Int64Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.safety.network import PHASE_SHARE, Network

_Scalar = TypeVar("_Scalar", bound=np.generic)


class TreeSelection:
    """Some trees of a network, none of them empty.

    The last axis of every argument is their connections in order, or the trees for `expand`.
    A `phase_share` has shape (phases, connections), and says which voltage a connection reads.
    """

    def __init__(self, network: Network, trees: Int64Array) -> None:
        self._network = network
        self._counts = np.diff(network.connection_start)[trees]
        self._starts = self._counts.cumsum() - self._counts
        self.trees = trees
        offsets = self.expand(network.connection_start[trees] - self._starts)
        self.connections: Int64Array = offsets + np.arange(len(offsets))
        phase_count = network.branches["resistance_pu"].shape[1]
        phase_sets = network.connection_set[self.connections]
        self.phase_share: Float64Array = PHASE_SHARE.T[:phase_count].take(phase_sets, axis=1)

    def expand(self, values: NDArray[_Scalar]) -> NDArray[_Scalar]:
        return values.repeat(self._counts, axis=-1)

    def reduce(self, operation: np.ufunc, values: NDArray[_Scalar]) -> NDArray[_Scalar]:
        return operation.reduceat(values, self._starts, axis=-1)

    def find_minimum(self, values: Float64Array) -> Int64Array:
        """Return the index of each tree's lowest value."""
        indices = np.flatnonzero(values == self.expand(self.reduce(np.minimum, values)))
        return np.asarray(indices[indices.searchsorted(self._starts)])

    def compute_second_minimum(self, values: Float64Array) -> Float64Array:
        """Return each tree's second lowest value, or infinity if it has one connection."""
        others = values.copy()
        others[self.find_minimum(values)] = np.inf
        return self.reduce(np.minimum, others)

    def compute_rise_pu(self, power_w: Float64Array, phase_share: Float64Array) -> Float64Array:
        """Return the rise of each reading under more export and import, of shape (2, ...)."""
        export_w = power_w[EXPORT] - power_w[IMPORT]
        rise_pu = _bound_rise(self._network, self.trees, export_w, -export_w)
        return np.asarray((rise_pu * phase_share).sum(axis=0))

    def bound_deviation_pu(self, power_w: Float64Array) -> Float64Array:
        """Return the most that any part of `power_w` raises and lowers each phase.

        The result has shape (2, phases, connections).
        """
        export_w, import_w = np.ascontiguousarray(power_w)
        rise_pu = _bound_rise(self._network, self.trees, export_w, import_w)
        return np.stack([rise_pu, _bound_rise(self._network, self.trees, import_w, export_w)])

    def compute_sensitivities(
        self, readings: Int64Array, phase_share: Float64Array
    ) -> Float64Array:
        """Return the rise of each tree's one reading, in pu per watt that a connection exports."""
        shares = np.ascontiguousarray(phase_share[:, readings])
        result = np.empty(len(self.connections))
        _sum_shared_paths(self._network, self.trees, self.connections[readings], shares, result)
        return result


@kernel
def _bound_rise(
    network: Network, trees: Int64Array, export_w: Float64Array, import_w: Float64Array
) -> Float64Array:
    """Return the sum over each path of max(R, 0) * export + max(-R, 0) * import below a branch.

    The result has shape (phases, connections).
    """
    phase_count, set_count = network.branches[0].resistance_pu.shape
    result = np.empty((phase_count, len(export_w)))
    start = 0
    for tree in trees:
        branches = network.branches[network.bus_start[tree] : network.bus_start[tree + 1]]
        connections = range(network.connection_start[tree], network.connection_start[tree + 1])
        flow_w = np.zeros((len(branches) + 1, set_count, 2))
        for index, connection in enumerate(connections):
            bus, phase_set = network.connection_bus[connection], network.connection_set[connection]
            flow_w[bus, phase_set, EXPORT] += export_w[start + index]
            flow_w[bus, phase_set, IMPORT] += import_w[start + index]
        for bus in range(len(branches) - 1, 0, -1):
            for phase_set in range(set_count):
                for direction in range(2):
                    below_w = flow_w[bus, phase_set, direction]
                    flow_w[branches[bus].parent, phase_set, direction] += below_w
        rise_pu = np.zeros((len(branches) + 1, phase_count))
        for bus, branch in enumerate(branches):
            for phase in range(phase_count):
                total_pu = rise_pu[branch.parent, phase]
                for phase_set in range(set_count):
                    resistance_pu = branch.resistance_pu[phase, phase_set]
                    direction = EXPORT if resistance_pu > 0 else IMPORT
                    total_pu += abs(resistance_pu) * flow_w[bus, phase_set, direction]
                rise_pu[bus, phase] = total_pu
        for index, connection in enumerate(connections):
            for phase in range(phase_count):
                result[phase, start + index] = rise_pu[network.connection_bus[connection], phase]
        start += len(connections)
    return result


@kernel
def _sum_shared_paths(
    network: Network,
    trees: Int64Array,
    observed: Int64Array,
    phase_share: Float64Array,
    result: Float64Array,
) -> None:
    """Write the sum of R over the path that each connection shares with its tree's `observed`."""
    phase_count, set_count = network.branches[0].resistance_pu.shape
    index = 0
    for position, tree in enumerate(trees):
        branches = network.branches[network.bus_start[tree] : network.bus_start[tree + 1]]
        shared_pu = np.zeros((len(branches) + 1, set_count))
        bus = network.connection_bus[observed[position]]
        while bus < len(branches):
            for phase in range(phase_count):
                for phase_set in range(set_count):
                    resistance_pu = branches[bus].resistance_pu[phase, phase_set]
                    shared_pu[bus, phase_set] += phase_share[phase, position] * resistance_pu
            bus = branches[bus].parent
        for child, branch in enumerate(branches):
            for phase_set in range(set_count):
                shared_pu[child, phase_set] += shared_pu[branch.parent, phase_set]
        for connection in range(network.connection_start[tree], network.connection_start[tree + 1]):
            phase_set = network.connection_set[connection]
            result[index] = shared_pu[network.connection_bus[connection], phase_set]
            index += 1
