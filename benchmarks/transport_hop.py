"""Time one hop between two processes through the driver and transport, against a raw socket.

Run `python -m benchmarks.transport_hop`. A hop lasts from the input that causes a batch to the
receipt of its last message. For the raw socket it is half of a round trip.
"""

import asyncio
import contextlib
import multiprocessing
import socket
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import uvloop
from numpy.typing import NDArray

from benchmarks.timing.percentiles import print_percentiles
from cellvpp.deployment.certificates import create_authority, extract_certificate, issue_certificate
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.endpoints import load_tls_contexts
from cellvpp.deployment.files import write_file_atomically
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.driver import Driver
from cellvpp.runtime.transport.endpoint import Endpoint
from cellvpp.runtime.transport.handshake import Hello, NodeAddress, Peer
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS, bind_socket
from cellvpp.runtime.transport.transport import Transport

ROUND_TRIP_COUNT = 500
SHARD_DEVICE_COUNT = 68_000
BATCHES = {"1 x 64 B": (1, 32), "16 x 64 B": (16, 32), "1 x 136 kB": (1, SHARD_DEVICE_COUNT)}
BATCHES["16 x 136 kB"] = (16, SHARD_DEVICE_COUNT)
SERVER, CLIENT = Peer("node", 0), Peer("node", 1)
IDLE = SimpleNamespace(wake_at_s=float("inf"), has_background_work=False)


class Ping(msgspec.Struct, tag=True):
    values: NDArray[np.int16]
    received_at_s: float = 0.0


class Bulk(msgspec.Struct, tag=True):
    data: bytes


class HopDriver(Driver):
    """Sends `outbox`, and passes each `Ping` that arrives to `handle_ping`."""

    def __init__(self, endpoint, remote, uses_bulk_lane=True):
        super().__init__(read_monotonic_s)
        is_bulk = {"node": lambda message: uses_bulk_lane and isinstance(message, Bulk)}
        self.transport = Transport(endpoint, self, {"node": Ping | Bulk}, is_bulk)
        self.outbox = []
        self.handle_ping = lambda ping, now_s: self.outbox.append(Ping(ping.values, now_s))
        self.lane_count = 0
        self._remote = remote

    def handle_message(self, peer, message):
        if isinstance(message, Ping):
            self.deliver_input(self.handle_ping, message)

    def flush_output(self, now_s):
        messages, self.outbox = self.outbox, []
        self.transport.send_messages(self._remote, messages)
        return IDLE

    def handle_connect(self, hello):
        self.lane_count += 1

    def handle_disconnect(self, peer): ...

    def run_background(self, now_s): ...

    async def shut_down(self): ...


@contextlib.contextmanager
def start_server(serve):
    with bind_socket(LOOPBACK_ADDRESS, 0) as listener:
        listener.listen()
        process = multiprocessing.get_context("fork").Process(target=serve, args=[listener])
        process.start()
        try:
            yield listener.getsockname()
        finally:
            process.kill()
            process.join()


def time_raw_socket(byte_count):
    buffer = bytearray(byte_count)

    def echo_bytes(listener):
        listener.setblocking(True)
        accepted, _ = listener.accept()
        accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while accepted.recv_into(buffer, byte_count, socket.MSG_WAITALL):
            accepted.sendall(buffer)

    durations_s = []
    with start_server(echo_bytes) as address, socket.create_connection(address) as client:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(ROUND_TRIP_COUNT):
            start_s = time.perf_counter()
            client.sendall(buffer)
            client.recv_into(buffer, byte_count, socket.MSG_WAITALL)
            durations_s.append((time.perf_counter() - start_s) / 2)
    return durations_s


def create_endpoints(uses_tls):
    authority = create_authority("benchmark")
    for peer in (SERVER, CLIENT):
        with tempfile.TemporaryDirectory() as path:
            directory = ClusterDirectory(Path(path))
            certificate = issue_certificate(authority, peer.name, LOOPBACK_ADDRESS)
            write_file_atomically(directory.get_key_file(peer.name), certificate)
            write_file_atomically(directory.ca_file, extract_certificate(authority))
            tls = load_tls_contexts(directory, peer.name) if uses_tls else None
        yield Endpoint(Hello(cluster_id="", fingerprint="", **peer._asdict()), {}, tls=tls)


def time_transport(messages, uses_tls=False, uses_bulk_lane=True):
    server_endpoint, client_endpoint = create_endpoints(uses_tls)
    ping_count = sum(isinstance(message, Ping) for message in messages)
    durations_s = []

    async def echo_pings(listener):
        driver = HopDriver(server_endpoint._replace(listener=listener), CLIENT)
        await driver.run_until_stopped([driver.transport.run()])

    async def send_pings(driver):
        arrivals_s = asyncio.Queue()
        driver.handle_ping = lambda ping, now_s: arrivals_s.put_nowait(ping.received_at_s)
        while driver.lane_count < 2:
            await asyncio.sleep(0.01)
        for _ in range(ROUND_TRIP_COUNT):
            start_s = driver.clock()
            driver.deliver_input(lambda now_s: driver.outbox.extend(messages))
            durations_s.append([await arrivals_s.get() for _ in range(ping_count)][-1] - start_s)
            if ping_count < len(messages):
                await asyncio.sleep(0.01)  # lets the bulk lane drain
        driver.stop_requested.set()

    async def run_client(address):
        endpoint = client_endpoint._replace(dial_addresses=[NodeAddress(SERVER.id, *address)])
        driver = HopDriver(endpoint, SERVER, uses_bulk_lane)
        await driver.run_until_stopped([driver.transport.run(), send_pings(driver)])

    with start_server(lambda listener: uvloop.run(echo_pings(listener))) as address:
        uvloop.run(run_client(address))
    return durations_s


def print_hop(label, durations_s):
    print_percentiles(label, np.multiply(durations_s, 1000))


def main():
    for label, (message_count, value_count) in BATCHES.items():
        pings = [Ping(np.ones(value_count, np.int16)) for _ in range(message_count)]
        print_hop(f"{label}, raw socket", time_raw_socket(2 * value_count * message_count))
        print_hop(f"{label}, transport", time_transport(pings))
        print_hop(f"{label}, transport with TLS", time_transport(pings, uses_tls=True))
    mixed = [*[Bulk(bytes(1 << 20))] * 4, Ping(np.ones(32, np.int16))]
    print_hop("64 B after 4 MiB of bulk, one lane", time_transport(mixed, uses_bulk_lane=False))
    print_hop("64 B after 4 MiB of bulk, two lanes", time_transport(mixed))


if __name__ == "__main__":
    main()
