"""Polls that one core of the CSIP-AUS gateway serves: `python -m benchmarks.csip_aus_polls`.

Each poll gets a new control. Client processes keep the server saturated, and the rate is divided by
the server's CPU time. The workloads are named by their requests per poll:

    3   the program list, the default and the controls, as py20305 fetches them
    6   also two responses to the control, and one list of readings
    43  those fetches and responses, all of discovery, the settings, and 31 separate readings.
        open-dynamic-export makes as many requests
"""

import asyncio
import re
import ssl
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from itertools import product
from multiprocessing import get_context
from pathlib import Path
from typing import Final

import uvloop

from cellvpp.deployment.certificates import create_authority, extract_certificate, issue_certificate
from cellvpp.gateways.csip_aus.resources import Reply, Request
from cellvpp.gateways.csip_aus.server import HttpServer
from cellvpp.gateways.csip_aus.tls import create_tls_context
from cellvpp.gateways.csip_aus.trial import issue_client_certificate
from cellvpp.runtime.process.tuning import tune_interpreter
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS
from checks.harness.csip_aus import (
    Gateway,
    encode_readings,
    encode_response,
    encode_settings,
    encode_single_reading,
    encode_site_meter,
)

HOME_COUNT: Final = 90_000
PROCESS_COUNT: Final = 3
CONNECTIONS_PER_PROCESS: Final = 16
DURATION_S: Final = 3.0
REQUEST_COUNTS: Final = (3, 6, 43)
READING_UNITS: Final = (38, 63, 29) * 3 + (33,) * 22  # the gateway uses only the first nine


async def _run_client(port: int, key_file: Path, reconnects: bool, request_count: int) -> int:
    tls = ssl.create_default_context(cafile=key_file.with_name("ca.pem"))
    tls.set_ciphers("ECDHE-ECDSA-AES128-CCM8:@SECLEVEL=0")
    tls.load_cert_chain(key_file)

    async def send_request(resource: str, body: bytes = b"", method: str = "POST") -> bytes:
        path = resource if resource.startswith("/") else f"/edev/{lfdi}/{resource}"
        line = f"{method if body else 'GET'} {path} HTTP/1.1"
        writer.write(f"{line}\r\nHost: a\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
        head = await reader.readuntil(b"\r\n\r\n")
        if not head.startswith(b"HTTP/1.1 20"):
            raise RuntimeError(f"{line} failed: {head!r}")
        length = re.search(rb"Content-Length: (\d+)", head)
        return await reader.readexactly(int(length[1]) if length else 0)

    lfdi, poll_count, deadline_s = key_file.stem, 0, time.monotonic() + DURATION_S
    reader, writer = await asyncio.open_connection(LOOPBACK_ADDRESS, port, ssl=tls)
    while time.monotonic() < deadline_s:
        await send_request("derp?l=9")
        await send_request("dderc")
        mrid = re.findall(rb"<mRID>(\w+)", await send_request("derc?l=9"))[0].decode()
        if request_count > 3:
            await send_request("rsp", encode_response(lfdi, mrid, status=1))
            await send_request("rsp", encode_response(lfdi, mrid, status=2))
        if request_count == 6:
            await send_request("mup/01", encode_readings(lfdi, export_w=1000))
        if request_count == 43:
            for resource in ("/dcap", "/tm", "/edev", "/mup", "ders", "fsa"):
                await send_request(resource)
            await send_request("der/settings", encode_settings(5000), "PUT")
            for channel in range(len(READING_UNITS)):
                await send_request("mup/01", encode_single_reading(lfdi, channel, 240))
        poll_count += 1
        if reconnects and time.monotonic() < deadline_s:
            writer.close()
            reader, writer = await asyncio.open_connection(LOOPBACK_ADDRESS, port, ssl=tls)
    writer.close()
    return poll_count


def _run_clients(port: int, key_files: list[Path], *options: bool) -> int:
    async def count_polls() -> int:
        return sum(await asyncio.gather(*(_run_client(port, path, *options) for path in key_files)))

    return uvloop.run(count_polls())


class _AcceleratedResources:
    """Advances a client's time by one poll interval at each poll, and renews its lease."""

    def __init__(self, gateway: Gateway) -> None:
        self._gateway, self.registry = gateway, gateway.registry
        self._homes = {lfdi: home for home, lfdi in enumerate(gateway.registry.access)}

    def handle_request(self, method: str, path: str, request: Request) -> Reply:
        expiry_s, home = self._gateway.homes.rows["expiry_s"], self._homes[request.client]
        if path.endswith("derp"):
            expiry_s[home] += 300
        request = request._replace(now_s=expiry_s.item(home) - 660)
        return self._gateway.resources.handle_request(method, path, request)


async def measure_polls(directory: Path, pool: ProcessPoolExecutor) -> None:
    authority = create_authority("benchmark")
    (directory / "ca.pem").write_bytes(extract_certificate(authority))
    (directory / "server.pem").write_bytes(issue_certificate(authority, "a", LOOPBACK_ADDRESS))
    key_files = []
    for _ in range(PROCESS_COUNT * CONNECTIONS_PER_PROCESS):
        lfdi, pem = issue_client_certificate(authority)
        key_files.append(directory / f"{lfdi}.pem")
        key_files[-1].write_bytes(pem)
    gateway = Gateway(directory, [path.stem for path in key_files], home_count=HOME_COUNT)
    for path in key_files:
        gateway.send_request("POST", "/mup", encode_site_meter(path.stem, READING_UNITS), path.stem)
    print(ssl.OPENSSL_VERSION)
    started_s = time.process_time()
    gateway.send_lease(1, export_w=4000)
    print(f"telemetry and leases of {HOME_COUNT:,} homes: {time.process_time() - started_s:.3f} s")
    tls = create_tls_context(directory / "server.pem", directory / "ca.pem")
    # The rate limiter's clock is accelerated too.
    http = HttpServer(_AcceleratedResources(gateway), lambda: 1e4 * time.monotonic())
    tune_interpreter()
    with closing(await http.listen(LOOPBACK_ADDRESS, 0, tls)) as server:
        port = server.sockets[0].getsockname()[1]
        for reconnects, request_count in product((True, False), REQUEST_COUNTS):
            started_s = time.process_time()
            jobs = [
                pool.submit(
                    _run_clients, port, key_files[index::PROCESS_COUNT], reconnects, request_count
                )
                for index in range(PROCESS_COUNT)
            ]
            poll_count = sum(await asyncio.gather(*map(asyncio.wrap_future, jobs)))
            print(
                f"{'full handshake' if reconnects else 'open connection'}"
                f", {request_count} requests: {poll_count / DURATION_S:,.0f} polls/s, "
                f"{poll_count / (time.process_time() - started_s):,.0f} per CPU-second"
            )


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory_name,
        ProcessPoolExecutor(PROCESS_COUNT, get_context("spawn")) as executor,
    ):
        uvloop.run(measure_polls(Path(directory_name), executor))
