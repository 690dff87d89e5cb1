"""What settled volt-var curves add to the box rows of both tiers.

Invariant: a row counts the harm of every curve that may be enabled, and only the relief of those
that meters have shown. Each is the row's worst corner with the curves, less that without them.

Relief and harm both grow with the box. So relief is solved for the charges, which no round lowers,
and harm for a box that the round does not exceed.

A home whose default is de-energised loses its var together with its export. So its relief counts
only as far as it offsets that export's own effect on a row, as commanded absorption does.
"""

from collections.abc import Generator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.curves.corners import (
    bound_corners,
    compute_absorption_relief_pu,
    fill_corner_powers,
)
from cellvpp.envelopes.curves.inverters import Devices
from cellvpp.envelopes.curves.settling import (
    CurveSolver,
    compute_feeder_phase_shares,
    list_exporting_phases,
)
from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.flows import get_case_zeros
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import (
    DE_ENERGISED_W,
    EXPORT,
    IMPORT,
    BoolArray,
    Float32Array,
    Int32Array,
)

# The part of a row's relief that counts. The rest covers inverters that reboot.
_RELIEF_FRACTION: Final = np.float32(0.85)


class Responses(NamedTuple):
    """The last axis is the home."""

    rating_va: Float32Array  # of the running inverters whose curve may be enabled
    credited_va: Float32Array  # the part of that whose relief counts
    is_absorbing: BoolArray  # on command, in proportion to its net export
    charges_w: Int32Array  # (2, homes)
    largest_w: Int32Array  # (2, homes) the most that the round may issue; at least `charges_w`
    can_switch: BoolArray  # it can be de-energised
    is_default_off: BoolArray  # so its curve stops when its lease ends

    @classmethod
    def create_empty(cls, is_absorbing: BoolArray) -> "Responses":
        """Return the responses of homes that have no curve and no power."""
        zero_va, is_set = np.zeros(len(is_absorbing), np.float32), np.zeros_like(is_absorbing)
        limits_w = np.full((2, len(is_absorbing)), DE_ENERGISED_W, np.int32)
        return cls(zero_va, zero_va, is_absorbing, limits_w, limits_w, is_set, is_set)


class CurveCorrection:
    """Keeps each corner's responses, from which its next solution starts."""

    def __init__(self, tiers: Tiers) -> None:
        self._shares = compute_feeder_phase_shares(tiers), list_exporting_phases(tiers).T.copy()
        shape = len(tiers.planned_load_w), 2**tiers.cells.trees.phase_count
        self._harm_fractions, self._relief_fractions = np.zeros((2, *shape), np.float32)
        self._case_zeros = get_case_zeros(shape[1])

    def correct_state(
        self, solver: CurveSolver, state: State, capacity_w: Float32Array, responses: Responses
    ) -> Generator[None, None, State]:
        """Return `state` with the curves' voltages, and their largest reactive flows."""
        has_power = (capacity_w[EXPORT] > 0) | (capacity_w[IMPORT] > 0) | (responses.rating_va > 0)
        devices = solver.select_devices(has_power, len(self._case_zeros))
        homes = state.load_w, capacity_w, responses.is_absorbing
        fill_corner_powers(devices, homes, responses.largest_w, self._shares, self._case_zeros)
        harm_pu, flow_var = yield from self._solve_corners(
            solver, devices, responses.rating_va, self._harm_fractions
        )
        relief_pu = np.zeros_like(harm_pu)
        if responses.credited_va.any():
            fill_corner_powers(devices, homes, responses.charges_w, self._shares, self._case_zeros)
            relief_pu, _ = yield from self._solve_corners(
                solver,
                devices,
                responses.credited_va,
                self._relief_fractions,
                responses.is_default_off,
            )
        effect_pu = np.maximum(harm_pu, relief_pu)
        effect_pu = np.maximum(effect_pu, _RELIEF_FRACTION * effect_pu)
        bus_count = len(state.cells.flow_w)
        tier_buses = (state.cells, np.s_[:bus_count]), (state.feeders, np.s_[bus_count:])
        cells, feeders = (
            tier._replace(
                voltage_room_pu=tier.voltage_room_pu - effect_pu[buses],
                flow_var=np.maximum(tier.flow_var, flow_var[buses, :, None]),
            )
            for tier, buses in tier_buses
        )
        rooms_pu = tuple(room_pu - effect_pu[:bus_count] for room_pu in state.possible_rooms_pu)
        return state._replace(cells=cells, feeders=feeders, possible_rooms_pu=rooms_pu)

    def _solve_corners(
        self,
        solver: CurveSolver,
        devices: Devices,
        rating_va: Float32Array,
        fractions: Float32Array,
        may_stop: BoolArray | bool = False,
    ) -> Generator[None, None, tuple[Float32Array, Float32Array]]:
        """Return the effect on each voltage row, and each branch's largest reactive flow.

        The ratings have their own margin for commanded absorption, so that flow omits it.
        """
        yield
        unity = solver.solve_cases(devices, np.zeros_like(rating_va), fractions)
        settled = yield from solver.settle_cases(devices, rating_va, fractions)
        yield
        if (stopping_va := rating_va * may_stop).any():
            firm, firm_va = unity, rating_va - stopping_va
            if firm_va.any():
                firm = solver.solve_cases(devices, firm_va, fractions)
            settled = settled._replace(voltage_pu=firm.voltage_pu)
        relief_pu = compute_absorption_relief_pu(solver.tiers, (devices, stopping_va, fractions))
        yield
        return bound_corners(unity, settled, solver.idle.flow_va, relief_pu, self._case_zeros)
