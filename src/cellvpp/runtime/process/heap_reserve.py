"""Resident heap memory for the next cell head that this process starts.

A head's first write to a page is a page fault. On a virtual machine whose host backs memory lazily,
those take several times as long as all computing of a takeover. See journal/takeover-latency.md.

Invariant: outside the seconds after a takeover, the reserve covers the largest shard whose cell
group has a replica here, but no head.
"""

import asyncio
import math
from typing import Final

import numpy as np

from cellvpp.control.cell.head import CellHead
from cellvpp.control.cell.state import CellState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.node import ControlNode, Roles
from cellvpp.control.shard_model import ShardModel
from cellvpp.model.topology import get_role
from cellvpp.numerics.arrays import UInt8Array

BYTES_PER_HOME: Final = 700  # that a head writes until its first offers, with polled homes
CHUNK_BYTES: Final = 4 << 20  # below `MALLOC_MMAP_THRESHOLD_`, so it is in the heap
_REVIEW_INTERVAL_S: Final = 0.2  # between chunks, each of which stalls the loop for up to 10 ms
_REFILL_DELAY_COUNT: Final = 50  # in reviews; the new head's first rounds precede the refill


class HeapReserve:
    """Use it from the main thread, whose heap the heads allocate from."""

    def __init__(self) -> None:
        self._chunks: list[UInt8Array] = []
        self._delay_count = 0

    @property
    def size_bytes(self) -> int:
        return CHUNK_BYTES * len(self._chunks)

    def wrap_roles(self, roles: Roles) -> Roles:
        """Return `roles` with a cell head that is built in the reserve."""

        def create_head(context: HeadContext, state: CellState, model: ShardModel) -> CellHead:
            self._release_chunks()
            return roles.cell(context, state, model)

        return roles._replace(cell=create_head)

    def review_size(self, home_count: int) -> None:
        """Add one chunk, or remove the excess, towards the size for a head of `home_count`."""
        chunk_count = math.floor(BYTES_PER_HOME * home_count / CHUNK_BYTES)
        self._delay_count = max(self._delay_count - 1, 0)
        del self._chunks[chunk_count:]
        if len(self._chunks) < chunk_count and not self._delay_count:
            self._chunks.append(np.ones(CHUNK_BYTES, np.uint8))

    async def maintain_size(self, node: ControlNode) -> None:
        while True:
            await asyncio.sleep(_REVIEW_INTERVAL_S)
            self.review_size(count_standby_homes(node))

    def _release_chunks(self) -> None:
        """Keep the highest chunk, or the allocator would return the top of the heap at once."""
        self._chunks = sorted(self._chunks, key=lambda chunk: chunk.ctypes.data)[-1:]
        self._delay_count = _REFILL_DELAY_COUNT


def count_standby_homes(node: ControlNode) -> int:
    """Return the homes of the largest shard whose cell head could move to `node`."""
    topology = node.settings.topology
    return max(
        (
            len(topology.get_shard(group).homes)
            for group, replica in node.role_replicas.items()
            if get_role(group) == "cell" and replica.head is None
        ),
        default=0,
    )
