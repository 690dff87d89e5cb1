"""What the simulated homes keep through a model change."""

from msgspec.structs import replace

from cellvpp.protocol.gateway_frames import OFFLINE, Telemetry
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.model_change.support import GRID, apply_change, start_cluster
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
