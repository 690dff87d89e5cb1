"""A column's title, as people spell it, gives the clean table's result or a refusal."""

import math

import pytest

from cellvpp.errors import InputError
from cellvpp.grid.names import encode_names
from cellvpp.grid.profile_matching import match_profiles
from cellvpp.grid.profiles import read_csv_profiles, tabulate_profiles
from cellvpp.grid.series import read_series
from cellvpp.simulator.fleet.metered_days import read_metered_days


def read_table(directory, header, *rows, is_solar=False):
    lines = [f"2026-07-01 12:{minute},{row}" for minute, row in zip((15, 30), rows, strict=True)]
    (path := directory / "meters.csv").write_text("\n".join([header, *lines]), encoding="utf-8")
    profiles = tabulate_profiles(path, read_series(path), is_solar)
    return match_profiles(profiles, encode_names(["home"]), ())


@pytest.mark.parametrize(
    "unit", ["kW h", "kW\u00b7h", "kW-hr", "kW.h", "kWhr", "KW Hours", "kilowatt-hours", "k W h"]
)
@pytest.mark.parametrize(
    "header", ["time,Usage ({})", "time,Usage {}", "In {}\ntime,x", "time,x\n,{}"]
)
def test_spelling_of_kilowatt_hours_is_energy(tmp_path, header, unit):
    assert read_table(tmp_path, header.format(unit), 1, 2).power_w.tolist() == [[4000], [8000]]


@pytest.mark.parametrize(
    ("title", "expected_s"),
    [
        ("timestamp (interval end)", 43_200),
        ("Time [period ending]", 43_200),
        ("Date (end of interval)", 43_200),
        ("timestamp (start to end)", 44_100),
        ("Date/Time", 44_100),
        ("Date/Time (Australia/Sydney)", 44_100),
        ("Date/Time (UTC+10)", 44_100),
    ],
)
def test_time_title_says_when_an_interval_starts(tmp_path, title, expected_s):
    assert read_table(tmp_path, f"{title},x", 1, 2).times_s[0] == expected_s


@pytest.mark.parametrize("title", ['"time (UTC, interval end)"', "Date/Time UTC", "time (UTC)"])
def test_zone_beside_other_words_is_read(tmp_path, title):
    read_table(tmp_path, f"{title},x", 1, 2)

    with pytest.raises(InputError, match="is UTC"):
        read_metered_days(tmp_path / "meters.csv", is_solar=False)


@pytest.mark.parametrize(
    "other",
    ["Export (kWh)", "Grid feed-in kWh", "Voltage", "temperature_c", "Cost ($)", "Price (c/kWh)"],
)
def test_other_column_of_a_site_is_no_load(tmp_path, other):
    profiles = read_table(tmp_path, f"time,Import (kWh),{other}", "1,0", "2,0")

    assert profiles.power_w.tolist() == [[4000], [8000]]


@pytest.mark.parametrize(
    "title",
    ["load_kw_hr_avg", "Load (kW hour average)", "W H Smith", "M W Jones (kW)", "M W Jones"],
)
def test_words_that_resemble_a_unit_leave_readings_in_kilowatts(tmp_path, title):
    assert read_table(tmp_path, f"time,{title}", 1, 2).power_w.tolist() == [[1000], [2000]]


def test_power_to_the_grid_is_no_load(tmp_path):
    profiles = read_table(tmp_path, "time,From grid (kW),To grid (kW)", "1,0", "2,0")

    assert profiles.power_w.tolist() == [[1000], [2000]]


def test_site_export_is_solar_power_and_marks_a_net_meter(tmp_path):
    table = "time,Import (kWh),Export (kWh)", "1,0", "0,2"

    assert read_table(tmp_path, *table, is_solar=True).power_w.tolist() == [[0], [8000]]
    assert read_table(tmp_path, *table).net_columns == (0,)


