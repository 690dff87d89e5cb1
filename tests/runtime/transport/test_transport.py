import asyncio
import ssl

import msgspec
import pytest
from msgspec.structs import replace

from cellvpp.deployment.certificates import create_authority
from cellvpp.errors import ProtocolError
from cellvpp.runtime.transport import acceptor, connection, connector
from cellvpp.runtime.transport.endpoint import Endpoint
from cellvpp.runtime.transport.framing import HEADER, MAX_FRAME_BYTES, encode_frames
from cellvpp.runtime.transport.handshake import MAX_HELLO_BYTES, Hello, NodeAddress, Peer
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS
from checks.harness.processes import TIMEOUT_S, run_async, wait_until
from tests.runtime.support import (
    GATEWAY,
    NODE,
    SERVER,
    Blob,
    Process,
    Vote,
    create_client,
    create_hello,
    create_server,
    exchange_bytes,
)


@pytest.mark.parametrize("uses_tls", [False, True])
@run_async
async def test_lanes_keep_order_and_urgent_messages_overtake_bulk(port, create_tls, uses_tls):
    server_tls, client_tls = (create_tls(peer) if uses_tls else None for peer in (SERVER, NODE))
    async with (
        create_server(port, tls=server_tls) as server,
        create_client(port, tls=client_tls) as client,
    ):
        await wait_until(lambda: len(client.lanes) == 2)
        blobs = [Blob(bytes([index]) * (8 << 20)) for index in range(4)]
        votes = [Vote(term) for term in range(100)]
        client.transport.send_messages(SERVER, blobs + votes)
        server.transport.send_messages(NODE, [Vote(7)])
        await wait_until(lambda: len(server.messages) == 104 and client.messages)
    received = [message for _, message in server.messages]
    assert [each for each in received if isinstance(each, Vote)] == votes
    assert [each for each in received if isinstance(each, Blob)] == blobs
    assert received[-1] == blobs[-1]
    assert client.messages == [(SERVER, Vote(7))]


@run_async
async def test_client_drops_messages_while_disconnected_and_redials(port):
    async with create_client(port) as client:
        for term in (1, 2):
            client.transport.send_messages(SERVER, [Vote(0)])
            async with create_server(port) as server:
                await wait_until(client.transport.list_peers)
                client.transport.send_messages(SERVER, [Vote(term)])
                await wait_until(lambda: server.messages)
            assert server.messages == [(NODE, Vote(term))]
            await wait_until(lambda: not client.transport.list_peers())
    assert client.disconnects == [SERVER, SERVER]
    assert client.transport.counters.dropped_batches == 2


@run_async
async def test_client_connects_over_a_link_with_a_round_trip_of_over_half_a_second(
    port, monkeypatch
):
    loop_type = type(asyncio.get_running_loop())
    sock_connect = loop_type.sock_connect

    async def connect_late(*arguments):
        await asyncio.sleep(0.6)
        await sock_connect(*arguments)

    monkeypatch.setattr(loop_type, "sock_connect", connect_late)
    async with create_server(port), create_client(port, GATEWAY) as client:
        await wait_until(lambda: len(client.lanes) == 2)


@run_async
async def test_gateways_learn_of_a_node_whether_they_connect_before_or_after_it(port):
    added = NodeAddress(NODE.id, LOOPBACK_ADDRESS, port)
    hello = replace(create_hello(NODE), listener=added)
    async with create_server(port), create_client(port, GATEWAY) as early:
        await wait_until(early.transport.list_peers)
        async with Process(Endpoint(hello, [replace(added, id=SERVER.id)])):
            await wait_until(lambda: early.messages)
        async with create_client(port, Peer("gateway", 1)) as late:
            await wait_until(lambda: late.messages)
    assert early.messages == late.messages == [(SERVER, added)]


def test_address_off_loopback_is_not_dialled_without_tls(port):
    client = create_client(port)  # never started, so nothing is dialled even if the check fails
    with pytest.raises(ProtocolError, match="not on loopback"):
        client.transport.dial_node(NodeAddress(2, "192.0.2.1", port))


