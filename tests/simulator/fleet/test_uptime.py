import pytest

from tests.simulator.fleet import scripted_head


def test_gateway_dates_a_lease_exactly_after_a_year_of_uptime(monkeypatch):
    def compute_remaining_s(uptime_s):
        monkeypatch.setattr(scripted_head, "ORIGIN_S", uptime_s)
        head = scripted_head.ScriptedHead()
        head.renew_leases()
        (gateway,) = head.fleet.simulations[0].gateways.members.values()
        return float(gateway._expiry_s) - head.token.time_s

    assert compute_remaining_s(365 * 86_400 + 0.7) == pytest.approx(compute_remaining_s(1000.0))
