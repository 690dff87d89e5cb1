"""Inverters with volt-var response, which their gateway disables unless it is fixed."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.records import Violation
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import DE_ENERGISED_W, EXPORT, NO_GENERATION_W
from cellvpp.protocol.gateway_frames import Envelopes, Telemetry
from cellvpp.protocol.requests import GetCell, GetHome
from cellvpp.protocol.views import CellView, HomeView
from cellvpp.simulator.field_events import CloudEdge
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.load import Loads
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.model_player import ModelPlayer
from tests.control.cell.leasing.plant import CELL_GROUP, Plant
from tests.control.cell.test_validation import alter_frames
from tests.envelopes.cable import CABLE_SCRIPT
from tests.envelopes.curves.opendss import solve_opendss_voltages_pu
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import record_messages, start_cluster

FIXED_RESPONSE = FieldSettings(volt_var=True)
FIELDS = [
    pytest.param(FieldSettings(), id="absent"),
    pytest.param(FieldSettings(volt_var=True, fixed_volt_var_fraction=0), id="disabled"),
    pytest.param(FIXED_RESPONSE, id="fixed"),
]
ONE_PHASE_STREET = [1] * 6, 600, 200, 50
FULL_TRANSFORMER = [1, 2, 3] * 2, 10, 15, 2200


def format_street(phases, length_m, rating_kva):
    return f"""
