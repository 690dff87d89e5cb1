import asyncio
import socket

from cellvpp.runtime.transport.acceptor import accept_connections
from checks.harness.processes import TIMEOUT_S, run_async


@run_async
async def test_error_in_a_handshake_closes_only_its_connection():
    async def fail_handshake(accepted, address):
        accepted.send(b"accepted")
        raise RuntimeError("an error that is no OSError")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        acceptor = asyncio.create_task(accept_connections(listener, fail_handshake))
        async with asyncio.timeout(TIMEOUT_S):
            for _ in range(2):
                reader, writer = await asyncio.open_connection(*listener.getsockname())
                assert await reader.read() == b"accepted"
                writer.close()
        assert acceptor.cancel()
