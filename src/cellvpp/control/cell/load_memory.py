"""The last loads of homes that have no reading, and the load that an import limit reserves."""

from collections.abc import Callable
from typing import Any

import numpy as np

from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.limits.ranges import Ranges
from cellvpp.control.shard_model import ShardModel
from cellvpp.grid.ids import ABSENT
from cellvpp.numerics.arrays import UNKNOWN, BoolArray
from cellvpp.protocol.entries import OfflineLoads
from cellvpp.protocol.gateway_frames import OFFLINE


class LoadMemory:
    """Keeps each home's last accepted load, and logs those that a new head could not ask for."""

    def __init__(
        self, context: HeadContext, state: CellState, model: ShardModel, telemetry: TelemetryStore
    ) -> None:
        self._context, self._model, self._telemetry = context, model, telemetry
        self._has_reserved_load = model.tiers.reserved_loads.largest_w.any()
        self.last_load_w = np.full(len(telemetry.status), UNKNOWN, np.int32)
        self._logged = state.offline_loads or OfflineLoads(*np.zeros((2, 0), np.int32))
        homes = model.shard.homes.find_positions(self._logged.ids)
        self.last_load_w[homes[homes != ABSENT]] = self._logged.load_w[homes != ABSENT]

    def accept_readings(self, is_accepted: BoolArray) -> None:
        """Store the present load readings of the homes that `is_accepted` marks."""
        is_stored = self._mark_metered_homes() & is_accepted
        np.copyto(self.last_load_w, self._telemetry.load_w, where=is_stored)

    def record_readings(self) -> None:
        """Log the last loads of the homes that have no reading, if they have changed."""
        is_metered = self._mark_metered_homes()
        homes = np.flatnonzero(~is_metered & (self.last_load_w != UNKNOWN))
        ids, load_w = self._model.shard.homes.select_ids(homes), self.last_load_w[homes]
        if not np.array_equal((ids, load_w), (self._logged.ids, self._logged.load_w)):
            self._logged = OfflineLoads(ids, load_w)
            self._context.commit(self._logged, lambda: None)

    def estimate_load_w(self, homes: Ranges) -> int:
        """Homes without a reading count at the planning bound, unless they seem to draw more."""
        is_metered = self._mark_metered_homes(homes.gather)
        metered_w = (homes.gather(self._telemetry.load_w) * is_metered).sum()
        unread = homes.select_members(np.flatnonzero(~is_metered))
        bound_w = self._context.settings.planning.compute_load_bound_w(len(unread))
        if self._has_reserved_load and len(unread):
            is_unread = ~self._mark_metered_homes()
            bound_w += self._model.tiers.reserved_loads.compute_unread_w(is_unread)[unread].sum()
        mean_w = metered_w / max(len(homes) - len(unread), 1)
        last_w = self.last_load_w[unread].clip(0).sum()
        unread_w = max(float(bound_w), mean_w * len(unread), last_w)
        return int(metered_w + unread_w)

    def count_unread_cells(self, homes: Ranges) -> int:
        """Return the number of cells that have one of `homes`, but a load reading from none."""
        home_start = self._model.devices.home_start
        starts, lengths = homes.split_ranges(home_start)
        cells, first_indices = home_start.searchsorted(starts, "right"), lengths.cumsum() - lengths
        is_read = np.logical_or.reduceat(self._mark_metered_homes(homes.gather), first_indices)
        return len(set(cells[~is_read].tolist()).difference(cells[is_read].tolist()))

    def _mark_metered_homes(self, select: Callable[[Any], Any] = np.asarray) -> BoolArray:
        status, has_reading = self._telemetry.status, self._telemetry.has_load_reading
        return np.asarray((select(status) != OFFLINE) & select(has_reading))
