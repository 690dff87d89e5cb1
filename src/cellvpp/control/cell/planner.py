"""The optimisation of a shard's cells: capacity curves and the limits that they aim for.

Nothing here is needed for safety. The ledger scales whatever it is given until it fits.
"""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.arrays import Float32Array, Int32Array
from cellvpp.control.cell.demand import add_demand, adopt_material_changes, create_demand
from cellvpp.control.cell.field import Field
from cellvpp.control.scheduler import Task
from cellvpp.envelopes.models import CURVE_SIZE, CellModel

_HOMES_PER_SLICE: Final = 3200


class EnvelopePlanner:
    """Recomputes only the cells whose demand or grant has changed."""

    def __init__(self, model: CellModel, field: Field, inherited_w: Int32Array) -> None:
        cell_count = len(field.home_counts)
        self._model = model
        self._field = field
        self._curves = np.zeros((cell_count, CURVE_SIZE), np.float32)
        self._has_new_demand = np.ones(cell_count, np.bool_)
        self._planned_grants = np.zeros_like(model.default_grants)
        self._planned_in_pass = np.zeros(cell_count, np.int64)
        self._pass_count = 0
        self.demand = create_demand(len(field.status))
        self.desired_w = inherited_w.copy()

    def get_curves(self) -> Float32Array | None:
        """Return a copy of the curves, once every cell has one."""
        return self._curves.copy() if self._planned_in_pass.all() else None

    def update_demand(self) -> None:
        field = self._field
        demand = create_demand(len(field.status))
        add_demand(field.table, field.powers, field.status, demand)
        adopt_material_changes(field.table.home_start, demand, self.demand, self._has_new_demand)

    def optimise(self, grants: Int32Array, is_overdue: Callable[[], bool]) -> Task:
        """Plan the cells that need it, longest waiting first, until `is_overdue`."""
        self._pass_count += 1
        is_outdated = self._has_new_demand | (grants != self._planned_grants).any(axis=0)
        outdated = np.flatnonzero(is_outdated).astype(np.int32)
        outdated = outdated[np.argsort(self._planned_in_pass[outdated], kind="stable")]
        slice_index = np.cumsum(self._field.home_counts[outdated]) // _HOMES_PER_SLICE
        for cells in np.split(outdated, np.flatnonzero(np.diff(slice_index)) + 1):
            if not len(cells) or is_overdue():
                return
            self.plan_cells(cells, grants)
            yield

    def plan_cells(self, cells: Int32Array, grants: Int32Array) -> None:
        self._model.compute_curves(self.demand, cells[self._has_new_demand[cells]], self._curves)
        self._model.allocate(self.demand, grants, cells, self.desired_w)
        self._has_new_demand[cells] = False
        self._planned_grants[:, cells] = grants[:, cells]
        self._planned_in_pass[cells] = self._pass_count
