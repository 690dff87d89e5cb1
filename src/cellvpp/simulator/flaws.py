"""Three naive designs, each a small change to a production head. `docs/failures.md` shows them.

None of them injects a failure. They do real work, and fail only through the physics and the load.
"""

from collections import deque
from collections.abc import Callable, Mapping
from typing import Final

import numpy as np

from cellvpp.control.cell.head import CellHead
from cellvpp.control.cell.state import CellState
from cellvpp.control.feeder.head import FeederHead
from cellvpp.control.feeder.state import FeederState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.node import PRODUCTION_ROLES, Roles
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.plans.planner import CellPlanner
from cellvpp.envelopes.plans.requests import Requests
from cellvpp.envelopes.safety.grants import CellDemand, Grant
from cellvpp.envelopes.safety.network import UNLIMITED
from cellvpp.envelopes.safety.rows import CellRows, FeederRows
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.leases.ledger import Ledger
from cellvpp.numerics.arrays import Float32Array, Int32Array
from cellvpp.protocol.gateway_frames import ChangeNotice, FieldFrame
from cellvpp.protocol.messages import RoleMessage


class _WorkQueue:
    """Runs tasks in the order of their arrival, with no bound and no priority."""

    def __init__(self, context: HeadContext) -> None:
        self._context = context
        self._tasks: deque[Task] = deque()

    def add_task(self, task: Task) -> None:
        self._tasks.append(task)
        if len(self._tasks) == 1:
            self._context.start_task(self._run_tasks())

    def add_message(self, handle: Callable[[RoleMessage], None], message: RoleMessage) -> None:
        if self._tasks:
            self.add_task(map(handle, [message]))
        else:
            handle(message)

    def _run_tasks(self) -> Task:
        while self._tasks:
            yield from self._tasks[0]
            self._tasks.popleft()


class EagerCellHead(CellHead):
    """Recomputes a cell and reports to its feeder once for every home that changes."""

    def __init__(self, context: HeadContext, state: CellState, model: ShardModel) -> None:
        super().__init__(context, state, model)
        self._queue = _WorkQueue(context)

    def handle_message(self, message: RoleMessage) -> None:
        self._queue.add_message(super().handle_message, message)

    def handle_frame(self, gateway_id: int, frame: FieldFrame) -> None:
        super().handle_frame(gateway_id, frame)
        if isinstance(frame, ChangeNotice):
            self._queue.add_task(self._recompute_cells(frame))

    def _recompute_cells(self, notice: ChangeNotice) -> Task:
        envelopes, gateway = self.envelopes, self.telemetry.gateways[notice.gateway]
        cells = np.arange(len(self.model.shard.cells), dtype=np.int32)[gateway.cells]
        for cell in np.repeat(cells, notice.changed_home_count)[:, None]:
            envelopes.planner.cells.discard_plans(cell)
            if sample := envelopes.sample:
                yield from envelopes.planner.plan_cells(sample.rows, sample.requests)
            envelopes.resend_summary()
            yield


class ForgetfulCellHead(CellHead):
    """Takes over as if no home held an envelope of an earlier head."""

    def __init__(self, context: HeadContext, state: CellState, model: ShardModel) -> None:
        super().__init__(context, state, model)
        _release_inherited_leases(self.envelopes.issuer.ledger)


class ForgetfulFeederHead(FeederHead):
    """Takes over as if no cell held a grant of an earlier head."""

    def __init__(self, context: HeadContext, state: FeederState, model: ShardModel) -> None:
        super().__init__(context, state, model)
        _release_inherited_leases(self.grants.ledger)


def _release_inherited_leases(ledger: Ledger) -> None:
    ledger.compute_charges(now_s=np.inf)  # expires every lease


class _NominalNeighbourRows(FeederRows):
    """Gives each cell the allowance of its own budget, with every other cell at its defaults."""

    def compute_room(self, allowance_pu: Float32Array | float) -> Float32Array:
        room = super().compute_room(allowance_pu)
        room[VOLTAGE] = UNLIMITED
        return room

    def compute_allowance_pu(self, budget_w: Float32Array) -> Float32Array:
        cell_start = self.tiers.grid.mv.connection_start
        positions = np.arange(cell_start[-1]) - cell_start[:-1].repeat(np.diff(cell_start))
        allowance_pu = np.zeros_like(self.floor.allowance_pu)
        for is_own in np.equal.outer(np.unique(positions), positions):
            own_w = np.where(is_own.repeat(self.trees.phase_count), budget_w, self.floor.budget_w)
            allowance_pu[is_own] = super().compute_allowance_pu(own_w)[is_own]
        return allowance_pu


class _NominalNeighbourCellRows(CellRows):
    def narrow_grant(
        self,
        grant: Grant,
        held_w: tuple[Int32Array, Int32Array],
        limits_w: Int32Array,
        tolerance_pu: Float32Array,
    ) -> Grant:
        return grant._replace(allowance_pu=grant.allowance_pu.clip(0))

    def compute_coupling(self) -> Float32Array:
        return 0 * super().compute_coupling()

    def compute_terminal_effect_pu(self, limits_w: Int32Array) -> Float32Array:
        return 0 * super().compute_terminal_effect_pu(limits_w)


class _NominalNeighbourPlanner(CellPlanner):
    """Requests no spare budget, whose allowance would cover the neighbours by accident."""

    def describe_demand(self, rows: CellRows, requests: Requests) -> CellDemand:
        demand = super().describe_demand(rows, requests)
        return demand._replace(spare_w=0 * demand.spare_w)


class NominalNeighbourCellHead(CellHead):
    """Takes each cell's allowance as granted, whatever the other cells have leased."""

    def __init__(self, context: HeadContext, state: CellState, model: ShardModel) -> None:
        super().__init__(context, state, model)
        self.envelopes.row_type, planner = _NominalNeighbourCellRows, self.envelopes.planner
        planner.cells = _NominalNeighbourPlanner(model.tiers, planner.desired_w)


class NominalNeighbourFeederHead(FeederHead):
    """Lets each cell assume that its neighbours stay at their nominal output."""

    def __init__(self, context: HeadContext, state: FeederState, model: ShardModel) -> None:
        super().__init__(context, state, model)
        self.grants.row_type = _NominalNeighbourRows


FLAWS: Final[Mapping[str, Roles]] = {
    "unbounded-fan-in": PRODUCTION_ROLES._replace(cell=EagerCellHead),
    "forget-leases": PRODUCTION_ROLES._replace(feeder=ForgetfulFeederHead, cell=ForgetfulCellHead),
    "nominal-neighbours": PRODUCTION_ROLES._replace(
        feeder=NominalNeighbourFeederHead, cell=NominalNeighbourCellHead
    ),
}
