"""Uncontrolled load: a standby level plus appliances that switch at random.

Load is a pure function of a home's seed and the time, so it needs no warm-up and does not depend
on the physics step. Each appliance divides time into slots, offset per home. A hash of the home
and the slot decides whether the appliance runs in that slot, and at what power.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.numerics.arrays import MAX_HOME_POWER_W, Float32Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.simulator.fleet.daily import interpolate_daily
from cellvpp.simulator.fleet.profiles import ProfilePlayer
from cellvpp.simulator.fleet.true_network import FixedPower


class _Appliance(NamedTuple):
    slot_bits: int  # a slot lasts 2**slot_bits seconds
    probability: float  # of running in a slot, at an activity of 1
    minimum_w: float
    maximum_w: float


_ELECTRONICS: Final = _Appliance(10, 0.40, 80.0, 420.0)
_KITCHEN: Final = _Appliance(8, 0.045, 900.0, 2400.0)
_HEATING: Final = _Appliance(12, 0.085, 600.0, 2600.0)
_STANDBY_W: Final = 190.0
_MAX_SIZE: Final = 3.2

_ACTIVITY_BY_HOUR: Final = {0: 0.6, 3: 0.3, 5: 0.4, 7.5: 1.2, 10: 0.8, 15: 0.85, 19: 2.2, 22: 1.2}


class Loads:
    """The uncontrolled load of one shard's homes."""

    def __init__(
        self,
        home_count: int,
        generator: np.random.Generator,
        profiles: ProfilePlayer | None = None,
        reserved: FixedPower | None = None,
    ) -> None:
        """`reserved` is the load in the network file beyond the planning bound."""
        self._reserved = reserved
        self.factor = 1.0  # of a heat wave
        self._profiles = profiles
        self._seeds = generator.integers(2**32, size=home_count, dtype=np.uint32)
        sizes = generator.lognormal(0, 0.38, home_count)
        self._sizes = np.minimum(sizes, _MAX_SIZE).astype(np.float32)

    def compute_power(self, solar_time_s: float, load_w: Int32Array) -> None:
        activity = np.float32(interpolate_daily(_ACTIVITY_BY_HOUR, solar_time_s))
        _compute_load(self._seeds, self._sizes, int(solar_time_s), activity, load_w)
        if self._reserved:
            load_w += self._reserved.load_w.astype(np.int32)
        if self._profiles:
            self._profiles.set_power(solar_time_s, load_w)
        if self.factor != 1:
            load_w[:] = np.rint(np.minimum(np.float32(self.factor) * load_w, MAX_HOME_POWER_W))

    def set_reactive_power(
        self, solar_time_s: float, export_var: Float32Array, reactive_ratio: float
    ) -> None:
        """Overwrite `export_var` for the homes whose profile states their reactive load."""
        if self._reserved:  # the caller has already counted its watts at the power factor
            lagging_var = reactive_ratio * self._reserved.load_w
            export_var += self.factor * (self._reserved.export_var + lagging_var)
        if self._profiles:
            self._profiles.set_reactive_power(solar_time_s, -self.factor, export_var)


@inline_kernel
def _hash_integer(value: np.uint32) -> np.uint32:
    value = np.uint32((value ^ value >> np.uint32(16)) * np.uint32(0x85EBCA6B))
    value = np.uint32((value ^ value >> np.uint32(13)) * np.uint32(0xC2B2AE35))
    return np.uint32(value ^ value >> np.uint32(16))


@inline_kernel
def _compute_appliance_w(
    appliance: _Appliance, seed: np.uint32, time_s: int, activity: np.float32
) -> np.float32:
    slot = np.uint32(seed + np.uint32(time_s)) >> np.uint32(appliance.slot_bits)
    bits = _hash_integer(np.uint32(seed + slot * np.uint32(0x9E3779B9)))
    chance = np.float32(np.int32(bits >> np.uint32(16))) * np.float32(2.0**-16)
    level = np.float32(np.int32(bits & np.uint32(0xFFFF))) * np.float32(2.0**-16)
    span_w = np.float32(appliance.maximum_w - appliance.minimum_w)
    power_w = np.float32(appliance.minimum_w) + level * span_w
    return power_w if chance < np.float32(appliance.probability) * activity else np.float32(0)


@kernel
def _compute_load(
    seeds: NDArray[np.uint32],
    sizes: Float32Array,
    time_s: int,
    activity: np.float32,
    load_w: Int32Array,
) -> None:
    """load = size * (standby + appliances), for arrays of shape (homes,)."""
    for home in range(len(load_w)):
        load_w[home] = sizes[home] * (
            np.float32(_STANDBY_W)
            + _compute_appliance_w(_ELECTRONICS, seeds[home], time_s, activity)
            + _compute_appliance_w(_KITCHEN, seeds[home], time_s, activity)
            + _compute_appliance_w(_HEATING, seeds[home], time_s, activity)
        )
