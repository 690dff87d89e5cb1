"""A world that differs from the records: profiles, heat waves, the network and the inverters."""

import numpy as np
import pytest

from cellvpp.audit.records import CellSummary, TraceStep, Violation
from cellvpp.errors import InputError
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import BATTERY, EXPORT, IMPORT, SOLAR
from cellvpp.simulator.field_events import CloudEdge, HeatWave, SourceVoltage
from cellvpp.simulator.field_settings import FieldSettings, ProfileFile
from cellvpp.simulator.fleet.true_network import build_true_grid
from cellvpp.simulator.fleet.voltage_response import REDUCE_CHARGING, REDUCE_OUTPUT, VoltageResponse
from tests.envelopes.model_support import build_single_cell
from tests.simulator.fleet.scripted_head import ScriptedHead


def run_world(duration_s, *events, start_time_s=12 * 3600, **field):
    settings = {"duration_s": duration_s, "start_time_s": start_time_s, "trace": True}
    head = ScriptedHead(*events, field=FieldSettings(**field), **settings)
    head.run_for(duration_s)
    return head


def test_homes_take_columns_in_turn_on_request(tmp_path):
    path = tmp_path / "profiles.csv"
    path.write_text("time_s,a,b\n0,1,4\n43202,2,0.5\n")
    cloud = CloudEdge(at_s=3, solar_systems=960, ramp_s=0, irradiance=0.5)

    file = ProfileFile(path=str(path), unit="kW", assign_in_turn=True)

    head = run_world(4, cloud, load_profiles=file, solar_profiles=file)

    first, *_, last = head.list_records(TraceStep)
    rating_w = head.homes.equipment.grid.homes.solar_w
    assert first.load_w[:5].tolist() == [1000, 4000, 1000, 4000, 1000]
    assert last.load_w[:5].tolist() == [2000, 500, 2000, 500, 2000]
    assert (first.solar_available_w == np.minimum(first.load_w, rating_w)).all()
    assert (last.solar_available_w == np.minimum(last.load_w / 2, rating_w)).all()


def test_only_the_named_home_plays_its_meter(tmp_path):
    path = tmp_path / "profiles.csv"
    path.write_text("time,period,spare (kWh),HOME-2 (kWh)\n12:00,25,9,1.5\n12:30,26,9,0\n")
    with pytest.raises(InputError, match='"period" = "NAME", "spare'):
        run_world(1, load_profiles=str(path))
    file = ProfileFile(path=str(path), ignore_columns=("*",))

    load_w, expected_w = (
        run_world(1, **field).list_records(TraceStep)[0].load_w.tolist()
        for field in ({"load_profiles": file}, {})
    )

    expected_w[2] = 3000
    assert load_w == expected_w


def test_heat_wave_ramps_load_up_and_down():
    heat_wave = HeatWave(at_s=1, duration_s=3, factor=2, ramp_s=2)

    hot_w, normal_w = (
        np.array([step.load_w.sum() for step in head.list_records(TraceStep)[1::2]])
        for head in (run_world(7, heat_wave), run_world(7))
    )

    assert hot_w / normal_w == pytest.approx([1, 1.5, 2, 2, 1.5, 1, 1], abs=1e-3)


@pytest.mark.parametrize(
    ("events", "settings", "expected_kinds"),
    [
        ([], {"impedance_error": 3}, {"voltage"}),
        ([HeatWave(at_s=0, factor=7)], {"start_time_s": 19 * 3600}, {"overload"}),
    ],
)
def test_world_outside_the_assumptions_is_a_violation_after_30_s(events, settings, expected_kinds):
    head = run_world(36, *events, **settings)

    violations, (summary,) = head.list_records(Violation), head.list_records(CellSummary)
    assert {violation.kind for violation in violations} == expected_kinds
    assert 30 < min(violation.time_s for violation in violations) <= 31.5
    assert summary.longest_voltage_excursion_s >= 35


def test_wrong_record_does_not_delay_the_violation_of_an_unsafe_envelope():
    head = ScriptedHead(field=FieldSettings(impedance_error=0.01, battery_state_of_charge=1))
    head.renew_leases(extra_w=20_000)
    head.run_for(1)

    assert any(violation.detail.startswith("cell") for violation in head.list_records(Violation))


def test_noncompliant_solar_exceeds_its_limit_without_a_lease_violation():
    head = run_world(4, noncompliant_fraction=0.05)

    homes, step = head.homes.inverters.noncompliant_homes, head.list_records(TraceStep)[-1]
    exceeding_homes = np.flatnonzero(step.net_export_w > step.export_limit_w)
    assert (len(homes), head.list_records(Violation)) == (48, [])
    assert (head.powers.actual_w[SOLAR, homes] == step.solar_available_w[homes]).all()
    assert len(exceeding_homes) > 24
    assert set(exceeding_homes) <= set(homes)


