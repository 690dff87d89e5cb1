"""A site meter that repeats its last reading while the load falls."""

import numpy as np

from cellvpp.gateways.sunspec.meter_trust import MeterTrust
from tests.gateways.sunspec.test_meter_trust import EXPORT_LIMIT_W, step_battery
from tests.known_issues import mark_known_issue

SETTLE_S, TOLERANCE_W = 15, 50


@mark_known_issue("K14: a stuck meter is trusted until a probe refutes it")
def test_export_returns_to_its_limit_if_the_load_falls_behind_a_stuck_meter():
    """The load falls from 3,000 to 1,000 W at 100 s."""
    trust, battery_w, excess_w = MeterTrust(False, 1.0, 0.0), 0.0, []
    for time_s in range(300):
        if time_s < 100:
            reading_w = battery_w - 3000 + time_s % 3
        else:
            excess_w.append(battery_w - 1000 - EXPORT_LIMIT_W)
        battery_w = step_battery(trust, time_s, battery_w, reading_w, EXPORT_LIMIT_W, 9000, 1)
    assert np.max(excess_w[SETTLE_S:]) <= TOLERANCE_W
