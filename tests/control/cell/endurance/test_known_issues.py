"""Capacity over a horizon, and `recovery_mwh`, against the true energy of the batteries."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.market.endurance import (
    HOLD_TOLERANCE,
    LEADS_S,
    OfferForecast,
    compute_sustained_fractions,
    limit_to_horizon,
)
from cellvpp.market.offers import DOWN, create_offers, sum_rows
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import SOLAR
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.cell.endurance.test_estimator import sum_stored_mwh
from tests.control.dispatcher.resources.support import (
    hold_targets,
    list_reports,
    measure_change_mw,
    set_resource,
    set_schedule,
)
from tests.control.dispatcher.schedule.support import create_block
from tests.known_issues import mark_known_issue

GRID = GridSpec(homes=200, batteries=60, ev_chargers=0, cells=2, feeders=2)


def start_cluster(start_time, grid=GRID, planning=None, **field):
    scenario = Scenario(
        grid=grid,
        planning=planning or Planning(),
        start_time=start_time,
        field=FieldSettings(**field),
    )
    cluster = VirtualCluster(scenario, physics_step_s=2, shard_count=1)
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(25)
    return cluster


def write_unequal_feeders(directory):
    """The batteries of feeder 0 have 2 kWh, and those of feeder 1 have 20 kWh."""
    buses = ["name,voltage_kv,source_voltage_pu"]
    branches = ["name,from_bus,to_bus,resistance_ohm,reactance_ohm,rating_kva"]
    homes = ["name,bus,battery_kw,battery_kwh"]
    for feeder, battery_kwh in enumerate((2, 20)):
        buses += [f"source{feeder},11,1.0", f"lv{feeder},0.415,"]
        branches.append(f"transformer{feeder},source{feeder},lv{feeder},0.005,0.002,1000")
        homes += [f"home-{feeder}-{index},lv{feeder},5,{battery_kwh}" for index in range(20)]
    for name, rows in (("buses", buses), ("branches", branches), ("homes", homes)):
        (directory / f"{name}.csv").write_text("\n".join(rows) + "\n")
    return prepare_grid(GridSpec(network=str(directory)), Planning(), directory)


def start_unequal_resources(directory):
    """It is night and no home has a charger, so only batteries offer power."""
    cluster = start_cluster("01:00", *write_unequal_feeders(directory), battery_state_of_charge=0.8)
    set_resource(cluster, "north", 0)
    cluster.run_for(8)
    return cluster


@mark_known_issue("the offer under a reserve omits the owners' own use and the taper")
def test_capacity_under_a_reserve_can_be_held_for_its_horizon():
    horizon_s, cluster = 300, start_cluster("19:00", battery_state_of_charge=0.8)
    reserve_mwh = cluster.send_request(GetCapacity(), Capacity).stored_mwh - 0.01
    set_schedule(cluster, "default", minimum_stored_mwh=reserve_mwh)
    up_mw = cluster.send_request(GetCapacity(horizon_s), Capacity).up_mw
    block = create_block(cluster, 0, horizon_s, export_change_mw=up_mw)
    set_schedule(cluster, "default", block, minimum_stored_mwh=reserve_mwh)
    cluster.run_for(horizon_s - 80)

    assert measure_change_mw(cluster, "default") >= 0.95 * up_mw


@mark_known_issue("one set of sustained fractions covers every resource of a shard")
def test_capacity_of_a_resource_for_an_hour_fits_into_its_stored_energy(tmp_path):
    capacity = start_unequal_resources(tmp_path).send_request(GetCapacity(3600, "north"), Capacity)

    assert capacity.up_mw <= capacity.stored_mwh


def test_recovery_energy_of_a_resource_omits_the_charging_of_another(tmp_path):
    cluster = start_unequal_resources(tmp_path)
    report = hold_targets(cluster, 10, north=0.03, default=-0.06)["north"]
    sold_mwh = sum(each.delivered_mw for each in list_reports(cluster, "north")) * 4 / 3600

    assert report.recovery_mwh == pytest.approx(sold_mwh, rel=0.3)


def test_recovery_energy_includes_what_a_block_takes_from_polled_batteries():
    field = {"battery_state_of_charge": 0.5, "polled_battery_fraction": 0.9, "poll_interval_s": 20}
    cluster, twin = (start_cluster("03:00", **field) for _ in range(2))
    set_schedule(cluster, "default", create_block(cluster, 0, export_change_mw=0.1))
    cluster.run_for(80)
    twin.loop.run_until(cluster.loop.now_s)
    taken_mwh = sum_stored_mwh(twin) - sum_stored_mwh(cluster)

    assert list_reports(cluster, "default")[-1].recovery_mwh == pytest.approx(taken_mwh, rel=0.3)


@mark_known_issue("K35: interpolation overstates the power where its curve bends between horizons")
def test_capacity_between_two_horizons_can_be_held():
    """Solar power is the whole offer. It halves between the horizons of 1,200 and 1,800 s."""
    no_batteries_w, no_energy_wh = np.zeros((len(LEADS_S), 0), np.float32), np.zeros(0, np.float32)
    solar_w, no_chargers = np.interp(LEADS_S, (1200, 1300), (1e6, 0.5e6)), 0 * LEADS_S
    forecast = OfferForecast(
        *(no_batteries_w, no_batteries_w, no_energy_wh, no_energy_wh),
        *(no_chargers, no_chargers, solar_w),
    )
    offers = create_offers(1)
    offers.available_w[0, DOWN, SOLAR] = solar_w[0]
    offers.sustained_w[0, DOWN] = solar_w[0] * compute_sustained_fractions(forecast)

    offered_w = limit_to_horizon(sum_rows(offers), 1400)[DOWN].sum()

    assert offered_w <= (1 + HOLD_TOLERANCE) * solar_w[LEADS_S <= 1400].min()
