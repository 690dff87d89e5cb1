"""A setting that an import converts into the grid changes only with a new import."""

from contextlib import suppress

import msgspec
import pytest

from cellvpp.deployment.cluster_file import encode_toml
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.model import proposal
from cellvpp.model.build.network_import import import_cluster_grid
from cellvpp.model.compiler import compile_in_memory, load_whole_grid
from cellvpp.model.tables.files import write_tables
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.protocol.timing import Timing
from tests.known_issues import mark_known_issue

CABLE = "r1=0.12 x1=0.07 r0=0.5 x0=0.3 c1=0 c0=0 length=0.03 units=km normamps=900"
TRANSFORMER = "conns=[delta wye] kvs=[11 0.4] kvas=[500 500] xhl=4 %loadloss=1"
STREET = [
    "new circuit.street basekv=11 pu=1.02 bus1=source",
    f"new transformer.pole buses=[source street] {TRANSFORMER}",
    "new load.home bus1=street kv=0.4 kw=8 pf=0.9",
]
ELEMENTS = {
    "street": [],
    "skipped cell": [
        f"new transformer.estate buses=[source ring0] {TRANSFORMER}",
        *(f"new line.ring{i} bus1=ring{i} bus2=ring{(i + 1) % 3} {CABLE}" for i in range(3)),
        *(f"new load.flat{i} bus1=ring1 kv=0.4 kw=0.3" for i in range(20)),
    ],
    "group of customers": ["new load.flats bus1=street kv=0.4 kw=1 numcust=12"],
    "area without homes": [
        f"new transformer.plant buses=[source plant] {TRANSFORMER}",
        "new storage.battery bus1=plant kv=0.4 kwrated=200 kva=200 kwhrated=400",
    ],
}
SPEC = GridSpec(skip_invalid_cells=True)
OTHER_VALUES = {
    "nominal_voltage_v": 240,
    "voltage_min_pu": 0.91,
    "voltage_max_pu": 1.08,
    "emergency_voltage_min_pu": 0.88,
    "emergency_voltage_max_pu": 1.15,
    "minimum_headroom_fraction": 0.5,
    "source_voltage_pu": [1.0, 1.03],
    "source_tolerance_pu": 0.01,
    "load_kw": 2.5,
    "load_diversity_kw": 9,
    "load_appliance_kw": 3,
    "power_factor": 0.99,
    "default_export_kw": 1,
    "default_import_kw": 1,
    "policy": "equal",
    "thermal_limits": False,
    "measured_state": False,
    "reactive_power": False,
    "direct_change": {"load_step_kw": 12},
    "volt_var": {"var_fractions": [0.3, 0, 0, -0.4]},
}


def compile_network(directory, kind, planning, is_recorded=True):
    path = directory / "network.dss"
    lines = *STREET, *ELEMENTS[kind], "set voltagebases=[11 0.4]", "calcvoltagebases"
    path.write_text("\n".join(lines))
    imported = import_cluster_grid(path, SPEC, planning)
    return path, *compile_in_memory(
        imported.source, imported.planning if is_recorded else planning, Timing()
    )


def apply_settings(network, active, store, **planning):
    values = {"planning": planning}
    changes = proposal.read_proposal(network, proposal.update_settings(active, values))
    return proposal.compile_proposal(active, changes, active.gateways, store)


def test_every_planning_key_has_another_value():
    set_by_import = {"ambiguous_tap_factor", "imported_keys"}
    assert OTHER_VALUES.keys() | set_by_import == set(Planning.__struct_fields__)


# Release 0.6.0 recorded no keys, and reserved no bound for a group of customers.
@pytest.mark.parametrize(
    ("kind", "is_recorded"),
    [(kind, True) for kind in ELEMENTS]
    + [(kind, False) for kind in ELEMENTS if kind != "group of customers"],
)
def test_stored_grid_accepts_only_values_that_an_import_would_not_use(tmp_path, kind, is_recorded):
    path, active, store = compile_network(tmp_path, kind, Planning(load_kw=1), is_recorded)
    accepted_keys = []
    for key, value in OTHER_VALUES.items():
        try:
            index = apply_settings(None, active, store, **{key: value})
        except InputError as error:
            assert f"converted with planning.{key}," in str(error)
        else:
            accepted_keys.append(key)
            fingerprint = import_cluster_grid(path, SPEC, index.planning).source.fingerprint
            assert fingerprint == active.source_fingerprint, key
    assert len(accepted_keys) >= 13
    assert kind != "street" or {"load_kw", "voltage_max_pu"} <= set(accepted_keys)


def test_power_factor_is_fixed_if_the_loads_of_the_file_are_reserved(tmp_path):
    _, active, store = compile_network(tmp_path, "street", Planning())
    with pytest.raises(InputError, match=r"converted with planning\.power_factor"):
        apply_settings(None, active, store, power_factor=1)


def test_nominal_voltage_changes_with_the_network_file_but_not_with_exported_tables(tmp_path):
    path, active, store = compile_network(tmp_path, "street", Planning(load_kw=1))
    grid = load_whole_grid(active, store)
    (tables := tmp_path / "tables").mkdir()
    write_tables(tabulate_grid(grid), tables)

    with pytest.raises(InputError, match=r"pass the network file.*imported_keys = \[\]"):
        apply_settings(tables, active, store, nominal_voltage_v=240)
    assert apply_settings(tables, active, store, nominal_voltage_v=240, imported_keys=[])
    index = apply_settings(path, active, store, nominal_voltage_v=240)

    expected_ratio = grid.lv.voltage_ratio * 230 / 240
    assert load_whole_grid(index, store).lv.voltage_ratio == pytest.approx(expected_ratio)


def test_tables_that_were_exported_with_another_nominal_voltage_are_refused(tmp_path):
    path, old, store = compile_network(tmp_path, "street", Planning(nominal_voltage_v=240))
    (tables := tmp_path / "tables").mkdir()
    write_tables(tabulate_grid(load_whole_grid(old, store)), tables)
    (tables / "model.toml").write_text("[planning]\nnominal_voltage_v = 240\n")
    assert apply_settings(tables, old, store, policy="equal")
    active = apply_settings(path, old, store, nominal_voltage_v=230)

    with pytest.raises(InputError, match=r"converted with planning\.nominal_voltage_v"):
        apply_settings(tables, active, store, policy="equal")


@mark_known_issue("an unedited export cannot be told from one with an edited model.toml")
def test_unedited_export_restores_its_own_nominal_voltage(tmp_path):
    path, old, store = compile_network(tmp_path, "street", Planning(nominal_voltage_v=240))
    (tables := tmp_path / "tables").mkdir()
    write_tables(tabulate_grid(load_whole_grid(old, store)), tables)
    (tables / "model.toml").write_bytes(encode_toml(proposal.ModelSettings(old.planning, Timing())))
    index = apply_settings(path, old, store, nominal_voltage_v=230)

    with suppress(InputError):
        index = apply_settings(tables, index, store, nominal_voltage_v=240)

    assert index.planning.nominal_voltage_v == 240


def test_unknown_imported_key_is_refused():
    with pytest.raises((InputError, msgspec.ValidationError), match="not planning keys"):
        msgspec.convert({"imported_keys": ["load_w"]}, Planning)
