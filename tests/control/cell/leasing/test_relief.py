import json
from functools import cache
from pathlib import Path

import numpy as np
import pytest

from cellvpp.audit.records import CellSummary, IntervalSample
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.requests import GetCell
from cellvpp.protocol.views import CellView
from cellvpp.simulator.field_events import SourceVoltage
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.harness.processes import run_cli
from tests.control.cell.leasing.plant import CELL_GROUP, SLOW_TIMING, Plant
from tests.control.support import restart_every_node
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import record_messages

# By start time: the target, the extreme voltage after the step, and its limit.
SOURCE_STEPS = {"12:00": (5.0, 1.106, 1.10), "19:00": (-5.0, 0.934, 0.94)}
EXCESS_RELIEF = mark_known_issue("relief takes more power than the voltage limit needs")


def test_town_is_inside_the_limits_within_30_s_of_a_source_step(tmp_path):
    scenario = Path(__file__).with_name("source-step.toml")
    assert not run_cli("simulate", scenario, "--virtual-time", "--output", tmp_path / "run")
    summary = json.loads((tmp_path / "run" / "summary.json").read_text())
    assert 0 < summary["longest_voltage_excursion_s"] <= 30


@cache
def play_source_step(phase_count, measured_state, start_time):
    """Return the time of the last step beyond a limit, and the settled voltages less that limit."""
    target_mw, voltage_pu, limit_pu = SOURCE_STEPS[start_time]
    planning = Planning(measured_state=measured_state)
    plant = Plant(phase_count, timing=SLOW_TIMING, start_time=start_time, planning=planning)
    plant.falsify_records(seed=0)
    plant.run_for(8, target_mw)
    plant.step_source_to(voltage_pu)
    excursion_s = plant.run_for(160, target_mw)
    return excursion_s, np.array(plant.network.extremes_pu)[-80:, int(limit_pu > 1)] - limit_pu


@pytest.mark.parametrize(("phase_count", "measured_state"), [(1, True), (3, False), (3, True)])
@pytest.mark.parametrize("start_time", SOURCE_STEPS)
def test_source_step_is_relieved_with_wrong_records_and_slow_devices(
    phase_count, measured_state, start_time
):
    excursion_s, offsets_pu = play_source_step(phase_count, measured_state, start_time)
    assert 0 < excursion_s <= 30
    assert np.ptp(offsets_pu) < 0.005
    assert abs(offsets_pu.mean()) < 0.045  # the reserve for a load step is restored too


@pytest.mark.parametrize(
    ("phase_count", "measured_state", "start_time", "max_offset_pu"),
    [
        (1, True, "12:00", 0.01),
        (3, False, "12:00", 0.01),
        (3, True, "12:00", 0.03),
        pytest.param(1, True, "19:00", 0.01, marks=EXCESS_RELIEF),
        pytest.param(3, False, "19:00", 0.01, marks=EXCESS_RELIEF),
        pytest.param(3, True, "19:00", 0.03, marks=EXCESS_RELIEF),
    ],
)
def test_relief_settles_near_the_limit(phase_count, measured_state, start_time, max_offset_pu):
    _, offsets_pu = play_source_step(phase_count, measured_state, start_time)
    assert abs(offsets_pu.mean()) < max_offset_pu


@cache
def play_temporary_source_step():
    """Return the limits 88 s after a source step has ended, and those of a cluster without it."""
    disturbed, undisturbed = Plant(), Plant()
    disturbed.step_source_to(1.11)
    disturbed.run_for(12)
    assert disturbed.get_limits_w().sum() < undisturbed.get_limits_w().sum()
    disturbed.network.source_step_pu = 0
    assert disturbed.run_for(88) == undisturbed.run_for(100) == 0
    return disturbed.get_limits_w(), undisturbed.get_limits_w()


def test_limits_return_to_those_of_an_undisturbed_cluster():
    totals_w = [limits_w.sum(axis=1) for limits_w in play_temporary_source_step()]
    np.testing.assert_allclose(*totals_w, rtol=0.03)  # plans have a deadband


