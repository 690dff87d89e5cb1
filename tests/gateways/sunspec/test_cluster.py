"""`cellvpp gateway sunspec` as a process, between a live cluster and devices on loopback."""

import re
import subprocess

import pytest

from cellvpp.api.client import Client
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.gateways.sunspec.trial import write_device_table
from cellvpp.runtime.clock import read_monotonic_s
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import START_TIMEOUT_S, block_until
from checks.harness.sunspec import FaultyHome, serve_homes
from tests.live_cluster import create_command, run_command, write_street

HOME_COUNT = 4
TARGET_MW = 0.008


def test_batteries_follow_targets_through_a_failover_a_model_change_and_a_killed_gateway(tmp_path):
    homes = [FaultyHome(f"home-{index}") for index in range(HOME_COUNT)]

    def start_gateway():
        options = "--data-dir", str(get_host_directory(cluster.operator, "field").path)
        return cluster.supervisor.start(
            "gateway", "cellvpp", "gateway", "sunspec", *options, "--devices", str(table)
        )

    def wait_for_change(change_mw):
        def is_delivered():
            change_w = sum(powers_w["battery"] + 3500 for powers_w in measure_powers_w())
            return change_w == pytest.approx(1e6 * change_mw, abs=160)

        block_until(is_delivered)

    with LiveCluster(tmp_path) as cluster, serve_homes(homes) as measure_powers_w:
        write_device_table(table := tmp_path / "devices.csv", homes)
        network = write_street(tmp_path / "network", ["5,5,10"] * HOME_COUNT)
        hosts = [cluster.create_host(name) for name in "abc"]
        hosts.append(
            cluster.create_host("field", nodes=0, gateways=[{"first_cell": 0, "cell_count": 1}])
        )
        cluster.initialise_cluster({"grid": {"network": str(network)}}, hosts)
        cluster.start_hosts(*"abc")
        gateway = start_gateway()
        cluster.wait_until_ready()
        wait_for_change(0)

        with cluster.run_desk(TARGET_MW, 4) as results:
            wait_for_change(TARGET_MW)
            first = len(results)
            block_until(lambda: len(results) > first + 1)
            report, _ = results[-1]
            assert report.confirmed_mw == pytest.approx(TARGET_MW, rel=0.02)
            final = cluster.call_api(lambda client: client.wait_for_final(report.sequence))
            assert final.final_mw == pytest.approx(TARGET_MW, rel=0.02)

            (settings := tmp_path / "model.toml").write_text("[planning]\ndefault_export_kw = 1")
            assert cluster.run_command("model", "apply", "--settings", settings, "--yes") == 0
            block_until(
                lambda: {home.by_kind["solar"].get_control("Rvrt") for home in homes} == {20}
            )
            wait_for_change(TARGET_MW)

        head = cluster.call_api(lambda client: client.get_cell(0)).head
        cluster.kill_hosts("abc"[head])
        with cluster.run_desk(TARGET_MW / 2, 4):
            wait_for_change(TARGET_MW / 2)
            assert cluster.call_api(Client.get_capacity).leased_home_count == HOME_COUNT

            gateway.kill()
            end_s = read_monotonic_s() + 15
            block_until(
                lambda: all(w["battery"] == 0 and w["solar"] <= 1000 for w in measure_powers_w())
            )
            assert read_monotonic_s() < end_s

            start_gateway()
            wait_for_change(TARGET_MW / 2)


def test_one_command_starts_a_trial_whose_battery_follows_a_dispatch(tmp_path):
    data, log = tmp_path / "data", tmp_path / "up.log"
    network = write_street(tmp_path / "network", ["5,5,10"] * HOME_COUNT)
    command = create_command("up", "--data-dir", data, "--network", network, "--sunspec-homes", 1)

    def dispatch_discharge():
        run_command("dispatch", "--data-dir", data, "--export-change-mw", 1)
        return re.search(r"home-0: .* battery_w=[1-9]\d{3}", log.read_text())

    with log.open("w") as output, subprocess.Popen(command, stdout=output) as process:
        try:
            block_until(lambda: "battery_w=-3500" in log.read_text(), 0.5, START_TIMEOUT_S)
            block_until(dispatch_discharge, 2)
        finally:
            process.terminate()
