"""Lists a shard's unresponsive devices by name."""

import numpy as np

from cellvpp.control.shard_model import ShardModel
from cellvpp.market.offers import BAND_NAMES
from cellvpp.numerics.arrays import KIND_COUNT, Int64Array
from cellvpp.protocol.requests import ListUnresponsive
from cellvpp.protocol.unresponsive import CURSOR_SHARD_STRIDE, UnresponsiveDevice, UnresponsivePage


def list_unresponsive(
    model: ShardModel, devices: Int64Array, request: ListUnresponsive, shard_count: int
) -> UnresponsivePage:
    """Return a page of the sorted `devices`. After the last, the cursor names the next shard."""
    devices = devices[devices.searchsorted(request.cursor % CURSOR_SHARD_STRIDE) :]
    next_cursor = None
    if len(devices) > request.limit:
        next_cursor = model.shard.id * CURSOR_SHARD_STRIDE + int(devices[request.limit])
    elif model.shard.id + 1 < shard_count:
        next_cursor = (model.shard.id + 1) * CURSOR_SHARD_STRIDE
    devices, grid = devices[: request.limit], model.grid
    bands = np.searchsorted(model.devices.band_start, devices, side="right") - 1
    rows = [
        UnresponsiveDevice(
            grid.ids.homes[home],
            grid.get_home_name(home),
            grid.ids.cells[band // KIND_COUNT],
            BAND_NAMES[band % KIND_COUNT],
        )
        for home, band in zip(model.devices.home[devices].tolist(), bands.tolist(), strict=True)
    ]
    return UnresponsivePage(rows, next_cursor)
