"""Targets on full batteries at noon, against the simulated batteries' own undispatched energy."""

import numpy as np
import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.telemetry import TelemetryCollector
from tests.control.dispatcher.resources.support import (
    hold_targets,
    list_reports,
    measure_change_mw,
    start_cluster,
)
from tests.control.model_change.support import apply_change

GRID = GridSpec(homes=240, batteries=120, ev_chargers=0, cells=6, feeders=2)  # a shard for each
TARGET_MW = 0.06
TOLERANCE_MW = 0.03 * TARGET_MW


def start_plant(taper_s=300.0, charge=1.0, start_time="12:00", **options):
    field = FieldSettings(battery_state_of_charge=charge)
    cluster = start_cluster(
        grid=GRID, is_watched=False, start_time=start_time, field=field, **options
    )
    for equipment in list_equipment(cluster):
        equipment.batteries = equipment.batteries._replace(taper_s=taper_s)
    cluster.run_for(16)
    return cluster


def list_equipment(cluster):
    return [each.homes.equipment for each in cluster.fleet.machine.simulations.values()]


def sum_wish_shifts_mw(cluster):
    """Return by how much each shard's batteries truly prefer more charging for the dispatch."""
    return (
        np.array([each.powers.undispatched_shift_w.sum() for each in list_equipment(cluster)]) / 1e6
    )


def omit_readings(monkeypatch, *names):
    read_homes = TelemetryCollector._read_homes

    def read_other_fields(telemetry, is_read):
        answers = read_homes(telemetry, is_read)
        for name in names:
            answers.arrays.pop(name, None)
        return answers

    monkeypatch.setattr(TelemetryCollector, "_read_homes", read_other_fields)


def sum_stored_wh(cluster):
    return sum(each.batteries.energy_wh.sum() for each in list_equipment(cluster))


def assert_true_final_value(cluster, target_mw=TARGET_MW):
    report = list_reports(cluster, "default")[-4]
    assert measure_change_mw(cluster, "default") == pytest.approx(target_mw, abs=TOLERANCE_MW)
    assert report.final_mw == pytest.approx(target_mw, abs=TOLERANCE_MW)
    return report


@pytest.mark.parametrize("taper_s", [100.0, 300.0, 900.0])
def test_wish_to_recharge_is_offset_and_does_not_count_as_delivery(taper_s):
    cluster = start_plant(taper_s)
    first = hold_targets(cluster, 1, default=TARGET_MW)["default"]
    hold_targets(cluster, 35, default=TARGET_MW)

    assert (shift_mw := sum_wish_shifts_mw(cluster).sum()) > 4 * TOLERANCE_MW
    report = assert_true_final_value(cluster)
    assert report.delivered_mw == pytest.approx(TARGET_MW, abs=TOLERANCE_MW)
    assert report.metered_mw == pytest.approx(TARGET_MW, abs=TOLERANCE_MW)
    assert report.fallback_mw == 0
    assert report.rebound_mw == pytest.approx(TARGET_MW - report.accepted_mw, abs=TOLERANCE_MW)
    assert report.accepted_mw > TARGET_MW + shift_mw / 2
    assert abs(report.baseline_mw - first.baseline_mw) < shift_mw


def test_wish_to_stop_discharging_is_offset_when_batteries_were_empty():
    cluster = start_plant(charge=0.0, start_time="01:00")
    hold_targets(cluster, 30, default=-TARGET_MW)

    assert sum_wish_shifts_mw(cluster).sum() < -4 * TOLERANCE_MW
    assert_true_final_value(cluster, -TARGET_MW)


@pytest.mark.parametrize("omitted", [(), ("battery_storable_wh",)])
def test_batteries_that_a_dispatch_keeps_from_tapering_have_their_rebound_offset(
    monkeypatch, omitted
):
    """No limit shows their full energy."""
    omit_readings(monkeypatch, *omitted)
    cluster = start_plant(charge=0.93)
    hold_targets(cluster, 100, default=(target_mw := 4 * TARGET_MW))

    assert sum_wish_shifts_mw(cluster).sum() > 0.1 * target_mw
    assert measure_change_mw(cluster, "default") == pytest.approx(target_mw, rel=0.04)


def test_gateway_without_energy_readings_has_its_rebound_offset(monkeypatch):
    omit_readings(monkeypatch, "battery_energy_wh", "battery_storable_wh")
    cluster = start_plant()
    hold_targets(cluster, 30, default=TARGET_MW)

    assert_true_final_value(cluster)


@pytest.mark.parametrize("cause", ["recalibration", "reserve"])
def test_step_of_the_reported_full_energy_is_no_deficit(cause):
    cluster = start_plant()
    hold_targets(cluster, 15, default=TARGET_MW)
    for simulation in cluster.fleet.machine.simulations.values():
        if cause == "reserve":
            simulation.homes.equipment.batteries.reserve_wh[:] -= 200
        else:
            simulation.homes.sensors._battery_gain *= 1.02
    hold_targets(cluster, 10, default=TARGET_MW)

    assert_true_final_value(cluster)


