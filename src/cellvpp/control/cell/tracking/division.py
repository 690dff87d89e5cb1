"""Divides a shard's commands among its cells, and a cell's pulse among its devices.

A pulse's difference from the held command goes only to the homes that follow pulses, pro rata to
the room that their offers leave in its direction.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.tracking.shaping import KindCommands
from cellvpp.market.devices import DeviceTable
from cellvpp.market.offers import DOWN, UP, sum_spans
from cellvpp.market.setpoints import divide_bands
from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Float64Array, Int32Array, Int64Array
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


def compute_pulse_fractions(
    table: DeviceTable, offers_w: Int32Array, has_pulses: BoolArray
) -> Float64Array:
    """Return the part of each band's `offers_w` (2, devices) in homes that `has_pulses` marks."""
    range_w = offers_w[UP] + offers_w[DOWN]
    capable_w = sum_spans(range_w * has_pulses[table.home], table.band_start)
    fractions = capable_w / sum_spans(range_w, table.band_start).clip(1)
    return np.asarray(fractions).reshape(-1, KIND_COUNT)


def divide_pulse(
    table: DeviceTable,
    excess_w: Int32Array,
    setpoints_w: Int32Array,
    offers_w: Int32Array,
    has_pulses: BoolArray,
) -> Int32Array:
    """Return `setpoints_w` (devices,) plus their parts of `excess_w` (cells, kinds)."""
    is_pulsed = has_pulses[table.home] & offers_w.any(axis=0)
    room_w = np.stack([offers_w[UP] - setpoints_w, offers_w[DOWN] + setpoints_w]).clip(0)
    room_w *= is_pulsed
    sums_w = [sum_spans(each, table.band_start).reshape(-1, KIND_COUNT) for each in room_w]
    return setpoints_w + divide_bands(excess_w, np.stack(sums_w, axis=1), table.band_start, room_w)


def _divide_kinds(commands_w: Float64Array, available_w: Int64Array | Float64Array) -> Int32Array:
    total_w = available_w.sum(axis=0)
    bands = np.where(commands_w > 0, UP, DOWN), np.arange(KIND_COUNT)
    fractions = commands_w / np.maximum(total_w[bands], 1)
    totals_w = np.rint(available_w[:, *bands].cumsum(axis=0) * fractions)  # so that no watt is lost
    return np.ascontiguousarray(np.diff(totals_w, axis=0, prepend=0), np.int32)
