"""Keeps unconfirmed readings, as `outliers` defines them, out of plans and grants.

Invariant: plans and grants use a state without those readings, so no other cell's limits fall for
them. Each round is checked in a state with them. That check lowers limits only in the cell whose
rows they exceed, and allows no growth on its feeder that worsens such a row.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.estimation import Readings, State, TierState
from cellvpp.envelopes.safety.flows import Phasors
from cellvpp.envelopes.safety.network import PHASE_SHARE, get_connection_buses
from cellvpp.envelopes.safety.outliers import WITNESS_COUNT, SampleCounter, count_by_cell
from cellvpp.envelopes.safety.residuals import OUTLIER_GAP_PU, gather_voltages
from cellvpp.envelopes.safety.tier_flows import solve_tiers
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import SIDE_SIGNS
from cellvpp.grid.importers.connections import MAX_HOME_LOAD_W
from cellvpp.numerics.arrays import BoolArray, Float32Array

# Fractions of the effect that a power should have on another home's voltage.
_CONFIRMING_FRACTION: Final = 0.5
_CONTRADICTING_FRACTION: Final = 0.25


class UnconfirmedReadings:
    """A power is suspect if it exceeds a home's largest load, plus any that the model reserves."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers, self._samples = tiers, SampleCounter(tiers.cells.trees)
        planned_w = tiers.planning.compute_load_bound_w(1).clip(MAX_HOME_LOAD_W)
        self._largest_va = np.float32(planned_w) + 2 * tiers.reserved_load_w
        self._power_va = np.zeros(len(self._largest_va), np.complex64)  # of the previous sample
        self._voltage_pu = np.zeros_like(self._largest_va)
        self._unconfirmed_va: Phasors | None = None
        # The homes whose power is removed, and each direction that a cell then has no room for.
        self.is_withheld: BoolArray = np.zeros(len(self._largest_va), np.bool_)  # or (2, homes)

    def remove_powers(self, readings: Readings) -> Readings:
        """Return `readings`, in which each suspect power that is not confirmed is unknown."""
        # Import beyond an envelope is in `device_va` and `unknown_load_w`, which also has export's.
        excess_w = readings.unknown_load_w - readings.uncontrolled_va.real - readings.load_w
        power_va = readings.uncontrolled_va - excess_w
        is_suspect = (abs(power_va) > self._largest_va) & readings.has_load
        is_new = np.where(
            is_suspect, power_va != self._power_va, abs(readings.voltage_pu - self._voltage_pu) > 0
        )
        self._power_va, self._voltage_pu = power_va, readings.voltage_pu
        is_confirmed, is_working = self._samples.add_sample(is_suspect, is_new)
        self.is_withheld, self._unconfirmed_va = is_suspect, None
        if not is_suspect.any():
            return readings
        other_va = readings.uncontrolled_va - np.complex64(1j) * readings.absorbed_var
        other_va = other_va + readings.device_va - power_va * is_suspect
        is_shown, is_absent = self._compare_voltages(
            readings.voltage_pu, other_va, power_va * is_suspect, is_working
        )
        is_kept = ~is_suspect | is_shown | (is_confirmed & ~is_absent)
        self.is_withheld = ~is_kept
        if (is_unconfirmed := ~is_kept & ~is_absent).any():
            self._unconfirmed_va = power_va * is_unconfirmed
        return readings._replace(
            load_w=readings.load_w * is_kept,
            unknown_load_w=np.where(is_kept, readings.unknown_load_w, self._tiers.planned_load_w),
            uncontrolled_va=readings.uncontrolled_va * is_kept,
            device_va=readings.device_va + excess_w * ~is_kept,
            absorbed_var=readings.absorbed_var * is_kept,
            has_load=readings.has_load & is_kept,
        )

    def restrict_state(self, state: State, gap_pu: Float32Array) -> State | None:
        """Return `state` if the unconfirmed readings are true, or None if there is none.

        `gap_pu`, of shape (2, homes), is how much worse than its cell each home reads on each side.
        """
        if self._unconfirmed_va is None and not gap_pu.any():
            return None
        tiers, trees = self._tiers, self._tiers.cells.trees
        had_room = state.cells.voltage_room_pu > 0
        if self._unconfirmed_va is not None:
            state = self._add_powers(state, self._unconfirmed_va)
        is_on_phase = PHASE_SHARE[trees.connection_set, : trees.phase_count, None] > 0
        loss_pu = np.zeros_like(state.cells.voltage_room_pu)
        home_gap_pu = gap_pu.T[:, None] * is_on_phase
        np.maximum.at(loss_pu, get_connection_buses(tiers.cells.forest), home_gap_pu)
        room_pu = state.cells.voltage_room_pu - loss_pu
        is_full = np.logical_or.reduceat(
            (had_room & (room_pu <= 0)).any(axis=1), trees.bus_start[:-1]
        )
        self.is_withheld = self.is_withheld | trees.expand_to_connections(is_full.T)
        return state._replace(cells=state.cells._replace(voltage_room_pu=room_pu))

    def _compare_voltages(
        self, voltage_pu: Float32Array, other_va: Phasors, power_va: Phasors, is_working: BoolArray
    ) -> tuple[BoolArray, BoolArray]:
        """Mark the cells' homes where other voltages show `power_va`, and its absence."""
        tiers, trees = self._tiers, self._tiers.cells.trees
        without_pu, with_pu = (
            gather_voltages(trees, solve_tiers(tiers, each_va, 0.0).voltage_pu)
            for each_va in (other_va, other_va + power_va)
        )
        error_pu = gather_voltages(trees, tiers.cell_prior_pu.max(axis=2)) + METER_ERROR_PU
        effect_pu = abs(with_pu - without_pu)
        shown_pu = (voltage_pu - without_pu) * np.sign(with_pu - without_pu)
        is_shown = shown_pu > np.maximum(_CONFIRMING_FRACTION * effect_pu, error_pu)
        is_absent = is_working & (effect_pu > OUTLIER_GAP_PU + error_pu)
        is_absent &= shown_pu < _CONTRADICTING_FRACTION * effect_pu
        return (
            count_by_cell(trees, is_shown & (power_va == 0)) > 0,
            count_by_cell(trees, is_absent) >= WITNESS_COUNT,
        )

    def _add_powers(self, state: State, power_va: Phasors) -> State:
        """Flows gain `power_va`. The voltage rows of its own cell gain its harm."""
        tiers, trees = self._tiers, self._tiers.cells.trees
        before, after = (
            solve_tiers(tiers, each_va, 0.0)
            for each_va in (state.uncontrolled_va, state.uncontrolled_va + power_va)
        )
        has_power = np.logical_or.reduceat(power_va != 0, trees.connection_start[:-1])
        harm_pu = ((after.voltage_pu - before.voltage_pu)[..., None] * SIDE_SIGNS).clip(0)
        room_pu = state.cells.voltage_room_pu - (harm_pu.T * trees.expand_to_buses(has_power)).T
        cells = _add_flow(state.cells, after.flow_va - before.flow_va)
        feeders = _add_flow(state.feeders, after.feeder_flow_va - before.feeder_flow_va)
        return state._replace(cells=cells._replace(voltage_room_pu=room_pu), feeders=feeders)


def _add_flow(state: TierState, flow_va: Phasors) -> TierState:
    return state._replace(
        flow_w=state.flow_w + (flow_va.real[..., None] * SIDE_SIGNS).clip(0),
        flow_var=state.flow_var + abs(flow_va.imag)[..., None],
    )
