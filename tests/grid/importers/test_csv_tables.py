import pytest

from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import read_network
from tests.grid.support import copy_example, import_file

TABLES = {
    "buses": "name,voltage_kv,source_voltage_pu\ngrid,20,1.01\nbusbar,0.42\nlink,0.42\nend,0.42",
    "branches": """name,from_bus,to_bus,resistance_ohm,reactance_ohm,rating_kva
        transformer,busbar,grid,0.01,0.04,250
        switch,busbar,link,0,0
        thick,link,end,0.1,0.02,100
        thin,end,link,0.3,0.06,100""",
    "homes": "name,bus,solar_kw,battery_kw,address\nfirst,end,,4\nsecond,end,6.6",
}


def test_balanced_tables_convert_to_per_unit(tmp_path):
    for name, text in TABLES.items():
        (tmp_path / f"{name}.csv").write_text(text)

    imported = import_file(tmp_path / "homes.csv")

    lv, homes = imported.source.grid.lv, imported.source.grid.homes
    ratio = 420 / 3**0.5 / 230
    assert lv.voltage_ratio == pytest.approx([ratio])
    assert lv.resistance_pu.ravel() * 3 * 230**2 == pytest.approx([0.01, 0.075])
    assert lv.rating_va * ratio == pytest.approx([250e3, 100e3 / 0.75])
    assert (homes.solar_w.tolist(), homes.battery_wh.tolist()) == ([0, 6600], [8000, 0])
    assert "assumed: no capacity, taken as 2 hours: battery_kw of first" in imported.notes
    assert "warning: unknown columns of homes.csv are ignored: address" in imported.notes


@pytest.mark.parametrize("column", ["ratng_kva", "rating", "max_i_ka"])
def test_unknown_column_that_may_be_the_rating_is_refused(tmp_path, column):
    for name, text in TABLES.items():
        (tmp_path / f"{name}.csv").write_text(text.replace("rating_kva", column))

    with pytest.raises(InputError, match=rf"{column} \(the table has no rating_kva\)"):
        import_file(tmp_path, skip_invalid_cells=True)


@pytest.mark.parametrize(
    ("column", "value", "expected"),
    [
        ("Approved export (kW)", 1.5, r"has no export_limit_kw\)"),
        ("feed_in_limit_kw", 1.5, r"has no export_limit_kw\)"),
        ("Einspeisung (kW)", 1.5, r"has no export_limit_kw\)"),
        ("Max import", 1.5, r"has no import_limit_kw\)"),
        ("site_limit", 1.5, "has no export_limit_kw or import_limit_kw"),
        ("export_limit_kw", 1500, "in kW, not W"),
        ("export_limit_kw", 500, "in kW, not W"),
    ],
)
def test_cap_under_another_name_or_unit_is_refused(tmp_path, column, value, expected):
    header = f"name,bus,solar_kw,battery_kw,battery_kwh,ev_charger_kw,{column}"
    for name, text in (TABLES | {"homes": f"{header}\nfirst,end,5,,,,{value}"}).items():
        (tmp_path / f"{name}.csv").write_text(text)

    with pytest.raises(InputError, match=expected):
        import_file(tmp_path, skip_invalid_cells=True)


def test_line_without_zero_sequence_gets_a_neutral_equal_to_its_phases(tmp_path):
    path = copy_example(tmp_path, buses=["hut,0.415"], branches=["service,hill-4,hut,0.1,0"])

    service = read_network(path).branches[-1]

    assert service.impedance_ohm[0] == pytest.approx([0.2, 0.1, 0.1])


@pytest.mark.parametrize("row", ["Total,48.2,1.0,120,40", "Summe,48.2,1.0", "Minimum,0.4,1.0"])
def test_summary_row_in_buses_is_refused_by_name(tmp_path, row):
    with pytest.raises(InputError, match=rf"summary row\): {row.split(',')[0]}"):
        import_file(copy_example(tmp_path, buses=[row]), skip_invalid_cells=True)


def test_isolated_bus_and_source_without_homes_are_named_in_warnings(tmp_path):
    path = copy_example(
        tmp_path,
        buses=["spare,11", "second-source,11,1.0", "pump,11,,50"],
        branches=["pump-line,second-source,pump,1,1"],
    )

    imported = import_file(path)

    assert imported.source.grid.feeder_count == 1
    assert "warning: no branch or home at this bus, so left out: spare" in imported.notes
    assert "warning: source supplies no home, so left out: second-source" in imported.notes
