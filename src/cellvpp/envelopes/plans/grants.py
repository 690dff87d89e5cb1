"""The grants that a feeder aims for: what its cells have planned, and some spare."""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.box import reduce_to_fit
from cellvpp.envelopes.safety.grants import CellDemand, Grant
from cellvpp.envelopes.safety.rows import FeederRows
from cellvpp.envelopes.safety.sweeps import FLOW

_SPARE_BUDGET_RATIO: Final = 1.01  # reach rises with the load until the next grant
_SPARE_ALLOWANCE_RATIO: Final = 1.01  # lets budgets follow that within one round
SPARE_RATIO: Final = _SPARE_BUDGET_RATIO * _SPARE_ALLOWANCE_RATIO


def create_grant(rows: FeederRows, demand: CellDemand) -> Grant:
    """Return the requested budgets, with their totals and the allowances that they need."""
    floor = rows.floor
    planned_w = np.ceil(_SPARE_BUDGET_RATIO * (floor.budget_w + demand.growth_w)).astype(np.int32)
    room = rows.compute_room(demand.tolerance_pu / _SPARE_ALLOWANCE_RATIO)
    room[FLOW] = room[FLOW] / _SPARE_BUDGET_RATIO - rows.state.flow_change_w
    request_w = planned_w + demand.spare_w.astype(np.int32)
    budget_w = reduce_to_fit(rows.trees, room, rows.reach, [planned_w], request_w).astype("f4")
    growth_w = (budget_w - floor.budget_w).reshape(*floor.total_w.shape, -1).sum(axis=2)
    allowance_pu = _SPARE_ALLOWANCE_RATIO * rows.compute_allowance_pu(budget_w)
    return Grant(floor.total_w + growth_w.astype(np.int32), budget_w, allowance_pu)