@run_async
async def test_silent_peer_is_closed_and_idle_peer_is_kept(port, short_timeouts):
    async with create_server(port) as server, create_client(port) as client:
        await wait_until(lambda: len(client.lanes) == 2)
        for _ in range(3):
            assert b"Hello" in await exchange_bytes(port, encode_frames([create_hello(GATEWAY)]))
        await wait_until(lambda: len(server.disconnects) == 3)
        assert server.disconnects == [GATEWAY] * 3
        assert len(client.lanes) == 2


@run_async
async def test_client_redials_after_a_connection_goes_silent_without_closing(port, short_timeouts):
    writers = []

    async def answer_hello_only(reader, writer):
        writers.append(writer)
        hello = msgspec.msgpack.decode((await reader.read(4096))[HEADER.size :], type=Hello)
        writer.write(encode_frames([replace(hello, id=SERVER.id)]))

    silent_server = await asyncio.start_server(answer_hello_only, LOOPBACK_ADDRESS, port)
    async with create_client(port) as client:
        await wait_until(lambda: len(client.lanes) >= 2)
        silent_server.close()  # its accepted connections stay open, as after a power loss
        async with create_server(port) as server:
            await wait_until(lambda: len(server.lanes) == 2)
    for writer in writers:
        writer.close()
    assert SERVER in client.disconnects


@run_async
async def test_send_queue_to_a_peer_that_does_not_read_is_bounded(port, monkeypatch):
    monkeypatch.setattr(connection, "MAX_QUEUE_BYTES", 1 << 20)
    async with create_server(port) as server, create_client(port) as client:
        await wait_until(lambda: len(client.lanes) == 2)
        for _ in range(100):  # without yielding, so the server cannot read
            client.transport.send_messages(SERVER, [Blob(bytes(1 << 20))])
        client.transport.send_messages(SERVER, [Vote(1)])
        await wait_until(lambda: (NODE, Vote(1)) in server.messages)
    assert client.transport.counters.dropped_batches > 50


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"version": 2}, b"uses wire version 2, but node-0 uses 7"),
        ({"version": 1, "kind": "gateway", "id": 0}, b"gateway-0 uses wire version 1"),
        ({"cluster_id": "other"}, b"different clusters"),
        ({"fingerprint": "other"}, b"cluster files differ"),
        ({"id": 0}, b"node-0 cannot connect to node-0"),
        ({"id": 5}, b"node-5 is revoked"),
    ],
)
@run_async
async def test_incompatible_hello_is_rejected_with_a_reason(port, changes, reason):
    async with create_server(port, revoked_peers={Peer("node", 5)}) as server:
        frames = encode_frames([replace(create_hello(NODE), **changes), Vote(1)])
        answer = await exchange_bytes(port, frames)
    assert reason in answer
    assert b"secret" not in answer
    assert server.messages == server.lanes == []


@run_async
async def test_node_answers_a_gateway_in_wire_version_2(port):
    async with create_server(port):
        frames = encode_frames([replace(create_hello(GATEWAY), version=2), Vote(1)])
        answer = await exchange_bytes(port, frames)
    assert answer.startswith(encode_frames([replace(create_hello(SERVER), version=2)]))


@pytest.mark.parametrize(
    "data",
    [
        b"GET / HTTP/1.1\r\n\r\n",
        HEADER.pack(MAX_HELLO_BYTES + 1),
        encode_frames([Vote(1)]),
        encode_frames([create_hello(GATEWAY)]) + HEADER.pack(MAX_FRAME_BYTES + 1),
        encode_frames([create_hello(GATEWAY)]) + HEADER.pack(1) + b"\xc1",
        encode_frames([create_hello(GATEWAY), Vote(1), Blob(b"later")]),
        encode_frames([create_hello(GATEWAY), Blob(b"foreign cells"), Blob(b"later")]),
    ],
    ids=["http", "long-hello", "no-hello", "oversized", "malformed", "node-message", "foreign"],
)
@run_async
async def test_bad_frame_closes_only_its_connection(port, data):
    async with create_server(port) as server, create_client(port) as client:
        await wait_until(client.transport.list_peers)
        await exchange_bytes(port, data)
        client.transport.send_messages(SERVER, [Vote(2)])
        await wait_until(lambda: server.messages)
    assert server.messages == [(NODE, Vote(2))]
    assert server.transport.counters.protocol_errors == 1


