"""The load in the network file beyond the planning bound, which homes' meters measure.

Invariant: on each phase of a bus, the unread homes reserve all of that load which may be theirs.
So load with no recorded owner, as in a model of release 0.6.0, is divided among them alone.
"""

import numpy as np

from cellvpp.envelopes.safety.network import get_connection_buses
from cellvpp.grid.metered_power import divide_bus_power, mark_home_phases, separate_owned_power
from cellvpp.grid.model import FIXED_LOAD_W, Grid
from cellvpp.numerics.arrays import BoolArray, Float32Array


class ReservedLoads:
    """`largest_w` has the most that each home may have of it."""

    def __init__(self, grid: Grid) -> None:
        self._owned_w = 1000 * np.resize(grid.metered_loads.metered_load_kw, grid.home_count)
        self.largest_w: Float32Array = self._owned_w
        self._homes = np.zeros(0, np.int64)  # at the buses with load that no home owns
        if not grid.lv.metered_power.size:
            return
        bus_w = separate_owned_power(grid)[1][FIXED_LOAD_W]
        buses, is_connected = get_connection_buses(grid.lv), mark_home_phases(grid.lv)
        homes = self._homes = np.flatnonzero(bus_w[buses].any(axis=1))
        used_buses, self._buses = np.unique(buses[homes], return_inverse=True)
        self._bus_w, self._is_connected = bus_w[used_buses], is_connected[homes]
        phase_w = bus_w[buses].min(axis=1, where=is_connected, initial=np.inf)
        self.largest_w = (self._owned_w + is_connected.sum(axis=1) * phase_w).astype(np.float32)

    def compute_unread_w(self, is_unread: BoolArray) -> Float32Array:
        """Return what each home reserves, while only those of `is_unread` have no load reading."""
        load_w: Float32Array = self._owned_w * is_unread
        if len(selected := np.flatnonzero(is_unread[self._homes])):
            homes = self._buses[selected], self._is_connected[selected]
            load_w[self._homes[selected]] += divide_bus_power(self._bus_w[None], *homes)[0]
        return load_w
