import numpy as np
import pytest

from cellvpp.errors import InputError
from cellvpp.grid.importers.opendss.profiles import read_profiles
from cellvpp.grid.importers.opendss.script import create_engine
from cellvpp.grid.profiles import read_csv_profiles
from cellvpp.grid.series.options import TableOptions

IN_KILOWATTS = TableOptions(unit="kW")
NETWORK = """
new circuit.street basekv=0.4 pu=1
new loadshape.relative npts=4 interval=6 mult=[1 2 3 4] qmult=[4 3 2 1]
new loadshape.actual npts=3 interval=8 mult=[5 6 7] useactual=yes
new loadshape.sun npts=4 interval=6 mult=[0.3 0.9 0.4 0]
new load.first phases=1 bus1=sourcebus.1 kv=0.23 kw=2 kvar=0.5 daily=relative
new load.second phases=1 bus1=sourcebus.2 kv=0.23 kw=1 pf=0.9 daily=actual
new load.constant phases=1 bus1=sourcebus.3 kv=0.23 kw=1
new load.factory bus1=sourcebus kv=0.4 kw=500 daily=relative
new pvsystem.roof phases=1 bus1=sourcebus.2 kv=0.23 kva=5 pmpp=5 irradiance=0.8 daily=sun
"""


def write_file(directory, text, name="profiles.csv"):
    (directory / name).write_text(text, encoding="utf-8")
    return directory / name


@pytest.mark.parametrize(
    "text",
    [
        "time_s,A,2\n600,0.5,1.25\n7200,2,0\n",
        '\ufeffMetered load\r\n\r\n"A";Time (s);2;\r\n0,5;600;1,25;\r\n;;;\r\n2;7200;0;\r\n',
    ],
)
def test_csv_row_holds_until_the_next_and_repeats_daily(tmp_path, text):
    profiles = read_csv_profiles(write_file(tmp_path, text), {"a", "2"}, IN_KILOWATTS)

    rows = [profiles.find_row(time_s) for time_s in (0, 600, 7199, 7200, 87_000)]
    assert profiles.names == ["A", "2"]
    assert profiles.power_w[rows].T.tolist() == [
        [2000, 500, 500, 2000, 500],
        [0, 1250, 1250, 0, 1250],
    ]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("a\n1", "lacks a time column"),
        ("hour,a\n0,1", "--column hour=NAME"),
        ("time_s\n0", "one column of kW"),
        ("time_s,a", "at least one row"),
        ("time_s,a,A\n0,1,1", "column a appears more than once"),
        ("time_s,a\n0,1\ntotal,1\n60,1", "line 3: time_s = 'total' is not a finite number"),
        ("time_s,a\n60,1\n60,1", "line 3: time_s = 60 must be"),
        ("time_s,a\n0,-1", "line 2: a = -1 must be from 0 to 1000 kW"),
        ("time_s,a\n0,4500", "line 2: a = 4500 must be from 0 to 1000 kW"),
    ],
)
def test_invalid_csv_is_refused_with_its_cause(tmp_path, text, expected):
    with pytest.raises(InputError, match=expected):
        read_csv_profiles(write_file(tmp_path, text), {"a", "2"}, IN_KILOWATTS)


@pytest.mark.parametrize("hour", [1, 5, 10, 13, 17, 23])
def test_opendss_profiles_equal_the_powers_of_a_daily_solution(tmp_path, hour):
    path, engine = write_file(tmp_path, NETWORK, "street.dss"), create_engine()
    engine.Text.Commands(f"{NETWORK}\nset mode=daily number=1 stepsize=1s hour={hour}\nsolve")

    def measure_power_va(name):
        engine.Circuit.SetActiveElement(name)
        return pytest.approx(1000 * np.array(engine.CktElement.TotalPowers()), abs=2)

    loads, (solar,) = read_profiles(path, is_solar=False), read_profiles(path, is_solar=True)
    assert [table.names for table in (*loads, solar)] == [["first"], ["second"], ["second"]]
    for table in loads:
        row, expected_va = table.find_row(3600 * hour), measure_power_va(f"load.{table.names[0]}")
        assert [table.power_w[row, 0], table.reactive_var[row, 0]] == expected_va
    assert [-solar.power_w[solar.find_row(3600 * hour), 0], 0] == measure_power_va("pvsystem.roof")


def test_opendss_file_without_shapes_is_refused(tmp_path):
    path = write_file(tmp_path, NETWORK.replace("daily=sun", ""), "street.dss")

    with pytest.raises(InputError, match="has no solar shape for any home"):
        read_profiles(path, is_solar=True)


def test_opendss_standby_power_is_zero_and_an_omitted_shape_is_named(tmp_path):
    path = write_file(tmp_path, NETWORK.replace("0.4 0]", "0.4 -0.001]"), "street.dss")

    (solar,), loads = read_profiles(path, is_solar=True), read_profiles(path, is_solar=False)

    assert solar.power_w[:, 0] == pytest.approx([1200, 3600, 1600, 0])
    assert loads[0].notes == ("warning: a shape outside 0 to 1000 kW is not played: Load.factory",)


@pytest.mark.parametrize(
    ("load", "expected_w"),
    [("", [5600]), ("new load.third phases=1 bus1=sourcebus.2 kv=0.23", [3600, 2000])],
)
def test_each_solar_system_on_a_node_is_played(tmp_path, load, expected_w):
    system = "new generator.shed phases=1 bus1=sourcebus.2 kv=0.23 kw=1 pf=1 daily=relative\n"

    (solar,) = read_profiles(write_file(tmp_path, NETWORK + system + load, "a.dss"), is_solar=True)

    assert solar.power_w[1] == pytest.approx(expected_w)
