"""The range of each value that a gateway may report, from the devices' registered ratings."""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellvpp.arrays import BATTERY, EV_CHARGER, KIND_COUNT, MAX_HOME_POWER_W, SOLAR, Selection
from cellvpp.grid.model import Homes
from cellvpp.market.devices import DeviceTable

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


class ValidRanges(NamedTuple):
    """The valid ranges of one shard."""

    device_w: ValidRange  # (devices,)
    device_energy_wh: ValidRange
    home_change_w: ValidRange  # (homes,)
    home_net_export_w: ValidRange
    band_power_w: ValidRange  # (cells * KIND_COUNT,)
    band_change_w: ValidRange
    cell_change_w: ValidRange  # (cells,)
    cell_net_export_w: ValidRange
    cell_energy_wh: ValidRange
    cell_home_count: ValidRange


def build_valid_ranges(homes: Homes, table: DeviceTable) -> ValidRanges:
    export_w = np.array([homes.battery_w, homes.ev_charger_w, homes.solar_w], np.int64)
    np.minimum(export_w, MAX_HOME_POWER_W, out=export_w)
    import_w = export_w.copy()
    export_w[EV_CHARGER] = import_w[SOLAR] = 0
    bands = np.arange(len(table.band_start) - 1)
    devices = np.repeat(bands % KIND_COUNT, np.diff(table.band_start)), table.home
    span_w = (export_w + import_w).sum(axis=0)
    device_export_w, device_import_w = export_w[devices], import_w[devices]
    device_wh = homes.battery_wh[table.home] * (devices[0] == BATTERY)
    device_totals = np.array([device_export_w, device_import_w, device_wh])
    running_totals = np.cumulative_sum(device_totals, axis=1, include_initial=True)
    band_export_w, band_import_w, _ = band_totals = np.diff(running_totals[:, table.band_start])
    cell_export_w, cell_import_w, capacity_wh = band_totals.reshape(3, -1, KIND_COUNT).sum(axis=2)
    band_span_w, cell_span_w = band_export_w + band_import_w, cell_export_w + cell_import_w
    counts = np.diff(table.home_start).astype(np.int64)
    zeros = np.zeros_like(counts)
    return ValidRanges(
        _create_range(-device_import_w, device_export_w),
        _create_range(np.zeros_like(device_wh), device_wh),
        _create_range(-span_w, span_w),
        _create_range(-import_w.sum(axis=0) - MAX_LOAD_W, export_w.sum(axis=0), scale=span_w),
        _create_range(-band_import_w, band_export_w, np.diff(table.band_start)),
        _create_range(-band_span_w, band_span_w, np.diff(table.band_start)),
        _create_range(-cell_span_w, cell_span_w, counts),
        _create_range(-cell_import_w - MAX_LOAD_W * counts, cell_export_w, counts, cell_span_w),
        _create_range(zeros, capacity_wh, counts),
        ValidRange(*np.array([zeros, counts, zeros, counts], np.int32)),
    )


def _create_range(
    minimum: NDArray[Any],
    maximum: NDArray[Any],
    home_count: ArrayLike = 1,
    scale: NDArray[Any] | None = None,
) -> ValidRange:
    """The relative tolerance applies to `scale`, by default the larger magnitude of the ends."""
    tolerance = RELATIVE_TOLERANCE * (np.maximum(-minimum, maximum) if scale is None else scale)
    tolerance += np.multiply(ABSOLUTE_TOLERANCE, home_count)
    bounds = np.array([minimum, maximum, minimum - tolerance, maximum + tolerance])
    largest = np.iinfo(np.int32).max
    return ValidRange(*bounds.clip(-largest, largest).astype(np.int32))
