"""Divides a table into series.

A *wide* table has a column for each meter. A *long* one names the meter in each row. A *daily* one
has a column for each time of day, and is read as the long table of its cells.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import islice
from typing import Final, NamedTuple

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Findings
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.series.cells import Cells
from cellvpp.grid.series.columns import (
    SECONDS_BY_COLUMN,
    TIME_ROLES,
    Column,
    Role,
    build_key,
    find_column,
)
from cellvpp.grid.series.intervals import Readings, convert_to_power
from cellvpp.grid.series.options import MissingOptionsError, TableOptions
from cellvpp.grid.series.readings import (
    DAY_S,
    HOUR_S,
    METER_QUANTITIES,
    QUANTITY_BY_NMI_PREFIX,
    WATTS_BY_UNIT,
    Series,
    SeriesFile,
    infer_interval_s,
    sort_readings,
)
from cellvpp.grid.series.times import (
    CLOCK,
    move_final_midnights,
    parse_clock,
    parse_clock_times,
    parse_lengths_s,
    round_last_minutes,
)
from cellvpp.numerics.arrays import Float64Array, Int64Array

IGNORED_CHANNEL: Final = "ignore"
_NMI_SUFFIX: Final = re.compile(r"[be]\d")
_OTHER_UNIT: Final = re.compile(r"[km]?(varh?|vah?|v|a)|hz|pu|pf|%")
_USABLE_QUALITY: Final = re.compile(
    r"([aefs]\d*|actual|estimated?|final|(final )?substituted?|measured|good|ok|valid(ated)?)?"
)
_MISSING_QUALITY: Final = re.compile("n|null|missing|no data|bad|invalid|error")


class _Group(NamedTuple):
    """The rows with one meter, channel and unit."""

    meter: str
    channel: str
    unit: str
    rows: Int64Array


class _Axis(NamedTuple):
    times_s: Float64Array  # (rows,)
    is_interval_end: bool = False
    is_naive: bool = False  # local dates and times with no offset
    is_utc: bool = False
    has_dates: bool = False
    lengths_s: Float64Array | None = None  # (rows,) if the table has both starts and ends


def read_series_table(cells: Cells, options: TableOptions, is_relative: bool) -> SeriesFile:
    """`cells` has a time column, and no unknown one."""
    findings = Findings()
    if clocks := [column for column in cells.columns if column.role == Role.CLOCK]:
        cells = _stack_daily_table(cells, clocks)
    (time_column,) = filter(None, [find_column(cells.columns, *TIME_ROLES)])
    has_clock_times = time_column.role != Role.ELAPSED
    has_lengths = time_column.role == Role.START and not is_relative
    end_column = find_column(cells.columns, Role.END) if has_lengths else None
    for column in cells.columns:
        is_read = column in (time_column, end_column) or (
            has_clock_times and column.role == Role.DATE
        )
        if column.role == Role.IGNORED or (column.role in TIME_ROLES and not is_read):
            findings.add("assumed: not needed, so ignored", column.title)
    meter_column = find_column(cells.columns, Role.METER)
    columns = [column for column in cells.columns if column.role == Role.VALUE]
    if not (len(cells.codes) and columns):
        return SeriesFile([], findings, time_column.title, has_clock_times)
    groups = list(_group_rows(cells))
    if has_clock_times:
        axis = _read_clock_axis(cells, time_column, groups, options, findings, is_relative)
        if end_column:
            axis = axis._replace(lengths_s=parse_lengths_s(cells, time_column, end_column))
        values = cells.parse_columns(columns)
    else:
        numbers = cells.parse_columns([time_column, *columns])
        axis, values = _Axis(numbers[0] * SECONDS_BY_COLUMN[time_column.name]), numbers[1:]
    is_sampled = axis.has_dates or bool(meter_column)
    _check_times(cells, time_column, axis.times_s, not (is_sampled or groups[1:]))
    _apply_quality_flags(cells, columns, values)
    groups = _select_groups(groups, values, is_sampled, findings)
    quantity_by_channel, all_readings = _map_channels(cells, groups, options), []
    parts_by_quantity: dict[tuple[str, str], list[Series]] = defaultdict(list)
    for column, column_values in zip(columns, values, strict=True):
        for meter, channel, unit, rows in groups:
            quantity = quantity_by_channel.get(channel, column.quantity)
            if quantity == IGNORED_CHANNEL:
                findings.add("assumed: not needed, so ignored", channel)
                continue
            if column.quantity not in ("", quantity):
                raise InputError(
                    f"{cells.path}: column {column.title} has rows of the channel {channel}; "
                    "name that column value, kw or kwh"
                )
            is_part = channel and build_key(channel) != quantity
            series = Series(
                name=meter or column.name,
                title=meter or column.title,
                quantity=quantity,
                times_s=axis.times_s[rows],
                power_w=column_values[rows],
                line_numbers=cells.line_numbers[rows],
                register=" ".join([channel] * bool(is_part) + [column.title] * column.is_mapped),
            )
            series = sort_readings(
                cells.path, series, findings, axis.is_naive, axis.is_interval_end
            )
            unit, lengths_s = _resolve_unit(cells, column, unit, options), None
            if axis.lengths_s is not None and (is_sampled or unit.endswith("h")):
                lengths_s = axis.lengths_s[cells.line_numbers.searchsorted(series.line_numbers)]
            (parts := parts_by_quantity[series.name.casefold(), quantity]).append(series)
            has_offsets = axis.has_dates and not axis.is_naive
            all_readings.append(
                Readings(series, unit, axis.is_interval_end, lengths_s, has_offsets, parts)
            )
    powers = [convert_to_power(cells.path, each, options.interval_min) for each in all_readings]
    return SeriesFile(powers, findings, time_column.title, has_clock_times, axis.is_utc, is_sampled)


def _stack_daily_table(cells: Cells, clocks: list[Column]) -> Cells:
    """Titles are the ends of intervals if one is 24:00, or midnight follows the latest time."""
    other = find_column(cells.columns, Role.VALUE, *TIME_ROLES[:-1])
    if other or len({column.unit for column in clocks}) > 1:
        raise InputError(
            f"{cells.path}: a table with a column for each time of day, such as {clocks[0].title}, "
            f"needs one unit, and cannot have {other.title if other else 'several'}"
        )
    matches = filter(None, (CLOCK.fullmatch(column.name) for column in clocks))
    parsed = filter(None, (parse_clock(match.groups()) for match in matches))
    times_s = [clock.since_midnight.total_seconds() for clock in parsed]
    ends_at_midnight = times_s[-2:] == [max(times_s, default=0), 0]
    is_interval_end = len(times_s) > 1 and (ends_at_midnight or DAY_S in times_s)
    if not is_interval_end and min(times_s, default=0) == infer_interval_s(np.unique(times_s)):
        raise InputError(
            f"{cells.path}: the columns from {clocks[0].title} could be the starts or the ends of "
            "intervals, because none is a midnight; add a column 00:00 before them, or 24:00 after"
        )
    stacked = cells.stack_columns(clocks, Role.END if is_interval_end else Role.START)
    stacked.columns[-1] = stacked.columns[-1]._replace(unit=clocks[0].unit)
    if ends_at_midnight:
        stacked.texts[-1] = "24:00"
    return stacked


def _read_clock_axis(
    cells: Cells,
    column: Column,
    groups: list[_Group],
    options: TableOptions,
    findings: Findings,
    is_relative: bool,
) -> _Axis:
    times_s, origin, has_dates, is_utc = parse_clock_times(cells, column, options.time_zone)
    if has_dates:
        findings.add(f"assumed: time_s counts from {origin.isoformat(' ', 'minutes')}")
    is_interval_end = column.role == Role.END
    if (moved_s := move_final_midnights(times_s, [group.rows for group in groups])) is not None:
        times_s = moved_s
    if column.role not in (Role.START, Role.END):
        units = [options.unit or "", *(group.unit for group in groups)]
        units += [other.unit for other in cells.columns]
        has_energy = any(build_key(unit).endswith("wh") for unit in units)
        # Undated steps of power that are longer than any meter's interval hold until the next.
        is_step_profile = not (has_dates or has_energy) and times_s.min() > HOUR_S
        # The interval may change within the table, so the first one is that of its first steps.
        first_steps_s = [] if is_step_profile else np.diff(np.unique(times_s)[:4]).tolist()
        lacks_first_midnight = times_s.min() in (infer_interval_s(times_s), *first_steps_s)
        ends_at_midnight = moved_s is not None or not round_last_minutes(times_s).max() % DAY_S
        is_interval_end = lacks_first_midnight and ends_at_midnight
        if is_interval_end:
            findings.add("assumed: times are the ends of intervals, since the last is a midnight")
        elif lacks_first_midnight and not (is_relative or is_step_profile):
            raise MissingOptionsError(
                f"{cells.path}: {column.title} could be the starts or the ends of intervals, "
                "because the first is one interval after midnight and the last is no midnight. "
                "NAME is interval_start or interval_end.",
                TableOptions(columns={column.title: "NAME"}),
            )
    if is_interval_end:
        times_s = round_last_minutes(times_s)
    return _Axis(times_s, is_interval_end, has_dates and not origin.tzinfo, is_utc, has_dates)


def _check_times(cells: Cells, column: Column, times_s: Float64Array, must_increase: bool) -> None:
    is_invalid = ~(times_s >= 0) | (must_increase & (np.diff(times_s, prepend=-1) <= 0))
    for row in np.flatnonzero(is_invalid)[:1]:
        text = cells.texts[cells.codes[row, column.position]]
        raise InputError(
            f"{cells.get_location(row)}: {column.title} = {text or 'blank'} must be at least 0"
            + ", and increasing from row to row" * must_increase
        )


def _group_rows(cells: Cells) -> Iterator[_Group]:
    columns = [find_column(cells.columns, role) for role in (Role.METER, Role.CHANNEL, Role.UNIT)]
    normalisers = str.casefold, build_key, build_key
    texts, indices = zip(*map(cells.factorise_column, columns, normalisers), strict=True)
    keys = np.ravel_multi_index(indices, list(map(len, texts)))
    order = np.argsort(keys, kind="stable")
    for rows in np.split(order, np.flatnonzero(np.diff(keys[order])) + 1):
        meter, channel, unit = (
            distinct[index[rows[0]]] for distinct, index in zip(texts, indices, strict=True)
        )
        for column, text in zip(columns, (meter, channel), strict=False):
            if column and not text:
                raise InputError(f"{cells.get_location(rows[0])}: no value for {column.title}")
        key = build_key(unit)
        if key and key not in WATTS_BY_UNIT and not _OTHER_UNIT.fullmatch(key):
            raise InputError(
                f"{cells.get_location(rows[0])}: unit {unit!r} is unknown; write kW, kWh or kvarh"
            )
        yield _Group(meter, channel, key, rows)


def _select_groups(
    groups: list[_Group], values: Float64Array, is_sampled: bool, findings: Findings
) -> list[_Group]:
    """Keep active power and energy. Rows with no unit and no reading are gaps in their channel."""
    channels_with_unit = {group[:2] for group in groups if group.unit and is_sampled}
    selected = []
    for group in groups:
        if _OTHER_UNIT.fullmatch(group.unit):
            statement = "assumed: not active power or energy, so ignored"
            findings.add(statement, f"{group.meter} ({group.unit})".strip())
        elif (
            group.unit
            or group[:2] not in channels_with_unit
            or not np.isnan(values[:, group.rows]).all()
        ):
            selected.append(group)
    return selected


def _map_channels(cells: Cells, groups: list[_Group], options: TableOptions) -> dict[str, str]:
    """Return the quantity of each channel, or `IGNORED_CHANNEL`."""
    mapped = {build_key(text): build_key(name) for text, name in options.channels.items()}
    quantities, unknown = {}, {}
    for channel in dict.fromkeys(group.channel for group in groups if group.channel):
        key = build_key(channel)
        default = QUANTITY_BY_NMI_PREFIX[key[0]] if _NMI_SUFFIX.fullmatch(key) else key
        quantities[channel] = mapped.get(key, default)
        if quantities[channel] not in (*METER_QUANTITIES, IGNORED_CHANNEL):
            unknown[channel] = "QUANTITY"
    if unknown:
        raise MissingOptionsError(
            f"{cells.path}: the quantity of {len(unknown):,} of its channels is unknown. QUANTITY "
            f"is {', '.join(METER_QUANTITIES)} or {IGNORED_CHANNEL}; channels of one are summed.",
            TableOptions(channels=dict(islice(unknown.items(), MAX_NAME_COUNT))),
        )
    return quantities


def _apply_quality_flags(cells: Cells, columns: list[Column], values: Float64Array) -> None:
    """A flag is for the column that it names, or else for all, or for the one before it."""
    qualities = [column for column in cells.columns if column.role == Role.QUALITY]
    index_by_name = {
        column.name.casefold(): index for index, column in enumerate(columns) if column.name
    }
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
        if quality.name and quality.name.casefold() not in index_by_name:
            raise InputError(f"{cells.path}: {quality.title} belongs to no column of readings")
        default_scope = previous if qualities[1:] else slice(None)
        scope = index_by_name.get(quality.name.casefold(), default_scope)
        values[scope, is_missing[indices]] = np.nan


def _resolve_unit(cells: Cells, column: Column, row_unit: str, options: TableOptions) -> str:
    units = {row_unit, column.unit, build_key(options.unit or "")} - {""}
    if not units:
        raise MissingOptionsError(
            f"{cells.path}: the unit of {column.title} is unknown, and there is no default. UNIT "
            "is W, kW or MW for power, and Wh, kWh or MWh for the energy of each interval.",
            TableOptions(unit="UNIT"),
        )
    if len(units) > 1:
        raise InputError(
            f"{cells.path}: {column.title} has the units {' and '.join(sorted(units))}"
        )
    return min(units)
