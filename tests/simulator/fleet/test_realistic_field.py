import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.records import CellSummary, Lapses, Violation
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, EXPORT, SOLAR
from cellvpp.protocol.gateway_frames import (
    LEASED,
    NO_ANSWER,
    OFFLINE,
    Acknowledgement,
    ChangeNotice,
    MeterReading,
)
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import (
    CloudEdge,
    CutCells,
    EvSurge,
    FieldLink,
    MeterFault,
    RebootDevices,
    UnresponsiveDevices,
    VoltageReadingFault,
)
from cellvpp.simulator.field_settings import FIELD_MODELS, FieldSettings
from cellvpp.simulator.fleet import shard
from cellvpp.simulator.fleet.churn import OfflineChurn
from cellvpp.simulator.fleet.daily import HOUR_S
from cellvpp.simulator.fleet.response import DeviceResponse
from tests.grid.support import copy_example
from tests.simulator.fleet.scripted_head import ScriptedHead

WIDE_W = 20_000
DARKNESS = {"solar_systems": 960, "ramp_s": 0, "irradiance": 0}


def create_head(*events, start_time_s=12 * HOUR_S, **overrides):
    field = FieldSettings("realistic", **overrides)
    timing = field.extend_timing(Timing())
    return ScriptedHead(*events, field=field, timing=timing, start_time_s=start_time_s)


def grant_leases(head, extra_w=WIDE_W, import_w=WIDE_W, duration_s=1000):
    """Takes 8 s, because a slow home's answer is in the second telemetry."""
    head.poll_homes(wait_s=4)
    head.poll_homes(wait_s=1)
    frame = head.create_envelopes(extra_w, duration_s)
    frame.import_limit_w[:] = import_w
    head.send_frame(frame, wait_s=3)


def list_lease_faults(head):
    return [item.detail for item in head.list_records(Violation) if item.kind == "expired_lease"]


def get_solar_change_w(head):
    return head.powers.actual_w[SOLAR] - head.powers.maximum_w[SOLAR]


def request_meter_reading(head, change_by_kind_w):
    head.send_frame(head.create_setpoints(change_by_kind_w), wait_s=3.2)
    return head.list_frames(MeterReading)[-1]


@pytest.mark.parametrize("span_s", FIELD_MODELS["realistic"].response_s)
def test_step_response_is_half_dead_time_and_half_first_order_lag(span_s):
    response = DeviceResponse(np.ones(2000, np.int32), span_s, 0.5, np.random.default_rng(1))
    half_s = response.get_response_times_s()[response.devices.home.argsort()] / 2

    for step in range(-4, 60):
        for offset_s in (0.25, 0.6):  # a physics step, and a sample between two steps
            time_s = step / 2 + offset_s
            change_w = np.full(2000, 1000 * (time_s > 0), np.int32)
            response.follow_commands(change_w, time_s, is_step=offset_s == 0.25)

            expected_w = -1000 * np.expm1(-np.maximum(time_s - half_s, 0) / half_s)
            assert not change_w[half_s > time_s + 0.25].any()
            assert (abs(change_w - expected_w) < 1 + 100 / half_s).all()  # 0.1 s of the ramp
    assert (2 * half_s.min(), 2 * half_s.max()) == span_s


def test_large_device_reaches_its_command_within_the_resolution_of_the_ring():
    response = DeviceResponse(np.int32([500_000]), (1, 1), 0.5, np.random.default_rng(1))

    for step in range(20):
        change_w = np.int32([-1_000_000])
        response.follow_commands(change_w, step / 2, is_step=True)

    assert change_w[0] == pytest.approx(-1_000_000, abs=16)


def test_a_tenth_of_devices_acknowledge_and_do_not_move_but_obey_their_envelope():
    head = create_head(UnresponsiveDevices(at_s=60, duration_s=90, fraction=0.3))
    grant_leases(head)
    head.send_frame(head.create_setpoints((0, 0, -1000), duration_s=1000), wait_s=2)
    has_confirmed = head.list_frames(Acknowledgement)[-1].confirmed_w == -1000

    shares = []
    for duration_s in (40, 95, 40):
        head.run_for(duration_s)
        shares.append((get_solar_change_w(head)[has_confirmed] == 0).mean())
    grant_leases(head, extra_w=-head.state.default_w[EXPORT].min())
    head.run_for(15)

    assert shares == pytest.approx([0.1, 0.4, 0.1], abs=0.05)
    export_w = head.powers.actual_w.sum(axis=0) - head.powers.load_w
    assert (export_w <= head.state.held_w[EXPORT]).all()


