"""A block reaches an unmodified py20305 client through the gateway and a live cluster."""

import asyncio
import contextlib
import signal
import sys
from datetime import UTC, datetime

from cellvpp.api.client import Client
from cellvpp.protocol.schedule import Block
from cellvpp.runtime.credentials import read_client_config
from checks.harness.processes import block_until
from tests.gateways.csip_aus.test_py20305 import TIMEOUT_S, read_limits, start_process
from tests.live_cluster import create_command, run_command, start_cluster, write_scenario


def test_client_follows_a_block_through_a_gateway_restart_until_it_is_cancelled(tmp_path, port):
    data, log = tmp_path / "data", tmp_path / "inverter.log"
    scenario = write_scenario(tmp_path, grid={"homes": 100, "cells": 1, "feeders": 1})
    options = ("--data-dir", data, "--port", port)
    client_command = [sys.executable, "-m", "py20305", "--config", data / "csip-aus/client-1.json"]

    def call_client(operation):
        async def run_operation():
            async with Client(read_client_config(data)) as client:
                return await operation(client)

        return asyncio.run(run_operation())

    def start_gateway(name):
        path = tmp_path / name
        process = stack.enter_context(
            start_process(create_command("gateway", "csip-aus", *options), path)
        )
        block_until(lambda: "\n" in path.read_text(), timeout_s=TIMEOUT_S)
        return process

    def list_limits_w():
        return [limit_w for _, limit_w in read_limits(log, "export")]

    def wait_until(is_done):
        block_until(is_done, 0.5, TIMEOUT_S)

    with contextlib.ExitStack() as stack:
        stack.enter_context(
            start_cluster(data, "--scenario", scenario, "--nodes", 3, "--external-homes", 1)
        )
        run_command("gateway", "test-client", *options)
        gateway = start_gateway("gateway.log")
        inverter = stack.enter_context(start_process(client_command, log))
        wait_until(lambda: call_client(Client.get_capacity).polled_down_mw > 0.001)

        block = Block(datetime.now(UTC), 300, net_export_mw=-9)
        call_client(lambda client: client.set_schedule([block]))
        wait_until(lambda: list_limits_w()[-1] == 0)
        wait_until(lambda: call_client(Client.get_capacity).polled_mw < -0.001)

        # py20305 0.16 stops polling after failed polls, so its next one waits for the new gateway.
        inverter.send_signal(signal.SIGSTOP)
        first = len(list_limits_w())
        gateway.kill()
        gateway.wait()
        start_gateway("restarted.log")
        inverter.send_signal(signal.SIGCONT)
        wait_until(lambda: len(list_limits_w()) >= first + 2)
        restarted_limits_w = set(list_limits_w()[first:])
        wait_until(lambda: list_limits_w()[-1] == 0)

        view = call_client(Client.cancel_block)
        wait_until(lambda: list_limits_w()[-1] > 0)
        assert datetime.now(UTC) < view.committed_until
        assert "HTTP 4" not in log.read_text()

    assert restarted_limits_w == {0}