new circuit.street basekv=11 isc3=3000 isc1=2500
new transformer.t buses=[sourcebus b0] conns=[delta wye] kvs=[11 0.43]
~ kvas=[{rating_kva} {rating_kva}] xhl=1
new line.l bus1=b0 bus2=b1 r1=0.5 x1=0.3 r0=2.5 x0=1.2 c1=0 c0=0 length={length_m / 1000} units=km
""" + "".join(
        f"new load.h{index} phases=1 bus1=b1.{phase} kv=0.23 kw=1 pf=0.95\n"
        for index, phase in enumerate(phases)
    )


def start_plant(directory, monkeypatch, field, phases, length_m, rating_kva, load_w, **planning):
    """Return a home with solar and a battery on each of `phases`, at the end of one line."""
    (path := directory / "street.dss").write_text(format_street(phases, length_m, rating_kva))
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


def mark_de_energised(plant):
    return ~plant.shard.homes.inverters.response.state.is_energised


def list_alarms(plant):
    return plant.cluster.send_request(GetCell(0), CellView).alarms


def test_only_the_needed_inverters_are_de_energised_and_they_are_listed(tmp_path, monkeypatch):
    plant = start_plant(tmp_path, monkeypatch, FIXED_RESPONSE, [1] * 6, 200, 200, 50)
    is_off, homes = mark_de_energised(plant), plant.shard.homes

    assert 0 < is_off.sum() < len(is_off)
    assert not homes.inverters.response.state.reactive_var[is_off].any()
    assert not homes.equipment.powers.actual_w[:, is_off].any()
    assert sum("is de-energised" in alarm for alarm in list_alarms(plant)) == is_off.sum()
    home = plant.cluster.send_request(GetHome(int(is_off.argmax())), HomeView)
    assert "an unsafe volt-var curve" in home.binding_constraint


def test_inverters_stay_de_energised_through_a_failover_and_a_lapse(tmp_path, monkeypatch):
    plant = start_plant(tmp_path, monkeypatch, FIXED_RESPONSE, *ONE_PHASE_STREET)
    cluster, is_off = plant.cluster, mark_de_energised(plant)
    frames = record_messages(cluster, Envelopes)

    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    assert plant.run_for(20) == 0
    for process in cluster.list_running_processes():
        cluster.kill_node(process.machine.settings.node_id)
    cluster.run_for(cluster.scenario.timing.lease_expiry_s)

    assert is_off.any() and frames
    for frame in frames:
        assert not frame.is_energised[is_off].any()
        assert frame.export_limit_w.min() == NO_GENERATION_W
    assert not plant.shard.homes.leases.state.is_leased.any()
    assert mark_de_energised(plant)[is_off].all()
    assert list_violations(plant) == []


def test_home_that_never_had_a_lease_has_no_unsafe_curve(tmp_path, monkeypatch):
    plant = start_plant(tmp_path, monkeypatch, FIXED_RESPONSE, *ONE_PHASE_STREET)
    cluster = VirtualCluster(plant.cluster.scenario)
    for process in cluster.list_running_processes():
        cluster.kill_node(process.machine.settings.node_id)

    cluster.run_for(30)

    homes = cluster.fleet.machine.simulations[0].homes
    assert not homes.leases.state.is_leased.any()
    assert homes.inverters.has_volt_var.all()
    assert not homes.inverters.response.state.reactive_var.any()


def test_leases_are_energised_again_once_the_voltage_has_fallen(tmp_path, monkeypatch):
    plant = start_plant(tmp_path, monkeypatch, FIXED_RESPONSE, *ONE_PHASE_STREET)
    assert mark_de_energised(plant).any()

    plant.network.source_step_pu = -0.04
    assert plant.run_for(80) == 0

    assert not mark_de_energised(plant).any()
    # The planning bounds still include the old source voltage.
    assert (plant.shard.homes.leases.state.default_w[EXPORT] == DE_ENERGISED_W).any()


def test_new_head_keeps_inverters_de_energised_for_their_minimum_time(tmp_path, monkeypatch):
    plant = start_plant(tmp_path, monkeypatch, FIXED_RESPONSE, *ONE_PHASE_STREET)
    plant.network.source_step_pu = -0.04
    plant.run_for(80)
    assert not mark_de_energised(plant).any()
    plant.network.source_step_pu = 0
    plant.run_for(12)
    is_off = mark_de_energised(plant)
    assert is_off.any()

    plant.network.source_step_pu = -0.04
    plant.cluster.kill_node(plant.cluster.find_head_node(CELL_GROUP))
    plant.run_for(44)

    assert mark_de_energised(plant)[is_off].all()
    plant.run_for(40)
    assert not mark_de_energised(plant).any()


def test_model_change_waits_until_curves_that_it_makes_unsafe_are_off(tmp_path, monkeypatch):
    plant = start_plant(tmp_path, monkeypatch, FIXED_RESPONSE, [1] * 6, 100, 200, 50)
    cluster, fleet = plant.cluster, plant.cluster.fleet.machine
    assert not mark_de_energised(plant).any()

    ModelPlayer(cluster).start_event(ApplyModelEvent(at_s=0, planning={"voltage_max_pu": 1.085}))
    cluster.wait_until(lambda: fleet.index.version > 1, 60)

    assert mark_de_energised(plant).any()
    cluster.run_for(20)
    assert list_violations(plant) == []


def test_audit_reports_a_fixed_response_that_breaks_another_phase(tmp_path, monkeypatch):
    monkeypatch.setattr("cellvpp.simulator.fleet.gateway_group.ENERGISATION_CONTROL", 0)
    plant = start_plant(tmp_path, monkeypatch, FIXED_RESPONSE, *ONE_PHASE_STREET)

    assert "voltage" in {violation.kind for violation in list_violations(plant)}
    assert any("can neither disable nor de-energise" in alarm for alarm in list_alarms(plant))


@mark_known_issue("no lease acts on a curve that can be neither disabled nor de-energised")
def test_curve_that_cannot_be_switched_keeps_the_band(tmp_path, monkeypatch):
    monkeypatch.setattr("cellvpp.simulator.fleet.gateway_group.ENERGISATION_CONTROL", 0)
    plant = start_plant(tmp_path, monkeypatch, FIXED_RESPONSE, *ONE_PHASE_STREET)

    assert plant.run_for(8) == 0


@pytest.mark.parametrize(
    ("start_time", "events", "is_solar_running"),
    [
        ("01:00", [], False),
        ("12:00", [CloudEdge(at_s=0, solar_systems=24, ramp_s=0, irradiance=0.01)], True),
    ],
    ids=["night", "dark-cloud"],
)
def test_only_running_inverters_count(start_time, events, is_solar_running):
    cluster = start_cluster(*events, start_time=start_time, field=FIXED_RESPONSE)
    cluster.run_for(8)

    head = cluster.list_heads(CELL_GROUP)[-1]
    register = head.model.register
    expected_va = register.battery_w + register.solar_w * is_solar_running
    np.testing.assert_array_equal(head.envelopes.sample.responses.rating_va, expected_va)


def test_shown_curves_add_export_and_absent_ones_do_not(tmp_path, monkeypatch):
    street = [1, 2, 3] * 8, 1, 15, 300  # the transformer's reactance dominates
    planning = {"thermal_limits": False, "reactive_power": False}
    disabled, fixed = (
        start_plant(tmp_path, monkeypatch, field, *street, **planning)
        for field in (FieldSettings(), FIXED_RESPONSE)
    )
    # A gateway that reports no capabilities, for inverters with no curve.
    alter_frames(disabled.cluster, Telemetry, lambda frame: replace(frame, capabilities=None))
    disabled_w = disabled.get_limits_w()[EXPORT].sum()

    assert disabled.run_for(40) == fixed.run_for(40) == 0

    assert disabled.get_limits_w()[EXPORT].sum() < 1.02 * disabled_w
    assert fixed.get_limits_w()[EXPORT].sum() > 1.2 * disabled_w


@pytest.mark.parametrize(
    "load_bound",
    [{"load_kw": 0.1, "load_diversity_kw": 0.2}, {}],
    ids=["energised-defaults", "de-energised-defaults"],
)
def test_limits_with_curves_hold_in_every_corner_of_opendss(tmp_path, load_bound):
    script = CABLE_SCRIPT.replace("x1=0.07", "x1=0.25").replace("x0=0.09", "x0=0.8")
    (path := tmp_path / "cable.dss").write_text(script)
    spec = GridSpec(network=str(path), solar_penetration=1.0)
    # Only the box row binds.
    planning = Planning(thermal_limits=False, minimum_headroom_fraction=1, **load_bound)
    spec, planning = prepare_grid(spec, planning, tmp_path)
    plant = Plant(3, spec, start_time="12:00", planning=planning, field=FIXED_RESPONSE)
    plant.run_for(60)
    load_w = plant.shard.homes.equipment.powers.load_w
    export_w = (plant.get_limits_w()[EXPORT] + load_w).clip(0, plant.grid.homes.solar_w)
    corners_w = [export_w * (plant.grid.lv.connection_phases & corner > 0) for corner in range(8)]

    # The homes nearest to the transformer lapse, or those of one phase. Each follows its default.
    leased_masks = [np.arange(plant.grid.home_count) >= count for count in (0, 25, 50)]
    leased_masks += [plant.grid.lv.connection_phases != phase for phase in (1, 2, 4)]
    is_default_on = plant.shard.homes.leases.state.default_w[EXPORT] > DE_ENERGISED_W

    voltages_pu = np.array(
        [
            solve_opendss_voltages_pu(
                script, plant.grid, load_w, corner_w * is_leased, is_leased | is_default_on
            )
            for corner_w, is_leased in product(corners_w, leased_masks)
        ]
    )

    assert 0 <= min(voltages_pu.min() - 0.94, 1.10 - voltages_pu.max()) < 0.02
    assert plant.cluster.list_heads(CELL_GROUP)[-1].envelopes.sample.responses.credited_va.any()
