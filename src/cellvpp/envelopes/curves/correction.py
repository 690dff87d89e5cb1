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

from cellvpp.envelopes.curves.settling import CurveSolver, add_responses, list_corner_shares
from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.sweeps import VOLTAGE, Reach, compute_usage
from cellvpp.envelopes.safety.tiers import Tiers, add_absorption
from cellvpp.envelopes.safety.trees import ABSORBED_VAR_PER_W, SIDE_SIGNS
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
        may_stop: BoolArray | bool = False,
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
            signed_pu = settled.voltage_pu[..., None] * SIDE_SIGNS
            if (stopping_va := rating_va * may_stop).any():
                firm, firm_va = unity, rating_va - stopping_va
                if firm_va.any():
                    firm = solver.solve_flow(add_responses(device_va, firm_va, corner_fractions))
                signed_pu = firm.voltage_pu[..., None] * SIDE_SIGNS
                absorbing_w = -corner_fractions * stopping_va / np.float32(ABSORBED_VAR_PER_W)
                absorbing_w = np.minimum(absorbing_w, device_va.real).clip(0)
                signed_pu -= _compute_absorption_relief_pu(solver.tiers, absorbing_w)
            settled_pu = np.maximum(settled_pu, signed_pu)
            curve_va = settled.flow_va - unity.flow_va + solver.idle.flow_va
            flow_var = np.maximum(flow_var, abs(curve_va.imag))
        return settled_pu - unity_pu, flow_var


def _compute_absorption_relief_pu(tiers: Tiers, export_w: Float32Array) -> Float32Array:
    """Return how much less of each voltage row `export_w` uses if it absorbs, (buses, P, 2)."""
    power_w = np.stack([export_w, np.zeros_like(export_w)], dtype=np.float32)
    cell_pu, feeder_pu = (
        compute_usage(trees, each_w)[VOLTAGE]
        - compute_usage(add_absorption(trees, each_w[IMPORT]), each_w)[VOLTAGE]
        for trees, each_w in (
            (tiers.cells.trees, power_w),
            (tiers.feeders.trees, tiers.sum_ports(power_w)),
        )
    )
    cell_pu += tiers.cells.trees.expand_to_buses(tiers.refer_to_cells(feeder_pu))
    return np.asarray(np.vstack([cell_pu, feeder_pu]) / np.float32(tiers.planning.voltage_max_pu))
