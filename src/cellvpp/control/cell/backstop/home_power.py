"""What homes export and import under given limits, in the terms of their envelopes.

Row EXPORT is the sum of a home's device powers less its load, and row IMPORT is minus that sum.
Either may be negative.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, KIND_COUNT, Float64Array, Int32Array
from cellvpp.control.cell.backstop.response import TreeSelection
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.protocol.gateway_frames import OFFLINE


class HomePower(NamedTuple):
    """Sums over each home's devices, and its load. All are zero for a home that is offline."""

    preferred_w: Float64Array
    minimum_w: Float64Array
    maximum_w: Float64Array
    setpoint_w: Float64Array
    load_w: Float64Array

    def compute_baseline_w(self, limits_w: Int32Array) -> Float64Array:
        return self._split_directions(self._clip_to_limits(self.preferred_w, limits_w))

    def compute_dispatched_w(self, limits_w: Int32Array) -> Float64Array:
        total_w = self._clip_to_limits(self.preferred_w, limits_w) + self.setpoint_w
        total_w = self._clip_to_limits(total_w.clip(self.minimum_w, self.maximum_w), limits_w)
        return self._split_directions(total_w)

    def compute_maximum_w(self, limits_w: Int32Array) -> Float64Array:
        """Return the most that any dispatch achieves in each direction."""
        return np.minimum(np.stack([self.maximum_w - self.load_w, -self.minimum_w]), limits_w)

    def _clip_to_limits(self, total_w: Float64Array, limits_w: Int32Array) -> Float64Array:
        return total_w.clip(-limits_w[IMPORT], limits_w[EXPORT] + self.load_w)

    def _split_directions(self, total_w: Float64Array) -> Float64Array:
        return np.stack([total_w - self.load_w, -total_w])


def sum_home_power(
    telemetry: TelemetryStore, setpoints_w: Int32Array, cells: TreeSelection
) -> HomePower:
    table, homes = telemetry.table, cells.connections
    devices = slice(*table.band_start[::KIND_COUNT][[cells.trees[0], cells.trees[-1] + 1]])
    device_homes, offsets = table.home[devices] - homes[0], homes - homes[0]
    totals_w = [
        np.bincount(device_homes, power_w[devices], offsets[-1] + 1)[offsets]
        for power_w in (*telemetry.powers, setpoints_w)
    ]
    columns_w = np.array([*totals_w, telemetry.load_w[homes]], np.float64)
    return HomePower(*columns_w * (telemetry.status[homes] != OFFLINE))
