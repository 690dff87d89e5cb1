import numpy as np

from cellvpp.arrays import EXPORT
from cellvpp.audit.records import Violation
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.grid.spec import GridSpec
from tests.control.cell.backstop.support import CELL_GROUP, Plant
from tests.envelopes.cable import prepare_cable

WEAK_CELL = GridSpec(seed=3, homes=150, cells=1, feeders=1, phases=3, batteries=0, ev_chargers=0)
SMALL_STEP = Planning(direct_change=ChangeBound(load_step_kw=5))


def start_weak_cell():
    plant = Plant(3, WEAK_CELL, start_time="12:00", planning=SMALL_STEP)
    plant.run_for(20)
    return plant


def test_homes_with_zero_defaults_get_leases_and_keep_them_through_a_failover():
    plant = start_weak_cell()
    assert not plant.shard.homes.leases.state.default_w.any()
    assert plant.get_limits_w()[EXPORT, plant.grid.homes.solar_w > 0].mean() > 2000
    assert plant.network.extremes_pu[-1][1] > 1.07
    total_w = plant.get_limits_w().sum()
    plant.cluster.kill_node(plant.cluster.find_head_node(CELL_GROUP))
    for _ in range(8):
        assert plant.run_for(4) == 0 and plant.get_limits_w().sum() > 0.9 * total_w
    records = plant.cluster.environment.field_records
    assert not [record for _, record in records if isinstance(record, Violation)]


def test_two_lapsed_phases_cause_no_overvoltage_and_homes_end_one_from_a_second_change(tmp_path):
    spec, planning = prepare_cable(tmp_path)
    plant = Plant(3, spec, start_time="12:00", planning=planning)
    assert plant.run_for(40) == 0
    for node_id in range(len(plant.cluster.nodes)):
        plant.cluster.kill_node(node_id)
    phases = plant.grid.lv.connection_phases
    highest_phase = phases[plant.network.measure_home_voltages_mpu().argmax()]
    plant.shard.homes.reboot_homes(np.flatnonzero(phases != highest_phase))
    plant.cluster.run_for(1)
    assert max(highest_pu for _, highest_pu in plant.network.extremes_pu) <= 1.10
    plant.step_source_to(1.11)
    plant.cluster.run_for(0.5)
    assert max(highest_pu for _, highest_pu in plant.network.extremes_pu) > 1.10
    plant.cluster.run_for(1)
    assert 1.08 < plant.network.extremes_pu[-1][1] <= 1.10


def test_every_replica_has_the_conditions_of_the_newest_round():
    plant = Plant()
    plant.run_for(8)
    head = plant.cluster.list_heads(CELL_GROUP)[-1]
    assumed = np.concatenate(head.envelopes.measured.list_assumptions())
    np.testing.assert_array_equal(head.state.conditions, assumed)
    load_w = np.add.reduceat(head.telemetry.load_w, plant.grid.lv.connection_start[:-1])
    assert (load_w <= assumed[0]).all() and (assumed[0] < load_w + 10_000).all()


def test_most_changes_of_load_leave_a_cells_model_unchanged():
    plant = Plant(start_time="19:00")
    measured = plant.cluster.list_heads(CELL_GROUP)[-1].envelopes.measured.fast
    first_revision = measured.revision.copy()
    plant.run_for(120)
    assert 0 < (measured.revision - first_revision).mean() < 4  # in 30 rounds
