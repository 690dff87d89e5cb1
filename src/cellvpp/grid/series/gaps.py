"""Where a series with uneven steps, or one channel of a meter, lacks readings."""

from itertools import combinations
from pathlib import Path
from typing import Final

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.series.cells import MAX_CELL_COUNT
from cellvpp.grid.series.readings import DAY_S, Series
from cellvpp.numerics.arrays import BoolArray, Float64Array

_MAX_JITTER: Final = 1.25  # the ratio of two steps that are the same interval
_MIN_GAP_RATIO: Final = 1.5  # of a step to the intervals on both sides of it


def insert_gaps(path: Path, series: Series) -> Series:
    """Return `series` with a missing reading in each interval that its uneven steps omit.

    Three similar steps in a row are an interval, which may change within the series.
    """
    steps_s = np.diff(series.times_s)
    if len(steps_s) < 3:
        return series
    windows_s = np.lib.stride_tricks.sliding_window_view(steps_s, 3)
    is_even = windows_s.max(axis=1) <= _MAX_JITTER * windows_s.min(axis=1)
    if is_even.any():
        starts, intervals_s = np.flatnonzero(is_even), np.median(windows_s[is_even], axis=1)
        following = starts.searchsorted(np.arange(len(steps_s)), "right")
        before_s, after_s = (intervals_s.take(following - shift, mode="clip") for shift in (1, 0))
    else:
        before_s = after_s = np.full(len(steps_s), np.median(steps_s))
    is_gap = steps_s > _MIN_GAP_RATIO * np.maximum(before_s, after_s)
    counts = np.append(np.where(is_gap, np.rint(steps_s / before_s), 1), 1).astype(np.int64)
    check_interval_count(path, series, counts.sum())
    rows = np.arange(len(counts)).repeat(counts)
    offsets = np.arange(len(rows)) - (counts.cumsum() - counts)[rows]
    filled = series.select_rows(rows)
    return filled._replace(
        times_s=(filled.times_s + offsets * np.append(before_s, 0)[rows]).round(6),
        power_w=np.where(offsets > 0, np.nan, filled.power_w),
    )


def check_interval_count(path: Path, series: Series, interval_count: int) -> None:
    if interval_count > MAX_CELL_COUNT:
        raise InputError(
            f"{path}: {series.title} spans {interval_count:,} intervals, which is more than the "
            f"limit of {MAX_CELL_COUNT:,} readings"
        )


def are_alternating(times_s: Float64Array, other_times_s: Float64Array) -> bool:
    """Return whether two channels with readings at these sorted times are tariffs of one circuit.

    They never have a reading at the same time, and neither ends before the other starts.
    """
    return bool(
        len(times_s)
        and len(other_times_s)
        and max(times_s[0], other_times_s[0]) < min(times_s[-1], other_times_s[-1])
        and not np.isin(times_s, other_times_s).any()
    )


def mark_other_tariff_times(times_s: Float64Array, power_w: Float64Array) -> BoolArray:
    """Mark where a channel has no reading because another tariff of its circuit has one.

    `power_w` has shape (channels, times).
    """
    is_known, is_idle = ~np.isnan(power_w), np.zeros(power_w.shape, np.bool_)
    for first, second in combinations(range(len(power_w)), 2):
        if are_alternating(times_s[is_known[first]], times_s[is_known[second]]):
            is_idle[first] |= is_known[second]
            is_idle[second] |= is_known[first]
    return is_idle


def mark_replaced_times(times_s: Float64Array, power_w: Float64Array) -> BoolArray:
    """Mark where a channel has no reading because another one measures its circuit then.

    `power_w` has shape (channels, times). A channel replaces another if its first power comes
    after the other's last, as after a meter exchange. Both may have readings only on the day of the
    exchange, and then both must have power on it; otherwise they measure different circuits.
    """
    is_known, is_replaced = ~np.isnan(power_w), np.zeros(power_w.shape, np.bool_)
    is_used = np.where((power_w > 0).any(axis=1, keepdims=True), power_w > 0, is_known)
    spans = {index: np.flatnonzero(row)[[0, -1]] for index, row in enumerate(is_used) if row.any()}
    for old, (_, last) in spans.items():
        for new, (first, _) in spans.items():
            if last >= first:
                continue
            shared = np.flatnonzero(is_known[old] & is_known[new])
            if not len(shared) or (
                shared[0] <= last and first <= shared[-1] and np.ptp(times_s[shared]) < DAY_S
            ):
                is_replaced[old, last:] |= (
                    is_known[new, last:] & _mark_outside(is_known[old])[last:]
                )
                is_replaced[new, :first] |= (is_known[old] & _mark_outside(is_known[new]))[:first]
    return is_replaced


def _mark_outside(is_known: BoolArray) -> BoolArray:
    """Mark the times before the first reading and after the last."""
    has_started, has_not_ended = (np.logical_or.accumulate(is_known[::step]) for step in (1, -1))
    return np.asarray(~(has_started & has_not_ended[::-1]))
