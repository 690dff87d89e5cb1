"""The gateway as a process: connections to the nodes on one side, HTTPS on the other."""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from contextlib import closing
from typing import Any, Final

from cellvpp.deployment.announced_nodes import AnnouncedNodes
from cellvpp.deployment.endpoints import load_endpoint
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
from cellvpp.protocol.gateway_frames import HeadFrame, HomeRegister
from cellvpp.protocol.model_frames import ShardList, ShardQuery
from cellvpp.runtime.clock import Clock, read_monotonic_s
from cellvpp.runtime.process.logs import defer_info_records
from cellvpp.runtime.process.tuning import tune_interpreter
from cellvpp.runtime.transport.handshake import Hello, NodeAddress, Peer
from cellvpp.runtime.transport.transport import Transport, is_bulk_frame

METER_CHECK_INTERVAL_S: Final = 0.05
CLIENT_TABLE_CHECK_INTERVAL_S: Final = 1.0
SHARD_QUERY_INTERVAL_S: Final = 4.0
FIRST_LEASE_TIMEOUT_S: Final = 20.0
WARNING_INTERVAL_S: Final = 60.0

_logger = logging.getLogger(__name__)


class NodeConnections:
    """Connects an `Uplink` to every node."""

    def __init__(
        self, directory: GatewayDirectory, uplink: Uplink, on_register: Callable[[], None]
    ) -> None:
        config = directory.cluster.load_config()
        self._uplink, self._on_register = uplink, on_register
        self._announced_nodes = AnnouncedNodes(directory.cluster, config, directory.peer)
        endpoint = load_endpoint(directory.cluster, config, directory.peer)
        addresses = [*endpoint.dial_addresses, *self._announced_nodes.addresses.values()]
        self._transport = Transport(
            endpoint._replace(dial_addresses=addresses),
            self,
            {"node": HeadFrame | NodeAddress | ShardList},
            {"node": is_bulk_frame},
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._transport.run())
            tasks.create_task(self._announced_nodes.store_changes())
            tasks.create_task(self._query_shards())
            while True:
                await asyncio.sleep(METER_CHECK_INTERVAL_S)
                for node_id, frame in self._uplink.pop_due_readings(read_monotonic_s()):
                    self._transport.send_messages(Peer("node", node_id), [frame])

    def handle_message(self, peer: Peer, message: Any) -> None:
        if isinstance(message, NodeAddress):
            self._transport.dial_node(message)
            self._announced_nodes.add_node(message)
        elif isinstance(message, ShardList):
            self._uplink.receive_shard_list(message, read_monotonic_s())
        elif replies := self._uplink.receive_frame(peer.id, message, read_monotonic_s()):
            self._transport.send_messages(peer, replies)
        elif isinstance(message, HomeRegister):
            self._on_register()

    def handle_connect(self, hello: Hello) -> None:
        """Heads poll, so a gateway has nothing to announce."""

    def handle_disconnect(self, peer: Peer) -> None:
        """Leases expire by time alone."""

    async def _query_shards(self) -> None:
        while True:
            await asyncio.sleep(SHARD_QUERY_INTERVAL_S)
            for peer in self._transport.list_peers():
                self._transport.send_messages(peer, [ShardQuery()])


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
        await asyncio.sleep(METER_CHECK_INTERVAL_S)
    deadline_s = clock() + FIRST_LEASE_TIMEOUT_S
    # No control is issued within the first second, which the previous process may have used.
    while (now_s := clock()) < deadline_s and (
        now_s < started_s + 1 or states.count_unleased_homes(now_s)
    ):
        await asyncio.sleep(METER_CHECK_INTERVAL_S)


async def _reload_client_table(table: ClientTableFile, registry: Registry) -> None:
    while True:
        await asyncio.sleep(CLIENT_TABLE_CHECK_INTERVAL_S)
        registry.access = await asyncio.to_thread(table.poll_access)
