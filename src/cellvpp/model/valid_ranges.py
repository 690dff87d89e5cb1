"""The range of each value that a gateway may report, from the devices' registered ratings."""

from functools import cached_property
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellvpp.grid.model import Homes
from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Int32Array,
    Selection,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.masks import sum_marked

# Measurement error explains this much beyond a rating: a fraction, plus watts or watt-hours a home.
RELATIVE_TOLERANCE: Final = 0.1
ABSOLUTE_TOLERANCE: Final = 100

MAX_LOAD_W: Final = MAX_HOME_POWER_W // 2


class ValidRange(NamedTuple):
    """Values are clipped to `minimum` and `maximum`, and are faults beyond the two thresholds."""

    minimum: NDArray[Any]
    maximum: NDArray[Any]
    low_threshold: NDArray[Any]
    high_threshold: NDArray[Any]

    def select_rows(self, rows: Selection) -> "ValidRange":
        return ValidRange(*(bounds[rows] for bounds in self))

    def find_faults(self, values: NDArray[Any]) -> NDArray[np.intp]:
        return find_outside(values, self.low_threshold, self.high_threshold)


class RatedRange(NamedTuple):
    """A `ValidRange` per home or device. It computes its thresholds, and stores none."""

    minimum: Int32Array
    maximum: Int32Array
    load_w: Int32Array | None = None  # the part of `minimum` that has no tolerance

    def select_rows(self, rows: Selection) -> "RatedRange":
        load_w = None if self.load_w is None else self.load_w[rows]
        return RatedRange(self.minimum[rows], self.maximum[rows], load_w)

    def find_faults(self, values: NDArray[Any]) -> NDArray[np.intp]:
        minimum, load_w = _compact_bounds(self.minimum), self.load_w
        loads_w = np.zeros(0, np.int32) if load_w is None else load_w
        values = np.ascontiguousarray(values, np.int32)
        return np.flatnonzero(_mark_beyond_tolerance(values, minimum, self.maximum, loads_w))


FieldRange = ValidRange | RatedRange


class SumRanges(NamedTuple):
    """The valid ranges of the sums over a cell's homes."""

    band_power_w: ValidRange  # (cells * KIND_COUNT,)
    band_change_w: ValidRange
    cell_change_w: ValidRange  # (cells,)
    cell_net_export_w: ValidRange
    cell_energy_wh: ValidRange
    cell_home_count: ValidRange


class ValidRanges:
    """The valid ranges of one shard. Each is built on first use, because it is large."""

    def __init__(self, homes: Homes, table: DeviceTable, possible_load_va: Int32Array) -> None:
        self._homes, self._table, self._possible_load_va = homes, table, possible_load_va

    @cached_property
    def device_w(self) -> RatedRange:
        kinds = self._list_device_kinds()
        rating_w = self._compute_ratings_w()[kinds, self._table.home]
        return RatedRange(-rating_w * (kinds != SOLAR), rating_w * (kinds != EV_CHARGER))

    @cached_property
    def device_energy_wh(self) -> RatedRange:
        capacity_wh = self._compute_capacities_wh()
        return RatedRange(np.broadcast_to(np.int32(0), capacity_wh.shape), capacity_wh)

    @cached_property
    def home_net_export_w(self) -> RatedRange:
        ratings_w = self._compute_ratings_w()
        export_w, import_w = (ratings_w[BATTERY] + ratings_w[kind] for kind in (SOLAR, EV_CHARGER))
        return RatedRange(-import_w - self._possible_load_va, export_w, self._possible_load_va)

    @cached_property
    def home_load_w(self) -> ValidRange:
        return create_exact_range(0, self._possible_load_va, ABSOLUTE_TOLERANCE)

    @cached_property
    def home_net_export_var(self) -> ValidRange:
        largest_var = self._possible_load_va + self._compute_ratings_w().sum(axis=0, dtype=np.int32)
        return create_exact_range(-largest_var, largest_var)

    @cached_property
    def largest_home_change_w(self) -> Int32Array:
        ratings_w = self._compute_ratings_w()
        return np.asarray(2 * ratings_w[BATTERY] + ratings_w[EV_CHARGER] + ratings_w[SOLAR])

    @cached_property
    def sums(self) -> SumRanges:
        table, device_w = self._table, self.device_w
        ratings = device_w.maximum, -device_w.minimum, self.device_energy_wh.maximum
        is_counted = np.ones(len(table.home), np.bool_)
        totals = np.array([sum_marked(values, is_counted, table.band_start) for values in ratings])
        band_export_w, band_import_w, _ = totals
        cell_export_w, cell_import_w, capacity_wh = totals.reshape(3, -1, KIND_COUNT).sum(axis=2)
        band_span_w, cell_span_w = band_export_w + band_import_w, cell_export_w + cell_import_w
        counts = np.diff(table.home_start).astype(np.int64)
        zeros = np.zeros_like(counts)
        return SumRanges(
            _create_range(-band_import_w, band_export_w, np.diff(table.band_start)),
            _create_range(-band_span_w, band_span_w, np.diff(table.band_start)),
            _create_range(-cell_span_w, cell_span_w, counts),
            _create_range(-cell_import_w - MAX_LOAD_W * counts, cell_export_w, counts, cell_span_w),
            _create_range(zeros, capacity_wh, counts),
            ValidRange(*np.array([zeros, counts, zeros, counts], np.int32)),
        )

    def _compute_ratings_w(self) -> Int32Array:
        """Return the rated powers, of shape (KIND_COUNT, homes)."""
        homes = self._homes
        ratings_w = np.array([homes.battery_w, homes.ev_charger_w, homes.solar_w], np.int32)
        return ratings_w.clip(max=MAX_HOME_POWER_W, out=ratings_w)

    def _compute_capacities_wh(self) -> Int32Array:
        capacity_wh: Int32Array = self._homes.battery_wh.astype(np.int32).take(self._table.home)
        capacity_wh *= self._list_device_kinds() == BATTERY
        return capacity_wh

    def _list_device_kinds(self) -> UInt8Array:
        band_sizes = np.diff(self._table.band_start)
        return (np.arange(len(band_sizes)) % KIND_COUNT).astype(np.uint8).repeat(band_sizes)


