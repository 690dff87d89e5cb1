import re

import pytest
from msgspec.structs import replace

from cellvpp.envelopes.study import study_network
from tests.grid.support import LIGHT_LOAD
from tests.model.networks import write_tables

NOTE = re.compile(
    r"limiting: the (\w+) .* is (\S+) pu at (.+?), .*: (\S+) at no load .* and (\S+) from"
)


def list_limiting_buses(path, **settings):
    notes = study_network(path, planning=replace(LIGHT_LOAD, **settings)).notes
    return [match.groups() for match in map(NOTE.match, notes) if match]


def test_network_with_slack_has_no_limiting_bus(tmp_path):
    assert list_limiting_buses(write_tables(tmp_path)) == []


def test_high_source_is_named_as_the_no_load_voltage(tmp_path):
    [(side, voltage_pu, _, no_load_pu, change_pu)] = list_limiting_buses(
        write_tables(tmp_path), source_voltage_pu=(1.0, 1.09)
    )

    assert side == "highest"
    assert float(no_load_pu) == float(voltage_pu) == pytest.approx(1.09 * 230.94 / 230, abs=1e-3)
    assert float(change_pu) == 0


def test_load_is_named_at_the_bus_that_it_lowers_most(tmp_path):
    feeders = {"north": {"mill": ["ash"], "school": ["birch", "cedar", "elm"]}}

    [(side, voltage_pu, bus, no_load_pu, change_pu)] = list_limiting_buses(
        write_tables(tmp_path, feeders), load_kw=20, source_voltage_pu=(0.96, 1.0)
    )

    drop_pu = 60e3 * (0.01 + 0.03 * LIGHT_LOAD.reactive_ratio) / 400**2
    assert (side, bus, no_load_pu) == ("lowest", "school bus", "0.964")
    assert float(change_pu) == pytest.approx(-drop_pu, abs=2e-3)
    assert float(voltage_pu) == pytest.approx(0.964 - drop_pu, abs=2e-3)
