"""The time of each row of a table: a number, a time of day or a timestamp."""

import re
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta, timezone, tzinfo
from functools import lru_cache
from typing import Final, NamedTuple
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.series.cells import Cells
from cellvpp.grid.series.columns import UTC_UNIT, Column, Role, find_column
from cellvpp.grid.series.readings import DAY_S
from cellvpp.numerics.arrays import Float64Array, Int64Array

CLOCK: Final = re.compile(
    r"(?<![\d:])(\d\d?):([0-5]\d)(?::([0-5]\d(?:[.,]\d+)?))? ?([ap]m)? ?"
    r"(?:(z|utc|gmt)|(?:utc|gmt)?([+-])([01]\d):?([0-5]\d)?)?$",
    re.IGNORECASE,
)
# With a space for each separator.
_DATE_FORMATS: Final = (
    *("%Y %m %d", "%Y%m%d", "%d %m %Y", "%m %d %Y", "%d %m %y", "%m %d %y"),
    *("%d %b %Y", "%d %b %y", "%d %B %Y", "%b %d %Y", "%B %d %Y", ""),
)
_MIN_LAST_START_S: Final = DAY_S * 2 / 3  # a day's last interval starts after this
_MINUTE_S: Final = 60
_METER_STEP_S: Final = 300  # longer intervals of meters are multiples of this
_SHORT_STEP_S: Final = 10  # and most shorter ones are multiples of this
_MAX_OFFSET_COUNT: Final = 2  # standard time and daylight saving time


class ClockTimes(NamedTuple):
    times_s: Float64Array  # (rows,) from `origin`
    origin: datetime  # the midnight before the first time, with that time's offset if it has one
    has_dates: bool
    is_utc: bool


class _Clock(NamedTuple):
    since_midnight: timedelta
    offset: tzinfo | None


def parse_clock_times(cells: Cells, column: Column, time_zone: str | None) -> ClockTimes:
    """Read `column`, with the table's column of dates if it has one.

    Times with offsets give elapsed time, so daylight saving neither repeats nor omits an hour.
    They count from a midnight in `time_zone`, if that is set.
    """
    time_texts, time_indices = cells.factorise_column(column)
    date_texts, date_indices = cells.factorise_column(find_column(cells.columns, Role.DATE))
    _, rows, indices = np.unique(
        date_indices * len(time_texts) + time_indices, return_index=True, return_inverse=True
    )
    days, clocks = [], []
    for row in rows:
        text = time_texts[time_indices[row]]
        match = CLOCK.search(text)
        day = text[: match.start()].rstrip("T, ") if match else text
        clock = parse_clock(match.groups()) if match else _Clock(timedelta(), None)
        if not (text and clock):
            raise InputError(f"{cells.get_location(row)}: {column.title} = {text!r} is not a time")
        days.append(day or date_texts[date_indices[row]])
        clocks.append(clock)
    dates = _parse_dates(cells, dict(zip(days[::-1], rows[::-1].tolist(), strict=True)))
    default_offset = UTC if column.unit == UTC_UNIT else None
    stamps = [
        datetime.combine(dates[day], datetime.min.time(), clock.offset or default_offset)
        + clock.since_midnight
        for day, clock in zip(days, clocks, strict=True)
    ]
    has_offsets = [stamp.tzinfo is not None for stamp in stamps]
    if any(has_offsets) != all(has_offsets):
        location = cells.get_location(rows[has_offsets.index(False)])
        raise InputError(f"{location}: {column.title} has no UTC offset, but other rows have one")
    if len({each.offset for each in clocks if _is_west(each.offset)}) > _MAX_OFFSET_COUNT:
        raise InputError(
            f"{cells.path}: {column.title} seems to have ranges such as 18:00-18:30, which read as "
            "UTC offsets; give only the start of each interval"
        )
    first, zone = min(stamps), _load_zone(time_zone) if time_zone else None
    if zone and first.tzinfo:
        first = first.astimezone(timezone(first.astimezone(zone).utcoffset() or timedelta()))
    origin = first.replace(hour=0, minute=0, second=0, microsecond=0)
    times_s = np.array([(stamp - origin).total_seconds() for stamp in stamps])
    is_utc = zone is None and all(stamp.tzinfo == UTC for stamp in stamps)
    return ClockTimes(times_s[indices], origin, any(days), is_utc)


def parse_lengths_s(cells: Cells, start_column: Column, end_column: Column) -> Float64Array:
    """Return the time from each row's start to its end, which is positive.

    An end may name the interval's last second or minute, as 00:29:59 and 00:29 do.
    """
    starts, ends = (parse_clock_times(cells, column, None) for column in (start_column, end_column))
    if (starts.origin.tzinfo is None) != (ends.origin.tzinfo is None):
        raise InputError(
            f"{cells.path}: only one of {start_column.title} and {end_column.title} has UTC offsets"
        )
    lengths_s = ends.times_s - starts.times_s + (ends.origin - starts.origin).total_seconds()
    is_time_of_day = (lengths_s <= 0) | (starts.has_dates != ends.has_dates)
    lengths_s = np.where(is_time_of_day, DAY_S - -lengths_s % DAY_S, lengths_s)
    lengths_s += -lengths_s % _SHORT_STEP_S == 1
    missing_s = -lengths_s % _METER_STEP_S
    return np.asarray(np.where(missing_s <= _MINUTE_S, lengths_s + missing_s, lengths_s).round(6))


