"""The estimate for unmetered homes in `metered_net_export_mw`."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.estimation.meters import sum_readings
from cellvpp.market.offers import create_offers, sum_rows
from cellvpp.protocol.messages import METERED_HOME_COUNT, METERED_NET_EXPORT
from cellvpp.simulator.field_events import FieldLink
from tests.control.estimation.test_estimates import measure_net_export_mw, read_metered_report
from tests.control.support import start_cluster
from tests.known_issues import mark_known_issue


@pytest.mark.parametrize("leased_count", [96, 0], ids=["fresh offers", "inherited totals"])
def test_unmetered_homes_stay_on_their_defaults_while_meters_lag_a_lower_envelope(leased_count):
    power_w, totals = np.zeros((1, 4), np.int64), sum_rows(create_offers(1))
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


@mark_known_issue("unmetered homes get the mean lease of all that the offers show as unreachable")
def test_lapsed_homes_stay_on_their_defaults_while_metered_homes_have_no_offers():
    power_w, totals = np.zeros((1, 4), np.int64), sum_rows(create_offers(1))
    power_w[0, [METERED_NET_EXPORT, METERED_HOME_COUNT]] = 96 * 2000, 96
    totals = totals._replace(
        baseline_w=96 * 2000 + 4 * 1000,
        lapse_change_w=-96 * 1000,
        unreachable_lapse_change_w=-48 * 1000,
        leased_home_count=48,
    )
    entry = sum_readings(1, [SimpleNamespace(power_w=power_w)], 100, totals)
    assert 1e6 * entry.net_export_mw == pytest.approx(96 * 2000 + 4 * 1000)
