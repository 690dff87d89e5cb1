"""The procedures of docs/operations.md and docs/security.md, in turn on one cluster with TLS.

Each host runs from its own copy of its directory, so it sees only what a procedure copies.
"""

import shutil
import ssl

import httpx
import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

from cellvpp.deployment.certificates import read_expiry_s
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.protocol.messages import Reply
from cellvpp.runtime.transport.framing import HEADER, MAX_FRAME_BYTES, encode_frames
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import TIMEOUT_S, block_until, has_exited

SCENARIO = {"grid": {"homes": 600, "cells": 6, "feeders": 3}}
FIRST_HOSTS = ["host-0", "host-1", "host-2"]
ADDED_HOSTS = ["host-3", "host-4", "host-5"]
TARGET_MW = -0.1


class DeployedCluster(LiveCluster):
    def copy_directories(self, *names):
        for name in names:
            source = get_host_directory(self.operator, name).path
            shutil.copytree(source, self.path / name, dirs_exist_ok=True)

    def start_hosts(self, *names):
        self.copy_directories(*(name for name in names if not (self.path / name).exists()))
        for name in names:
            self.supervisor.start(name, "cellvpp", "host", "--data-dir", str(self.path / name))

    def kill_host(self, name):
        host = psutil.Process(self.supervisor.processes[name].pid)
        children = host.children()
        host.kill()
        block_until(lambda: all(map(has_exited, children)))

    def check_command(self, *arguments):
        assert self.run_command(*arguments) == 0

    def fetch_path(self, path, token):
        url = self.operator.load_config().urls[0] + path
        context = ssl.create_default_context(cafile=self.operator.ca_file)
        headers = {"authorization": f"Bearer {token}"} if token else {}
        return httpx.get(url, headers=headers, verify=context, trust_env=False, timeout=TIMEOUT_S)

    def wait_until_tracking(self):
        def is_tracking():
            report = self.call_api(lambda client: client.post_target(TARGET_MW))
            return report.delivered_mw == pytest.approx(TARGET_MW, rel=0.02)

        block_until(is_tracking, 0.25)


@pytest.fixture
def cluster(tmp_path):
    with DeployedCluster(tmp_path) as cluster:
        hosts = [cluster.create_host(name) for name in FIRST_HOSTS]
        cluster.initialise_cluster(
            SCENARIO, [*hosts, cluster.create_host("field", nodes=0, fleets=1)]
        )
        cluster.start_hosts(*FIRST_HOSTS, "field")
        cluster.wait_until_ready()
        yield cluster


def check_metrics(cluster):
    assert cluster.fetch_path("/v1/status", token=None).status_code == 401
    token = cluster.operator.load_tokens().read
    families = text_string_to_metric_families(cluster.fetch_path("/metrics", token).text)
    [expiries] = (family for family in families if "certificate_expiry" in family.name)
    assert {sample.labels["name"]: sample.value for sample in expiries.samples} == {
        "authority": read_expiry_s(cluster.operator.ca_file),
        "node-0": read_expiry_s(cluster.path / "host-0/secrets/node-0.pem"),
        "gateway-0": read_expiry_s(cluster.path / "field/secrets/gateway-0.pem"),
    }
    node_message = encode_frames([Reply((0, 0), b"")])
    for frame in (HEADER.pack(MAX_FRAME_BYTES + 1), HEADER.pack(1) + b"\xc1", node_message):
        cluster.send_until_closed(0, frame)
    metrics = cluster.fetch_path("/metrics", token).text
    assert "cellvpp_transport_protocol_errors_total 3.0" in metrics


def rekey_and_restart_in_turn(cluster):
    cluster.check_command("rekey", "--tokens", "--revoke-gateway", 0)
    cluster.copy_directories("field", *FIRST_HOSTS)
    for name in ("field", *FIRST_HOSTS):
        cluster.restart_host(name)


def replace_disk(cluster):
    cluster.kill_host("host-1")
    shutil.rmtree(cluster.path / "host-1")
    cluster.start_hosts("host-1")
    cluster.check_command("wait", "--timeout-s", 120)


def add_hosts(cluster, *node_ids):
    cluster.grow_cluster([cluster.create_host(f"host-{node_id}") for node_id in node_ids])
    expected = {(node_id, "up") for node_id in node_ids}
    block_until(lambda: expected <= {(node.id, node.state) for node in cluster.get_status().nodes})


def undo_drain(cluster, node_id):
    cluster.check_command("drain", node_id, "--timeout-s", 120)
    cluster.check_command("drain", node_id, "--undo")
    block_until(lambda: any(node_id in group.replicas for group in cluster.get_status().groups))


def retire_host(cluster, node_id):
    cluster.check_command("drain", node_id, "--timeout-s", 120)
    cluster.stop_host(f"host-{node_id}")
    cluster.check_command("wait", "--timeout-s", 120)


def replace_host_at_new_address(cluster):
    cluster.kill_host("host-2")
    add_hosts(cluster, 5)
    cluster.check_command("drain", 2, "--timeout-s", 120)


def restore_majority(cluster):
    for name in ADDED_HOSTS[1:]:
        cluster.kill_host(name)
    block_until(lambda: {group.state for group in cluster.get_status().groups} == {"waiting"})
    cluster.start_hosts(*ADDED_HOSTS[1:])
    cluster.check_command("wait", "--timeout-s", 120)
    cluster.wait_until_tracking()


def revoke_nodes_and_restart_at_once(cluster):
    names, old_token = ["field", *ADDED_HOSTS], cluster.operator.load_tokens().operate
    cluster.check_command("rekey", *(f"--revoke-node={node_id}" for node_id in range(3)))
    cluster.copy_directories(*names)
    for name in names:
        cluster.supervisor.processes[name].terminate()
    assert [cluster.supervisor.processes[name].wait() for name in names] == [0] * len(names)
    cluster.start_hosts(*names)
    cluster.check_command("wait", "--timeout-s", 120)
    cluster.wait_until_tracking()
    assert cluster.fetch_path("/v1/status", old_token).status_code == 401


async def read_delivered_mw(client):
    return {report.sequence: report.delivered_mw async for report in client.iterate_reports()}


def test_every_procedure_keeps_the_desk_and_its_reports(cluster):
    with cluster.run_desk(TARGET_MW, interval_s=0.25) as results:  # keeps its first token and URLs
        check_metrics(cluster)
        rekey_and_restart_in_turn(cluster)
        replace_disk(cluster)
        assert cluster.run_command("drain", 0) == 2
        add_hosts(cluster, 3, 4)
        undo_drain(cluster, 3)
        retire_host(cluster, 0)
        retire_host(cluster, 1)
        replace_host_at_new_address(cluster)
        cluster.restart_host("field")  # its cluster file lists only the retired nodes
    expected_mw = {report.sequence: report.delivered_mw for report, _ in results}
    assert len(expected_mw) > 10
    assert cluster.call_api(read_delivered_mw) == expected_mw
    assert all(sorted(group.replicas) == [3, 4, 5] for group in cluster.get_status().groups)
    cluster.wait_until_tracking()

    restore_majority(cluster)
    revoke_nodes_and_restart_at_once(cluster)
    assert expected_mw.items() <= cluster.call_api(read_delivered_mw).items()
    assert not any("Traceback" in cluster.read_log(name) for name in cluster.supervisor.processes)
