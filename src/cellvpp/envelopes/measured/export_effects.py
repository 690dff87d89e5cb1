"""The rise and the drop that a watt of export can cause, with the reactive power that it absorbs.

A home that absorbs k var per exported watt moves a squared voltage by c = 2 (R - k X) per watt,
summed over the path that it shares with that bus. The worst case takes max(c, 0) for each home. A
branch's effect is the increase of that value along it, so the sweeps still need no matrix.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float32Array, Int32Array
from cellvpp.compiler import borrowing_kernel, inline_kernel, inner_kernel
from cellvpp.envelopes.safety.bounds import compute_bounds, get_larger, load_tree
from cellvpp.envelopes.safety.network import Network, Record, RecordArray

PATH: Final = np.dtype([("impedance_pu", np.complex128, (3, 7))])


@borrowing_kernel
def write_export_effects(
    network: Network,
    cell: int,
    absorption: Float32Array,
    defaults_w: Int32Array,
    paths: RecordArray,
) -> None:
    """`absorption` has the least and the most var per watt. `paths` is scratch space.

    A cell without credit takes the worst case on each branch, as its calibration did. A home on its
    default absorbs nothing.
    """
    tree = load_tree(network, cell, defaults_w)
    compute_bounds(tree)
    ratios = 1.0 * absorption[0], 1.0 * absorption[1]
    source_pu = 1j * tree.credits[0].feeder_reactance_pu * tree.has_credit
    for index in range(len(tree.branches)):
        branch, credit, default_w = (
            tree.branches[index],
            tree.credits[index],
            tree.buses[index].power_w,
        )
        credit.absorption[0], credit.absorption[1] = ratios
        for phase in range(len(branch.flow)):
            credit.default_effect[phase, EXPORT] = credit.default_effect[phase, IMPORT] = 0.0
            for phase_set in range(len(default_w)):
                element = phase, phase_set
                above_pu = 0j
                if index and tree.has_credit:
                    above_pu = paths[branch.parent].impedance_pu[element]
                own_pu = complex(branch.resistance_pu[element], branch.reactance_pu[element])
                paths[index].impedance_pu[element] = above_pu + own_pu
                ends_pu = (source_pu + above_pu) * (index > 0), source_pu + above_pu + own_pu
                _write_element(credit, element, ends_pu, ratios, default_w[phase_set, EXPORT])


@inner_kernel
def _write_element(
    credit: Record,
    element: tuple[int, int],
    ends_pu: tuple[complex, complex],
    ratios: tuple[float, float],
    default_w: float,
) -> None:
    """`ends_pu` has the impedances from the source to the two ends of the branch."""
    phase, phase_set = element
    for direction in range(2):
        sign = 1.0 if direction == EXPORT else -1.0
        above_pu, below_pu = sign * ends_pu[0], sign * ends_pu[1]
        above, below = _bound_rise(above_pu, ratios), _bound_rise(below_pu, ratios)
        effect = credit.export_effect[phase, phase_set, direction] = below[1] - above[1]
        credit.mean_export_effect[phase, phase_set, direction] = below[0] - above[0]
        lapsed = 0.0, ratios[1]
        lapsed_effect = _bound_rise(below_pu, lapsed)[1] - _bound_rise(above_pu, lapsed)[1]
        credit.default_effect[phase, direction] += (lapsed_effect - effect) * default_w


@inline_kernel
def _bound_rise(impedance_pu: complex, ratios: tuple[float, float]) -> tuple[float, float]:
    """Return the mean and the larger of max(c, 0) at the two `ratios` of absorption."""
    first = get_larger(2.0 * (impedance_pu.real - ratios[0] * impedance_pu.imag), 0.0)
    second = get_larger(2.0 * (impedance_pu.real - ratios[1] * impedance_pu.imag), 0.0)
    return 0.5 * (first + second), get_larger(first, second)
