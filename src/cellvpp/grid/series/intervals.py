"""Converts a table's readings to the mean power from the start of each interval.

Invariant: a reading of energy holds for the same time by which it is divided. That time comes from
the row's start and end, from even steps, or from an option that the steps do not contradict.
"""

from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.series.gaps import are_alternating, check_interval_count, insert_gaps
from cellvpp.grid.series.options import MissingOptionsError, TableOptions
from cellvpp.grid.series.readings import (
    CLOCK_CHANGE_HOURS,
    DAY_S,
    HOUR_S,
    WATTS_BY_UNIT,
    Series,
    has_longer_intervals,
    infer_interval_s,
)
from cellvpp.numerics.arrays import Float64Array

_MIN_REGISTER_STEP_COUNT: Final = 23
_MIN_RISES_PER_RESET: Final = 5
_TICKS_PER_S: Final = 1_000_000
_LENGTH_ADVICE: Final = "give each row both an interval_start and an interval_end"


class Readings(NamedTuple):
    series: Series  # with the file's own times and values, sorted
    unit: str
    is_interval_end: bool
    lengths_s: Float64Array | None  # (readings,) if the file states them
    has_offsets: bool  # from UTC, so no length includes a clock change
    parts: list[Series]  # all series of this meter and quantity


def convert_to_power(path: Path, readings: Readings, interval_min: float | None) -> Series:
    series, is_energy = readings.series, readings.unit.endswith("h")
    series = series._replace(power_w=series.power_w * WATTS_BY_UNIT[readings.unit])
    if readings.lengths_s is not None:
        lengths_s = readings.lengths_s
        if not readings.has_offsets:
            lengths_s = _correct_clock_changes(series.times_s, lengths_s)
        _check_lengths(path, series, lengths_s, interval_min)
    elif (interval_s := _find_interval_s(path, readings, interval_min)) is not None:
        lengths_s = np.full(len(series.times_s), interval_s, np.float64)
    else:
        return _move_uneven_ends(path, series) if readings.is_interval_end else series
    if is_energy:
        _check_interval_energy(path, series)
        series = series._replace(power_w=series.power_w * (HOUR_S / lengths_s))
    series = series._replace(times_s=series.times_s - readings.is_interval_end * lengths_s)
    return _resample_evenly(path, series, lengths_s)


def _find_interval_s(path: Path, readings: Readings, interval_min: float | None) -> float | None:
    """Return the length of all intervals, or None for power that holds for each of its steps."""
    series, is_energy = readings.series, readings.unit.endswith("h")
    times_s, valid_times_s = series.times_s, _list_valid_times_s(series)
    tariffs = [
        part
        for part in readings.parts
        if part is not series and are_alternating(valid_times_s, _list_valid_times_s(part))
    ]
    if tariffs:  # one tariff alone, such as an hour a day, does not show the interval
        times_s = np.unique(np.concatenate([each.times_s for each in (series, *tariffs)]))
        valid_times_s = np.unique(np.concatenate([*map(_list_valid_times_s, (series, *tariffs))]))
    if not (is_energy or readings.is_interval_end):
        return infer_interval_s(times_s) if tariffs else None
    if interval_min:
        _check_stated_interval(path, series, times_s, valid_times_s, interval_min)
        return 60 * interval_min
    interval_s = infer_interval_s(times_s)
    if 3 < len(valid_times_s) < len(times_s) and infer_interval_s(valid_times_s) != interval_s:
        interval_s = None
    elif not is_energy and len(series.times_s) > 3:
        return interval_s
    if interval_s is None:
        raise MissingOptionsError(
            f"{path}: the length of the intervals of {series.title} is unknown, because it has one "
            f"reading or uneven steps. If the length changes, {_LENGTH_ADVICE}. Otherwise state it "
            "in minutes, such as 30.",
            TableOptions(interval_min=30),
        )
    return interval_s


def _list_valid_times_s(series: Series) -> Float64Array:
    return series.times_s[~np.isnan(series.power_w)]


def _check_stated_interval(
    path: Path,
    series: Series,
    times_s: Float64Array,
    valid_times_s: Float64Array,
    interval_min: float,
) -> None:
    if (np.diff(times_s) % (60 * interval_min)).any():
        cause = "are not multiples of"
    elif has_longer_intervals(valid_times_s, 60 * interval_min):
        cause = "are regularly longer than"
    else:
        return
    raise InputError(
        f"{path}: the steps of {series.title} {cause} the stated interval of {interval_min:g} "
        f"minutes; if intervals differ in length, {_LENGTH_ADVICE}"
    )


