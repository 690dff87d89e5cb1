"""The battery of an unmodified py20305 client serves blocks, through a live cluster."""

import asyncio
import contextlib
import re
import sys
from datetime import UTC, datetime

import pytest

from cellvpp.api.client import Client
from cellvpp.protocol.schedule import Block
from cellvpp.runtime.credentials import read_client_config
from checks.harness.processes import block_until
from tests.gateways.csip_aus.test_py20305 import TIMEOUT_S, start_process
from tests.live_cluster import create_command, run_command, start_cluster, write_street


def test_battery_serves_a_change_and_a_net_export_and_stops_at_a_cancellation(tmp_path, port):
    data, log, gateway_log = tmp_path / "data", tmp_path / "battery.log", tmp_path / "gateway.log"
    network = write_street(tmp_path / "network", ["0,5,20", "0,0,0"])
    options = ("--data-dir", data, "--port", port)
    client_command = [sys.executable, "-m", "py20305", "--config", data / "csip-aus/client-1.json"]

    def call_client(operation):
        async def run_operation():
            async with Client(read_client_config(data)) as client:
                return await operation(client)

        return asyncio.run(run_operation())

    def get_power_w():
        return float(re.findall(r"power_w=(\S+)", log.read_text())[-1])

    def wait_until(is_done):
        block_until(is_done, 0.5, TIMEOUT_S)

    def set_block(**power):
        call_client(lambda client: client.set_schedule([Block(datetime.now(UTC), 300, **power)]))

    with contextlib.ExitStack() as stack:
        stack.enter_context(start_cluster(data, "--network", network, "--external-homes", 1))
        run_command("gateway", "test-client", *options)
        stack.enter_context(
            start_process(create_command("gateway", "csip-aus", *options), gateway_log)
        )
        wait_until(lambda: "\n" in gateway_log.read_text())
        stack.enter_context(start_process(client_command, log))
        wait_until(lambda: call_client(Client.get_capacity).polled_up_mw > 0.003)

        set_block(export_change_mw=0.003)
        wait_until(lambda: get_power_w() == pytest.approx(3000, rel=0.02))
        wait_until(lambda: call_client(Client.get_capacity).polled_mw == pytest.approx(0.003, 0.02))

        set_block(net_export_mw=-0.05)
        wait_until(lambda: get_power_w() < -1000)
        wait_until(lambda: call_client(Client.get_capacity).polled_mw < -0.001)

        call_client(Client.cancel_block)
        wait_until(lambda: re.findall(r"target_w=(\S+)", log.read_text())[-1] == "0")
        assert get_power_w() == 0 and "HTTP 4" not in log.read_text()