def test_unresponsive_fraction_also_overrides_the_ideal_field():
    head = ScriptedHead(field=FieldSettings(unresponsive_fraction=1))
    head.renew_leases()

    assert not request_meter_reading(head, (-300, 0, -300)).change_w.any()
    assert head.list_frames(Acknowledgement)[-1].confirmed_w.sum() < -250_000


@pytest.mark.parametrize(("import_w", "expected_w"), [(1379, 0), (1380, 1380), (2700, 2530)])
def test_import_limit_rounds_charging_down_to_a_current_step(import_w, expected_w):
    head = create_head(EvSurge(at_s=0, ev_chargers=120), start_time_s=0)
    grant_leases(head, import_w=import_w)
    head.run_for(15)

    powers = head.powers
    has_only_ev = (powers.minimum_w[EV_CHARGER] < 0) & (powers.minimum_w[BATTERY] == 0)
    assert set(-powers.actual_w[EV_CHARGER, has_only_ev & head.state.is_leased]) == {expected_w}
    assert abs(request_meter_reading(head, (0, 0, 0)).change_w.sum()) < 1000


def test_charging_current_is_zero_or_whole_amperes_from_six_throughout_a_dispatch():
    head = create_head(EvSurge(at_s=0, ev_chargers=120), start_time_s=19 * HOUR_S)
    grant_leases(head)
    head.send_frame(head.create_setpoints((0, 3333, 0), duration_s=20))

    currents_a = set()
    for _ in range(60):
        head.run_for(0.5)
        currents_a |= set(head.powers.actual_w[EV_CHARGER] / -230)

    assert len(currents_a) > 10 and currents_a <= {0, *range(6, 100)}


@pytest.mark.parametrize(("import_w", "expected_w"), [(3000, 0), (5000, 7 * 690)])
def test_three_phase_charger_draws_whole_amperes_from_six_on_each_phase(
    tmp_path, import_w, expected_w
):
    network = copy_example(tmp_path)
    rows = "name,bus,phases,ev_charger_kw\ngarage,mill-1,ABC,11\nflat,mill-1,A,0"
    (network / "homes.csv").write_text(rows)
    grid, _ = prepare_grid(GridSpec(network=str(network)), Planning(), tmp_path)
    field = FieldSettings("realistic", unresponsive_fraction=0)
    timing, surge = field.extend_timing(Timing()), EvSurge(at_s=0, ev_chargers=1, ramp_s=1)
    head = ScriptedHead(surge, grid=grid, field=field, timing=timing)

    grant_leases(head, import_w=import_w)
    head.run_for(20)

    assert -head.powers.actual_w[EV_CHARGER].sum() == expected_w