@run_async
async def test_idle_connections_do_not_lock_out_a_peer(port, monkeypatch):
    monkeypatch.setattr(acceptor, "MAX_PENDING_HANDSHAKES", 4)
    monkeypatch.setattr(connector, "HANDSHAKE_TIMEOUT_S", 2 * TIMEOUT_S)
    async with create_server(port):
        streams = [await asyncio.open_connection(LOOPBACK_ADDRESS, port) for _ in range(10)]
        async with create_client(port) as client:
            await wait_until(client.transport.list_peers)
        await wait_until(lambda: sum(reader.at_eof() for reader, _ in streams) >= 6)
        for _, writer in streams:
            writer.close()


@pytest.mark.parametrize("case", ["plaintext", "no-certificate", "other-authority", "other-name"])
@run_async
async def test_peer_without_its_own_certificate_is_refused(port, create_tls, tmp_path, case):
    async with create_server(port, tls=create_tls(SERVER)) as server:
        context = {
            "plaintext": None,
            "no-certificate": ssl.create_default_context(cafile=tmp_path / "ca.pem"),
            "other-authority": create_tls(NODE, create_authority("cluster")).client,
            "other-name": create_tls(GATEWAY).client,
        }[case]
        frames = encode_frames([create_hello(NODE), Vote(1)])
        server_name = SERVER.name if context else None
        answer = await exchange_bytes(port, frames, ssl=context, server_hostname=server_name)
        await wait_until(lambda: server.transport.counters.failed_handshakes == 1)
    assert server.messages == server.lanes == []
    assert (b"names gateway-0, not node-1" in answer) == (case == "other-name")


@pytest.mark.parametrize("certificate_owner", [Peer("node", 2), GATEWAY])
@run_async
async def test_client_refuses_a_server_with_another_certificate(
    port, create_tls, certificate_owner
):
    async with (
        create_server(port, tls=create_tls(certificate_owner)),
        create_client(port, tls=create_tls(NODE)) as client,
    ):
        await wait_until(lambda: client.transport.counters.failed_handshakes >= 2)
    assert client.lanes == []


@run_async
async def test_longer_keepalive_interval_extends_the_silence_timeout(port, short_timeouts):
    async with create_server(port) as server:
        _, writer = await asyncio.open_connection(LOOPBACK_ADDRESS, port)
        writer.write(encode_frames([create_hello(NODE)]))
        await wait_until(server.transport.list_peers)
        server.transport.set_keepalive_interval(NODE, float("inf"))
        established = server.transport._connections["urgent"][NODE]
        await wait_until(lambda: established.silence_s > 2 * connection.SILENCE_TIMEOUT_S)
        assert server.transport.list_peers() == [NODE]
        server.transport.set_keepalive_interval(NODE, 0.0)
        await wait_until(lambda: not server.transport.list_peers())
        writer.close()


@run_async
async def test_silent_peer_is_unresponsive_before_its_connection_times_out(
    port, short_timeouts, monkeypatch
):
    monkeypatch.setattr(connection, "SILENCE_TIMEOUT_S", float("inf"))
    async with create_server(port) as server:
        _, writer = await asyncio.open_connection(LOOPBACK_ADDRESS, port)
        writer.write(encode_frames([create_hello(GATEWAY)]))
        await wait_until(lambda: server.transport.is_responsive(GATEWAY))
        await wait_until(lambda: not server.transport.is_responsive(GATEWAY))
        assert server.transport.list_peers() == [GATEWAY]
        writer.close()
