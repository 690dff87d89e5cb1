"""Runs the cluster, its clients and the faults, and fills a `Record`."""

import asyncio
import contextlib
import random
import time
from functools import partial

import aiohttp
import msgspec

from cellvpp.api.client import Client
from cellvpp.runtime.credentials import ClientConfig
from checks.promises.csip_clients import CsipClient
from checks.promises.deployment import GATEWAYS, NODE_ADDRESS, Deployment
from checks.promises.desk import RESPONSE_TIMEOUT, Desk, probe_routes
from checks.promises.faults import FaultPlayer
from checks.promises.history_checks import is_row_final
from checks.promises.promise import CSIP_GATEWAY
from checks.promises.proxy import STREAM_BUFFER_BYTES, Proxy, relay_bytes
from checks.promises.record import Record

START_TIMEOUT_S = 300  # includes the first compilation of the kernels
SILENCE_S = 13  # longer than a target's validity
BURST_SIZE = 40  # more than the dispatcher queues
FINAL_ROW_TIMEOUT_S = 420  # one period, and the time to sum it
HISTORY_READER_COUNT = 8  # the record grows for as long as the final reads take


async def record_run(deployment: Deployment, record: Record) -> None:
    proxy = Proxy(record)
    servers = [
        await asyncio.start_server(
            partial(proxy.relay_connection, node, (NODE_ADDRESS, listener.getsockname()[1])),
            sock=listener,
            limit=STREAM_BUFFER_BYTES,
        )
        for node, listener in enumerate(deployment.proxy_sockets)
    ]
    for listener in (*deployment.api_sockets, deployment.csip_socket):
        relay = partial(relay_bytes, (NODE_ADDRESS, listener.getsockname()[1]))
        servers.append(await asyncio.start_server(relay, sock=listener))
    connector = aiohttp.TCPConnector(limit=0, limit_per_host=200)
    async with aiohttp.ClientSession(connector=connector, timeout=RESPONSE_TIMEOUT) as session:
        rng = random.Random(record.settings.seed)
        desk = Desk(session, deployment.urls, deployment.tokens, record.exchanges, rng)
        player = FaultPlayer(deployment, proxy, desk, record)
        clients = [
            CsipClient(config_file, record.client_exchanges.setdefault(home, []))
            for home, config_file in deployment.client_files.items()
        ]
        readers = asyncio.gather(
            record_stream(deployment, record),
            *(client.follow_controls(session, 2.3 * index) for index, client in enumerate(clients)),
        )
        try:
            for command, indices in (("node", deployment.nodes), ("fleet", GATEWAYS)):
                for index in indices:
                    deployment.start_process(command, index)
            if clients:
                deployment.start_process("gateway", CSIP_GATEWAY)
            async with asyncio.timeout(START_TIMEOUT_S):
                while not all(client.schedule.controls for client in clients):
                    await asyncio.sleep(0.5)
                await player.wait_until_healthy()
            counts = {
                "feeders": len((await desk.send_request("/v1/feeders")).response["is_fresh"]),
                "cells": sum(gateway["cell_count"] for gateway in deployment.config["gateways"]),
                "homes": (await desk.send_request("/v1/capacity")).response["home_count"],
            }
            await play_faults_under_load(player, desk, counts, record)
            await read_final_state(desk, record, counts)
        finally:
            readers.cancel()
            for name in list(deployment.processes):
                player.kill_process(name)
            for server in servers:
                server.close()
            await asyncio.sleep(0.2)  # the relays see their connections close
            with contextlib.suppress(asyncio.CancelledError):
                await readers


async def record_stream(deployment: Deployment, record: Record) -> None:
    async with Client(ClientConfig(deployment.urls, deployment.tokens["read"])) as client:
        async for report in client.stream_reports(cursor=0):
            record.streamed_reports.append(msgspec.json.decode(msgspec.json.encode(report)))


async def play_faults_under_load(
    player: FaultPlayer, desk: Desk, counts: dict[str, int], record: Record
) -> None:
    """Two desks race in the ideal field. Realistic devices need a target that lasts an interval."""
    is_ideal = record.settings.is_ideal
    post_targets = desk.post_targets if is_ideal else desk.post_held_targets
    client_ids = ["a", "b"] if is_ideal else ["a"]
    if record.settings.has_polled_homes:
        await desk.start_block(counts["homes"])
    async with asyncio.TaskGroup() as tasks:
        clients = [
            *(tasks.create_task(post_targets(name, counts["homes"])) for name in client_ids),
            tasks.create_task(desk.send_other_requests(counts)),
            tasks.create_task(desk.derate_feeders(counts["feeders"])),
            tasks.create_task(desk.change_limits(counts["homes"])),
            tasks.create_task(desk.read_history(counts)),
        ]
        if record.client_exchanges:
            clients.append(tasks.create_task(desk.watch_charges(list(record.client_exchanges))))
        await player.play_faults()
        for client in clients:
            client.cancel()


async def read_final_state(desk: Desk, record: Record, counts: dict[str, int]) -> None:
    """Overload the dispatcher, let the last target expire, and read everything back."""
    bodies = [{"request_id": f"burst-{i}", "export_change_mw": -50} for i in range(BURST_SIZE)]
    await asyncio.gather(*(desk.send_request("/v1/dispatches", body) for body in bodies))
    await asyncio.sleep(SILENCE_S)
    if record.settings.has_polled_homes:
        await asyncio.sleep(SILENCE_S)  # in which the block runs with no desk
        await desk.cancel_block()
        await asyncio.sleep(SILENCE_S)
    await probe_routes(desk, counts)
    for path in {each.path for each in record.exchanges if each.path.endswith("/derate")}:
        await desk.send_request(path.removesuffix("/derate"), expected_status=200)
    if not record.settings.is_short:
        await wait_for_final_history_row(desk, record)
    paths = (desk.format_history_path("feeders", feeder) for feeder in range(counts["feeders"]))

    async def read_histories() -> None:
        for path in paths:
            await desk.send_request(path, expected_status=200)

    await asyncio.gather(*(read_histories() for _ in range(HISTORY_READER_COUNT)))
    await desk.send_request("/v1/limits", expected_status=200)
    record.operations = await desk.list_items("operations")
    record.history = await desk.list_items("dispatches")
    since, until = (record.history[index]["issued_at"] for index in (2, 8))
    await desk.list_items("dispatches", f"since={since}&until={until}")


async def wait_for_final_history_row(desk: Desk, record: Record) -> None:
    """Pending rows promise nothing, so the last reads of history need a row that is final."""
    deadline_s = time.monotonic() + FINAL_ROW_TIMEOUT_S
    while time.monotonic() < deadline_s:
        read = await desk.send_request(desk.format_history_path("feeders", 0))
        rows = read.response["rows"] if read.status == 200 else []
        if any(row["observed_s"] and is_row_final(row, read.response) for row in rows):
            return
        await asyncio.sleep(1)
    record.failed_steps.append(f"for {FINAL_ROW_TIMEOUT_S} s, feeder 0 has no final history row")
