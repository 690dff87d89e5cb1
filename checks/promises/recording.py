"""Runs the cluster, its clients and the faults, and fills a `Record`."""

import asyncio
import random
from functools import partial

import aiohttp

from checks.promises.deployment import GATEWAYS, NODE_ADDRESS, NODES, Deployment
from checks.promises.desk import RESPONSE_TIMEOUT, Desk, probe_routes
from checks.promises.faults import FaultPlayer
from checks.promises.proxy import STREAM_BUFFER_BYTES, Proxy, relay_bytes
from checks.promises.record import Record

START_TIMEOUT_S = 300  # includes the first compilation of the kernels
SILENCE_S = 13  # longer than a target's validity
BURST_SIZE = 40  # more than the dispatcher queues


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
    for listener in deployment.api_sockets:
        relay = partial(relay_bytes, (NODE_ADDRESS, listener.getsockname()[1]))
        servers.append(await asyncio.start_server(relay, sock=listener))
    connector = aiohttp.TCPConnector(limit=0, limit_per_host=200)
    async with aiohttp.ClientSession(connector=connector, timeout=RESPONSE_TIMEOUT) as session:
        rng = random.Random(record.settings.seed)
        desk = Desk(session, deployment.urls, deployment.tokens, record.exchanges, rng)
        player = FaultPlayer(deployment, proxy, desk, record)
        try:
            for command, indices in (("node", NODES), ("fleet", GATEWAYS)):
                for index in indices:
                    deployment.start_process(command, index)
            await asyncio.wait_for(player.wait_until_healthy(), START_TIMEOUT_S)
            counts = {
                "feeders": len((await desk.send_request("/v1/feeders")).response["is_fresh"]),
                "cells": sum(gateway["cell_count"] for gateway in deployment.config["gateways"]),
                "homes": record.count_elements("status"),
            }
            await play_faults_under_load(player, desk, counts, record.settings.is_ideal)
            await read_final_state(desk, record, counts)
        finally:
            for name in list(deployment.processes):
                player.kill_process(name)
            for server in servers:
                server.close()
            await asyncio.sleep(0.2)  # the relays see their connections close


async def play_faults_under_load(
    player: FaultPlayer, desk: Desk, counts: dict[str, int], is_ideal: bool
) -> None:
    """Two desks race in the ideal field. Realistic devices need a target that lasts an interval."""
    post_targets = desk.post_targets if is_ideal else desk.post_held_targets
    client_ids = ["a", "b"] if is_ideal else ["a"]
    async with asyncio.TaskGroup() as tasks:
        clients = [
            *(tasks.create_task(post_targets(name, counts["homes"])) for name in client_ids),
            tasks.create_task(desk.send_other_requests(counts)),
            tasks.create_task(desk.derate_feeders(counts["feeders"])),
        ]
        await player.play_faults()
        for client in clients:
            client.cancel()


async def read_final_state(desk: Desk, record: Record, counts: dict[str, int]) -> None:
    """Overload the dispatcher, let the last target expire, and read everything back."""
    bodies = [{"request_id": f"burst-{i}", "export_change_mw": -50} for i in range(BURST_SIZE)]
    await asyncio.gather(*(desk.send_request("/v1/dispatches", body) for body in bodies))
    await asyncio.sleep(SILENCE_S)
    await probe_routes(desk, counts)
    for path in {each.path for each in record.exchanges if each.path.endswith("/derate")}:
        await desk.send_request(path.removesuffix("/derate"), expected_status=200)
    record.history = await desk.list_reports()
    since, until = (record.history[index]["issued_at"] for index in (2, 8))
    await desk.list_reports(f"since={since}&until={until}")
