"""What a cell may offer while its devices keep a voltage inside the band.

Invariant: if each device of the cell moves by its fraction of its range or less, and all other
cells do their worst, each of the cell's voltages stays inside the band.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.plans.joint_rows import JointRows
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.numerics.arrays import Float32Array, Int32Array

_RELIEF_FRACTION: Final = np.float32(0.75)  # that counts, for a cloud and for wrong impedances


def compute_relief_fractions(
    rows: JointRows, need_w: Int32Array, limits_w: Int32Array, charges_w: Int32Array
) -> Float32Array:
    """Return the fractions, of shape (cells, 2).

    A row is linear from the needs inside `limits_w` to the worst powers inside `charges_w`.
    """
    cells, buses = rows.cells, slice(len(rows.cells.trees.branches))
    needed_w = np.minimum(need_w - cells.reach.load_w.astype(np.int32), limits_w)
    expected, worst = rows.compute_step_usage(needed_w, need_w), rows.compute_usage(charges_w)
    own_pu = (expected.rows - expected.shared_pu)[buses]
    expected_pu = np.maximum(own_pu, _RELIEF_FRACTION * own_pu) + worst.shared_pu[buses]
    room_pu = cells.state.cells.voltage_room_pu - cells.state.doubt_pu
    slack_pu, span_pu = (room_pu - expected_pu).clip(0), worst.rows[VOLTAGE, buses] - expected_pu
    fractions = np.divide(slack_pu, span_pu, out=np.sign(slack_pu), where=span_pu > slack_pu)
    return np.asarray(np.minimum.reduceat(fractions.min(axis=1), cells.trees.bus_start[:-1]))
