"""How far below the upper limit a home must stop its export, to protect the other buses."""

from typing import Final

from cellvpp.arrays import EXPORT, Float32Array
from cellvpp.compiler import inner_kernel
from cellvpp.envelopes.safety.bounds import get_larger
from cellvpp.envelopes.safety.network import PHASE_SHARE, Network, RecordArray

_REMAINING_EXPORT_FRACTION: Final = 0.25  # of a home's own lateral, while it still matters


@inner_kernel
def write_threshold_margins(
    network: Network, cell: int, paths: RecordArray, margins: Float32Array
) -> None:
    """Set by how much another bus can be above each home, in squared voltage.

    That bus branches off the home's path, and its lateral has no export left to stop. `paths` has
    the terms of `credit.write_credit`.
    """
    branches = network.branches[network.bus_start[cell] : network.bus_start[cell + 1]]
    for path in paths[: len(branches)]:
        for phase in range(3):
            path.lateral_rise[phase] = 0.0
    for index in range(len(branches) - 1, 0, -1):
        path, above = paths[index], paths[branches[index].parent]
        for phase in range(3):
            rise = path.lateral_rise[phase] + path.stopped_rise[phase] - above.stopped_rise[phase]
            above.lateral_rise[phase] = get_larger(above.lateral_rise[phase], rise)
    for index in range(1, len(branches)):
        path, above = paths[index], paths[branches[index].parent]
        for phase in range(3):
            own_rise = path.export[phase, EXPORT] - above.export[phase, EXPORT]
            rise = above.lateral_rise[phase] - _REMAINING_EXPORT_FRACTION * own_rise
            path.lateral_rise[phase] = get_larger(path.lateral_rise[phase], rise)
    for home in range(network.connection_start[cell], network.connection_start[cell + 1]):
        path, margins[home] = paths[network.connection_bus[home]], 0.0
        for phase in range(3):
            if PHASE_SHARE[network.connection_set[home], phase]:
                margins[home] = get_larger(margins[home], path.lateral_rise[phase])