@mark_known_issue("a plan that is within its deadband stays as relief left it")
def test_each_limit_returns_exactly_after_a_source_step():
    np.testing.assert_array_equal(*play_temporary_source_step())


def test_cell_whose_readings_freeze_causes_no_excursion_and_spares_its_neighbours():
    plant, reference = Plant(), Plant()  # whose readings freeze with none of them high
    other_homes = slice(plant.grid.lv.connection_start[1], None)
    for each in (plant, reference):
        each.run_for(4, 5.0)
        each.network.false_readings_mpu = dict.fromkeys(range(other_homes.start), 1060)
    plant.network.false_readings_mpu[5] = 1230
    reference.run_for(4, 5.0)
    other_limits_w = reference.get_limits_w()[:, other_homes]

    assert plant.run_for(40, 5.0) == 0
    assert plant.get_limits_w()[EXPORT, 5] <= plant.shard.homes.leases.state.default_w[EXPORT, 5]
    assert plant.get_limits_w()[:, other_homes].sum() >= 0.99 * other_limits_w.sum()


def play_high_reading_among_frozen_ones():
    """Return the plant 12 s after that reading, and a function for its other cells' limit ratio."""
    plant = Plant()
    plant.run_for(4, 5.0)
    other_homes = slice(plant.grid.lv.connection_start[1], None)
    assert any(home.confirmed_w for home in plant.cluster.send_request(GetCell(0), CellView).homes)
    plant.network.false_readings_mpu = dict.fromkeys(range(other_homes.start), 1060)
    plant.run_for(4, 5.0)
    other_w = plant.get_limits_w()[:, other_homes].sum()
    plant.network.false_readings_mpu[5] = 1230
    assert plant.run_for(12, 5.0) == 0
    return plant, lambda: plant.get_limits_w()[:, other_homes].sum() / other_w


def test_high_reading_among_frozen_ones_stops_export_and_dispatch_in_its_cell():
    plant, compute_other_ratio = play_high_reading_among_frozen_ones()
    cell = plant.cluster.send_request(GetCell(0), CellView)
    assert max(home.envelope.export_limit_w for home in cell.homes) <= 0
    assert not any(home.confirmed_w for home in cell.homes)
    assert any("maximum voltage" in home.binding_constraint for home in cell.homes)
    assert plant.run_for(4, 5.0) == 0
    assert compute_other_ratio() >= 0.99
    assert plant.run_for(4, 5.0) == 0
    assert compute_other_ratio() >= 0.99


def test_high_reading_among_frozen_ones_spares_the_other_cells():
    _, compute_other_ratio = play_high_reading_among_frozen_ones()
    assert compute_other_ratio() >= 0.99


def test_unconfirmed_reading_stops_its_feeders_growth_until_it_is_contradicted():
    plant, compute_other_ratio = play_high_reading_among_frozen_ones()
    plant.run_for(12, 5.0)
    assert compute_other_ratio() <= 1  # although its cell's room is unused

    plant.network.false_readings_mpu = {5: 1230}
    plant.run_for(20, 5.0)

    assert plant.get_limits_w()[EXPORT, :5].max() > 0


def test_outlier_that_its_own_samples_confirm_lowers_the_other_cells():
    plant, compute_other_ratio = play_high_reading_among_frozen_ones()
    for reading_mpu in range(1231, 1236):
        plant.network.false_readings_mpu[5] = reading_mpu
        plant.run_for(4, 5.0)

    assert compute_other_ratio() < 0.5


