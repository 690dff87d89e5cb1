"""AEMO's NEM12 format of interval meter data. Its times are market time, which is UTC+10."""

import csv
import io
import re
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Final

import aemo_mdff_reader as mdff
import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Findings
from cellvpp.grid.series.readings import (
    DAY_S,
    HOUR_S,
    QUANTITY_BY_NMI_PREFIX,
    WATTS_BY_UNIT,
    Series,
    SeriesFile,
)
from cellvpp.grid.tables import iterate_rows

# Retailers' downloads often omit record 100.
NEM_HEADER: Final = re.compile(
    r'(?:^|\r) *"?[12]00"? *(?P<delimiter>[,;\t|]) *"?'
    r'(NEM1[23]|\w{10,11}"?(?P=delimiter)"?([A-Z]\d|.*\b[KM]?(WH|VARH)\W+\d+\W*$))',
    re.IGNORECASE | re.MULTILINE,
)
_ACTIVE_SUFFIX: Final = re.compile(r"[eb]\w(?=(?:\w\w)*$)")  # of import or export energy
_ROUNDED_TIME: Final = re.compile(r"2(\.\d+)?E\+13")  # an update time, as a spreadsheet saves it


def read_nem12(path: Path, text: str, delimiter: str) -> SeriesFile:
    """Return a series for each NMI and channel of active energy. A day's last update counts."""
    findings = Findings()
    channels: dict[tuple[str, str], dict[float, tuple[datetime, Series]]] = defaultdict(dict)
    configured_days: dict[tuple[str, str], set[float]] = defaultdict(set)
    listing_channels: dict[tuple[str, str], set[str]] = defaultdict(set)  # others that name it
    serials: dict[tuple[str, str], dict[float, str]] = defaultdict(dict)  # of each day's meter
    exchange_days: dict[tuple[str, str, frozenset[str]], float] = {}
    for line_number, rows in _iterate_days(path, text, delimiter):
        try:
            updated, day = _parse_day(rows, line_number)
        except ValueError as error:
            raise InputError(f"{path}, line {line_number} is not valid NEM12: {error}") from error
        if day is None:
            continue
        # NMIConfiguration joins the suffixes of all channels that the site has on that day.
        for suffix in _ACTIVE_SUFFIX.findall(rows[0][2].lower()):
            configured_days[day.name, suffix].add(day.times_s[0])
            if suffix != day.register:
                listing_channels[day.name, suffix].add(day.register)
        start_s, serial = day.times_s[0], rows[0][6]
        other_serial = serials[day.name, day.register].setdefault(start_s, serial)
        if len(pair := frozenset({serial, other_serial} - {""})) > 1 and (
            exchange_days.setdefault((day.name, day.register, pair), start_s) != start_s
        ):
            raise InputError(
                f"{path}, line {line_number}: meters {other_serial} and {serial} of {day.name} "
                f"share the suffix {day.register.upper()} on several days; give one of them "
                "another suffix, or delete its days if they are superseded"
            )
        days = channels[day.name, day.register]
        previous_update, previous = days.setdefault(day.times_s[0], (updated, day))
        if updated > previous_update:
            days[day.times_s[0]] = updated, day
        elif updated == previous_update and previous.power_w.tobytes() != day.power_w.tobytes():
            raise InputError(
                f"{path}, line {line_number}: {day.name} has other readings for this day in line "
                f"{previous.line_numbers[0]}, with the same update time"
            )
    if not channels:
        raise InputError(f"{path} has no NEM12 interval readings of active energy (record 300)")
    # Some records list only their own meter's channels, which says nothing of the others.
    read_days = {key: set(days) for key, days in channels.items()}
    for key in listing_channels.keys() & channels.keys():
        listed_days = set[float]().union(
            *(read_days[key[0], each] for each in listing_channels[key])
        )
        _add_uninstalled_days(channels[key], listed_days - configured_days[key])
    origin_s, series = min(map(min, channels.values())), []
    for (name, channel), days in channels.items():
        parts = (days[start_s][1][3:6] for start_s in sorted(days))
        times_s, power_w, line_numbers = map(np.concatenate, zip(*parts, strict=True))
        quantity = QUANTITY_BY_NMI_PREFIX.get(channel[:1], "")
        series.append(
            Series(name, name, quantity, times_s - origin_s, power_w, line_numbers, channel)
        )
    origin = datetime.fromordinal(int(origin_s // DAY_S))
    findings.add(f"assumed: time_s counts from {origin:%Y-%m-%d} 00:00+10:00")
    incomplete_meters = frozenset(
        key[0] for key, days in channels.items() if configured_days[key] - days.keys()
    )
    return SeriesFile(
        series,
        findings,
        "IntervalDate",
        has_clock_times=True,
        incomplete_meters=incomplete_meters,
        absent_channels=tuple(sorted(listing_channels.keys() - channels.keys())),
    )


def _add_uninstalled_days(days: dict[float, tuple[datetime, Series]], starts_s: set[float]) -> None:
    """Give a channel readings of 0 W on the days of `starts_s` that it lacks."""
    updated, first = days[min(days)]
    for start_s in starts_s - days.keys():
        times_s = first.times_s - first.times_s[0] + start_s
        days[start_s] = updated, first._replace(times_s=times_s, power_w=np.zeros(len(times_s)))


def _iterate_days(path: Path, text: str, delimiter: str) -> Iterator[tuple[int, list[list[str]]]]:
    """Yield the line number of each record 300, and that record between its 200 and its 400s."""
    details: list[list[str]] = []
    day: list[list[str]] = []
    day_line_number, is_open, decimal_mark = 0, False, "," if delimiter == ";" else "."
    try:
        for line_number, row in iterate_rows(io.StringIO(text, newline=None), delimiter, 0):
            row = [cell.strip().replace(decimal_mark, ".") for cell in row]
            if row[0] == "200":
                details = [row]
            elif row[0] == "300":
                yield from [(day_line_number, day)] * bool(day)
                row = ["" if _ROUNDED_TIME.fullmatch(cell) else cell for cell in row]
                day_line_number, day = line_number, [*details, row]
            elif row[0] == "400":
                day.append(row)
            elif row[0] in ("100", "900"):
                is_open = row[0] == "100"
    except csv.Error as error:
        raise InputError(f"{path} is not valid CSV: {error}") from error
    if is_open:
        raise InputError(f"{path} is incomplete: it lacks the end record 900")
    yield from [(day_line_number, day)] * bool(day)


def _parse_day(rows: list[list[str]], line_number: int) -> tuple[datetime, Series | None]:
    """Return the time of the day's last update, and its readings if they are active energy."""
    _check_reading_count(rows)
    columns = mdff.parse_to_columns(rows)
    if not columns["Value"]:
        raise ValueError("record 400 follows no record 300")
    first = {name: values[0] for name, values in columns.items()}
    updated, unit = first["UpdateDatetime"] or datetime.min, first["UOM"].lower()
    if re.fullmatch("[km]?(varh?|vah?|v|a)|pf", unit):
        return updated, None
    if unit not in WATTS_BY_UNIT:
        raise ValueError(f"its unit {first['UOM']!r} is unknown")
    values, interval_s = np.array(columns["Value"]), 60 * first["IntervalLength"]
    # The library reads a blank as 0.
    values[
        [not text or first["Quality"].upper() == "N" for text in rows[1][2 : 2 + len(values)]]
    ] = np.nan
    for event in mdff.parse_events(rows) if rows[2:] else ():
        if event.quality_method.upper() == "N":
            values[max(event.start_interval - 1, 0) : event.end_interval] = np.nan
    values *= WATTS_BY_UNIT[unit] * (HOUR_S / interval_s if unit.endswith("h") else 1)
    times_s = first["IntervalDate"].toordinal() * DAY_S + np.arange(0.0, DAY_S, interval_s)
    name, line_numbers = first["NMI"], np.full(len(values), line_number)
    return updated, Series(name, name, "", times_s, values, line_numbers, first["Suffix"].lower())


def _check_reading_count(rows: list[list[str]]) -> None:
    """The library would take surplus readings for the quality and the time of the update."""
    if rows[1:] and (minutes := "".join(rows[0][8:9])).isdecimal() and int(minutes):
        count = DAY_S // 60 // int(minutes)
        last, quality, *_ = (*rows[1][count + 1 :], "", "")
        if last[:1].isalpha() or not re.fullmatch(r"([AEFNSV]\d*)?", quality.upper()):
            raise ValueError(f"a day of {minutes}-minute intervals needs {count} readings")
