"""The offers of a home with an unresponsive battery, whose import limit bounds its devices."""

import numpy as np
import pytest

from cellvpp.control.cell.tracking.compliance import TEST_PERIOD_S, ComplianceMonitor
from cellvpp.market.devices import DeviceRanges, build_device_table
from cellvpp.market.flexibility import HomeLimits, compute_flexibility, create_flexibility
from cellvpp.market.offers import DOWN, create_offers
from cellvpp.numerics.arrays import BATTERY


def create_powers(*values):
    return np.array(values, np.int32)


@pytest.mark.parametrize(
    ("solar_w", "now_s", "expected_w"),
    [(3000, TEST_PERIOD_S / 2, 1500), (900, TEST_PERIOD_S / 2, 900), (3000, 0, 1000)],
    ids=["envelope bounds it", "range bounds it", "battery is under test"],
)
def test_solar_offers_the_headroom_of_an_unresponsive_battery(solar_w, now_s, expected_w):
    rating_w = create_powers(5000)
    table = build_device_table(create_powers(0, 1), rating_w, create_powers(0), rating_w)
    powers = DeviceRanges(
        create_powers(500 - solar_w, solar_w), create_powers(-5000, 0), create_powers(5000, solar_w)
    )
    is_offering, limits_w = np.ones(1, np.bool_), create_powers([0], [1000])
    homes = HomeLimits(is_offering, create_powers(500), limits_w, limits_w)
    flexibility, offers = create_flexibility(table), create_offers(1)
    compute_flexibility(table, powers, homes, is_offering, flexibility, offers)
    assert offers.available_w[0, DOWN].tolist() == [1500, 0, 0]
    monitor = ComplianceMonitor(table)
    monitor.restore_flags(np.array([1 << BATTERY], np.uint8))
    monitor.choose_test_setpoints(flexibility, now_s)

    for _ in range(2):  # a head repeats the call after it has compared readings
        offers = monitor.withdraw_offers(powers, flexibility, offers)
        assert offers.available_w[0, DOWN].tolist() == [0, 0, expected_w]
        assert flexibility.device_w[DOWN].tolist() == [0, expected_w]
