"""Divides a table into series.

A *wide* table has a column for each meter. A *long* one names the meter in each row. A *daily* one
has a column for each time of day, and is read as the long table of its cells.
"""

import re
from collections import Counter
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Findings
from cellvpp.grid.series.cells import TIME_ROLES, Cells
from cellvpp.grid.series.channels import is_channel_title, is_output
from cellvpp.grid.series.circuits import check_circuits
from cellvpp.grid.series.columns import (
    KNOWN_UNIT,
    SECONDS_BY_COLUMN,
    Column,
    Role,
    find_column,
    normalise_units,
)
from cellvpp.grid.series.context import check_unread_columns
from cellvpp.grid.series.readings import (
    DAY_S,
    HOUR_S,
    WATTS_BY_UNIT,
    Series,
    SeriesFile,
    infer_interval_s,
    sort_readings,
)
from cellvpp.grid.series.times import CLOCK, move_final_midnights, parse_clock, parse_clock_times
from cellvpp.grid.tables import normalise_name
from cellvpp.numerics.arrays import Float64Array, Int64Array

_QUANTITY: Final = re.compile(
    "value|reading|power|energy|load|demand|usage|consumption|import|export|solar|generation|pv"
)
_REGISTER_TITLE: Final = re.compile(r"[be]\d")
_DATE_SEPARATOR: Final = re.compile(r"\d[-/:]\d")
_PROFILE_TITLES: Final = ("home", "site", "customer")  # may also title a typical profile
_USABLE_QUALITY: Final = re.compile(
    r"([aefs]\d*|actual|estimated?|final|(final )?substituted?|measured|good|ok|valid(ated)?)?"
)
_MISSING_QUALITY: Final = re.compile("n|null|missing|no data|bad|invalid|error")
_STATED_UNIT: Final = re.compile(r"\b(?:[km]wh?|wh|(?<=in )w|(?<=\()w(?=\)))\b")
_END_QUALIFIER: Final = re.compile(
    r"(?i)[(\[](?!.*(start|begin)).*(?<![a-z])(end(s|ed|ing)?|eoi)(?![a-z])|[(\[]to[)\]]"
)
_START_TITLE: Final = re.compile(r"(?i)start|begin|^from\b|[(\[]from[)\]]")
_RATE_UNIT: Final = re.compile(r"(?i)(?<![a-z])[km]?wh? ?(/|per) ?(h|hr|hour)(?![a-z])")
_LEADING_UNIT: Final = re.compile(r"[km]?wh?(?=$|/|[ _]per\b| ?\()")  # as in kWh/hh
_UNIT_TITLE: Final = re.compile(r"(?i)unit(?!y|ies|ed|[ _]?(no|number|id)\b)|uom")
_MIN_REGISTER_STEP_COUNT: Final = 23
_STATED_INTERVAL: Final = re.compile(r"\b([1-9]\d{0,3})[ -]?min")

_Group = tuple[tuple[str, str, str], Int64Array]  # (meter, channel, unit), and its rows


class _Axis(NamedTuple):
    times_s: Float64Array  # (rows,)
    is_interval_end: bool = False
    is_naive: bool = False  # local dates and times with no offset
    is_utc: bool = False
    has_dates: bool = False


def read_series_table(cells: Cells, is_relative: bool) -> SeriesFile:
    findings, default_unit = Findings(), "kw"
    if clocks := [column for column in cells.columns if CLOCK.fullmatch(column.title)]:
        cells, default_unit = _stack_daily_table(cells, clocks), ""
    (time_column,) = filter(None, [find_column(cells.columns, *TIME_ROLES)])
    meter_column, columns = _select_value_columns(cells, findings)
    has_clock_times = time_column.role != Role.ELAPSED
    if not (len(cells.codes) and columns):
        return SeriesFile([], findings, time_column.title, has_clock_times)
    groups = list(_group_rows(cells, meter_column))
    if has_clock_times:
        axis = _read_clock_axis(
            cells, time_column, [rows for _, rows in groups], findings, is_relative
        )
        values = cells.parse_columns(columns)
    else:
        numbers = cells.parse_columns([time_column, *columns])
        axis, values = _Axis(numbers[0] * SECONDS_BY_COLUMN[time_column.name]), numbers[1:]
    _check_times(
        cells, time_column, axis.times_s, not (axis.has_dates or meter_column or groups[1:])
    )
    if meter_column and 2 < len(groups) == len(np.unique(axis.times_s)) == len(cells.codes):
        raise InputError(
            f"{cells.path}: {meter_column.title} and the time both differ in every row, so it "
            "seems to number the rows instead of naming a meter; delete that column"
        )
    _apply_quality_flags(cells, columns, values)
    _check_assumed_unit(cells, columns, values, groups)
    check_unread_columns(cells, columns)
    if meter_column:
        check_circuits(cells, columns, values, axis.times_s, [rows for _, rows in groups])
    is_sampled = axis.has_dates or bool(meter_column)
    if is_sampled:
        groups = _drop_blank_groups(groups, values)
    series = []
    for column, column_values in zip(columns, values, strict=True):
        for (meter, channel, unit), rows in groups:
            names = column.name, column.title, channel
            if meter_column:
                names = meter, meter, channel or normalise_name(column.name)
            unit = _resolve_unit(cells, column, unit, default_unit, findings)
            if unit not in WATTS_BY_UNIT:
                findings.add(
                    "assumed: not active power or energy, so ignored", f"{names[1]} ({unit})"
                )
                continue
            readings = Series(
                *names, axis.times_s[rows], column_values[rows], cells.line_numbers[rows]
            )
            readings = sort_readings(cells.path, readings, findings, axis.is_naive)
            series.append(_convert_to_power(cells, readings, unit, axis.is_interval_end))
    return SeriesFile(series, findings, time_column.title, has_clock_times, axis.is_utc, is_sampled)


