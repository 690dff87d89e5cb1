import pytest

from cellvpp.envelopes.study import study_network
from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import read_network
from tests.grid.support import LIGHT_LOAD, copy_example, import_file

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


def write_tables(directory, **tables):
    for name, text in (TABLES | tables).items():
        (directory / f"{name}.csv").write_text(text)
    return directory


def test_rated_switch_limits_the_power_through_it(tmp_path):
    branches = TABLES["branches"].replace("link,0,0", "link,0,0,12")

    envelopes = study_network(
        write_tables(tmp_path, branches=branches), planning=LIGHT_LOAD
    ).envelopes

    assert 10 < sum(each.export_limit_kw for each in envelopes) <= 12 * 1.01
    assert 8 < sum(each.import_limit_kw + 1 for each in envelopes) <= 12 * 1.01


@pytest.mark.parametrize(
    ("label", "expected"),
    [("All", 0b111), ("a-b-c", 0b111), ("L1, L2", 0b011), ("l 2", 0b010), ("C-A", 0b101)],
)
def test_phase_label_gives_its_phases(tmp_path, label, expected):
    path = write_tables(tmp_path, homes=f'name,bus,phases\nfirst,end,"{label}"')

    assert read_network(path).loads[0].phases == expected


@pytest.mark.parametrize(
    ("table", "text", "expected"),
    [
        ("homes", "name,bus,phases\nfirst,end,Bal", r"phases must be .*first \(Bal\)"),
        ("homes", "name,bus,phases\nfirst,end,A-C", "a pair or a range"),
        ("homes", "name,bus,phases\nfirst,end,L1-L3", "a pair or a range"),
        ("homes", "name,bus,phases\nfirst,end,1\nsecond,end,3", "phase C or three .*: second"),
        (
            "homes",
            "name,bus,export_limit_kw\nfirst,end, -  ",
            "line 2: export_limit_kw = '-' could",
        ),
        ("homes", "name,bus,import_limit_kw\nfirst,end,#N/A", "line 2: import_limit_kw = '#N/A'"),
        ("homes", "name,bus,solar_kw\nfirst,end,1e300", "above 1,000 GW: solar_kw of first"),
        ("homes", "name,bus,battery_kwh\nfirst,end,10", "needs battery_kw: first"),
        ("branches", TABLES["branches"].replace("250", "-"), "line 2: rating_kva = '-' could"),
        (
            "buses",
            TABLES["buses"].replace("_pu", "_pu,generation_kw").replace("end,0.42", "end,0.42,,-8"),
            r"generation_kw in buses.csv must be at least 0.*end \(-8\)",
        ),
    ],
)
def test_value_that_can_be_misread_is_refused_by_name(tmp_path, table, text, expected):
    with pytest.raises(InputError, match=expected):
        import_file(write_tables(tmp_path, **{table: text}), skip_invalid_cells=True)


def test_dash_for_a_device_is_zero(tmp_path):
    path = write_tables(tmp_path, homes="name,bus,solar_kw\nfirst,end, - \nsecond,end,5")

    assert import_file(path).source.grid.homes.solar_w.tolist() == [0, 5000]


@pytest.mark.parametrize(
    ("table", "title", "expected"),
    [
        ("homes", "Phase (A/B/C)", "phases"),
        ("homes", "Supply phase", "phases"),
        ("homes", "ConnectedPhase", "phases"),
        ("homes", "Phasing", "phases"),
        ("branches", "ampacity", "rating_kva"),
        ("branches", "Thermal rating", "rating_kva"),
        ("homes", "Ph", "phases"),
        ("branches", "Rated current", "rating_kva"),
        ("branches", "Thermal limit", "rating_kva"),
        ("branches", "NormalRating", "rating_kva"),
        ("branches", "Capacity", "rating_kva"),
        ("branches", "kVA", "rating_kva"),
        ("buses", "Embedded generation", "generation_kw"),
        ("buses", "PeakLoad", "load_kw"),
        ("buses", "Load (summer)", "load_kw"),
        ("buses", "Peak load", "load_kw"),
        ("buses", "Maximum demand", "load_kw"),
    ],
)
def test_synonym_of_an_absent_column_is_refused(tmp_path, table, title, expected):
    for name, text in TABLES.items():
        header, rows = text.split("\n", 1)
        if name == table:
            header = f"{header.removesuffix(',rating_kva')},{title}"
        (tmp_path / f"{name}.csv").write_text(f"{header}\n{rows}")

    with pytest.raises(InputError, match=rf"\(the table has no {expected}\)"):
        import_file(tmp_path, skip_invalid_cells=True)


@pytest.mark.parametrize("title", ["Enphase serial", "Voltage rating", "Operating area"])
def test_unrelated_column_is_ignored_with_a_warning(tmp_path, title):
    for name, text in TABLES.items():
        header, rows = text.split("\n", 1)
        (tmp_path / f"{name}.csv").write_text(
            f"{header.removesuffix(',rating_kva')},{title}\n{rows}"
        )

    assert any("branches.csv are ignored" in note for note in import_file(tmp_path).notes)
