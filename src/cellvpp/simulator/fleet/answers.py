"""The answers of some of a shard's homes to a poll, stored without the other homes."""

from functools import cache
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32
from cellvpp.protocol.gateway_frames import ARRAY_AXES, COUNTER_FIELDS, Telemetry

READ_TIME: Final = "read_s"  # becomes `reading_age_ms`
AXES: Final = {**ARRAY_AXES[Telemetry], READ_TIME: "homes"}

_INT32: Final = np.dtype(np.int32)

TelemetryArrays = dict[str, NDArray[Any]]  # by field name


class Answers(NamedTuple):
    """`arrays` has one element for each index in `homes` or in `devices`."""

    homes: Int32Array
    devices: Int32Array
    arrays: TelemetryArrays

    def copy_into(self, target: TelemetryArrays, table: DeviceTable, is_new: BoolArray) -> bool:
        """Update the homes in `is_new` in the whole shard's arrays. Return whether that was all."""
        copied = _find_marked(is_new, None, self.homes)
        if len(copied):
            selections = {
                "homes": (copied, self.homes),
                "devices": (_find_marked(is_new, table.home, self.devices), self.devices),
            }
            for name in self.arrays.keys() & target:
                values = self.arrays[name]
                if values.itemsize < target[name].itemsize:
                    values = values.astype(target[name].dtype)
                elif values.itemsize > target[name].itemsize:
                    target[name] = target[name].astype(values.dtype)
                _scatter_values(values, *selections[AXES[name]], target[name])
        return len(copied) == len(self.homes)


@cache
def compile_answer_kernels() -> None:
    """The values of the answers decide which element types occur, and when."""
    for dtype in (np.uint8, np.int16, np.int32, np.float64):
        values = np.zeros(0, dtype)
        _scatter_values(values, np.zeros(0, np.int64), np.zeros(0, np.int32), values)
        copy_marked(np.zeros(0, np.bool_), values, widen_values(values))


def narrow_arrays(arrays: TelemetryArrays) -> TelemetryArrays:
    """Convert each int32 array to int16 if its values fit. A counter's hardly ever do."""
    narrowed = dict(arrays)
    for name, values in arrays.items():
        if values.dtype == _INT32 and name not in COUNTER_FIELDS:
            narrow = np.empty(len(values), np.int16)
            if _try_narrow_values(values, narrow):
                narrowed[name] = narrow
    return narrowed


def widen_values(values: NDArray[Any], copy: bool = True) -> NDArray[Any]:
    """Return the element type of a frame."""
    return values.astype(_INT32 if values.itemsize == 2 else values.dtype, copy=copy)


@kernel
def _try_narrow_values(values: Int32Array, narrow: NDArray[np.int16]) -> bool:
    differences = narrow_int32(0)
    for index in range(len(values)):
        narrow[index] = values[index]
        differences = narrow_int32(differences | (values[index] ^ np.int16(values[index])))
    return differences == 0


@kernel
def copy_marked(is_marked: BoolArray, source: NDArray[Any], target: NDArray[Any]) -> None:
    for index in range(len(is_marked)):
        new_value, old_value = source[index], target[index]
        target[index] = new_value if is_marked[index] else old_value


@kernel
def find_devices(table: DeviceTable, is_marked: BoolArray) -> tuple[Int32Array, Int64Array]:
    """Return the devices of the marked homes, and their flat indices in (KIND_COUNT, homes)."""
    devices, flat_indices = np.empty(len(table.home), np.int32), np.empty(len(table.home), np.int64)
    count = np.uint64(0)
    for band in range(len(table.band_start) - 1):
        row_start = band % KIND_COUNT * len(is_marked)
        for device in get_span(table.band_start, band):
            home = np.uint32(table.home[device])
            devices[count], flat_indices[count] = device, row_start + home
            count += np.uint64(is_marked[home])
    return devices[:count].copy(), flat_indices[:count]


@kernel
def gather_values(values: NDArray[Any], indices: Int64Array) -> NDArray[Any]:
    """`values[indices]` without bounds checks."""
    selected = np.empty(len(indices), values.dtype)
    for index in range(len(indices)):
        selected[index] = values[np.uint64(indices[index])]
    return selected


@kernel
def _find_marked(is_marked: BoolArray, homes: Int32Array | None, indices: Int32Array) -> Int64Array:
    """Return `flatnonzero(is_marked[homes[indices]])`. Without `homes`, `indices` are homes."""
    positions, count = np.empty(len(indices), np.int64), np.uint64(0)
    for position in range(len(indices)):
        home = indices[position] if homes is None else homes[np.uint32(indices[position])]
        positions[count] = position
        count += np.uint64(is_marked[np.uint32(home)])
    return positions[:count]


@kernel
def _scatter_values(
    values: NDArray[Any], selected: Int64Array, target_indices: Int32Array, target: NDArray[Any]
) -> None:
    for index in selected.view(np.uint64):
        target[np.uint32(target_indices[index])] = values[index]
