"""Capacity on a generated three-phase grid, where a load step alone can reach a limit."""

from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EV_CHARGER, SOLAR
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_events import EvSurge
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster

GRID = GridSpec(homes=400, cells=4, feeders=1, phases=3, ev_chargers=40)


def run_cluster(**scenario_options):
    cluster = VirtualCluster(Scenario(grid=GRID, **scenario_options))
    watch_promises(cluster)
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(90)
    return cluster


def sum_power_w(cluster, kind):
    (shard,) = cluster.fleet.machine.simulations.values()
    return shard.homes.equipment.powers.actual_w[kind].sum()


def test_cars_charge_at_night():
    cluster = run_cluster(start_time="02:00", events=[EvSurge(at_s=0, ev_chargers=20, ramp_s=0)])
    assert -sum_power_w(cluster, EV_CHARGER) > 20 * 3000


def test_batteries_offer_export_in_the_evening():
    assert run_cluster(start_time="19:00").send_request(GetCapacity(), Capacity).up_mw > 0.11


def test_few_polled_homes_cost_their_neighbours_little():
    field = FieldSettings(polled_fraction=0.03, poll_interval_s=20)
    assert sum_power_w(run_cluster(field=field), SOLAR) > 0.96 * sum_power_w(run_cluster(), SOLAR)
