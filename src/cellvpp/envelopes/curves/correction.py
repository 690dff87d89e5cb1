"""What settled volt-var curves add to the box rows of both tiers.

Invariant: a row counts the harm of every curve that may be enabled, and only the relief of those
that meters have shown. Each is the row's worst corner with the curves, less that without them.

Relief and harm both grow with the box. So relief is solved for the charges, which no round lowers,
and harm for a box that the round does not exceed.
"""

from collections.abc import Generator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.curves.settling import CurveSolver, list_corner_shares
from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.sweeps import Reach
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W, SIDE_SIGNS
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array

# The part of a row's relief that counts. The rest covers inverters that reboot.
_RELIEF_FRACTION: Final = np.float32(0.85)


class Responses(NamedTuple):
    """The last axis is the home."""

    rating_va: Float32Array  # of the running inverters whose curve may be enabled
    credited_va: Float32Array  # the part of that whose relief counts
    is_absorbing: BoolArray  # on command, in proportion to its net export
    charges_w: Int32Array  # (2, homes)
    largest_w: Int32Array  # (2, homes) the most that the round may issue; at least `charges_w`
    has_curve: BoolArray  # even if its inverters are not running
    can_switch: BoolArray  # it can be de-energised


class CurveCorrection:
    """Keeps each corner's responses, from which its next solution starts."""

    def __init__(self, tiers: Tiers) -> None:
        self._shares = list_corner_shares(tiers)
        self._harm_fractions, self._relief_fractions = np.zeros((2, *self._shares.shape), "f4")

    def correct_state(
        self, solver: CurveSolver, state: State, capacity_w: Float32Array, responses: Responses
    ) -> Generator[None, None, State]:
        """Return `state` with the curves' voltages, and their largest reactive flows."""
        reach, is_absorbing = Reach.from_load(state.load_w, capacity_w), responses.is_absorbing
        harm_pu, flow_var = yield from self._solve_corners(
            solver,
            self._list_corners(reach, responses.largest_w, is_absorbing),
            responses.rating_va,
            self._harm_fractions,
        )
        relief_pu = np.zeros_like(harm_pu)
        if responses.credited_va.any():
            relief_pu, _ = yield from self._solve_corners(
                solver,
                self._list_corners(reach, responses.charges_w, is_absorbing),
                responses.credited_va,
                self._relief_fractions,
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

    def _list_corners(
        self, reach: Reach, limits_w: Int32Array, is_absorbing: BoolArray
    ) -> np.ndarray:
        """Return the device power in each corner, of shape (corners, homes)."""
        reach_w = reach.compute_power_w(limits_w)
        power_w = self._shares * reach_w[EXPORT] - (1 - self._shares) * reach_w[IMPORT]
        absorbing_w = (power_w - reach.load_w[EXPORT]).clip(0) * is_absorbing
        return np.asarray(power_w - np.complex64(1j * ABSORBED_VAR_PER_W) * absorbing_w)

    def _solve_corners(
        self,
        solver: CurveSolver,
        corners_va: np.ndarray,
        rating_va: Float32Array,
        fractions: Float32Array,
    ) -> Generator[None, None, tuple[Float32Array, Float32Array]]:
        """Return the effect on each voltage row, and each branch's largest reactive flow.

        The ratings have their own margin for commanded absorption, so that flow omits it.
        """
        settled_pu = unity_pu = np.full((*solver.idle.voltage_pu.shape, 2), -np.inf, np.float32)
        flow_var = np.zeros_like(solver.idle.voltage_pu)
        for device_va, corner_fractions in zip(corners_va, fractions, strict=True):
            unity = solver.solve_flow(device_va)
            settled = yield from solver.settle_curves(device_va, rating_va, corner_fractions)
            unity_pu = np.maximum(unity_pu, unity.voltage_pu[..., None] * SIDE_SIGNS)
            settled_pu = np.maximum(settled_pu, settled.voltage_pu[..., None] * SIDE_SIGNS)
            curve_va = settled.flow_va - unity.flow_va + solver.idle.flow_va
            flow_var = np.maximum(flow_var, abs(curve_va.imag))
        return settled_pu - unity_pu, flow_var
