"""A client that supports `opModFixedVar` is sent 0 var in place of its volt-var response."""

from importlib.resources import files

import pytest
from lxml import etree

from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.protocol.gateway_frames import VOLT_VAR_DISABLED
from checks.harness.csip_aus import CLIENT, TERMS, Gateway, encode_document

FIXED_VAR_MODES, OTHER_MODES = "00000048", "07FFFFBF"


def send_modes(gateway, modes):
    content = (
        f"<modesSupported>{modes}</modesSupported>"
        "<rtgMaxW><multiplier>0</multiplier><value>5000</value></rtgMaxW><type>4</type>"
    )
    body = encode_document("DERCapability", content)
    gateway.send_request("PUT", f"/edev/{CLIENT}/der/capability", body)


def settle_lease(gateway, sequence):
    gateway.send_lease(sequence, export_w=1000 + sequence)
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    assert gateway.send_reading(0) == sequence


def is_reported_disabled(gateway):
    return gateway.get_telemetry().capabilities[0] & VOLT_VAR_DISABLED


def test_zero_var_is_in_the_default_and_each_control_after_a_restart(tmp_path):
    gateway = Gateway(tmp_path)
    previous_mrid = gateway.get_default().mRID
    send_modes(gateway, FIXED_VAR_MODES)
    assert gateway.get_default().mRID != previous_mrid

    gateway = Gateway(tmp_path)
    gateway.send_lease(
        1, export_w=4000, block_start_ms=0, block_end_ms=300_000, block_export_limit_w=700
    )

    for control in (gateway.get_default(), *gateway.list_controls()):
        assert control.DERControlBase_.opModFixedVar.value == 0


def test_control_with_zero_var_follows_the_ieee_schema(tmp_path):
    schemas = pytest.importorskip("py20305.schemas")
    schema = etree.XMLSchema(etree.parse(str(files(schemas) / "sep2_schema_2018.xsd")))
    gateway = Gateway(tmp_path)
    send_modes(gateway, FIXED_VAR_MODES)
    gateway.send_lease(
        1, export_w=4000, block_start_ms=0, block_end_ms=300_000, block_export_limit_w=700
    )

    document = etree.fromstring(gateway.send_request("GET", f"/edev/{CLIENT}/derc"))

    etree.strip_elements(document, "{https://csipaus.org/ns}*")
    schema.assertValid(document)


def test_other_clients_get_no_var_setpoint_and_keep_their_reserve(tmp_path):
    gateway = Gateway(tmp_path)
    send_modes(gateway, OTHER_MODES)
    assert gateway.get_default().DERControlBase_.opModFixedVar is None

    settle_lease(gateway, 1)

    assert not is_reported_disabled(gateway)


def test_response_counts_as_disabled_once_the_default_is_fetched_and_a_control_settles(tmp_path):
    gateway = Gateway(tmp_path)
    gateway.get_default()
    send_modes(gateway, FIXED_VAR_MODES)
    gateway.send_lease(1, export_w=1000)
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    gateway.get_default()
    assert gateway.send_reading(0) == 1
    assert not is_reported_disabled(gateway)

    settle_lease(gateway, 2)
    assert is_reported_disabled(gateway)

    send_modes(gateway, OTHER_MODES)
    gateway.get_default()
    gateway.send_reading(0)
    assert not is_reported_disabled(gateway)


def test_modes_that_are_not_hexadecimal_are_refused(tmp_path):
    with pytest.raises(RequestError, match="modesSupported"):
        send_modes(Gateway(tmp_path), "none")
