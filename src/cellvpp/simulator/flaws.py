"""Three naive designs, each a small change to a production head. `docs/failures.md` shows them.

None of them injects a failure. They do real work, and fail only through the physics and the load.
"""

from collections import deque
from collections.abc import Callable, Iterator, Mapping
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.control.cell.head import CellHead
from cellvpp.control.cell.state import CellState
from cellvpp.control.feeder.head import FeederHead
from cellvpp.control.feeder.state import FeederState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.node import PRODUCTION_ROLES, Roles
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.models import FeederModel
from cellvpp.leases.ledger import Ledger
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
            grants = envelopes.issuer.grants.get_grants(self.context.now_s)
            envelopes.planner.plan_cells(cell, grants)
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


class _NominalNeighbourModel(FeederModel):
    """Sizes and checks each cell's grant with every other cell at its default grant."""

    def allocate(
        self,
        curves: Float32Array,
        rating_factor: Float32Array,
        feeders: Int32Array,
        grants: Int32Array,
    ) -> None:
        for has_cell, cells in self._iterate_cells(feeders):
            own_curves, own_grants = np.zeros_like(curves), self.default_grants.copy()
            own_curves[cells] = curves[cells]
            super().allocate(own_curves, rating_factor, feeders[has_cell], own_grants)
            grants[:, cells] = own_grants[:, cells]

    def evaluate_fit(
        self, grants: Int32Array, rating_factor: Float32Array, feeders: Int32Array
    ) -> BoolArray:
        fits = np.ones(len(feeders), np.bool_)
        for has_cell, cells in self._iterate_cells(feeders):
            own_grants = self.default_grants.copy()
            own_grants[:, cells] = grants[:, cells]
            fits[has_cell] &= super().evaluate_fit(own_grants, rating_factor, feeders[has_cell])
        return fits

    def _iterate_cells(self, feeders: Int32Array) -> Iterator[tuple[BoolArray, Int32Array]]:
        """For n = 0, 1, ..., yield which of `feeders` have an nth cell, and those cells."""
        cell_start = self.arrays.network.connection_start
        cell_counts = np.diff(cell_start)[feeders]
        for position in range(cell_counts.max(initial=0)):
            has_cell = position < cell_counts
            yield has_cell, cell_start[feeders[has_cell]] + position


class NominalNeighbourFeederHead(FeederHead):
    """Lets each cell assume that its neighbours stay at their nominal output."""

    def __init__(self, context: HeadContext, state: FeederState, model: ShardModel) -> None:
        feeders = _NominalNeighbourModel(
            model.feeders.arrays, context.settings.planning, model.feeders.outlets
        )
        super().__init__(context, state, model._replace(feeders=feeders))


FLAWS: Final[Mapping[str, Roles]] = {
    "unbounded-fan-in": PRODUCTION_ROLES._replace(cell=EagerCellHead),
    "forget-leases": PRODUCTION_ROLES._replace(feeder=ForgetfulFeederHead, cell=ForgetfulCellHead),
    "nominal-neighbours": PRODUCTION_ROLES._replace(feeder=NominalNeighbourFeederHead),
}
