from contextlib import nullcontext, suppress

import pytest
from envoy_schema.server.schema.sep2.end_device import EndDeviceListResponse

from cellvpp.gateways.csip_aus.access import (
    ClientAccess,
    HomeSettings,
    compute_sfdi,
    read_client_table,
)
from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.registry import Registry
from cellvpp.gateways.csip_aus.resources import Request
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE
from checks.harness.csip_aus import (
    CLIENT,
    CSIP_NAMESPACE,
    OTHER_CLIENT,
    Gateway,
    encode_device,
    encode_document,
    encode_readings,
    encode_site_meter,
)

AGGREGATOR, DEVICE = "C" * 40, "D" * 40


def encode_connection_point(name):
    return (
        f'<ConnectionPoint xmlns="{CSIP_NAMESPACE}">'
        f"<connectionPointId>{name}</connectionPointId></ConnectionPoint>"
    ).encode()


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_message"),
    [
        ("GET", f"/edev/{OTHER_CLIENT}/derc", b"", "no EndDevice"),
        ("DELETE", f"/edev/{OTHER_CLIENT}", b"", "no EndDevice"),
        ("POST", "/mup", encode_site_meter(OTHER_CLIENT), "no EndDevice"),
        ("POST", "/edev", encode_device(DEVICE), "not that of the certificate"),
        ("PUT", f"/edev/{CLIENT}/cp", encode_connection_point("000002"), "no access"),
        ("PUT", f"/edev/{CLIENT}/derc", b"", "must be GET"),
        ("POST", "/edev", b"<EndDevice", "invalid XML"),
        ("POST", "/edev", b"<a>" * 1000 + b"</a>" * 1000, "invalid XML"),
        ("POST", "/edev", encode_site_meter(CLIENT), "invalid XML"),
        ("POST", "/edev", b'<!DOCTYPE a [<!ENTITY b "c">]>' + encode_device("&b;"), "declaration"),
        ("POST", "/mup", encode_site_meter(CLIENT).replace(b">03<", b">zz<"), "roleFlags"),
        ("POST", f"/edev/{CLIENT}/mup/01", encode_readings(CLIENT, 2**50), "Int48"),
        ("POST", f"/edev/{CLIENT}/mup/01", encode_readings(DEVICE, 0), "no ReadingType"),
    ],
    ids=lambda value: str(value)[:12],
)
def test_invalid_request_is_refused(tmp_path, method, path, body, expected_message):
    with pytest.raises(RequestError, match=expected_message):
        Gateway(tmp_path).send_request(method, path, body)


def test_aggregator_registers_by_connection_point_durably(tmp_path):
    gateway, path = Gateway(tmp_path), f"/edev/{DEVICE}/cp"
    access = gateway.registry.access[AGGREGATOR] = ClientAccess(True, {"000000", "000002"})
    gateway.send_request("POST", "/edev", encode_device(DEVICE), AGGREGATOR)
    with pytest.raises(RequestError, match="another EndDevice"):
        gateway.send_request("PUT", path, encode_connection_point("000000"), AGGREGATOR)
    gateway.send_request("PUT", path, encode_connection_point("000002"), AGGREGATOR)
    gateway = Gateway(tmp_path)
    gateway.registry.access[AGGREGATOR] = access
    assert ">000002<" in gateway.send_request("GET", path, client=AGGREGATOR)
    assert CLIENT not in gateway.send_request("GET", "/edev", client=AGGREGATOR)


def test_client_gets_no_control_for_a_home_that_it_has_lost(tmp_path):
    gateway = Gateway(tmp_path)
    gateway.send_lease(1, export_w=1000)
    gateway.registry.access[CLIENT] = ClientAccess(False, {"000002"})
    assert not gateway.list_controls()


@pytest.fixture
def aggregated_gateway(tmp_path):
    """`DEVICE` belongs to an aggregator whose row for its home has been replaced by another."""
    gateway = Gateway(tmp_path, home_count=4)
    gateway.registry.access[AGGREGATOR] = ClientAccess(True, {"000002"})
    gateway.send_request("POST", "/edev", encode_device(DEVICE), AGGREGATOR)
    gateway.send_request("PUT", f"/edev/{DEVICE}/cp", encode_connection_point("000002"), AGGREGATOR)
    gateway.send_request("POST", "/mup", encode_site_meter(DEVICE), AGGREGATOR)
    gateway.registry.access[AGGREGATOR] = ClientAccess(True, {"000003"})
    return gateway


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        *(("GET", f"/edev/{DEVICE}{name}", b"") for name in ("", "/dderc", "/derc", "/derp")),
        ("PUT", f"/edev/{DEVICE}/cp", encode_connection_point("000002")),
        ("POST", "/mup", encode_site_meter(DEVICE)),
        ("POST", f"/edev/{DEVICE}/mup/01", encode_readings(DEVICE, 0)),
    ],
    ids=lambda value: str(value)[-6:],
)
def test_device_of_a_deleted_row_is_refused(aggregated_gateway, method, path, body):
    with pytest.raises(RequestError, match="no longer has access") as error:
        aggregated_gateway.send_request(method, path, body, AGGREGATOR)
    assert error.value.status == 403


