"""The ramp rate for a client that ramps its limits in software, by its inverter's rating."""

import numpy as np
import pytest

from cellvpp.protocol.home_faults import SLOW_RAMP
from checks.harness.csip_aus import CLIENT, TERMS, Gateway, encode_settings


def test_limit_of_6600_w_on_a_5000_w_inverter_ramps_to_zero_within_settle_s(tmp_path):
    gateway = Gateway(tmp_path, home_count=2)
    gateway.send_register(0, 2, solar_w=np.int32([6600, 0]))
    gateway.send_request("PUT", f"/edev/{CLIENT}/der/settings", encode_settings(5000))
    gateway.send_lease(1, export_w=6600)
    limit = gateway.list_controls()[0].DERControlBase_.opModExpLimW
    assert limit.value * 10**limit.multiplier == 6600
    assert 6600 / (5000 * gateway.get_default().setGradW / 10_000) <= TERMS.settle_s


@pytest.mark.parametrize(
    ("ramp_rate", "expected_limit_w", "expected_faults"),
    [(0, 5000, 0), (27, 5000, 0), (10, 3500, SLOW_RAMP), (1, 1700, SLOW_RAMP)],
)
def test_ramp_to_the_default_at_the_clients_own_rate_fits_settle_s(
    tmp_path, ramp_rate, expected_limit_w, expected_faults
):
    """In the schema, `setGradW` is in 0.01% of `setMaxW` per second, and 0 means no limit."""
    gateway = Gateway(tmp_path)
    gateway.send_request("PUT", f"/edev/{CLIENT}/der/settings", encode_settings(5000, ramp_rate))
    gateway.send_lease(1, export_w=5000, default_export_w=1500)

    assert gateway.list_controls()[0].DERControlBase_.opModExpLimW.value == expected_limit_w
    assert gateway.get_telemetry().faults[0] == expected_faults
