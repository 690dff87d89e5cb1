"""Customers as American files write them."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import ImportOptions
from cellvpp.grid.importers.opendss.profiles import read_profiles
from cellvpp.grid.profile_matching import HomeKeys, join_split_profiles
from cellvpp.model.build.network_import import import_network

FEEDER = """new circuit.town basekv=12.47 bus1=source
new line.feeder bus1=source bus2=tee r1=0.3 x1=0.3 r0=0.6 x0=1.0 length=1 units=km
"""
SPLIT_PHASE = """new transformer.pole phases=1 windings=3 kvas=[75 75 75] xhl=2 xht=2 xlt=1.4
~ kvs=[7.2 0.12 0.12] buses=[tee.1 pole.1.0 pole.0.2] %rs=[0.5 1 1]
"""
THREE_PHASE = "new transformer.pole buses=[tee pole] kvs=[12.47 0.208] kvas=[150 150] xhl=2\n"


def import_script(directory, script, **planning):
    (path := directory / "feeder.dss").write_text(script)
    return import_network(read_network(path), Planning(**planning), ImportOptions()).source.grid


def format_load(name, node, load_kw=2):
    return f"new load.{name} phases=1 bus1=pole.{node} kv=0.12 kw={load_kw}\n"


@pytest.mark.parametrize(
    ("transformer", "loads", "expected_phases"),
    [
        (SPLIT_PHASE, [("elm_1", 1), ("elm_2", 2)], {"elm": 3}),
        (SPLIT_PHASE, [("x", 2), ("y", 1)], {"x+y": 3}),
        (SPLIT_PHASE, [("a1", 1), ("b1", 1), ("a2", 2), ("b2", 2)], {"a": 3, "b": 3}),
        (SPLIT_PHASE, [("a1", 1), ("a2", 2), ("a", 1)], {"a1+a2": 3, "a": 1}),
        (SPLIT_PHASE, [("a1", 1), ("a2", 2, 3)], {"a1": 1, "a2": 2}),
        (SPLIT_PHASE, [("a1", 1), ("a2", 1)], {"a1": 1, "a2": 1}),
        (THREE_PHASE, [("a1", 1), ("a2", 2)], {"a1": 1, "a2": 2}),
    ],
    ids=["pair", "no-prefix", "two-pairs", "name-in-use", "unequal", "one-half", "two-phases"],
)
def test_equal_loads_on_opposite_halves_are_one_home(tmp_path, transformer, loads, expected_phases):
    script = FEEDER + transformer + "".join(format_load(*load) for load in loads)
    grid = import_script(tmp_path, script)
    names = np.strings.decode(grid.names.homes).tolist()
    assert dict(zip(names, grid.lv.connection_phases.tolist(), strict=True)) == expected_phases


def test_joined_home_plays_the_shapes_of_both_halves(tmp_path):
    loads = ("elm_1", 1), ("elm_2", 2), ("x", 2, 3), ("y", 1, 3), ("lone", 1, 5)
    script = FEEDER + SPLIT_PHASE + "new loadshape.day npts=2 interval=12 mult=[1 0.5]\n"
    script += "".join(format_load(*load).replace("\n", " daily=day\n") for load in loads)
    homes = HomeKeys(import_script(tmp_path, script).names.homes)

    (profiles,) = read_profiles(tmp_path / "feeder.dss", is_solar=False)
    joined = join_split_profiles(profiles, homes)

    power_w = dict(zip(joined.names, joined.power_w[0].tolist(), strict=True))
    assert power_w == {"elm": 4000, "x+y": 6000, "lone": 5000}


def test_joined_home_equals_one_240_v_load_with_its_devices(tmp_path):
    halves = "".join(
        format_load(f"elm_{node}", node, 8)
        + f"new pvsystem.roof_{node} phases=1 bus1=pole.{node} kv=0.12 kva=3 pmpp=3\n"
        for node in (1, 2)
    )
    whole = """new load.elm phases=2 bus1=pole.1.2 kv=0.208 kw=16
new pvsystem.roof phases=2 bus1=pole.1.2 kv=0.208 kva=6 pmpp=6"""
    grid, expected = (import_script(tmp_path, FEEDER + SPLIT_PHASE + s) for s in (halves, whole))
    assert grid.homes.solar_w.tolist() == expected.homes.solar_w.tolist() == [6000]
    assert expected.lv.metered_power.any()
    np.testing.assert_allclose(grid.lv.fixed_power, expected.lv.fixed_power, rtol=1e-5)


def format_two_supplies(shop_winding):
    return f"""{FEEDER}new transformer.pole phases=1 buses=[tee.1 pole.1] kvs=[7.2 0.24]
new load.home bus1=pole.1 phases=1 kv=0.24 kw=3
new transformer.pad buses=[tee pad] kvas=[150 150] xhl=4 {shop_winding}
new load.shop bus1=pad kv=0.48 kw=15"""


def test_480_v_customer_beside_240_v_homes_keeps_its_base(tmp_path):
    grid = import_script(tmp_path, format_two_supplies("kvs=[12.47 0.48]"), nominal_voltage_v=240)
    assert grid.supplies.nominal_voltage_v.tolist() == [240, 277]


def test_tap_that_raises_a_supply_to_277_v_is_refused(tmp_path):
    script = format_two_supplies("kvs=[12.47 0.416] taps=[1 1.16]")
    with pytest.raises(InputError, match="279 V line to neutral, far from the nominal 240 V"):
        import_script(tmp_path, script, nominal_voltage_v=240)


def format_early_shape(edit=""):
    shape = f"new loadshape.evening npts=4 interval=6 mult=[0.3 0.5 0.6 1]\n{edit}\n"
    load = "new load.elm phases=2 bus1=pole.1.2 kv=0.208 kw=2 daily=evening"
    return shape + FEEDER + SPLIT_PHASE + load


def test_load_shape_may_precede_the_circuit(tmp_path):
    assert import_script(tmp_path, format_early_shape()).home_count == 1


def test_error_in_a_shape_before_the_circuit_names_its_own_line(tmp_path):
    with pytest.raises(InputError, match=r"feeder\.dss, line 2: "):
        import_script(tmp_path, format_early_shape("edit loadshape.evening npts=many"))


def test_short_load_shape_before_the_circuit_is_refused(tmp_path):
    with pytest.raises(InputError, match="has npts=8, but 4 values of mult"):
        import_script(tmp_path, format_early_shape("edit loadshape.evening npts=8"))