@pytest.mark.parametrize("voltage_ratio", [1.01, 1.03, 1.04])
def test_overvoltage_that_only_one_working_meter_shows_is_relieved(voltage_ratio):
    plant = Plant()
    plant.run_for(4, 5.0)
    frozen_mpu = plant.network.measure_home_voltages_mpu()[: plant.grid.lv.connection_start[1]]
    ratios = plant.grid.lv.voltage_ratio * np.float32([voltage_ratio, 1, 1])
    plant.replace_lv_network(voltage_ratio=ratios)
    plant.network.false_readings_mpu = dict(enumerate(frozen_mpu))
    del plant.network.false_readings_mpu[frozen_mpu.argmax()]

    assert plant.run_for(60, 5.0) <= 30


@mark_known_issue("no reading shows a rise that is only in a cell whose meters are all frozen")
def test_overvoltage_that_no_working_meter_shows_is_relieved():
    plant = Plant()
    plant.run_for(4)
    frozen_mpu = plant.network.measure_home_voltages_mpu()[: plant.grid.lv.connection_start[1]]
    factor = 1105 / frozen_mpu.max()
    plant.replace_lv_network(voltage_ratio=plant.grid.lv.voltage_ratio * np.float32([factor, 1, 1]))
    plant.network.false_readings_mpu = dict(enumerate(frozen_mpu))

    assert plant.run_for(60) <= 30


@pytest.fixture(scope="module", params=[(False, 0.935), (True, 0.9)], ids=str)
def curtailed_undervoltage(request):
    """Return a plant 5 s after an undervoltage met its curtailment, and its baseline."""
    measured_state, voltage_pu = request.param
    plant = Plant(planning=Planning(measured_state=measured_state))
    baseline_w = plant.network.net_export_w[-1].sum()
    plant.cluster.post_target(-5.0)
    plant.cluster.run_for(1)
    assert plant.shard.homes.equipment.powers.actual_w.sum() < 0
    plant.step_source_to(voltage_pu)  # so that every cell reads low
    plant.cluster.run_for(5)
    return plant, baseline_w


def test_low_reading_stops_import_before_the_next_target(curtailed_undervoltage):
    plant, _ = curtailed_undervoltage
    assert plant.shard.homes.equipment.powers.actual_w.sum(axis=0).min() >= 0


def test_low_reading_stops_curtailment_before_the_next_target(curtailed_undervoltage):
    plant, baseline_w = curtailed_undervoltage
    assert plant.network.net_export_w[-1].sum() >= 0.98 * baseline_w


def test_dispatch_curtails_only_the_cells_that_need_no_export_for_their_voltage():
    plant = Plant()
    original_ratios, weak_homes = plant.grid.lv.voltage_ratio, plant.grid.lv.connection_start[1]
    plant.replace_lv_network(voltage_ratio=original_ratios * np.float32([0.9, 1, 1]))
    plant.run_for(12, -5.0)

    assert plant.run_for(24, -5.0) == 0
    net_export_w = plant.network.net_export_w[-1]
    assert net_export_w[weak_homes:].sum() < 0 < net_export_w[:weak_homes].sum()

    plant.replace_lv_network()
    plant.run_for(16, -5.0)
    assert plant.network.net_export_w[-1][:weak_homes].sum() < 0


@mark_known_issue("relief lowers the stored defaults within 8 s of an overvoltage")
def test_short_overvoltage_leaves_the_stored_defaults():
    plant = Plant()
    stored_w = plant.shard.homes.leases.state.default_w
    original_w = stored_w.copy()
    plant.step_source_to(1.2)
    plant.run_for(8)
    np.testing.assert_array_equal(stored_w, original_w)


