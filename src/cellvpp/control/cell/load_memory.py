"""The last loads of homes that have no reading, and the load that an import limit reserves."""

from collections.abc import Callable
from typing import Any, Final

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

_ROUNDING_MASK_W: Final = 511  # so that a meter's noise seldom changes a logged load


class LoadMemory:
    """Keeps each home's last accepted load, and logs what a new head may be unable to read."""

    def __init__(
        self, context: HeadContext, state: CellState, model: ShardModel, telemetry: TelemetryStore
    ) -> None:
        self._context, self._model, self._telemetry = context, model, telemetry
        self._has_reserved_load = model.tiers.reserved_loads.largest_w.any()
        self.last_load_w = np.full(len(telemetry.status), UNKNOWN, np.int32)
        if logged := state.offline_loads:
            homes = model.shard.homes.find_positions(logged.ids)
            self.last_load_w[homes[homes != ABSENT]] = logged.load_w[homes != ABSENT]
        self._logged_w, self._has_logged = self.last_load_w.copy(), False
        self._share_w = model.tiers.planned_load_w.astype(np.int32)  # at which unknown loads count

    def accept_readings(self, is_accepted: BoolArray) -> None:
        """Store the present load readings of the homes that `is_accepted` marks."""
        is_stored = self._mark_metered_homes() & is_accepted
        np.copyto(self.last_load_w, self._telemetry.load_w, where=is_stored)

    def record_readings(self) -> None:
        """Log what has changed. A head's first entry has all homes, and so drops removed ones.

        A home can lose its reading together with this head. So a metered load is logged too,
        rounded up, if it exceeds the share at which the next head would count it.
        """
        load_w, is_metered = self.last_load_w, self._mark_metered_homes()
        bounds_w = np.where(load_w > self._share_w, load_w | _ROUNDING_MASK_W, np.int32(UNKNOWN))
        load_w = np.where(is_metered, bounds_w, load_w)
        if len(homes := np.flatnonzero(load_w != self._logged_w)):
            homes = homes if self._has_logged else np.flatnonzero(load_w != UNKNOWN)
            ids = self._model.shard.homes.select_ids(homes)
            self._context.commit(OfflineLoads(ids, load_w[homes], self._has_logged), lambda: None)
            self._logged_w, self._has_logged = load_w, True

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
