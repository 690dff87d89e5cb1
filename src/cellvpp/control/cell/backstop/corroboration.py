"""Trusts a cell's worst reading only as far as its other readings make that plausible.

The others may be frozen, so only those count that have changed since it triggered. Until there are
enough, trust grows with each reading. The reductions that this causes move every live meter.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.control.cell.backstop.control_law import DEADBAND_PU, DIRECTION_SIGN, READING_ERROR_PU
from cellvpp.control.cell.backstop.response import TreeSelection

_MIN_WITNESS_COUNT: Final = 2
_TRUST_PER_READING_PU: Final = 0.006
_IMPEDANCE_FACTOR: Final = 1.5  # on a difference that the records predict


class ReadingEvidence(NamedTuple):
    """Arrays of shape (homes,)."""

    triggered_count: Int32Array  # of consecutive readings
    unchanged_count: Int32Array  # likewise
    predicted_rise_pu: Float64Array  # from the known power, on the recorded phase
    uncertainty_pu: Float64Array  # from the homes that are offline


def corroborate_readings(
    cells: TreeSelection, headroom_pu: Float64Array, evidence: ReadingEvidence
) -> BoolArray:
    """Raise the worst of each cell's `headroom_pu`, and mark those that live readings refute."""
    is_refuted = np.zeros(headroom_pu.shape, np.bool_)
    for direction, row_pu in enumerate(headroom_pu):
        worst = cells.find_minimum(row_pu)
        is_triggered, counts = row_pu[worst] < -DEADBAND_PU, evidence.triggered_count[worst]
        is_other = row_pu < np.inf
        is_other[worst] = False
        is_witness = is_other & (evidence.unchanged_count < cells.expand(counts))
        has_witnesses = cells.reduce(np.add, is_witness.astype(np.int64)) >= _MIN_WITNESS_COUNT
        is_compared = np.where(cells.expand(has_witnesses), is_witness, is_other)
        outward_pu = DIRECTION_SIGN[direction] * evidence.predicted_rise_pu
        compared_pu = cells.reduce(np.maximum, np.where(is_compared, outward_pu, -1))
        explained_pu = (outward_pu[worst] - compared_pu).clip(0) + evidence.uncertainty_pu[worst]
        least_pu = cells.reduce(np.minimum, np.where(is_compared, row_pu, 1))
        floor_pu = np.where(
            has_witnesses,
            least_pu - 2 * READING_ERROR_PU,
            least_pu.clip(max=0) - _TRUST_PER_READING_PU * counts,
        )
        floor_pu -= _IMPEDANCE_FACTOR * explained_pu
        is_raised = is_triggered & (floor_pu > row_pu[worst])
        is_refuted[direction, worst] = is_raised & has_witnesses
        row_pu[worst[is_raised]] = floor_pu[is_raised]
    return is_refuted
