"""The state of a shard's homes. The simulator updates it in place, and the audit reads it."""

from typing import NamedTuple

from cellvpp.arrays import BoolArray, Int16Array
from cellvpp.compiler import inline_kernel
from cellvpp.vectorisation import narrow_int32


class HomePowers(NamedTuple):
    """Per-device arrays have shape (KIND_COUNT, homes), with 0 for an absent device."""

    load_w: Int16Array  # (homes,) uncontrolled
    preferred_w: Int16Array
    minimum_w: Int16Array
    maximum_w: Int16Array
    actual_w: Int16Array


class ControllerState(NamedTuple):
    """What each home's controller acts on. Limits have shape (2, homes)."""

    is_leased: BoolArray  # (homes,)
    default_w: Int16Array
    held_w: Int16Array  # the envelope while the lease is live, otherwise the default
    applied_w: Int16Array  # above `held_w` while the devices settle
    remembered_w: Int16Array  # the baseline's envelope: `applied_w`, kept for a while after a lapse
    setpoint_w: Int16Array  # (KIND_COUNT, homes)


@inline_kernel
def sum_devices(power_w: Int16Array, home: int) -> int:
    return narrow_int32(power_w[0, home] + power_w[1, home] + power_w[2, home])
