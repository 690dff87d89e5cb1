"""A table never gives a home less load than it has: it is bounded, or the table is refused."""

import numpy as np
import pytest

from cellvpp.errors import InputError
from tests.grid.series.test_titles import read_table, read_text
from tests.known_issues import mark_known_issue


@pytest.mark.parametrize(
    ("title", "solar_kw", "is_net"),
    [
        ("import", 5, True),
        ("From grid", 5, True),
        ("import", 0, False),
        ("consumption", 5, False),
        ("Grid Consumption", 5, True),
        ("GridUsage", 5, True),
        ("Net load", 5, True),
        ("Total home consumption", 5, False),
    ],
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
        ("channel,kWh", "kWh Received,1", "could be import or export"),
        ("channel,Direction,kWh", "1,Export,1", "Direction has Export.* instead of the present"),
        ("channel,Type,kWh", "1,Export,1", "Type has Export"),
        ("Type,Usage (kWh)", "Solar Export,1", "Type has Solar Export"),
        ("Type,kWh", "Solar,1", "Type has Solar"),
        ("Flow,kWh", "Received,1", "Flow has Received"),
        ("MeterMultiplier,kWh", "10,1", "MeterMultiplier is not 1"),
        ("Multiplier (CT),kWh", "10,1", "is not 1"),
        ("Mult,kWh", "40,1", "Mult is not 1"),
        ("Meter constant,kWh", "40,1", "Meter constant is not 1"),
        ("multiplier,kWh", '"1,000",1', "multiplier is not 1"),
        ("powerOfTenMultiplier,kWh", "1,1", "powerOfTenMultiplier is not 0"),
    ],
)
def test_column_that_changes_the_meaning_of_readings_is_refused(tmp_path, titles, cells, message):
    with pytest.raises(InputError, match=message):
        read_table(tmp_path, f"time,nmi,{titles}", f"home,{cells}", f"home,{cells}")


@pytest.mark.parametrize(
    ("title", "cell"),
    [
        ("Type", "Import"),
        ("Multiplier", "1.0"),
        ("CT ratio", "1:1"),
        ("CT ratio", "N/A"),
        ("price multiplier", "1.5"),
        ("power_of_ten_multiplier", "0"),
        ("Impact ratio", "3"),
        ("Tariff", "Solar"),
        ("Type", "Non-solar"),
        ("channel,Tariff", "E1,Feed-in"),
    ],
)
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


def test_tariff_beside_titles_that_name_the_channels_is_ignored(tmp_path):
    header = "time,nmi,Tariff,Import (kW),Export (kW)"

    profiles = read_table(tmp_path, header, "home,Feed-in,1,0", "home,Feed-in,2,0")

    assert profiles.power_w.tolist() == [[1000], [2000]]


def test_multiplier_of_a_wide_table_is_no_meter(tmp_path):
    with pytest.raises(InputError, match="Multiplier is not 1"):
        read_table(tmp_path, "time,home (kW),Multiplier", "1,10", "2,10")


@pytest.mark.parametrize("title", ["Community", "Unit no"])
def test_title_that_only_contains_the_word_unit_has_no_units(tmp_path, title):
    profiles = read_table(tmp_path, f"time,nmi,value,{title}", "home,1,W", "home,2,W")

    assert profiles.power_w.tolist() == [[1000], [2000]]


def test_row_without_a_reading_or_a_unit_is_a_gap(tmp_path):
    rows = (f"home,2026-07-01 {hour}:00,{'1,kWh' if hour != 14 else ','}" for hour in range(12, 22))

    profiles = read_text(tmp_path, "\n".join(["nmi,time,value,unit", *rows]))

    assert np.array_equal(profiles.power_w[:, 0], [1000, 1000, np.nan, *[1000] * 7], equal_nan=True)


@pytest.mark.parametrize("title", ["Production", "Generated"])
def test_register_that_may_be_export_or_solar_power_is_refused(tmp_path, title):
    with pytest.raises(InputError):
        read_table(tmp_path, f"time,nmi,Consumption (kW),{title} (kW)", "home,0,3", "home,0,3")


def test_multiplier_with_a_money_word_among_others_is_refused(tmp_path):
    with pytest.raises(InputError, match="Pulse rate multiplier"):
        read_table(tmp_path, "time,nmi,Pulse rate multiplier,kW", "home,10,1", "home,10,1")


@pytest.mark.parametrize(
    ("titles", "cells", "is_net"),
    [
        ("Import (kWh),Export (kWh)", "0,-1.5", True),
        ("Import (kW),Solar (kW)", "0,-3", True),
        ("Import (kW),Solar (kW)", "1,-0.02", False),
        ("Import (kW),Export (kW)", "0,", True),
        ("Import,Feed-in,unit", "0,1.5,kWh", True),
        ("Import,Grid export", "0,3", True),
        ("Import,B1", "0,3", True),
        ("Import,Solar output", "0,3", True),
        ("Import,Net export", "0,3", True),
        ("Import,Total export", "0,3", True),
        ("Import,Solar capacity", "1,5", False),
        ("Import,Solar export", "1,no", False),
    ],
)
def test_import_is_a_lower_bound_unless_output_is_known_to_be_zero(tmp_path, titles, cells, is_net):
    profiles = read_table(tmp_path, f"time,nmi,{titles}", f"home,{cells}", f"home,{cells}")

    assert bool(profiles.net_columns) == is_net


