"""A cluster of real processes with TLS on loopback, operated through the CLI."""

import asyncio
import contextlib
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import psutil

from cellvpp.api.client import Client
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.endpoints import load_endpoint
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.credentials import read_client_config
from cellvpp.runtime.process.supervisor import Supervisor
from cellvpp.runtime.transport.framing import encode_frames
from cellvpp.runtime.transport.handshake import Peer
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS, reserve_port
from cellvpp.simulator.field_settings import IDEAL_FIELD
from cellvpp.simulator.live.waiting import wait_until_ready
from checks.harness.processes import START_TIMEOUT_S, TIMEOUT_S, run_cli


class LiveCluster(contextlib.ExitStack):
    def __init__(self, path):
        super().__init__()
        self.path = path
        self.operator = ClusterDirectory(path / "operator")
        self.supervisor = self.enter_context(Supervisor(path / "logs"))

    def create_host(self, name, **fields):
        port, api_port = (self.enter_context(reserve_port()).getsockname()[1] for _ in range(2))
        return dict(name=name, address=LOOPBACK_ADDRESS, port=port, api_port=api_port, **fields)

    def initialise_cluster(self, scenario, hosts):
        scenario_path = self._write_toml("scenario", scenario)
        hosts_path = self._write_toml("hosts", {"hosts": hosts})
        options = ["--scenario", scenario_path, "--output", self.operator.path]
        assert run_cli("init", hosts_path, *options) == 0

    def grow_cluster(self, hosts):
        assert self.run_command("grow", self._write_toml("hosts", {"hosts": hosts})) == 0
        self.start_hosts(*(host["name"] for host in hosts))

    def start_hosts(self, *names):
        for name in names:
            path = get_host_directory(self.operator, name).path
            self.supervisor.start(name, "cellvpp", "host", "--data-dir", str(path))

    def stop_host(self, name):
        process = self.supervisor.processes[name]
        process.terminate()
        assert process.wait() == 0

    def kill_hosts(self, *names):
        for name in names:
            host = psutil.Process(self.supervisor.processes[name].pid)
            for process in [host, *host.children()]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()

    def restart_host(self, name):
        self.stop_host(name)
        self.start_hosts(name)
        assert self.run_command("wait", "--timeout-s", 120) == 0

    def run_command(self, *arguments):
        return run_cli(*arguments, "--data-dir", self.operator.path)

    def call_api(self, operation, timeout_s=60):
        async def run_operation():
            async with Client(
                read_client_config(self.operator.path), timeout_s=timeout_s
            ) as client:
                return await operation(client)

        return asyncio.run(run_operation())

    def get_status(self):
        return self.call_api(Client.get_status)

    def wait_until_ready(self, field=IDEAL_FIELD):
        self.call_api(lambda client: wait_until_ready(client, field, START_TIMEOUT_S))

    @contextlib.contextmanager
    def connect_as_gateway(self, node_id, frame=b""):
        """Yield a socket on which gateway 0 has sent its `Hello` and `frame`."""
        config = self.operator.load_config()
        node = config.nodes[node_id]
        directory = get_host_directory(self.operator, config.gateways[0].host)
        gateway = load_endpoint(directory, config, Peer("gateway", 0))
        plain = socket.create_connection((node.address, node.port), TIMEOUT_S)
        with gateway.tls.client.wrap_socket(plain, server_hostname=f"node-{node_id}") as connection:
            connection.sendall(encode_frames([gateway.hello]) + frame)
            yield connection

    def send_until_closed(self, node_id, frame):
        """Send `frame` to a node as gateway 0, and return once the node closes the connection."""
        with (
            self.connect_as_gateway(node_id, frame) as connection,
            contextlib.suppress(ConnectionError, ssl.SSLEOFError),
        ):
            while connection.recv(1 << 16):
                pass

    def read_log(self, name):
        return (self.path / "logs" / f"{name}.log").read_text()

    @contextlib.contextmanager
    def run_desk(self, target_mw, interval_s):
        """Post targets in the background. Yields the growing list of (report, latency_s)."""
        results, stop_requested = [], threading.Event()

        async def post_targets(client):
            while not stop_requested.is_set():
                start_s = time.monotonic()
                report = await client.post_target(target_mw)
                results.append((report, time.monotonic() - start_s))
                await asyncio.sleep(interval_s)

        with ThreadPoolExecutor() as executor:
            desk = executor.submit(self.call_api, post_targets)
            try:
                yield results
            finally:
                stop_requested.set()
                desk.result()

    def _write_toml(self, name, table):
        path = self.path / f"{name}.toml"
        path.write_bytes(msgspec.toml.encode(table))
        return path
