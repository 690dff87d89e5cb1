"""How far a regulator's tap follows the homes that supply their own load, at the planning bounds.

Invariant: no limit of zero or more bounds that power, and it may start or end before a tap moves.
So a regulated bus may be beyond its band by the drop of all homes' active load above it.
"""

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import Network, sum_paths
from cellvpp.numerics.arrays import IMPORT, BoolArray


def add_self_supply(
    mv: Network, planning: Planning, is_selected: BoolArray | bool = True
) -> Network:
    """Return `mv` with that swing in the zones of the marked trees."""
    if not len(mv.zones):
        return mv
    branches, zones = mv.branches, mv.zones.copy()
    resistance_pu, reactance_pu = (
        abs(branches[name][:, 0, -1]) for name in ("resistance_pu", "reactance_pu")
    )
    total_pu = (resistance_pu + planning.reactive_ratio * reactance_pu).clip(1e-30)
    swing = branches["metered_deviation"][..., IMPORT].max(axis=1) * resistance_pu / total_pu
    sum_paths(mv.bus_start, branches["parent"].astype(np.int32), swing)
    bus_counts = np.diff(mv.bus_start)
    swing *= np.broadcast_to(is_selected, len(bus_counts)).repeat(bus_counts)
    zones["band_deviation"] += (swing * zones["last_tap_gain"][:, IMPORT])[:, None]
    return mv._replace(zones=zones)
