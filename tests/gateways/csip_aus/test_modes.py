"""Only the modes and responses that a client has shown count. Bitmaps are those of the schema."""

import numpy as np
import pytest
from py20305.telemetry.der_capability import build_der_capability
from py20305.telemetry.der_settings import build_der_settings
from py20305.telemetry.der_status import build_der_status
from py20305.xml.serialization import to_xml

from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.numerics.arrays import NO_GENERATION_W, UNKNOWN
from cellvpp.protocol.gateway_frames import (
    BLOCK_CONTROL,
    ENERGISATION_CONTROL,
    LAPSED,
    LEASED,
    VOLT_VAR_DISABLED,
)
from cellvpp.protocol.home_faults import DISABLED_LIMIT, REFUSED_CONTROL, UNKNOWN_LIMITS
from checks.harness.csip_aus import CLIENT, CSIP_NAMESPACE, TERMS, Gateway, encode_settings

ENERGISE, FIXED_VAR = 1 << 3, 1 << 6
EXPORT, IMPORT, GENERATION, LOAD = 1, 2, 4, 8


@pytest.fixture
def gateway(tmp_path):
    return Gateway(tmp_path, has_settings=False)


def put_document(gateway, name, model, is_csip_aus=True, **options):
    body = to_xml(model, include_csipaus=is_csip_aus, **options)
    gateway.send_request("PUT", f"/edev/{CLIENT}/der/{name}", body)


def put_capability(gateway, modes=0, limits=15, is_csip_aus=True):
    nameplate = {"WMaxRtg": 5000, "CtrlModes": modes, "DoeModesSupported": limits}
    model = build_der_capability(nameplate, csip_aus_mode=is_csip_aus)
    put_document(gateway, "capability", model, is_csip_aus)


def put_settings(gateway, modes=0, limits=15, is_csip_aus=True):
    configuration = {"WMax": 5000, "CtrlModes": modes, "DoeModesEnabled": limits}
    model = build_der_settings(configuration, csip_aus_mode=is_csip_aus)
    put_document(gateway, "settings", model, is_csip_aus)


def run_poll(gateway, sequence, export_w=1000, reading_w=0, **terms):
    gateway.send_lease(sequence, export_w, **terms)
    gateway.get_default()
    if gateway.list_controls():
        gateway.send_response()
    gateway.now_s += TERMS.settle_s
    gateway.send_reading(reading_w)
    return gateway.get_telemetry()


@pytest.mark.parametrize("has_documents", [False, True], ids=["silent", "plain IEEE 2030.5"])
def test_client_has_no_lease_until_it_or_the_operator_states_its_limits(gateway, has_documents):
    if has_documents:
        put_capability(gateway, is_csip_aus=False)
        put_settings(gateway, is_csip_aus=False)
    telemetry = run_poll(gateway, 1)
    assert not gateway.list_controls()
    assert (telemetry.status[0], telemetry.settled_sequence[0]) == (LAPSED, 0)
    assert (telemetry.faults[0], telemetry.capabilities[0]) == (UNKNOWN_LIMITS, 0)

    gateway.set_home_settings(enabled_limits=EXPORT)
    telemetry = run_poll(gateway, 2)
    assert (telemetry.status[0], telemetry.settled_sequence[0]) == (LEASED, 2)
    assert (telemetry.faults[0], telemetry.capabilities[0]) == (0, BLOCK_CONTROL)


@pytest.mark.parametrize(
    ("supported", "enabled", "charger_w", "expected_defaults_w"),
    [
        (15, IMPORT | LOAD, 0, (5000, 0)),
        (GENERATION | LOAD, 15, 0, (5000, 0)),
        (15, EXPORT | GENERATION, 7000, (1500, 7000)),
    ],
)
def test_home_with_a_disabled_limit_has_no_lease_and_is_charged_its_rating(
    gateway, supported, enabled, charger_w, expected_defaults_w
):
    gateway.send_register(0, 2, ev_charger_w=np.int32([charger_w, 0, 0]))
    gateway.set_home_settings(enabled_limits=15)
    put_capability(gateway, limits=supported)
    put_settings(gateway, limits=enabled)

    telemetry = run_poll(gateway, 1, default_export_w=1500)

    assert (telemetry.status[0], telemetry.settled_sequence[0]) == (LAPSED, 0)
    assert (telemetry.default_export_w[0], telemetry.default_import_w[0]) == expected_defaults_w
    assert (telemetry.faults[0], telemetry.minimum_w[0]) == (DISABLED_LIMIT, UNKNOWN)


def test_limit_that_is_disabled_during_a_control_ends_it_also_after_a_restart(tmp_path, gateway):
    put_settings(gateway, limits=EXPORT | GENERATION)  # as open-dynamic-export sends it
    gateway.send_lease(1, export_w=1000)
    gateway.get_default()
    gateway.send_response()
    assert gateway.get_telemetry().status[0] == LEASED

    put_settings(gateway, limits=0)
    gateway.now_s += TERMS.settle_s

    assert gateway.send_reading(0) == 0
    assert [control.EventStatus_.currentStatus for control in gateway.list_controls()] == [2]
    for each in (gateway, Gateway(tmp_path, now_s=gateway.now_s)):
        telemetry = each.get_telemetry()
        assert (telemetry.status[0], telemetry.default_export_w[0]) == (LAPSED, 5000)


@pytest.mark.parametrize(
    ("limits", "expected"),
    [(EXPORT | IMPORT, (0, DISABLED_LIMIT)), (EXPORT | GENERATION, (NO_GENERATION_W, 0))],
)
def test_default_forbids_generation_only_with_the_generation_limit(gateway, limits, expected):
    put_settings(gateway, limits=limits)
    telemetry = run_poll(gateway, 1, default_export_w=NO_GENERATION_W)
    assert (telemetry.default_export_w[0], telemetry.faults[0]) == expected


