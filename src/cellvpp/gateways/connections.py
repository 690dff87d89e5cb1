"""A gateway's connections to the nodes."""

import asyncio
from collections.abc import Callable
from typing import Any, Final

from cellvpp.deployment.announced_nodes import AnnouncedNodes
from cellvpp.deployment.endpoints import load_endpoint
from cellvpp.gateways.directory import ExternalGatewayDirectory
from cellvpp.gateways.uplink import BaseUplink
from cellvpp.protocol.gateway_frames import HeadFrame, HomeRegister
from cellvpp.protocol.model_frames import ShardList, ShardQuery
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.transport.handshake import Hello, NodeAddress, Peer
from cellvpp.runtime.transport.transport import Transport, is_bulk_frame

FRAME_CHECK_INTERVAL_S: Final = 0.05
SHARD_QUERY_INTERVAL_S: Final = 4.0


class NodeConnections:
    """Connects an uplink to every node."""

    def __init__(
        self,
        directory: ExternalGatewayDirectory,
        uplink: BaseUplink[Any],
        on_register: Callable[[], None] = lambda: None,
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
                await asyncio.sleep(FRAME_CHECK_INTERVAL_S)
                for node_id, frame in self._uplink.pop_due_frames(read_monotonic_s()):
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
