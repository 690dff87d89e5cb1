"""The range of each value that a gateway may report, from the devices' registered ratings."""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellvpp.arrays import EV_CHARGER, KIND_COUNT, MAX_HOME_POWER_W, SOLAR
from cellvpp.grid.model import Homes
from cellvpp.market.devices import DeviceTable

# Measurement error explains this much beyond a rating: a fraction, plus watts or watt-hours a home.
RELATIVE_TOLERANCE: Final = 0.1
ABSOLUTE_TOLERANCE: Final = 100

MAX_LOAD_W: Final = np.iinfo(np.int16).max


class ValidRange(NamedTuple):
    """Values are clipped to `minimum` and `maximum`, and are faults beyond the two thresholds."""

    minimum: NDArray[Any]
    maximum: NDArray[Any]
    low_threshold: NDArray[Any]
    high_threshold: NDArray[Any]

    def select_rows(self, rows: slice) -> "ValidRange":
        return ValidRange(*(bounds[rows] for bounds in self))


class ValidRanges(NamedTuple):
    """The valid ranges of one shard, each in the element type of its field on the wire."""

    device_w: ValidRange  # (devices,)
    home_change_w: ValidRange  # (homes,)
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
    home_totals = [export_w.sum(axis=0), import_w.sum(axis=0), span_w, homes.battery_wh]
    running_totals = np.cumulative_sum(np.array(home_totals), axis=1, include_initial=True)
    cell_export_w, cell_import_w, cell_span_w, capacity_wh = np.diff(
        running_totals[:, table.home_start]
    )
    counts = np.diff(table.home_start).astype(np.int64)
    zeros = np.zeros_like(counts)
    return ValidRanges(
        _create_range(-import_w[devices], export_w[devices], np.int16),
        _create_range(-span_w, span_w, np.int16),
        _create_range(-cell_span_w, cell_span_w, np.int32, counts),
        _create_range(-cell_import_w - MAX_LOAD_W * counts, cell_export_w, np.int32, counts),
        _create_range(zeros, capacity_wh, np.int32, counts),
        ValidRange(*np.array([zeros, counts, zeros, counts], np.int32)),
    )


def _create_range(
    minimum: NDArray[Any], maximum: NDArray[Any], dtype: type[np.integer], home_count: ArrayLike = 1
) -> ValidRange:
    tolerance = RELATIVE_TOLERANCE * np.maximum(-minimum, maximum)
    tolerance += np.multiply(ABSOLUTE_TOLERANCE, home_count)
    bounds = np.array([minimum, maximum, minimum - tolerance, maximum + tolerance])
    largest = np.iinfo(dtype).max
    return ValidRange(*bounds.clip(-largest, largest).astype(dtype))
