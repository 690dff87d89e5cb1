"""Checks on real processes that no confirmed entry vanishes unless an operator runs `recover`.

python -m checks.recovery.lost_disks [CASE...]
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from cellvpp.api.errors import ApiError
from cellvpp.deployment.provisioning import get_host_directory
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import block_until

SCENARIO = {"grid": {"homes": 1000, "cells": 6, "feeders": 3}}
NODE_HOSTS = ["host-0", "host-1", "host-2"]
DISKS_BY_CASE = {
    "control": ("intact", "empty", "intact"),
    "empty-majority": ("intact", "empty", "empty"),
    "all-empty": ("empty", "empty", "empty"),
    "old-majority": ("intact", "old", "old"),
}


def post_target(cluster):
    return cluster.call_api(lambda client: client.post_target(-0.1))


async def list_reports(client):
    return [report async for report in client.iterate_reports()]


def get_node_directory(cluster, node_id):
    return get_host_directory(cluster.operator, NODE_HOSTS[node_id]).get_node_directory(node_id)


def lose_entries(cluster, disks):
    """Return the reports that were confirmed while node 0 was down. An old disk lacks them."""
    post_target(cluster)
    for node_id in range(3):
        shutil.copytree(get_node_directory(cluster, node_id), cluster.path / f"old-{node_id}")
    cluster.kill_hosts(NODE_HOSTS[0])
    reports = [post_target(cluster) for _ in range(10)]
    cluster.call_api(lambda client: client.set_limit("storm", feeders=[0], export_limit_mw=0))
    time.sleep(8)
    cluster.kill_hosts(*NODE_HOSTS[1:])
    for node_id, disk in enumerate(disks):
        if disk != "intact":
            shutil.rmtree(get_node_directory(cluster, node_id))
        if disk == "old":
            shutil.copytree(cluster.path / f"old-{node_id}", get_node_directory(cluster, node_id))
    cluster.start_hosts(*NODE_HOSTS)
    return reports


def check_wait(cluster):
    """No group may serve by itself, even after every old lease has expired."""

    def is_loss_reported():
        groups = cluster.get_status().groups
        return all(group.state == "waiting" and "recover" in group.detail for group in groups)

    block_until(is_loss_reported, 0.25)
    lease_expiry_s = cluster.operator.load_index().timing.lease_expiry_s
    assert cluster.run_command("wait", "--timeout-s", round(lease_expiry_s) + 5) == 1
    assert is_loss_reported()
    try:
        report = cluster.call_api(lambda client: client.post_target(-0.1), timeout_s=4)
    except ApiError:
        return
    raise AssertionError(f"dispatch {report.sequence} was accepted without `recover`")


def check_case(cluster, case):
    hosts = [*map(cluster.create_host, NODE_HOSTS), cluster.create_host("field", nodes=0, fleets=1)]
    cluster.initialise_cluster(SCENARIO, hosts)
    cluster.start_hosts(*NODE_HOSTS, "field")
    cluster.wait_until_ready()
    reports = lose_entries(cluster, DISKS_BY_CASE[case])
    if case == "control":
        assert cluster.run_command("wait", "--timeout-s", 30) == 0
        stored_ids = {report.request_id for report in cluster.call_api(list_reports)}
        assert stored_ids.issuperset(report.request_id for report in reports)
        cluster.call_api(lambda client: client.get_limit("storm"))
    else:
        check_wait(cluster)
        assert cluster.run_command("recover", "--accept-data-loss") == 0
    cluster.wait_until_ready()
    sequence = post_target(cluster).sequence
    print(f"{case}: sequence {sequence} follows {reports[-1].sequence}")
    assert sequence > reports[-1].sequence


if __name__ == "__main__":
    for case_name in sys.argv[1:] or DISKS_BY_CASE:
        with tempfile.TemporaryDirectory() as path, LiveCluster(Path(path)) as live_cluster:
            check_case(live_cluster, case_name)
