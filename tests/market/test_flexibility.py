import numpy as np

from cellvpp.market.devices import DeviceRanges, build_device_table
from cellvpp.market.flexibility import HomeLimits, compute_flexibility, create_flexibility
from cellvpp.market.offers import create_offers, sum_rows


def compute_offer(export_limit_w, import_limit_w, is_offering=True):
    """A home with 1 kW of load, an idle 3 kW battery, an EV at 2 kW and 8 kW of solar."""
    rating_w = np.ones(1, np.int32)
    table = build_device_table(np.array([0, 1], np.int32), rating_w, rating_w, rating_w)
    ranges_w = np.array([[0, -2000, 8000], [-3000, -7000, 0], [3000, -1000, 8000]], np.int32)
    limits_w = np.array([[export_limit_w], [import_limit_w]], np.int32)
    homes = HomeLimits(
        np.array([is_offering]),
        np.array([1000], np.int32),
        limits_w,
        np.array([[1500], [1500]], np.int32),
    )
    offers = create_offers(1)
    compute_flexibility(
        table, DeviceRanges(*ranges_w), homes, np.array([True]), create_flexibility(table), offers
    )
    return offers.available_w[0].tolist(), sum_rows(offers)


def test_wide_envelope_offers_each_device_range():
    available_w, totals = compute_offer(20_000, 20_000)
    assert available_w == [[3000, 1000, 0], [3000, 5000, 8000]]
    assert (totals.baseline_w, totals.lapse_change_w) == (5000, -3500)


def test_room_in_the_envelope_goes_to_the_cheapest_device():
    available_w, _ = compute_offer(6000, 3000)
    assert available_w == [[1000, 0, 0], [3000, 5000, 1000]]


def test_baseline_charges_the_battery_to_meet_the_export_limit():
    available_w, totals = compute_offer(3000, 20_000)
    assert totals.baseline_w == 3000
    assert available_w == [[0, 0, 0], [1000, 5000, 8000]]


def test_home_without_a_lease_offers_nothing():
    available_w, totals = compute_offer(20_000, 20_000, is_offering=False)
    assert not np.any(available_w)
    assert totals.leased_home_count == 0
