"""The zero-sequence networks above low voltage, each of which ends at delta windings.

A zero-sequence voltage V drives the current Y V through a grounded bank of capacitors or reactors,
and so through the impedance Z up to the nearest delta winding. With the loop gain g = |Z Y|, V
grows by at most 1 / (1 - g).
"""

from collections.abc import Sequence
from typing import Final

import numpy as np

from cellvpp.grid.equipment import Grounding, Primaries
from cellvpp.grid.importers.equipment import compute_shifts_deg
from cellvpp.grid.importers.network import ALL_PHASES, Network
from cellvpp.grid.importers.radial import RadialNetwork, TracedBus
from cellvpp.numerics.arrays import ComplexArray, Float64Array

# Above this, a bank is near resonance or is its network's only ground. It is then modelled as
# ungrounded, and the comparison with the file's engine refuses the cells for which that matters.
_MAX_LOOP_GAIN: Final = 0.5


def tabulate_grounding(
    buses: Sequence[TracedBus],
    zero_pu: ComplexArray,
    mv_buses: Sequence[int],
    cell_roots: Sequence[int],
    needs_angles: bool,
) -> tuple[Grounding, Primaries]:
    """Return the rows of `mv_buses` and `cell_roots`, or none if no cell's primary is grounded.

    `zero_pu` is the impedance of each of `buses`. A source at low voltage has no primary. If
    `needs_angles`, the rows are always returned.
    """
    has_delta = np.array([bus.branch.blocks_zero_sequence for bus in buses])
    networks = np.arange(len(buses))  # the first bus of each bus's zero-sequence network
    for index, bus in enumerate(buses):
        if 0 <= bus.parent < index and not has_delta[index]:
            networks[index] = networks[bus.parent]
    cell_networks = networks.take(cell_roots)
    has_grounded_primary = cell_networks != cell_roots
    if not (has_grounded_primary.any() or needs_angles):
        return Grounding(), Primaries()
    is_grounded = np.isin(networks.take(mv_buses), cell_networks)
    impedance_pu = zero_pu.take(mv_buses) * is_grounded
    columns = is_grounded, has_delta.take(mv_buses), impedance_pu.real, impedance_pu.imag
    grounding = Grounding(*np.array(columns, np.float32), *compute_shifts_deg(buses, mv_buses))
    return grounding, Primaries(has_grounded_primary.astype(np.float32))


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
