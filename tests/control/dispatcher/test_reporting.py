import numpy as np
import pytest

from cellvpp.audit.false_report import describe_inaccuracy
from cellvpp.grid.spec import GridSpec
from cellvpp.market.offers import DOWN
from cellvpp.market.shortfall import HOME_PRECISION_W
from cellvpp.numerics.arrays import EXPORT, SOLAR
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.requests import DerateFeeder
from cellvpp.simulator.field_events import CloudEdge, CutCells, EvSurge, FieldLink, RebootDevices
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.estimation.test_estimates import measure_change_mw
from tests.control.support import hold_messages, restart_every_node, start_cluster


def start_small_cluster(events, start_time="12:00", phases=1, **options):
    grid = GridSpec(homes=60, cells=2, feeders=1, ev_chargers=60, phases=phases)
    cluster = VirtualCluster(Scenario(grid=grid, events=events, start_time=start_time, **options))
    cluster.wait_until_ready()
    cluster.run_for(30)
    cluster.start_scenario()
    return cluster


def check_report(cluster, report):
    assert describe_inaccuracy(report, measure_change_mw(cluster), 60) is None


def test_shortfall_includes_the_opposing_setpoints_of_cells_that_were_just_cut_off():
    cluster = start_cluster([CutCells(at_s=0.2, cells=1, link="devices")])
    cluster.post_target(-2.0)
    for _ in range(2):
        cluster.run_for(2)
        report = cluster.post_target(0.3)
        counted_mw = report.expected_range_mw[0] + 1800 * HOME_PRECISION_W / 1e6
        assert report.shortfall_mw == pytest.approx(0.3 - counted_mw, abs=1e-5)
        assert report.shortfall_mw > 0.3 - report.delivered_mw + 0.1


def test_fallback_excludes_offline_homes_until_their_sent_lease_has_expired():
    cluster = start_cluster([CutCells(at_s=0, cells=3, link="devices")])
    cluster.run_for(4.5)
    for shard in cluster.topology.shards:  # as after a round that older telemetry did not confirm
        leases = cluster.list_heads(shard.cell_group)[-1].envelopes.offering.record.evidence.leases
        leases.earliest_expiry_s[:] -= 60
    assert cluster.post_target(-2.0).fallback_mw == 0


def test_shortfall_covers_a_cloud_over_lapsed_cells():
    cloud = CloudEdge(at_s=55, solar_systems=1440, ramp_s=0, irradiance=0.1)
    cluster = start_cluster([CutCells(at_s=0, cells=9, link="devices"), cloud])
    cluster.run_for(60)
    report = cluster.post_target(-2.0)
    assert report.fallback_mw < -2.0
    assert report.shortfall_mw >= 2.0 + measure_change_mw(cluster) > 1.9


def test_healthy_plant_has_no_shortfall():
    assert start_cluster().post_target(-2.0).shortfall_mw < 0.001


@pytest.mark.parametrize("has_failover", [False, True])
def test_small_plant_s_shortfall_allows_for_offline_homes_that_stop_charging(has_failover):
    events = [EvSurge(at_s=0, ev_chargers=60), FieldLink(at_s=20, offline=0.04)]
    cluster = start_small_cluster(events, "19:00")
    cluster.run_for(80)
    restart_every_node(cluster) if has_failover else cluster.run_for(10)
    report, precision_mw = cluster.post_target(0.02), 60 * 13.4e-6 + 0.02 * 0.02
    assert report.shortfall_mw > report.fallback_mw - precision_mw > 0.0005
    check_report(cluster, report)


def test_new_cell_head_inherits_the_lapse_to_a_negative_default():
    cluster = start_small_cluster([FieldLink(at_s=0, offline=0.5)], phases=3)
    cluster.run_for(64)
    previous_mw = cluster.post_target(0).fallback_mw
    restart_every_node(cluster)
    assert previous_mw < -0.01
    assert cluster.post_target(0).fallback_mw == pytest.approx(previous_mw, rel=0.05)


def test_report_covers_a_reboot_that_no_telemetry_has_shown():
    cluster = start_small_cluster([RebootDevices(at_s=0.1, duration_s=20, devices=30)])
    cluster.run_for(0.11)
    report = cluster.post_target(0.001)
    assert measure_change_mw(cluster) < -0.01
    check_report(cluster, report)


def test_range_covers_the_lapse_of_limits_whose_reduction_never_arrived():
    cluster = start_cluster()
    hold_messages(cluster, Envelopes)
    for feeder in range(3):
        cluster.submit_request(0, DerateFeeder(feeder, 0.1), lambda _: None)
    cluster.run_for(8)
    for shard in cluster.topology.shards:
        offering = cluster.list_heads(shard.cell_group)[-1].envelopes.offering
        state = cluster.fleet.machine.simulations[shard.id].homes.leases.state
        solar_w = offering.record.evidence.readings.preferred_w[SOLAR]
        loss_w = np.minimum(state.held_w[EXPORT], solar_w) - state.default_w[EXPORT].clip(0)
        assert (offering.record.evidence.leases.lapse_range_w[DOWN] >= loss_w).all()


def test_new_cell_head_does_not_extrapolate_the_baseline_of_a_few_homes():
    cluster = start_cluster([FieldLink(at_s=0, offline=0.997)])
    previous_mw = cluster.post_target(0).baseline_mw
    restart_every_node(cluster)
    assert cluster.post_target(0).baseline_mw == pytest.approx(previous_mw, rel=0.02)


def test_small_plant_s_delivered_power_allows_for_another_fall_of_its_offers():
    cluster = start_small_cluster([])
    assert cluster.post_target(-0.1).delivered_mw == -0.1
    report = cluster.post_target(-1.0)
    cluster.submit_request(0, DerateFeeder(0, 0.1), lambda _: None)
    cluster.run_for(12)
    derated_report = cluster.post_target(-1.0)
    assert report.delivered_mw == pytest.approx(report.expected_mw, abs=0.005)
    assert derated_report.delivered_mw > derated_report.expected_mw + 0.005


def test_doubt_about_an_unknown_response_does_not_reverse_the_delivered_power():
    grid, field = GridSpec(homes=60, cells=2, feeders=1), FieldSettings(model="realistic")
    cluster = VirtualCluster(Scenario(grid=grid, field=field))
    cluster.wait_until_ready()
    report = cluster.post_target(-0.02)
    assert report.expected_mw < report.delivered_mw == 0


def test_range_of_an_unmet_target_allows_for_the_offer_of_one_more_device():
    report = start_small_cluster([]).post_target(1.0)
    assert report.expected_range_mw[1] >= report.expected_mw + 0.005


def test_new_head_remembers_how_fast_clouds_have_moved_the_baseline():
    cluster = start_small_cluster([CloudEdge(at_s=8, duration_s=8, solar_systems=48, ramp_s=0)])
    calm_mw = np.ptp(cluster.post_target(0).baseline_range_mw)
    cluster.run_for(80)
    previous_mw = np.ptp(cluster.post_target(0).baseline_range_mw)
    restart_every_node(cluster)
    assert previous_mw > 2 * calm_mw
    assert np.ptp(cluster.post_target(0).baseline_range_mw) == pytest.approx(previous_mw, rel=0.1)
