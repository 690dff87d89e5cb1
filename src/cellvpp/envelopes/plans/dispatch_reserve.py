"""Keeps the reserve for a load step while a dispatch stops all power in one direction.

The step row counts expected export as relief for import, and the reverse. A dispatch removes that
relief: it curtails solar power while it charges batteries.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.plans.joint_rows import JointRows, Usage
from cellvpp.envelopes.safety.box import reduce_to_fit
from cellvpp.envelopes.safety.network import UNLIMITED
from cellvpp.envelopes.safety.rows import NO_POWER_W
from cellvpp.envelopes.safety.sweeps import VOLTAGE, compute_usage
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array, Int32Array

# Lower limits on one phase give another phase less relief, so a reduction can require another.
_MAX_PASS_COUNT: Final = 6
_CONVERGED_W: Final = 10
_TOLERANCE_PU: Final = 1e-4  # the solver leaves about this much in a row without room


def _compute_dispatched_usage(rows: JointRows, need_w: Int32Array, limits_w: Int32Array) -> Usage:
    """Return the usage of each side's step rows, with no power in the other direction."""
    upper, lower = (
        rows.compute_step_usage(_select_direction(limits_w, side), need_w)
        for side in (EXPORT, IMPORT)
    )
    return Usage(*np.where(np.arange(2) == EXPORT, upper, lower))


def reduce_for_dispatch(
    rows: JointRows, need_w: Int32Array, floors_w: Int32Array, limits_w: Int32Array
) -> tuple[Int32Array, Float32Array]:
    """Move `limits_w` toward `floors_w`, until each direction by itself leaves a load step room.

    In a row that has no such room, the cell's power above `floors_w` keeps only its least room.
    Also return what then remains of each voltage row.
    """
    trees, reach = rows.cells.trees, rows.cells.reach
    room_pu, steps = rows.room[VOLTAGE], rows.load_steps
    floor = _compute_dispatched_usage(rows, need_w, floors_w)
    for _ in range(_MAX_PASS_COUNT):
        usage_pu, shared_pu = _compute_dispatched_usage(rows, need_w, limits_w)
        base_pu = floor.rows - floor.shared_pu + shared_pu
        least_pu = base_pu + steps.compute_least_room_pu(room_pu - base_pu) + _TOLERANCE_PU
        slack_pu = np.maximum(room_pu - steps.largest_pu, least_pu) - usage_pu
        previous_w, limits_w = limits_w, limits_w.copy()
        for side in EXPORT, IMPORT:
            if (cell_slack_pu := slack_pu[: len(trees.branches), :, side]).min() < 0:
                directed_w = _select_direction(limits_w, side)
                usage = compute_usage(trees, directed_w, reach=reach)
                room = np.full_like(usage, UNLIMITED)
                room[VOLTAGE, ..., side] = usage[VOLTAGE, ..., side] + cell_slack_pu
                limits_w[side] = reduce_to_fit(trees, room, reach, [floors_w], directed_w)[side]
        if (previous_w - limits_w).max() < _CONVERGED_W:
            break
    return limits_w, slack_pu


def _select_direction(limits_w: Int32Array, direction: int) -> Int32Array:
    return np.where(np.arange(2)[:, None] == direction, limits_w, NO_POWER_W)
