"""What a cell or a feeder offers, in fields that add exactly from one tier to the next."""

from collections.abc import Callable
from typing import Any, Final, NamedTuple, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellvpp.numerics.arrays import BATTERY, KIND_COUNT, Float64Array, Int32Array, Int64Array

UP: Final = 0  # more export
DOWN: Final = 1
_SIDE_SIGNS: Final = np.array([1.0, -1.0])

BAND_NAMES: Final = ("battery", "ev_charger", "solar")
HORIZONS_S: Final = (300, 600, 1200, 1800, 2400, 3600, 5100, 7200)
EXPIRY_BIN_COUNT: Final = 12  # equal parts of the longest envelope lease

_Record = TypeVar("_Record", bound=tuple[NDArray[Any], ...])
_Array = TypeVar("_Array", bound=NDArray[Any])


class Offers(NamedTuple):
    """The offers of a range of cells or feeders. Every field has a row for each."""

    available_w: Int64Array  # (rows, 2, KIND_COUNT) magnitudes, up and down, by price band
    sustained_w: Int64Array  # (rows, 2, horizons) the part that lasts for each of `HORIZONS_S`
    weather_sums: Int64Array  # (rows, 2, 2) numerators and denominators of the sun and EV charging
    pending_lapse_w: Int64Array  # (rows, expiry bins) of unreachable homes, by the time until it
    lost_w: Int64Array  # (rows, 2) what unreachable homes would offer
    polled_w: Int64Array  # (rows, 2) what polled homes offer for blocks
    lapse_range_w: Int64Array  # (rows, 2) the most that a lapse of all homes adds, and removes
    sun_range_w: Int64Array  # (rows, 2) the most that the sun can move their export on defaults
    unobserved_range_w: Int64Array  # (rows, 2) the part of that in cells without an online home
    unobserved_baseline_w: Int64Array  # (rows, 2) from weather there, or returning homes
    unread_range_w: Int64Array  # (rows, 2) the error of `baseline_w` from missing or old readings
    withheld_w: Int64Array  # (rows, 2) what the offering devices would add without limits
    overload_w: Int64Array  # (rows, 2) the part of that in a head that sheds replanning
    expiring_w: Int64Array  # (rows, 2) by which expiring operator limits may move `baseline_w`
    baseline_w: Int64Array  # net export without a dispatch, of all but the unknown homes
    fallback_w: Int64Array  # how export has changed through leases that have certainly lapsed
    lapse_change_w: Int64Array  # how it would change if the remaining leases lapsed
    polled_lapse_change_w: Int64Array  # the reachable polled homes' part of that
    unreachable_lapse_change_w: Int64Array  # the unreachable homes' part
    committed_w: Int64Array  # the change from blocks that polled homes may hold, reachable or not
    stored_wh: Int64Array
    storable_wh: Int64Array
    recovery_wh: Int64Array  # what batteries would store without past dispatches, less `stored_wh`
    leased_home_count: Int64Array
    unknown_home_count: Int64Array  # homes without a baseline
    unavailable_cell_count: Int64Array


def create_offers(row_count: int) -> Offers:
    """Return offers of nothing."""
    shapes: list[tuple[int, ...]] = [
        (2, KIND_COUNT),
        (2, len(HORIZONS_S)),
        (2, 2),
        (EXPIRY_BIN_COUNT,),
        *[(2,)] * 10,
    ]
    shapes += [()] * (len(Offers._fields) - len(shapes))
    return Offers._make(np.zeros((row_count, *shape), np.int64) for shape in shapes)


def compute_default_export_w(offers: Offers) -> Int64Array:
    """Return the net export of each row's known homes on their default limits."""
    return offers.baseline_w + offers.fallback_w + offers.lapse_change_w


def compute_baseline_range_w(offers: Offers) -> Int64Array:
    """Return the most that weather moves each row's baseline: its default export less its lapse."""
    lapse_w = offers.fallback_w + offers.lapse_change_w
    lapse_range_w = offers.lapse_range_w[:, ::-1] + lapse_w[:, None] * (1, -1)
    return np.asarray(offers.sun_range_w + np.maximum(lapse_range_w, 0))


def scale_battery_offers(available_w: Int64Array, fraction: float) -> Int64Array:
    """Return `available_w` (rows, 2, KIND_COUNT) with `fraction` of the batteries' offers up."""
    if fraction < 1:
        available_w = available_w.copy()
        available_w[:, UP, BATTERY] = available_w[:, UP, BATTERY] * fraction
    return available_w


def split_by_side(change_w: ArrayLike) -> Float64Array:
    """Return each of `change_w` as its magnitudes up and down, in shape (changes, 2)."""
    return np.asarray(np.maximum(np.asarray(change_w).reshape(-1, 1) * _SIDE_SIGNS, 0))


def map_fields(function: Callable[..., NDArray[Any]], *records: _Record) -> _Record:
    """Apply `function` to each field of `records`, which are named tuples of one type."""
    return type(records[0])(*map(function, *records))


def copy_rows(target: _Record, rows: slice | NDArray[Any], source: _Record) -> None:
    for target_values, values in zip(target, source, strict=True):
        target_values[rows] = values


def sum_rows(record: _Record) -> _Record:
    """Return the totals of `record`, whose fields then have no row axis."""
    return map_fields(np.add.reduce, record)


def sum_children(record: _Record, child_start: Int32Array) -> _Record:
    return map_fields(lambda values: sum_by_parent(values, child_start), record)


def sum_by_parent(values: _Array, child_start: Int32Array) -> _Array:
    """Sum the rows of each parent's children. Every parent has at least one child."""
    return np.add.reduceat(values, child_start[:-1])  # type: ignore[return-value]


def sum_spans(values: Int32Array, start: Int32Array) -> Int64Array:
    """Sum `values` from each element of `start` to the next. A span may be empty."""
    sums = np.add.reduceat(np.append(values, np.int32(0)), start, dtype=np.int64)
    return np.where(np.diff(start), sums[:-1], 0)