def _stack_daily_table(cells: Cells, clocks: list[Column]) -> Cells:
    """Titles are the ends of intervals if one is 24:00, or midnight follows the latest time."""
    matches = filter(None, (CLOCK.fullmatch(column.title) for column in clocks))
    parsed = filter(None, (parse_clock(match.groups()) for match in matches))
    times_s = [clock.since_midnight.total_seconds() for clock in parsed]
    ends_at_midnight = times_s[-2:] == [max(times_s, default=0), 0]
    is_interval_end = len(times_s) > 1 and (ends_at_midnight or DAY_S in times_s)
    if not is_interval_end and min(times_s, default=0) == infer_interval_s(np.unique(times_s)):
        raise InputError(
            f"{cells.path}: the columns from {clocks[0].title} could be the starts or the ends of "
            "intervals, because none is a midnight; add a column 00:00 before them, or 24:00 after"
        )
    stacked = cells.stack_columns(clocks, "end" if is_interval_end else "start")
    if ends_at_midnight:
        stacked.texts[-1] = "24:00"
    return stacked


def _select_value_columns(cells: Cells, findings: Findings) -> tuple[Column | None, list[Column]]:
    """Return the column of meters' names, if the table is long, and the columns of readings."""
    candidates = [column for column in cells.columns if column.role in (Role.VALUE, Role.METER)]
    for title, count in Counter(column.title.casefold() for column in candidates).items():
        if count > 1:
            raise InputError(f"{cells.path}: column {title} appears more than once")
    quantities = [
        column
        for column in candidates
        if column.unit or _QUANTITY.fullmatch(normalise_name(column.name))
    ]
    meter_column = find_column(cells.columns, Role.METER)
    if meter_column and quantities:
        has_load = not all(is_output(normalise_name(each.name)) for each in quantities)
        columns = [
            each for each in candidates if each in quantities or _is_channel(cells, each, has_load)
        ]
    else:
        meter_column = None
        columns = [each for each in candidates if each.unit or not cells.is_label_column(each)]
        for column in candidates:
            is_profile = column in columns and column.title.lower() in _PROFILE_TITLES
            if column.role == Role.METER and not is_profile:
                raise InputError(
                    f"{cells.path}: {column.title} names a meter in each row, but no column has "
                    "its readings; title that column kW or kWh"
                )
    used = {meter_column, *columns}
    for column in cells.columns:
        if column.role in (Role.LABEL, Role.VALUE, Role.METER) and column not in used:
            findings.add("assumed: no reading, so ignored", column.title)
    return meter_column, columns


def _is_channel(cells: Cells, column: Column, has_load: bool) -> bool:
    """Return whether a column without a unit has readings.

    A load only adds to another, because the main one may have an unknown title, such as General.
    A total of load is compared with the others instead.
    """
    if not len(cells.codes):
        return False
    name = normalise_name(column.name)
    if not is_output(name) and ("total" in name or not has_load):
        return False
    has_title = is_channel_title(name) or _REGISTER_TITLE.fullmatch(name)
    is_date = _DATE_SEPARATOR.search(cells.texts[cells.codes[0, column.position]])
    return bool(has_title) and not (is_date or cells.is_label_column(column))


