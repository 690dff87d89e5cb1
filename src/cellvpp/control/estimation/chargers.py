"""The probability that an unreachable home's EV charger has started or stopped."""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import EV_CHARGER, EXPORT, IMPORT, KIND_COUNT, Float64Array, Int64Array
from cellvpp.control.estimation.neighbours import NeighbourMean
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.flexibility import HomeLimits


class ChargerSteps(NamedTuple):
    """A row for each unreachable home whose charger's state was once known."""

    homes: Int64Array
    probability: Float64Array
    step_w: Int64Array  # of the home's preferred export
    # (2, homes) the surplus below which the default and the leased import limit bind.
    import_bounds_w: Int64Array


class ChargerModel:
    """Follows the fraction of the reachable neighbours' chargers that are active."""

    def __init__(self, table: DeviceTable) -> None:
        cell_count = len(table.home_start) - 1
        bands = np.repeat(np.arange(cell_count * KIND_COUNT), np.diff(table.band_start))
        self._devices = np.flatnonzero(bands % KIND_COUNT == EV_CHARGER)
        self._cells = bands[self._devices] // KIND_COUNT
        self._homes = table.home[self._devices].astype(np.int64)
        self._active_fraction = NeighbourMean(cell_count)
        # Each charger's values at its last contact.
        self._known_fraction = np.full(len(self._devices), np.nan)
        self._power_w = np.zeros(len(self._devices), np.int64)
        self._import_bounds_w = np.zeros((2, len(self._devices)), np.int64)

    def estimate_steps(self, limits: HomeLimits, powers: DeviceRanges) -> ChargerSteps:
        """Store the state of the reachable chargers, and return the steps of the others."""
        homes, cell_count = self._homes, len(self._active_fraction.values)
        is_reachable, power_w = limits.is_offering[homes], powers.preferred_w[self._devices]
        is_active = is_reachable & (power_w < 0)
        self._active_fraction.update_values(
            np.bincount(self._cells[is_active], minlength=cell_count),
            np.bincount(self._cells[is_reachable], minlength=cell_count),
        )
        fraction = self._active_fraction.values.clip(0, 1)[self._cells]
        np.copyto(self._known_fraction, fraction, where=is_reachable)
        np.copyto(self._power_w, power_w, where=is_reachable)
        zero_power_w = -limits.load_w[homes] - limits.default_limits_w[EXPORT][homes]
        for row, limits_w in enumerate((limits.default_limits_w, limits.limits_w)):
            bound_w = zero_power_w - limits_w[IMPORT][homes]
            np.copyto(self._import_bounds_w[row], bound_w, where=is_reachable)

        rows = np.flatnonzero(~is_reachable & np.isfinite(self._known_fraction))
        known_fraction, was_active = self._known_fraction[rows], self._power_w[rows] < 0
        # The fraction of the chargers that are in this charger's last known state, then and now.
        old_fraction = np.where(was_active, known_fraction, 1 - known_fraction)
        new_fraction = np.where(was_active, fraction[rows], 1 - fraction[rows])
        mean_power_w = power_w[is_active].sum() // max(np.count_nonzero(is_active), 1)
        return ChargerSteps(
            homes[rows],
            np.maximum(1 - new_fraction / old_fraction, 0),
            np.where(was_active, -self._power_w[rows], mean_power_w),
            self._import_bounds_w[:, rows],
        )
