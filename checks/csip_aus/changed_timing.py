"""A client's ramp follows the polled timing: `python -m checks.csip_aus.changed_timing`.

A model change shortens `settle_s` from 150 s to 5 s, and the gateway restarts. An inverter that
ramps at the served `setGradW` must then be inside an operator limit once that is reported as met.
"""

import asyncio
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import aiohttp
import httpx

from checks.harness.csip_aus import encode_settings
from checks.harness.processes import block_until
from checks.promises.csip_clients import CsipClient
from tests.live_cluster import create_command, run_command, start_cluster, write_scenario

PORT, TIMEOUT_S, LIMIT_W = 31510, 240, 1600
OLD_TIMING = {"lease_s": 40, "renewal_s": 15, "settle_s": 150, "clock_allowance_s": 2}
NEW_TIMING = "[timing.polled]\nlease_s = 30\nrenewal_s = 10\nsettle_s = 5\nclock_allowance_s = 2\n"


class RampingClient(CsipClient):
    """Ramps at the default's `setGradW`, and reports that setting as the schema requires."""

    power_w, ramp_rate = 0.0, 27

    async def _send_request(
        self, session: aiohttp.ClientSession, path: str, body: bytes | None = None
    ) -> bool:
        is_ready = await super()._send_request(session, path, body)
        if match := re.search(r"<setGradW>(\d+)", self._exchanges[-1].response or ""):
            self.ramp_rate, url = int(match[1]), f"{self._url}/edev/{self._lfdi}/der/settings"
            settings = encode_settings(self._solar_w, self.ramp_rate)
            async with session.put(url, data=settings, ssl=self._tls) as response:
                response.raise_for_status()
        return is_ready

    def _get_export_w(self) -> int:
        return round(self.power_w)

    async def ramp_power(self) -> None:
        while True:
            started_s = time.monotonic()
            await asyncio.sleep(0.1)
            step_w = self.ramp_rate / 10_000 * self._solar_w * (time.monotonic() - started_s)
            self.power_w += max(min(super()._get_export_w() - self.power_w, step_w), -step_w)


async def measure_excess_w(client: RampingClient, api: httpx.AsyncClient, home_id: int) -> float:
    """Return the power above the limit when it is first reported as met."""
    async with aiohttp.ClientSession() as session, asyncio.timeout(TIMEOUT_S):
        tasks = list(
            map(asyncio.create_task, (client.follow_controls(session, 0), client.ramp_power()))
        )
        while client.power_w <= 4500:
            await asyncio.sleep(0.5)
        limit = {"homes": [home_id], "export_limit_mw": LIMIT_W / 1e6}
        (await api.put("/v1/limits/test", json=limit)).raise_for_status()
        while not (await api.get("/v1/limits/test")).json().get("is_met"):
            await asyncio.sleep(0.5)
        for task in tasks:
            task.cancel()
        return max(client.power_w - LIMIT_W, 0)


@contextmanager
def run_gateway(options: tuple[object, ...], log_path: Path) -> Iterator[None]:
    command = create_command("gateway", "csip-aus", *options)
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            block_until(lambda: "started" in log_path.read_text(), timeout_s=TIMEOUT_S)
            yield
        finally:
            process.terminate()


def run_check(directory: Path) -> float:
    data, settings_file = directory / "data", directory / "change.toml"
    grid, options = {"homes": 100, "cells": 1, "feeders": 1}, ("--data-dir", data, "--port", PORT)
    scenario = write_scenario(directory, grid=grid, timing={"polled": OLD_TIMING})
    with start_cluster(data, "--scenario", scenario, "--external-homes", 1) as cluster:
        output = run_command("gateway", "test-client", *options).stdout
        settings_file.write_text(NEW_TIMING)
        with run_gateway(options, directory / "first.log"):
            tables = (directory / "tables", "--data-dir", data)
            run_command("model", "export", *tables).check_returncode()
            run_command(
                "model", "apply", *tables, "--yes", "--settings", settings_file
            ).check_returncode()
        with run_gateway(options, directory / "second.log"):
            client = RampingClient(data / "csip-aus/client-1.json", [])
            headers = {"Authorization": f"Bearer {cluster.token}"}
            api = httpx.AsyncClient(base_url=cluster.urls[0], headers=headers)
            home_id = int(output.partition("(id ")[2].partition(")")[0])
            return asyncio.run(measure_excess_w(client, api, home_id))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        excess_w = run_check(Path(name))
    print(f"export above the limit when it was met: {excess_w:.0f} W (expected at most 50)")
    sys.exit(excess_w > 50)