@pytest.mark.parametrize(
    ("titles", "expected"),
    [
        ("x (kW/h),y (kW)", "could mean power or energy"),
        ("Energy,y", "unit of the readings is unknown"),
        ("Main (kWh),Roof export (kWh)", r"'Roof export \(kWh\)' seems to be generation"),
        ("Usage (kWh),Wind speed", "'Wind speed' has no unit"),
        ("E1 (kW),B1 (kW)", r"'B1 \(kW\)' seems to be no import channel"),
        ("Delivered (kW),Received (kW)", r"'Received \(kW\)' seems to be another flow"),
        ("Consumption (kW),Battery (kW)", r"'Battery \(kW\)' seems to be another flow"),
    ],
)
def test_ambiguous_title_is_refused(tmp_path, titles, expected):
    with pytest.raises(InputError, match=expected):
        read_table(tmp_path, f"time,{titles}", "1,1", "2,2")


def read_text(directory, text):
    (path := directory / "meters.csv").write_text(text)
    return tabulate_profiles(path, read_series(path), is_solar=False)


def test_midnight_after_the_last_interval_of_its_date_ends_that_day(tmp_path):
    rows = (f"2026-07-0{day},{hour % 24}:00,{hour}" for day in (1, 2) for hour in (6, 12, 18, 24))

    profiles = read_text(tmp_path, "\n".join(["date,time,x (kWh)", *rows]))

    assert profiles.times_s[0] == 0
    assert profiles.power_w[:, 0].tolist() == [1000, 2000, 3000, 4000] * 2


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("id,time,kw\n1,0:00,1\n2,0:30,1\n3,1:00,1", "id and the time both differ in every row"),
        ("time,x\n26-07-01 0:00,1\n26-07-02 0:00,1", "could be 2001-07-26 or 2026-07-01"),
        ("time_h,x (kWh)\n" + "".join(f"{h},{500 + h}\n" for h in range(24)), "cumulative"),
    ],
)
def test_column_that_is_not_what_its_title_says_is_refused(tmp_path, text, expected):
    with pytest.raises(InputError, match=expected):
        read_text(tmp_path, text)


@pytest.mark.parametrize("name", ["30 Main St (A)", "30 Main St W", "Total", "Red Flag"])
def test_column_with_exactly_a_home_name_has_its_readings(tmp_path, name):
    (path := tmp_path / "loads.csv").write_text(f"time,other,{name}\n00:00,1,2\n00:30,1,3\n")

    profiles = read_csv_profiles(path, encode_names(["other", name]))

    assert profiles.names == ["other", name]
    assert profiles.power_w[:, 1].tolist() == [2000, 3000]


@pytest.mark.parametrize("title", ["UsageKWh", "ConsumptionKwh", "ConsumptionkWh"])
def test_unit_that_is_joined_to_a_title_is_read(tmp_path, title):
    assert read_table(tmp_path, f"time,{title}", 1, 2).power_w.tolist() == [[4000], [8000]]


@pytest.mark.parametrize("title", ["Unit of Measure", "UnitOfMeasure", "Consumption Unit"])
def test_column_of_units_is_read_under_a_longer_title(tmp_path, title):
    profiles = read_table(tmp_path, f"time,value,{title}", "1,kWh", "2,kWh")

    assert profiles.power_w.tolist() == [[4000], [8000]]


@pytest.mark.parametrize("title", ["Quality Code", "Quality Indicator"])
def test_missing_reading_is_a_gap_under_a_longer_quality_title(tmp_path, title):
    first_w, second_w = read_table(tmp_path, f"time,kW,{title}", "1,A", "0,N").power_w[:, 0]

    assert first_w == 1000 and math.isnan(second_w)


@pytest.mark.parametrize(
    ("title", "text"),
    [
        *(("Capacity UOM", "kW"), ("Price unit", "$/kWh"), ("Reactive UOM", "kvarh")),
        *(("RatePerkWh", "0.3"), ("ApprovedKW", "5"), ("StatusCode", "0")),
    ],
)
def test_other_column_of_a_long_table_changes_no_reading(tmp_path, title, text):
    rows = (f"home,{text},{value},kWh" for value in (1, 2))

    profiles = read_table(tmp_path, f"time,nmi,{title},value,unit", *rows)

    assert profiles.power_w.tolist() == [[4000], [8000]]


