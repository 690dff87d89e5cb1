"""`cellvpp envelopes --loads`, checked with the audit's AC power flow."""

import numpy as np
import polars as pl
import pytest

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.envelopes.study import DEFAULT_PLANNING, forecast_network, study_network
from cellvpp.envelopes.study.forecast import LoadForecast
from cellvpp.grid.profiles import read_csv_profiles
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.simulator.fleet.true_network import FIXED_SHARES
from checks.harness.processes import run_cli
from tests.grid.support import EXAMPLE_DIRECTORY

REQUESTS = "--export-kw", "10", "--import-kw", "10"


@pytest.fixture(scope="module")
def grid():
    return study_network(EXAMPLE_DIRECTORY).source.grid


def run_forecast(directory, text, *options, output_name="limits.csv"):
    (directory / "loads.csv").write_text(text)
    paths = "--loads", directory / "loads.csv", "--output", directory / output_name
    return run_cli("envelopes", EXAMPLE_DIRECTORY, "--no-thermal-limits", *paths, *options)


def test_each_row_is_safe_under_its_own_loads(tmp_path, grid):
    names, generator = np.strings.decode(grid.list_names("homes")), np.random.default_rng(0)
    load_kw = (generator.random((3, len(names))) * [[0.5], [3], [6]]).round(3)
    rows = [
        ["Time_s", *np.strings.upper(names[::-1])],
        *([1800 * index, *row[::-1]] for index, row in enumerate(load_kw)),
    ]
    text = "\n".join(";".join(map(str, row)) for row in rows).replace(".", ",")
    assert run_forecast(tmp_path, f"Forecast for Monday\n\n{text}", "--unit", "kW", *REQUESTS) == 0
    tables = pl.read_csv(tmp_path / "limits.csv").partition_by("time_s")
    assert [table["time_s"][0] for table in tables] == [0, 1800, 3600]
    assert (np.diff([table["import_limit_kw"].sum() for table in tables]) < 0).all()
    for table, load_w in zip(tables, np.float32(1000 * load_kw), strict=True):
        assert table["connection_point"].to_list() == names.tolist()
        export_w, import_w = 1000 * table["export_limit_kw", "import_limit_kw"].to_numpy().T
        for exporting_phases in range(8):
            is_exporting = grid.lv.connection_phases & exporting_phases
            active_w = np.float32(np.where(is_exporting, export_w, -import_w - load_w))
            reactive_var = -DEFAULT_PLANNING.reactive_ratio * load_w
            injections = Injections(active_w, reactive_var, grid.source_voltage_pu, FIXED_SHARES)
            extremes_pu = PowerFlow(grid).try_solve_feeders(injections, range(1)).extremes_pu
            assert 0.94 <= extremes_pu.min() <= extremes_pu.max() <= 1.10


@pytest.mark.parametrize(
    ("text", "expected_status", "expected_text"),
    [
        ("time_s,load_kw\n0,1", 0, "every home has the table's only profile"),
        ("time_s,typical\n0,1", 2, "--column typical=NAME"),
        ("time_s,{name}\n0,1", 2, "--unit UNIT"),
        ("time_s,{name}_kw\n0,1", 0, "no forecast"),
        ("time_s,home,kw\n0,{name},1\n0,typo,1", 0, "names no connection point: typo"),
        ("time_s,{name}_kw\n0,-1", 2, "line 2"),
        ("time_s,nmi,kw\n0,6001000011,1", 2, "none of them is a connection point"),
        ("{name}\n1", 2, "time_s"),
    ],
)
def test_incomplete_forecast_is_named(tmp_path, capsys, grid, text, expected_status, expected_text):
    assert run_forecast(tmp_path, text.format(name=grid.get_home_name(0))) == expected_status
    assert expected_text in "".join(capsys.readouterr())


def test_load_is_unknown_in_a_gap_and_behind_a_meter_that_exports(tmp_path, grid):
    first, second, third = map(grid.get_home_name, range(3))
    (path := tmp_path / "loads.csv").write_text(
        f"time,home,import_kw,export_kw\n0:00,{first},3,0\n0:00,{second},,0\n0:00,{third},0,2"
    )

    load_w = LoadForecast(read_csv_profiles(path), grid).get_load_w(0)

    assert load_w[:4].tolist() == [3000, UNKNOWN, UNKNOWN, UNKNOWN]


