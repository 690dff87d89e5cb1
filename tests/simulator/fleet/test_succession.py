"""What the simulated homes keep through a model change."""

import pytest
from msgspec.structs import replace

from cellvpp.audit.records import Lapses
from cellvpp.protocol.gateway_frames import OFFLINE, Telemetry
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.succession import ShardSuccession
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.model_change.support import GRID, apply_change, list_faults, start_cluster
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import record_messages


def count_tariff_batteries(cluster):
    simulations = cluster.fleet.machine.simulations.values()
    return sum((each.homes.equipment.batteries.tariff_charge_w > 0).sum() for each in simulations)


def test_battery_leaves_its_tariff_schedule_when_its_home_gains_solar():
    cluster = start_cluster(grid=replace(GRID, solar_systems=60, batteries=100))
    assert count_tariff_batteries(cluster)
    apply_change(cluster, added_solar_systems=60)
    assert count_tariff_batteries(cluster) == 0


def test_homes_stay_online_when_their_cell_moves_to_another_gateway():
    scenario = Scenario(grid=GRID, field=FieldSettings("realistic"))
    cluster = VirtualCluster(scenario, shard_count=2, gateway_count=2)
    cluster.wait_until_ready()
    cluster.run_for(8)
    frames = record_messages(cluster, Telemetry)
    cluster.run_for(8)
    expected_count = max((frame.status == OFFLINE).sum() for frame in frames)
    apply_change(cluster, moved_cells=1)
    cluster.run_for(8)
    assert max((frame.status == OFFLINE).sum() for frame in frames) == expected_count


@pytest.mark.parametrize(
    "has_reports",
    [True, pytest.param(False, marks=mark_known_issue("a home with no report gets no lease"))],
)
def test_polled_homes_keep_their_leases_when_their_cell_changes_gateway(monkeypatch, has_reports):
    if not has_reports:  # the new gateway starts without the old one's reports
        monkeypatch.setattr(ShardSuccession, "_move_telemetry", lambda *_: None)
    field = FieldSettings(polled_fraction=0.5, poll_interval_s=8)
    cluster = VirtualCluster(Scenario(grid=GRID, field=field), shard_count=2, gateway_count=2)
    cluster.wait_until_ready()
    cluster.run_for(32)
    apply_change(cluster, moved_cells=1)
    cluster.run_for(1)
    expected_lapses = list_faults(cluster, Lapses)
    cluster.run_for(32)
    assert list_faults(cluster, Lapses) == expected_lapses
