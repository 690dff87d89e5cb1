"""Meter data in the forms that utilities export gives the same power as a clean table."""

import numpy as np
import pytest

from cellvpp.errors import InputError
from tests.grid.series.support import read_text


def build_wide_table(time_title, *times):
    return f"{time_title},x_kw\n" + "".join(f"{time},{row}\n" for row, time in enumerate(times, 1))


@pytest.mark.parametrize(
    ("text", "options"),
    [
        (
            "timestamp,x,y\n2026-07-01T12:00:00+10:00,1,2\n2026-07-01T12:30:00+10:00,3,4",
            {"unit": "kW"},
        ),
        (
            "Time,x_kw,y_kw\n2026-07-01T02:00:00.000Z,1,2\n2026-07-01T02:30:00Z,3,4",
            {"time_zone": "Australia/Sydney"},
        ),
        (
            "Date;Time;x_kw;y kW;Total\n01.07.2026;12:30;3;4,0;7\n01.07.2026;12:00;1;2;3",
            {"ignore_columns": ("Total",)},
        ),
        ("Interval End,x [W],y [W]\n7/13/26 12:30 PM,1000,2000\n7/13/26 1:00 PM,3000,4000", {}),
        (
            "period,time_s,x (kWh),y (kWh),y (kvarh)\n25,43200,0.5,1,9\n26,45000,1.5,2,9",
            {"ignore_columns": ("*",)},
        ),
        (
            "Date,1 July 2026\nConsumption\ntime_h,x,y\n12,0.5,1\n12.5,1.5,2",
            {"unit": "kWh", "interval_min": 30},
        ),
        ("time,x,y\n,Wh,kW\n12:00,500,2\n12:30,1500,4", {}),
        ("time,x (Wh),y_kw\n,Wh,kW\n12:00,500,2\n12:30,1500,4", {}),
        ("time,x \uff08Wh\uff09,y_kw\n12:00,500,2\n12:30,1500,4\nTotal:,2000,6", {}),
        (
            "time,nmi,unit,value\n12:00,x,KWH,.5\n12:30,X,kWh,1.5\n12:00,y,kW,2\n12:30,y,\uff4bW,4",
            {},
        ),
        (
            "timestamp,time_s,x,y\n2026-07-01 12:00,43200,1,2\n2026-07-01 12:30,45000,3,4",
            {"unit": "kW"},
        ),
        ("time_min,x,Quality,y,Quality\n720,1,A,2,S14\n750,3,Actual,4,E", {"unit": "kW"}),
        ("time_s,NMI,kW\n43200,x,1\n43200,y,2\n45000,x,3\n45000,y,4\n,Grand Total,10", {}),
        (
            "interval_start,nmi,import_kwh,export_kwh\n12:00,x,.5,0\n12:30,x,1.5,0\n"
            "12:00,y,1,0\n12:30,y,2,0",
            {},
        ),
        (
            "nmi,channel,unit,date,12:00,12:30\nx,E1,kWh,1-Jul-26,0.5,1\nx,E2,kWh,1-Jul-26,0,0.5\n"
            "x,Q1,kVArh,1-Jul-26,9,9\ny,E1,Wh,1-Jul-26,1000,2000",
            {},
        ),
    ],
)
def test_form_gives_the_same_power(tmp_path, text, options):
    profiles = read_text(tmp_path, text, **options)

    assert (profiles.names, profiles.times_s.tolist()) == (["x", "y"], [43_200, 45_000])
    assert profiles.power_w.tolist() == [[1000, 2000], [3000, 4000]]


@pytest.mark.parametrize(
    ("day", "times", "expected_h", "expected_kw"),
    [
        ("04-05", "02:00+11 02:30+11 02:00+10 02:30+10", [2, 2.5, 3, 3.5], [1, 2, 3, 4]),
        ("10-04", "01:00+10 01:30+10 03:00+11", [1, 1.5, 2], [1, 2, 3]),
        ("04-05", "02:00 02:30 02:00 02:30 03:00", [2, 2.5, 3], [3, 4, 5]),
        ("10-04", "00:00 01:00 03:00 04:00", [0, 1, 2, 3, 4], [1, 2, np.nan, 3, 4]),
    ],
)
def test_daylight_saving(tmp_path, day, times, expected_h, expected_kw):
    stamps = (f"2026-{day} {time}" for time in times.split())

    profiles = read_text(tmp_path, build_wide_table("timestamp", *stamps))

    assert (profiles.times_s / 3600).tolist() == expected_h
    np.testing.assert_equal(profiles.power_w[:, 0] / 1000, expected_kw)


@pytest.mark.parametrize(
    "text",
    [
        "time,x (kWh)\n8:00,8\n16:00,16\n24:00,24",
        "kWh\nnmi,date,8:00,16:00,0:00\nx,20260701,8,16,24",
        "kWh\nnmi,date,8:00 AM,4:00 PM,12:00 AM\nx,20260701,8,16,24",
        "kWh\nnmi,date,24:00,16:00,8:00\nx,20260701,24,16,8",
        "kWh\nnmi,date,16:00,8:00,0:00\nx,20260701,24,16,8",  # reversed starts
    ],
)
def test_only_a_day_that_ends_at_midnight_is_labelled_by_interval_ends(tmp_path, text):
    profiles = read_text(tmp_path, text, unit="kWh")

    assert profiles.times_s.tolist() == [0, 28_800, 57_600]
    assert profiles.power_w[:, 0].tolist() == [1000, 2000, 3000]


