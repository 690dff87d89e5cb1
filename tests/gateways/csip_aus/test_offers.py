"""A home offers only the power that a block would remove, as far as its readings show it."""

import numpy as np
import pytest

from cellvpp.numerics.arrays import UNKNOWN
from checks.harness.csip_aus import DEVICE_ROLE, Gateway


def create_gateway(tmp_path, meter_count, **ratings_w):
    gateway = Gateway(tmp_path, home_count=2)
    gateway.send_register(0, 2, **{name: np.int32([w, 0]) for name, w in ratings_w.items()})
    gateway.set_home_settings(device_sign=1)
    for index in range(meter_count):
        gateway.add_meter(f"D{index}", DEVICE_ROLE)
    gateway.get_default()
    return gateway


def run_polls(gateway, load_w, device_powers_w, count=3, export_w=5000):
    """Return the telemetry after `count` polls with an import limit of 1,500 W."""
    for _ in range(count):
        gateway.send_lease(int(gateway.now_s), export_w=export_w)
        gateway.send_response()
        gateway.now_s += 300
        gateway.send_reading(sum(device_powers_w) - load_w)
        for index, power_w in enumerate(device_powers_w):
            gateway.send_powers(f"D{index}", power_w)
    return gateway.get_telemetry()


@pytest.mark.parametrize(
    ("meter_count", "ratings_w"),
    [(0, {}), (1, {"ev_charger_w": 3000}), (1, {"battery_w": 3000})],
    ids=["site meter", "solar and charger", "solar and battery"],
)
def test_net_reading_makes_no_offer(tmp_path, meter_count, ratings_w):
    gateway = create_gateway(tmp_path, meter_count, **ratings_w)
    telemetry = run_polls(gateway, 0 if meter_count else -1000, [1000] * meter_count)
    assert telemetry.preferred_w[-2] == 1000  # the solar of the first home
    assert (telemetry.minimum_w == UNKNOWN).all() and (telemetry.maximum_w == UNKNOWN).all()


def test_solar_and_charger_with_their_own_meters_offer_their_gross_powers(tmp_path):
    gateway = create_gateway(tmp_path, 2, ev_charger_w=3600)
    telemetry = run_polls(gateway, 0, [4000, -3000])
    assert telemetry.minimum_w[:2].tolist() == [-3000, 0]
    assert telemetry.maximum_w[:2].tolist() == [0, 4000]


@pytest.mark.parametrize(
    ("load_w", "charging_w", "expected_maximum_w"), [(2000, 0, UNKNOWN), (500, 1000, 0)]
)
def test_charger_at_the_import_limit_offers_only_if_it_charges(
    tmp_path, load_w, charging_w, expected_maximum_w
):
    gateway = create_gateway(tmp_path, 1, solar_w=0, ev_charger_w=3600)
    telemetry = run_polls(gateway, load_w, [-charging_w])
    assert (telemetry.preferred_w[0], telemetry.maximum_w[0]) == (-3600, expected_maximum_w)
    assert telemetry.import_limit_includes_load.all()


@pytest.mark.parametrize(
    ("meter_count", "generation_w", "expected"),
    [(1, 1200, (1200, 0)), (1, 2500, (5000, 1)), (0, 1200, (700, 1))],
    ids=["below its limit", "at its limit", "no device meter"],
)
def test_solar_power_that_is_not_measured_is_marked_as_hidden(
    tmp_path, meter_count, generation_w, expected
):
    gateway = create_gateway(tmp_path, meter_count)
    load_w = 500 if meter_count else 500 - generation_w
    telemetry = run_polls(gateway, load_w, [generation_w] * meter_count, export_w=2000)
    assert (telemetry.preferred_w[0], telemetry.is_solar_hidden[0]) == expected