def create_exact_range(
    minimum: ArrayLike, maximum: ArrayLike, low_tolerance: int = 0
) -> ValidRange:
    """Return a range in which any value above `maximum` is a fault. Scalars are broadcast."""
    lowest, highest = np.asarray(minimum, np.int32), np.asarray(maximum, np.int32)
    low_threshold = lowest - low_tolerance if low_tolerance else lowest
    return ValidRange(*np.broadcast_arrays(lowest, highest, low_threshold, highest))


def find_outside(
    values: NDArray[Any], lowest: NDArray[Any], highest: NDArray[Any]
) -> NDArray[np.intp]:
    """Return the indices of the known `values` below `lowest` or above `highest`."""
    low, high = _compact_bounds(lowest), _compact_bounds(highest)
    return np.flatnonzero(_mark_outside(np.ascontiguousarray(values, np.int32), low, high))


def _compact_bounds(bounds: NDArray[Any]) -> Int32Array:
    """Return a scalar or a broadcast array as one element."""
    return np.asarray(bounds if all(bounds.strides or [0]) else bounds.flat[:1], np.int32)


@kernel
def _mark_outside(values: Int32Array, lowest: Int32Array, highest: Int32Array) -> BoolArray:
    """A bound of length 1 applies to all `values`. LLVM vectorises each such case apart."""
    is_outside = np.empty(len(values), np.bool_)
    for index in range(len(values)):
        value = values[index]
        low = lowest[0] if len(lowest) == 1 else lowest[index]
        high = highest[0] if len(highest) == 1 else highest[index]
        is_outside[index] = ((value < low) & (value != UNKNOWN)) | (value > high)
    return is_outside


@kernel
def _mark_beyond_tolerance(
    values: Int32Array, minimum: Int32Array, maximum: Int32Array, load_w: Int32Array
) -> BoolArray:
    """Apply the thresholds of `_create_range`. `minimum` may have length 1, and `load_w` 0."""
    is_outside = np.empty(len(values), np.bool_)
    for index in range(len(values)):
        value, high = values[index], float(maximum[index])
        low = float(minimum[0] if len(minimum) == 1 else minimum[index])
        scale = high - low - load_w[index] if len(load_w) else max(-low, high)
        tolerance = RELATIVE_TOLERANCE * scale + ABSOLUTE_TOLERANCE
        is_low = (value < low - tolerance) & (value != UNKNOWN)
        is_outside[index] = is_low | (value > high + tolerance)
    return is_outside


def _create_range(
    minimum: NDArray[Any],
    maximum: NDArray[Any],
    home_count: ArrayLike = 1,
    scale: NDArray[Any] | None = None,
) -> ValidRange:
    """The relative tolerance applies to `scale`, by default the larger magnitude of the ends."""
    tolerance = RELATIVE_TOLERANCE * (np.maximum(-minimum, maximum) if scale is None else scale)
    tolerance += np.multiply(ABSOLUTE_TOLERANCE, home_count)
    bounds, largest = np.empty((4, len(minimum)), np.int32), np.iinfo(np.int32).max
    for row, values in enumerate((minimum, maximum, minimum - tolerance, maximum + tolerance)):
        values.clip(-largest, largest, out=bounds[row], casting="unsafe")
    return ValidRange(*bounds)