@pytest.mark.parametrize("reading_mpu", [None, 1096])
def test_limits_below_the_default_survive_a_failover_and_lower_the_stored_defaults(reading_mpu):
    """With `reading_mpu`, every reading is inside the band from before the failover."""
    plant = Plant()
    stored_w = plant.shard.homes.leases.state.default_w
    original_w = stored_w.copy()
    plant.step_source_to(1.2)
    plant.run_for(8)
    frames = record_messages(plant.cluster, Envelopes)
    if reading_mpu:
        plant.network.false_readings_mpu = dict.fromkeys(range(plant.grid.home_count), reading_mpu)
    plant.run_for(4)
    plant.cluster.kill_node(plant.cluster.find_head_node(CELL_GROUP))
    plant.run_for(72)
    assert len({frame.lease_id.epoch for frame in frames}) == 2
    assert max(frame.export_limit_w.sum() for frame in frames) < 0
    assert max(frame.export_limit_w.max() for frame in frames) <= 0
    assert stored_w[EXPORT].max() <= 0
    assert stored_w[EXPORT].sum() < 0 < original_w[EXPORT].sum()
    np.testing.assert_array_equal(stored_w[IMPORT], original_w[IMPORT])
    restart_every_node(plant.cluster)
    plant.run_for(20)
    assert stored_w[EXPORT].max() <= 0
    assert stored_w[EXPORT].sum() < 0

    plant.network.false_readings_mpu, plant.network.source_step_pu = {}, 0
    plant.run_for(40)

    np.testing.assert_array_equal(stored_w, original_w)


def test_new_head_starts_from_the_limits_and_defaults_that_relief_left():
    """The overvoltage ends with the old head, so only the log gives the new one these limits."""
    plant = Plant()
    plant.step_source_to(1.2)
    plant.run_for(12)
    old_head = plant.cluster.list_heads(CELL_GROUP)[-1]
    frames = record_messages(plant.cluster, Envelopes)
    plant.network.source_step_pu = 0
    plant.cluster.kill_node(plant.cluster.find_head_node(CELL_GROUP))
    plant.cluster.wait_until(lambda: frames)

    assert frames[0].lease_id.epoch > old_head.context.epoch
    assert frames[0].export_limit_w.max() < 0
    assert plant.cluster.list_heads(CELL_GROUP)[-1].state.ledger.defaults[EXPORT].max() < 0
    assert plant.run_for(24) == 0
    assert plant.get_limits_w()[EXPORT].min() >= 0


def test_feeder_relieves_a_cell_that_has_nothing_left_to_reduce():
    plant = Plant()
    plant.replace_lv_network(voltage_ratio=plant.grid.lv.voltage_ratio * np.float32([1.07, 1, 1]))
    import_limit_w = plant.get_limits_w()[IMPORT].sum()
    plant.run_for(20)
    assert plant.get_limits_w()[EXPORT].sum() < 0
    assert plant.get_limits_w()[EXPORT].max() <= 0
    assert plant.get_limits_w()[IMPORT].sum() >= 0.99 * import_limit_w


def test_feeder_relieves_a_cell_whose_readings_all_stay_above_the_limit():
    plant = Plant()
    plant.network.false_readings_mpu = dict.fromkeys(range(plant.grid.lv.connection_start[1]), 1130)
    import_limit_w = plant.get_limits_w()[IMPORT].sum()
    plant.run_for(20)
    assert plant.get_limits_w()[EXPORT].max() <= 0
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


@pytest.mark.parametrize("are_others_frozen", [False, True])
def test_highest_reading_is_relieved_although_its_recorded_phase_is_wrong(are_others_frozen):
    plant = Plant(3, timing=SLOW_TIMING)
    home = plant.network.measure_home_voltages_mpu().argmax()
    phases = plant.grid.lv.connection_phases.copy()
    phases[home] = phases[home] * 2 % 7
    plant.replace_lv_network(connection_phases=phases)
    if are_others_frozen:
        plant.network.false_readings_mpu = dict.fromkeys(set(range(len(phases))) - {home}, 1050)
    plant.run_for(4)
    plant.network.source_step_pu = 1.106 - plant.network.measure_home_voltages_mpu()[home] / 1000
    plant.run_for(28)
    assert plant.network.measure_home_voltages_mpu()[home] < 1100


@pytest.mark.parametrize(
    ("polled_fraction", "min_voltage_pu"),
    [(0, 1.08), pytest.param(0, 1.09, marks=EXCESS_RELIEF), (0.7, 1.075)],
)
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
