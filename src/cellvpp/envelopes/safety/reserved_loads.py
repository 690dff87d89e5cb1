"""The power in the network file beyond the planning bound, which homes' meters measure.

Invariant: on each phase of a bus, the unread homes reserve all of that power which may be theirs.
So load with no recorded owner, as in a model of release 0.6.0, is divided among them alone.
"""

import math

import numpy as np

from cellvpp.grid.metered_power import (
    divide_bus_power,
    list_home_buses,
    mark_home_phases,
    separate_owned_power,
)
from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_LOAD_VAR, FIXED_LOAD_W, Forest, Grid
from cellvpp.numerics.arrays import BoolArray, Float32Array


class _SharedPower:
    """Power of shape (buses, P), which any home of its bus and phases may have."""

    def __init__(self, lv: Forest, bus_w: Float32Array) -> None:
        buses = list_home_buses(lv)
        homes = self._homes = np.flatnonzero(bus_w[buses].any(axis=1))
        used_buses, self._buses = np.unique(buses[homes], return_inverse=True)
        self._bus_w, self._is_connected = bus_w[used_buses], mark_home_phases(lv)[homes]

    def add_largest(self, power_w: Float32Array) -> None:
        phase_w = self._bus_w[self._buses].min(axis=1, where=self._is_connected, initial=np.inf)
        power_w[self._homes] += self._is_connected.sum(axis=1) * phase_w

    def add_unread(self, is_unread: BoolArray, power_w: Float32Array) -> None:
        if len(selected := np.flatnonzero(is_unread[self._homes])):
            homes = self._buses[selected], self._is_connected[selected]
            power_w[self._homes[selected]] += divide_bus_power(self._bus_w[None], *homes)[0]


class ReservedLoads:
    """Loads have the planned power factor, so a more reactive one counts at its apparent power.

    `largest_w` has the most that each home may have.
    """

    def __init__(self, grid: Grid, reactive_ratio: float) -> None:
        lv, owned_kw = grid.lv, np.resize(grid.metered_loads.metered_load_kw, grid.home_count)
        self.largest_w: Float32Array = 1000 * owned_kw
        self._owned_w, self.has_generation = self.largest_w, False
        self._load: _SharedPower | None = None
        if not lv.metered_power.size:
            return
        load_w, load_var = lv.metered_power[[FIXED_LOAD_W, FIXED_LOAD_VAR]].sum(axis=2)
        factors = (np.hypot(1, load_var / load_w.clip(1)) / math.hypot(1, reactive_ratio)).clip(1)
        self._owned_w = self._owned_w * factors[list_home_buses(lv)]
        shared_w = separate_owned_power(grid)[1][FIXED_LOAD_W]
        self._load, self.largest_w = (
            _SharedPower(lv, shared_w * factors[:, None]),
            self._owned_w.copy(),
        )
        self._load.add_largest(self.largest_w)
        self._generation = _SharedPower(lv, lv.metered_power[FIXED_GENERATION_W])
        self.has_generation = bool(lv.metered_power[FIXED_GENERATION_W].any())

    def compute_unread_w(self, is_unread: BoolArray) -> Float32Array:
        """Return the load that each home reserves, while only those of `is_unread` are not read."""
        load_w: Float32Array = self._owned_w * is_unread
        if self._load:
            self._load.add_unread(is_unread, load_w)
        return load_w

    def compute_generation_w(self, is_unread: BoolArray) -> Float32Array:
        """Likewise for the large customers whose load in the file is negative."""
        generation_w = np.zeros_like(self._owned_w)
        if self.has_generation:
            self._generation.add_unread(is_unread, generation_w)
        return generation_w
