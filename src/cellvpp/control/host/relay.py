"""Routes messages between nodes around failed links, so that a partial partition moves no head.

Invariant: two nodes exchange messages while any path of two-way links joins them. A message other
than a heartbeat leaves the direct link only after a relayed heartbeat has outrun that link. So a
node that is dead or stalled causes no relayed traffic.

    up --no direct heartbeat--> silent --a relayed heartbeat--> bypassed --hold-down--> up

A link is silent well before the failure timeout, so the peer stays reachable. Every heartbeat
reports its sender's silent and bypassed links, and the source of a message chooses its whole path.
"""

from collections.abc import MutableMapping
from dataclasses import dataclass
from typing import Final

from cellvpp.consensus.messages import ConsensusMessage, Heartbeat, LinkReport
from cellvpp.consensus.peers import Peers
from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.paths import find_path
from cellvpp.protocol.messages import DirectMessage, NodeMessage, Relayed

HOLD_DOWN_S: Final = 10.0  # for which a link that has failed must work before it is used again


@dataclass(slots=True)
class _Link:
    """The direct link from one peer to this node."""

    heard_tick: int
    boot_id: int | None = None  # of its last direct heartbeat
    is_silent: bool = False
    has_relayed_heartbeat: bool = False  # since the last tick, and the last direct heartbeat
    bypassed_until_tick: int = 0
    # Either end may have resumed from a snapshot, until both have checked a direct heartbeat.
    is_disconnected: bool = False


class Relay:
    """All of a node's messages from and to other nodes pass through it."""

    def __init__(self, peers: Peers, timing: ConsensusTiming, outbox: Outbox) -> None:
        self._peers, self._outbox, self._node_id = peers, outbox, outbox.node_id
        self._hold_down_ticks = timing.count_ticks(HOLD_DOWN_S)
        self._links: dict[int, _Link] = {}
        self._reports: dict[int, LinkReport] = {}  # of this node and those that it hears
        self._paths: dict[int, tuple[int, ...]] = {}  # by destination, unless it is direct
        self.relayed_nodes: set[int] = set()  # to which all messages take their path
        self.forwarded_count = 0  # of other nodes' messages

    def receive_message(
        self, sender: int, message: NodeMessage
    ) -> tuple[int, DirectMessage] | None:
        """Return the source and the message, unless it is forwarded or dropped."""
        if isinstance(message, Heartbeat):
            self._record_heartbeat(sender, message)
            return sender, message
        link = self._links.get(sender)
        if link and link.is_disconnected and isinstance(message, Relayed | ConsensusMessage):
            return None
        if not isinstance(message, Relayed):
            return sender, message
        path = message.path
        is_valid = self._node_id in path[1:] and path[path.index(self._node_id) - 1] == sender
        if not (is_valid and self._peers.drains.revoked_nodes.isdisjoint(path)):
            return None
        if path[-1] != self._node_id:
            self.forwarded_count += 1
            self._outbox.send_to_node(path[path.index(self._node_id) + 1], message)
            return None
        if isinstance(message.message, Heartbeat):
            self._get_link(path[0]).has_relayed_heartbeat = True
        return path[0], message.message

    def route_messages(self, messages: MutableMapping[int, list[NodeMessage]]) -> None:
        """Move `messages`, by destination, to their first hops. Heartbeats also test the link."""
        for node, path in self._paths.items():
            direct: list[NodeMessage] = []
            for message in messages.pop(node, ()):
                if isinstance(message, Relayed):
                    direct.append(message)
                    continue
                is_heartbeat, is_relayed = type(message) is Heartbeat, node in self.relayed_nodes
                if is_heartbeat or is_relayed:
                    messages.setdefault(path[1], []).append(Relayed(path, message))
                if is_heartbeat or not is_relayed:
                    direct.append(message)
            if direct:
                messages[node] = direct

    def record_disconnect(self, node: int) -> bool:
        """Return whether the end of the connection to `node` may mean the end of that node."""
        link = self._get_link(node)
        link.is_silent = link.is_disconnected = True
        self._update_report()
        return node not in self.relayed_nodes

    def handle_tick(self) -> None:
        """Call this just before each tick of the failure detector."""
        peers, tick_count = self._peers, self._peers.tick_count
        has_failed_link = any(peers.link_report)
        for node in peers.by_node:
            link = self._get_link(node)
            link.is_silent |= tick_count - link.heard_tick >= peers.get_overdue_ticks(node)
            has_failed_link |= link.is_silent
            if link.is_silent and link.has_relayed_heartbeat:
                link.bypassed_until_tick = tick_count + self._hold_down_ticks
            link.has_relayed_heartbeat = False
        if has_failed_link:  # otherwise the report stays empty
            self._update_report()
        reports = {node: peer.link_report for node, peer in peers.by_node.items() if peer.is_heard}
        reports[self._node_id] = peers.link_report
        if reports != self._reports:
            self._update_paths(reports)

    def _get_link(self, node: int) -> _Link:
        if node not in self._links:
            self._links[node] = _Link(self._peers.tick_count)
        return self._links[node]

    def _record_heartbeat(self, sender: int, heartbeat: Heartbeat) -> None:
        link = self._get_link(sender)
        link.heard_tick, link.has_relayed_heartbeat = self._peers.tick_count, False
        link.is_disconnected &= self._node_id in heartbeat.link_report.silent_nodes
        if link.boot_id != heartbeat.boot_id:  # a new process connects to one peer after another
            link.boot_id, link.bypassed_until_tick = heartbeat.boot_id, 0
        if link.is_silent:
            link.is_silent = False
            self._update_report()

    def _update_report(self) -> None:
        links, tick_count = self._links.items(), self._peers.tick_count
        self._peers.link_report = LinkReport(
            frozenset(node for node, link in links if link.is_silent),
            frozenset(node for node, link in links if tick_count < link.bypassed_until_tick),
        )

    def _update_paths(self, reports: dict[int, LinkReport]) -> None:
        """Also tell the peers at once of a new report, and test each new path."""
        peers, node_id = self._peers, self._node_id
        own_report, previous_paths = reports[node_id], self._paths
        has_new_report = own_report != self._reports.get(node_id, LinkReport())
        self._reports, self._paths, self.relayed_nodes = reports, {}, set()
        relays = sorted(reports.keys() - peers.drains.revoked_nodes - {node_id})
        for node in peers.by_node:
            report = reports.get(node, LinkReport())
            is_bypassed = node in own_report.bypassed_nodes or node_id in report.bypassed_nodes
            if is_bypassed or node in own_report.silent_nodes or node_id in report.silent_nodes:
                path = find_path(node_id, node, relays, reports, peers.sites)
                if path and len(path) > 2:
                    self._paths[node] = path
                    self.relayed_nodes |= {node} if is_bypassed else set()
            has_new_path = self._paths.get(node) not in (None, previous_paths.get(node))
            if has_new_path or (has_new_report and node in reports):
                peers.send_heartbeat(node)
