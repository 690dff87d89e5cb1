"""An unmodified py20305 client, the gateway and a cluster, each as processes."""

import contextlib
import os
import re
import signal
import subprocess
import sys

import httpx

from checks.harness.processes import block_until
from tests.live_cluster import create_command, run_command, start_cluster, write_scenario

LEASE_S, CLOCK_ALLOWANCE_S = 30, 2
TIMEOUT_S = 60


@contextlib.contextmanager
def start_process(command, log_path):
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


def read_limits(path, name):
    """Return the time and the value of each limit that the inverter has applied."""
    matches = re.findall(rf"time=(\S+) {name}_limit_w=(\d+) ", path.read_text())
    return [(float(applied_s), int(limit_w)) for applied_s, limit_w in matches]


def read_power_w(path):
    return int(float(re.findall(r"power_w=(\S+)", path.read_text())[-1]))


def test_client_follows_its_lease_and_a_block_and_lapses_with_the_gateway(tmp_path, port):
    data, log, gateway_log = tmp_path / "data", tmp_path / "inverter.log", tmp_path / "gateway.log"
    scenario = write_scenario(tmp_path, grid={"homes": 100, "cells": 1, "feeders": 1})
    options = ("--data-dir", data, "--port", port)
    client_command = [sys.executable, "-m", "py20305", "--config", data / "csip-aus/client-1.json"]

    def wait_for_json(path, predicate=bool):
        """Return the first answer that satisfies `predicate`. A head may be moving meanwhile."""
        headers, answers = {"Authorization": f"Bearer {cluster.token}"}, []

        def fetch_answer():
            response = httpx.get(f"{url}/v1/{path}", headers=headers, timeout=TIMEOUT_S)
            if response.status_code == httpx.codes.SERVICE_UNAVAILABLE:
                return False
            answers.append(response.raise_for_status().json())
            return predicate(answers[-1])

        block_until(fetch_answer, 0.5, TIMEOUT_S)
        return answers[-1]

    def wait_for_limits(name, predicate):
        block_until(
            lambda: (limits := read_limits(log, name)) and predicate(limits), 0.1, TIMEOUT_S
        )
        return read_limits(log, name)

    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            start_cluster(data, "--scenario", scenario, "--nodes", 3, "--external-homes", 1)
        )
        output = run_command("gateway", "test-client", *options).stdout
        url, home_path = cluster.urls[0], "homes/" + re.search(r"\(id (\d+)\)", output)[1]
        gateway_command = create_command("gateway", "csip-aus", *options)
        gateway = stack.enter_context(start_process(gateway_command, gateway_log))
        block_until(lambda: "\n" in gateway_log.read_text(), timeout_s=TIMEOUT_S)
        assert "started" in gateway_log.read_text().splitlines()[0]
        stack.enter_context(start_process(client_command, log))

        # The first reading can arrive before the response that the control has started.
        home = wait_for_json(home_path, lambda home: home["voltage_pu"] == 1.02 and home["lease"])
        default_w, solar_w = home["default"]["export_limit_w"], home["register"]["solar_w"]
        assert home["is_online"]
        limits = wait_for_limits("export", lambda limits: limits[-1][1] > default_w)
        assert limits[-1][1] <= solar_w

        head = wait_for_json(f"cells/{home['cell']}")["head"]
        status = wait_for_json(
            "status", lambda status: all(node["pid"] for node in status["nodes"])
        )
        url, first = status["nodes"][head - 1]["url"], len(read_limits(log, "export"))
        os.kill(status["nodes"][head]["pid"], signal.SIGKILL)
        epoch = home["lease"]["epoch"]
        wait_for_json(home_path, lambda home: home["lease"] and home["lease"]["epoch"] > epoch)

        # Its default reading profile posts generation as a positive forward flow.
        wait_for_json(home_path, lambda home: home["net_export_w"] == read_power_w(log) > default_w)
        limits = wait_for_limits("export", lambda limits: len(limits) >= first + 2)
        assert min(limit_w for _, limit_w in limits[first:]) > default_w
        assert "HTTP 4" not in log.read_text()
        assert not wait_for_json(f"cells/{home['cell']}")["alarms"]

        schedule = ("--data-dir", data, "--duration", 300, "--net-export-mw", -1)
        assert run_command("schedule", "add", *schedule).returncode == 0
        wait_for_limits("export", lambda limits: limits[-1][1] == 0)
        wait_for_json(home_path, lambda home: home["net_export_w"] == 0)
        assert run_command("schedule", "cancel", "--data-dir", data).returncode == 0
        first = len(wait_for_limits("export", lambda limits: limits[-1][1] > default_w)) - 1

        gateway.kill()
        limits = wait_for_limits("export", lambda limits: limits[-1][1] <= default_w)
        lapsed_s, limit_w = next(limit for limit in limits[first:] if limit[1] <= default_w)
        renewed_s = max(applied_s for applied_s, limit_w in limits if limit_w > default_w)
        assert limit_w == default_w
        assert LEASE_S / 2 < lapsed_s - renewed_s <= LEASE_S + CLOCK_ALLOWANCE_S
