import json
from pathlib import Path

import numpy as np
import pytest

from cellvpp.audit.records import CellSummary, IntervalSample
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.field_events import SourceVoltage
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.harness.processes import run_cli
from tests.control.cell.leasing.plant import CELL_GROUP, SLOW_TIMING, Plant
from tests.control.support import restart_every_node
from tests.simulator.virtual.clusters import record_messages


def test_town_is_inside_the_limits_within_30_s_of_a_source_step(tmp_path):
    scenario = Path(__file__).with_name("source-step.toml")
    assert not run_cli("simulate", scenario, "--virtual-time", "--output", tmp_path / "run")
    summary = json.loads((tmp_path / "run" / "summary.json").read_text())
    assert 0 < summary["longest_voltage_excursion_s"] <= 30


@pytest.mark.parametrize(("phase_count", "measured_state"), [(1, True), (3, False), (3, True)])
@pytest.mark.parametrize(
    ("start_time", "target_mw", "voltage_pu", "limit_pu"),
    [("12:00", 5.0, 1.106, 1.10), ("19:00", -5.0, 0.934, 0.94)],
)
def test_source_step_is_relieved_with_wrong_records_and_slow_devices(
    phase_count, measured_state, start_time, target_mw, voltage_pu, limit_pu
):
    planning = Planning(measured_state=measured_state)
    plant = Plant(phase_count, timing=SLOW_TIMING, start_time=start_time, planning=planning)
    plant.falsify_records(seed=0)
    plant.run_for(8, target_mw)
    plant.step_source_to(voltage_pu)
    assert 0 < plant.run_for(160, target_mw) <= 30
    settled_pu = np.array(plant.network.extremes_pu)[-80:, int(limit_pu > 1)]
    assert np.ptp(settled_pu) < 0.005
    assert abs(settled_pu.mean() - limit_pu) < 0.045  # the reserve for a load step is restored too


def test_limits_return_to_those_of_an_undisturbed_cluster():
    disturbed, undisturbed = Plant(), Plant()
    disturbed.step_source_to(1.11)
    disturbed.run_for(12)
    assert disturbed.get_limits_w().sum() < undisturbed.get_limits_w().sum()
    disturbed.network.source_step_pu = 0
    assert disturbed.run_for(88) == undisturbed.run_for(100) == 0
    totals_w = [plant.get_limits_w().sum(axis=1) for plant in (disturbed, undisturbed)]
    np.testing.assert_allclose(*totals_w, rtol=0.03)  # plans have a deadband


def test_cell_whose_readings_freeze_causes_no_excursion_and_spares_its_neighbours():
    plant = Plant()
    plant.run_for(4, 5.0)
    other_homes = slice(plant.grid.lv.connection_start[1], None)
    other_limits_w = plant.get_limits_w()[:, other_homes]
    plant.network.false_readings_mpu = dict.fromkeys(range(other_homes.start), 1060) | {5: 1230}

    assert plant.run_for(40, 5.0) == 0
    assert plant.get_limits_w()[EXPORT, 5] <= plant.shard.homes.leases.state.default_w[EXPORT, 5]
    assert plant.get_limits_w()[:, other_homes].sum() >= 0.92 * other_limits_w.sum()


def test_limits_below_the_default_survive_a_failover_and_lower_the_stored_defaults():
    plant = Plant()
    stored_w = plant.shard.homes.leases.state.default_w
    original_w = stored_w.copy()
    plant.step_source_to(1.2)
    plant.run_for(8)
    frames = record_messages(plant.cluster, Envelopes)
    plant.run_for(4)
    plant.cluster.kill_node(plant.cluster.find_head_node(CELL_GROUP))
    plant.run_for(72)
    assert len({frame.lease_id.epoch for frame in frames}) == 2
    assert max(frame.export_limit_w.sum() for frame in frames) < 0
    assert stored_w[EXPORT].sum() < 0 < original_w[EXPORT].sum()
    np.testing.assert_array_equal(stored_w[IMPORT], original_w[IMPORT])
    restart_every_node(plant.cluster)
    plant.run_for(20)
    assert stored_w[EXPORT].sum() < 0

    plant.network.source_step_pu = 0
    plant.run_for(40)

    np.testing.assert_array_equal(stored_w, original_w)


def test_feeder_relieves_a_cell_that_has_nothing_left_to_reduce():
    plant = Plant()
    plant.replace_lv_network(voltage_ratio=plant.grid.lv.voltage_ratio * np.float32([1.07, 1, 1]))
    import_limit_w = plant.get_limits_w()[IMPORT].sum()
    plant.run_for(20)
    assert plant.get_limits_w()[EXPORT].sum() < 0
    assert plant.get_limits_w()[IMPORT].sum() >= 0.99 * import_limit_w


@pytest.mark.parametrize("reading_mpu", [900, 1050, 1130])
def test_false_reading_at_the_highest_home_does_not_prevent_relief(reading_mpu):
    plant = Plant(3)
    highest_home = plant.network.measure_home_voltages_mpu().argmax()
    plant.network.false_readings_mpu = {highest_home: reading_mpu}
    plant.step_source_to(1.106)
    assert 0 < plant.run_for(60) <= 30


@pytest.mark.parametrize(("phase_count", "reading_mpu"), [(1, 1200), (3, 1200), (3, 850)])
def test_one_false_reading_costs_its_cell_little_export(phase_count, reading_mpu):
    honest, plant = (Plant(phase_count, timing=SLOW_TIMING) for _ in range(2))
    homes = slice(*plant.grid.lv.connection_start[:2])
    highest_home = plant.network.measure_home_voltages_mpu()[homes].argmax()
    plant.network.false_readings_mpu = {highest_home: reading_mpu}
    assert honest.run_for(100) == plant.run_for(100) == 0
    expected_w, export_w = (
        np.array(run.network.net_export_w[-200:])[:, homes].sum(axis=1) for run in (honest, plant)
    )
    assert (export_w > 0.8 * expected_w).all() and export_w[-1] > 0.95 * expected_w[-1]


def test_highest_reading_is_relieved_although_its_recorded_phase_is_wrong():
    plant = Plant(3, timing=SLOW_TIMING)
    home = plant.network.measure_home_voltages_mpu().argmax()
    phases = plant.grid.lv.connection_phases.copy()
    phases[home] = phases[home] * 2 % 7
    plant.replace_lv_network(connection_phases=phases)
    plant.run_for(4)
    plant.network.source_step_pu = 1.106 - plant.network.measure_home_voltages_mpu()[home] / 1000
    plant.run_for(28)
    assert plant.network.measure_home_voltages_mpu()[home] < 1100


@pytest.mark.parametrize(("polled_fraction", "min_voltage_pu"), [(0, 1.08), (0.7, 1.075)])
def test_relief_in_the_realistic_field_overshoots_little(polled_fraction, min_voltage_pu):
    field = FieldSettings(
        model="realistic",
        impedance_error=0.2,
        noncompliant_fraction=0.05,
        polled_fraction=polled_fraction,
        poll_interval_s=60,
    )
    scenario = Scenario(
        duration_s=160,
        grid=GridSpec(homes=1200, cells=6, feeders=1),
        field=field,
        desk=DeskTable(targets=(Target(0, 20),)),
        events=(SourceVoltage(at_s=60, feeders=1, step_pu=0.0125),),
    )
    records = VirtualRun(VirtualCluster(scenario)).play_to_end()
    assert 0 < records.list_field_records(CellSummary)[-1].longest_voltage_excursion_s <= 30
    samples = records.list_field_records(IntervalSample)[15:]
    assert min(sample.voltage_max_pu for sample in samples) > min_voltage_pu