def _correct_clock_changes(starts_s: Float64Array, lengths_s: Float64Array) -> Float64Array:
    """In local time, an interval that ends at a clock change is an hour off both neighbours."""
    padded_s = np.pad(lengths_s, 1, "reflect")
    before_s, after_s = padded_s[:-2], padded_s[2:]
    is_repeated = (before_s - lengths_s) % DAY_S == HOUR_S
    is_hour_off = is_repeated | ((lengths_s - before_s) % DAY_S == HOUR_S)
    # A clock changes at the start of the hour that it skips, or at the end of one that it repeats.
    hour, since_hour_s = np.divmod((starts_s + before_s - HOUR_S * is_repeated) % DAY_S, HOUR_S)
    is_change = is_hour_off & np.isin(hour, CLOCK_CHANGE_HOURS) & (since_hour_s < before_s)
    return np.where(is_change & (before_s == after_s) & (before_s <= HOUR_S), before_s, lengths_s)


def _check_lengths(
    path: Path, series: Series, lengths_s: Float64Array, interval_min: float | None
) -> None:
    for row in np.flatnonzero(lengths_s[:-1] > np.diff(series.times_s).round(6))[:1]:
        raise InputError(
            f"{path}, line {series.line_numbers[row]}: this interval of {series.title} overlaps "
            f"that of line {series.line_numbers[row + 1]}"
        )
    for row in np.flatnonzero(lengths_s != 60 * interval_min)[:1] if interval_min else ():
        raise InputError(
            f"{path}, line {series.line_numbers[row]}: this interval of {series.title} has "
            f"{lengths_s[row] / 60:g} minutes, and not the stated {interval_min:g}"
        )


def _move_uneven_ends(path: Path, series: Series) -> Series:
    """Each reading starts at the end of the one before it, unless a gap lies between them."""
    ends = _reverse_time(insert_gaps(path, _reverse_time(series)))
    first_start_s = max(2 * ends.times_s[0] - ends.times_s[1], min(ends.times_s[0] - 1, 0))
    return ends._replace(times_s=np.append(first_start_s, ends.times_s[:-1]))


def _reverse_time(series: Series) -> Series:
    reversed_series = series.select_rows(np.arange(len(series.times_s))[::-1])
    return reversed_series._replace(times_s=-reversed_series.times_s)


def _resample_evenly(path: Path, series: Series, lengths_s: Float64Array) -> Series:
    """Return `series` with steps that show its intervals, and NaN between those."""
    if not np.ptp(lengths_s) and infer_interval_s(series.times_s) == lengths_s[0]:
        return series
    starts, lengths = (
        np.rint(_TICKS_PER_S * values_s).astype(np.int64)
        for values_s in (series.times_s - series.times_s[0], lengths_s)
    )
    step = np.gcd.reduce(np.append(starts, lengths))
    check_interval_count(path, series, (starts[-1] + lengths[-1]) // step)
    ticks = np.arange(0, starts[-1] + lengths[-1], step)
    rows = starts.searchsorted(ticks, "right") - 1
    return series.select_rows(rows)._replace(
        times_s=series.times_s[0] + ticks / _TICKS_PER_S,
        power_w=np.where(ticks < (starts + lengths)[rows], series.power_w[rows], np.nan),
    )


def _check_interval_energy(path: Path, series: Series) -> None:
    """A home's energy per interval falls often each day, and a register only when it restarts."""
    steps = np.diff(series.power_w[~np.isnan(series.power_w)])
    if len(steps) < _MIN_REGISTER_STEP_COUNT or np.mean(steps > 0) <= 0.25:
        return
    fall_count, midnight_count = np.sum(steps < 0), np.ptp(_list_valid_times_s(series) // DAY_S)
    if fall_count <= min(midnight_count, np.sum(steps > 0) / _MIN_RISES_PER_RESET):
        pattern = "falls at most once a day" if fall_count else "never falls"
        raise InputError(
            f"{path}: {series.title} {pattern}, so it seems to be a cumulative register; "
            "give the energy of each interval, which is the difference of two readings, or its "
            "mean power in kW"
        )
