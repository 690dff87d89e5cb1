"""The voltage that a nearly full branch needs, because its load draws more current at a lower one.

Each result has the shape of voltage rows. It is infinite on the upper side, and where the lower
voltage limit comes first.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.estimation import TierState
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array

# Of its rating, what a study may add to a branch that the assumed load may overload.
_LEAST_LOADING_ROOM: Final = 3e-4
# Likewise for leases, at measured load. A row without any room would stop its feeder's growth.
_OVERLOADED_ROOM: Final = 1e-3


def compute_lease_room_pu(
    tier: TierState, rating_va: Float32Array, planning: Planning
) -> Float32Array:
    """Return how far each voltage may fall. Only a surely overloaded branch has a least room."""
    needed_pu = _compute_needed_pu(tier, rating_va)
    highest_pu = planning.voltage_max_pu - tier.voltage_room_pu[..., EXPORT]
    least_loading = np.float32(_OVERLOADED_ROOM) * (needed_pu > highest_pu)
    return _compute_room_pu(tier, needed_pu, least_loading, planning)


def compute_feeder_room_pu(tiers: Tiers, state: TierState) -> Float32Array:
    """Return how far each MV voltage may fall, for the branches that the bus supplies.

    A branch's flow rows already stop import below it, and export there relieves it. So its bound
    goes to the bus above it, or above the highest branch on its path that load may overload.
    Every bound keeps a least room, because export on one phase lowers another slightly.
    """
    planning, parents = tiers.planning, tiers.feeders.trees.branches["parent"]
    state = state._replace(voltage_room_pu=state.voltage_room_pu + tiers.feeder_margin_pu)
    needed_pu = _compute_needed_pu(state, tiers.feeder_current_rating_va)
    room_pu = _compute_room_pu(state, needed_pu, _OVERLOADED_ROOM, planning)
    lowest_pu = planning.voltage_min_pu + state.voltage_room_pu[..., IMPORT]
    loading = np.hypot(state.flow_w.clip(0), state.flow_var) / tiers.feeder_current_rating_va
    is_overloaded = loading[..., IMPORT] >= lowest_pu
    max_room_pu = np.full_like(room_pu, np.inf)
    for bus, phase in np.argwhere(np.isfinite(room_pu[..., IMPORT])).tolist():
        highest = ancestor = bus
        while parents[ancestor] != ancestor:
            ancestor = parents[ancestor]
            highest = ancestor if is_overloaded[ancestor, phase] else highest
        if parents[highest] != highest:
            row = parents[highest], phase, IMPORT
            max_room_pu[row] = min(max_room_pu[row], room_pu[bus, phase, IMPORT])
    return max_room_pu


def compute_study_room_pu(
    tier: TierState, rating_va: Float32Array, planning: Planning
) -> Float32Array:
    """Return how far each voltage may fall at the load bound."""
    return _compute_room_pu(
        tier, _compute_needed_pu(tier, rating_va), _LEAST_LOADING_ROOM, planning
    )


def _compute_needed_pu(tier: TierState, rating_va: Float32Array) -> Float32Array:
    loading_pu = np.sqrt(tier.flow_w**2 + tier.flow_var**2) / rating_va
    return np.asarray(np.maximum(loading_pu[..., EXPORT], loading_pu[..., IMPORT]))


def _compute_room_pu(
    tier: TierState,
    needed_pu: Float32Array,
    least_loading: Float32Array | float,
    planning: Planning,
) -> Float32Array:
    room_pu = np.full_like(tier.voltage_room_pu, np.inf)
    is_full = needed_pu > planning.voltage_min_pu
    voltage_pu = (planning.voltage_min_pu + tier.voltage_room_pu[is_full, IMPORT]).clip(0)
    least_pu = (
        (least_loading * np.ones_like(needed_pu))[is_full] * voltage_pu**2 / needed_pu[is_full]
    )
    room_pu[is_full, IMPORT] = np.maximum(voltage_pu - needed_pu[is_full], least_pu)
    return room_pu
