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
    zeros_w = np.zeros(pulse_fractions.shape, np.int32)
    band_w = _divide_kinds(commands.held_w, available_w, zeros_w, np.ones(zeros_w.shape))
    excess_w = commands.pulse_w - commands.held_w
    if np.abs(excess_w).sum() < _MIN_PULSE_HOME_W * home_count:
        return Command(band_w)
    pulse_w = band_w + _divide_kinds(excess_w, available_w, band_w, pulse_fractions)
    return Command(band_w, Pulse(pulse_w, commands.pulse_s))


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


@kernel
def sum_offers(
    available_w: Int64Array, pulse_fractions: Float64Array
) -> tuple[Int64Array, Float64Array]:
    """Return the sum over the cells, (2, kinds), and each kind's part that follows pulses."""
    total_w, fractions = np.zeros((2, KIND_COUNT), np.int64), np.zeros(KIND_COUNT)
    for kind in range(KIND_COUNT):
        for cell in range(len(available_w)):
            up_w, down_w = available_w[cell, UP, kind], available_w[cell, DOWN, kind]
            total_w[UP, kind] += up_w
            total_w[DOWN, kind] += down_w
            fractions[kind] += pulse_fractions[cell, kind] * (up_w + down_w)
        fractions[kind] /= max(total_w[UP, kind] + total_w[DOWN, kind], 1)
    return total_w, fractions


@kernel
def _divide_kinds(
    commands_w: Float64Array, available_w: Int64Array, used_w: Int32Array, weights: Float64Array
) -> Int32Array:
    """Divide pro rata to `weights` times what `used_w` leaves of the offers: (cells, kinds)."""
    band_w, sums_w = np.empty_like(used_w), np.empty(len(used_w))
    for kind in range(KIND_COUNT):
        direction, sign = (UP, 1) if commands_w[kind] > 0 else (DOWN, -1)
        total_w = previous_w = 0.0
        for cell in range(len(used_w)):
            room_w = available_w[cell, direction, kind] - sign * used_w[cell, kind]
            sums_w[cell] = total_w = total_w + room_w * weights[cell, kind]
        fraction = commands_w[kind] / max(total_w, 1)
        for cell in range(len(used_w)):
            rounded_w = np.rint(sums_w[cell] * fraction)  # of a running sum, so no watt is lost
            band_w[cell, kind], previous_w = rounded_w - previous_w, rounded_w
    return band_w
