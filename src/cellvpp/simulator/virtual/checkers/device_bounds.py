"""Measures the power that no controller could deliver, from a shard's true state."""

import numpy as np

from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    Int32Array,
    Int64Array,
)
from cellvpp.simulator.fleet.homes import SimulatedHomes


def measure_uncontrollable_w(homes: SimulatedHomes) -> int:
    """Return the part of the audit's feasible decrease that an unresponsive device prevents."""
    powers = homes.equipment.powers
    lowest_w = powers.minimum_w.astype(np.int32)
    np.copyto(lowest_w, powers.actual_w, where=homes.actuators.find_unresponsive_devices())
    controllable_w, audited_w = (
        _clip_to_envelopes(homes, device_w.sum(axis=0), powers.load_w)
        for device_w in (lowest_w, powers.minimum_w)
    )
    return int((controllable_w - audited_w) @ homes.polled.is_direct)


def _clip_to_envelopes(
    homes: SimulatedHomes, total_w: Int64Array, load_w: Int32Array
) -> Int64Array:
    limits_w = homes.leases.state.applied_w
    return np.asarray(total_w.clip(-limits_w[IMPORT], np.maximum(limits_w[EXPORT] + load_w, 0)))