@pytest.mark.parametrize(
    ("titles", "cells", "message"),
    [
        ("Type,kW", "Production,1", "Type has Production"),
        ("channel,kW", "Production,1", "no load"),
        ("Production (kW)", "1", "no load"),
        ("Consumption,Production,unit", "0,3,kW", "one meter has the series"),
        ("Usage,Controlled load,unit", "0.25,3.75,kWh", "may measure the same power"),
        ("Total (kW),Hot water (kW)", "8,0.5", "Hot water .* only a part of Total"),
    ],
)
def test_readings_that_may_not_be_the_whole_load_are_refused(tmp_path, titles, cells, message):
    with pytest.raises(InputError, match=message):
        read_table(tmp_path, f"time,nmi,{titles}", f"home,{cells}", f"home,{cells}")


@pytest.mark.parametrize(
    ("titles", "cells", "is_solar"),
    [("Production (kW)", "2", True), ("Usage (kW),Total (kWh)", "2,500", False)],
)
def test_production_as_solar_power_and_usage_beside_a_total_are_read(
    tmp_path, titles, cells, is_solar
):
    rows = [f"home,{cells}"] * 2

    profiles = read_table(tmp_path, f"time,nmi,{titles}", *rows, is_solar=is_solar)

    assert profiles.power_w.tolist() == [[2000], [2000]]


@pytest.mark.parametrize(
    ("titles", "cells"),
    [
        ("Self-consumption (kW),Export (kW)", "1,0"),
        ("SelfConsumption (kW)", "1"),
        ("Self consumed (kW)", "1"),
        ("Import limit (kW),Export (kW)", "1,0"),
        ("channel,kW", "Demand Limit,1"),
    ],
)
def test_limit_or_self_consumption_is_not_read_as_load(tmp_path, titles, cells):
    with pytest.raises(InputError, match="is a limit or self-consumption"):
        read_table(tmp_path, f"time,nmi,{titles}", f"home,{cells}", f"home,{cells}")


def test_export_limit_beside_the_load_is_accepted(tmp_path):
    titles = "time,nmi,Import (kW),Export limit (kW)"

    assert read_table(tmp_path, titles, "home,2,5", "home,2,5").power_w.max() == 2000


@pytest.mark.parametrize(
    ("titles", "cells", "message"),
    [
        ("General,Controlled load,Export,unit", "7,0.1,0,kW", "needs .* one column of kW"),
        ("General,Controlled load (kW)", "7,0.1", "only a circuit"),
        ("Hot water power (kW),Total (kW)", "0.5,8", "only a part of Total"),
        ("E2 (kWh),Export (kWh),Total (kWh)", "0.5,9,8", "only a part of Total"),
        ("E1 (kWh),E2", "1,1", "E2 has no unit"),
        ("General,Controlled load total (kW)", "7,0.1", "only a circuit"),
        ("General,Total controlled load (kW)", "7,0.1", "only a circuit"),
        ("General,ControlledLoad (kW)", "7,0.1", "only a circuit"),
        ("General,Off-peak controlled load (kW)", "7,0.1", "only a circuit"),
        ("channel,kW", "Tariff 31 controlled load,0.1", "only a circuit"),
        ("Hot water (kW),Total", "0.5,7", "only a part of Total"),
        ("Hot water (kW),Total power", "0.5,7", "only a part of Total"),
        ("General,E2,Export,unit", "7,0,0,kW", "needs .* one column of kW or kWh of load"),
        ("Hot water (kW),Total (kWh)", "1.8,1.75", "only a part of Total"),
        ("Hot water (kW),Total load", "0.5,7", "only a part of Total"),
    ],
)
def test_circuit_is_not_read_as_the_whole_load(tmp_path, titles, cells, message):
    with pytest.raises(InputError, match=message):
        read_table(tmp_path, f"time,nmi,{titles}", f"home,{cells}", f"home,{cells}")


@pytest.mark.parametrize(
    ("titles", "first", "second"),
    [
        ("E1 (kWh),E2 (kWh),Total (kWh)", "0.3,0.2,0.5", "0.4,0.1,0.5"),
        ("Mains (kW),Total (kWh)", "2,100", "2,100.5"),
        ("Consumed (kWh),Total (kWh)", "0.5,100", "0.5,100.5"),
        ("Mains (kWh),Total (kW)", "0.5,2", "0.5,2"),
        ("Uncontrolled load (kW)", "2", "2"),
        ("Non-controlled load (kW)", "2", "2"),
        ("Load incl. controlled (kW)", "2", "2"),
        ("General and controlled load (kW)", "2", "2"),
        ("Consumption (kW),Generated", "2,2026-08-01", "2,2026-08-01"),
        ("Import (kWh),Total import", "0.5,100", "0.5,100.5"),
    ],
)
def test_whole_load_is_read_beside_a_sum_a_register_or_a_date(tmp_path, titles, first, second):
    profiles = read_table(tmp_path, f"time,nmi,{titles}", f"home,{first}", f"home,{second}")

    assert profiles.power_w.tolist() == [[2000], [2000]]
    assert not profiles.net_columns


def test_rising_total_of_power_is_no_running_total(tmp_path):
    with pytest.raises(InputError, match="only a part of Total"):
        read_table(tmp_path, "time,nmi,Hot water (kW),Total (kW)", "home,0.5,7", "home,0.5,7.3")


@mark_known_issue("a numeric column with an unknown title and no unit is ignored")
@pytest.mark.parametrize("title", ["General", "Grand total"])
def test_circuit_beside_a_load_with_an_unknown_title_is_not_the_whole_load(tmp_path, title):
    rows = ["home,7.5,0.5"] * 2
    try:
        profiles = read_table(tmp_path, f"time,nmi,{title},Hot water (kW)", *rows)
    except InputError:
        return

    assert profiles.net_columns or profiles.power_w.min() >= 7500
