import numpy as np
import pytest

from cellvpp.audit.records import Violation
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.envelopes.plans.solver import allocate_claims
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT
from tests.control.cell.leasing.plant import CELL_GROUP, Plant
from tests.envelopes.cable import prepare_cable

WEAK_CELL = GridSpec(seed=3, homes=150, cells=1, feeders=1, phases=3, batteries=0, ev_chargers=0)
SMALL_STEP = Planning(direct_change=ChangeBound(load_step_kw=5))


def start_weak_cell():
    plant = Plant(3, WEAK_CELL, start_time="12:00", planning=SMALL_STEP)
    plant.run_for(20)
    return plant


def test_homes_with_zero_defaults_get_leases_and_keep_them_through_a_failover():
    plant = start_weak_cell()
    assert plant.shard.homes.leases.state.default_w.max() == 0
    assert plant.get_limits_w()[EXPORT, plant.grid.homes.solar_w > 0].mean() > 2000
    assert plant.network.extremes_pu[-1][1] > 1.07
    total_w = plant.get_limits_w().sum()
    plant.cluster.kill_node(plant.cluster.find_head_node(CELL_GROUP))
    for _ in range(8):
        assert plant.run_for(4) == 0 and plant.get_limits_w().sum() > 0.9 * total_w
    records = plant.cluster.environment.field_records
    assert not [record for _, record in records if isinstance(record, Violation)]


def test_two_lapsed_phases_cause_no_overvoltage(tmp_path):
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


def test_absorption_survives_a_failover_and_ends_with_the_leases():
    plant = start_weak_cell()
    plant.cluster.kill_node(plant.cluster.find_head_node(CELL_GROUP))
    equipment = plant.shard.homes.equipment

    def measure_absorption():
        load_var = plant.cluster.scenario.planning.reactive_ratio * equipment.powers.load_w.sum()
        return -equipment.export_var.sum() - load_var

    for _ in range(3):
        plant.run_for(4)
        export_w = plant.network.net_export_w[-1].clip(0).sum()
        assert measure_absorption() == pytest.approx(0.5 * export_w, rel=0.01)
    for process in plant.cluster.list_running_processes():
        plant.cluster.kill_node(process.machine.settings.node_id)
    plant.cluster.run_for(plant.cluster.scenario.timing.lease_expiry_s)
    assert abs(measure_absorption()) < 10


def test_most_rounds_renew_a_cell_without_planning_it(monkeypatch):
    plant, counts = Plant(start_time="19:00"), []

    def count_cells(tiers, claims, policy, fall_counts, *outputs):
        cell_counts = np.diff(tiers[1].connection_start) // tiers[1].phase_count
        counts.append(cell_counts[fall_counts > 0].sum())
        return allocate_claims(tiers, claims, policy, fall_counts, *outputs)

    monkeypatch.setattr("cellvpp.envelopes.plans.planner.allocate_claims", count_cells)
    plant.run_for(120)
    assert 0 < sum(counts) / plant.grid.cell_count < 6  # in 30 rounds
