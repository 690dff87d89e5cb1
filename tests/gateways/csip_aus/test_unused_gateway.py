"""A gateway starts against a live cluster whose model gives it no home, as after a restore."""

import polars as pl

from checks.harness.processes import block_until
from tests.gateways.csip_aus.test_py20305 import TIMEOUT_S, start_process
from tests.live_cluster import create_command, run_command, start_cluster, write_scenario


def test_gateway_without_a_home_serves_its_clients(tmp_path, port):
    data, tables, log = tmp_path / "data", tmp_path / "tables", tmp_path / "gateway.log"
    scenario = write_scenario(tmp_path, grid={"homes": 20, "cells": 1, "feeders": 1})
    options = ("--data-dir", data, "--port", port)

    with start_cluster(data, "--scenario", scenario, "--nodes", 3, "--external-homes", 1):
        run_command("gateway", "test-client", *options)
        run_command("model", "export", tables, "--data-dir", data)
        homes = pl.read_csv(tables / "homes.csv", infer_schema=False)
        homes.filter(pl.col("gateway") == "0").write_csv(tables / "homes.csv")
        flags = "--yes", "--already-switched", "--disconnected"
        run_command("model", "apply", tables, *flags, "--data-dir", data)

        with start_process(create_command("gateway", "csip-aus", *options), log):
            block_until(lambda: "\n" in log.read_text(), timeout_s=TIMEOUT_S)

    assert '"event":"started"' in log.read_text().splitlines()[0]
