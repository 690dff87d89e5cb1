"""A table never gives a home less load than it has: it is bounded, or the table is refused."""

import pytest

from cellvpp.errors import InputError
from tests.grid.series.test_titles import read_table, read_text


@pytest.mark.parametrize(
    ("title", "solar_kw", "is_net"),
    [("import", 5, True), ("From grid", 5, True), ("import", 0, False), ("consumption", 5, False)],
)
def test_import_beside_solar_power_is_a_lower_bound(tmp_path, title, solar_kw, is_net):
    row = f"home,0,{solar_kw}"

    profiles = read_table(tmp_path, f"time,nmi,{title} (kW),pv (kW)", row, row)

    assert bool(profiles.net_columns) == is_net


@pytest.mark.parametrize(
    ("titles", "cells", "message"),
    [
        ("Type,kWh", "Export,1", "Type has Export.* title that column channel"),
        ("Flow,kWh", "Feed-in,1", "Flow has Feed-in"),
        ("multiplier,kWh", "10,1", "multiplier is not 1"),
        ("CT Ratio,kWh", "200:5,1", "CT Ratio is not 1"),
        ("Note,Received (kWh)", "a,1", "could be import or export"),
    ],
)
def test_column_that_changes_the_meaning_of_readings_is_refused(tmp_path, titles, cells, message):
    with pytest.raises(InputError, match=message):
        read_table(tmp_path, f"time,nmi,{titles}", f"home,{cells}", f"home,{cells}")


@pytest.mark.parametrize(("title", "cell"), [("Type", "Import"), ("Multiplier", "1.0")])
def test_column_that_changes_nothing_is_ignored(tmp_path, title, cell):
    profiles = read_table(tmp_path, f"time,nmi,{title},kW", f"home,{cell},1", f"home,{cell},2")

    assert profiles.power_w.tolist() == [[1000], [2000]]


@pytest.mark.parametrize("title", ["1/01/1900 0:00", "01/01/1900 00:00:00", "1900-01-01 00:00"])
def test_24_00_that_a_spreadsheet_has_saved_as_a_date_ends_the_day(tmp_path, title):
    actual, expected = (
        read_text(tmp_path, f"nmi,date,unit,8:00,16:00,{last}\nhome,2026-07-01,kW,1,2,3")
        for last in (title, "24:00")
    )

    assert actual.times_s.tolist() == expected.times_s.tolist()
    assert actual.power_w.tolist() == expected.power_w.tolist()
