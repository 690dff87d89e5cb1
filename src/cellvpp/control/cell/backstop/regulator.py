"""The backstop's state for one shard. `docs/backstop.md` describes the control law.

    calm -> a reading nears a limit -> ceilings, lowered and raised by feedback
         <- the ceilings have withheld nothing for `HOLD_S` <-

A calm cell costs one pass over its readings.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, UNKNOWN, BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.control.cell.backstop.adjustment import Adjustment, HomeState
from cellvpp.control.cell.backstop.control_law import DEADBAND_PU, DIRECTION_SIGN, TARGET_MARGIN_PU
from cellvpp.control.cell.backstop.corroboration import ReadingEvidence, corroborate_readings
from cellvpp.control.cell.backstop.home_power import HomePower, sum_home_power
from cellvpp.control.cell.backstop.response import TreeSelection
from cellvpp.control.cell.health import compute_voltage_extremes_pu
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.planning import Planning
from cellvpp.leases.image import NO_CEILING
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.protocol.timing import Timing
from cellvpp.sparse_arrays import create_sparse_zeros

HOLD_S: Final = 60.0
SUSTAINED_S: Final = 60.0  # below the default, after which the stored default follows

_RELEASE_GAIN: Final = 0.5  # of the headroom, per time that a change takes to reach the readings
_SUSPECT_READING_COUNT: Final = 3
_REFUTED_LIMIT_FACTOR: Final = 0.7  # per reading; its own service cable may be the cause
_OFFLINE_LOAD_W: Final = 2000
_HOMES_PER_SLICE: Final = 3200


class _Inputs(NamedTuple):
    desired_w: Int32Array
    leased_w: Int32Array
    ceilings_w: Int32Array
    setpoints_w: Int32Array


class VoltageBackstop:
    """Keeps measured voltages inside the limits where the model or its bounds are wrong."""

    def __init__(
        self,
        model: ShardModel,
        telemetry: TelemetryStore,
        planning: Planning,
        timing: Timing,
        inherited_w: Int32Array,
    ) -> None:
        self._model = model
        self._telemetry = telemetry
        self._timing = timing
        limits_pu = np.array([[planning.voltage_max_pu], [planning.voltage_min_pu]])
        self._targets_pu = limits_pu - DIRECTION_SIGN * TARGET_MARGIN_PU
        cell_counts = np.diff(model.feeders.arrays.network.connection_start)
        self._cell_feeder = np.arange(len(cell_counts)).repeat(cell_counts)
        cell_count, home_count = len(self._cell_feeder), len(telemetry.status)
        self._received_s = np.full(cell_count, -np.inf)  # of the newest telemetry that was used
        self._released_for_s = np.zeros((2, cell_count))
        self._has_ceilings = telemetry.count_homes((inherited_w != NO_CEILING).any(axis=0)) > 0
        self._pending_w, self._rising_w = create_sparse_zeros((2, 2, home_count), np.float32)
        self._is_polled = model.register.is_polled
        # All homes share a reduction. Then the direct homes cover what the polled ones do later.
        self._passes = [np.ones(home_count, np.bool_), ~self._is_polled][
            : 1 + self._is_polled.any()
        ]
        self._below_default_for_s = create_sparse_zeros((2, home_count), np.float32)
        self._previous_headroom_pu = create_sparse_zeros((home_count,), np.float32)
        self._triggered_count = create_sparse_zeros((home_count,), np.int32)  # consecutive readings
        self._previous_mpu = create_sparse_zeros((home_count,), np.int32)
        self._unchanged_count = create_sparse_zeros((home_count,), np.int32)
        self._is_phase_suspect = create_sparse_zeros((home_count,), np.bool_)
        self._is_refuted = create_sparse_zeros((2, home_count), np.bool_)
        # (2, homes); replaced rather than changed. Below zero, it bounds only the dispatch.
        self.ceilings_w = inherited_w

    def get_sustained_ceilings_w(self) -> Int32Array | None:
        """Return the ceilings that have been below the default for `SUSTAINED_S` in this epoch."""
        if not self._has_ceilings.any():
            return None
        is_sustained = self._below_default_for_s >= SUSTAINED_S
        return np.where(is_sustained, self.ceilings_w.clip(0), NO_CEILING)

    def update_ceilings(
        self, desired_w: Int32Array, leased_w: Int32Array, setpoints_w: Int32Array
    ) -> Task:
        """Act once on each new telemetry. The limits and setpoints are those of the shard."""
        telemetry = self._telemetry
        elapsed_s = self._consume_telemetry()
        extremes_pu = compute_voltage_extremes_pu(
            telemetry.table.home_start, telemetry.status, telemetry.voltage_mpu
        )
        headroom_pu = self._compute_headroom_pu(extremes_pu.T[::-1].astype(np.float64))
        has_readings = headroom_pu[0] < np.inf
        is_active = self._has_ceilings | (headroom_pu.min(axis=0) < -DEADBAND_PU)
        is_active &= has_readings & (elapsed_s > 0)
        previous_mpu, self._previous_mpu = self._previous_mpu, telemetry.voltage_mpu.copy()
        if not is_active.any():
            return
        self._unchanged_count += telemetry.expand_to_homes(elapsed_s > 0)
        self._unchanged_count *= (previous_mpu == telemetry.voltage_mpu) | (previous_mpu <= 0)
        ceilings_w = self.ceilings_w.copy()
        inputs = _Inputs(desired_w, leased_w, ceilings_w, setpoints_w)
        feeder_home_counts = np.bincount(self._cell_feeder, telemetry.home_counts * is_active)
        slice_index = (feeder_home_counts.cumsum() // _HOMES_PER_SLICE)[self._cell_feeder]
        for index in np.unique(slice_index[is_active]):
            is_selected = is_active & (slice_index == index)
            self._record_readings(is_selected, elapsed_s)
            for is_reducible in self._passes:
                cells, feeders, adjustment = self._start_adjustment(
                    is_selected, is_reducible, inputs
                )
                if len(unrelieved_feeders := feeders.trees[adjustment.reduce_in_cells()]):
                    yield
                    is_selected |= np.isin(self._cell_feeder, unrelieved_feeders) & has_readings
                    cells, _, adjustment = self._start_adjustment(is_selected, is_reducible, inputs)
                    adjustment.reduce_in_cells()
                    adjustment.reduce_in_feeders()
                homes = cells.connections
                self._pending_w[:, homes] += adjustment.compute_reduction_w()
                ceilings_w[:, homes] = adjustment.ceilings_w
                yield
            cell_elapsed_s = elapsed_s[cells.trees]
            delay_s = self._timing.renewal_s + self._timing.margins.settle_s
            is_released = adjustment.release(_RELEASE_GAIN * cell_elapsed_s / delay_s, headroom_pu)
            self._rising_w[:, homes] += adjustment.released_w * self._is_polled[homes]
            ceilings_w[:, homes] = self._expire_ceilings(
                cells, adjustment.ceilings_w, is_released, cell_elapsed_s
            )
            self._limit_refuted_homes(cells, inputs)
            yield
        self.ceilings_w = ceilings_w

    def _start_adjustment(
        self, is_selected: BoolArray, is_reducible: BoolArray, inputs: _Inputs
    ) -> tuple[TreeSelection, TreeSelection, Adjustment]:
        cells = TreeSelection(self._model.cells.arrays.network, np.flatnonzero(is_selected))
        feeder_indices = np.unique(self._cell_feeder[is_selected])
        feeders = TreeSelection(self._model.feeders.arrays.network, feeder_indices)
        homes = cells.connections
        power = sum_home_power(self._telemetry, inputs.setpoints_w, cells)
        headroom_pu = self._measure_headroom_pu(homes)
        evidence = self._collect_evidence(cells, power, inputs.leased_w.take(homes, axis=1))
        self._is_refuted[:, homes] = corroborate_readings(cells, headroom_pu, evidence)
        state = HomeState(
            power,
            headroom_pu,
            self._is_phase_suspect[homes],
            inputs.desired_w.take(homes, axis=1),
            inputs.leased_w.take(homes, axis=1),
            inputs.ceilings_w.take(homes, axis=1),
            self._pending_w.take(homes, axis=1).astype(np.float64) * is_reducible[homes],
            self._rising_w.take(homes, axis=1).astype(np.float64),
            is_reducible[homes],
        )
        return cells, feeders, Adjustment(cells, feeders, state)

    def _collect_evidence(
        self, cells: TreeSelection, power: HomePower, limits_w: Int32Array
    ) -> ReadingEvidence:
        telemetry, homes = self._telemetry, cells.connections
        is_offline, metered_w = telemetry.status[homes] == OFFLINE, telemetry.net_export_w[homes]
        net_w = power.compute_dispatched_w(limits_w) * [[1], [0]]
        np.copyto(net_w[EXPORT], metered_w, where=(metered_w != UNKNOWN) & ~is_offline)
        unknown_pu = cells.bound_deviation_pu((limits_w + float(_OFFLINE_LOAD_W)) * is_offline)
        return ReadingEvidence(
            self._triggered_count[homes],
            self._unchanged_count[homes],
            cells.compute_rise_pu(net_w, cells.phase_share),
            (unknown_pu * cells.phase_share).sum(axis=1).max(axis=0),
        )

    def _limit_refuted_homes(self, cells: TreeSelection, inputs: _Inputs) -> None:
        is_refuted = self._is_refuted[:, cells.connections]
        directions, positions = is_refuted.nonzero()
        limits = directions, cells.connections[positions]
        reduced_w = _REFUTED_LIMIT_FACTOR * inputs.leased_w[limits]
        inputs.ceilings_w[limits] = np.minimum(inputs.ceilings_w[limits], reduced_w)
        self._has_ceilings[cells.trees] |= cells.reduce(np.logical_or, is_refuted).any(axis=0)

    def _consume_telemetry(self) -> Float64Array:
        """Return the time that each cell's new telemetry covers, or zero if it has none."""
        elapsed_s = np.zeros(len(self._received_s))
        for gateway, request in self._telemetry.list_requests():
            elapsed_s[gateway.cells] = request.received_s - self._received_s[gateway.cells]
            self._received_s[gateway.cells] = request.received_s
        return elapsed_s.clip(max=self._timing.renewal_s)

    def _compute_headroom_pu(self, voltage_pu: Float64Array) -> Float64Array:
        headroom_pu = DIRECTION_SIGN * (self._targets_pu - voltage_pu)
        return np.where(np.isnan(headroom_pu), np.inf, headroom_pu)

    def _measure_headroom_pu(self, homes: Int64Array) -> Float64Array:
        voltage_mpu = self._telemetry.voltage_mpu[homes]
        is_known = (self._telemetry.status[homes] != OFFLINE) & (voltage_mpu != UNKNOWN)
        voltage_pu = np.where(is_known, voltage_mpu / 1000, np.nan)
        return self._compute_headroom_pu(voltage_pu)

    def _record_readings(self, is_selected: BoolArray, elapsed_s: Float64Array) -> None:
        """Age the pending reductions, and find the readings that do not respond to them."""
        telemetry = self._telemetry
        homes = np.flatnonzero(telemetry.expand_to_homes(is_selected))
        # The decay ends the credit for a home that never follows its limit.
        home_elapsed_s = elapsed_s[is_selected].repeat(telemetry.home_counts[is_selected])
        direct, polled = self._timing.direct, self._timing.polled or self._timing.direct
        delay_s = np.where(
            self._is_polled[homes], polled.renewal_s + polled.settle_s, direct.settle_s
        )
        is_settling = ~telemetry.is_settled[homes]
        self._pending_w[:, homes] *= np.exp(-home_elapsed_s / delay_s.clip(1e-3)) * is_settling
        self._rising_w[:, homes] *= np.exp(-home_elapsed_s / polled.renewal_s)

        headroom_pu = self._measure_headroom_pu(homes).min(axis=0).astype(np.float32)
        count = (self._triggered_count[homes] + 1) * (headroom_pu < -DEADBAND_PU)
        is_stuck = self._is_phase_suspect[homes] | (
            headroom_pu <= self._previous_headroom_pu[homes]
        )
        self._is_phase_suspect[homes] = is_stuck & (count >= _SUSPECT_READING_COUNT)
        self._triggered_count[homes], self._previous_headroom_pu[homes] = count, headroom_pu

    def _expire_ceilings(
        self,
        cells: TreeSelection,
        ceilings_w: Int32Array,
        is_released: BoolArray,
        elapsed_s: Float64Array,
    ) -> Int32Array:
        """Advance the timers of `cells`, and return their ceilings without the expired ones."""
        homes = cells.connections
        released_for_s = (self._released_for_s[:, cells.trees] + elapsed_s) * is_released
        self._released_for_s[:, cells.trees] = released_for_s
        ceilings_w = np.where(cells.expand(released_for_s >= HOLD_S), NO_CEILING, ceilings_w)
        has_ceiling = (ceilings_w != NO_CEILING).any(axis=0)
        self._has_ceilings[cells.trees] = cells.reduce(np.logical_or, has_ceiling)
        is_below = ceilings_w.clip(0) < self._model.cells.default_limits_w[:, homes]
        below_for_s = self._below_default_for_s[:, homes] + cells.expand(elapsed_s)
        self._below_default_for_s[:, homes] = below_for_s * (is_below & cells.expand(~is_released))
        return ceilings_w
