"""A simulated trace, and altered copies of it, replayed in OpenDSS."""

import csv

import pytest

from checks.harness.processes import run_cli
from checks.replay.__main__ import main
from checks.replay.replay import Conditions, replay_trace
from tests.live_cluster import write_scenario

NETWORK = """
new circuit.street basekv=11 pu=1 mvasc3=200 mvasc1=200
new transformer.pole buses=[sourcebus a] conns=[delta wye] kvs=[11 0.416] kvas=[200 200] xhl=4
new line.main bus1=a bus2=b r1=0.15 x1=0.03 r0=0.45 x0=0.09 c1=0 c0=0 normamps=120
new loadshape.day npts=2 interval=12 mult=[0.25 1] qmult=[-0.1 1]
new load.first phases=1 bus1=b.1 kv=0.23 kw=1
new load.second phases=1 bus1=b.2 kv=0.23 kw=1
new load.third phases=3 bus1=b kv=0.4 kw=18 daily=day
new pvsystem.roof phases=1 bus1=b.1 kv=0.23 kva=5 pmpp=5
"""


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replay")
    (directory / "street.dss").write_text(NETWORK)
    scenario = write_scenario(directory, duration_s=4, grid={"network": "street.dss"})
    output = directory / "output"
    assert run_cli("simulate", scenario, "--virtual-time", "--trace", "--output", output) == 0
    return directory / "street.dss", output / "trace.csv"


def test_opendss_reproduces_the_traced_voltages(paths):
    result = replay_trace(*paths, Conditions())

    assert (result.step_count, result.violations) == (8, [])
    assert result.voltage_max_pu - result.voltage_min_pu > 0.01
    assert result.voltage_error_pu < 1e-4


def test_shapes_and_reactive_power_of_inverters_are_in_the_trace(paths, tmp_path):
    network = str(paths[0])
    field = {"load_profiles": network, "volt_var": True}
    scenario = write_scenario(tmp_path, duration_s=4, grid={"network": network}, field=field)
    output = tmp_path / "output"

    assert run_cli("simulate", scenario, "--virtual-time", "--trace", "--output", output) == 0

    *_, first, _, third = csv.DictReader((output / "trace.csv").read_text().splitlines())
    assert (third["load_kw"], third["net_export_kvar"]) == ("4.5", "0.972")
    assert float(first["net_export_kvar"]) < -0.33 * float(first["load_kw"]) - 0.05
    assert replay_trace(paths[0], output / "trace.csv", Conditions()).voltage_error_pu < 1e-4


@pytest.mark.parametrize(
    ("home", "export_kw", "expected"),
    [
        ("first", 16, "node b.1 is at 1.1"),
        ("second", -22, "node b.2 is at 0.9"),
        ("third", -85, "Line.main is at 1"),
    ],
)
def test_one_unsafe_row_is_a_violation(paths, tmp_path, capsys, home, export_kw, expected):
    network, trace = paths
    rows = list(csv.DictReader(trace.read_text().splitlines()))
    (row,) = (row for row in rows if (row["time_s"], row["connection_point"]) == ("2.0", home))
    row["net_export_kw"] = export_kw
    with (tmp_path / "trace.csv").open("w", newline="") as file:
        csv.writer(file).writerows([rows[0].keys(), *(row.values() for row in rows)])

    assert main([str(network), str(tmp_path / "trace.csv")]) == 1
    assert f"at 2.0 s, {expected}" in capsys.readouterr().out