def test_price_per_energy_sets_no_unit(tmp_path):
    profiles = read_table(tmp_path, "time,nmi,value,Price unit", "home,1,$/kWh", "home,2,$/kWh")

    assert profiles.power_w.tolist() == [[1000], [2000]]


@pytest.mark.parametrize("first", ["kWh", ""])
@pytest.mark.parametrize("title", ["Energy Unit", "Measurement Unit", "x"])
def test_readings_without_a_unit_beside_an_unknown_column_of_units_are_refused(
    tmp_path, title, first
):
    with pytest.raises(InputError, match=f"has no unit, but {title} has kWh"):
        read_table(tmp_path, f"time,nmi,value,{title}", f"home,1,{first}", "home,2,kWh")


@pytest.mark.parametrize(
    ("preamble", "titles", "cells"),
    [
        ("Customers with 5 kW solar systems\n", "Energy Unit", "kWh"),
        ("", "Unit,Energy Unit", ",kWh"),
        ("", "Energy Unit", "kWh/hh"),
        ("", "Power Unit", "W"),
        ("", "x", "Wh"),
        ("", "Register", "kWh"),
        ("Usage in kWh\n", "Power Unit", "kW"),
    ],
)
def test_unknown_column_that_contradicts_the_assumed_unit_is_refused(
    tmp_path, preamble, titles, cells
):
    header = f"{preamble}time,nmi,value,{titles}"
    with pytest.raises(InputError, match="value has no unit, but"):
        read_table(tmp_path, header, f"home,1,{cells}", f"home,2,{cells}")


def test_unknown_column_that_confirms_the_unit_of_the_title_is_accepted(tmp_path):
    header = "Usage in kWh\ntime,nmi,value,Energy Unit"

    profiles = read_table(tmp_path, header, "home,1,kWh", "home,2,kWh")

    assert profiles.power_w.tolist() == [[4000], [8000]]


@pytest.mark.parametrize("codes", [("WH", "GEN"), ("W", "W"), ("MW", "NE")])
def test_code_that_is_spelled_like_a_unit_is_ignored(tmp_path, codes):
    rows = (f"home,{index + 1},{code}" for index, code in enumerate(codes))

    assert read_table(tmp_path, "time,nmi,load,Tariff", *rows).power_w.tolist() == [[1000], [2000]]


def format_two_meters(first_cells, second_cells):
    rows = (
        f"{name},2026-07-01 12:{minute},{cells}"
        for name, cells in (("a", first_cells), ("b", second_cells))
        for minute in (15, 30)
    )
    return "\n".join(["nmi,time,value,unit", *rows])


def test_reading_with_a_blank_unit_among_energy_readings_is_refused(tmp_path):
    with pytest.raises(InputError, match="line 4: unit is blank, but other rows have kwh"):
        read_text(tmp_path, format_two_meters("1,kWh", "2,"))


def test_reading_with_a_blank_unit_among_readings_in_kw_is_in_kw(tmp_path):
    profiles = read_text(tmp_path, format_two_meters("1,kW", "2,"))

    assert profiles.power_w.tolist() == [[1000, 2000]] * 2


@pytest.mark.parametrize("title", ["home (Watts)", "home [watt]", "home in watts"])
def test_spelled_watts_are_watts(tmp_path, title):
    profiles = read_table(tmp_path, f"time,{title}", "300", "600")

    assert profiles.power_w.tolist() == [[300], [600]]


@pytest.mark.parametrize(
    ("title", "clean_title"),
    [("Time (to)", "end"), ("Time (EOI)", "end"), ("Timestamp (Date/Time)", "timestamp")],
)
def test_qualified_time_title_equals_the_clean_one(tmp_path, title, clean_title):
    actual, expected = (read_table(tmp_path, f"{t},x", "1", "2") for t in (title, clean_title))

    assert actual.times_s.tolist() == expected.times_s.tolist()
