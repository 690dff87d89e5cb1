"""Both tiers of a shard's next model, under the bounds of one lease horizon.

Power readings are true on either network, so leases start from them as in the active model. A
voltage reading belongs to one network, and the head does not know when that is switched.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import UNKNOWN, BoolArray, Float32Array, Int32Array
from cellvpp.control.host.scheduler import Task
from cellvpp.control.model_change.state import remap_array
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.measured.cells import MeasuredCells
from cellvpp.envelopes.measured.conditions import TERMINAL_RANGE
from cellvpp.envelopes.measured.feeders import MeasuredFeeders
from cellvpp.envelopes.measured.readings import ConnectionReadings, Readings
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import NO_CEILING

# Above any grant that a feeder can honour. Limits that no grant makes safe need this one.
_IMPOSSIBLE_GRANT: Final = NO_CEILING // 2


class PlannedBounds:
    """The planning bounds. `feeders` selects the feeders that a method evaluates."""

    def __init__(self, model: ShardModel) -> None:
        self.cells, self._feeders = model.cells, model.feeders
        self._cell_counts = np.diff(model.feeders.arrays.network.connection_start)

    def list_cells(self, feeders: Int32Array) -> Int32Array:
        is_selected = np.isin(np.arange(len(self._cell_counts)), feeders)
        return np.flatnonzero(is_selected.repeat(self._cell_counts)).astype(np.int32)

    def compute_needed_grants(self, limits_w: Int32Array, cells: Int32Array) -> Int32Array:
        """Return the default grants, with those of `cells` raised as far as `limits_w` need."""
        grants = self._feeders.default_grants.copy()
        least_grants = self.cells.compute_least_grants(limits_w, cells)
        grants[:, cells] = least_grants.clip(grants[:, cells], _IMPOSSIBLE_GRANT)
        return grants

    def compute_available_grants(
        self, limits_w: Int32Array, rating_factor: Float32Array, feeders: Int32Array
    ) -> Int32Array:
        """Return the budgets that `limits_w` need, with the narrowest bands that those leave."""
        grants = self.compute_needed_grants(limits_w, self.list_cells(feeders))
        loading = self._feeders.compute_loading(grants, rating_factor, feeders)
        return np.vstack([grants[:BAND], loading.narrowest_bands])

    def evaluate_fit(
        self, rating_factor: Float32Array, limits_w: Int32Array, feeders: Int32Array
    ) -> BoolArray:
        grants = self.compute_needed_grants(limits_w, self.list_cells(feeders))
        return self._feeders.evaluate_fit(grants, rating_factor, feeders)


class MeasuredBounds(PlannedBounds):
    """The newest readings, plus the change bound of `horizon`."""

    def __init__(
        self, model: ShardModel, active_planning: Planning, planning: Planning, horizon: Horizon
    ) -> None:
        super().__init__(model)
        change = planning.direct_change if horizon == Horizon.FAST else planning.polled_change
        # Credit relies on the voltage thresholds in the leases of the active model.
        has_thresholds = (
            active_planning.voltage_credit
            and active_planning.voltage_max_pu <= planning.voltage_max_pu
        )
        self.measured_cells = MeasuredCells(
            (model.feeders, model.cells),
            planning,
            change,
            allows_credit=has_thresholds and horizon == Horizon.FAST,
        )
        self._home_start = model.grid.lv.connection_start
        self._default_limits_w = model.cells.default_limits_w
        home_counts = np.diff(self._home_start)
        self._measured_feeders = MeasuredFeeders(model.feeders, home_counts, planning, change)
        self.cells, self._feeders = self.measured_cells.model, self._measured_feeders.model

    def evaluate_fit(
        self, rating_factor: Float32Array, limits_w: Int32Array, feeders: Int32Array
    ) -> BoolArray:
        """The model's defaults always fit, as in a round, even where load alone leaves no room."""
        is_above_default = (limits_w > self._default_limits_w).any(axis=0)
        home_start = self._home_start[self._feeders.arrays.network.connection_start[:-1]]
        needs_room: BoolArray = np.logical_or.reduceat(is_above_default, home_start)[feeders]
        return super().evaluate_fit(rating_factor, limits_w, feeders) | ~needs_room

    def update_conditions(
        self, readings: Readings, charges_w: Int32Array, active_terminal_range: Int32Array
    ) -> Task:
        """A terminal voltage may be what either model infers from the readings."""
        yield from self.measured_cells.update_conditions_in_steps(readings)
        conditions = self.measured_cells.conditions.copy()
        conditions[TERMINAL_RANGE] = np.maximum(conditions[TERMINAL_RANGE], active_terminal_range)
        grants = self._feeders.default_grants.copy()
        grants[:BAND] = np.add.reduceat(charges_w, self._home_start[:-1], axis=1)
        self._measured_feeders.update_conditions(conditions, grants)


def remap_readings(readings: Readings, old_homes: Int32Array, charges_w: Int32Array) -> Readings:
    """A home that the active shard lacks has no reading, and may follow its `charges_w`."""
    load_w = remap_array(readings.load_w, old_homes, UNKNOWN)
    if (connections := readings.connections) is None:
        return Readings(load_w)
    remapped = ConnectionReadings(*(remap_array(row, old_homes, axis=-1) for row in connections))
    return Readings(load_w, remapped._replace(charges_w=charges_w))
