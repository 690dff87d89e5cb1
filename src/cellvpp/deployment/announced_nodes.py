"""A gateway's durable list of the nodes that were added after its cluster file was written.

Without it, a gateway that restarts after its original nodes are retired has no node to dial.
"""

import asyncio
import logging
from typing import Final

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterConfig, Table, encode_toml, read_toml_file
from cellvpp.deployment.files import write_file_atomically
from cellvpp.errors import InputError
from cellvpp.runtime.transport.handshake import NodeAddress, Peer

WRITE_RETRY_DELAY_S: Final = 5.0

_logger = logging.getLogger(__name__)


class _NodesFile(Table, frozen=True):
    cluster_id: str
    nodes: tuple[NodeAddress, ...]


class AnnouncedNodes:
    """Ignores the nodes that the cluster file lists, so that file's revocations take precedence."""

    def __init__(self, directory: ClusterDirectory, config: ClusterConfig, gateway: Peer) -> None:
        self.addresses: dict[int, NodeAddress] = {}
        self._path = directory.path / f"{gateway.name}.nodes.toml"
        self._config = config
        self._changed = asyncio.Event()
        for node in self._read_addresses():
            self.add_node(node)
        self._changed.clear()

    def add_node(self, node: NodeAddress) -> None:
        if node.id >= len(self._config.nodes) and self.addresses.get(node.id) != node:
            self.addresses[node.id] = node
            self._changed.set()

    async def store_changes(self) -> None:
        """Write the file after each change, on a thread, until cancelled."""
        while True:
            await self._changed.wait()
            self._changed.clear()
            table = _NodesFile(self._config.cluster_id, tuple(self.addresses.values()))
            try:
                await asyncio.to_thread(write_file_atomically, self._path, encode_toml(table))
            except OSError as error:
                _logger.error("announced nodes not stored", extra={"reason": repr(error)})
                self._changed.set()
                await asyncio.sleep(WRITE_RETRY_DELAY_S)

    def _read_addresses(self) -> tuple[NodeAddress, ...]:
        if not self._path.exists():
            return ()
        try:
            stored = read_toml_file(self._path, _NodesFile)
        except InputError as error:  # any reachable node announces the others again
            _logger.error("announced nodes not loaded", extra={"reason": str(error)})
            return ()
        return stored.nodes if stored.cluster_id == self._config.cluster_id else ()
