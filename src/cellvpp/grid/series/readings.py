"""One meter's readings as power, and what a file of them holds."""

from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Findings
from cellvpp.numerics.arrays import Float64Array, Int64Array

HOUR_S: Final = 3600
DAY_S: Final = 86_400
MIN_UNIX_TIME_S: Final = 5e8  # in 1985; no series is as long
WATTS_BY_UNIT: Final = {"w": 1.0, "kw": 1e3, "mw": 1e6, "wh": 1.0, "kwh": 1e3, "mwh": 1e6}
METER_QUANTITIES: Final = ("load", "import", "export", "solar")
QUANTITY_BY_NMI_PREFIX: Final = {"e": "import", "b": "export"}
_REPEATED_HOUR: Final = "assumed: daylight saving repeats an hour, which takes its larger readings"
CLOCK_CHANGE_HOURS: Final = 23, 0, 1, 2, 3  # the hours of the day that some zone repeats


class Series(NamedTuple):
    name: str  # empty if the file names no meter
    title: str  # `name` as the file spells it, with any unit
    quantity: str  # such as `load` or `export`; empty if the file names none
    times_s: Float64Array  # at which each reading's interval starts
    power_w: Float64Array  # NaN where a reading is missing
    line_numbers: Int64Array
    register: str = ""  # names one of several parts of `quantity`, such as `e1`

    def select_rows(self, rows: Int64Array) -> "Series":
        return self._replace(
            times_s=self.times_s[rows],
            power_w=self.power_w[rows],
            line_numbers=self.line_numbers[rows],
        )


class SeriesFile(NamedTuple):
    series: list[Series]  # each with increasing times
    findings: Findings  # each statement starts with `assumed:` or `warning:`
    time_title: str
    has_clock_times: bool  # `times_s` count from the first reading's midnight
    is_utc: bool = False  # so the local time of day is unknown
    is_sampled: bool = True  # an absent row is a gap; otherwise each row holds until the next
    # The meters with a channel that lacks a day on which the file says that it was installed
    incomplete_meters: frozenset[str] = frozenset()
    absent_channels: tuple[tuple[str, str], ...] = ()  # (meter, register): installed, never read

    @property
    def has_repeated_hour(self) -> bool:
        return _REPEATED_HOUR in self.findings.names_by_statement


def sort_readings(
    path: Path, series: Series, findings: Findings, is_naive: bool, is_interval_end: bool
) -> Series:
    """Refuse a repeated time, unless `is_naive` local times repeat one whole hour of a night."""
    if (np.diff(series.times_s) > 0).all():
        return series
    series = series.select_rows(np.argsort(series.times_s, kind="stable"))
    times_s, steps_s = series.times_s, np.diff(series.times_s)
    repeats = np.flatnonzero(steps_s == 0)
    nights = (times_s[repeats] + DAY_S / 2) // DAY_S
    for night in np.unique(nights):
        rows = repeats[nights == night]
        if not (is_naive and _is_repeated_hour(times_s, rows, is_interval_end)):
            first, second = series.line_numbers[rows[0] : rows[0] + 2]
            raise InputError(
                f"{path}, line {second}: {series.title} already has a reading at this time, "
                f"in line {first}"
            )
    if len(repeats):
        findings.add(_REPEATED_HOUR, series.title)
    rows = np.flatnonzero(np.append(True, steps_s > 0))
    return series.select_rows(rows)._replace(power_w=np.fmax.reduceat(series.power_w, rows))


def _is_repeated_hour(times_s: Float64Array, rows: Int64Array, is_interval_end: bool) -> bool:
    """Return whether the repeated `rows` of the sorted `times_s` are all intervals of one hour.

    The last end of that hour may be on the clock before the change, or on the one after it.
    """
    steps_s = np.diff(np.unique(times_s[max(rows[0] - 1, 0) : rows[-1] + 3]))
    interval_s = HOUR_S / len(rows)
    if not (len(steps_s) and steps_s.min() == interval_s):
        return False
    return any(
        start_s % DAY_S // HOUR_S in CLOCK_CHANGE_HOURS
        and start_s % HOUR_S < interval_s
        and np.array_equal(np.diff(times_s[rows]), np.full(len(rows) - 1, interval_s))
        for start_s in (times_s[rows[0]], times_s[rows[0]] - is_interval_end * interval_s)
    )


def has_longer_intervals(times_s: Float64Array, interval_s: float) -> bool:
    """Three equal gaps in a row are readings of an interval that is longer than `interval_s`."""
    multiples = (np.diff(times_s) / interval_s).round(6)
    is_equal = np.diff(multiples) == 0
    return bool(((multiples[2:] > 1) & is_equal[1:] & is_equal[:-1]).any())


def infer_interval_s(times_s: Float64Array) -> float | None:
    """Return the step of readings that are evenly spaced apart from gaps, or else None."""
    times_s = np.unique(times_s)
    steps_s = np.diff(times_s).round(6)
    if not len(steps_s):
        return None
    multiples = (steps_s / steps_s.min()).round(6)
    if (multiples % 1).any() or np.mean(multiples == 1) <= 0.5:
        return None
    return None if has_longer_intervals(times_s, steps_s.min()) else float(steps_s.min())
