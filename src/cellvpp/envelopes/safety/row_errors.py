"""Lowers the voltage rows that readings prove to be wrong, whatever the cause.

A row claims that no powers inside the charges take its bus beyond N plus their usage. N contains
the bus's own reading, so neither a false meter nor a change of load can refute that claim. Only an
effect of devices that the row understates can.

Invariant: once readings beyond a limit have refuted a row twice, `_CONFIRMATION_S` apart, the room
of its cell, phase and side is at most the present usage less the excess. So leases fall until the
reading is inside the limit, or until they have only the least room.
"""

import math
from typing import Final

import numpy as np

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.excursions import Excesses
from cellvpp.envelopes.safety.network import PHASE_SHARE
from cellvpp.envelopes.safety.rows import CellRows
from cellvpp.envelopes.safety.sweeps import VOLTAGE, compute_usage
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import Float32Array, Int32Array

_CONFIRMATION_S: Final = 10.0  # the lag of a volt-var curve, whose rows hold once it has settled
_MAX_GAP_S: Final = 30.0  # between two refutations, because a dispatch varies the power
_MEMORY_S: Final = 1200.0  # the time constant with which an error is forgotten
_LEAST_ERROR_PU: Final = 0.0005  # the rounding of a reading


class RowErrors:
    """`error_pu`, of shape (cells, P, 2), is what each cell's voltage rows lose."""

    def __init__(self, trees: Trees) -> None:
        self._trees, shape = trees, (len(trees.bus_start) - 1, trees.phase_count, 2)
        self.error_pu: Float32Array = np.zeros(shape, np.float32)
        self._first_refuted_s, self._last_refuted_s = np.full((2, *shape), -np.inf)
        self._updated_s = -math.inf

    def restrict_state(self, state: State) -> State:
        if not self.error_pu.any():
            return state
        error_pu = self._trees.expand_to_buses(self.error_pu)
        return state._replace(
            cells=state.cells._replace(voltage_room_pu=state.cells.voltage_room_pu - error_pu),
            possible_rooms_pu=tuple(room_pu - error_pu for room_pu in state.possible_rooms_pu),
        )

    def add_sample(
        self, rows: CellRows, charges_w: Int32Array, excesses: Excesses, now_s: float
    ) -> None:
        """`rows` must have the state that `restrict_state` returned for this sample."""
        added_pu = np.zeros_like(self.error_pu)
        if len(excesses.homes):
            _measure_errors(rows, charges_w, excesses, added_pu)
        is_refuted = added_pu > _LEAST_ERROR_PU
        self._first_refuted_s[self._last_refuted_s + _MAX_GAP_S < now_s] = now_s
        self._last_refuted_s[is_refuted] = now_s
        is_confirmed = (self._first_refuted_s + _CONFIRMATION_S <= now_s) | (self.error_pu > 0)
        self.error_pu *= np.float32(math.exp((self._updated_s - now_s) / _MEMORY_S))
        self.error_pu += (added_pu + np.float32(METER_ERROR_PU)) * (is_refuted & is_confirmed)
        self.error_pu[self.error_pu < _LEAST_ERROR_PU] = 0
        self._updated_s = now_s


def _measure_errors(
    rows: CellRows, charges_w: Int32Array, excesses: Excesses, error_pu: Float32Array
) -> None:
    """Raise `error_pu` to how far each reading is beyond all that its phases' rows admit."""
    trees, (homes, sides, excess_pu) = rows.trees, excesses
    cells = trees.connection_start.searchsorted(homes, side="right") - 1
    selected = np.unique(cells).astype(np.int32)
    usage_pu = compute_usage(trees, charges_w, selected, rows.reach)[VOLTAGE]
    allowance_pu = rows.compute_terminal_effect_pu(charges_w)[cells, :, sides]
    own = trees.bus_start[cells] + trees.connection_bus[homes], slice(None), sides
    used_pu = rows.gains.values[own] * usage_pu[own] + allowance_pu * rows.tiers.ratio[cells, None]
    slack_pu = rows.state.cells.voltage_room_pu[own] - used_pu
    is_on_phase = PHASE_SHARE[trees.connection_set[homes], : trees.phase_count] > 0
    own_pu = excess_pu + slack_pu.min(axis=1, where=is_on_phase, initial=np.inf)
    indices, phases = np.nonzero(is_on_phase)
    np.maximum.at(error_pu, (cells[indices], phases, sides[indices]), own_pu[indices])
