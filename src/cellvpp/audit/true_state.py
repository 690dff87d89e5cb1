"""The state of a shard's homes. The simulator updates it in place, and the audit reads it."""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Int32Array
from cellvpp.numerics.compiler import inline_kernel
from cellvpp.numerics.vectorisation import narrow_int32

# How long the baseline keeps a lapsed envelope, so that the lapse counts against the target. It is
# part of the score, and independent of the controller's `Timing.baseline_memory_s`.
BASELINE_MEMORY_S: Final = 300.0

# Rows of `HomePowers.rounding_w`: the limits of `ControllerState` that the baseline is inside.
APPLIED: Final = 0
REMEMBERED: Final = 1


class HomePowers(NamedTuple):
    """Per-device arrays have shape (KIND_COUNT, homes), with 0 for an absent device.

    All but `load_w` are int16 if the ratings allow it, so widen them before adding rows in NumPy.
    """

    load_w: Int32Array  # (homes,) uncontrolled
    preferred_w: Int32Array
    minimum_w: Int32Array
    maximum_w: Int32Array
    actual_w: Int32Array
    rounding_w: Int32Array  # (2, homes) what an EV charger's current steps add to the baseline
    # (homes,) its battery's preferred power at its undispatched energy, less that at its real one.
    # No controller knows this.
    undispatched_shift_w: Int32Array = np.zeros(0, np.int32)


class ControllerState(NamedTuple):
    """What each home's controller acts on. Limits have shape (2, homes)."""

    is_leased: BoolArray  # (homes,)
    default_w: Int32Array
    held_w: Int32Array  # the envelope while the lease is live, otherwise the default
    applied_w: Int32Array  # above `held_w` while the devices settle
    remembered_w: Int32Array  # the baseline's envelope: `applied_w`, kept for a while after a lapse
    setpoint_w: Int32Array  # (KIND_COUNT, homes)
    # (homes,) its lease has ended in an ordinary outage of its link. No controller knows this.
    has_usual_lapse: BoolArray = np.zeros(0, np.bool_)


def create_compact_zeros(shape: tuple[int, ...], bound_w: float) -> NDArray[Any]:
    """Return an array for powers up to `bound_w`. 16 bits halve the memory of most shards."""
    return np.zeros(shape, np.int16 if bound_w <= np.iinfo(np.int16).max else np.int32)


@inline_kernel
def sum_devices(power_w: Int32Array, home: int) -> int:
    return narrow_int32(power_w[0, home] + power_w[1, home] + power_w[2, home])


@inline_kernel
def clamp_total(power_w: Int32Array, limits_w: Int32Array, load_w: Int32Array, home: int) -> int:
    """Return the sum of device powers nearest to that of `power_w` that `limits_w` allow."""
    return _clamp_power(sum_devices(power_w, home), limits_w, load_w, home)


@inline_kernel
def _clamp_power(total_w: int, limits_w: Int32Array, load_w: Int32Array, home: int) -> int:
    total_w = max(total_w, narrow_int32(-limits_w[IMPORT, home]))
    return min(total_w, max(narrow_int32(limits_w[EXPORT, home] + load_w[home]), narrow_int32(0)))


@inline_kernel
def compute_baseline_w(powers: HomePowers, state: ControllerState, home: int) -> int:
    """Return the sum of device powers from which the home's own meter counts its change."""
    total_w = clamp_total(powers.preferred_w, state.remembered_w, powers.load_w, home)
    return narrow_int32(total_w + powers.rounding_w[REMEMBERED, home])


@inline_kernel
def compute_true_baseline_w(powers: HomePowers, state: ControllerState, home: int) -> int:
    """Return the sum of device powers that the home would have without a dispatch or a fault."""
    preferred_w = narrow_int32(
        sum_devices(powers.preferred_w, home) + powers.undispatched_shift_w[home]
    )
    total_w = _clamp_power(preferred_w, state.applied_w, powers.load_w, home)
    lapsed_w = narrow_int32(total_w + powers.rounding_w[APPLIED, home])
    total_w = _clamp_power(preferred_w, state.remembered_w, powers.load_w, home)
    baseline_w = narrow_int32(total_w + powers.rounding_w[REMEMBERED, home])
    return lapsed_w if state.has_usual_lapse[home] else baseline_w
