"""Finds the nodes that keep restarting, and so are never down for long enough to be replaced."""

from dataclasses import dataclass

from cellvpp.consensus.peers import Peers


@dataclass(slots=True)
class _Restarts:
    """A node's restarts since one of its processes last ran for the whole timeout."""

    boot_id: int
    count: int = 0
    first_s: float = float("-inf")
    last_s: float = float("-inf")
    downtime_s: float = 0.0
    outage_s: float = 0.0  # the part of `downtime_s` since the last restart


class RestartLoops:
    """A loop ends when one process has lasted for `timeout_s`."""

    def __init__(self, peers: Peers, timeout_s: float) -> None:
        self._peers = peers
        self._timeout_s = timeout_s
        self._restarts: dict[int, _Restarts] = {}

    def record_restarts(self, now_s: float, interval_s: float) -> None:
        """Call this every `interval_s`. A stall of this process adds no downtime."""
        for node, peer in self._peers.by_node.items():
            if peer.incarnation is None:
                continue
            restarts = self._restarts.setdefault(node, _Restarts(peer.boot_id))
            if peer.boot_id != restarts.boot_id:
                restarts.first_s = restarts.first_s if restarts.count else now_s
                restarts.boot_id, restarts.last_s = peer.boot_id, now_s
                restarts.count, restarts.outage_s = restarts.count + 1, 0.0
            if not peer.is_reachable:
                added_s = min(interval_s, self._timeout_s / 2 - restarts.outage_s)
                restarts.downtime_s += added_s
                restarts.outage_s += added_s
            elif now_s - restarts.last_s >= self._timeout_s:
                restarts.count, restarts.downtime_s, restarts.outage_s = 0, 0.0, 0.0

    def is_looping(self, node: int) -> bool:
        """Return whether three restarts span the timeout, or two add up to as much downtime.

        A process that fails early connects to only some peers, so a peer can miss most restarts.
        One outage, such as maintenance, adds at most half of the timeout.
        """
        if (restarts := self._restarts.get(node)) is None:
            return False
        if restarts.count >= 3 and restarts.last_s - restarts.first_s >= self._timeout_s:
            return True
        return restarts.count >= 2 and restarts.downtime_s >= self._timeout_s

    def get_remaining_s(self, node: int, now_s: float) -> float:
        """Return how much longer the process of a looping `node` must run to end the loop."""
        return self._restarts[node].last_s + self._timeout_s - now_s
