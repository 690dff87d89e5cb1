"""Operations on a running cluster with TLS."""

import ssl

import httpx
import psutil
import pytest

from cellvpp.control.messages import Reply
from cellvpp.runtime.framing import HEADER, MAX_FRAME_BYTES, encode_frames
from tests.runtime.live_cluster import LiveCluster
from tests.support import TIMEOUT_S, block_until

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


def send_bad_frames(cluster):
    """Send node 0 three bad frames as its gateway, and return that node's metrics."""
    node_message = encode_frames([Reply((0, 0), b"")])
    for frame in (HEADER.pack(MAX_FRAME_BYTES + 1), HEADER.pack(1) + b"\xc1", node_message):
        cluster.send_until_closed(0, frame)
    config = cluster.operator.load_config()
    context = ssl.create_default_context(cafile=cluster.operator.ca_file)
    with httpx.Client(base_url=config.urls[0], verify=context, trust_env=False) as client:
        assert client.get("/v1/status").status_code == 401
        client.headers["authorization"] = f"Bearer {cluster.operator.load_tokens().read}"
        return client.get("/metrics", timeout=TIMEOUT_S).text


async def list_reports(client):
    return [report async for report in client.iterate_reports()]


def is_tracking(cluster):
    report = cluster.call_api(lambda client: client.post_target(TARGET_MW))
    return report.delivered_mw == pytest.approx(TARGET_MW, rel=0.02)


def test_dispatch_continues_through_bad_frames_restarts_growth_and_draining(cluster):
    with cluster.run_desk(TARGET_MW, interval_s=0.25) as results:
        assert "cellvpp_transport_protocol_errors_total 3.0" in send_bad_frames(cluster)
        for name in NODE_HOSTS:
            cluster.restart_host(name)
        assert cluster.run_command("drain", 0) == 2
        cluster.grow_cluster([cluster.create_host("host-3")])
        block_until(lambda: [node.state for node in cluster.get_status().nodes] == ["up"] * 4)
        assert cluster.run_command("drain", 0, "--timeout-s", 120) == 0
        cluster.stop_host("host-0")
        assert cluster.run_command("wait", "--timeout-s", 120) == 0

    assert all(sorted(group.replicas) == [1, 2, 3] for group in cluster.get_status().groups)
    stored_mw = {report.sequence: report.delivered_mw for report in cluster.call_api(list_reports)}
    assert len(results) > 10
    assert stored_mw == {report.sequence: report.delivered_mw for report, _ in results}
    block_until(lambda: is_tracking(cluster))
    assert not any("Traceback" in cluster.read_log(name) for name in cluster.supervisor.processes)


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
