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
from cellvpp.envelopes.safety.network import PHASE_SHARE
from cellvpp.envelopes.safety.outliers import WITNESS_COUNT, CellHomes, SampleCounter
from cellvpp.envelopes.safety.residuals import OUTLIER_GAP_PU, gather_voltages
from cellvpp.envelopes.safety.tier_flows import solve_tiers
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import SIDE_SIGNS
from cellvpp.grid.importers.connections import MAX_HOME_LOAD_W
from cellvpp.numerics.arrays import BoolArray, Float32Array
from cellvpp.numerics.compiler import noalias_kernel

# Fractions of the effect that a power should have on another home's voltage.
_CONFIRMING_FRACTION: Final = 0.5
_CONTRADICTING_FRACTION: Final = 0.25


class UnconfirmedReadings:
    """A power is suspect if it exceeds a home's largest load, plus any that the model reserves."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers, self._samples = tiers, SampleCounter(tiers.cells.trees)
        planned_w = tiers.planning.compute_load_bound_w(1).clip(MAX_HOME_LOAD_W)
        self._largest_va = np.float32(planned_w) + 2 * tiers.reserved_loads.largest_w
        # The active and reactive power and the voltage of the previous sample.
        self._previous = tuple(np.zeros(len(self._largest_va), np.float32) for _ in range(3))
        self._unconfirmed_va: Phasors | None = None
        # The homes whose power is removed, and each direction that a cell then has no room for.
        self.is_withheld: BoolArray = np.zeros(len(self._largest_va), np.bool_)  # or (2, homes)
        # The homes whose power is not removed, and whose load is confirmed or below the threshold.
        self.is_load_accepted: BoolArray = ~self.is_withheld

    def remove_powers(
        self, readings: Readings, has_shown_load: BoolArray | bool = False
    ) -> Readings:
        """Return `readings`, in which each suspect power that is not confirmed is unknown.

        `has_shown_load` marks the homes whose `unread_load_w` comes from their net import.
        """
        is_suspect, is_new = np.empty((2, len(self._largest_va)), np.bool_)
        _find_suspects(
            readings.uncontrolled_va.view(np.float32),
            (readings.unknown_load_w, readings.load_w, readings.voltage_pu, self._largest_va),
            readings.has_load | has_shown_load,
            self._previous,
            (is_suspect, is_new),
        )
        self.is_withheld, self._unconfirmed_va = is_suspect, None
        # A load that the net power does not show is no suspect, so no voltage can confirm it.
        self.is_load_accepted = is_suspect | (readings.load_w <= self._largest_va)
        if not (suspects := self._samples.add_sample(is_suspect, is_new)):
            return readings
        cells, is_confirmed, is_working = suspects
        power_va = self._previous[0] + np.complex64(1j) * self._previous[1]
        # A shown load is in `power_va`, but in no phasor of `readings`.
        shown_w = readings.unread_load_w * is_suspect
        excess_w = readings.uncontrolled_va.real - power_va.real - shown_w
        other_va = readings.uncontrolled_va - np.complex64(1j) * readings.absorbed_var
        other_va = other_va + readings.device_va - power_va * is_suspect - shown_w
        is_shown, is_absent = self._compare_voltages(
            readings.voltage_pu, (other_va, power_va * is_suspect), cells, is_working
        )
        is_kept, is_unconfirmed = ~is_suspect, np.zeros_like(is_suspect)
        is_kept[cells.homes] |= is_shown | (is_confirmed & ~is_absent)
        self.is_withheld = ~is_kept
        self.is_load_accepted &= is_kept
        is_unconfirmed[cells.homes] = self.is_withheld[cells.homes] & ~is_absent
        if is_unconfirmed.any():
            self._unconfirmed_va = power_va * is_unconfirmed
        bound_w = self._tiers.bound_unread_load_w(self.is_withheld)
        return readings._replace(
            load_w=readings.load_w * is_kept,
            unknown_load_w=np.where(is_kept, readings.unknown_load_w, bound_w),
            unread_load_w=np.where(is_kept | readings.has_load, readings.unread_load_w, bound_w),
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
        homes = np.flatnonzero(gap_pu.any(axis=0))
        is_on_phase = PHASE_SHARE[trees.connection_set[homes], : trees.phase_count, None] > 0
        loss_pu = np.zeros_like(state.cells.voltage_room_pu)
        buses = trees.slots["bus"][trees.connection_slot[homes]]
        np.maximum.at(loss_pu, buses, gap_pu.T[homes, None] * is_on_phase)
        room_pu = state.cells.voltage_room_pu - loss_pu
        buses, _, sides = np.unravel_index(np.flatnonzero(had_room & (room_pu <= 0)), room_pu.shape)
        is_full = np.zeros((len(tiers.ratio), 2), np.bool_)
        is_full[trees.bus_start.searchsorted(buses, side="right") - 1, sides] = True
        self.is_withheld = self.is_withheld | trees.expand_to_connections(is_full.T)
        return state._replace(cells=state.cells._replace(voltage_room_pu=room_pu))

    def _compare_voltages(
        self,
        voltage_pu: Float32Array,
        powers_va: tuple[Phasors, Phasors],
        cells: CellHomes,
        is_working: BoolArray,
    ) -> tuple[BoolArray, BoolArray]:
        """Mark the homes of `cells` where other voltages show the suspect power, and its absence.

        `powers_va` has all other power, and then that power.
        """
        tiers, trees = self._tiers, self._tiers.cells.trees
        (other_va, power_va), homes = powers_va, cells.homes
        without_pu, with_pu = (
            gather_voltages(trees, solve_tiers(tiers, each_va, 0.0).voltage_pu)[homes]
            for each_va in (other_va, other_va + power_va)
        )
        error_pu = gather_voltages(trees, tiers.cell_prior_pu.max(axis=2))[homes] + METER_ERROR_PU
        effect_pu = abs(with_pu - without_pu)
        shown_pu = (voltage_pu[homes] - without_pu) * np.sign(with_pu - without_pu)
        is_shown = shown_pu > np.maximum(_CONFIRMING_FRACTION * effect_pu, error_pu)
        is_absent = is_working & (effect_pu > OUTLIER_GAP_PU + error_pu)
        is_absent &= shown_pu < _CONTRADICTING_FRACTION * effect_pu
        return (
            cells.sum_by_cell(is_shown & (power_va[homes] == 0)) > 0,
            cells.sum_by_cell(is_absent) >= WITNESS_COUNT,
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


@noalias_kernel
def _find_suspects(
    uncontrolled: Float32Array,
    sample: tuple[Float32Array, Float32Array, Float32Array, Float32Array],
    has_power: BoolArray,
    previous: tuple[Float32Array, ...],
    masks: tuple[BoolArray, BoolArray],
) -> None:
    """Replace `previous`, and mark the suspects and the homes whose reading has changed.

    `uncontrolled` has each home's active and then its reactive power.
    """
    (unknown_load_w, load_w, voltages_pu, largest_va), (suspects, is_new) = sample, masks
    previous_w, previous_var, previous_pu = previous
    for home in range(len(load_w)):
        own_w, power_var, voltage_pu = (
            uncontrolled[2 * home],
            uncontrolled[2 * home + 1],
            voltages_pu[home],
        )
        # Import beyond an envelope is in `device_va` and `unknown_load_w`, which also has export's.
        power_w = own_w - (unknown_load_w[home] - own_w - load_w[home])
        squared_va = power_w * power_w + power_var * power_var
        is_suspect = (squared_va > largest_va[home] * largest_va[home]) & has_power[home]
        has_new_power = (power_w != previous_w[home]) | (power_var != previous_var[home])
        has_new_voltage = abs(voltage_pu - previous_pu[home]) > 0
        suspects[home], is_new[home] = is_suspect, has_new_power if is_suspect else has_new_voltage
        previous_w[home], previous_var[home], previous_pu[home] = power_w, power_var, voltage_pu