def test_settings_in_the_namespace_of_another_version_are_refused(gateway):
    body = encode_settings(5000).replace(CSIP_NAMESPACE.encode(), f"{CSIP_NAMESPACE}/v1.3".encode())
    with pytest.raises(RequestError, match="namespace must be"):
        gateway.send_request("PUT", f"/edev/{CLIENT}/der/settings", body)


@pytest.mark.parametrize(
    ("mode", "capability"), [(FIXED_VAR, VOLT_VAR_DISABLED), (ENERGISE, ENERGISATION_CONTROL)]
)
def test_supported_mode_is_a_capability_only_while_it_is_enabled(gateway, mode, capability):
    put_capability(gateway, modes=mode)
    for sequence, enabled_modes in enumerate([0, mode, 0], start=1):
        put_settings(gateway, modes=enabled_modes)
        assert enabled_modes or not gateway.get_telemetry().capabilities[0] & capability
        telemetry = run_poll(gateway, sequence)
        assert bool(telemetry.capabilities[0] & capability) == bool(enabled_modes)


def test_deenergised_lease_and_default_are_served_and_reported_once_received(tmp_path, gateway):
    put_settings(gateway, modes=ENERGISE)
    run_poll(gateway, 1, default_export_w=0)
    assert gateway.list_controls()[0].DERControlBase_.opModEnergize is True

    gateway.send_lease(2, 0, is_energised=0, default_export_w=0, default_is_energised=0)
    default = gateway.get_default()
    gateway.close_connections()
    for control in (default, gateway.list_controls()[0]):
        base = control.DERControlBase_
        assert (base.opModEnergize, base.opModGenLimW.value) == (False, 0)
    assert gateway.get_telemetry().default_is_energised[0] == 1
    gateway.now_s += TERMS.renewal_s
    telemetry = run_poll(gateway, 3, 0, is_energised=0)
    assert (telemetry.default_is_energised[0], telemetry.settled_sequence[0]) == (0, 3)

    gateway = Gateway(tmp_path, now_s=gateway.now_s + 3 * TERMS.renewal_s)
    assert gateway.get_telemetry().capabilities[0] == ENERGISATION_CONTROL
    assert gateway.get_default().DERControlBase_.opModEnergize is False
    gateway.send_lease(4, 0, default_export_w=0)
    assert gateway.get_default().DERControlBase_.opModEnergize is True
    assert gateway.get_telemetry().default_is_energised[0] == 1


def test_client_without_the_mode_settles_no_deenergised_lease(gateway):
    put_settings(gateway)
    telemetry = run_poll(gateway, 1, 0, is_energised=0, default_export_w=0, default_is_energised=0)
    assert gateway.list_controls()[0].DERControlBase_.opModEnergize is None
    assert (telemetry.default_is_energised[0], telemetry.settled_sequence[0]) == (1, 0)


@pytest.mark.parametrize("is_2018", [False, True])
def test_disconnected_inverter_asks_for_nothing_and_serves_no_block(gateway, is_2018):
    put_settings(gateway)
    for sequence, (value, expected) in enumerate([(0, (0, 0)), (1, (5000, BLOCK_CONTROL))], 1):
        status = build_der_status({"connectStatus": {"value": value}}, server_2018_compat=is_2018)
        put_document(gateway, "status", status, server_2018_compat=is_2018)
        telemetry = run_poll(gateway, sequence, export_w=0)
        assert (telemetry.preferred_w[0], telemetry.capabilities[0]) == expected


@pytest.mark.parametrize("status", [4, 8, 10, 13, 14, 251, 252, 253, 254])
def test_refused_control_is_not_held_and_releases_nothing(gateway, status):
    put_settings(gateway)
    gateway.send_lease(1, export_w=1000)
    gateway.get_default()
    gateway.send_response()
    gateway.now_s += 30
    gateway.send_response(status)
    gateway.now_s += TERMS.settle_s

    assert gateway.send_reading(0) == 0
    telemetry = gateway.get_telemetry()
    assert (telemetry.status[0], telemetry.capabilities[0]) == (LAPSED, 0)
    assert telemetry.faults[0] == REFUSED_CONTROL

    telemetry = run_poll(gateway, 2)
    assert (telemetry.status[0], telemetry.faults[0]) == (LEASED, 0)


@pytest.mark.parametrize(
    ("status", "expected_status"),
    [(1, LEASED), (11, LEASED), (3, LAPSED), (6, LAPSED), (7, LAPSED)],
)
def test_control_that_the_client_has_ended_is_not_held(gateway, status, expected_status):
    put_settings(gateway)
    run_poll(gateway, 1)
    gateway.send_response(status)
    telemetry = gateway.get_telemetry()
    assert (telemetry.status[0], telemetry.faults[0]) == (expected_status, 0)


def test_response_for_a_replaced_control_does_not_end_the_lease(gateway):
    put_settings(gateway)
    run_poll(gateway, 1)
    gateway.send_lease(2, export_w=2000)
    gateway.send_response(7, index=1)
    assert gateway.get_telemetry().status[0] == LEASED


@pytest.mark.parametrize(("modes", "expected"), [(ENERGISE, False), (ENERGISE | FIXED_VAR, True)])
def test_first_default_is_deenergised_if_the_client_keeps_an_unsafe_curve(gateway, modes, expected):
    gateway.send_register(shard=0, version=2, has_unsafe_curve=np.ones(3, np.uint8))
    put_settings(gateway, modes=modes)

    assert gateway.get_default().DERControlBase_.opModEnergize is expected
