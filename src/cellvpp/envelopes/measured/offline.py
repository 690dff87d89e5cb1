"""The limits that a cluster converges to for a stated load, without running one."""

import numpy as np

from cellvpp.arrays import Int32Array
from cellvpp.envelopes.hierarchy import CellModel, FeederModel, allocate_hierarchy
from cellvpp.envelopes.measured.cells import MeasuredCells
from cellvpp.envelopes.measured.feeders import MeasuredFeeders
from cellvpp.envelopes.measured.readings import Readings
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import Demand


class MeasuredHierarchy:
    """Both tiers, for direct homes."""

    def __init__(self, planned_models: tuple[FeederModel, CellModel], planning: Planning) -> None:
        (feeders, cells), change = planned_models, planning.direct_change
        home_counts = np.diff(cells.arrays.network.connection_start)
        self.cells = MeasuredCells(planned_models, planning, change, allows_credit=True)
        self.feeders = MeasuredFeeders(feeders, home_counts, planning, change)
        self._grants = feeders.default_grants

    def allocate_limits(self, readings: Readings, demand: Demand) -> tuple[Int32Array, Int32Array]:
        """Return the limits and the grants."""
        self.cells.update_conditions(readings)
        self.feeders.update_conditions(self.cells.conditions, self._grants)
        limits_w, self._grants = allocate_hierarchy(self.feeders.model, self.cells.model, demand)
        return limits_w, self._grants