def test_device_of_a_deleted_row_is_listed_again_when_the_row_returns(aggregated_gateway):
    gateway = aggregated_gateway
    for names, is_listed in (({"000003"}, False), ({"000002"}, True)):
        gateway.registry.access[AGGREGATOR] = ClientAccess(True, names)
        for path in ("/edev", "/mup"):
            assert (DEVICE in gateway.send_request("GET", path, client=AGGREGATOR)) == is_listed


@pytest.mark.parametrize("new_lfdi", ["E" * 40, DEVICE, None])
def test_device_of_a_deleted_row_does_not_block_the_new_home(aggregated_gateway, new_lfdi):
    gateway, path = aggregated_gateway, f"/edev/{new_lfdi or DEVICE}/cp"
    if new_lfdi:
        gateway.send_request("POST", "/edev", encode_device(new_lfdi), AGGREGATOR)
    gateway.send_request("PUT", path, encode_connection_point("000003"), AGGREGATOR)

    assert ">000003<" in gateway.send_request("GET", path, client=AGGREGATOR)
    with pytest.raises(RequestError, match="one EndDevice per home"):
        gateway.send_request("POST", "/edev", encode_device("F" * 40), AGGREGATOR)


def test_device_of_a_deleted_row_stays_revoked_when_it_registers_again(aggregated_gateway):
    gateway = aggregated_gateway
    gateway.send_request("POST", "/edev", encode_device(DEVICE), AGGREGATOR)

    with pytest.raises(RequestError, match="no longer has access"):
        gateway.send_request("GET", f"/edev/{DEVICE}/dderc", client=AGGREGATOR)
    assert DEVICE not in gateway.send_request("GET", "/edev", client=AGGREGATOR)
    gateway.send_request("POST", "/edev", encode_device("E" * 40), AGGREGATOR)


def test_device_stays_revoked_after_another_client_registers_its_home(aggregated_gateway):
    gateway, new_client = aggregated_gateway, "E" * 40
    gateway.registry.access[new_client] = ClientAccess(False, {"000002"})
    gateway.send_request("POST", "/edev", encode_device(new_client), new_client)
    with suppress(RequestError):
        gateway.send_request("POST", "/edev", encode_device(DEVICE), AGGREGATOR)
        body = encode_connection_point("000002")
        gateway.send_request("PUT", f"/edev/{DEVICE}/cp", body, AGGREGATOR)

    status = 200
    try:
        gateway.send_request("GET", f"/edev/{DEVICE}/dderc", client=AGGREGATOR)
    except RequestError as error:
        status = error.status
    assert status == 403


def test_revocation_survives_a_restart_and_ends_with_a_permitted_home(tmp_path, aggregated_gateway):
    gateway, new_client = aggregated_gateway, "E" * 40
    access = gateway.registry.access | {new_client: ClientAccess(False, {"000002"})}
    gateway.registry.access = access
    gateway.send_request("POST", "/edev", encode_device(new_client), new_client)
    gateway = Gateway(tmp_path, clients=())
    gateway.registry.access = access

    gateway.send_request("POST", "/edev", encode_device(DEVICE), AGGREGATOR)
    with pytest.raises(RequestError, match="no longer has access to connection point '000002'"):
        gateway.send_request("GET", f"/edev/{DEVICE}/dderc", client=AGGREGATOR)

    gateway.registry.access = {AGGREGATOR: ClientAccess(True, {"000002"})}
    assert DEVICE not in gateway.send_request("GET", "/edev", client=AGGREGATOR)
    gateway.send_request("POST", "/edev", encode_device(DEVICE), AGGREGATOR)
    gateway.send_request("PUT", f"/edev/{DEVICE}/cp", encode_connection_point("000002"), AGGREGATOR)
    assert gateway.send_request("GET", f"/edev/{DEVICE}/dderc", client=AGGREGATOR)


