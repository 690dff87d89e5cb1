"""The largest load that each home can physically draw. A larger reading is false."""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.network import PHASE_SHARE, get_connection_buses
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import accumulate_paths
from cellvpp.model.valid_ranges import MAX_LOAD_W
from cellvpp.numerics.arrays import PHASORS, Int32Array

# Any home may draw this beyond its planned load, so a wrong record of the network hides no load.
_SERVICE_VA: Final = 3 * 230 * 100
_PLANNED_LOAD_FACTOR: Final = 2.0
_TRANSFORMER_OVERLOAD_FACTOR: Final = 1.5
# With |Z| * |S| above this, a lagging load has no AC solution from a source at 1 pu.
_COLLAPSE_PU: Final = 0.5


def compute_possible_load_va(tiers: Tiers) -> Int32Array:
    """Return the most that each home's transformer and path can supply to it alone, as (homes,)."""
    lv, planning = tiers.grid.lv, tiers.planning
    phases = slice(lv.resistance_pu.shape[1])
    share = PHASE_SHARE[: 2**phases.stop - 1, phases] * PHASORS[phases]  # (phase sets, P)
    impedance_pu = lv.resistance_pu + 1j * lv.reactance_pu
    set_pu = np.einsum("si,bij,sj->bs", share.conj(), impedance_pu, share, optimize=True)
    phase_sets = tiers.cells.trees.connection_set
    path_pu = abs(accumulate_paths(lv, set_pu)[get_connection_buses(lv), phase_sets])
    possible_va = _COLLAPSE_PU / path_pu.clip(_COLLAPSE_PU / MAX_LOAD_W)
    if planning.thermal_limits:
        rating_va = lv.rating_va[lv.bus_start[:-1]].repeat(np.diff(lv.connection_start))
        rating_va = rating_va * np.count_nonzero(share, axis=1)[phase_sets]
        possible_va = np.minimum(possible_va, _TRANSFORMER_OVERLOAD_FACTOR * rating_va)
    planned_w = planning.compute_load_bound_w(1) + tiers.reserved_loads.largest_w
    least_va = _SERVICE_VA + _PLANNED_LOAD_FACTOR * planned_w
    return np.asarray(np.maximum(possible_va, least_va).clip(max=MAX_LOAD_W).round(), np.int32)
