"""Transports on loopback that record their events."""

import asyncio
import contextlib
import ssl

import msgspec

from cellvpp.errors import ProtocolError
from cellvpp.runtime.transport import transport
from cellvpp.runtime.transport.endpoint import Endpoint
from cellvpp.runtime.transport.handshake import Hello, NodeAddress, Peer, get_wire_version
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS, bind_socket
from checks.harness.processes import TIMEOUT_S, run_cli

SERVER, NODE, GATEWAY = Peer("node", 0), Peer("node", 1), Peer("gateway", 0)


class Vote(msgspec.Struct, tag=True):
    term: int


class Blob(msgspec.Struct, tag=True):
    data: bytes


def create_hello(peer):
    version = get_wire_version(peer.kind, "node")
    return Hello(version=version, cluster_id="secret", fingerprint="grid", **peer._asdict())


class Process:
    """A transport with a record of its events. Gateways may send only blobs, which are bulk."""

    def __init__(self, endpoint):
        self.messages, self.lanes, self.disconnects = [], [], []
        is_bulk = dict.fromkeys(["node", "gateway"], lambda message: isinstance(message, Blob))
        message_types = {"node": Vote | Blob | NodeAddress, "gateway": Blob}
        self.transport = transport.Transport(endpoint, self, message_types, is_bulk)
        self._listener = endpoint.listener

    async def __aenter__(self):
        self._task = asyncio.create_task(self.transport.run())
        await asyncio.sleep(0.001)
        return self

    async def __aexit__(self, *_):
        self._task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self._task
        if self._listener:
            self._listener.close()

    def handle_connect(self, hello):
        self.lanes.append((hello.peer, hello.lane))

    def handle_message(self, peer, message):
        if message == Blob(b"foreign cells"):
            raise ProtocolError("foreign cells")
        self.messages.append((peer, message))

    def handle_disconnect(self, peer):
        self.disconnects.append(peer)


def create_server(port, **options):
    listener = bind_socket(LOOPBACK_ADDRESS, port)
    listener.listen()
    return Process(Endpoint(create_hello(SERVER), [], listener, **options))


def create_client(port, peer=NODE, **options):
    return Process(
        Endpoint(create_hello(peer), [NodeAddress(0, LOOPBACK_ADDRESS, port)], **options)
    )


async def exchange_bytes(port, data, **options):
    """Send `data` and return all that arrives until the server closes the connection."""
    received = b""
    async with asyncio.timeout(TIMEOUT_S):
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            reader, writer = await asyncio.open_connection(LOOPBACK_ADDRESS, port, **options)
            with contextlib.closing(writer):
                writer.write(data)
                while chunk := await reader.read(4096):
                    received += chunk
    return received


def write_hosts(tmp_path, hosts):
    path = tmp_path / "hosts.toml"
    path.write_bytes(msgspec.toml.encode({"hosts": hosts}))
    return path


def run_init(tmp_path, hosts, scenario="town"):
    output = tmp_path / "operator"
    return run_cli("init", write_hosts(tmp_path, hosts), "--scenario", scenario, "--output", output)