def test_device_whose_home_was_refused_does_not_block_the_new_home(aggregated_gateway):
    gateway, path = aggregated_gateway, f"/edev/{DEVICE}"
    gateway.send_request("DELETE", path, client=AGGREGATOR)
    gateway.send_request("POST", "/edev", encode_device(DEVICE), AGGREGATOR)
    with pytest.raises(RequestError, match="no access"):
        gateway.send_request("PUT", f"{path}/cp", encode_connection_point("000002"), AGGREGATOR)

    gateway.send_request("POST", "/edev", encode_device("E" * 40), AGGREGATOR)
    assert list(gateway.registry.devices[AGGREGATOR]) == ["E" * 40]
    with pytest.raises(RequestError, match="one EndDevice per home"):
        gateway.send_request("POST", "/edev", encode_device(DEVICE), AGGREGATOR)


def test_device_that_named_an_unknown_home_does_not_block_the_corrected_row(tmp_path):
    gateway = Gateway(tmp_path)
    gateway.registry.access[AGGREGATOR] = ClientAccess(True, {"typo"})
    gateway.send_request("POST", "/edev", encode_device(DEVICE), AGGREGATOR)
    with pytest.raises(RequestError, match="no polled home"):
        gateway.send_request(
            "PUT", f"/edev/{DEVICE}/cp", encode_connection_point("typo"), AGGREGATOR
        )
    gateway.registry.access[AGGREGATOR] = ClientAccess(True, {"000002"})

    gateway.send_request("POST", "/edev", encode_device("E" * 40), AGGREGATOR)
    assert list(gateway.registry.devices[AGGREGATOR]) == ["E" * 40]


def test_home_that_its_device_has_left_is_offline(tmp_path):
    gateway = Gateway(tmp_path)
    gateway.list_controls()
    gateway.send_reading(1000)
    gateway.registry.access[CLIENT] = ClientAccess(False, {"000002"})
    gateway.list_controls()
    gateway.send_reading(1000)

    for each in (gateway, Gateway(tmp_path, clients=(), now_s=gateway.now_s)):
        telemetry = each.get_telemetry()
        assert telemetry.status.tolist() == [OFFLINE, OFFLINE, LAPSED]
        assert telemetry.net_export_w.tolist() == [UNKNOWN, UNKNOWN, 1000]


def test_sfdi_has_a_check_digit():
    assert compute_sfdi("3E4F45AB31EDFE5B67E343E5E4562E31984E23E5") == 167261211391


@pytest.mark.parametrize("separator", ",;\t")
def test_client_table_as_a_spreadsheet_saves_it(tmp_path, separator):
    path = tmp_path / "clients.csv"
    text = f"\ufeffLFDI,Kind,Home\r\n,,\r\n{CLIENT.lower()}, Device ,1 Mill Road\r\n"
    path.write_text(text.replace(",", separator))
    assert read_client_table(path) == {
        CLIENT: ClientAccess(False, {"1 Mill Road"}, {"1 Mill Road": HomeSettings()})
    }


def test_two_clients_may_use_the_same_reading_ids(tmp_path):
    gateway = Gateway(tmp_path, clients=(CLIENT, CLIENT[:30] + "B" * 10))
    for client, export_w in zip(gateway.registry.access, (1000, 2000), strict=True):
        gateway.send_request("GET", f"/edev/{client}/derc", client=client)
        body = encode_readings(CLIENT, export_w)
        gateway.send_request("POST", f"/edev/{client}/mup/01", body, client)
    assert gateway.get_telemetry().net_export_w[:2].tolist() == [1000, 2000]


def test_direct_client_registers_with_only_its_sfdi(tmp_path):
    def register(sfdi):
        body = encode_document("EndDevice", f"<sFDI>{sfdi}</sFDI><changedTime>0</changedTime>")
        gateway.send_request("POST", "/edev", body, DEVICE)

    gateway = Gateway(tmp_path)
    gateway.registry.access[DEVICE] = ClientAccess(False, {"000002"})
    with pytest.raises(RequestError, match="lFDI"):
        register(compute_sfdi(CLIENT))
    register(compute_sfdi(DEVICE))
    assert ">000002<" in gateway.send_request("GET", f"/edev/{DEVICE}/cp", client=DEVICE)


