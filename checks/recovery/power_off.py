"""Checks on real processes that `recover` waits for leases that were issued behind a partition.

python -m checks.recovery.power_off
"""

import asyncio
import contextlib
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.credentials import read_client_config
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS
from checks.harness.live_cluster import LiveCluster
from checks.promises.proxy import relay_bytes
from checks.recovery.lost_disks import NODE_HOSTS, SCENARIO

PARTITION_S = 65


async def get_lease(cluster, node_id):
    """Return the lease of home 1, or None if `node_id` reaches no head that has issued one."""
    config = read_client_config(cluster.operator.path)
    async with Client(replace(config, urls=[config.urls[node_id]]), timeout_s=0.5) as client:
        with contextlib.suppress(ApiError):
            return (await client.get_home(1)).lease
    return None


async def start_then_partition(cluster):
    """Nodes 1 and 2 reach node 0 through a relay, which closes once the cluster is ready."""
    node, writers = cluster.operator.load_config().nodes[0], {}

    async def relay_connection(reader, writer):
        writers[asyncio.current_task()] = writer
        await relay_bytes((node.address, node.port), reader, writer)

    server = await asyncio.start_server(relay_connection, LOOPBACK_ADDRESS, 0)
    for name in NODE_HOSTS[1:]:
        directory = get_host_directory(cluster.operator, name)
        config = directory.load_config()
        relayed_node = replace(node, port=server.sockets[0].getsockname()[1])
        directory.save_config(replace(config, nodes=(relayed_node, *config.nodes[1:])))
    cluster.start_hosts(*NODE_HOSTS, "field")
    await asyncio.to_thread(cluster.wait_until_ready)
    server.close()
    for writer in writers.values():
        writer.transport.abort()
    await asyncio.wait(writers)


def check_wait(cluster):
    hosts = [*map(cluster.create_host, NODE_HOSTS), cluster.create_host("field", nodes=0, fleets=1)]
    cluster.initialise_cluster(SCENARIO, hosts)
    asyncio.run(start_then_partition(cluster))
    time.sleep(PARTITION_S)
    old_lease = cluster.call_api(lambda client: client.get_home(1)).lease
    assert old_lease.remaining_s > 0
    cluster.kill_hosts(*NODE_HOSTS[1:])
    killed_s = time.monotonic()
    lease_expiry_s = cluster.operator.load_index().timing.lease_expiry_s

    def measure_first_lease():
        while not (lease := asyncio.run(get_lease(cluster, 0))):
            assert time.monotonic() < killed_s + 3 * lease_expiry_s, "node 0 has issued no lease"
            time.sleep(0.1)
        return lease, time.monotonic() - killed_s

    with ThreadPoolExecutor() as executor:
        measurement = executor.submit(measure_first_lease)
        assert cluster.run_command("recover", 1, 2, "--accept-data-loss") == 0
        lease, elapsed_s = measurement.result()
    print(f"{lease} came {elapsed_s:.1f} s after {old_lease}; expected {lease_expiry_s:.1f} s")
    assert elapsed_s > lease_expiry_s
    assert lease.epoch > old_lease.epoch


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, LiveCluster(Path(path)) as live_cluster:
        check_wait(live_cluster)
