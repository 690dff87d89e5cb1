"""The order of devices in every per-device array: by cell, then by kind, then by home."""

from typing import NamedTuple

import numpy as np

from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Int32Array
from cellvpp.numerics.compiler import kernel


class DeviceTable(NamedTuple):
    """Where the devices of a range of cells are."""

    home_start: Int32Array  # (cells + 1,) each cell's first home
    band_start: Int32Array  # (cells * KIND_COUNT + 1,) first device of each (cell, kind)
    home: Int32Array  # (devices,) the home of each device


class DeviceRanges(NamedTuple):
    """What each device would do and could do, were there no envelope. Shapes are (devices,)."""

    preferred_w: Int32Array
    minimum_w: Int32Array
    maximum_w: Int32Array


def expand_to_devices(table: DeviceTable, cell_flags: BoolArray) -> BoolArray:
    return cell_flags.repeat(np.diff(table.band_start[::KIND_COUNT]))


@kernel
def build_device_table(
    home_start: Int32Array, battery_w: Int32Array, ev_charger_w: Int32Array, solar_w: Int32Array
) -> DeviceTable:
    """List the devices whose rating, of shape (homes,), is not zero."""
    ratings_w = (battery_w, ev_charger_w, solar_w)
    cell_count = len(home_start) - 1
    band_start = np.zeros(cell_count * KIND_COUNT + 1, np.int32)
    device_home = np.empty(KIND_COUNT * len(solar_w), np.int32)
    device_count = 0
    for cell in range(cell_count):
        for kind in range(KIND_COUNT):
            rating_w = ratings_w[kind]
            for home in range(home_start[cell], home_start[cell + 1]):
                if rating_w[home]:
                    device_home[device_count] = home
                    device_count += 1
            band_start[cell * KIND_COUNT + kind + 1] = device_count
    return DeviceTable(home_start, band_start, device_home[:device_count].copy())