def test_home_that_is_only_in_the_client_table_is_refused_and_logged(tmp_path, caplog):
    gateway = Gateway(tmp_path)
    gateway.registry.access[DEVICE] = ClientAccess(False, {"misspelt"})
    with pytest.raises(RequestError, match="no polled home 'misspelt'"):
        gateway.send_request("POST", "/edev", encode_device(DEVICE), DEVICE)
    assert [record.home for record in caplog.records] == ["misspelt"]
    assert not gateway.registry.devices[DEVICE]


@pytest.mark.parametrize(("phase", "is_accepted"), [("", False), ("<phase>128</phase>", True)])
def test_mrid_of_another_device_may_add_a_reading_but_not_redefine_it(tmp_path, phase, is_accepted):
    gateway = Gateway(tmp_path)
    body = encode_site_meter(OTHER_CLIENT).decode().replace(OTHER_CLIENT, CLIENT)
    body = body.replace("<uom>", f"{phase}<uom>").encode()
    with nullcontext() if is_accepted else pytest.raises(RequestError, match="another EndDevice"):
        gateway.send_request("POST", "/mup", body)
    point = gateway.registry.get_device(CLIENT, CLIENT).get_usage_point("01")
    assert len(point.channels) == (6 if is_accepted else 3)


@pytest.mark.parametrize(("new_count", "expected_statuses"), [(2, []), (1, [403])])
def test_client_may_change_to_the_reading_mrids_of_new_installations(
    tmp_path, new_count, expected_statuses
):
    """With one, the first attempt is the request that procedure S-ALL-05 expects to be refused."""
    new_clients = [f"{'E' * 39}{index}" for index in range(new_count)]
    gateway, statuses = Gateway(tmp_path, clients=(CLIENT, *new_clients)), []
    body = encode_site_meter(CLIENT).replace(b"<mRID>" + b"A" * 30, b"<mRID>" + b"E" * 30)
    for _ in range(3):
        try:
            gateway.send_request("POST", "/mup", body)
        except RequestError as error:
            statuses.append(error.status)
    assert statuses == expected_statuses


def test_every_client_may_change_to_shared_reading_mrids(tmp_path):
    gateway, errors = Gateway(tmp_path), []
    for client in (CLIENT, OTHER_CLIENT):
        body = encode_site_meter(client).decode().replace(f"<mRID>{client[:30]}", "<mRID>EE")
        try:
            gateway.send_request("POST", "/mup", body.encode(), client=client)
        except RequestError as error:
            errors.append(str(error))
    assert errors == []


@pytest.mark.parametrize("posts_own_device", [False, True])
def test_aggregator_has_a_device_of_its_own_that_takes_no_home(tmp_path, posts_own_device):
    gateway, lfdis = Gateway(tmp_path, clients=()), [AGGREGATOR, DEVICE, "E" * 40]
    gateway.registry.access[AGGREGATOR] = ClientAccess(True, {"000000", "000001"})
    for lfdi in lfdis[not posts_own_device :]:
        gateway.send_request("POST", "/edev", encode_device(lfdi), AGGREGATOR)

    body = gateway.send_request("GET", "/edev", client=AGGREGATOR)
    listing = EndDeviceListResponse.from_xml(body)
    assert (listing.all_, [device.lFDI for device in listing.EndDevice]) == (3, lfdis)
    has_controls = [bool(each.FunctionSetAssignmentsListLink) for each in listing.EndDevice]
    assert has_controls == [False, True, True]
    with pytest.raises(RequestError, match="one EndDevice per home"):
        gateway.send_request("POST", "/edev", encode_device("F" * 40), AGGREGATOR)


def test_walk_of_an_aggregators_lists_checks_each_device_once(tmp_path, monkeypatch):
    gateway, names = Gateway(tmp_path, (), home_count=20), [f"{home:06}" for home in range(20)]
    gateway.registry.access[AGGREGATOR] = ClientAccess(True, set(names))
    for name in names:
        lfdi = name.ljust(40, "D")
        gateway.send_request("POST", "/edev", encode_device(lfdi), AGGREGATOR)
        gateway.send_request("PUT", f"/edev/{lfdi}/cp", encode_connection_point(name), AGGREGATOR)
        gateway.send_request("POST", "/mup", encode_site_meter(lfdi), AGGREGATOR)
    checked = []
    monkeypatch.setattr(Registry, "is_revoked", lambda _, device: checked.append(device))

    for start, name in enumerate(names):
        for path in ("/dcap", "/edev", "/mup"):
            request = Request(AGGREGATOR, gateway.now_s, start=start)
            body = gateway.resources.handle_request("GET", path, request).body
        assert f"<deviceLFDI>{name}" in body

    assert len(checked) == len(names) + 1
