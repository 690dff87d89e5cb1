"""Idle connections and failing system calls, under a low file descriptor limit."""

import asyncio
import contextlib
import resource
import sys

import psutil
from msgspec.structs import replace

from cellvpp.api.client import Client
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async, wait_until
from tests.runtime.support import NODE, SERVER, create_client, create_server

# A separate process, because the client sockets must not count against the lowered limit.
HOLD_CONNECTIONS_SCRIPT = """
import resource, socket, sys
limit, count, *ports = map(int, sys.argv[1:])
resource.setrlimit(resource.RLIMIT_NOFILE, (limit, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
idle = [socket.create_connection(("127.0.0.1", port)) for port in ports for _ in range(count)]
print("connected", flush=True)
sys.stdin.read()
"""


@contextlib.contextmanager
def limit_descriptors(soft_limit):
    original = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, original[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, original)


@contextlib.asynccontextmanager
async def hold_idle_connections(count, *ports):
    arguments = map(str, (count * len(ports) + 32, count, *ports))
    pipes = dict.fromkeys(["stdin", "stdout"], asyncio.subprocess.PIPE)
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", HOLD_CONNECTIONS_SCRIPT, *arguments, **pipes
    )
    try:
        assert await process.stdout.readline() == b"connected\n"
        yield
    finally:
        process.stdin.close()
        await process.wait()


@run_async
async def test_connections_that_never_start_tls_leave_descriptors_free(port, create_tls, tmp_path):
    server_tls, client_tls = create_tls(SERVER), create_tls(NODE)
    soft_limit = 2 * psutil.Process().num_fds() + 200
    with limit_descriptors(soft_limit):
        async with (
            create_server(port, tls=server_tls),
            start_fake_cluster(tls=server_tls.api) as cluster,
            hold_idle_connections(soft_limit, cluster.nodes[0].address[1], port),
        ):
            url = cluster.nodes[0].url.replace("http", "https")
            config = replace(cluster.config, urls=[url], ca_file=str(tmp_path / "ca.pem"))
            async with Client(config) as desk, create_client(port, tls=client_tls) as peer:
                assert (await desk.post_target(1)).sequence == 1
                await wait_until(peer.transport.list_peers)
            assert psutil.Process().num_fds() < soft_limit - 100


@run_async
async def test_redial_continues_after_the_descriptors_run_out(port):
    async with create_client(port) as client:
        with limit_descriptors(0):
            await asyncio.sleep(0.3)
        async with create_server(port):
            await wait_until(client.transport.list_peers)
