"""Dispatch latency while one faulty gateway sends valid frames as fast as the nodes read them.

Run `python -m benchmarks.gateway_flood [PRESET]`. It starts 3 nodes and 3 fleets with TLS on
loopback, and replaces the first fleet with a mock gateway that redials at once when it is closed.
"""

import contextlib
import io
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from benchmarks.timing.percentiles import print_percentiles
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.grid.spec import PRESETS
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.protocol.gateway_frames import ChangeNotice, Telemetry
from cellvpp.runtime.transport.framing import KEEPALIVE_FRAME, encode_frames
from checks.harness.live_cluster import LiveCluster

NODE_COUNT = 3
DURATION_S = 15
INTERVAL_S = 0.1
TARGET_W_PER_HOME = -2500  # exceeds the fall of the mock gateway's homes to their defaults


def create_cases(shard):
    """Return the payload of each case, and the pause in seconds after sending it."""
    header = 0, shard.id, 1
    cells, homes = np.zeros(len(shard.cells), np.int32), np.zeros(len(shard.homes), np.int32)
    devices = np.zeros(shard.device_count, np.int32)
    arrays = [homes.astype(np.uint8), *[homes] * 6, devices, devices, devices, cells, cells]
    telemetry = encode_frames([Telemetry(*header, Token(1, 0.0), LeaseId(0, 0), *arrays)])
    return {
        "2 keepalives a second": (KEEPALIVE_FRAME, 0.5),
        "keepalives": (KEEPALIVE_FRAME * 10_000, 0),
        "change notices": (encode_frames([ChangeNotice(*header, cells)] * 100), 0),
        "2 telemetry frames a second": (telemetry, 0.5),
        "telemetry": (telemetry, 0),
    }


def send_until_deadline(cluster, payload, pause_s, deadline_s, node_id):
    while time.monotonic() < deadline_s:
        with contextlib.suppress(OSError), cluster.connect_as_gateway(node_id) as connection:
            while time.monotonic() < deadline_s:
                connection.sendall(payload)
                time.sleep(pause_s)


def read_totals(cluster):
    """Return the sum of the groups' epochs, and the nodes' CPU seconds."""
    status = cluster.get_status()
    cpu_s = sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in status.nodes)
    return np.array([sum(group.epoch for group in status.groups), cpu_s])


def measure_payload(cluster, label, payload, pause_s, target_mw):
    initial_totals = read_totals(cluster)
    send = partial(send_until_deadline, cluster, payload, pause_s, time.monotonic() + DURATION_S)
    with cluster.run_desk(target_mw, INTERVAL_S) as results, ThreadPoolExecutor() as executor:
        list(executor.map(send, range(NODE_COUNT)))
    election_count, cpu_s = read_totals(cluster) - initial_totals
    lowest_mw = min(abs(report.delivered_mw) for report, _ in results)
    print_percentiles(label, [1e3 * latency_s for _, latency_s in results])
    print(
        f"  {cpu_s / DURATION_S / NODE_COUNT:.0%} of a core per node, "
        f"{election_count:.0f} elections, at least {lowest_mw:.0f} MW delivered"
    )


def main(preset, path):
    target_mw = PRESETS[preset].homes * TARGET_W_PER_HOME / 1e6
    with LiveCluster(path) as cluster:
        node_hosts = [cluster.create_host(f"host-{index}") for index in range(NODE_COUNT)]
        field_host = cluster.create_host("field", nodes=0, fleets=NODE_COUNT)
        with contextlib.redirect_stdout(io.StringIO()):
            cluster.initialise_cluster({"grid": {"preset": preset}}, [*node_hosts, field_host])
        cluster.start_hosts(*(host["name"] for host in node_hosts))
        field_path = str(get_host_directory(cluster.operator, "field").path)
        command = ("cellvpp", "fleet", "--data-dir", field_path, "--id")
        fleets = [
            cluster.supervisor.start(f"fleet-{index}", *command, str(index))
            for index in range(NODE_COUNT)
        ]
        cluster.wait_until_ready()
        fleets[0].kill()
        model_index = cluster.operator.load_index()
        time.sleep(model_index.timing.grant_lease_s)
        shard = model_index.shards[0]
        for label, case in create_cases(shard).items():
            measure_payload(cluster, label, *case, target_mw)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        main(sys.argv[1] if len(sys.argv) > 1 else "ruvela", Path(directory))
