"""Negative export limits, for an overvoltage that zero export limits cannot end.

Under a zero limit, a home still covers its own load, which raises voltage above that of load alone.
Each round predicts the readings with that self-supply and no export, and removes as much of it as
the backstop's control law needs: first in the reading's cell, then in its feeder. The prediction
starts from measured power and voltage, so a new head needs no logged state.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    MAX_HOUSEHOLD_POWER_W,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
)
from cellvpp.control.cell.backstop.control_law import (
    BASELINE,
    DEADBAND_PU,
    TARGET_MARGIN_PU,
    Reduction,
    reduce_power,
)
from cellvpp.control.cell.backstop.response import TreeSelection
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.planning import Planning
from cellvpp.protocol.gateway_frames import OFFLINE

# On the rise from power that would return, because the linear model omits a feeder's imbalance.
_RETURN_MARGIN: Final = 2.0


class SelfSupplyLimiter:
    """Acts only on readings in cells where the model confirms that zero limits can be too high."""

    def __init__(self, model: ShardModel, telemetry: TelemetryStore, planning: Planning) -> None:
        self._model, self._telemetry = model, telemetry
        self._target_pu = planning.voltage_max_pu - TARGET_MARGIN_PU
        is_exposed = np.zeros(model.grid.cell_count, np.bool_)
        for violation in model.cells.withholding.violations:
            if (violation.level, violation.kind) == ("lv", "overvoltage"):
                is_exposed[violation.tree] = True
        mv = model.feeders.arrays.network
        feeders = np.flatnonzero(np.logical_or.reduceat(is_exposed, mv.connection_start[:-1]))
        self._feeders = TreeSelection(mv, feeders)
        self._cells = TreeSelection(model.cells.arrays.network, self._feeders.connections)
        self._is_exposed = self._cells.expand(is_exposed[self._cells.trees])
        self._min_import_w = np.zeros(len(self._is_exposed), np.int32)
        self.needs_home_readings = bool(len(feeders))

    def apply_limits(self, limits_w: Int32Array) -> Int32Array:
        """Return the shard's `limits_w`, with the negative export limits of the last update.

        A cell with one gets no export at all, because its credit counts on self-supply.
        """
        if not (is_limited := self._min_import_w > 0).any():
            return limits_w
        limits_w = limits_w.copy()
        is_limited = self._cells.expand(self._cells.reduce(np.logical_or, is_limited))
        limits_w[EXPORT, self._cells.connections[is_limited]] = -self._min_import_w[is_limited]
        return limits_w

    def update_limits(self) -> None:
        if not self.needs_home_readings:
            return
        telemetry, homes = self._telemetry, self._cells.connections
        load_w, net_w = telemetry.load_w[homes], telemetry.net_export_w[homes]
        is_known = (telemetry.status[homes] != OFFLINE) & (net_w != UNKNOWN)
        is_known &= ~self._model.register.is_polled[homes]
        device_w = np.bincount(
            telemetry.table.home, telemetry.powers.maximum_w, len(telemetry.status)
        )
        supply_w = device_w[homes].clip(0, load_w) * is_known
        net_w = net_w * is_known.astype(np.float64)
        returning_w = (supply_w - (net_w + load_w).clip(0)).clip(0)

        voltage_mpu = telemetry.voltage_mpu[homes]
        voltage_pu = voltage_mpu / 1000 - self._compute_rise_pu(net_w.clip(0))
        voltage_pu += self._compute_rise_pu(returning_w) * _RETURN_MARGIN
        has_reading = self._is_exposed & is_known & (voltage_mpu != UNKNOWN)
        headroom_pu = np.where(has_reading, self._target_pu - voltage_pu, np.inf)
        # Power that would return is removed first, and counts with its margin.
        margin_w = returning_w * (_RETURN_MARGIN - 1)
        kept_w, is_stopped = self._reduce_supply(headroom_pu, supply_w + margin_w)
        kept_w -= (kept_w - (supply_w - returning_w)).clip(0) * (1 - 1 / _RETURN_MARGIN)

        is_reduced = kept_w < supply_w - 1
        is_stopped = is_known & (device_w[homes] > 0) & (is_stopped | (is_reduced & (kept_w < 1)))
        stopping_w = np.maximum(
            2 * load_w, MAX_HOUSEHOLD_POWER_W
        )  # above any load until the renewal
        min_import_w = np.where(is_stopped, stopping_w, (load_w - kept_w) * is_reduced)
        self._min_import_w = min_import_w.astype(np.int32)

    def _reduce_supply(
        self, headroom_pu: Float64Array, supply_w: Float64Array
    ) -> tuple[Float64Array, BoolArray]:
        """Return the part of `supply_w` that fits, and the homes whose feeder can have none."""
        cells, feeders = self._cells, self._feeders
        headroom_pu, kept_w = _reduce_export(cells, headroom_pu, supply_w)
        cell_kept_w = cells.reduce(np.add, kept_w)
        removed_w = cells.reduce(np.add, supply_w) - cell_kept_w
        headroom_pu = cells.reduce(np.minimum, headroom_pu) + _compute_rise_pu(feeders, removed_w)
        headroom_pu, feeder_kept_w = _reduce_export(feeders, headroom_pu, cell_kept_w)
        is_stopped = feeders.reduce(np.minimum, headroom_pu) < -DEADBAND_PU
        fraction = feeder_kept_w / cell_kept_w.clip(1e-9)
        return kept_w * cells.expand(fraction), cells.expand(feeders.expand(is_stopped))

    def _compute_rise_pu(self, export_w: Float64Array) -> Float64Array:
        """Return each reading's rise, if any, through its cell and its feeder."""
        cells = self._cells
        terminal_pu = _compute_rise_pu(self._feeders, cells.reduce(np.add, export_w))
        return (_compute_rise_pu(cells, export_w) + cells.expand(terminal_pu)).clip(0)


def _compute_rise_pu(trees: TreeSelection, export_w: Float64Array) -> Float64Array:
    return trees.compute_rise_pu(np.stack([export_w, np.zeros_like(export_w)]), trees.phase_share)


def _reduce_export(
    trees: TreeSelection, headroom_pu: Float64Array, export_w: Float64Array
) -> tuple[Float64Array, Float64Array]:
    """Return `headroom_pu` below the upper target, and `export_w`, after `reduce_power`."""
    shape = 2, len(export_w)
    state = Reduction(
        np.full(shape, np.inf), np.zeros((2, *shape)), *np.zeros((2, *shape), np.bool_)
    )
    state.headroom_pu[EXPORT], state.reducible_w[BASELINE, EXPORT] = headroom_pu, export_w
    reduce_power(trees, state, trees.phase_share)
    return state.headroom_pu[EXPORT], state.reducible_w[BASELINE, EXPORT]
