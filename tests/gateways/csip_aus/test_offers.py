"""A home offers only the power that a cap would remove, as far as its readings show it."""

import numpy as np
import pytest

from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import (
    CAP_UNCONFIRMED,
    LEASED,
    PREFERRED_LOWER_BOUND,
    PREFERRED_OUTDATED,
)
from checks.harness.csip_aus import DEVICE_ROLE, Gateway


def create_gateway(tmp_path, meter_count, **ratings_w):
    gateway = Gateway(tmp_path, home_count=2)
    gateway.send_register(0, 2, **{name: np.int32([w, 0]) for name, w in ratings_w.items()})
    for index in range(meter_count):
        gateway.add_meter(f"D{index}", DEVICE_ROLE)
    gateway.get_default()
    return gateway


def run_polls(gateway, load_w, device_powers_w, count=3, export_w=5000, **caps_w):
    """Return the telemetry after `count` polls with an import limit of 1,500 W."""
    for _ in range(count):
        gateway.send_lease(int(gateway.now_s), export_w=export_w, **caps_w)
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
    ("ratings_w", "power_w", "cap_name"),
    [
        ({"solar_w": 5000}, 1000, "generation_cap_w"),
        ({"solar_w": 0, "ev_charger_w": 3600}, -1000, "load_cap_w"),
    ],
)
def test_power_that_a_cap_hides_has_its_age_also_after_a_restart(
    tmp_path, ratings_w, power_w, cap_name
):
    gateway = create_gateway(tmp_path, 1, **ratings_w)
    assert run_polls(gateway, 0, [power_w]).preferred_age_ms[0] == UNKNOWN

    telemetry = run_polls(gateway, 0, [0], **{cap_name: 0})
    assert (telemetry.preferred_w[0], telemetry.preferred_age_ms[0]) == (power_w, 900_000)

    gateway = Gateway(tmp_path, now_s=gateway.now_s, home_count=2)
    gateway.send_register(0, 2, **{name: np.int32([w, 0]) for name, w in ratings_w.items()})
    telemetry = gateway.get_telemetry()
    assert (telemetry.preferred_w[0], telemetry.preferred_age_ms[0]) == (power_w, 901_000)

    telemetry = run_polls(gateway, 0, [0])
    assert (telemetry.preferred_w[0], telemetry.preferred_age_ms[0]) == (0, UNKNOWN)


@pytest.mark.parametrize(
    ("ratings_w", "power_w", "rating_w", "cap_name"),
    [
        ({"solar_w": 8000}, 5000, 8000, "generation_cap_w"),
        ({"solar_w": 0, "ev_charger_w": 3600}, -1500, -3600, "load_cap_w"),
    ],
)
def test_capped_device_that_was_at_its_limit_reports_its_reading_as_a_lower_bound(
    tmp_path, ratings_w, power_w, rating_w, cap_name
):
    gateway = create_gateway(tmp_path, 1, **ratings_w)
    telemetry = run_polls(gateway, 0, [power_w])
    assert (telemetry.preferred_w[0], telemetry.cap_flags[0]) == (rating_w, 0)

    for reading_w in (power_w, 0, 0):
        telemetry = run_polls(gateway, 0, [reading_w], count=1, **{cap_name: 0})
        assert telemetry.preferred_w[0] == power_w
        assert telemetry.cap_flags[0] == PREFERRED_LOWER_BOUND

    telemetry = run_polls(gateway, 0, [power_w // 2])
    assert (telemetry.preferred_w[0], telemetry.cap_flags[0]) == (power_w // 2, 0)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_caps_without_a_response_are_reported_as_unconfirmed(tmp_path, has_restarted):
    gateway = create_gateway(tmp_path, 1)
    run_polls(gateway, 0, [3000])
    for _ in range(4):  # beyond the end of the last started control
        gateway.send_lease(int(gateway.now_s), export_w=6000, generation_cap_w=0)
        gateway.list_controls()
        gateway.now_s += 300
        if has_restarted:
            gateway = Gateway(tmp_path, now_s=gateway.now_s, home_count=2)
        gateway.send_reading(0)
        gateway.send_powers("D0", 0)
        telemetry = gateway.get_telemetry()
        assert (telemetry.status[0], telemetry.generation_cap_w[0]) == (LEASED, 0)
        assert (telemetry.preferred_w[0], telemetry.cap_flags[0]) == (3000, CAP_UNCONFIRMED)
        assert telemetry.export_limit_w[0] <= 5000
        assert telemetry.settled_sequence[0] < 900

    telemetry = run_polls(gateway, 0, [0], count=1, generation_cap_w=0)
    assert (telemetry.preferred_w[0], telemetry.cap_flags[0]) == (3000, 0)


def test_cap_stays_as_unconfirmed_if_the_control_that_lifts_it_has_no_response(tmp_path):
    gateway = create_gateway(tmp_path, 1)
    run_polls(gateway, 0, [3000])
    run_polls(gateway, 0, [0], generation_cap_w=0)
    gateway.send_lease(int(gateway.now_s), export_w=5000)
    gateway.list_controls()
    gateway.now_s += 5

    telemetry = gateway.get_telemetry()
    assert (telemetry.generation_cap_w[0], telemetry.cap_flags[0]) == (0, CAP_UNCONFIRMED)


@pytest.mark.parametrize(("export_w", "is_outdated"), [(2000, False), (2300, False), (5000, True)])
def test_lower_bound_is_outdated_from_a_rise_of_its_limit_until_an_uncapped_reading(
    tmp_path, export_w, is_outdated
):
    gateway = create_gateway(tmp_path, 1, solar_w=5000)
    run_polls(gateway, 0, [2000], export_w=2000)
    telemetry = run_polls(gateway, 0, [0], export_w=2000, generation_cap_w=0)
    assert telemetry.cap_flags[0] == PREFERRED_LOWER_BOUND

    for _ in range(2):
        telemetry = run_polls(gateway, 0, [0], export_w=export_w, generation_cap_w=0)
        assert telemetry.cap_flags[0] == PREFERRED_LOWER_BOUND | is_outdated * PREFERRED_OUTDATED

    run_polls(gateway, 0, [4500])
    telemetry = run_polls(gateway, 0, [0], generation_cap_w=0)
    assert (telemetry.preferred_w[0], telemetry.cap_flags[0]) == (4500, 0)


def test_lower_bound_that_was_read_after_a_fast_ramp_is_not_outdated(tmp_path):
    gateway = create_gateway(tmp_path, 1, solar_w=8000)
    run_polls(gateway, 0, [2000], export_w=2000)
    run_polls(gateway, 0, [5000], count=1)
    telemetry = run_polls(gateway, 0, [0], generation_cap_w=0)
    assert (telemetry.preferred_w[0], telemetry.cap_flags[0]) == (5000, PREFERRED_LOWER_BOUND)
