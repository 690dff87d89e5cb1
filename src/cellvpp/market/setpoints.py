"""The last step of a dispatch: from each cell's share to a setpoint per device."""

import numpy as np

from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span


@kernel
def split_shares(share_w: Int64Array, available_w: Int64Array) -> Int64Array:
    """Return each band's part of its cell's share, in shape (cells, KIND_COUNT)."""
    band_w = np.empty((len(share_w), KIND_COUNT), np.int64)
    for cell in range(len(share_w)):
        remaining_w = share_w[cell]
        for kind in range(KIND_COUNT):
            up_w, down_w = available_w[cell, UP, kind], available_w[cell, DOWN, kind]
            band_w[cell, kind] = min(max(remaining_w, -down_w), up_w)
            remaining_w -= band_w[cell, kind]
    return band_w


@kernel
def divide_bands(
    band_w: Int32Array, available_w: Int64Array, band_start: Int32Array, flexibility_w: Int32Array
) -> Int32Array:
    """Divide each element of `band_w`, up to the band's offer, pro rata among its devices."""
    change_w = np.zeros(flexibility_w.shape[1], np.int32)
    for cell in range(len(band_w)):
        for kind in range(KIND_COUNT):
            direction, sign = (UP, 1) if band_w[cell, kind] > 0 else (DOWN, -1)
            offered_w = available_w[cell, direction, kind]
            taken_w = min(abs(band_w[cell, kind]), offered_w)
            if taken_w:
                band = cell * KIND_COUNT + kind
                start, stop = band_start[band], band_start[band + 1]
                device_w = flexibility_w[direction][start:stop]
                _divide_pro_rata(taken_w, offered_w, sign, device_w, change_w[start:stop])
    return change_w


@kernel
def sum_clipped_w(
    band_start: Int32Array, setpoints_w: Int32Array, flexibility_w: Int32Array, cells: BoolArray
) -> int:
    """Return by how much `setpoints_w` (devices,) exceed the offers in the marked `cells`."""
    clipped_w = 0
    for cell, is_marked in enumerate(cells):
        if not is_marked:
            continue
        for device in get_span(band_start[::KIND_COUNT], cell):
            up_w, down_w = flexibility_w[UP, device], flexibility_w[DOWN, device]
            clipped_w += max(setpoints_w[device] - up_w, -setpoints_w[device] - down_w, 0)
    return clipped_w


@kernel
def _divide_pro_rata(
    taken_w: int, offered_w: int, sign: int, flexibility_w: Int32Array, change_w: Int32Array
) -> None:
    """Round each part down in fixed point, which vectorises, then hand out the watts left over."""
    fraction = np.uint32((taken_w << 16) // offered_w)
    assigned_w = 0
    for device in range(len(change_w)):
        part_w = np.int32(np.uint32(flexibility_w[device]) * fraction >> np.uint8(16))
        change_w[device] = sign * part_w
        assigned_w += int(part_w)
    start = 0
    while assigned_w < taken_w:
        stop = min(start + taken_w - assigned_w, len(change_w))
        for device in range(np.uint32(start), np.uint32(stop)):
            has_room = abs(change_w[device]) < flexibility_w[device]
            change_w[device] += sign * has_room
            assigned_w += has_room
        start = stop if stop < len(change_w) else 0
