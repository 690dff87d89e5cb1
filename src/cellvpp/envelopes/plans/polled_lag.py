"""What a round does while polled homes have yet to fetch their lower limits.

Invariant: this admits no growth. It only decides how much of what has been checked is withdrawn.

Each reported change of load moves the box rows, and a polled home follows at its next poll. So on
three phases the charges almost always exceed some row of a feeder, and few limits there may grow.
If each such row also withdrew export, limits would only fall. But most are exceeded only in corners
where polled homes on another phase stop, which no target causes. See journal/polled-lag.md.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.plans.joint_rows import JointRows
from cellvpp.envelopes.safety.box import mark_exceeded_rows
from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE, compute_effects, find_trees
from cellvpp.envelopes.safety.trees import OPPOSED
from cellvpp.numerics.arrays import EXPORT, BoolArray, Float32Array, Int32Array


class PolledLag(NamedTuple):
    """Masks have shape (2, homes). They mark all import, whose grants keep an appliance's room."""

    room: Float32Array  # of the cells' rows, which direct homes fit beside the polled charges
    is_urgent: BoolArray  # direct homes fit their grant beside those charges instead
    is_revoked: BoolArray  # a limit that a polled home has yet to fetch counts as growth again


def assess_lag(
    rows: JointRows, charges_w: Int32Array, polled_w: Float32Array, is_alarmed: BoolArray
) -> PolledLag:
    """`polled_w` is each polled home's present export. `is_alarmed` marks cells with no time left.

    The room includes what that export relieves other phases by, up to the emergency band.
    """
    trees, tiers = rows.cells.trees, rows.cells.tiers
    cell_start, bus_count = tiers.grid.mv.connection_start, len(trees.branches)
    relief_pu = compute_effects(trees, np.stack([polled_w, 0 * polled_w]))[OPPOSED, ..., ::-1]
    usage, room = rows.compute_usage(charges_w), rows.room.copy()
    room[VOLTAGE, :bus_count] += relief_pu.clip(0, tiers.planning.emergency_margins_pu)
    is_exceeded = mark_exceeded_rows(room, usage.rows)
    room[VOLTAGE] -= usage.shared_pu

    overloaded_cells = find_trees(trees, is_exceeded[FLOW, :bus_count])
    is_exceeded[FLOW, :bus_count] = False
    is_revoked = rows.find_trees(is_exceeded)
    is_exceeded[VOLTAGE, :bus_count] = False
    is_urgent = rows.find_trees(is_exceeded) | np.logical_or.reduceat(is_alarmed, cell_start[:-1])
    is_marked = np.stack([is_urgent, is_urgent | is_revoked]).repeat(np.diff(cell_start), axis=1)
    is_marked[1, overloaded_cells] = True
    masks = np.ones((2, *charges_w.shape), np.bool_)
    masks[:, EXPORT] = trees.expand_to_connections(is_marked)
    return PolledLag(room[:, :bus_count].clip(0), *masks)
