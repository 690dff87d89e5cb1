import asyncio
import ssl
from contextlib import closing
from http import HTTPStatus

import aiohttp
import pytest

from cellvpp.deployment.certificates import create_authority, extract_certificate, issue_certificate
from cellvpp.gateways.csip_aus import server
from cellvpp.gateways.csip_aus.controls import ControlIssuer
from cellvpp.gateways.csip_aus.resources import Reply
from cellvpp.gateways.csip_aus.server import MAX_REQUEST_BYTES, HttpServer
from cellvpp.gateways.csip_aus.tls import create_tls_context
from cellvpp.gateways.csip_aus.trial import issue_client_certificate
from checks.harness.csip_aus import Gateway

GET_TIME = ("GET", "/tm", None)


async def fetch_statuses(directory, requests, is_listed=True, is_trusted=True, headers=None):
    authority = create_authority("test")
    lfdi, pem = issue_client_certificate(authority if is_trusted else create_authority("test"))
    (directory / "client.pem").write_bytes(pem)
    (directory / "ca.pem").write_bytes(extract_certificate(authority))
    (directory / "server.pem").write_bytes(issue_certificate(authority, "server", "127.0.0.1"))
    client_tls = ssl.create_default_context(cafile=directory / "ca.pem")
    client_tls.set_ciphers("ECDHE-ECDSA-AES128-CCM8:@SECLEVEL=0")
    client_tls.load_cert_chain(directory / "client.pem")
    http = HttpServer(Gateway(directory, [lfdi] * is_listed).resources, clock=lambda: 0.0)
    tls, statuses = create_tls_context(directory / "server.pem", directory / "ca.pem"), []
    with closing(await http.listen("127.0.0.1", 0, tls)) as listener:
        url = f"https://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        async with aiohttp.ClientSession(url, headers=headers) as session:
            for method, path, body in requests:
                path = path.replace("LFDI", lfdi)
                async with session.request(method, path, data=body, ssl=client_tls) as response:
                    statuses.append(response.status)
    return statuses


@pytest.mark.parametrize(
    ("requests", "expected_statuses"),
    [
        ([GET_TIME] * 201, [200] * 200 + [429]),
        ([("POST", "/mup", b" " * (MAX_REQUEST_BYTES + 1)), GET_TIME], [413, 200]),
        ([("GET", "/edev?s=-1", None), ("GET", "/%00", None)], [400, 404]),
    ],
)
def test_request_limits(tmp_path, requests, expected_statuses):
    assert asyncio.run(fetch_statuses(tmp_path, requests)) == expected_statuses


@pytest.mark.parametrize(("connection", "expected_count"), [("keep-alive", 1), ("close", 0)])
def test_only_a_request_on_the_same_connection_confirms_a_default(
    tmp_path, monkeypatch, connection, expected_count
):
    calls = []
    monkeypatch.setattr(ControlIssuer, "confirm_default", lambda *call: calls.append(call))
    requests = [("GET", "/edev/LFDI/dderc", None), GET_TIME, GET_TIME]
    asyncio.run(fetch_statuses(tmp_path, requests, headers={"Connection": connection}))
    assert len(calls) == expected_count


def test_unlisted_client_is_forbidden(tmp_path):
    assert asyncio.run(fetch_statuses(tmp_path, [GET_TIME], is_listed=False)) == [403]


def test_certificate_of_another_authority_cannot_connect(tmp_path):
    with pytest.raises(aiohttp.ClientConnectionError):
        asyncio.run(fetch_statuses(tmp_path, [GET_TIME], is_trusted=False))


@pytest.mark.parametrize(
    ("name", "parameters", "expected_status"),
    [
        ("Accept", [";csipaus=v1.4"], 406),
        ("Accept", [";csipaus=v1.3-beta/storage"], 406),
        ("Accept", [";csipaus=v1.3"], 200),
        ("Accept", ['; CSIPAUS="v99-beta";q=1'], 406),
        ("Accept", [";csipaus=v1.4", ";csipaus=v1.2;q=0.0"], 406),
        ("Accept", [";csipaus=v1.3;q=1", ";csipaus=v1.2;q=0.5"], 200),
        ("Accept", [""], 200),
        ("Content-Type", [";csipaus=v1.4"], 415),
        ("Content-Type", [";csipaus=v1.2"], 200),
    ],
)
def test_version_that_is_not_served_is_refused(tmp_path, name, parameters, expected_status):
    headers = {name: ", ".join(f"application/sep+xml{each}" for each in parameters)}
    requests = [("GET", "/edev/LFDI/dderc", None)] * 2
    assert asyncio.run(fetch_statuses(tmp_path, requests, headers=headers)) == [expected_status] * 2


def test_provisional_reply_is_replaced_by_a_later_one(tmp_path, monkeypatch):
    replies = [Reply(status=HTTPStatus.ACCEPTED), *[Reply(is_provisional=True)] * 3]
    monkeypatch.setattr(server, "REPEAT_INTERVAL_S", 0)
    monkeypatch.setattr(HttpServer, "handle_request", lambda *_: replies.pop())
    assert asyncio.run(fetch_statuses(tmp_path, [GET_TIME])) == [202]
