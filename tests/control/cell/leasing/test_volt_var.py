"""Inverters with volt-var response, which their gateway disables unless it is fixed."""

import pytest

from cellvpp.audit.records import Violation
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.protocol.requests import GetHome
from cellvpp.protocol.views import HomeView
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.load import Loads
from tests.control.cell.leasing.plant import Plant

FIXED_RESPONSE = FieldSettings(volt_var=True)
UNBOUNDED_RESPONSE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a fixed volt-var response needs no active power"
)
FIELDS = [
    pytest.param(FieldSettings(), id="absent"),
    pytest.param(FieldSettings(volt_var=True, fixed_volt_var_fraction=0), id="disabled"),
    pytest.param(FIXED_RESPONSE, id="fixed", marks=UNBOUNDED_RESPONSE),
]
ONE_PHASE_STREET = [1] * 6, 600, 200, 50
FULL_TRANSFORMER = [1, 2, 3] * 2, 10, 15, 2200


def start_plant(directory, monkeypatch, field, phases, length_m, rating_kva, load_w, **planning):
    """Return a home with solar and a battery on each of `phases`, at the end of one line."""
    script = f"""
new circuit.street basekv=11 isc3=3000 isc1=2500
new transformer.t buses=[sourcebus b0] conns=[delta wye] kvs=[11 0.43]
~ kvas=[{rating_kva} {rating_kva}] xhl=1
new line.l bus1=b0 bus2=b1 r1=0.5 x1=0.3 r0=2.5 x0=1.2 c1=0 c0=0 length={length_m / 1000} units=km
""" + "".join(
        f"new load.h{index} phases=1 bus1=b1.{phase} kv=0.23 kw=1 pf=0.95\n"
        for index, phase in enumerate(phases)
    )
    (path := directory / "street.dss").write_text(script)
    spec = GridSpec(network=str(path), solar_penetration=1.0, battery_penetration=1.0)
    spec, planning = prepare_grid(spec, Planning(**planning), directory)

    def set_constant_load(_loads, _time_s, output_w):
        output_w[:] = load_w

    monkeypatch.setattr(Loads, "compute_power", set_constant_load)
    plant = Plant(3, spec, start_time="12:00", planning=planning, field=field)
    plant.run_for(40)
    return plant


def list_violations(plant):
    records = plant.cluster.environment.field_records
    return [record for _, record in records if isinstance(record, Violation)]


@pytest.mark.parametrize("field", FIELDS)
def test_response_on_one_phase_keeps_the_others_in_the_band(tmp_path, monkeypatch, field):
    plant = start_plant(tmp_path, monkeypatch, field, *ONE_PHASE_STREET)

    assert plant.run_for(8) == 0


@pytest.mark.parametrize("field", FIELDS)
def test_response_does_not_overload_a_transformer(tmp_path, monkeypatch, field):
    plant = start_plant(tmp_path, monkeypatch, field, *FULL_TRANSFORMER)

    assert list_violations(plant) == []


def test_audit_reports_a_fixed_response_that_breaks_another_phase(tmp_path, monkeypatch):
    plant = start_plant(tmp_path, monkeypatch, FIXED_RESPONSE, *ONE_PHASE_STREET)

    assert "voltage" in {violation.kind for violation in list_violations(plant)}


def test_only_import_is_reserved_until_a_gateway_reports_the_response_as_disabled(
    tmp_path, monkeypatch
):
    street = [1, 2, 3] * 8, 1, 15, 300  # the transformer's reactance dominates
    planning = {"minimum_headroom_fraction": 1, "thermal_limits": False, "reactive_power": False}
    plant = start_plant(tmp_path, monkeypatch, FieldSettings(), *street, **planning)
    initial_w = plant.get_limits_w().sum(axis=1)
    has_volt_var = plant.shard.homes.inverters.has_volt_var

    has_volt_var[:] = True
    plant.run_for(20)
    reserved_w = plant.get_limits_w().sum(axis=1)
    home = plant.cluster.send_request(GetHome(0), HomeView)
    has_volt_var[:] = False
    plant.run_for(20)

    assert home.binding_constraint.endswith("import: the reserve for volt-var response")
    assert 0 < reserved_w[IMPORT] < 0.9 * initial_w[IMPORT]
    assert reserved_w[EXPORT] > 0.95 * initial_w[EXPORT]
    assert plant.get_limits_w()[IMPORT].sum() > reserved_w[IMPORT] / 0.9