def test_excursion_that_only_noncompliant_solar_causes_is_timed_and_allowed():
    head = run_world(36, noncompliant_fraction=1, battery_state_of_charge=1, impedance_error=0.2)

    (summary,) = head.list_records(CellSummary)
    assert summary.longest_voltage_excursion_s > 35
    assert head.list_records(Violation) == []


def test_wrong_phase_moves_a_single_phase_lateral_as_a_whole():
    main_pu, lateral_pu, two_phase_pu = 1e-6 * np.array(
        [np.eye(3) + 1, np.diag([1, 0, 0]), np.diag([0, 1, 1])]
    )
    impedances_pu = [main_pu, lateral_pu, lateral_pu, two_phase_pu]
    records = build_single_cell([-1, 0, 1, 0], impedances_pu, [0, 0, 1, 2, 3], 1e4, [7, 2, 1, 1, 2])
    field = FieldSettings(phase_error_fraction=1, impedance_error=0.5)

    lv = build_true_grid(records, field, np.random.default_rng(0)).lv

    three_phase, direct, near, far, on_two_phases = lv.connection_phases
    assert (three_phase, on_two_phases) == (7, 4)
    assert direct in (1, 4)
    assert near == far != 1
    moved_pu = 1e-6 * np.diag(near == np.array([1, 2, 4]))
    assert lv.resistance_pu == pytest.approx(
        1.5 * np.array([main_pu, moved_pu, moved_pu, two_phase_pu])
    )


def test_response_settles_on_the_australian_curves_or_on_a_home_s_own_thresholds():
    voltage_mpu = np.rint(np.array([200, 213.5, 230, 249, 256.5, 265, 230]) / 0.23).astype(np.int32)
    response = VoltageResponse(Register(*np.full((9, 7), 5000, np.int32)), np.full(7, True), True)
    response.set_thresholds(REDUCE_OUTPUT, slice(6, 7), 0.99, 1.01)

    for step in range(80):
        response.follow_voltages(voltage_mpu, step / 2)

    expected = [
        [0.44, 0.22, 0, 0, 0, 0, 0],
        [0, 0, 0, 0.3, 0.55, 0.6, 0],
        [0, 0, 0, 0, 0.4, 0.8, 0.4],
        [0.8, 0.15, 0, 0, 0, 0, 0],
    ]
    assert response.state.effects == pytest.approx(np.array(expected), abs=0.01)


@pytest.mark.parametrize(("step_pu", "sign"), [(0.11, -1), (-0.17, 1)])
def test_response_relieves_voltage_inside_the_ratings_and_the_envelopes(step_pu, sign):
    event = SourceVoltage(at_s=0, feeders=2, step_pu=step_pu)

    head = run_world(24, event, volt_var=True, volt_watt=True)

    *_, previous, step = head.list_records(TraceStep)
    passive = run_world(24, event).list_records(TraceStep)[-1]
    assert (sign * (step.voltage_pu - passive.voltage_pu)).min() > 0.005
    assert np.median(abs(step.voltage_pu - previous.voltage_pu)) < 2e-4
    homes, actual_w = head.homes.equipment.grid.homes, head.powers.actual_w
    _, measured_var = head.homes.sensors.measure_net_export(np.arange(len(step.load_w)))
    assert measured_var == pytest.approx(step.net_export_var, abs=1)
    inverter_var = step.net_export_var - passive.net_export_var
    share = inverter_var / (homes.solar_w + homes.battery_w).clip(min=1)
    assert (sign * share[homes.solar_w > 0]).min() > 0.1
    for kind, rating_va in ((SOLAR, homes.solar_w), (BATTERY, homes.battery_w)):
        assert (np.hypot(actual_w[kind], share * rating_va) <= rating_va + 1).all()
    assert (step.net_export_w <= head.state.held_w[EXPORT]).all()
    assert (-actual_w.sum(axis=0) <= head.state.held_w[IMPORT]).all()
    assert "expired_lease" not in {violation.kind for violation in head.list_records(Violation)}


def test_home_does_not_pass_on_the_charging_that_volt_watt_blocks():
    """The gateway protocol does not require a home's controller to know its inverter's curve."""
    head = ScriptedHead(field=FieldSettings(volt_watt=True, battery_state_of_charge=0.5))
    head.homes.inverters.response.set_thresholds(REDUCE_CHARGING, slice(None), 1.6, 1.5)
    head.renew_leases(duration_s=60)
    head.run_for(20)
    powers, rating_w = head.powers, head.homes.inverters.response.state.battery_va
    previous_w = powers.actual_w.sum(axis=0)
    is_limited = (rating_w > 0) & (powers.actual_w[BATTERY] < -0.19 * rating_w)
    is_limited &= powers.actual_w[SOLAR] > 2000
    head.poll_homes()

    head.send_frame(head.create_setpoints([-500, 0, 0]), wait_s=1)

    assert np.median((powers.actual_w.sum(axis=0) - previous_w)[is_limited]) > -10
