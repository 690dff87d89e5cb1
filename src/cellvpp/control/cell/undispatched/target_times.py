"""When a target that is not zero last addressed each cell. Every replica derives this from its log.

Invariant: a cell is in at most one element of a list.
"""

from cellvpp.control.model_change.state import remap_array
from cellvpp.numerics.arrays import BoolArray, Int32Array
from cellvpp.protocol.entries import AcceptedShares
from cellvpp.protocol.log_time import LogTime

TargetTimes = list[tuple[LogTime, BoolArray]]  # each with its cells; oldest first


def add_target(times: TargetTimes, shares: AcceptedShares) -> TargetTimes:
    if shares.terms.is_zero_target or shares.command is None:
        return times
    remaining = ((time, cells & ~shares.addressed) for time, cells in times)
    newest = shares.command.logged_at, shares.addressed
    return [(time, cells) for time, cells in (*remaining, newest) if cells.any()]


def remap_targets(times: TargetTimes, old_cells: Int32Array) -> TargetTimes:
    return [(time, remap_array(cells, old_cells)) for time, cells in times]
