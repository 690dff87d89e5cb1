"""What homes ask of their envelopes, and whether that has changed enough to optimise again.

Demand ignores the dispatch and, but for `subtract_load`, the load, which may switch off:

    export need    = available solar - battery charge rate     import need    = EV charging power
    export request = available solar + battery discharge rate  import request = all charge rates

A request is at most `MAX_HOME_POWER_W`, the largest limit that an envelope can carry.
"""

from typing import Final

import numpy as np

from cellvpp.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    IMPORT,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    SOLAR,
    BoolArray,
    Int32Array,
    UInt8Array,
)
from cellvpp.compiler import kernel
from cellvpp.envelopes.models import Demand
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.vectorisation import get_span

# A cell's demand is replaced when it has moved by this fraction in all, or by this much at a home.
MATERIAL_FRACTION: Final = 0.01
MATERIAL_HOME_CHANGE_W: Final = 1000


def create_demand(home_count: int) -> Demand:
    return Demand(np.zeros((2, home_count), np.int32), np.zeros((2, home_count), np.int32))


@kernel
def add_demand(
    table: DeviceTable,
    powers: DeviceRanges,
    status: UInt8Array,
    demand: Demand,
    solar_margin: float,
) -> None:
    """Add the demand of each home that is online to `demand`, which starts at zero."""
    export_need_w, import_need_w = demand.need_w[EXPORT], demand.need_w[IMPORT]
    export_request_w, import_request_w = demand.request_w[EXPORT], demand.request_w[IMPORT]
    for band in range(len(table.band_start) - 1):
        kind = band % KIND_COUNT
        for device in get_span(table.band_start, band):
            home = np.uint32(table.home[device])
            if status[home] == OFFLINE:
                continue
            export_w = max(powers.maximum_w[device], 0)
            import_w = -min(powers.minimum_w[device], 0)
            export_request_w[home] += export_w
            import_request_w[home] += import_w
            if kind == SOLAR:
                export_need_w[home] += export_w
                export_request_w[home] += int(solar_margin * export_w)
            elif kind == BATTERY:
                export_need_w[home] -= import_w
            elif kind == EV_CHARGER:
                import_need_w[home] = min(max(-powers.preferred_w[device], 0), import_w)
    for index in range(len(export_need_w)):
        export_need_w[index] = max(export_need_w[index], 0)
        export_request_w[index] = min(export_request_w[index], MAX_HOME_POWER_W)
        import_request_w[index] = min(import_request_w[index], MAX_HOME_POWER_W)


@kernel
def subtract_load(
    home_start: Int32Array, load_w: Int32Array, unmet_w: Int32Array, demand: Demand
) -> None:
    """Ask only for the net export in each cell with unmet need, which can use what that frees."""
    for cell in range(len(home_start) - 1):
        if (unmet_w[EXPORT, home_start[cell] : home_start[cell + 1]] > 0).any():
            for home in get_span(home_start, cell):
                for power_w in demand:
                    power_w[EXPORT, home] = max(power_w[EXPORT, home] - load_w[home], 0)


@kernel
def adopt_material_changes(
    home_start: Int32Array, new: Demand, current: Demand, is_changed: BoolArray
) -> None:
    """Copy `new` into `current` for each cell where they differ materially, and mark the cell."""
    for cell in range(len(is_changed)):
        homes = get_span(home_start, cell)
        for direction in range(2):
            new_need_w, new_request_w = new.need_w[direction], new.request_w[direction]
            need_w, request_w = current.need_w[direction], current.request_w[direction]
            total_w = total_change_w = largest_change_w = 0
            for home in homes:
                change_w = max(
                    abs(new_need_w[home] - need_w[home]), abs(new_request_w[home] - request_w[home])
                )
                total_w += request_w[home]
                total_change_w += change_w
                largest_change_w = max(largest_change_w, change_w)
            if (
                total_change_w > MATERIAL_FRACTION * total_w
                or largest_change_w > MATERIAL_HOME_CHANGE_W
            ):
                is_changed[cell] = True
                for home in homes:
                    need_w[home], request_w[home] = new_need_w[home], new_request_w[home]
