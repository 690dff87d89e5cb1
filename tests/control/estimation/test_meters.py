"""The estimate for unmetered homes in `metered_net_export_mw`."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.estimation.meters import sum_readings
from cellvpp.market.offers import BASELINE_W, LAPSE_CHANGE_W, LEASED_HOME_COUNT, TOTAL_COUNT
from cellvpp.protocol.messages import METERED_HOME_COUNT, METERED_NET_EXPORT


@pytest.mark.parametrize("leased_count", [96, 0], ids=["fresh offers", "inherited totals"])
def test_unmetered_homes_stay_on_their_defaults_while_meters_lag_a_lower_envelope(leased_count):
    power_w, totals = np.zeros((1, 3), np.int64), np.zeros(TOTAL_COUNT, np.int64)
    power_w[0, [METERED_NET_EXPORT, METERED_HOME_COUNT]] = 96 * 3000, 96
    totals[[BASELINE_W, LAPSE_CHANGE_W, LEASED_HOME_COUNT]] = 100 * 1200, -100 * 200, leased_count
    entry = sum_readings(1, [SimpleNamespace(power_w=power_w)], 100, totals)
    assert 1e6 * entry.net_export_mw == pytest.approx(96 * 3000 + 4 * 1000)
