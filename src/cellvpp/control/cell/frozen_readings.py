"""The voltage readings that are known to be frozen. A new head could not tell them from others."""

import numpy as np

from cellvpp.control.cell.state import CellState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.safety.estimation import StateEstimator
from cellvpp.grid.ids import ABSENT
from cellvpp.protocol.entries import FrozenReadings


class FrozenReadingMemory:
    """Gives `estimator` the logged readings, and logs each change of its own."""

    def __init__(
        self, context: HeadContext, state: CellState, model: ShardModel, estimator: StateEstimator
    ) -> None:
        self._context, self._model, self._estimator = context, model, estimator
        self._logged = logged = state.frozen_readings or FrozenReadings(
            np.zeros(0, np.int32), np.zeros(0, np.float32)
        )
        homes = model.shard.homes.find_positions(logged.ids)
        is_present, residual_pu = homes != ABSENT, logged.residual_pu
        if residual_pu is None:
            residual_pu = np.full_like(logged.voltage_pu, np.nan)
        estimator.mark_frozen(
            homes[is_present], logged.voltage_pu[is_present], residual_pu[is_present]
        )

    def record_readings(self) -> None:
        """A polled home repeats each reading by design, so it is left out."""
        is_direct = ~self._model.register.is_polled
        homes, voltage_pu, residual_pu = self._estimator.find_frozen_readings(is_direct)
        ids, logged = self._model.shard.homes.select_ids(homes), self._logged
        if not (np.array_equal(ids, logged.ids) and np.array_equal(voltage_pu, logged.voltage_pu)):
            self._logged = FrozenReadings(ids, voltage_pu, residual_pu)
            self._context.commit(self._logged, lambda: None)
