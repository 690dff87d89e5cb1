"""For each LV voltage row, the room below which its plan leaves an appliance no reserve.

A load that ends lowers the room of an upper row, and with it the power that its home's limit
admits. So a plan holds while each row's room has fallen by no more than its cell's usage has.
"""

import numpy as np

from cellvpp.envelopes.plans.dispatch_reserve import DispatchReserve, compute_needed_w
from cellvpp.envelopes.plans.joint_rows import JointRows
from cellvpp.envelopes.plans.joint_sweeps import DISPATCHED, STEP
from cellvpp.envelopes.plans.row_room import DEADBAND_PU
from cellvpp.envelopes.safety.joint_trees import Selection
from cellvpp.envelopes.safety.sweeps import find_trees
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import Float32Array, Int32Array


class LeastRooms:
    """`room_pu` is always the voltage room of the shard's state, of shape (LV buses, P, 2)."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self._least_pu = np.full(shape, -np.inf, np.float32)
        self._own_pu = np.zeros((2, *shape), np.float32)  # as in `DispatchReserve`

    def record_plan(
        self, selection: Selection, reserve: DispatchReserve, room_pu: Float32Array
    ) -> None:
        least_pu = selection.lv_buses.gather(room_pu)
        least_pu -= reserve.spare_pu[: len(least_pu)] + DEADBAND_PU
        selection.lv_buses.scatter(self._least_pu, least_pu)
        for own_pu, planned_pu in zip(self._own_pu, reserve.own_pu, strict=True):
            selection.lv_buses.scatter(own_pu, planned_pu)

    def find_fallen_cells(self, trees: Trees, room_pu: Float32Array) -> Int32Array:
        """Return the cells with a row below its least room, at the usage that was planned."""
        return find_trees(trees, room_pu < self._least_pu)

    def select_lost_cells(
        self,
        rows: JointRows,
        room_pu: Float32Array,
        plan_w: tuple[Int32Array, Int32Array],
        cells: Int32Array,
    ) -> Int32Array:
        """Return those of `cells` whose usage has not fallen as far as their room.

        That is the usage in a dispatch, or the expected one if it has fallen less. `plan_w` has the
        floors and the limits.
        """
        (floors_w, limits_w), bus_start = plan_w, rows.trees.cells.bus_start
        expected_w = np.minimum(compute_needed_w(rows, floors_w), limits_w)
        counts = bus_start[cells + 1] - bus_start[cells]
        buses = (bus_start[cells + 1] - counts.cumsum()).repeat(counts) + np.arange(counts.sum())
        dispatched_pu, expected_pu = self._own_pu[:, buses]
        dispatched_pu -= rows.compute_own_pu(limits_w, cells, DISPATCHED)
        expected_pu -= rows.compute_own_pu(expected_w, cells, STEP)
        fall_pu = np.minimum(dispatched_pu, expected_pu)
        is_lost = (room_pu[buses] + fall_pu.clip(0) < self._least_pu[buses]).any(axis=(1, 2))
        return np.asarray(cells[np.logical_or.reduceat(is_lost, counts.cumsum() - counts)])
