"""A column is read only under an exact name or a mapping, and only with a stated unit."""

import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cellvpp.errors import InputError
from cellvpp.grid.profiles import read_csv_profiles
from cellvpp.grid.series.options import MissingOptionsError, TableOptions
from tests.grid.series.support import read_table, read_text, write_file

QUARTER_HOURS_OF_1_AND_2_KWH = [[4000], [8000]]
TITLE_WORDS = (
    *("hot water", "controlled", "general", "total", "grid", "net", "peak", "L1", "usage", "PV"),
    *("received", "limit", "self", "battery", "multiplier", "CT ratio", "type", "feed-in", "E2"),
)


@pytest.mark.parametrize(
    "title",
    ["load_kwh", "Load (kWh)", "LOAD [KWH]", "LoadKWh", "load k W h", "load \uff08kW-h\uff09"],
)
def test_letter_case_and_spacing_of_a_name_do_not_matter(tmp_path, title):
    profiles = read_table(tmp_path, f"Interval Start,{title}", 1, 2)

    assert profiles.power_w.tolist() == QUARTER_HOURS_OF_1_AND_2_KWH


@settings(derandomize=True, max_examples=200, deadline=None)
@given(
    words=st.lists(st.sampled_from((*TITLE_WORDS, "load", "import", "export")), max_size=2),
    other_word=st.sampled_from(TITLE_WORDS),
    unit=st.sampled_from(["", " (kW)", "_kwh"]),
    others=st.sampled_from([("", ""), ("load_kw,", "1,"), ("nmi,kw,", "x,1,"), ("x (kW),", "1,")]),
)
def test_any_other_title_is_refused_with_its_option(
    tmp_path_factory, words, other_word, unit, others
):
    title, (titles, cells) = " ".join([*words, other_word]) + unit, others

    with pytest.raises(MissingOptionsError) as refusal:
        read_table(tmp_path_factory.getbasetemp(), f"time,{titles}{title}", *[f"{cells}7"] * 2)

    assert refusal.value.options.columns == {title: "NAME"}


@pytest.mark.parametrize(
    "title",
    ["load (kW/h)", "Times", "Energy", "UsageKWh", "load_kw_hr_avg", "x (kvarh)", "Quality Code"],
)
def test_title_that_resembles_a_name_is_refused(tmp_path, title):
    with pytest.raises(MissingOptionsError, match="neither a documented name"):
        read_table(tmp_path, f"time,{title}", 1, 2, unit="kW")


@pytest.mark.parametrize(
    ("header", "cells"),
    [
        ("time,x", ""),
        ("time,load", ""),
        ("time,nmi,value", "x,"),
        ("time,nmi,unit,value", "x,,"),
        ("Usage in kWh\ntime,x", ""),
    ],
)
def test_there_is_no_default_unit(tmp_path, header, cells):
    rows = f"{cells}1", f"{cells}2"
    with pytest.raises(MissingOptionsError, match=r"(?s)no default.*--unit UNIT"):
        read_table(tmp_path, header, *rows)

    profiles = read_table(tmp_path, header, *rows, unit="kWh")

    assert profiles.power_w.tolist() == QUARTER_HOURS_OF_1_AND_2_KWH


@pytest.mark.parametrize(
    ("header", "cells", "unit"), [("time,x (kW)", "1", "kWh"), ("time,kw,unit", "1,kWh", None)]
)
def test_contradictory_units_are_refused(tmp_path, header, cells, unit):
    with pytest.raises(InputError, match="has the units kw and kwh"):
        read_table(tmp_path, header, cells, cells, unit=unit)


def test_reading_with_a_blank_unit_among_others_is_refused(tmp_path):
    text = "nmi,time,value,unit\na,12:00,1,kW\nb,12:00,2,"

    with pytest.raises(MissingOptionsError, match="unit of value is unknown"):
        read_text(tmp_path, text)


def test_refusal_lists_every_unknown_column_although_no_title_is_known(tmp_path):
    text = "Account,17,Tariff,A\n\n"
    text += "Kind,Amount Used,Read at\nUse,1,01/07/2026 12:00\nFeed,2,01/07/2026 12:30"

    with pytest.raises(MissingOptionsError) as refusal:
        read_text(tmp_path, text)

    assert "Kind: 'Use', 'Feed'" in str(refusal.value)
    assert "\n  --column Kind=NAME\n  --column 'Amount Used=NAME'\n" in str(refusal.value)
    assert 'columns = { "Kind" = "NAME", "Amount Used" = "NAME",' in refusal.value.format_keys()