def test_recovery_is_a_change_until_300_s_after_the_last_target_that_is_not_zero():
    cluster = start_plant()
    hold_targets(cluster, 25, default=TARGET_MW)
    hold_targets(cluster, 1, default=0.0)
    stored_wh = sum_stored_wh(cluster)
    held = hold_targets(cluster, 70, default=0.0)["default"]

    assert_true_final_value(cluster, 0.0)
    assert held.accepted_mw > 4 * TOLERANCE_MW
    assert sum_stored_wh(cluster) == pytest.approx(stored_wh, abs=0.3e6 * held.recovery_mwh)

    ended = hold_targets(cluster, 8, default=0.0)["default"]

    assert not sum_wish_shifts_mw(cluster).any()
    assert (ended.accepted_mw, ended.delivered_mw) == (0, 0)
    assert ended.recovery_mwh > held.recovery_mwh / 2


def test_targets_of_one_resource_do_not_prolong_the_state_of_another():
    cluster = start_plant(resources={"north": [0]})
    hold_targets(cluster, 15, north=TARGET_MW / 2, default=TARGET_MW / 2)
    reports = hold_targets(cluster, 80, north=0.0, default=TARGET_MW / 2)

    assert reports["north"].accepted_mw == 0
    assert reports["default"].accepted_mw > 0.75 * TARGET_MW
    assert_true_final_value(cluster, TARGET_MW / 2)


@pytest.mark.parametrize("target_mw", [TARGET_MW, 0.0])
def test_new_heads_continue_the_undispatched_energy(target_mw):
    cluster = start_plant()
    hold_targets(cluster, 25, default=TARGET_MW)
    hold_targets(cluster, 2, default=target_mw)
    cluster.kill_node(cluster.find_head_node(cluster.topology.shards[0].cell_group))
    cluster.run_for(4)
    hold_targets(cluster, 8, default=target_mw)

    assert_true_final_value(cluster, target_mw)


def test_undispatched_energy_lasts_through_a_model_change():
    cluster = start_plant()
    hold_targets(cluster, 25, default=TARGET_MW)
    apply_change(cluster, removed_homes=10, are_removed_homes_disconnected=True)
    hold_targets(cluster, 10, default=TARGET_MW)

    assert sum_wish_shifts_mw(cluster).sum() > 4 * TOLERANCE_MW
    assert_true_final_value(cluster)


def test_range_holds_the_rebound_of_batteries_that_move_to_another_shard():
    cluster = start_plant()
    hold_targets(cluster, 25, default=TARGET_MW)
    apply_change(cluster, moved_cells=1)
    hold_targets(cluster, 10, default=TARGET_MW)

    low_mw, high_mw = list_reports(cluster, "default")[-4].final_range_mw
    assert low_mw < (true_mw := measure_change_mw(cluster, "default")) < high_mw
    assert true_mw == pytest.approx(TARGET_MW, abs=2 * TOLERANCE_MW)


def test_recovery_energy_follows_the_batteries_between_readings_of_their_energy():
    cluster = start_plant(charge=0.3)
    hold_targets(cluster, 5, default=TARGET_MW)

    for _ in range(8):
        report = hold_targets(cluster, 1, default=TARGET_MW)["default"]
        true_mwh = (
            sum(
                np.nansum(
                    each.homes.undispatched.energy_wh - each.homes.equipment.batteries.energy_wh
                )
                for each in cluster.fleet.machine.simulations.values()
            )
            / 1e6
        )
        # The report is from a round that is up to two intervals earlier.
        assert report.recovery_mwh == pytest.approx(true_mwh, abs=12 * TARGET_MW / 3600)


def test_capacity_is_a_change_from_the_undispatched_baseline():
    cluster = start_plant()
    hold_targets(cluster, 25, default=TARGET_MW)
    capacity = cluster.send_request(GetCapacity(), Capacity)
    hold_targets(cluster, 1, default=10.0)

    largest_mw = measure_change_mw(cluster, "default")
    assert capacity.up_mw == pytest.approx(largest_mw, abs=sum_wish_shifts_mw(cluster).sum() / 2)


@pytest.mark.parametrize(("factor", "is_held"), [(0.9, True), (1.15, False)])
def test_capacity_over_a_horizon_allows_for_the_wish_to_recharge(factor, is_held):
    horizon_s, cluster = 600, start_plant(start_time="11:00")
    target_mw = factor * cluster.send_request(GetCapacity(horizon_s), Capacity).up_mw
    hold_targets(cluster, horizon_s // 4, default=target_mw)

    assert (measure_change_mw(cluster, "default") > 0.98 * target_mw) == is_held
