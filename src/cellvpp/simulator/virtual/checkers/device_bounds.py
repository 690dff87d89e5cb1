"""Measures the power that no controller could deliver, or know about, from a shard's true state."""

import numpy as np

from cellvpp.numerics.arrays import (
    EV_CHARGER,
    EXPORT,
    IMPORT,
    SOLAR,
    UNKNOWN,
    Int32Array,
    Int64Array,
)
from cellvpp.simulator.fleet.homes import SimulatedHomes


def measure_uncontrollable_w(homes: SimulatedHomes) -> int:
    """Return the part of the audit's feasible decrease that no setpoint or cap can make.

    A cap starts no charging, and an unresponsive device stays at its power.
    """
    powers = homes.equipment.powers
    lowest_w = powers.minimum_w.astype(np.int32)
    charger_w = np.minimum(powers.actual_w, powers.preferred_w)[EV_CHARGER]
    np.copyto(lowest_w[EV_CHARGER], charger_w, where=homes.polled.is_polled)
    np.copyto(lowest_w, powers.actual_w, where=homes.actuators.find_unresponsive_devices())
    controllable_w, audited_w = (
        _clip_to_envelopes(homes, device_w.sum(axis=0), powers.load_w)
        for device_w in (lowest_w, powers.minimum_w)
    )
    return int((controllable_w - audited_w).sum())


def measure_unreported_w(homes: SimulatedHomes, reported_load_w: Int32Array, now_s: float) -> int:
    """Return the change that capped polled homes make only because their load has moved.

    At its export limit, a home's baseline follows its load, while a generation cap fixes its power.
    `reported_load_w` (homes,) is the newest load in its gateway's telemetry, or `UNKNOWN`.
    """
    powers, cap_w = homes.equipment.powers, homes.polled.report_fetches(now_s)["generation_cap_w"]
    is_capped = (cap_w != UNKNOWN) & homes.leases.state.is_leased & (reported_load_w != UNKNOWN)
    is_capped &= ~homes.actuators.find_unresponsive_devices()[SOLAR]
    capped_w = cap_w.clip(0) + powers.actual_w[EV_CHARGER]
    true_w, reported_w = (
        np.minimum(capped_w - _clip_to_envelopes(homes, powers.preferred_w.sum(axis=0), load_w), 0)
        for load_w in (powers.load_w, reported_load_w.clip(0))
    )
    return int((true_w - reported_w) @ is_capped)


def _clip_to_envelopes(
    homes: SimulatedHomes, total_w: Int64Array, load_w: Int32Array
) -> Int64Array:
    limits_w = homes.leases.state.applied_w
    return np.asarray(total_w.clip(-limits_w[IMPORT], np.maximum(limits_w[EXPORT] + load_w, 0)))