@pytest.mark.parametrize(
    "text",
    [
        "time_s,x,y\n0,1,2\n1800,3,",
        "time_s,x,y,x_quality,y_quality\n0,1,2,A,A\n1800,3,0,A,N",
        "time_s,nmi,kw\n0,x,1\n0,y,2\n1800,x,3",
        "time_s,nmi,kw,quality\n0,x,1,A\n0,y,2,A\n1800,x,3,A\n1800,y,-999,missing",
    ],
)
def test_missing_reading_is_a_gap_of_its_own_meter(tmp_path, text):
    np.testing.assert_equal(
        read_text(tmp_path, text, unit="kW").power_w, [[1000, 2000], [3000, np.nan]]
    )


def test_midnight_after_the_last_interval_of_its_date_ends_that_day(tmp_path):
    rows = (f"2026-07-0{day},{hour % 24}:00,{hour}" for day in (1, 2) for hour in (6, 12, 18, 24))

    profiles = read_text(tmp_path, "\n".join(["date,time,x (kWh)", *rows]))

    assert profiles.times_s[0] == 0
    assert profiles.power_w[:, 0].tolist() == [1000, 2000, 3000, 4000] * 2


def test_stated_interval_converts_a_single_reading_and_must_fit_the_times(tmp_path):
    assert read_text(tmp_path, "time_s,kwh\n0,2.5", interval_min=30).power_w.tolist() == [[5000]]
    with pytest.raises(InputError, match="not multiples of the stated interval"):
        read_text(tmp_path, "time_s,kwh\n0,1\n900,1", interval_min=30)


def test_unknown_time_zone_is_refused(tmp_path):
    with pytest.raises(InputError, match="no IANA time zone"):
        read_text(tmp_path, build_wide_table("time", "0:00Z"), time_zone="Mars/Olympus")


def test_meters_may_have_different_intervals(tmp_path):
    rows = [f"{900 * row},x,1" for row in range(4)] + ["0,y,1", "1800,y,3"]

    profiles = read_text(tmp_path, "\n".join(["time_s,nmi,kwh", *rows]))

    assert profiles.power_w.T.tolist() == [[4000] * 4, [2000, 2000, 6000, 6000]]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("time_s,x (kWh)\n64800,2.5", r"length of the intervals of x \(kWh\) is unknown"),
        ("time_s,x (kWh)\n0,1\n300,1\n700,1", "uneven steps"),
        ("time_s,x (kW)\n,kWh\n0,1\n1800,1", "has the unit kWh below its title"),
        ("time_s,nmi,unit,value\n0,x,kW,1\n60,x,kJ,1", "line 3: unit 'kJ' is unknown"),
        ("time_h,x (kWh)\n" + "".join(f"{h},{500 + h}\n" for h in range(24)), "cumulative"),
        (build_wide_table("time", "26-07-01 0:00", "26-07-02 0:00"), "2001-07-26 or 2026-07-01"),
        ("time,nmi,home,kw\n0:00,x,y,1", "nmi and home are each the meter"),
        ("time,x (kW),load_kw\n0:00,1,1", "names a meter, but load_kw does not"),
        ("nmi,date,0:00,0:30\nx,2026-07-01,1,1", "unit of value is unknown"),
        (
            build_wide_table("time", "01/02/2026 0:00", "02/02/2026 0:00"),
            "2026-02-01 or 2026-01-02",
        ),
        (build_wide_table("time", "0:00+10:00", "0:30"), "line 3: time has no UTC offset"),
        (build_wide_table("time", "0", "0.5"), "line 2: '0' is not a time.*time_h"),
        (build_wide_table("time", "12:00", "Total", "12:30"), "line 3: 'Total' is not a time"),
        (build_wide_table("time", "25:00"), "line 2: time = '25:00' is not a time"),
        ("date,x_kw\n2026-07-01,1\n2026-07-01,1", "line 3: x_kw already has a reading"),
        ("time_s,nmi,kw\n0,x,1\n0,x,2", "line 3: x already has a reading at this time, in line 2"),
        ("time_s,nmi,kw\n0,x,1\n60,,2", "line 3: no value for nmi"),
        ("time_s,x,quality\n0,1,0", "line 2: quality = '0' is not a known flag"),
        ("time_s,x (kW),x (W)\n0,1,1000", "one meter has the series"),
        ("time_s,nmi,load_kw,import_kw\n0,x,1,1", "may measure the same power"),
        (
            build_wide_table("time", *(f"2026-01-01 0:00:0{s}" for s in "012"), "2036-01-01 0:00"),
            "limit of 50,000,000 readings",
        ),
    ],
)
def test_ambiguous_table_is_refused_with_its_cause(tmp_path, text, expected):
    with pytest.raises(InputError, match=expected):
        read_text(tmp_path, text)
