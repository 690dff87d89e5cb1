"""The estimate for unmetered homes in `metered_net_export_mw`."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.estimation.meters import sum_readings
from cellvpp.grid.spec import GridSpec
from cellvpp.market.offers import create_offers, sum_rows
from cellvpp.protocol.gateway_frames import MeterReading
from cellvpp.protocol.messages import (
    METERED_COLUMN_COUNT,
    METERED_HOME_COUNT,
    METERED_NET_EXPORT,
    METERED_OFFLINE_LEASED,
)
from cellvpp.simulator.field_events import CutCells, FieldLink
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.estimation.test_estimates import measure_net_export_mw, read_metered_report
from tests.control.support import start_cluster
from tests.simulator.virtual.clusters import EXTENSION_S


@pytest.mark.parametrize("leased_count", [96, 0], ids=["fresh offers", "inherited totals"])
def test_unmetered_homes_stay_on_their_defaults_while_meters_lag_a_lower_envelope(leased_count):
    power_w, totals = np.zeros((1, METERED_COLUMN_COUNT), np.int64), sum_rows(create_offers(1))
    power_w[0, [METERED_NET_EXPORT, METERED_HOME_COUNT]] = 96 * 3000, 96
    totals = totals._replace(
        baseline_w=100 * 1200, lapse_change_w=-100 * 200, leased_home_count=leased_count
    )
    entry = sum_readings(1, [SimpleNamespace(power_w=power_w)], 100, totals)
    assert 1e6 * entry.net_export_mw == pytest.approx(96 * 3000 + 4 * 1000)


def test_unmetered_homes_count_inside_their_envelopes_until_they_lapse():
    cluster = start_cluster([FieldLink(at_s=12, offline=0.04)])
    cluster.post_target(0)
    cluster.run_for(14)
    report = read_metered_report(cluster, cluster.post_target(0))
    assert report.metered_home_fraction < 0.97
    assert report.metered_net_export_mw == pytest.approx(measure_net_export_mw(cluster), abs=0.02)


def test_lapsed_homes_stay_on_their_defaults_while_metered_homes_have_no_offers():
    power_w, totals = np.zeros((1, METERED_COLUMN_COUNT), np.int64), sum_rows(create_offers(1))
    power_w[0, [METERED_NET_EXPORT, METERED_HOME_COUNT]] = 96 * 2000, 96
    totals = totals._replace(
        baseline_w=96 * 2000 + 4 * 1000,
        lapse_change_w=-96 * 1000,
        unreachable_lapse_change_w=-48 * 1000,
        leased_home_count=48,
    )
    entry = sum_readings(1, [SimpleNamespace(power_w=power_w)], 100, totals)
    assert 1e6 * entry.net_export_mw == pytest.approx(96 * 2000 + 4 * 1000)


def test_lapsed_homes_stay_on_their_defaults_when_their_cells_return():
    lapsed_s = 24 + EXTENSION_S
    cut = CutCells(at_s=lapsed_s, duration_s=10, cells=6)
    cluster = start_cluster([FieldLink(at_s=0, offline=0.04), cut])
    cluster.run_for(lapsed_s + 9)
    packets = []
    cluster.network.add_observer(MeterReading, packets.append)
    report = read_metered_report(cluster, cluster.post_target(0))
    assert report.unavailable_cell_count == 6

    frames = [each.message for each in packets if each.message.sequence == report.sequence]
    metered_w = sum({(f.shard, f.gateway): f.net_export_w.sum() for f in frames}.values())
    offline_count = 1800 * (1 - report.metered_home_fraction)
    assert 0 < (1e6 * report.metered_net_export_mw - metered_w) / offline_count < 1000


@pytest.mark.parametrize("link", ["devices", "feeder"])
def test_cut_cell_counts_inside_its_envelopes_until_it_lapses(link):
    cut = CutCells(at_s=0, cells=1, link=link)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=1800, cells=30, feeders=3), events=[cut]))
    cluster.wait_until_ready()
    cluster.run_for(30)
    cluster.start_scenario()
    cluster.feeder_links.set_cuts([cut] if link == "feeder" else [])
    cluster.run_for(5)
    report = read_metered_report(cluster, cluster.post_target(0))
    assert report.metered_home_fraction < 0.98
    assert report.metered_net_export_mw == pytest.approx(measure_net_export_mw(cluster), abs=0.03)


def test_live_leases_of_offline_homes_and_of_a_silent_shard_add_to_their_defaults():
    power_w, totals = np.zeros((1, METERED_COLUMN_COUNT), np.int64), sum_rows(create_offers(1))
    power_w[0, [METERED_NET_EXPORT, METERED_HOME_COUNT]] = 96 * 2000, 96
    power_w[0, METERED_OFFLINE_LEASED] = 700
    totals = totals._replace(baseline_w=100 * 2000, lapse_change_w=-100 * 1000)
    entry = sum_readings(1, [SimpleNamespace(power_w=power_w)], 100, totals, missing_leased_w=3000)
    assert 1e6 * entry.net_export_mw == pytest.approx(96 * 2000 + 4 * 1000 + 700 + 3000)
