"""The model of a shard's feeders for one lease horizon, which follows their cells' conditions."""

from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Float64Array, Int32Array
from cellvpp.envelopes.hierarchy import FeederModel
from cellvpp.envelopes.measured import loads
from cellvpp.envelopes.measured.conditions import (
    ABSORBED_VAR_PER_KW,
    IS_UNRESPONSIVE,
    POWER,
    REQUIRED_BANDS,
    TERMINAL_RANGE,
    UNBALANCED_EXPORT,
)
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.envelopes.safety.grants import BAND, BAND_UNIT_PU
from cellvpp.envelopes.safety.network import sum_paths, sum_subtrees
from cellvpp.grid.model import FIXED_LOAD_W

_LOSS_BAND: Final = 5000  # 0.005 pu, as in `withholding`
_PROBE_EXPORT_W: Final = 500_000  # per cell: a large connection, or a hundred solar systems
_MIN_SHARED_EXPORT_W: Final = 50_000  # a branch that admits less counts as blocked
_SIGNS: Final = np.array([[1], [-1]])
_SOURCE_SLACK_PU: Final = 0.001
_EXEMPT_BAND: Final = 40  # by which other cells may move a terminal beyond its required band


class MeasuredFeeders:
    """`model` starts at the planning bounds, and is never more pessimistic about load or source.

    Its default grants have the bands that the cells require now, which `evaluate_fit` keeps.
    """

    def __init__(
        self, planned: FeederModel, home_counts: Int32Array, planning: Planning, change: ChangeBound
    ) -> None:
        arrays = planned.arrays
        self._planned, self._change, self._home_counts = planned, change, home_counts
        network = arrays.network._replace(zones=arrays.network.zones.copy())
        network = network._replace(cell_losses=network.cell_losses.copy())
        self._bounds = loads.create_load_bounds(
            network, planning, change, may_exceed_planning=False
        )
        self._feeders = np.arange(len(arrays.root_rating_va), dtype=np.int32)
        roots = arrays.network.bus_start[:-1].repeat(np.diff(arrays.network.connection_start))
        self._cell_buses = roots + arrays.network.connection_bus
        self._imbalance = np.zeros((3, 1), np.int32) - 1
        self._full_ratings = planned.full_rating_factor
        self.model = planned.replace_arrays(
            arrays._replace(
                network=self._bounds.network,
                source_squares=arrays.source_squares.copy(),
                default_grants=arrays.default_grants.copy(),
                default_root_va=arrays.default_root_va.copy(),
            )
        )

    def update_conditions(self, conditions: Int32Array, charges: Int32Array) -> BoolArray:
        """Return the feeders whose model has changed. `charges` bound the cells' present power."""
        arrays, feeders, defaults = self.model.arrays, self._feeders, self._planned.default_grants
        power = np.vstack([self._home_counts, conditions[POWER]])
        is_changed, exceeds = np.zeros((2, len(feeders)), np.bool_)
        # Stored bounds fall only with the flows, which the imbalance is no part of.
        imbalance = conditions[[UNBALANCED_EXPORT, IS_UNRESPONSIVE, ABSORBED_VAR_PER_KW]]
        if (is_moved := (imbalance != self._imbalance).any(axis=0)).any():
            is_changed |= np.logical_or.reduceat(is_moved, arrays.network.connection_start[:-1])
            self._imbalance = imbalance
            self._add_absorption(conditions[ABSORBED_VAR_PER_KW])
            self._mark_balanced_branches(conditions[IS_UNRESPONSIVE] > 0)
        loads.update_bounds(self._bounds, power, feeders, is_changed, exceeds)
        is_changed |= self._update_source_band(conditions[TERMINAL_RANGE], charges)
        required = conditions[REQUIRED_BANDS]
        if not (is_changed.any() or (required != arrays.default_grants[BAND:]).any()):
            return is_changed
        if arrays.network.zones.size:
            self._widen_zones()
        loads.update_exemptions(self._bounds, defaults, feeders)
        loading = self.model.compute_loading(defaults, self._full_ratings, feeders)
        arrays.default_root_va[:] = loading.root_va
        bands = np.minimum(required, loading.narrowest_bands - _EXEMPT_BAND).clip(defaults[BAND:])
        is_violated, was_withheld = (
            required[IMPORT] > loading.narrowest_bands[IMPORT],
            self.model.is_withheld,
        )
        self.model.is_withheld = is_withheld = np.zeros(bands.shape, np.bool_)
        if arrays.network.buses["loss_w"].shape[1] > 1:
            is_unresponsive = conditions[IS_UNRESPONSIVE] > 0
            is_withheld[EXPORT] = self._find_blocking_cells(is_unresponsive, is_violated)
            self._mark_balanced_branches(is_unresponsive & ~is_withheld[EXPORT])
        elif is_violated.any():
            is_withheld[IMPORT] = self._exchange_import_for_export(
                bands, is_violated, loading.narrowest_bands
            )
        has_new_band = (bands != arrays.default_grants[BAND:]).any(axis=0)
        has_new_band |= (is_withheld != was_withheld).any(axis=0)
        arrays.default_grants[BAND:] = bands
        return is_changed | np.logical_or.reduceat(
            has_new_band, arrays.network.connection_start[:-1]
        )

    def _widen_zones(self) -> None:
        """Within a tap's delay, a dispatch can start or stop devices that cover the homes' load."""
        network, planned = self._bounds.network, self._planned.arrays.network
        flow = (
            network.branches["flow"] - planned.branches["flow"] + planned.branches["metered_flow"]
        )
        swing = 2 * abs(network.branches["resistance_pu"][:, 0, -1])
        swing *= flow[..., FIXED_LOAD_W].sum(axis=1)
        sum_paths(network.bus_start, network.branches["parent"].astype(np.int32), swing)
        swing *= planned.zones["last_tap_gain"][:, IMPORT]
        network.zones["band_deviation"] = planned.zones["band_deviation"] + swing[:, None]

    def _find_blocking_cells(self, is_unresponsive: BoolArray, is_violated: BoolArray) -> BoolArray:
        """Return the cells whose export, all on one phase, would lower a violated import band.

        They can get almost none. With none, their neighbours' export still counts as balanced.
        """
        network = self._bounds.network
        drop_per_w = network.branches["imbalance_pu"][:, 1] * self._mark_paths(is_violated)
        sum_paths(network.bus_start, network.branches["parent"].astype(np.int32), drop_per_w)
        drop_pu = drop_per_w[self._cell_buses] * _MIN_SHARED_EXPORT_W / 2
        is_blocking: BoolArray = is_unresponsive & (drop_pu > _EXEMPT_BAND * BAND_UNIT_PU)
        is_blocking &= self._planned.default_grants[EXPORT] == 0
        has_responsive_cell = np.logical_or.reduceat(
            ~is_unresponsive, network.connection_start[:-1]
        )
        is_blocking &= has_responsive_cell.repeat(np.diff(network.connection_start))
        return is_blocking

    def _exchange_import_for_export(
        self, bands: Int32Array, is_violated: BoolArray, narrowest: Int32Array
    ) -> BoolArray:
        """Widen a feeder's import `bands` if export's reactive losses would reach a violated one.

        Return the cells whose import could use that allowance. As in `withholding`, they get none.
        """
        network, defaults = self._bounds.network, self._planned.default_grants
        probe = defaults.copy()
        probe[EXPORT] += _PROBE_EXPORT_W
        probed = self.model.compute_loading(probe, self._full_ratings, self._feeders)
        is_blocking = is_violated & (probed.narrowest_bands[IMPORT] < bands[IMPORT])
        is_affected = np.logical_or.reduceat(is_blocking, network.connection_start[:-1])
        is_relaxed = self._bounds.planned["relaxation"][:, 0, IMPORT] > 0
        is_relaxed &= is_affected.repeat(np.diff(network.bus_start))
        for name in ("exempt_deviation", "exempt_credited_deviation"):
            network.branches[name][is_relaxed, 0, IMPORT] += 2 * _LOSS_BAND * BAND_UNIT_PU
        is_affected = is_affected.repeat(np.diff(network.connection_start))
        widest = np.maximum(narrowest[IMPORT] - _LOSS_BAND, defaults[BAND + IMPORT])
        np.minimum(bands[IMPORT], widest, out=bands[IMPORT], where=is_affected)
        return np.asarray(is_affected & (defaults[IMPORT] == 0))

    def evaluate_fit(
        self, grants: Int32Array, rating_factor: Float32Array, feeders: Int32Array
    ) -> BoolArray:
        return self.model.evaluate_fit(
            np.maximum(grants, self.model.default_grants), rating_factor, feeders
        )

    def _add_absorption(self, var_per_kw: Int32Array) -> None:
        """The feeder carries the reactive power that export absorbs, as it does a reactive loss."""
        angles = self._bounds.network.cell_losses["export_angle"]
        angles[:] = 0
        np.maximum.at(angles, self._cell_buses, var_per_kw / 1000)
        angles += self._planned.arrays.network.cell_losses["export_angle"]

    def _mark_balanced_branches(self, is_unresponsive: BoolArray) -> None:
        """Export has its measured imbalance only where every exporting home responds to voltage."""
        self._bounds.network.branches["is_export_balanced"] = ~self._mark_paths(is_unresponsive)

    def _mark_paths(self, is_selected: BoolArray) -> BoolArray:
        """Return whether each branch has a selected cell below it."""
        network = self._bounds.network
        counts = np.zeros((1, len(network.branches), 1), np.float32)
        counts[0, self._cell_buses[is_selected], 0] = 1
        sum_subtrees(network.bus_start, network.branches["parent"].astype(np.int32), counts)
        return counts[0, :, 0] > 0

    def _update_source_band(self, terminal_range: Int32Array, charges: Int32Array) -> BoolArray:
        """Narrow each source's band to what every cell's terminal voltage admits, plus the step.

        Like `terminal_range`, a range here is a maximum and minus a minimum.
        """
        squares, cell_start = (
            self.model.arrays.source_squares,
            self._bounds.network.connection_start,
        )
        planned_pu = _get_range_pu(self._planned.arrays.source_squares)
        if (planned_pu.sum(axis=0) <= 2 * (self._change.source_step_pu + _SOURCE_SLACK_PU)).all():
            return np.zeros(len(self._feeders), np.bool_)
        bands = self._planned.compute_loading(
            charges, self._full_ratings, self._feeders
        ).narrowest_bands
        deviation_pu = -BAND_UNIT_PU * bands - planned_pu.repeat(np.diff(cell_start), axis=1)
        by_cell_pu = BAND_UNIT_PU * terminal_range + deviation_pu[::-1]
        measured_pu = np.minimum.reduceat(by_cell_pu, cell_start[:-1], axis=1)
        exact_pu = np.minimum(measured_pu + self._change.source_step_pu, planned_pu)
        is_consistent = (measured_pu.sum(axis=0) >= 0) & (exact_pu.sum(axis=0) >= 0)
        if (network := self._bounds.network).zones.size:  # a zone's voltage hides the source's
            is_consistent &= ~np.logical_or.reduceat(
                network.zones["is_regulated"], network.bus_start[:-1]
            )
        exact_pu, held_pu = np.where(is_consistent, exact_pu, planned_pu), _get_range_pu(squares)
        is_moved = (held_pu < exact_pu - 1e-9) | (held_pu > exact_pu + 3 * _SOURCE_SLACK_PU)
        new_squares = np.maximum(
            -_SIGNS * (exact_pu + _SOURCE_SLACK_PU) ** 2, self._planned.arrays.source_squares
        )
        np.copyto(squares, new_squares, where=is_moved)
        return np.asarray(is_moved.any(axis=0))


def _get_range_pu(source_squares: Float64Array) -> Float64Array:
    return np.asarray(_SIGNS * np.sqrt(abs(source_squares)))
