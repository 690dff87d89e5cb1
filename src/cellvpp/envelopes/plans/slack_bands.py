"""For each box row, the band of slack inside which its tree keeps its plan."""

from typing import Final

import numpy as np

from cellvpp.envelopes.plans.joint_rows import Usage
from cellvpp.envelopes.plans.joint_sweeps import STEP
from cellvpp.envelopes.plans.row_room import DEADBAND_PU, Room, flatten_rows
from cellvpp.envelopes.safety.joint_trees import JointTrees, Selection
from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE
from cellvpp.numerics.arrays import BoolArray, Float32Array
from cellvpp.numerics.compiler import noalias_kernel

DEADBAND_FRACTION: Final = 0.02  # of a flow row, or of a tree's demand


class SlackBands:
    def __init__(self, shape: tuple[int, ...]) -> None:
        """`shape` is that of one kind of row."""
        self.is_full = np.zeros((3, *shape), np.bool_)  # the solver's rows that limit the plan
        self._edges = np.zeros((2, 2, *shape), np.float32)  # the lowest slack, and the highest

    def mark_moved_rows(
        self, box: Float32Array, margin_pu: Float32Array, usage: Usage
    ) -> BoolArray:
        slack = _compute_slack(box, margin_pu, usage)
        return np.asarray((slack < self._edges[0]) | (slack > self._edges[1]))

    def record_plan(
        self,
        selection: Selection,
        trees: JointTrees,
        rooms: tuple[Room, Float32Array],
        usage: Usage,
        is_paused: BoolArray,
    ) -> None:
        """`rooms` has the rows before the plan, and what the solver has left of its own.

        More slack in any row may let a home that `is_paused` resume.
        """
        (room, free), cells = rooms, trees.cells
        is_waiting = np.zeros(room.margin_pu.shape, np.bool_)
        has_paused = np.logical_or.reduceat(is_paused, cells.connection_start[:-1])
        is_waiting[np.flatnonzero(cells.expand_to_buses(has_paused))] = True
        is_full, edges = np.empty(free.shape, np.bool_), np.empty((2, *room.box.shape), np.float32)
        slack = _compute_slack(room.box, room.margin_pu, usage)
        _compute_edges(*flatten_rows(room.box, slack, free, is_waiting, is_full, edges))
        selection.rows.scatter(self.is_full, is_full)
        selection.rows.scatter(self._edges, edges)


def _compute_slack(box: Float32Array, margin_pu: Float32Array, usage: Usage) -> Float32Array:
    slack: Float32Array = box - usage.rows[:STEP]
    slack[VOLTAGE] -= margin_pu
    return slack


@noalias_kernel
def _compute_edges(
    box: Float32Array,
    slacks: Float32Array,
    free: Float32Array,
    is_waiting: BoolArray,
    is_full: BoolArray,
    edges: Float32Array,
) -> None:
    deadband_pu, fraction = np.float32(DEADBAND_PU), np.float32(DEADBAND_FRACTION)
    for row in range(len(is_waiting)):
        is_full[STEP, row] = free[STEP, row] < deadband_pu
    for kind in (VOLTAGE, FLOW):
        for row in range(len(is_waiting)):
            slack, spare, deadband = slacks[kind, row], free[kind, row], deadband_pu
            if kind == FLOW:
                deadband = box[FLOW, row] * fraction
            is_full[kind, row] = spare < deadband
            if kind == VOLTAGE:
                spare = min(spare, free[STEP, row])
            least = slack - deadband if slack < 0 else np.float32(0)
            edges[0, kind, row] = max(slack - spare - deadband, least)
            is_limiting = (np.float32(0) if is_waiting[row] else spare) < deadband
            edges[1, kind, row] = slack + deadband if is_limiting else np.float32(np.inf)