@pytest.mark.parametrize("factor", [0.5, 1, 2])
def test_lagging_homes_keep_their_leases_through_reductions_reboots_and_lapses(factor):
    events = EvSurge(at_s=0, ev_chargers=120), RebootDevices(at_s=20, devices=100)
    head = create_head(*events, response_time_factor=factor)
    for extra_w in (5000, 3000, 4000, 500):
        grant_leases(head, extra_w, extra_w, duration_s=16)
        head.send_frame(head.create_setpoints((700, -900, -extra_w // 4)))
    head.run_for(20 + 100 * factor)

    assert not head.state.is_leased.any()
    assert list_lease_faults(head) == []


def test_audit_catches_homes_that_settle_too_slowly_while_leases_are_renewed(monkeypatch):
    monkeypatch.setattr(shard, "_SETTLE_SHARE", 1.1)
    head = create_head(response_time_factor=2)
    for extra_w in (5000, 0, 0):
        grant_leases(head, extra_w)
    assert list_lease_faults(head) == []

    grant_leases(head, 0)

    assert "exceed their envelope" in list_lease_faults(head)[0]


@pytest.mark.parametrize(
    ("create", "expected_s"),
    [(create_head, 1.05), (lambda: ScriptedHead(FieldLink(at_s=0, delay_s=2)), 1.0)],
)
def test_each_home_receives_every_frame_after_its_own_fixed_delay(create, expected_s):
    head = create()
    grant_leases(head)
    is_observed = head.state.is_leased & (head.powers.maximum_w[SOLAR] > 0)

    delays_s = np.full((2, 1200), 0.25)
    for delay_s, change_w in zip(delays_s, (-100, -200), strict=True):
        head.send_frame(head.create_setpoints((0, 0, change_w), duration_s=99), wait_s=0)
        for _ in range(6):
            head.run_for(0.5)
            delay_s += 0.5 * (head.state.setpoint_w[SOLAR] != change_w)

    assert delays_s[0, is_observed].mean() == pytest.approx(expected_s, abs=0.06)
    assert (delays_s[0] == delays_s[1]).mean() > 0.995
    has_answered = head.list_frames(Acknowledgement)[-1].confirmed_w != NO_ANSWER
    assert has_answered.mean() > 0.35 and delays_s[1, has_answered & is_observed].max() < 1


def test_meter_readings_and_change_notices_are_as_old_as_the_link_delay():
    head = ScriptedHead(FieldLink(at_s=0, delay_s=2), CloudEdge(at_s=9.9, **DARKNESS))
    grant_leases(head)
    before_w = head.powers.actual_w.sum() - head.powers.load_w.sum()

    reading = request_meter_reading(head, (0, 0, 0))  # 1 s after the cloud

    after_w = head.powers.actual_w.sum() - head.powers.load_w.sum()
    share = (reading.net_export_w.sum() - before_w) / (after_w - before_w)
    assert share == pytest.approx(0.5, abs=0.06)
    head.run_for(2)
    counts = [frame.changed_home_count.sum() for frame in head.list_frames(ChangeNotice)][-4:]
    assert sum(counts) == 960 and counts == pytest.approx([240] * 4, abs=45)


def test_late_answer_carries_the_values_of_its_own_poll_and_its_home_stays_online():
    events = FieldLink(at_s=0, delay_s=2), CloudEdge(at_s=7, **DARKNESS), CutCells(at_s=12, cells=6)
    head = ScriptedHead(*events)
    grant_leases(head)
    is_solar = head.create_setpoints((0, 0, 1)).change_w == 1

    frames = [head.poll_homes(wait_s=1) for _ in range(10)]

    dark_shares = [(frame.maximum_w[is_solar] == 0).mean() for frame in frames[:4]]
    assert dark_shares == pytest.approx([0.25, 0.5, 0.75, 1], abs=0.05)
    assert all((frame.status != OFFLINE).all() for frame in frames[:4])
    assert (frames[-1].status == OFFLINE).all()


def test_slow_home_times_its_lease_from_the_request_that_the_gateway_had_received():
    head = ScriptedHead(FieldLink(at_s=0, delay_s=2))
    grant_leases(head, duration_s=12)

    head.run_for(16 - head.time_s)  # 1 s before the gateway's token expires

    assert head.state.is_leased.mean() == pytest.approx(0.25, abs=0.04)


def test_telemetry_has_fixed_errors_and_a_curtailed_inverter_estimates_its_availability():
    head = create_head()
    errors = []
    for change_w in (0, 0, -1500):
        grant_leases(head)
        head.send_frame(head.create_setpoints((0, 0, change_w), duration_s=99), wait_s=30)
        head.poll_homes(wait_s=4)
        telemetry = head.poll_homes(wait_s=1)
        is_solar = head.create_setpoints((0, 0, 1)).change_w == 1
        homes = head.table.home[is_solar]
        error = telemetry.maximum_w[is_solar] / head.powers.maximum_w[SOLAR, homes] - 1
        errors.append(np.where(telemetry.status[homes] >= LEASED, error, np.nan))

    assert np.nanstd(errors[0]) == pytest.approx(0.02 / np.sqrt(3), rel=0.1)
    assert np.nanmax(abs(errors[1] - errors[0])) < 0.003
    assert np.nanstd(errors[2] - errors[0]) == pytest.approx(0.05 * np.sqrt(0.9 / 3), rel=0.1)
    true_mpu = head.homes.equipment.network.measure_home_voltages_mpu()
    assert set(head.homes.sensors.measure_voltages_mpu() - true_mpu) == {-2, -1, 0, 1, 2}


def test_acknowledgements_and_meters_do_not_show_the_true_change():
    head = create_head(response_time_factor=0, unresponsive_fraction=0)
    grant_leases(head)
    has_only_solar = ~head.powers.minimum_w.any(axis=0) & (head.powers.maximum_w[SOLAR] > 2000)

    head.send_frame(head.create_setpoints((0, 0, -1000), duration_s=99), wait_s=3)
    true_w = get_solar_change_w(head)[has_only_solar & head.state.is_leased]
    head.send_frame(head.create_setpoints((0, 0, -WIDE_W), duration_s=99), wait_s=3)

    assert true_w.mean() == pytest.approx(-1000, abs=20) and true_w.std() > 80
    confirmed_w = head.list_frames(Acknowledgement)[-1].confirmed_w
    homes = has_only_solar & (confirmed_w != NO_ANSWER)
    gain = confirmed_w[homes] / get_solar_change_w(head)[homes]
    assert gain.std() > 0.02 and gain.mean() == pytest.approx(1, abs=0.01)


def test_three_percent_of_homes_are_offline_for_ten_minutes_on_average():
    churn = OfflineChurn(range(100_000), FIELD_MODELS["realistic"], 12, np.random.default_rng(1))
    is_still_offline = churn.is_offline.copy()
    assert is_still_offline.sum() == 3000

    for time_s in range(1, 601):
        churn.advance_to(time_s)
        is_still_offline &= churn.is_offline

    assert churn.is_offline.sum() == pytest.approx(3000, rel=0.06)
    assert is_still_offline.sum() == pytest.approx(3000 / np.e, rel=0.08)


def test_offline_homes_start_on_their_defaults_and_their_lapses_are_forced():
    head = create_head()
    grant_leases(head, duration_s=17)
    assert np.count_nonzero(~head.state.is_leased) == 36
    assert (head.state.remembered_w == head.state.default_w)[:, ~head.state.is_leased].all()

    for _ in range(15):
        grant_leases(head, duration_s=17)

    lapses = head.list_records(Lapses)
    assert lapses and not any(record.unforced_count for record in lapses)


def get_state_of_charge(head):
    totals = head.homes.equipment.sum_devices()
    return totals.battery_energy_wh / totals.battery_capacity_wh


def test_batteries_start_as_a_morning_leaves_them_unless_the_scenario_sets_their_charge():
    morning = ScriptedHead(start_time_s=6 * HOUR_S, physics_step_s=60, interval_s=HOUR_S)
    grant_leases(morning, duration_s=7 * HOUR_S)
    morning.run_for(6 * HOUR_S)

    expected = get_state_of_charge(morning)
    assert get_state_of_charge(create_head()) == pytest.approx(expected, abs=0.02)
    assert get_state_of_charge(ScriptedHead()) != pytest.approx(expected, abs=0.05)
    assert get_state_of_charge(create_head(battery_state_of_charge=0.6)) == pytest.approx(0.6)
    assert not create_head(battery_state_of_charge=1.0).powers.minimum_w[BATTERY].any()


@pytest.mark.parametrize(("factor", "expected_ratio"), [(0.5, 0.5), (None, 0.25)])
def test_meter_fault_scales_or_freezes_the_readings_of_consecutive_cells(factor, expected_ratio):
    readings_w = []
    for events in ((), (MeterFault(at_s=3.3, duration_s=4, cells=2, factor=factor),)):
        head = ScriptedHead(*events)
        head.renew_leases()
        changes_w = ((0, 0, -100), (0, 0, -400), (0, 0, -200))
        readings_w.append([request_meter_reading(head, item).change_w for item in changes_w])

    before, during, after = np.divide(readings_w[1], readings_w[0])
    assert (before == 1).all() and (after == 1).all()
    assert np.diff(np.flatnonzero(during != 1)).tolist() == [1]
    assert during[during != 1] == pytest.approx(expected_ratio, abs=0.01)


@pytest.mark.parametrize("voltage_pu", [None, 0.95])
def test_one_homes_voltage_reading_freezes_or_is_false(voltage_pu):
    cloud = CloudEdge(at_s=2, **DARKNESS)
    fault = VoltageReadingFault(at_s=0.1, duration_s=5, home=7, voltage_pu=voltage_pu)
    true_mpu, reported_mpu = (
        np.array([head.poll_homes(wait_s=3).voltage_mpu for _ in range(3)])
        for head in (ScriptedHead(cloud), ScriptedHead(cloud, fault))
    )

    assert np.argwhere(reported_mpu != true_mpu).tolist() == [[1, 7]]
    assert reported_mpu[1, 7] == (950 if voltage_pu else true_mpu[0, 7])


def test_stalled_fleet_counts_the_physics_steps_that_it_skips():
    head = ScriptedHead(duration_s=8)
    head.run_for(1.1)

    head.now_s += 2
    head.run_for(5)

    assert [record.skipped_step_count for record in head.list_records(CellSummary)] == [3]


@pytest.mark.parametrize("ignores_expiry", [False, True])
def test_audit_finds_an_unchanged_answer_after_the_expiry(monkeypatch, ignores_expiry):
    head = create_head()
    grant_leases(head, duration_s=10)
    setpoints = head.create_setpoints((0, 0, -1000), duration_s=1000)
    head.send_frame(setpoints, wait_s=2)
    has_confirmed = head.list_frames(Acknowledgement)[-1].confirmed_w == -1000
    assert has_confirmed.sum() > 100 and not list_lease_faults(head)
    if ignores_expiry:
        monkeypatch.setattr(head.homes.leases, "expire_leases", lambda _: None)
    head.run_for(10)

    head.send_frame(replace(setpoints, revision=1), wait_s=2)

    confirmed_w = head.list_frames(Acknowledgement)[-1].confirmed_w[has_confirmed]
    assert np.median(confirmed_w) == -1000 * ignores_expiry
    faults = list_lease_faults(head)
    assert any("confirm setpoints" in each for each in faults) if ignores_expiry else not faults
