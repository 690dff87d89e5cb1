"""A gap in a series stays a gap, and a reading stays a reading."""

from datetime import datetime, timedelta

import numpy as np
import pytest

from cellvpp.errors import InputError
from cellvpp.grid.profiles import read_csv_profiles
from cellvpp.simulator.fleet.metered_days import read_metered_days
from tests.grid.series.support import write_file

HOUR_S = 3600


def format_day(suffix, day, powers_kw):
    minutes = 1440 // len(powers_kw)
    readings = ",".join(f"{power_kw * minutes / 60:.6f}" for power_kw in powers_kw)
    return (
        f"200,6001000011,{suffix},1,{suffix},N1,M1,kWh,{minutes},\n"
        f"300,202607{day:02},{readings},A,,,20260801000000,\n"
    )


def format_log(times_s, compute_power_kw):
    return "timestamp,load (kW)\n" + "".join(
        f"{datetime(2026, 7, 1) + timedelta(seconds=time_s)},{compute_power_kw(time_s)}\n"
        for time_s in times_s
    )


def list_powers_kw(profiles, *hours):
    return [round(profiles.power_w[profiles.find_row(HOUR_S * h), 0] / 1000, 2) for h in hours]


@pytest.mark.parametrize("counts", [(48, 288), (288, 48)])
def test_missing_day_is_a_gap_when_the_interval_changes(tmp_path, counts):
    days = (np.repeat([1, 2, 3, 4], count // 4) for count in counts)
    path = write_file(tmp_path, "".join(map(format_day, ["E1"] * 2, (1, 3), days)))

    np.testing.assert_equal(
        list_powers_kw(read_csv_profiles(path), 23.99, 24, 42, 48), [4, np.nan, np.nan, 1]
    )
    assert list_powers_kw(read_metered_days(path, False), 24, 31, 37, 47) == [1, 2, 3, 4]


def test_late_timestamp_does_not_hide_a_gap(tmp_path):
    times_s = [0, 1800, 3601, 5400, 7200, 72_000, 73_800, 75_600]

    profiles = read_csv_profiles(write_file(tmp_path, format_log(times_s, lambda _: 1)))

    np.testing.assert_equal(
        list_powers_kw(profiles, 1, 2.4, 2.5, 18, 20), [1, 1, np.nan, np.nan, 1]
    )


def test_hours_outside_the_readings_come_from_the_nearest_day(tmp_path):
    times_s = range(13 * HOUR_S, 60 * HOUR_S, 1800)
    path = write_file(tmp_path, format_log(times_s, lambda time_s: time_s // HOUR_S % 24))

    profiles = read_metered_days(path, is_solar=False)

    assert list_powers_kw(profiles, 2, 12, 13, 59, 60, 70) == [2, 12, 13, 11, 12, 22]
    assert "missing readings" in profiles.notes[-1]


def test_hours_that_no_day_has_are_refused(tmp_path):
    path = write_file(tmp_path, format_log(range(9 * HOUR_S, 24 * HOUR_S, 1800), lambda _: 1))

    with pytest.raises(InputError, match="no reading at 00:00 on day 1"):
        read_metered_days(path, is_solar=False)


@pytest.mark.parametrize(
    ("days", "expected_kw"),
    [
        ([("E1", 1, 1, 1), ("E2", 2, 2, 2)], [1, 1, 2, 2]),
        ([("E1", 1, 1, 1), ("E1", 2, 1, 0), ("E2", 2, 0, 2), ("E2", 3, 2, 2)], [1, 1, 1, 2, 2, 2]),
        ([("E1", 1, 1, 1), ("E2", 3, 2, 2)], [1, 1, np.nan, np.nan, 2, 2]),
        ([("E1", 1, 1, 1), ("E1", 2, 1, 1), ("E2", 1, 2, 2)], [3, 3, np.nan, np.nan]),
        ([("E1", 1, 3, 3), ("E2", 1, 0, 0), ("E2", 2, 2, 0)], [3, 3, np.nan, np.nan]),
        ([("E1", 2, 3, 3), ("E2", 1, 2, 0), ("E2", 2, 0, 0)], [np.nan, np.nan, 3, 3]),
        (
            [("E1", 1, 3, 3), ("E1", 2, 3, 0), ("E2", 1, 0, 0), ("E2", 2, 0, 2), ("E2", 3, 0, 2)],
            [3, 3, 3, 2, np.nan, np.nan],
        ),
    ],
    ids=[
        "at midnight",
        "at noon",
        "after a gap",
        "second circuit lacks a day",
        "second circuit was idle",
        "second circuit becomes idle",
        "both have readings for two days",
    ],
)
def test_only_a_replaced_channel_may_lack_readings(tmp_path, days, expected_kw):
    text = "".join(format_day(suffix, day, np.repeat(kw, 24)) for suffix, day, *kw in days)

    profiles = read_csv_profiles(write_file(tmp_path, text))

    hours = 6 + 12 * np.arange(len(expected_kw))
    np.testing.assert_equal(list_powers_kw(profiles, *hours), expected_kw)


@pytest.mark.parametrize(
    ("configurations", "expected_kw"),
    [
        (("E1E2", "E1E2"), [np.nan, np.nan]),
        (("E1", "E1E2"), [np.nan, np.nan]),
        (("E1B1", "E2B2"), [1, 2]),
    ],
)
def test_channel_in_the_nmi_configuration_is_not_replaced(tmp_path, configurations, expected_kw):
    text = "".join(
        format_day(f"E{day}", day, [day] * 48).replace(f",E{day},1,", f",{configuration},1,")
        for day, configuration in enumerate(configurations, 1)
    )

    profiles = read_csv_profiles(write_file(tmp_path, text))

    np.testing.assert_equal(list_powers_kw(profiles, 12, 36), expected_kw)
