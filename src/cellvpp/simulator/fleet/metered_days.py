"""Meter data as profiles that a simulation can play: at local times of day, and with no gap."""

from collections.abc import Container
from pathlib import Path
from typing import Final

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Findings
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.profiles import Profiles, tabulate_profiles
from cellvpp.grid.series import read_series
from cellvpp.grid.series.options import NO_OPTIONS, MissingOptionsError, TableOptions
from cellvpp.grid.series.readings import DAY_S, HOUR_S, MIN_UNIX_TIME_S, SeriesFile
from cellvpp.numerics.arrays import Float32Array, Float64Array

_MAX_INTERPOLATED_S: Final = 2 * HOUR_S
_SUBSTITUTE_DAYS: Final = sorted(range(-7, 8), key=abs)[1:]
_MIN_ADDED_STEP_S: Final = 60.0
_MAX_PERIOD_COUNT: Final = 288  # in a day
_DAY_MINUTES: Final = 1440


def read_metered_days(
    path: Path, is_solar: bool, home_keys: Container[str] = (), options: TableOptions = NO_OPTIONS
) -> Profiles:
    file = read_series(path, home_keys, options)
    profiles, findings = tabulate_profiles(path, file, is_solar), Findings()
    _check_time_of_day(path, file, profiles.times_s)
    if file.is_sampled:
        profiles = _extend_to_period(profiles)
    elif profiles.times_s[0] > 0:
        findings.add(f"assumed: the last row holds until {file.time_title} reaches the first row")
    for column in np.flatnonzero(np.isnan(profiles.power_w).any(axis=0)):
        title, power_w = profiles.titles[column], profiles.power_w[:, column]
        statement = "warning: missing readings are interpolated, or taken from the nearest day"
        findings.add(statement, f"{title} ({np.isnan(power_w).sum():,})")
        _fill_gaps(profiles.times_s, power_w)
        for time_s in profiles.times_s[np.isnan(power_w)][:1]:
            raise InputError(
                f"{path}: {title} has no reading at {time_s % DAY_S // HOUR_S:02.0f}:"
                f"{time_s % HOUR_S // 60:02.0f} on day {time_s // DAY_S + 1:g}, in a gap of over "
                f"{_MAX_INTERPOLATED_S // HOUR_S} hours that no day within a week can fill"
            )
    for index in profiles.net_columns:
        statement = "warning: a net meter shows neither the load nor the solar power that cancel"
        findings.add(statement, profiles.titles[index])
    return profiles._replace(notes=(*profiles.notes, *findings.format_lines(MAX_NAME_COUNT)))


def _check_time_of_day(path: Path, file: SeriesFile, times_s: Float64Array) -> None:
    if file.is_utc:
        raise MissingOptionsError(
            f"{path}: {file.time_title} is UTC, so the local time of day is unknown. ZONE is the "
            "homes' time zone, such as Australia/Sydney.",
            TableOptions(time_zone="ZONE"),
        )
    if times_s[0] >= MIN_UNIX_TIME_S:
        raise InputError(
            f"{path}: {file.time_title} is Unix time, so the local time of day is unknown; give "
            "timestamps with local offsets"
        )
    if file.has_clock_times or len(times_s) < 2:
        return
    last_s, end_s = times_s[-1], 2 * times_s[-1] - times_s[-2]
    if last_s <= _MAX_PERIOD_COUNT or _DAY_MINUTES in (last_s, end_s):
        raise InputError(
            f"{path}: {file.time_title} ends {last_s:g} s after midnight, so it seems to count "
            "hours, minutes or periods; title it time_h or time_min, or give times such as 00:00:30"
        )


def _extend_to_period(profiles: Profiles) -> Profiles:
    """Add missing readings before the first row and after the last, up to the midnights."""
    times_s = profiles.times_s
    if len(times_s) < 2:
        return profiles
    steps_s = np.diff(times_s)
    step_s = max(float(np.median(steps_s)), _MIN_ADDED_STEP_S)
    last_step_s = max(step_s, np.median(steps_s[-3:]))
    before_s = np.arange(0, times_s[0] - step_s / 2, step_s)
    after_s = np.arange(times_s[-1] + last_step_s, profiles.period_s - step_s / 2, step_s)
    padding = (len(before_s), len(after_s)), (0, 0)
    return profiles._replace(
        times_s=np.concatenate([before_s, times_s, after_s]),
        power_w=np.pad(profiles.power_w, padding, constant_values=np.nan),
    )


def _fill_gaps(times_s: Float64Array, power_w: Float32Array) -> None:
    """Replace NaN in place, where a reading is near enough in time or in days."""
    missing, known = np.flatnonzero(np.isnan(power_w)), np.flatnonzero(~np.isnan(power_w))
    if not len(known):
        return
    measured_w, following = power_w.copy(), known.searchsorted(missing)
    start_s = times_s[np.append(-1, known)[following] + 1]
    end_s = times_s[np.append(known, -1)[following]]
    short = missing[end_s - start_s <= _MAX_INTERPOLATED_S]
    power_w[short] = np.interp(times_s[short], times_s[known], power_w[known])
    for day_count in _SUBSTITUTE_DAYS:
        source_s = times_s[missing] + day_count * DAY_S
        is_usable = np.isnan(power_w[missing]) & (source_s == source_s.clip(*times_s[[0, -1]]))
        rows = times_s.searchsorted(source_s[is_usable], "right") - 1
        power_w[missing[is_usable]] = measured_w[rows]
