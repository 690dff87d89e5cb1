"""Finds the nodes that keep restarting, and so are never down for long enough to be replaced."""

from dataclasses import dataclass
from typing import Final

from cellvpp.consensus.peers import Peers

MIN_RESTART_COUNT: Final = 3


@dataclass(slots=True)
class _Restarts:
    """A node's restarts since one of its processes last ran for the whole timeout."""

    boot_id: int
    count: int = 0
    first_s: float = 0.0
    last_s: float = 0.0


class RestartLoops:
    """A loop counts once its restarts span `timeout_s`, and ends when a process lasts as long."""

    def __init__(self, peers: Peers, timeout_s: float) -> None:
        self._peers = peers
        self._timeout_s = timeout_s
        self._restarts: dict[int, _Restarts] = {}

    def record_restarts(self, now_s: float) -> None:
        for node, peer in self._peers.by_node.items():
            if peer.incarnation is None:
                continue
            restarts = self._restarts.setdefault(node, _Restarts(peer.boot_id))
            if peer.boot_id != restarts.boot_id:
                first_s = restarts.first_s if restarts.count else now_s
                self._restarts[node] = _Restarts(peer.boot_id, restarts.count + 1, first_s, now_s)
            elif peer.is_reachable and now_s - restarts.last_s >= self._timeout_s:
                restarts.count = 0

    def is_looping(self, node: int) -> bool:
        restarts = self._restarts.get(node)
        return (
            restarts is not None
            and restarts.count >= MIN_RESTART_COUNT
            and restarts.last_s - restarts.first_s >= self._timeout_s
        )