def _read_clock_axis(
    cells: Cells, column: Column, groups: list[Int64Array], findings: Findings, is_relative: bool
) -> _Axis:
    times_s, origin, has_dates, is_utc = parse_clock_times(cells, column)
    if has_dates:
        findings.add(f"assumed: time_s counts from {origin.isoformat(' ', 'minutes')}")
    is_interval_end = column.role == Role.END or bool(_END_QUALIFIER.search(column.title))
    if (moved_s := move_final_midnights(times_s, groups)) is not None:
        times_s = moved_s
    if not (is_interval_end or _START_TITLE.search(column.title)):
        lacks_first_midnight = times_s.min() == infer_interval_s(times_s)
        ends_at_midnight = moved_s is not None or not times_s.max() % DAY_S
        is_interval_end = lacks_first_midnight and ends_at_midnight
        has_energy = any(
            each.unit.endswith("h") or each.role == Role.UNIT for each in cells.columns
        )
        # Undated steps of power that are longer than any meter's interval hold until the next.
        is_step_profile = not (has_dates or has_energy) and times_s.min() > HOUR_S
        if is_interval_end:
            findings.add("assumed: times are the ends of intervals, since the last is a midnight")
        elif lacks_first_midnight and not (is_relative or is_step_profile):
            raise InputError(
                f"{cells.path}: {column.title} could be the starts or the ends of intervals, "
                "because the first is one interval after midnight and the last is no midnight; "
                "title the column 'interval start' or 'interval end'"
            )
    return _Axis(
        times_s, is_interval_end, has_dates and not (origin.tzinfo or is_utc), is_utc, has_dates
    )


def _check_times(cells: Cells, column: Column, times_s: Float64Array, must_increase: bool) -> None:
    is_invalid = ~(times_s >= 0) | (must_increase & (np.diff(times_s, prepend=-1) <= 0))
    for row in np.flatnonzero(is_invalid)[:1]:
        text = cells.texts[cells.codes[row, column.position]]
        raise InputError(
            f"{cells.get_location(row)}: {column.title} = {text or 'blank'} must be at least 0"
            + ", and increasing from row to row" * must_increase
        )


def _group_rows(cells: Cells, meter_column: Column | None) -> Iterator[_Group]:
    """Yield each combination of a meter, a channel and a unit, with its rows."""
    columns = (
        meter_column,
        *(find_column(cells.columns, role) for role in (Role.CHANNEL, Role.UNIT)),
    )
    normalisers = str.casefold, normalise_name, normalise_name
    texts, indices = zip(*map(cells.factorise_column, columns, normalisers), strict=True)
    keys = np.ravel_multi_index(indices, list(map(len, texts)))
    order = np.argsort(keys, kind="stable")
    for rows in np.split(order, np.flatnonzero(np.diff(keys[order])) + 1):
        meter, channel, unit = (
            each[index[rows[0]]] for each, index in zip(texts, indices, strict=True)
        )
        if meter_column and not meter:
            raise InputError(f"{cells.get_location(rows[0])}: no value for {meter_column.title}")
        unit = normalise_units(unit)
        if normalise_name(unit) and not KNOWN_UNIT.fullmatch(normalise_name(unit)):
            raise InputError(
                f"{cells.get_location(rows[0])}: unit {unit!r} is unknown; write kW, kWh or kvarh"
            )
        yield (meter, normalise_name(channel), normalise_name(unit)), rows


def _drop_blank_groups(groups: list[_Group], values: Float64Array) -> list[_Group]:
    """Rows with neither a unit nor a reading are gaps in their channel, and no second series."""
    channels_with_unit = {key[:2] for key, _ in groups if key[2]}
    return [
        (key, rows)
        for key, rows in groups
        if key[2] or key[:2] not in channels_with_unit or not np.isnan(values[:, rows]).all()
    ]


def _apply_quality_flags(cells: Cells, columns: list[Column], values: Float64Array) -> None:
    """A flag is for the column that it names, or else for all, or for the one before it."""
    qualities = [column for column in cells.columns if column.role == Role.QUALITY]
    index_by_name = {normalise_name(each.name): index for index, each in enumerate(columns)}
    positions = np.array([column.position for column in columns])
    for quality in qualities:
        flags, indices = cells.factorise_column(quality)
        is_missing = np.array([bool(_MISSING_QUALITY.fullmatch(flag.lower())) for flag in flags])
        for index in np.flatnonzero(~is_missing):
            if not _USABLE_QUALITY.fullmatch(flags[index].lower()):
                raise InputError(
                    f"{cells.get_location(np.argmax(indices == index))}: {quality.title} = "
                    f"{flags[index]!r} is not a known flag; write A, E, F or S for a usable "
                    "reading and N for none, or delete the column"
                )
        previous = max(int(positions.searchsorted(quality.position)) - 1, 0)
        scope = index_by_name.get(quality.name, previous if qualities[1:] else slice(None))
        values[scope, is_missing[indices]] = np.nan


