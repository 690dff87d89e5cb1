"""A home's name titles its forecast, whatever quantity the name resembles."""

import pytest

from cellvpp.envelopes.study import forecast_network
from cellvpp.grid.series.options import TableOptions


def compute_forecast(directory, name, title, unit=None):
    for table, text in {
        "buses": "name,voltage_kv,source_voltage_pu\ngrid,11,1\ncell,0.41,",
        "branches": "name,from_bus,to_bus,resistance_ohm,reactance_ohm,rating_kva\n"
        "t,grid,cell,0.01,0.01,30",
        "homes": f"name,bus,phases\n{name},cell,a\nother,cell,a",
    }.items():
        (directory / f"{table}.csv").write_text(text)
    (path := directory.parent / f"{directory.name}-loads.csv").write_text(
        f"time_s,{title},other_kw\n0,0.5,1\n"
    )
    return list(forecast_network(directory, path, table_options=TableOptions(unit=unit)).rows)


@pytest.mark.parametrize("name", ["Energy Centre", "Price", "Price Rd"])
def test_home_name_may_have_its_unit_in_an_option(tmp_path, name):
    expected = compute_forecast(tmp_path, name, f"{name} (kW)")

    assert compute_forecast(tmp_path, name, name, "kW") == expected
