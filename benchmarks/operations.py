"""Operate a TLS cluster on this machine under dispatch load, and print what the desk saw.

Run `python -m benchmarks.operations [PRESET]`. Six nodes in three sites restart one by one and grow
to twelve. One is then drained, and one is killed and returns with an empty disk.
"""

import contextlib
import io
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.grid.spec import PRESETS
from checks.harness.live_cluster import LiveCluster

INTERVAL_S = 1.0
TARGET_W_PER_HOME = -200
FLEET_COUNT = 4


def create_hosts(cluster, indices):
    return [cluster.create_host(f"host-{index}", site=f"site-{index % 3}") for index in indices]


def require_success(cluster, *arguments):
    if exit_code := cluster.run_command(*arguments, "--timeout-s", 120):
        raise RuntimeError(f"cellvpp {arguments[0]} exited with status {exit_code}")


def run_undisturbed(cluster):
    time.sleep(10)


def restart_every_host(cluster):
    for index in range(6):
        cluster.restart_host(f"host-{index}")


def grow_to_twelve_nodes(cluster):
    cluster.grow_cluster(create_hosts(cluster, range(6, 12)))
    previous_nodes = None
    while (nodes := cluster.get_status().nodes) != previous_nodes:
        previous_nodes = nodes
        time.sleep(10)
    counts = [(node.replica_count, node.head_count) for node in nodes]
    print(f"replicas and heads per node: {counts}", file=sys.stderr)


def drain_one_node(cluster):
    require_success(cluster, "drain", 0)
    cluster.stop_host("host-0")


def replace_one_disk(cluster):
    cluster.supervisor.processes["host-1"].kill()
    time.sleep(1)
    shutil.rmtree(get_host_directory(cluster.operator, "host-1").get_node_directory(1))
    cluster.start_hosts("host-1")
    require_success(cluster, "wait")


def measure_operation(cluster, operation, target_mw):
    start_s = time.monotonic()
    with (
        contextlib.redirect_stdout(io.StringIO()),
        cluster.run_desk(target_mw, INTERVAL_S) as results,
    ):
        operation(cluster)
    latencies_ms = [1e3 * latency_s for _, latency_s in results]
    short_reports = [report for report, _ in results if report.shortfall_mw > 0.02 * abs(target_mw)]
    print(
        f"{operation.__name__:<22} {time.monotonic() - start_s:4.0f} s, {len(results):3} reports, "
        f"{len(short_reports)} short by over 2%, "
        f"p50 {np.median(latencies_ms):.0f} ms, max {max(latencies_ms):.0f} ms"
    )
    for report in short_reports[:5]:
        print(f"  {report.sequence}: {report.latency_ms:.0f} ms, {report.shortfall_by_cause_mw}")


def main(preset, path):
    target_mw = PRESETS[preset].homes * TARGET_W_PER_HOME / 1e6
    with LiveCluster(path) as cluster:
        hosts = create_hosts(cluster, range(6))
        hosts.append(cluster.create_host("field", nodes=0, fleets=FLEET_COUNT))
        with contextlib.redirect_stdout(io.StringIO()):
            cluster.initialise_cluster({"grid": {"preset": preset}}, hosts)
        cluster.start_hosts(*(host["name"] for host in hosts))
        cluster.wait_until_ready()
        for operation in (
            run_undisturbed,
            restart_every_host,
            grow_to_twelve_nodes,
            drain_one_node,
            replace_one_disk,
            run_undisturbed,
        ):
            measure_operation(cluster, operation, target_mw)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        main(sys.argv[1] if len(sys.argv) > 1 else "ruvela", Path(directory))
