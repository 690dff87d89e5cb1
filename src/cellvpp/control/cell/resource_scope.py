"""The part of a shard that belongs to one resource."""

from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.devices import DeviceTable, expand_to_devices
from cellvpp.market.offers import map_fields
from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Int32Array, Int64Array
from cellvpp.numerics.masks import find_marked_range

_Record = TypeVar("_Record", bound=tuple[NDArray[Any], ...])
_Array = TypeVar("_Array", bound=NDArray[Any])


class ResourceScope:
    """Arrays keep the shard's shape. The `mask_*` methods zero the rows of other resources."""

    def __init__(
        self,
        resource: str,
        members: BoolArray | None,
        telemetry: TelemetryStore,
        cell_start: Int32Array,
    ) -> None:
        """`members` marks the cells, or is None for all. `cell_start` divides them by feeder."""
        self.resource, self.members = resource, members
        self.cells = np.ones(len(telemetry.home_counts), np.bool_) if members is None else members
        self.feeder_members = None if members is None else members[cell_start[:-1]]
        self.homes = telemetry.expand_to_homes(self.cells)
        self.devices = expand_to_devices(telemetry.table, self.cells)
        # The shortest range of cells that contains the members, and its homes and devices.
        self._cell_range = cells = find_marked_range(self.cells)
        home_start = telemetry.table.home_start[cells.start : cells.stop + 1]
        bands = slice(KIND_COUNT * cells.start, KIND_COUNT * cells.stop + 1)
        band_start = telemetry.table.band_start[bands]
        self.home_range = slice(int(home_start[0]), int(home_start[-1]))
        self.device_range = slice(int(band_start[0]), int(band_start[-1]))
        # Its cells are those of the range. It indexes the homes and the devices of the shard.
        self.table = DeviceTable(home_start, band_start, telemetry.table.home)
        self.home_count = int(np.count_nonzero(self.homes))
        self.gateway_ids = {
            each.id for each in telemetry.gateways.values() if self.cells[each.cells].any()
        }

    def has_members(self, members: BoolArray | None) -> bool:
        return bool(self.cells.all() if members is None else np.array_equal(self.cells, members))

    def find_members(self, homes: Int64Array) -> Int64Array:
        """Return the positions of the members in the ascending `homes`."""
        first, stop = homes.searchsorted([self.home_range.start, self.home_range.stop])
        return np.asarray(first + np.flatnonzero(self.homes[homes[first:stop]]))

    def mask_cells(self, values: _Array) -> _Array:
        return self._mask_rows(values, self.cells, self._cell_range)

    def expand_cells(self, values: _Array) -> _Array:
        """Return `values`, which has a row for each cell of `table`, as `mask_cells` would."""
        if self.members is None:
            return values
        expanded = np.zeros((len(self.cells), *values.shape[1:]), values.dtype)
        np.copyto(expanded[self._cell_range].T, values.T, where=self.cells[self._cell_range])
        return cast("_Array", expanded)

    def mask_homes(self, values: _Array) -> _Array:
        return self._mask_rows(values, self.homes, self.home_range)

    def mask_devices(self, values: _Array) -> _Array:
        return self._mask_rows(values, self.devices, self.device_range)

    def mask_record(self, record: _Record) -> _Record:
        """Apply `mask_cells` to each field of `record`."""
        return record if self.members is None else map_fields(self.mask_cells, record)

    def _mask_rows(self, values: _Array, is_kept: BoolArray, rows: slice) -> _Array:
        if self.members is None:
            return values
        masked: _Array = np.zeros_like(values)
        np.copyto(masked[rows].T, values[rows].T, where=is_kept[rows])
        return masked