def round_last_minutes(times_s: Float64Array) -> Float64Array:
    """Make 23:59 a midnight, if all other times are multiples of 5 minutes and no midnights."""
    is_last_minute = times_s % DAY_S >= DAY_S - _MINUTE_S
    if (times_s[~is_last_minute] % _METER_STEP_S).any() or not (times_s % DAY_S).all():
        return times_s
    return np.where(is_last_minute, np.ceil(times_s / DAY_S) * DAY_S, times_s)


def _is_west(offset: tzinfo | None) -> bool:
    return offset is not None and (offset.utcoffset(None) or timedelta()) < timedelta()


def move_final_midnights(times_s: Float64Array, groups: list[Int64Array]) -> Float64Array | None:
    """If the days run from, say, 00:30 to 00:00 under one date, make that midnight 24:00.

    Each of `groups` has the rows of one series. Return None unless most days run like that.
    """
    vote_count = 0
    for rows in groups:
        series_s = times_s[rows]
        if np.sign(np.diff(series_s)).sum() < 0:
            series_s = series_s[::-1]
        is_midnight = series_s % DAY_S == 0
        firsts = np.flatnonzero(is_midnight[1:] & ~is_midnight[:-1]) + 1
        since_midnight_s = series_s[firsts - 1] - series_s[firsts]
        is_final = (since_midnight_s > _MIN_LAST_START_S) & (since_midnight_s < DAY_S)
        # A gap can put a row of the previous date before a final midnight too.
        vote_count += int(is_final.sum() - (since_midnight_s < 0).sum())
    return times_s + DAY_S * (times_s % DAY_S == 0) if vote_count > 0 else None


@lru_cache(maxsize=4096)
def parse_clock(groups: tuple[str | None, ...]) -> _Clock | None:
    hours, minutes, seconds, half, utc, sign, *offset = (part or "" for part in groups)
    hour = int(hours) % 12 + 12 * (half.lower() == "pm") if half else int(hours)
    second = float(seconds.replace(",", ".") or 0)
    since_midnight = timedelta(hours=hour, minutes=int(minutes), seconds=second)
    if since_midnight > timedelta(days=1):
        return None
    if not sign:
        return _Clock(since_midnight, UTC if utc else None)
    shift = timedelta(hours=int(offset[0]), minutes=int(offset[1] or 0))
    return _Clock(since_midnight, timezone(shift if sign == "+" else -shift))


def _parse_dates(cells: Cells, row_by_text: dict[str, int]) -> dict[str, date]:
    """Return the dates in the one format that fits them all. A single date can have either."""
    by_format: list[dict[str, date]] = [{} for _ in _DATE_FORMATS]
    fitting = list(zip(_DATE_FORMATS, by_format, strict=True))
    for text in sorted(row_by_text, key=row_by_text.__getitem__):
        spaced = " ".join(re.findall(r"\w+", text))
        for date_format, dates in fitting:
            with suppress(ValueError):
                day = datetime.strptime(spaced, date_format).date()
                if 1900 <= day.year < 2200:
                    dates[text] = day
        if not (fitting := [each for each in fitting if text in each[1]]):
            raise InputError(
                f"{cells.get_location(row_by_text[text])}: {text!r} is not a time like "
                "2026-07-01 12:30+10:00, in the format of the other rows; title a column of "
                "numbers time_s, time_min or time_h"
            )
    (_, dates), (_, other_dates) = fitting[0], fitting[-1]
    other_dates = _find_year_first_dates(dates) or other_dates
    for text, day in dates.items() if len(dates) > 1 else ():
        if day != other_dates[text]:
            raise InputError(
                f"{cells.get_location(row_by_text[text])}: {text!r} could be {day} or "
                f"{other_dates[text]}; write dates as YYYY-MM-DD"
            )
    return dates


def _find_year_first_dates(dates: dict[str, date]) -> dict[str, date] | None:
    """Return the dates as YY-MM-DD, if that fits them all and puts them closer together."""
    try:
        others = {
            text: datetime.strptime(" ".join(re.findall(r"\w+", text)), "%y %m %d").date()
            for text in dates
        }
    except ValueError:
        return None
    span, other_span = (max(each.values()) - min(each.values()) for each in (dates, others))
    return others if other_span < span else None


def _load_zone(name: str) -> tzinfo:
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError) as error:
        raise InputError(f"{name!r} is no IANA time zone, such as Australia/Sydney") from error
