"""The frame rate limit and the keepalive of a gateway's connection."""

import time
from unittest.mock import Mock

import pytest

from cellvpp.runtime.transport import connection, transport
from cellvpp.runtime.transport.framing import KEEPALIVE_FRAME, encode_frames
from checks.harness.processes import run_async, wait_until
from tests.runtime.support import (
    GATEWAY,
    NODE,
    SERVER,
    Blob,
    Vote,
    create_client,
    create_hello,
    create_server,
    exchange_bytes,
)

BURST_FRAME_COUNT = 50


def set_frame_rate(monkeypatch, frames_per_s):
    monkeypatch.setattr(transport, "GATEWAY_FRAMES_PER_S", frames_per_s)
    monkeypatch.setattr(transport, "GATEWAY_BURST_S", BURST_FRAME_COUNT / frames_per_s)


@pytest.mark.parametrize("cost", [1, 5])
@run_async
async def test_reading_from_a_gateway_pauses_after_its_burst_and_a_node_is_unlimited(
    port, monkeypatch, cost
):
    set_frame_rate(monkeypatch, 1e-6)
    blobs = [Blob(bytes((cost - 1) * connection.BYTES_PER_TOKEN))] * (2 * BURST_FRAME_COUNT)
    async with (
        create_server(port) as server,
        create_client(port, GATEWAY) as gateway,
        create_client(port) as node,
    ):
        await wait_until(lambda: len(gateway.lanes) == len(node.lanes) == 2)
        gateway.transport.send_messages(SERVER, blobs)
        await wait_until(lambda: server.transport.counters.throttled_frames)
        node.transport.send_messages(SERVER, [Vote(term) for term in range(1000)])
        await wait_until(lambda: (NODE, Vote(999)) in server.messages)
    token_count = cost * sum(peer == GATEWAY for peer, _ in server.messages)
    assert 0.8 * BURST_FRAME_COUNT <= token_count <= BURST_FRAME_COUNT  # keepalives use the rest


@pytest.mark.parametrize("uses_tls", [False, True])
@run_async
async def test_throttled_frames_all_arrive_in_order(port, create_tls, monkeypatch, uses_tls):
    set_frame_rate(monkeypatch, 5000)
    monkeypatch.setattr(connection, "THROTTLE_TIMEOUT_S", float("inf"))
    server_tls, client_tls = (create_tls(peer) if uses_tls else None for peer in (SERVER, GATEWAY))
    blobs = [Blob(index.to_bytes(2) * index) for index in range(500)]
    async with (
        create_server(port, tls=server_tls) as server,
        create_client(port, GATEWAY, tls=client_tls) as gateway,
    ):
        await wait_until(lambda: len(gateway.lanes) == 2)
        gateway.transport.send_messages(SERVER, blobs)
        await wait_until(lambda: len(server.messages) == len(blobs))
    assert [message for _, message in server.messages] == blobs


@run_async
async def test_answers_are_not_throttled_at_any_request_rate(port, monkeypatch):
    set_frame_rate(monkeypatch, 1e-6)
    answers = [Blob(b"answer")] * (connection.ANSWERS_PER_FRAME - 1)
    async with create_server(port) as server, create_client(port, GATEWAY) as gateway:
        await wait_until(lambda: len(gateway.lanes) == 2)
        for _ in range(10):
            server.messages.clear()
            server.transport.send_messages(GATEWAY, [Blob(b"request")])
            gateway.transport.send_messages(SERVER, answers)
            await wait_until(lambda: len(server.messages) == len(answers))
    assert server.transport.counters.throttled_frames == 0


@run_async
async def test_gateway_that_stays_above_the_limit_is_closed(port, short_timeouts, caplog):
    async with create_server(port) as server:
        await exchange_bytes(port, encode_frames([create_hello(GATEWAY)]) + KEEPALIVE_FRAME * 10**6)
        await wait_until(lambda: server.disconnects)
    [failure] = [record for record in caplog.records if record.msg == "connection failed"]
    assert "above the frame rate limit" in failure.reason


def test_late_liveness_check_sends_a_keepalive_and_does_not_count_against_the_peer():
    socket = Mock(is_closing=lambda: False, get_write_buffer_size=lambda: 0)
    link = connection.Connection(Mock(), connection.TrafficCounters())
    link.connection_made(socket)
    link.check_liveness(delay_s=2 * connection.SILENCE_TIMEOUT_S)
    socket.write.assert_called_once_with(KEEPALIVE_FRAME)
    socket.abort.assert_not_called()


@pytest.mark.parametrize(("year_offset", "is_closed"), [(1, False), (-1, True)])
def test_connection_ends_with_the_certificate_of_its_peer(year_offset, is_closed):
    socket_transport = Mock(is_closing=lambda: True)
    not_after = f"Jan  1 00:00:00 {time.gmtime().tm_year + 2 * year_offset} GMT"
    socket_transport.get_extra_info.return_value = {"notAfter": not_after}
    peer = connection.Connection(Mock(), connection.TrafficCounters())
    peer.connection_made(socket_transport)
    peer.establish(Mock(), Mock(), None)
    peer.check_liveness()
    assert socket_transport.abort.called == is_closed


@run_async
async def test_oversized_message_is_dropped_and_the_connection_carries_the_others(port, caplog):
    messages = [Blob(b"first"), Blob(bytes(connection.MAX_FRAME_BYTES)), Blob(b"last")]
    async with create_server(port) as server, create_client(port) as node:
        await wait_until(lambda: len(node.lanes) == 2)
        node.transport.send_messages(SERVER, messages)
        await wait_until(
            lambda: len(server.messages) == 2 or server.transport.counters.protocol_errors
        )
    assert [message for _, message in server.messages] == messages[::2]
    assert [each.type for each in caplog.records if "oversized" in each.msg] == ["Blob"]
