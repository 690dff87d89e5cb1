"""Measures the power that no controller could deliver, from a shard's true state."""

import numpy as np

from cellvpp.market.charger_rotation import MINIMUM_CHARGING_W
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    IMPORT,
    SOLAR,
    BoolArray,
    Int32Array,
    Int64Array,
)
from cellvpp.simulator.fleet.homes import SimulatedHomes


def measure_uncontrollable_w(
    homes: SimulatedHomes, has_ev_current_steps: bool, members: BoolArray | bool = True
) -> int:
    """Return the part of the audit's feasible decrease that the devices cannot make.

    An unresponsive device stays at its power. A charger stays off if its least current exceeds
    the import limit plus all that the home's other devices can supply.
    """
    powers = homes.equipment.powers
    lowest_w = powers.minimum_w.astype(np.int32)
    is_unresponsive = homes.actuators.find_unresponsive_devices()
    if has_ev_current_steps:
        highest_w = np.where(is_unresponsive, powers.actual_w, powers.maximum_w)
        supply_w = highest_w[[BATTERY, SOLAR]].sum(axis=0) + homes.leases.state.applied_w[IMPORT]
        lowest_w[EV_CHARGER] *= supply_w >= MINIMUM_CHARGING_W
    np.copyto(lowest_w, powers.actual_w, where=is_unresponsive)
    controllable_w, audited_w = (
        _clip_to_envelopes(homes, device_w.sum(axis=0), powers.load_w)
        for device_w in (lowest_w, powers.minimum_w)
    )
    return int((controllable_w - audited_w) @ (homes.polled.is_direct & members))


def _clip_to_envelopes(
    homes: SimulatedHomes, total_w: Int64Array, load_w: Int32Array
) -> Int64Array:
    limits_w = homes.leases.state.applied_w
    return np.asarray(total_w.clip(-limits_w[IMPORT], np.maximum(limits_w[EXPORT] + load_w, 0)))