@pytest.mark.parametrize(
    ("text", "options"),
    [
        pytest.param(
            "Usage Type,Amount Used,From (date/time),To (date/time)\n"
            "Consumption,1,2026-07-14T12:00:00+10:00,2026-07-14T12:29:59+10:00\n"
            "Consumption,2,2026-07-14T12:30:00+10:00,2026-07-14T12:59:59+10:00",
            {
                "columns": {"amount used": "load_kwh", "From (date/time)": "interval_start"},
                "ignore_columns": ("Usage Type", "To (date/time)"),
            },
            id="energy without a unit",
        ),
        pytest.param(
            "time,L1,L2,L3,Volts\n12:00,1,0.5,0.5,230\n12:30,2,1,1,231",
            {"columns": dict.fromkeys(("L1", "L2", "L3"), "load_kw"), "ignore_columns": ("*",)},
            id="a column per phase",
        ),
        pytest.param(
            "nmi,time,phase,kW\nx,12:00,A,1.5\nx,12:00,B,0.5\nx,12:30,A,1\nx,12:30,B,3",
            {"columns": {"phase": "channel"}, "channels": {"a": "load", "b": "load"}},
            id="a row per phase",
        ),
        pytest.param(
            "Meter;Until;Register;Volume;Unit\nx;14/07/2026 12:30;Offtake;1,0;kWh\n"
            "x;14/07/2026 13:00;Offtake;2,0;kWh\nx;14/07/2026 13:00;Peak;9,0;kW",
            {
                "columns": {
                    "Meter": "connection_point",
                    "Until": "interval_end",
                    "Register": "channel",
                    "Volume": "value",
                },
                "channels": {"Offtake": "import", "Peak": "ignore"},
            },
            id="interval ends and channels",
        ),
        pytest.param(
            "NMI,CON/GEN,DATE,12:00 - 12:30,12:30 - 13:00\nx,Consumption,14/07/2026,1,2",
            {"columns": {"CON/GEN": "channel"}, "channels": {"Consumption": "load"}, "unit": "kWh"},
            id="a column per interval",
        ),
        pytest.param(
            "Stamp (UTC),Meter 7\n2026-07-14 02:00,2\n2026-07-14 02:30,4",
            {
                "columns": {"Stamp (UTC)": "interval_start_utc", "Meter 7": "x (kW)"},
                "time_zone": "Australia/Sydney",
            },
            id="UTC and another meter name",
        ),
        pytest.param(
            ",time,load_kw\n0,12:00,2\n1,12:30,4", {"ignore_columns": ("column 1",)}, id="no title"
        ),
    ],
)
def test_download_is_refused_as_it_is_and_read_with_a_mapping(tmp_path, text, options):
    with pytest.raises(MissingOptionsError):
        read_text(tmp_path, text)

    profiles = read_text(tmp_path, text, **options)

    assert profiles.times_s.tolist() == [43_200, 45_000]
    assert profiles.power_w.tolist() == [[2000], [4000]]


def test_ignored_columns_are_listed(tmp_path):
    profiles = read_table(tmp_path, "time,kW,Cost,Note", "1,2,a", "1,2,b", ignore_columns=("*",))

    assert "assumed: not needed, so ignored: Cost, Note" in profiles.notes


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"columns": {"Usage": "NAME"}}, "'Usage' is mapped to 'NAME'"),
        ({"columns": {"Usage": "kw", "Usgae": "kw"}}, "'Usgae', which the table lacks"),
        ({"ignore_columns": ("Usage", "Notes")}, "'Notes', which the table lacks"),
        ({"columns": {"Usage": "load"}, "unit": "kJ"}, "not 'kJ'"),
    ],
)
def test_invalid_option_is_refused(tmp_path, options, expected):
    with pytest.raises(InputError, match=expected):
        read_table(tmp_path, "time,Usage", 1, 2, **options)


@pytest.mark.parametrize("name", ["30 Main St (A)", "30 Main St W", "Total", "Solar", "load_kw"])
def test_column_with_exactly_a_home_name_has_its_readings(tmp_path, name):
    path = write_file(tmp_path, f"time,other,{name}\n00:00,1,2\n00:30,1,3\n")

    profiles = read_csv_profiles(path, {"other", name.casefold()}, TableOptions(unit="kW"))

    assert profiles.names == ["other", name]
    assert profiles.power_w[:, 1].tolist() == [2000, 3000]


def test_quality_of_a_mapped_column_makes_a_gap(tmp_path):
    profiles = read_table(tmp_path, "time,kW,Flag", "1,A", "0,N", columns={"Flag": "quality"})

    assert profiles.power_w[0, 0] == 1000 and math.isnan(profiles.power_w[1, 0])
