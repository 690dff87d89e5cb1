import numpy as np
import pytest

from cellvpp.audit.records import IntervalSample, Violation
from cellvpp.numerics.arrays import SOLAR
from cellvpp.simulator.field_events import CloudEdge, EvSurge
from cellvpp.simulator.fleet.batteries import EFFICIENCY
from cellvpp.simulator.fleet.daily import DAY_S, HOUR_S
from cellvpp.simulator.fleet.load import Loads
from tests.simulator.fleet.scripted_head import ScriptedHead


def list_totals(head, field):
    return np.array([getattr(item.devices, field) for item in head.list_records(IntervalSample)])


def create_unconstrained_head(start_time_s):
    head = ScriptedHead(start_time_s=start_time_s, physics_step_s=60, interval_s=60)
    head.poll_homes()
    frame = head.create_envelopes(extra_w=25_000, duration_s=2 * DAY_S)
    frame.import_limit_w[:] = 25_000
    head.send_frame(frame)
    return head


def test_load_is_spiky_and_diverse_with_the_measured_mean():
    loads, load_w = Loads(2000, np.random.default_rng(1)), np.zeros((720, 2000), np.int32)
    for step, row_w in enumerate(load_w):
        loads.compute_power(step * 120, row_w)

    group_peaks_w = [load_w.reshape(720, -1, size).mean(axis=2).max() for size in (5, 20, 200)]
    assert load_w.mean() == pytest.approx(530, rel=0.05)
    assert 2500 < np.median(load_w.max(axis=0)) < 4800
    assert 9000 < load_w.max() < 18_000
    assert 4600 > group_peaks_w[0] > group_peaks_w[1] > group_peaks_w[2] > 900


def test_whole_day_fills_and_empties_batteries_and_charges_every_vehicle():
    head = create_unconstrained_head(start_time_s=0)
    head.run_for(DAY_S)

    solar_w = list_totals(head, "solar_available_w")
    charge = list_totals(head, "battery_energy_wh") / list_totals(head, "battery_capacity_wh")
    assert not solar_w[: 5 * 60].any() and not solar_w[19 * 60 :].any()
    assert solar_w.argmax() == pytest.approx(12 * 60, abs=60)
    assert charge[16 * 60] > 0.85 and charge[6 * 60] < 0.55
    assert list_totals(head, "ev_departure_count")[-1] == 120
    charged_wh = pytest.approx(-list_totals(head, "ev_charger_w").sum() / 60, rel=0.01)
    assert list_totals(head, "ev_requested_wh")[-1] == charged_wh
    assert list_totals(head, "ev_delivered_wh")[-1] == charged_wh
    assert list_totals(head, "ev_undercharged_count")[-1] == 0
    assert {record.kind for record in head.list_records(Violation)} <= {"voltage", "overload"}

    for hour in (6, 12, 20, 24):
        started = create_unconstrained_head(start_time_s=hour * HOUR_S - 60)
        started.run_for(60)
        expected_wh = list_totals(head, "ev_required_wh")[hour * 60 - 1]
        assert list_totals(started, "ev_required_wh")[0] == pytest.approx(expected_wh, rel=0.1)


def test_vehicles_without_import_capacity_depart_undercharged():
    head = ScriptedHead(start_time_s=18 * HOUR_S, physics_step_s=300, interval_s=HOUR_S)
    head.poll_homes()
    frame = head.create_envelopes(duration_s=DAY_S)
    frame.import_limit_w[:] = 0
    head.send_frame(frame, wait_s=15 * HOUR_S)

    assert list_totals(head, "ev_undercharged_count")[-1] > 50
    assert list_totals(head, "ev_delivered_wh")[-1] < 0.1 * list_totals(head, "ev_requested_wh")[-1]


def test_discharge_loses_energy_and_stops_at_the_owners_reserve():
    head = create_unconstrained_head(start_time_s=20 * HOUR_S)
    head.send_setpoints(head.create_setpoints((10_000, 0, 0), duration_s=DAY_S))
    head.run_for(5 * HOUR_S)

    energy_wh, power_w = list_totals(head, "battery_energy_wh"), list_totals(head, "battery_w")
    assert power_w.sum() / 60 == pytest.approx(EFFICIENCY * (energy_wh[0] - energy_wh[-1]))
    assert power_w[-1] == 0
    assert energy_wh[-1] / list_totals(head, "battery_capacity_wh")[0] == pytest.approx(
        0.2, abs=0.02
    )


def test_cloud_edge_crosses_the_cells_in_turn_and_clears():
    clear = ScriptedHead()
    cloudy = ScriptedHead(
        CloudEdge(at_s=0, duration_s=12, solar_systems=960, ramp_s=9, irradiance=0.2)
    )
    shares = []
    for duration_s in (5, 5, 12):
        clear.run_for(duration_s)
        cloudy.run_for(duration_s)
        cloudy_w, clear_w = (
            np.add.reduceat(head.powers.maximum_w[SOLAR], head.table.home_start[:-1])
            for head in (cloudy, clear)
        )
        shares.append(cloudy_w / clear_w)

    assert (shares[0].min(), shares[0].max()) == pytest.approx((0.2, 1), abs=0.01)
    assert shares[1] == pytest.approx(0.2, abs=0.001)
    assert shares[2] == pytest.approx(1)


def test_ev_surge_ramps_and_is_undone():
    head = ScriptedHead(EvSurge(at_s=4, duration_s=13, ev_chargers=120, ramp_s=8))
    head.run_for(20)

    before, halfway, _, full, after = list_totals(head, "ev_connected_count")
    assert before == after < 30
    assert 50 < halfway < 85
    assert full == 120
    assert list_totals(head, "ev_undercharged_count")[-1] == 0
