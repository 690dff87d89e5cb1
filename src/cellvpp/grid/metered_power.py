"""Divides the power of an LV bus among its homes.

Invariant: a home's power is equal on all of its phases, and no phase gives more than it has.
"""

from typing import Final

import numpy as np

from cellvpp.grid.model import FIXED_LOAD_W, Forest, Grid
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array, Int64Array

_ROUNDING_FRACTION: Final = 1e-5


def list_home_buses(lv: Forest) -> Int32Array:
    return np.repeat(lv.bus_start[:-1], np.diff(lv.connection_start)) + lv.connection_bus


def mark_home_phases(lv: Forest) -> BoolArray:
    """Return whether each home is connected to each phase, of shape (homes, P)."""
    phases = np.arange(lv.resistance_pu.shape[1])
    return np.asarray((lv.connection_phases[:, None] >> phases & 1 > 0) | (len(phases) == 1))


def separate_owned_power(grid: Grid) -> tuple[Float32Array, Float32Array]:
    """Return the metered power that each home owns, (rows, homes), and the rest, by bus.

    An owner has the same fraction of its bus's other rows as of its load.
    """
    buses, is_connected = list_home_buses(grid.lv), mark_home_phases(grid.lv)
    power, phase_counts = grid.lv.metered_power, is_connected.sum(axis=1)
    load_w = 1000 * np.resize(grid.metered_loads.metered_load_kw, len(buses)) / phase_counts
    owned_w = np.zeros_like(power[FIXED_LOAD_W])
    np.add.at(owned_w, buses, load_w[:, None] * is_connected)
    fractions = load_w[:, None] / np.maximum(power[FIXED_LOAD_W], owned_w).clip(min=1)[buses]
    per_phase = (power[:, buses] * fractions).min(axis=2, where=is_connected, initial=np.inf)
    rest = power.copy()
    _subtract_power(rest, buses, per_phase[..., None] * is_connected)
    rest[rest < _ROUNDING_FRACTION * power] = 0
    return (phase_counts * per_phase).astype(np.float32), rest


def divide_bus_power(
    bus_power: Float32Array, buses: Int32Array | Int64Array, is_connected: BoolArray
) -> Float32Array:
    """Return each home's part of `bus_power`, of shape (rows, buses, P), as (rows, homes).

    The homes with the most phases take theirs first, in equal parts.
    """
    power, remaining = np.zeros((len(bus_power), len(buses)), np.float32), bus_power.copy()
    for phase_count in (3, 2, 1):
        homes = np.flatnonzero(is_connected.sum(axis=1) == phase_count)
        home_counts = np.zeros_like(remaining[0])
        np.add.at(home_counts, buses[homes], is_connected[homes])
        shares = (remaining / home_counts.clip(min=1))[:, buses[homes]]
        per_phase = shares.min(axis=2, where=is_connected[homes], initial=np.inf)
        power[:, homes] = phase_count * per_phase
        _subtract_power(remaining, buses[homes], per_phase[..., None] * is_connected[homes])
    return power


def _subtract_power(
    bus_power: Float32Array, buses: Int32Array | Int64Array, home_power: Float32Array
) -> None:
    for row, taken in zip(bus_power, home_power, strict=True):
        np.subtract.at(row, buses, taken)
