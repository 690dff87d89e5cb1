"""Divides a shard's commands among its cells, and a cell's pulse among its devices.

A pulse's difference from the held command goes only to the homes that follow pulses, pro rata to
the room that their offers leave in its direction.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.tracking.shaping import KindCommands
from cellvpp.market.devices import DeviceTable
from cellvpp.market.offers import DOWN, UP
from cellvpp.market.setpoints import divide_bands
from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.entries import Pulse

_MIN_PULSE_HOME_W: Final = 1.0  # a smaller pulse is not worth its bytes


class Command(NamedTuple):
    band_w: Int32Array  # (cells, kinds) held after any pulse
    pulse: Pulse | None = None


def divide_commands(
    commands: KindCommands, available_w: Int64Array, pulse_fractions: Float64Array, home_count: int
) -> Command:
    """Divide pro rata to `available_w` (cells, 2, kinds), of which `pulse_fractions` follow pulses.

    `pulse_fractions` has shape (cells, kinds).
    """
    band_w = _divide_kinds(commands.held_w, available_w)
    excess_w = commands.pulse_w - commands.held_w
    if np.abs(excess_w).sum() < _MIN_PULSE_HOME_W * home_count:
        return Command(band_w)
    room_w = (available_w + np.stack([-band_w, band_w], axis=1)) * pulse_fractions[:, None]
    return Command(band_w, Pulse(band_w + _divide_kinds(excess_w, room_w), commands.pulse_s))


@kernel
def compute_pulse_fractions(
    table: DeviceTable, offers_w: Int32Array, has_pulses: BoolArray
) -> Float64Array:
    """Return the part of each band's `offers_w` (2, devices) in homes that `has_pulses` marks."""
    fractions = np.empty((len(table.home_start) - 1, KIND_COUNT))
    for band in range(len(table.band_start) - 1):
        capable_w = total_w = 0
        for device in get_span(table.band_start, band):
            range_w = offers_w[UP, device] + offers_w[DOWN, device]
            capable_w += range_w * has_pulses[np.uint32(table.home[device])]
            total_w += range_w
        fractions[band // KIND_COUNT, band % KIND_COUNT] = capable_w / max(total_w, 1)
    return fractions


def divide_pulse(
    table: DeviceTable,
    excess_w: Int32Array,
    setpoints_w: Int32Array,
    offers_w: Int32Array,
    has_pulses: BoolArray,
) -> Int32Array:
    """Return `setpoints_w` (devices,) plus their parts of `excess_w` (cells, kinds)."""
    room_w, sums_w = _compute_room_w(table, excess_w, setpoints_w, offers_w, has_pulses)
    pulse_w = divide_bands(excess_w, sums_w, table.band_start, room_w)
    pulse_w += setpoints_w
    return pulse_w


@kernel
def _compute_room_w(
    table: DeviceTable,
    excess_w: Int32Array,
    setpoints_w: Int32Array,
    offers_w: Int32Array,
    has_pulses: BoolArray,
) -> tuple[Int32Array, Int64Array]:
    """Return what `setpoints_w` leave of `offers_w`, and its sums (cells, 2, kinds).

    Both are set only in the direction of a band's `excess_w`, and only if that is not 0.
    """
    room_w, sums_w = np.empty_like(offers_w), np.zeros((len(excess_w), 2, KIND_COUNT), np.int64)
    for band in range(len(table.band_start) - 1):
        cell, kind = divmod(band, KIND_COUNT)
        if not excess_w[cell, kind]:
            continue
        direction, sign = (UP, 1) if excess_w[cell, kind] > 0 else (DOWN, -1)
        total_w = 0
        for device in get_span(table.band_start, band):
            is_pulsed = has_pulses[np.uint32(table.home[device])]
            is_pulsed &= (offers_w[UP, device] | offers_w[DOWN, device]) != 0
            device_w = max(offers_w[direction, device] - sign * setpoints_w[device], 0) * is_pulsed
            room_w[direction, device] = device_w
            total_w += device_w
        sums_w[cell, direction, kind] = total_w
    return room_w, sums_w


def _divide_kinds(commands_w: Float64Array, available_w: Int64Array | Float64Array) -> Int32Array:
    total_w = available_w.sum(axis=0)
    bands = np.where(commands_w > 0, UP, DOWN), np.arange(KIND_COUNT)
    fractions = commands_w / np.maximum(total_w[bands], 1)
    totals_w = np.rint(available_w[:, *bands].cumsum(axis=0) * fractions)  # so that no watt is lost
    return np.ascontiguousarray(np.diff(totals_w, axis=0, prepend=0), np.int32)
