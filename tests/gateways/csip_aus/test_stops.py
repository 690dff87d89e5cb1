"""A stop outlasts a restart of the gateway, and ends when it is lifted."""

import pytest

from cellvpp.numerics.arrays import NO_GENERATION_W, UNKNOWN
from checks.harness.csip_aus import (
    CLIENT,
    DEVICE_ROLE,
    OTHER_CLIENT,
    Gateway,
    encode_settings,
)
from tests.gateways.csip_aus.test_voltages import post_voltages

ENERGISE = "08"


def test_restarted_gateway_keeps_a_stop_until_a_round_lifts_it(tmp_path):
    gateway = Gateway(tmp_path)
    gateway.send_lease(1, export_w=NO_GENERATION_W, default_export_w=NO_GENERATION_W)
    gateway.get_default()
    gateway.send_response()

    gateway = Gateway(tmp_path, now_s=gateway.now_s + 10)

    for _ in range(2):
        assert gateway.get_default().DERControlBase_.opModGenLimW.value == 0
        assert gateway.get_telemetry().default_export_w[0] == NO_GENERATION_W
    gateway.send_lease(2, export_w=0, default_export_w=0)
    assert gateway.get_default().DERControlBase_.opModGenLimW.value == 5000


def test_home_whose_register_has_not_arrived_is_not_energised(tmp_path):
    gateway = Gateway(tmp_path, (OTHER_CLIENT, CLIENT))
    settings = encode_settings(5000, modes=ENERGISE)
    gateway.send_request("PUT", f"/edev/{CLIENT}/der/settings", settings)

    gateway = Gateway(tmp_path, (OTHER_CLIENT, CLIENT), gateway.now_s, home_count=1)

    assert gateway.get_default().DERControlBase_.opModEnergize is False


@pytest.mark.parametrize("voltage_v", [0, 2])
def test_voltage_of_a_disconnected_inverter_is_unknown(tmp_path, voltage_v):
    gateway = Gateway(tmp_path)
    gateway.list_controls()
    post_voltages(gateway, "0B", DEVICE_ROLE, [voltage_v])
    assert gateway.get_telemetry().voltage_mpu[0] == UNKNOWN