def test_gap_of_one_channel_gives_no_more_import_than_the_other_channel_allows(tmp_path, grid):
    rows = (
        f"{time},{name},{channel},{power_kw}"
        for name in np.strings.decode(grid.list_names("homes"))
        for time, second_kw in (("0:00", 0), ("0:30", ""))
        for channel, power_kw in (("E1", 5), ("E2", second_kw))
    )
    assert run_forecast(tmp_path, "time,home,channel,kW\n" + "\n".join(rows), *REQUESTS) == 0
    complete, partial = pl.read_csv(tmp_path / "limits.csv").partition_by("time_s")
    assert partial["import_limit_kw"].sum() <= complete["import_limit_kw"].sum()


def test_forecast_is_not_overwritten(tmp_path):
    assert run_forecast(tmp_path, "time_s,load_kw\n0,1", output_name="loads.csv") == 2


def test_forecast_above_the_load_bound_lowers_import_below_the_default(tmp_path, grid):
    rating_va = 3 * grid.lv.rating_va[0]
    load_kw = 0.85 * rating_va / 1000 / grid.lv.connection_start[1]
    (tmp_path / "loads.csv").write_text(f"time_s,load_kw\n0,{load_kw}")

    ((_, envelopes),) = forecast_network(
        EXAMPLE_DIRECTORY, tmp_path / "loads.csv", import_kw=10
    ).rows

    import_w = 1000 * sum(each.import_limit_kw for each in envelopes if each.cell == 0)
    load_va = 0.85 * rating_va * complex(1, DEFAULT_PLANNING.reactive_ratio)
    assert abs(load_va + import_w) <= rating_va
    assert all(each.default_import_kw <= each.import_limit_kw for each in envelopes)


def test_mapped_download_gives_the_limits_of_the_clean_table(tmp_path):
    assert run_forecast(tmp_path, "time,load_kw\n17:30,2\n18:00,5", output_name="clean.csv") == 0
    text = "Type,Amount Used,From,Cost\nUse,1,17:30,3\nUse,2.5,18:00,7"
    options = "--column", "Amount Used=kwh", "--column", "From=interval_start", "--ignore-column"

    assert run_forecast(tmp_path, text) == 2
    assert run_forecast(tmp_path, text, *options, "Cost", "--column", "Type=channel") == 2
    options += "Cost", "--column", "Type=channel", "--channel", "Use=load"
    assert run_forecast(tmp_path, text, *options) == 0

    assert (tmp_path / "limits.csv").read_text() == (tmp_path / "clean.csv").read_text()


def write_network(directory, homes, source_pu=1.0):
    """One weak cell, with 1 kW of load at each home."""
    for name, text in {
        "buses": f"name,voltage_kv,source_voltage_pu\ngrid,11,{source_pu}\ncell,0.42,",
        "branches": "name,from_bus,to_bus,resistance_ohm,reactance_ohm\nt,grid,cell,0.3,0.1",
        "homes": f"name,bus,solar_kw,ev_charger_kw\n{homes}",
        "loads": "time_s,load_kw\n0,1",
    }.items():
        (directory / f"{name}.csv").write_text(text)
    return directory, directory / "loads.csv"


def test_home_without_a_device_takes_no_capacity_from_the_others(tmp_path):
    homes = "roof,cell,10,\ncar,cell,,7\n" + "".join(f"h{index},cell,,\n" for index in range(8))
    paths = write_network(tmp_path, homes)

    ((_, by_device),) = forecast_network(*paths).rows
    ((_, by_request),) = forecast_network(*paths, export_kw=10, import_kw=10).rows

    assert [envelope.export_limit_kw > 0 for envelope in by_device] == [True, *[False] * 9]
    assert [envelope.import_limit_kw > 0 for envelope in by_device] == [False, True, *[False] * 8]
    assert by_device[0].export_limit_kw > 2 * by_request[0].export_limit_kw


def test_home_that_may_not_generate_exports_minus_its_load(tmp_path, capsys):
    network, loads = write_network(tmp_path, "a,cell,5,\nb,cell,5,", source_pu=1.08)
    output = tmp_path / "limits.csv"

    assert run_cli("envelopes", network, "--loads", loads, "--output", output) == 0

    assert pl.read_csv(output)["export_limit_kw", "warning"].rows() == [(-1, "no generation")] * 2
    assert "Export limits: -2.0 to -2.0 kW in total" in capsys.readouterr().out
