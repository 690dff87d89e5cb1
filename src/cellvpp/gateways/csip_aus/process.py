"""The gateway as a process: connections to the nodes on one side, HTTPS on the other."""

import asyncio
import logging
import secrets
import time
from contextlib import closing
from typing import Final

from cellvpp.gateways.connections import NodeConnections
from cellvpp.gateways.csip_aus.access import ClientTableFile
from cellvpp.gateways.csip_aus.client_states import ClientStateStore
from cellvpp.gateways.csip_aus.controls import ControlIssuer
from cellvpp.gateways.csip_aus.directory import GatewayDirectory
from cellvpp.gateways.csip_aus.homes import HomeTable
from cellvpp.gateways.csip_aus.registry import Registry
from cellvpp.gateways.csip_aus.resources import Resources
from cellvpp.gateways.csip_aus.server import HttpServer
from cellvpp.gateways.csip_aus.tls import create_tls_context
from cellvpp.gateways.csip_aus.uplink import Uplink
from cellvpp.runtime.clock import Clock, read_monotonic_s
from cellvpp.runtime.process.logs import defer_info_records
from cellvpp.runtime.process.tuning import tune_interpreter
from cellvpp.runtime.transport.transport import Transport

LEASE_CHECK_INTERVAL_S: Final = 0.05
CLIENT_TABLE_CHECK_INTERVAL_S: Final = 1.0
FIRST_LEASE_TIMEOUT_S: Final = 20.0
WARNING_INTERVAL_S: Final = 60.0

_logger = logging.getLogger(__name__)


async def serve_gateway(
    directory: GatewayDirectory, address: str, port: int, enterprise_number: int
) -> None:
    """Run until cancelled. The caller must hold the gateway's lock."""
    tls = create_tls_context(directory.certificate_file, directory.authority_file)
    homes, client_table = HomeTable(), ClientTableFile(directory.client_table)
    boot_s, path = read_monotonic_s(), directory.registrations_file
    issuer = ControlIssuer(homes, unix_offset_s=time.time() - read_monotonic_s())
    with (
        closing(Registry(path, client_table.poll_access(), boot_s)) as registry,
        closing(ClientStateStore(path, homes, issuer.unix_offset_s)) as states,
    ):
        connections = NodeConnections(
            directory,
            Uplink(homes, secrets.randbits(63)),
            lambda: states.restore_states(read_monotonic_s()),
        )
        http = HttpServer(Resources(registry, homes, issuer, states, enterprise_number))
        with closing(await http.listen(address, port, tls, start_serving=False)) as server:
            tune_interpreter()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(connections.run())
                tasks.create_task(_reload_client_table(client_table, registry))
                # As in a node's log, `started` is the first line unless something is wrong.
                with defer_info_records(logging.getLogger(Transport.__module__)):
                    await wait_for_leases(homes, states)
                    await server.start_serving()
                    _logger.info("started", extra={"address": address, "port": port})


async def wait_for_leases(
    homes: HomeTable, states: ClientStateStore, clock: Clock = read_monotonic_s
) -> None:
    """Return once a head has sent the polled timing, and each online home has a lease.

    A client that cannot connect keeps its control and its default. One that polls too early would
    lose both for a poll interval. `FIRST_LEASE_TIMEOUT_S` bounds the wait for a silent shard.
    """
    started_s = clock()
    warning_s = started_s + FIRST_LEASE_TIMEOUT_S
    while not homes.has_terms:
        if clock() >= warning_s:
            _logger.warning("not serving: no head has sent a register with polled homes")
            warning_s = clock() + WARNING_INTERVAL_S
        await asyncio.sleep(LEASE_CHECK_INTERVAL_S)
    deadline_s = clock() + FIRST_LEASE_TIMEOUT_S
    # No control is issued within the first second, which the previous process may have used.
    while (now_s := clock()) < deadline_s and (
        now_s < started_s + 1 or states.count_unleased_homes(now_s)
    ):
        await asyncio.sleep(LEASE_CHECK_INTERVAL_S)


async def _reload_client_table(table: ClientTableFile, registry: Registry) -> None:
    while True:
        await asyncio.sleep(CLIENT_TABLE_CHECK_INTERVAL_S)
        registry.access = await asyncio.to_thread(table.poll_access)
