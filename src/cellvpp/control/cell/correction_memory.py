"""The confirmed voltage corrections of offline cells, which no reading could give a new head."""

from typing import Final

import numpy as np

from cellvpp.control.cell.state import CellState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.grid.ids import ABSENT
from cellvpp.numerics.arrays import BoolArray, Float32Array
from cellvpp.protocol.entries import OfflineCorrections

_STEP_PU: Final = 0.0002  # each value is rounded up to a multiple, so that few rounds log one


class CorrectionMemory:
    """Values have shape (cells, 2), and are relative to the planning prior.

    A model change keeps those of the feeders whose network it leaves unchanged.
    """

    def __init__(self, context: HeadContext, state: CellState, model: ShardModel) -> None:
        shard, logged = model.shard, state.offline_corrections
        self._context, self._cells = context, shard.cells
        # A model that 0.4.0 compiled has no `physics_digests`.
        self._digests = shard.physics_digests or (shard.bundle_digest,) * len(shard.feeders)
        self._is_outdated = bool(logged and logged.physics_digests != self._digests)
        self.logged_pu: Float32Array = np.zeros((len(shard.cells), 2), np.float32)
        if logged:
            cells = shard.cells.find_positions(logged.ids)
            self.logged_pu[cells[cells != ABSENT]] = logged.excess_pu[cells != ABSENT]
            is_changed = ~np.isin(self._digests, logged.physics_digests)
            self.logged_pu[is_changed.repeat(np.diff(model.grid.mv.connection_start))] = 0

    def record_corrections(self, excess_pu: Float32Array, is_offline: BoolArray) -> None:
        """Log the values of the cells that `is_offline` marks, if any has risen or fallen far."""
        excess_pu = np.where(is_offline[:, None], excess_pu, np.float32(0))
        margin_pu = self.logged_pu - excess_pu
        is_current = (margin_pu > -_STEP_PU / 100) & (margin_pu < 2 * _STEP_PU)
        if is_current.all() and not (self.logged_pu[~is_offline].any() or self._is_outdated):
            return
        self.logged_pu = np.ceil(excess_pu / _STEP_PU) * np.float32(_STEP_PU)
        cells = np.flatnonzero(self.logged_pu.any(axis=1))
        ids, self._is_outdated = self._cells.select_ids(cells), False
        entry = OfflineCorrections(ids, self.logged_pu[cells], self._digests)
        self._context.commit(entry, lambda: None)
