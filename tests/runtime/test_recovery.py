"""The runbook's procedure for a majority that is lost permanently, on real processes."""

import contextlib
import shutil

import psutil
import pytest

from cellvpp.deployment.provisioning import get_host_directory
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import block_until

SCENARIO = {
    "grid": {"homes": 600, "cells": 6, "feeders": 3},
    "timing": {"renewal_s": 1, "envelope_lease_s": 4, "grant_lease_s": 7},
}
NODE_HOSTS = ["host-0", "host-1", "host-2", "host-3"]
TARGET_MW = -0.1


def post_target(cluster):
    return cluster.call_api(lambda client: client.post_target(TARGET_MW))


def is_every_cell_tracking(cluster):
    report = post_target(cluster)
    is_delivered = report.delivered_mw == pytest.approx(TARGET_MW, rel=0.02)
    return is_delivered and report.unavailable_cell_count == 0


async def read_next_report(client, cursor):
    async with contextlib.aclosing(client.stream_reports(cursor)) as reports:
        return await anext(reports)


def test_recover_and_replace_hosts_when_the_dispatcher_has_no_survivor(tmp_path):
    with LiveCluster(tmp_path) as cluster:
        hosts = [
            *map(cluster.create_host, NODE_HOSTS),
            cluster.create_host("field", nodes=0, fleets=1),
        ]
        cluster.initialise_cluster(SCENARIO, hosts)
        cluster.start_hosts(*NODE_HOSTS, "field")
        cluster.wait_until_ready()
        block_until(lambda: is_every_cell_tracking(cluster), 0.25)
        cursor, old_groups = post_target(cluster).sequence, cluster.get_status().groups
        lost_nodes = old_groups[0].replicas
        for node_id in lost_nodes:
            host = psutil.Process(cluster.supervisor.processes[NODE_HOSTS[node_id]].pid)
            for process in [host, *host.children()]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()

        block_until(
            lambda: cluster.run_command("recover", *lost_nodes, "--accept-data-loss") == 0, 1.0
        )
        for node_id in lost_nodes:
            directory = get_host_directory(cluster.operator, NODE_HOSTS[node_id])
            shutil.rmtree(directory.get_node_directory(node_id))
            cluster.start_hosts(NODE_HOSTS[node_id])
        assert cluster.run_command("wait", "--timeout-s", 120) == 0

        block_until(lambda: is_every_cell_tracking(cluster), 0.25)
        assert cluster.call_api(lambda client: read_next_report(client, 0)).sequence > cursor
        for old_group, group in zip(old_groups, cluster.get_status().groups, strict=True):
            assert group.epoch > old_group.epoch
