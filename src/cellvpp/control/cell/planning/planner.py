"""The requests of a shard's homes, and the limits that its cells aim for.

Nothing here is needed for safety. A round lowers whatever it is given until it fits.
"""

import math
from typing import Final

import numpy as np

from cellvpp.control.cell.leasing.issuer import EnvelopeIssuer
from cellvpp.control.cell.planning.fairness import CurtailmentMemory
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.plans.planner import CellPlanner
from cellvpp.envelopes.plans.requests import Priorities, Requests
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.rows import NO_POWER_W, CellRows
from cellvpp.leases.selection import select_limits
from cellvpp.market.charger_rotation import ROTATION_PERIOD_S
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array

# Chargers that cannot all have their least current take turns. A charger's weight is the number of
# periods for which it has been paused, plus one, up to this.
_MAX_ROTATION_WEIGHT: Final = 32


class EnvelopePlanner:
    """Keeps the weights that make plans fair over time."""

    def __init__(
        self,
        context: HeadContext,
        state: CellState,
        model: ShardModel,
        telemetry: TelemetryStore,
        issuer: EnvelopeIssuer,
    ) -> None:
        self._context, self._issuer = context, issuer
        self._least_w = model.register.minimum_charging_w
        is_polled = model.register.is_polled[model.register.installed_w.any(axis=0)]
        direct_share = 1 - float(is_polled.sum()) / max(len(is_polled), 1)
        phase_count = context.topology.index.phase_count
        self._priorities = Priorities.from_shard(phase_count, direct_share)
        self._curtailment = CurtailmentMemory(
            telemetry, model.register.solar_w, state.curtailment, context.now_s, phase_count
        )
        self._rotation_s = context.now_s + ROTATION_PERIOD_S
        self._paused_s = np.zeros(len(self._least_w), np.float32)  # in this period
        self.cells = CellPlanner(model.tiers, issuer.ledger.limits)
        is_leased = issuer.ledger.compute_charges(context.now_s) > issuer.ledger.default_charges
        self.cells.assume_earlier_tolerances(telemetry.count_homes(np.logical_or(*is_leased)) > 0)
        self.planned_s = -math.inf
        self.need_shift_w: Int32Array | None = None  # see `ReboundEstimator.list_need_shifts_w`

    @property
    def desired_w(self) -> Int32Array:
        return self.cells.limits_w

    def create_requests(
        self, demand: Demand, charges_w: Int32Array, is_outlier: BoolArray
    ) -> Requests:
        """A home that no round reaches keeps its charges. One with a lone reading does not grow.

        Covering a home's own load comes first, like a default, even if its default is negative.
        Room is shared as without a dispatch, or neighbours would gain what a discharge frees.
        """
        is_reachable = self._issuer.find_reachable_homes()
        need_w, request_w = (power_w * (is_reachable & ~is_outlier) for power_w in demand)
        # The home's own solar and battery can supply part of a charger's least current.
        minimum_w = np.zeros_like(need_w)
        minimum_w[IMPORT] = (self._least_w - request_w[EXPORT]) * (need_w[IMPORT] >= self._least_w)
        claimed_w = need_w
        if self.need_shift_w is not None:
            claimed_w = need_w.copy()
            claimed_w[EXPORT] = (need_w[EXPORT] + self.need_shift_w).clip(0, request_w[EXPORT])
        return Requests(
            select_limits(is_reachable, NO_POWER_W, charges_w),
            select_limits(is_reachable, np.maximum(self._issuer.target_defaults_w, 0), charges_w),
            need_w,
            request_w,
            minimum_w,
            self._curtailment.weights,
            self._priorities,
            claimed_w,
        )

    def plan_cells(self, rows: CellRows, requests: Requests) -> Task:
        context = self._context
        is_paused = self.desired_w[IMPORT] < requests.minimum_w[IMPORT]
        self._paused_s[is_paused] += min(context.now_s - self.planned_s, context.timing.renewal_s)
        if context.now_s >= self._rotation_s:
            self._rotation_s = context.now_s + ROTATION_PERIOD_S
            self._rotate_chargers(rows, requests.weights[IMPORT])
        if self.planned_s == -math.inf:
            grant = self._issuer.grants.get_planned_grant(context.now_s)
            rows.calibrate_gains(grant.allowance_pu, self.desired_w)
        self.planned_s = context.now_s
        self.cells.is_generation_withheld = self._issuer.target_defaults_w[EXPORT] < 0
        yield from self.cells.plan_cells(rows, requests, self._issuer.ledger.limits)
        claimed_w = requests.need_w if requests.claimed_w is None else requests.claimed_w
        if entry := self._curtailment.record_plan(claimed_w, self.desired_w, context.now_s):
            context.commit(entry, lambda: None)
            self.cells.discard_plans(rows.trees.list_trees())

    def _rotate_chargers(self, rows: CellRows, weights: Float32Array) -> None:
        paused_shares = (self._paused_s / ROTATION_PERIOD_S).clip(max=1)
        np.minimum(1 + weights * paused_shares, _MAX_ROTATION_WEIGHT, out=weights)
        homes, self._paused_s[:] = np.flatnonzero(paused_shares), 0
        cells = rows.trees.connection_start.searchsorted(homes, side="right") - 1
        self.cells.discard_plans(cells.astype(np.int32))
