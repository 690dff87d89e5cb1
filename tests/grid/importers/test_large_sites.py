"""A plant or a group of customers is reserved, even if its load is as small as a home's."""

import pytest

from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_LOAD_W
from tests.grid.support import import_file

CIRCUIT = """new circuit.test bus1=source basekv=0.4 mvasc3=200 mvasc1=200
new line.main bus1=source bus2=site r1=0.002 x1=0.002 r0=0.004 x0=0.004 c1=0 c0=0 normamps=2000
"""


def import_site(directory, commands):
    (path := directory / "site.dss").write_text(CIRCUIT + commands)
    return import_file(path).source.grid


@pytest.mark.parametrize(
    ("load_kw", "solar_kw", "is_controlled"), [(2, 750, False), (2, 30, True), (60, 750, True)]
)
def test_plant_with_an_auxiliary_load_is_uncontrolled(tmp_path, load_kw, solar_kw, is_controlled):
    grid = import_site(
        tmp_path,
        f"new load.site bus1=site kv=0.4 kw={load_kw}\n"
        f"new generator.solar bus1=site kv=0.4 kw={solar_kw} pf=1 vmaxpu=1.3",
    )

    assert grid.homes.solar_w.tolist() == [1000 * solar_kw * is_controlled]
    expected_w = 1000 * solar_kw * (not is_controlled)
    assert grid.lv.fixed_power[FIXED_GENERATION_W].sum() == pytest.approx(expected_w)


@pytest.mark.parametrize(
    ("load_kw", "customer_count", "expected_w"), [(18, 12, 18_000), (2, 12, 11_000), (18, 1, 0)]
)
def test_load_of_several_customers_is_reserved(tmp_path, load_kw, customer_count, expected_w):
    """The stated bound is 1 kW a home."""
    command = f"new load.flats bus1=site kv=0.4 kw={load_kw} vmaxpu=1.3 numcust={customer_count}"

    grid = import_site(tmp_path, command)

    assert grid.lv.fixed_power[FIXED_LOAD_W].sum() == pytest.approx(expected_w)


@pytest.mark.parametrize(
    ("home_count", "customer_count", "inverter_count", "is_controlled"),
    [(1, 1, 15, False), (1, 2, 1, False), (15, 1, 15, True)],
)
def test_plant_is_judged_by_its_power_for_each_load_on_its_bus(
    tmp_path, home_count, customer_count, inverter_count, is_controlled
):
    load = f"bus1=site kv=0.4 kw=2 numcust={customer_count}"
    inverter = f"bus1=site kv=0.4 kw={750 / inverter_count} pf=1 vmaxpu=1.3"
    commands = [f"new load.site{index} {load}" for index in range(home_count)]
    commands += [f"new generator.solar{index} {inverter}" for index in range(inverter_count)]

    grid = import_site(tmp_path, "\n".join(commands))

    assert grid.homes.solar_w.sum() == 750_000 * is_controlled
    expected_w = 750_000 * (not is_controlled)
    assert grid.lv.fixed_power[FIXED_GENERATION_W].sum() == pytest.approx(expected_w)
