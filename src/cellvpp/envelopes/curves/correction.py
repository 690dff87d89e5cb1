"""What settled volt-var curves add to the box rows of both tiers.

Invariant: a row counts the harm of every curve that may be enabled, and only the relief of those
that meters have shown. Each is the row's worst corner with the curves, less that without them.

Relief and harm both grow with the box. So relief is solved for the charges, which no round lowers,
and harm for a box that the round does not exceed.

A home whose default is de-energised loses its var together with its export. So its relief counts
only as far as it offsets that export's own effect on a row, as commanded absorption does.
"""

from collections.abc import Generator
from typing import Any, NamedTuple

import numpy as np

from cellvpp.envelopes.curves import corners
from cellvpp.envelopes.curves.absorption import AbsorptionSpace, AbsorptionTrees
from cellvpp.envelopes.curves.inverters import Curve
from cellvpp.envelopes.curves.settling import IdleSolution, list_exporting_phases
from cellvpp.envelopes.curves.tree_flows import (
    Network,
    Sizes,
    Solution,
    Space,
    allocate_aligned,
    index_feeder_shares,
    list_tree_steps,
)
from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import DE_ENERGISED_W, BoolArray, Float32Array, Int32Array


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
        self._tiers, self._sizes = tiers, Sizes.from_tiers(tiers)
        self._share_rows, phase_shares = index_feeder_shares(tiers)
        shares = np.tile(phase_shares @ list_exporting_phases(tiers).T, 2)
        self._shares = allocate_aligned(shares.shape, np.float32)
        self._shares[:] = shares
        self._absorption = AbsorptionTrees.from_tiers(tiers)
        lane_count, phase_count = shares.shape[1], tiers.cells.trees.phase_count
        self._memory = corners.Memory(
            allocate_aligned((len(self._share_rows), lane_count), np.float32, is_zero=True),
            np.zeros((len(tiers.ratio), 2, phase_count, lane_count), np.float32),
        )
        self._memory.terminal_pu[:, 0] = 1

    def correct_state(
        self, idle: IdleSolution, state: State, capacity_w: Float32Array, responses: Responses
    ) -> Generator[None, None, State]:
        """Return `state` with the curves' voltages, and their largest reactive flows."""
        tiers = self._tiers
        curve, network = (
            Curve.from_points(tiers.planning.volt_var),
            Network.from_tiers(tiers, idle.supply),
        )
        model = corners.Model(curve, self._shares, idle.injected_va, idle.offset_pu, idle.flow_var)
        inputs = self._describe_homes(state, capacity_w, responses), model, self._absorption
        effect_pu, flow_var = results = tuple(np.zeros((2, *idle.offset_pu.shape, 2), np.float32))
        flow_var[..., 0] = flow_var[..., 1] = abs(idle.flow_var)
        scratch = self._allocate_scratch()
        for trees in list_tree_steps(tiers):
            yield
            corners.bound_corners(network, trees, inputs, self._memory, scratch, results)
        bus_count = len(state.cells.flow_w)
        tier_buses = (state.cells, np.s_[:bus_count]), (state.feeders, np.s_[bus_count:])
        cells, feeders = (
            tier._replace(
                voltage_room_pu=tier.voltage_room_pu - effect_pu[buses],
                flow_var=np.maximum(tier.flow_var, flow_var[buses]),
            )
            for tier, buses in tier_buses
        )
        rooms_pu = tuple(room_pu - effect_pu[:bus_count] for room_pu in state.possible_rooms_pu)
        return state._replace(cells=cells, feeders=feeders, possible_rooms_pu=rooms_pu)

    def _describe_homes(
        self, state: State, capacity_w: Float32Array, responses: Responses
    ) -> corners.Homes:
        def convert_array(values: Any, dtype: Any) -> Any:
            return np.require(values, dtype, ["C", "W"])

        trees = self._tiers.cells.trees
        return corners.Homes(
            trees.connection_start,
            trees.connection_bus,
            trees.connection_set,
            self._share_rows,
            convert_array(state.load_w, np.float32),
            convert_array(capacity_w, np.float32),
            convert_array(responses.is_absorbing, np.bool_),
            convert_array(responses.is_default_off, np.bool_),
            (
                convert_array(responses.largest_w, np.int32),
                convert_array(responses.charges_w, np.int32),
            ),
            (
                convert_array(responses.rating_va, np.float32),
                convert_array(responses.credited_va, np.float32),
            ),
        )

    def _allocate_scratch(self) -> corners.Scratch:
        sizes, (phase_count, lane_count) = self._sizes, self._memory.terminal_pu.shape[2:]
        return corners.Scratch(
            Space.allocate(sizes, phase_count, lane_count, lane_count),
            tuple(
                Solution.allocate(sizes, phase_count, lane_count)
                for _ in range(corners.SOLUTION_COUNT)
            ),
            np.empty(sizes.home_count, corners.DEVICE_DTYPE),
            allocate_aligned((1,), corners.get_bounds_dtype(phase_count)),
            AbsorptionSpace.allocate(self._absorption, sizes, phase_count),
        )
