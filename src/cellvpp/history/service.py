"""A node's part in the history: it stores what heads send it, and asks every node for a query.

Replicas move between nodes and files do not, so any node may hold a part of an element's history.
"""

import asyncio
import secrets
from collections import deque
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Final

import numpy as np

from cellvpp.grid.ids import Axis
from cellvpp.history.pipe import HistoryPipe
from cellvpp.protocol.history import Column, HistoryMessage, HistoryQuery, HistoryReply

QUERY_TIMEOUT_S: Final = 3.0
_MAX_OPEN_QUERY_COUNT: Final = 1024


class HistoryService:
    def __init__(
        self, directory: Path, node_id: int, send: Callable[[int, HistoryMessage], None]
    ) -> None:
        self._directory, self._node_id, self._send_to_peer = directory, node_id, send
        self.pipe = HistoryPipe(directory, self._forward_reply)
        self._callers: deque[tuple[int, int]] = deque(maxlen=_MAX_OPEN_QUERY_COUNT)
        self._replies: dict[tuple[int, int], asyncio.Future[HistoryReply]] = {}  # by query and node

    def handle_message(self, sender: int, message: HistoryQuery | HistoryReply) -> None:
        match message:
            case HistoryQuery() if self._directory.exists():
                self._callers.append((message.query_id, sender))
                self.pipe.send_message(message)
            case HistoryQuery():
                no_rows = np.empty(0, np.int64), np.empty((len(Column), 0), np.int32)
                self._send(sender, HistoryReply(message.query_id, *no_rows))
            case HistoryReply():
                if future := self._replies.pop((message.query_id, sender), None):
                    future.set_result(message)

    async def query_nodes(
        self, node_ids: Collection[int], axis: Axis, element_id: int, starts_s: range
    ) -> dict[int, HistoryReply]:
        """Return the replies that arrive within `QUERY_TIMEOUT_S`, by node."""
        query = HistoryQuery(secrets.randbits(63), axis, element_id, starts_s.start, starts_s.stop)
        futures = {node_id: asyncio.Future[HistoryReply]() for node_id in node_ids}
        try:
            for node_id, future in futures.items():
                self._replies[query.query_id, node_id] = future
                self._send(node_id, query)
            await asyncio.wait(futures.values(), timeout=QUERY_TIMEOUT_S)
        finally:
            for node_id in node_ids:
                self._replies.pop((query.query_id, node_id), None)
        return {node_id: future.result() for node_id, future in futures.items() if future.done()}

    def _forward_reply(self, reply: HistoryReply) -> None:
        """The process answers in order, so the queries before this one were lost with another."""
        while self._callers:
            query_id, caller = self._callers.popleft()
            if query_id == reply.query_id:
                self._send(caller, reply)
                return

    def _send(self, node_id: int, message: HistoryQuery | HistoryReply) -> None:
        if node_id == self._node_id:
            self.handle_message(node_id, message)
        else:
            self._send_to_peer(node_id, message)
