"""The runbook's procedure for a majority that is lost permanently, on real processes."""

import contextlib
import math
import shutil
import time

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


def kill_hosts(cluster, node_ids):
    cluster.kill_hosts(*(NODE_HOSTS[node_id] for node_id in node_ids))


def replace_disks(cluster, node_ids):
    for node_id in node_ids:
        directory = get_host_directory(cluster.operator, NODE_HOSTS[node_id])
        shutil.rmtree(directory.get_node_directory(node_id))
        cluster.start_hosts(NODE_HOSTS[node_id])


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
        kill_hosts(cluster, lost_nodes)

        def try_recovery():
            """The nodes may have served behind a partition, so the wait counts from the command."""
            started_s = time.monotonic()
            if cluster.run_command("recover", *lost_nodes, "--accept-data-loss"):
                return False
            assert (
                time.monotonic() - started_s > cluster.operator.load_index().timing.lease_expiry_s
            )
            return True

        block_until(try_recovery, 1.0)
        replace_disks(cluster, lost_nodes)
        assert cluster.run_command("wait", "--timeout-s", 120) == 0

        block_until(lambda: is_every_cell_tracking(cluster), 0.25)
        assert cluster.call_api(lambda client: read_next_report(client, 0)).sequence > cursor
        for old_group, group in zip(old_groups, cluster.get_status().groups, strict=True):
            assert group.epoch > old_group.epoch


@pytest.mark.parametrize("empty_nodes", [[1, 2], [0, 1, 2]], ids=["majority", "all"])
def test_hosts_with_empty_disks_wait_for_recover(tmp_path, capsys, empty_nodes):
    with LiveCluster(tmp_path) as cluster:
        names = NODE_HOSTS[:3]
        hosts = [*map(cluster.create_host, names), cluster.create_host("field", nodes=0, fleets=1)]
        timing = SCENARIO["timing"] | {"lease_extension_s": 0}
        cluster.initialise_cluster(SCENARIO | {"timing": timing}, hosts)
        cluster.start_hosts(*names, "field")
        cluster.wait_until_ready()
        assert cluster.run_command("recover", 1, "--accept-data-loss") == 2
        assert "nodes [1] answer this client" in capsys.readouterr().err
        kill_hosts(cluster, [0])
        cursor = post_target(cluster).sequence
        kill_hosts(cluster, [1, 2])
        replace_disks(cluster, empty_nodes)
        if 0 not in empty_nodes:
            cluster.start_hosts(names[0])

        def is_loss_reported():
            groups = cluster.get_status().groups
            return all(
                group.state == "waiting" and "quorum" not in group.detail for group in groups
            )

        block_until(is_loss_reported, 0.25)
        lease_expiry_s = cluster.operator.load_index().timing.lease_expiry_s
        assert cluster.run_command("wait", "--timeout-s", math.ceil(lease_expiry_s) + 2) == 1
        started_s = time.monotonic()
        assert cluster.run_command("recover", "--accept-data-loss") == 0
        assert time.monotonic() - started_s > lease_expiry_s
        block_until(lambda: is_every_cell_tracking(cluster), 0.25)
        assert post_target(cluster).sequence > cursor + 1000
