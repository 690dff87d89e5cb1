"""A capped inverter whose last uncapped reading was at its export limit."""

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
