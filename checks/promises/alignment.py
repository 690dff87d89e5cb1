"""Rewrites the recorded arrays in the order of the whole shard in the first model version.

A gateway serves only some homes of a shard, and a model change reorders them. After this step an
index means the same home in every frame, and the homes of other gateways are offline or unknown.
"""

import numpy as np

from cellvpp.grid.model import Grid
from checks.promises.promise import CSIP_GATEWAY
from checks.promises.record import UNKNOWN, Frame

CELL_FIELDS = {"duration_s", "polled_duration_s", "stored_wh"}
DEVICE_FIELDS = {"preferred_w", "minimum_w", "maximum_w"}  # become sums by home


class ArrayOrder:
    """The arrays of `gateway` in the model version of `grid`."""

    def __init__(self, first_grid: Grid, grid: Grid, gateway: int) -> None:
        is_served = (grid.get_contracts().gateway == CSIP_GATEWAY) == (gateway == CSIP_GATEWAY)
        self._home_start = first_grid.lv.connection_start
        self._homes = np.asarray(grid.ids.homes)[is_served] - first_grid.first_home
        cells = np.arange(grid.cell_count).repeat(np.diff(grid.lv.connection_start))[is_served]
        self._cells = np.asarray(grid.ids.cells)[np.unique(cells)] - first_grid.first_cell
        ratings_w = np.array([grid.homes.battery_w, grid.homes.ev_charger_w, grid.homes.solar_w])
        _, owners = ratings_w[:, is_served].nonzero()
        self._device_homes = self._homes[owners[cells[owners].argsort(kind="stable")]]

    def align_array(self, name: str, values: np.ndarray) -> np.ndarray:
        indices, length = self._homes, self._home_start[-1]
        if name in DEVICE_FIELDS:
            known_w = values * (values != UNKNOWN)
            return np.bincount(self._device_homes, known_w, length).astype(np.int32)
        if name in CELL_FIELDS:
            indices, length = self._cells, len(self._home_start) - 1
        aligned = np.full(length, UNKNOWN if values.dtype == np.int32 else 0, values.dtype)
        aligned[indices] = values
        return aligned

    def align_acknowledgement(self, fields: dict) -> None:
        """`confirmed_w` becomes its sums by cell."""
        for name in fields.keys() & {"acting_bits", "changed_bits"}:
            is_set = np.unpackbits(fields[name], count=len(self._homes))
            fields[name] = np.packbits(self.align_array(name, is_set))
        if "confirmed_w" in fields:
            home_w = self.align_array("confirmed_w", fields["confirmed_w"].astype(np.int64))
            fields["confirmed_w"] = np.add.reduceat(home_w, self._home_start[:-1]).astype(np.int32)


def align_frames(frames: list[Frame], grids: dict[int, list[Grid]]) -> None:
    """`grids` has the grid of each shard, by model version."""
    orders: dict[tuple[int, int, int], ArrayOrder] = {}
    for frame in frames:
        if frame["type"] not in ("Telemetry", "Envelopes", "Acknowledgement"):
            continue
        key = version, shard, gateway = frame["model_version"], frame["shard"], frame["gateway"]
        if key not in orders:
            orders[key] = ArrayOrder(grids[min(grids)][shard], grids[version][shard], gateway)
        if frame["type"] == "Acknowledgement":
            orders[key].align_acknowledgement(frame.fields)
            continue
        for name, values in frame.fields.items():
            if isinstance(values, np.ndarray):
                frame.fields[name] = orders[key].align_array(name, values)
