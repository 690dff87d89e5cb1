"""Chooses how much reactive power each cell absorbs, by trial allocations of its export."""

from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, Float64Array, Int32Array
from cellvpp.control.cell.absorption import MAX_VAR_PER_KW
from cellvpp.control.cell.measured_state import MeasuredState
from cellvpp.control.host.scheduler import Task
from cellvpp.envelopes.measured.cells import MeasuredCells
from cellvpp.envelopes.measured.inverters import InverterState
from cellvpp.envelopes.models import CellModel, Demand
from cellvpp.leases.image import NO_CEILING

_RATIOS: Final = np.arange(0, MAX_VAR_PER_KW + 1, 200)  # var per kW
_REVIEW_PERIOD_S: Final = 60.0
_MEMORY: Final = 0.7  # of a score, per review, so that a passing cloud changes nothing
_LOSS_FRACTION: Final = 0.05  # of the export, lost in the network per squared var per watt
_MIN_SWITCHING_GAIN: Final = 0.04  # a cell exports less while its model covers two ratios
_BINDING_BUDGET_FRACTION: Final = 0.98


class CellPlans(NamedTuple):
    model: CellModel
    demand: Demand
    grants: Int32Array
    desired_w: Int32Array


class AbsorptionChooser:
    """Sets `AbsorptionLedger.target`. A cell that has no need to absorb costs no trial."""

    def __init__(self, cells: MeasuredCells, measured: MeasuredState) -> None:
        self._cells, self._measured, ledger = cells, measured, measured.absorption
        self._home_start = cells.model.arrays.network.connection_start
        self._scores_w = np.zeros((len(ledger.target), len(_RATIOS)))
        self._scores_w[:, -2] = 1  # decides for a cell that has no export yet
        self._reviewed_budget_w = np.zeros(len(ledger.target), np.int32)
        self._due_s = np.full(len(ledger.target), -np.inf)

    def review_cells(
        self,
        plan: CellPlans,
        now_s: float,
        is_overdue: Callable[[], bool],
    ) -> Task:
        ledger, is_unmet = (
            self._measured.absorption,
            plan.demand.need_w[EXPORT] > plan.desired_w[EXPORT],
        )
        is_curtailed = np.logical_or.reduceat(is_unmet, self._home_start[:-1])
        has_grant = (plan.grants > plan.model.default_grants).any(axis=0)
        ledger.target *= self._cells.has_credit
        is_candidate = (
            (is_curtailed | (ledger.target > 0)) & ledger.is_capable & self._cells.has_credit
        )
        ledger.is_chosen |= has_grant & ~is_candidate
        (due,) = (is_candidate & has_grant & (self._due_s <= now_s)).nonzero()
        if not len(due):
            return
        trial = CellPlans(
            plan.model,
            Demand(plan.demand.need_w, plan.demand.need_w.copy()),
            plan.grants.copy(),
            plan.desired_w.copy(),
        )
        # Unless a budget binds and has stopped growing, the feeder would follow a larger curve.
        planned_w = np.add.reduceat(plan.desired_w[EXPORT], self._home_start[:-1])
        used_w = np.minimum(planned_w, self._reviewed_budget_w)
        trial.grants[EXPORT, used_w < _BINDING_BUDGET_FRACTION * plan.grants[EXPORT]] = NO_CEILING
        inverters = self._measured.estimate_inverters()
        for cell in due[self._due_s[due].argsort(kind="stable")].tolist():
            if is_overdue():
                return
            self._scores_w[cell] *= _MEMORY
            self._scores_w[cell] += self._score_ratios(cell, trial, inverters)
            is_present = (
                (ledger.target[cell] == _RATIOS) & (ledger.target[cell] > 0) & is_curtailed[cell]
            )
            scores_w = self._scores_w[cell] * (1 + _MIN_SWITCHING_GAIN * is_present)
            ledger.target[cell] = _RATIOS[scores_w.argmax()]
            self._reviewed_budget_w[cell] = plan.grants[EXPORT, cell]
            ledger.is_chosen[cell], self._due_s[cell] = True, now_s + _REVIEW_PERIOD_S
            yield

    def _score_ratios(self, cell: int, trial: CellPlans, inverters: InverterState) -> Float64Array:
        """Return the export at each ratio, less its added losses. This writes to `trial`."""
        homes, totals_w = slice(*self._home_start[cell : cell + 2]), []
        inverters = InverterState(*(power_w[homes] for power_w in inverters))
        for ratio in _RATIOS.tolist():
            cap_w = inverters.compute_export_cap_w(ratio)
            trial.demand.request_w[EXPORT, homes] = trial.demand.need_w[EXPORT, homes].clip(
                0, cap_w
            )
            with self._cells.assume_absorption(cell, ratio):
                cells = np.array([cell], np.int32)
                trial.model.allocate(trial.demand, trial.grants, cells, trial.desired_w)
            totals_w.append(trial.desired_w[EXPORT, homes].sum())
        return np.asarray(totals_w * (1 - _LOSS_FRACTION * (_RATIOS / 1000) ** 2))
