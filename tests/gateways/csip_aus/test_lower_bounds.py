"""A capped inverter whose reading is only a lower bound on its available power."""

import pytest

from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import PREFERRED_OUTDATED
from tests.gateways.csip_aus.test_offers import create_gateway, run_polls
from tests.known_issues import mark_known_issue


@mark_known_issue("only a higher limit outdates a lower bound")
def test_lower_bound_is_outdated_when_a_higher_load_would_allow_more_generation(tmp_path):
    """Without its cap, the inverter could now generate 4,500 W inside the same limit."""
    gateway = create_gateway(tmp_path, 1, solar_w=5000)
    run_polls(gateway, 0, [2000], export_w=2000)
    run_polls(gateway, 0, [0], export_w=2000, generation_cap_w=0)
    telemetry = run_polls(gateway, 2500, [0], export_w=2000, generation_cap_w=0)
    assert telemetry.cap_flags[0] & PREFERRED_OUTDATED


def test_reading_at_a_cap_above_the_estimate_keeps_the_estimate(tmp_path):
    """The head raises a cap above the estimate when the direct homes' irradiance rises."""
    gateway = create_gateway(tmp_path, 1, solar_w=5000)
    run_polls(gateway, 0, [750])
    run_polls(gateway, 0, [0], count=1, generation_cap_w=0)
    telemetry = run_polls(gateway, 0, [1800], generation_cap_w=1800)
    assert (telemetry.preferred_w[0], telemetry.preferred_age_ms[0]) == (750, 1_200_000)


@pytest.mark.parametrize(("old_cap_w", "new_cap_w"), [(0, 1800), (1800, 0)])
def test_reading_between_two_caps_keeps_the_estimate(tmp_path, old_cap_w, new_cap_w):
    gateway = create_gateway(tmp_path, 1, solar_w=5000)
    run_polls(gateway, 0, [750])
    run_polls(gateway, 0, [old_cap_w], generation_cap_w=old_cap_w)
    gateway.send_lease(int(gateway.now_s), export_w=5000, generation_cap_w=new_cap_w)
    gateway.send_response()
    gateway.now_s += 2
    gateway.send_reading(1200)
    gateway.send_powers("D0", 1200)
    assert gateway.get_telemetry().preferred_w[0] == 750


@pytest.mark.parametrize("reading_w", [1200, 3000], ids=["below the cap", "ignores the cap"])
def test_reading_away_from_a_cap_above_the_estimate_replaces_the_estimate(tmp_path, reading_w):
    gateway = create_gateway(tmp_path, 1, solar_w=5000)
    run_polls(gateway, 0, [750])
    run_polls(gateway, 0, [0], generation_cap_w=0)
    telemetry = run_polls(gateway, 0, [reading_w], generation_cap_w=1800)
    assert (telemetry.preferred_w[0], telemetry.preferred_age_ms[0]) == (reading_w, UNKNOWN)
