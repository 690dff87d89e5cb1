"""The zero-sequence feedback of grounded three-phase capacitors and reactors.

A zero-sequence voltage V drives the current Y V through such a bank, and so through the impedance Z
up to the nearest delta winding. With the loop gain g = |Z Y|, V grows by at most 1 / (1 - g).
"""

from typing import Final

import numpy as np

from cellvpp.grid.importers.network import ALL_PHASES, Network
from cellvpp.grid.importers.radial import RadialNetwork
from cellvpp.numerics.arrays import Float64Array

# Above this, a bank is near resonance or is its network's only ground. It is then modelled as
# ungrounded, and the comparison with the file's engine refuses the cells for which that matters.
_MAX_LOOP_GAIN: Final = 0.5


def compute_loop_gains(network: Network, radial: RadialNetwork) -> Float64Array:
    """Return the summed gain of all banks that share its ground, for each bus that supplies one."""
    gains = np.zeros(len(radial.buses))
    for shunt in network.shunts:
        if shunt.is_grounded and shunt.phases == ALL_PHASES:
            index = radial.get_bus(shunt.bus)
            gains[index] += abs(shunt.admittance_s) * radial.buses[index].voltage_v ** 2
    if not gains.any():
        return gains
    roots, path_pu = np.arange(len(gains)), np.zeros(len(gains))
    for index, bus in enumerate(radial.buses):
        path_pu[index] = abs(bus.branch.impedance_ohm.sum()) / (3 * bus.voltage_v**2)
        if bus.parent >= 0 and not bus.branch.blocks_zero_sequence:
            roots[index] = roots[bus.parent]
            path_pu[index] += path_pu[bus.parent]
    totals = np.bincount(roots, gains * path_pu)[roots]
    has_bank = np.append(gains > 0, False)  # the last entry is the parent of a source
    for index in reversed(range(len(gains))):
        has_bank[radial.buses[index].parent] |= has_bank[index]
    return np.where(has_bank[:-1] & (totals <= _MAX_LOOP_GAIN), totals, 0.0)
