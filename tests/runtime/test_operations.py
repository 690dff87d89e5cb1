"""Operations on a running cluster with TLS."""

import psutil
import pytest

from cellvpp.api.client import Client
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import block_until

SCENARIO = {"grid": {"homes": 600, "cells": 6, "feeders": 3}}
NODE_HOSTS = ["host-0", "host-1", "host-2"]
TARGET_MW = -0.1


@pytest.fixture
def cluster(tmp_path):
    with LiveCluster(tmp_path) as cluster:
        hosts = [cluster.create_host(name) for name in NODE_HOSTS]
        hosts.append(cluster.create_host("field", nodes=0, fleets=1))
        cluster.initialise_cluster(SCENARIO, hosts)
        cluster.start_hosts(*NODE_HOSTS, "field")
        cluster.wait_until_ready()
        yield cluster


async def list_reports(client):
    return [report async for report in client.iterate_reports()]


def is_tracking(cluster):
    report = cluster.call_api(lambda client: client.post_target(TARGET_MW))
    return report.delivered_mw == pytest.approx(TARGET_MW, rel=0.02)


def test_host_restarts_a_killed_node_and_recovery_resumes_a_lost_majority(cluster):
    killed_pid = cluster.get_status().nodes[0].pid
    host_process = psutil.Process(cluster.supervisor.processes["host-0"].pid)
    next(child for child in host_process.children() if child.pid == killed_pid).kill()
    block_until(lambda: cluster.get_status().nodes[0].pid not in (killed_pid, None))
    assert cluster.run_command("wait", "--timeout-s", 120) == 0
    block_until(lambda: is_tracking(cluster))
    [first_report, *_] = cluster.call_api(list_reports)
    assert cluster.run_command("recover", 1, 2, "--accept-data-loss") == 2

    for name in NODE_HOSTS[1:]:
        cluster.supervisor.processes[name].kill()
    block_until(lambda: {group.state for group in cluster.get_status().groups} == {"waiting"})
    assert cluster.run_command("wait", "--timeout-s", 1) == 1
    assert cluster.run_command("recover", 1, 2) == 2
    block_until(lambda: cluster.run_command("recover", 1, 2, "--accept-data-loss") == 0, 1.0)

    block_until(lambda: is_tracking(cluster), 0.25)
    assert cluster.call_api(list_reports)[0].request_id == first_report.request_id


def test_fleet_host_without_tokens_follows_a_model_change(cluster):
    tables = cluster.path / "tables"
    assert cluster.run_command("model", "export", tables) == 0
    with (tables / "homes.csv").open("a") as file:
        file.write("12 Mill Lane,cell-3,bus-2,ABC,6.6\n")
    assert cluster.run_command("model", "apply", tables, "--yes") == 0
    block_until(lambda: cluster.call_api(Client.get_capacity).leased_home_count == 601)
