"""An unmodified py20305 client, the gateway and a cluster, each as processes."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time

import httpx

from checks.harness.processes import block_until
from tests.live_cluster import create_command, run_command, start_cluster, write_scenario

LEASE_S, CLOCK_ALLOWANCE_S = 30, 2


@contextlib.contextmanager
def start_process(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def read_limits(path, name):
    """Return the time and the value of each limit that the inverter has applied."""
    matches = re.findall(rf"time=(\S+) {name}_limit_w=(\d+) ", path.read_text())
    return [(float(applied_s), int(limit_w)) for applied_s, limit_w in matches]


def test_client_follows_its_lease_through_a_failover_and_lapses_with_the_gateway(tmp_path, port):
    data, log = tmp_path / "data", tmp_path / "inverter.log"
    scenario = write_scenario(tmp_path, grid={"homes": 100, "cells": 1, "feeders": 1})
    options = ("--data-dir", data, "--port", port)
    client_command = [sys.executable, "-m", "py20305", "--config", data / "csip-aus/client-1.json"]

    def get_json(path):
        headers = {"Authorization": f"Bearer {cluster.token}"}
        return httpx.get(f"{url}/v1/{path}", headers=headers).raise_for_status().json()

    def wait_for_limits(count):
        count += len(read_limits(log, "export"))
        block_until(lambda: len(read_limits(log, "export")) >= count, timeout_s=60)
        return read_limits(log, "export")[-1]

    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            start_cluster(data, "--scenario", scenario, "--nodes", 3, "--external-homes", 1)
        )
        output = run_command("gateway", "test-client", *options).stdout
        url, home_path = cluster.urls[0], "homes/" + re.search(r"\(id (\d+)\)", output)[1]
        gateway_command = create_command("gateway", "csip-aus", *options)
        gateway = stack.enter_context(start_process(gateway_command, stderr=subprocess.PIPE))
        assert b"started" in gateway.stderr.readline()
        stack.enter_context(
            start_process(
                client_command, stdout=stack.enter_context(log.open("w")), stderr=subprocess.STDOUT
            )
        )

        block_until(lambda: any(limit_w for _, limit_w in read_limits(log, "export")), timeout_s=60)
        block_until(lambda: get_json(home_path)["voltage_pu"] == 1.02, 0.5, timeout_s=60)
        # The first reading can arrive before the response that the control has started.
        block_until(lambda: get_json(home_path)["lease"], 0.5, timeout_s=60)
        home = get_json(home_path)
        default_w = home["default"]["export_limit_w"]
        assert home["is_online"]
        assert default_w < read_limits(log, "export")[-1][1] <= home["register"]["solar_w"]

        head, nodes = get_json(f"cells/{home['cell']}")["head"], get_json("status")["nodes"]
        url, failover_s = nodes[head - 1]["url"], time.time()
        os.kill(nodes[head]["pid"], signal.SIGKILL)
        wait_for_limits(2)
        assert get_json(home_path)["lease"]["epoch"] > home["lease"]["epoch"]
        limits = read_limits(log, "export")
        assert min(limit_w for applied_s, limit_w in limits if applied_s > failover_s) > default_w

        assert "HTTP 4" not in log.read_text()

        gateway.kill()
        lapsed_s, limit_w = wait_for_limits(1)
        assert limit_w == default_w
        assert LEASE_S / 2 < lapsed_s - limits[-1][0] <= LEASE_S + CLOCK_ALLOWANCE_S
