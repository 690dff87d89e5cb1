"""What a cell may offer while its devices keep a voltage inside the band.

Invariant: if each device of the cell moves by its fraction of its range or less, and all other
cells do their worst, each of the cell's voltages stays inside the band.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.plans.joint_rows import JointRows
from cellvpp.envelopes.plans.joint_sweeps import STEP
from cellvpp.envelopes.safety.rows import CellRows
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array

_RELIEF_FRACTION: Final = np.float32(0.75)  # that counts, for a cloud and for wrong impedances


def compute_relief_fractions(
    cells: CellRows,
    need_w: Int32Array,
    limits_w: Int32Array,
    charges_w: Int32Array,
    is_outside: BoolArray,
) -> Float32Array:
    """Return the fractions, of shape (cells, 2). They are 1 except where `is_outside`.

    A row is linear from the needs inside `limits_w` to the worst powers inside `charges_w`.
    """
    shard, fractions = JointRows.from_cells(cells, need_w), np.ones(is_outside.shape, np.float32)
    is_selected = np.logical_or.reduceat(is_outside.any(axis=1), shard.trees.cell_start[:-1])
    rows, selection = shard.select_trees(np.flatnonzero(is_selected))
    limits_w, charges_w = map(selection.homes.gather, (limits_w, charges_w))
    needed_w = np.minimum(rows.need_w - rows.reach.load_w.astype(np.int32), limits_w)
    expected, worst = rows.compute_usage(needed_w), rows.compute_usage(charges_w)
    buses = slice(len(rows.trees.cells.branches))
    own_pu = expected.compute_own_pu(STEP)[buses]
    expected_pu = np.maximum(own_pu, _RELIEF_FRACTION * own_pu) + worst.shared_pu[VOLTAGE, buses]
    room_pu = selection.lv_buses.gather(cells.state.cells.voltage_room_pu - cells.state.doubt_pu)
    slack_pu, span_pu = (room_pu - expected_pu).clip(0), worst.rows[VOLTAGE, buses] - expected_pu
    by_row = np.divide(slack_pu, span_pu, out=np.sign(slack_pu), where=span_pu > slack_pu)
    by_cell = np.minimum.reduceat(by_row, rows.trees.cells.bus_start[:-1]).min(axis=1)
    selection.cells.scatter(fractions, by_cell)
    return np.where(is_outside, fractions, np.float32(1))