def _resolve_unit(
    cells: Cells, column: Column, row_unit: str, default_unit: str, findings: Findings
) -> str:
    if rate := _RATE_UNIT.search(column.title):
        raise InputError(
            f"{cells.path}: the unit {rate[0]} of column {column.title} could mean power or "
            "energy; write kW or kWh"
        )
    if row_unit and column.unit not in ("", row_unit):
        raise InputError(f"{cells.path}: column {column.title} has rows with the unit {row_unit}")
    if unit := row_unit or column.unit:
        return unit
    units = _list_stated_units(cells)
    if len(units) == 1:
        findings.add(f"assumed: readings are in {min(units)}, as the file's title says")
        return min(units)
    is_energy = not column.is_home and "energy" in normalise_name(column.name).split("_")
    if units or not default_unit or is_energy:
        cause = f"its title names {' and '.join(sorted(units))}" if units else "it has none"
        raise InputError(
            f"{cells.path}: the unit of the readings is unknown, because {cause}; add a column "
            "titled unit, with kW or kWh"
        )
    findings.add("assumed: readings with no unit are in kW", column.title)
    return default_unit


def _check_assumed_unit(
    cells: Cells, columns: list[Column], values: Float64Array, groups: list[_Group]
) -> None:
    """Refuse a reading without a unit if another row or column has a different one."""
    indices = [index for index, column in enumerate(columns) if not column.unit]
    lacks_unit = np.zeros(len(cells.codes), np.bool_)
    for (_, _, unit), rows in groups:
        lacks_unit[rows] = not unit
    lacks_unit &= ~np.isnan(values[indices]).all(axis=0)
    if not lacks_unit.any():
        return
    assumed_units, title = _list_stated_units(cells) or {"kw"}, columns[indices[0]].title
    row_units = {unit for (_, _, unit), _ in groups} & WATTS_BY_UNIT.keys()
    if other_units := row_units - assumed_units:
        raise InputError(
            f"{cells.get_location(np.argmax(lacks_unit))}: unit is blank, but other rows have "
            f"{min(other_units)}; give the unit of {title} in every row"
        )
    for other in sorted(set(cells.columns).difference(columns)):
        is_free_text = other.role in (Role.VALUE, Role.LABEL, Role.CHANNEL)
        for text, unit in _find_column_units(cells, other).items() if is_free_text else ():
            if unit not in assumed_units:
                raise InputError(
                    f"{cells.path}: {title} has no unit, but {other.title} has {text}; if "
                    f"that is its unit, title that column unit, or else add (kW) to {title}"
                )


def _find_column_units(cells: Cells, column: Column) -> dict[str, str]:
    """Return the unit of each text that starts with one, unless it seems to be a code.

    W may be a weekday or a region, and WH or MW one of several tariffs.
    """
    texts = list(filter(None, cells.factorise_column(column)[0]))
    matches = ((text, _LEADING_UNIT.match(normalise_units(text).lower())) for text in texts)
    units = {text: match[0] for text, match in matches if match}
    if _UNIT_TITLE.search(column.title):
        return units
    codes = {"w"} if len(units) == len(texts) else {"w", "wh", "mw"}
    return {text: unit for text, unit in units.items() if unit not in codes}


def _list_stated_units(cells: Cells) -> set[str]:
    return set(_STATED_UNIT.findall(normalise_units(cells.preamble).lower()))


def _convert_to_power(cells: Cells, series: Series, unit: str, is_interval_end: bool) -> Series:
    """`series` has the file's own values, in `unit`."""
    times_s, power_w = series.times_s, series.power_w * WATTS_BY_UNIT[unit]
    if not (unit.endswith("h") or is_interval_end):
        return series._replace(power_w=power_w)
    stated_s = {60.0 * int(text) for text in _STATED_INTERVAL.findall(cells.preamble.lower())}
    interval_s, valid_times_s = infer_interval_s(times_s), times_s[~np.isnan(power_w)]
    if len(stated_s) == 1:
        interval_s = None if (np.diff(times_s) % min(stated_s)).any() else min(stated_s)
    elif 3 < len(valid_times_s) < len(times_s) and infer_interval_s(valid_times_s) != interval_s:
        interval_s = None
    if interval_s is None:
        raise InputError(
            f"{cells.path}: the length of the intervals of {series.title} is unknown, because it "
            "has one reading or uneven steps; give kW at the start of each interval, or state one "
            "length in a title, such as '30 minutes'"
        )
    if unit.endswith("h"):
        _check_interval_energy(cells, series)
        power_w *= HOUR_S / interval_s
    return series._replace(times_s=times_s - is_interval_end * interval_s, power_w=power_w)


def _check_interval_energy(cells: Cells, series: Series) -> None:
    """A home's energy per interval falls at some time of each day, and a register never does."""
    steps = np.diff(series.power_w[~np.isnan(series.power_w)])
    if len(steps) >= _MIN_REGISTER_STEP_COUNT and steps.min() >= 0 and np.mean(steps > 0) > 0.25:
        raise InputError(
            f"{cells.path}: {series.title} never falls, so it seems to be a cumulative register; "
            "give the energy of each interval, which is the difference of two readings, or its "
            "mean power in kW"
        )
