"""The voltage that a nearly full branch needs, because its load draws more current at a lower one.

Each result has the shape of voltage rows. It is infinite on the upper side, and where the lower
voltage limit comes first.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.estimation import TierState
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array

# Of its rating, what a study may add to a branch that the assumed load may overload.
_LEAST_LOADING_ROOM: Final = 3e-4


def compute_lease_room_pu(
    tier: TierState, rating_va: Float32Array, planning: Planning
) -> Float32Array:
    """Return how far each voltage may fall. A branch that is surely overloaded sets no bound."""
    needed_pu = _compute_needed_pu(tier, rating_va)
    highest_pu = planning.voltage_max_pu - tier.voltage_room_pu[..., EXPORT]
    return _compute_room_pu(tier, needed_pu * (needed_pu <= highest_pu), 0.0, planning)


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
    tier: TierState, needed_pu: Float32Array, least_loading: float, planning: Planning
) -> Float32Array:
    room_pu = np.full_like(tier.voltage_room_pu, np.inf)
    is_full = needed_pu > planning.voltage_min_pu
    voltage_pu = (planning.voltage_min_pu + tier.voltage_room_pu[is_full, IMPORT]).clip(0)
    least_pu = least_loading * voltage_pu**2 / needed_pu[is_full]
    room_pu[is_full, IMPORT] = np.maximum(voltage_pu - needed_pu[is_full], least_pu)
    return room_pu
