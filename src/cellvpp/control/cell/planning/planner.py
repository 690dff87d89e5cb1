"""The optimisation of a shard's cells: capacity curves and the limits that they aim for.

Nothing here is needed for safety. The ledger scales whatever it is given until it fits.
"""

from collections.abc import Callable
from copy import copy
from itertools import pairwise
from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float32Array, Int32Array
from cellvpp.control.cell.charger_turns import ChargerTurns
from cellvpp.control.cell.measured_state import MeasuredState
from cellvpp.control.cell.planning.absorption_choice import AbsorptionChooser, CellPlans
from cellvpp.control.cell.planning.condition_tracker import ConditionTracker
from cellvpp.control.cell.planning.demand import (
    add_demand,
    adopt_material_changes,
    create_demand,
    subtract_load,
)
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.scheduler import Task
from cellvpp.envelopes.models import CURVE_SIZE
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.leases.horizons import Horizon

# Grants that move this fraction of a shard's budgets get a round at once, not in the next period.
URGENT_BUDGET_CHANGE: Final = 0.003
# So does this change of one cell's import budget, which a new EV causes in a shard of any size.
URGENT_IMPORT_CHANGE_W: Final = 5000

# By phase count. A home of a real three-phase feeder takes up to 0.4 ms.
_HOMES_PER_SLICE: Final = {1: 3200, 3: 100}


class EnvelopePlanner:
    """Recomputes only the cells whose demand, grant or conditions have changed materially."""

    def __init__(
        self, measured: MeasuredState, telemetry: TelemetryStore, inherited_w: Int32Array
    ) -> None:
        cell_count = len(telemetry.home_counts)
        self._measured = measured
        self._model = model = measured.get_model(Horizon.FAST)
        self._tracker = ConditionTracker(measured.fast) if measured.fast else None
        fast = measured.fast
        self._chooser = (
            AbsorptionChooser(fast, measured) if fast and fast.allows_absorption.any() else None
        )
        self._telemetry = telemetry
        self._curves = np.zeros((cell_count, CURVE_SIZE), np.float32)
        self._has_new_demand = np.ones(cell_count, np.bool_)
        self._planned_grants = np.zeros_like(model.default_grants)
        self._planned_in_pass = np.zeros(cell_count, np.int64)
        self._pass_count = 0
        self._throttled_pass = 0  # no extra pass follows this one or an earlier one
        self._turns = ChargerTurns(telemetry.table.home_start)
        self.solar_margin = 0.0  # the fraction of available solar that requests add
        self.demand = create_demand(len(telemetry.status))
        self.desired_w = inherited_w.copy()

    def set_weights(self, weights: Float32Array) -> None:
        """Weight each home's claims, of shape (2, homes). Later changes count in later plans."""
        self._model = copy(self._model)
        self._model.arrays = self._model.arrays._replace(weights=weights)

    def get_curves(self) -> Float32Array | None:
        """Return a copy of the curves, once every cell has one."""
        return self._curves.copy() if self._planned_in_pass.all() else None

    def try_schedule_refresh(self, grants: Int32Array) -> bool:
        """Return whether `grants` need a pass before the next telemetry.

        There is never one after an extra pass or an overdue one, so the load at most doubles.
        """
        if self._pass_count <= self._throttled_pass:
            return False
        change_w = np.abs(grants[:BAND] - self._planned_grants[:BAND])
        if (
            change_w.sum() <= URGENT_BUDGET_CHANGE * grants[:BAND].sum()
            and change_w[IMPORT].max() < URGENT_IMPORT_CHANGE_W
        ):
            return False
        self._throttled_pass = self._pass_count + 1
        return True

    def update_demand(self) -> None:
        telemetry = self._telemetry
        demand = create_demand(len(telemetry.status))
        add_demand(telemetry.table, telemetry.powers, telemetry.status, demand, self.solar_margin)
        if (fast := self._measured.fast) and fast.allows_credit:
            subtract_load(
                telemetry.table.home_start,
                telemetry.load_w,
                self.demand.need_w - self.desired_w,
                demand,
            )
        if (ratios := self._measured.absorption.list_sent_ratios(slice(None))) is not None:
            cap_w = self._measured.estimate_inverters().compute_export_cap_w(ratios)
            np.minimum(demand.request_w[EXPORT], cap_w, out=demand.request_w[EXPORT])
        adopt_material_changes(
            telemetry.table.home_start, demand, self.demand, self._has_new_demand
        )
        if received_s := [request.received_s for _, request in telemetry.list_requests()]:
            cells = self._turns.advance_period(self.desired_w, self.demand, max(received_s))
            self._has_new_demand[cells] = True

    def optimise(self, grants: Int32Array, is_overdue: Callable[[], bool]) -> Task:
        """Plan the cells that need it, longest waiting first, until `is_overdue`."""
        self._pass_count += 1
        grants = self._measured.anchor_grants(Horizon.FAST, grants)
        is_outdated = (grants != self._planned_grants).any(axis=0)
        if self._tracker:
            self._has_new_demand |= self._tracker.find_outdated_curves()
            is_outdated |= self._has_new_demand
            yield from self._tracker.mark_outdated_limits(self.desired_w, grants, is_outdated)
        is_outdated |= self._has_new_demand
        (outdated,) = is_outdated.nonzero()
        outdated = outdated[self._planned_in_pass[outdated].argsort(kind="stable")].astype(np.int32)
        slice_size = _HOMES_PER_SLICE[self._model.arrays.network.buses["loss_w"].shape[1]]
        slice_index = self._telemetry.home_counts[outdated].cumsum() // slice_size
        (last_cells,) = (slice_index[1:] != slice_index[:-1]).nonzero()
        for start, stop in pairwise([0, *(last_cells + 1).tolist(), len(outdated)]):
            if is_overdue():
                self._throttled_pass = max(self._throttled_pass, self._pass_count)
                return
            if start < stop:
                self.plan_cells(outdated[start:stop], grants)
                yield
        if self._chooser and (requests := self._telemetry.list_requests()):
            plans = CellPlans(self._model, self.demand, grants, self.desired_w)
            yield from self._chooser.review_cells(plans, requests[0][1].received_s, is_overdue)

    def plan_cells(self, cells: Int32Array, grants: Int32Array) -> None:
        tracker, traced = self._tracker, cells[self._has_new_demand[cells]]
        self._model.compute_curves(self.demand, traced, self._curves)
        usable = tracker.subtract_slack(grants) if tracker else grants
        self._turns.plan_cells(
            lambda selected: self._model.allocate(self.demand, usable, selected, self.desired_w),
            cells,
            self.demand,
            (self._model.default_limits_w, self.desired_w),
            self._model.arrays.weights,
        )
        if tracker:
            tracker.record_plans(cells, traced)
        self._has_new_demand[cells] = False
        self._planned_grants[:, cells] = grants[:, cells]
        self._planned_in_pass[cells] = self._pass_count
