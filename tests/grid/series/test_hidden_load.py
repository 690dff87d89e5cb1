"""A table never gives a home less load than it has: it is bounded, or the table is refused."""

import numpy as np
import pytest

from cellvpp.errors import InputError
from tests.grid.series.support import read_table, read_text


@pytest.mark.parametrize(
    ("titles", "cells", "is_net"),
    [
        ("import_kw,solar_kw", "0,5", True),
        ("import_kw,solar_kw", "0,0", False),
        ("load_kw,solar_kw", "0,5", False),
        ("Import (kWh),Export (kWh)", "0,-1.5", True),
        ("Import (kW),Solar (kW)", "0,-3", True),
        ("Import (kW),Solar (kW)", "1,-0.02", False),
        ("Import (kW),Export (kW)", "0,", True),
        ("Import,Export,unit", "0,1.5,kWh", True),
    ],
)
def test_import_is_a_lower_bound_unless_output_is_known_to_be_zero(tmp_path, titles, cells, is_net):
    profiles = read_table(tmp_path, f"time,nmi,{titles}", f"home,{cells}", f"home,{cells}")

    assert bool(profiles.net_columns) == is_net


def test_site_export_is_solar_power_and_marks_a_net_meter(tmp_path):
    table = "time,Import (kWh),Export (kWh)", "1,0", "0,2"

    assert read_table(tmp_path, *table, is_solar=True).power_w.tolist() == [[0], [8000]]
    assert read_table(tmp_path, *table).net_columns == (0,)


@pytest.mark.parametrize(
    ("titles", "cells"),
    [
        ("General,Hot water (kW)", "7.5,0.5"),
        ("Grand total,Hot water (kW)", "7.5,0.5"),
        ("General,load_kw", "7.5,0.5"),
        ("Total (kW),Hot water (kW)", "8,0.5"),
        ("Usage,Controlled load,unit", "0.25,3.75,kWh"),
        ("E2 (kWh),Export (kWh),Total (kWh)", "0.5,9,8"),
        ("Self-consumption (kW),Export (kW)", "1,0"),
        ("Import limit (kW),Export (kW)", "1,0"),
        ("Consumption (kW),Production (kW)", "0,3"),
        ("Note,Received (kWh)", "a,1"),
        ("Type,kWh", "Export,1"),
        ("channel,Direction,kWh", "E1,Export,1"),
        ("channel,kWh", "kWh Received,1"),
        ("channel,kW", "Tariff 31 controlled load,0.1"),
        ("channel,kW", "Demand Limit,1"),
        ("channel,kW", "Production,1"),
        ("channel,kW", ",1"),
        ("channel,load_kw", "export,1"),
        ("multiplier,kWh", "10,1"),
        ("CT Ratio,kWh", "200:5,1"),
        ("value,Energy Unit", "1,kWh"),
        ("export_kw", "1"),
    ],
)
def test_readings_that_may_not_be_the_whole_load_are_refused(tmp_path, titles, cells):
    with pytest.raises(InputError):
        read_table(tmp_path, f"time,nmi,{titles}", f"home,{cells}", f"home,{cells}")


@pytest.mark.parametrize(
    ("titles", "columns"),
    [
        ("load_kw,import_kw", {}),
        ("load_kw,load_w", {}),
        ("load_kw,kw", {}),
        ("load_kw,Hot water", {"Hot water": "load_kw"}),
    ],
)
def test_series_are_summed_only_if_each_is_a_part(tmp_path, titles, columns):
    with pytest.raises(InputError, match="may measure the same power"):
        read_table(tmp_path, f"time,{titles}", "1,1", "1,1", columns=columns)


@pytest.mark.parametrize("title", ["1/01/1900 0:00", "01/01/1900 00:00:00", "1900-01-01 00:00"])
def test_24_00_that_a_spreadsheet_has_saved_as_a_date_ends_the_day(tmp_path, title):
    actual, expected = (
        read_text(tmp_path, f"nmi,date,unit,8:00,16:00,{last}\nhome,2026-07-01,kW,1,2,3")
        for last in (title, "24:00")
    )

    assert actual.times_s.tolist() == expected.times_s.tolist()
    assert actual.power_w.tolist() == expected.power_w.tolist()


def test_row_without_a_reading_or_a_unit_is_a_gap(tmp_path):
    rows = (f"home,2026-07-01 {hour}:00,{'1,kWh' if hour != 14 else ','}" for hour in range(12, 22))

    profiles = read_text(tmp_path, "\n".join(["nmi,time,value,unit", *rows]))

    assert np.array_equal(profiles.power_w[:, 0], [1000, 1000, np.nan, *[1000] * 7], equal_nan=True)
