import numpy as np
import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.market.endurance import (
    LEADS_S,
    OfferForecast,
    compute_exhaustion_s,
    compute_sustained_fractions,
)
from cellvpp.market.offers import HORIZONS_S, UP, create_offers, sum_rows
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.vehicles import _OPTIONAL_WH
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


def start_cluster(start_time, batteries=None, **options):
    scenario = Scenario(
        grid=GridSpec(homes=600, cells=3, feeders=1, batteries=batteries),
        start_time=start_time,
        **options,
    )
    cluster = VirtualCluster(scenario, physics_step_s=2)
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(40)
    return cluster


def hold_target(cluster, target_mw, duration_s):
    for _ in range(duration_s // 10):
        cluster.run_for(10)
        report = cluster.post_target(target_mw)
    return report


def sum_stored_mwh(cluster):
    return cluster.fleet.machine.simulations[0].homes.equipment.batteries.energy_wh.sum() / 1e6


@pytest.mark.parametrize(("factor", "is_held"), [(0.9, True), (1.1, False)])
def test_capacity_brackets_the_largest_hold(factor, is_held):
    horizon_s, cluster = 1200, start_cluster("03:00")
    target_mw = factor * cluster.send_request(GetCapacity(horizon_s), Capacity).up_mw
    report = cluster.post_target(target_mw)
    kinds = report.planned_by_kind_mw
    assert kinds.battery + kinds.ev_charger == pytest.approx(target_mw, abs=1e-5)
    assert (report.exhaustion_s > horizon_s) == is_held
    report = hold_target(cluster, target_mw, horizon_s)
    assert (report.delivered_mw > 0.99 * target_mw) == is_held
    assert report.recovery_mwh == pytest.approx(target_mw * horizon_s / 3600, rel=0.2)


def test_whole_offer_that_declines_slowly_lasts_until_it_is_one_percent_lower():
    offers = create_offers(1)
    offers.available_w[0, UP, 0] = 20_000_000
    offers.sustained_w[0, UP] = 1e6 * np.array([19.95, 19.8, 15, 12, 10, 3, 0, 0])
    assert compute_exhaustion_s(sum_rows(offers), 20_000_000) == 600


def test_recovery_energy_matches_an_undispatched_twin_through_a_failover():
    field = FieldSettings(battery_state_of_charge=0.95)
    cluster, twin = (start_cluster("12:00", field=field) for _ in range(2))
    hold_target(cluster, 0.2, 300)
    cluster.kill_node(cluster.find_head_node(cluster.topology.shards[0].cell_group))
    hold_target(cluster, 0.2, 300)
    report = hold_target(cluster, 0, 700)  # recovery starts after 300 s
    twin.loop.run_until(cluster.loop.now_s)
    missing_mwh = sum_stored_mwh(twin) - sum_stored_mwh(cluster)
    assert missing_mwh < 0.7 * 0.2 * 600 / 3600  # many of the twin's batteries are full
    assert report.recovery_mwh == pytest.approx(missing_mwh, rel=0.15)


def test_downward_capacity_fits_into_the_vehicles():
    cluster = start_cluster("01:00", batteries=0)
    vehicles = cluster.fleet.machine.simulations[0].homes.equipment._vehicles
    room_mwh = (vehicles.required_wh + _OPTIONAL_WH) @ vehicles.is_scheduled / 1e6
    assert 0 < 2 * cluster.send_request(GetCapacity(7200), Capacity).down_mw <= room_mwh


def test_chargers_offer_is_not_assumed_to_last_without_a_profile():
    cluster = start_cluster("20:30", batteries=0)
    present_mw, held_mw = (cluster.send_request(GetCapacity(s), Capacity).up_mw for s in (0, 7200))
    vehicles = cluster.fleet.machine.simulations[0].homes.equipment._vehicles
    is_still_charging = vehicles.required_wh > 2 * vehicles.rating_w
    assert (
        0
        < held_mw
        < present_mw * (is_still_charging.sum() / (vehicles.required_wh > 0).sum() + 0.1)
    )


def test_extra_charging_ends_when_the_vehicles_are_full():
    no_batteries_w, no_energy_wh = np.zeros((len(LEADS_S), 0), np.float32), np.zeros(0, np.float32)
    offer_w = np.full(len(LEADS_S), 7000.0)
    forecast = OfferForecast(
        *(no_batteries_w, no_batteries_w, no_energy_wh, no_energy_wh),
        charger_offer_w=offer_w,
        charger_energy_wh=offer_w / 2,
        solar_offer_w=0 * offer_w,
    )
    held_w = 7000 * compute_sustained_fractions(forecast)
    assert held_w[0] == 7000
    assert 0.9 * 3500 < held_w[-1] * HORIZONS_S[-1] / 3600 <= 3500
