"""Answers one request to drain a node, or to undo that.

    flag set --stored, and enough nodes remain--------------------------> status
        '------too few remain after a concurrent drain--> withdrawn --stored--> conflict

A drain waits until every remaining node has announced its flag. Of concurrent drains, the last one
that such a node stores therefore sees all the others.
"""

from collections.abc import Callable
from typing import Final

from cellvpp.consensus.peers import Peers
from cellvpp.control.cluster.operations import ClusterOperations
from cellvpp.control.host.context import Respond
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.protocol.requests import DrainNode, Refusal
from cellvpp.protocol.views import Status

_POLL_INTERVAL_S: Final = 0.01


class PendingDrain:
    """It waits for other drains, and for a node with a slow disk, for half of `timeout_s`."""

    def __init__(
        self,
        operations: ClusterOperations,
        peers: Peers,
        scheduler: Scheduler,
        get_status: Callable[[], Status],
        request: DrainNode,
        respond: Respond,
        timeout_s: float,
    ) -> None:
        self._operations = operations
        self._peers = peers
        self._scheduler = scheduler
        self._get_status = get_status
        self._node = request.id
        self._is_drained = request.is_drained
        self._respond = respond
        self._review_deadline_s = scheduler.now_s + timeout_s / 2
        self._deadline_s = scheduler.now_s + timeout_s
        self._own_count: int | None = None  # None if an earlier request had set the flag
        self._conflict: Refusal | None = None  # the response once the withdrawal is durable

    def start_request(self) -> None:
        """Set the flag, or raise `InputError`."""
        was_drained = self._peers.is_drained(self._node)
        self._operations.set_drained(self._node, self._is_drained)
        self._own_count = None if was_drained else self._peers.drain_counts.get(self._node)
        self._poll_flag()

    def _poll_flag(self) -> None:
        """Respond once the flag survives the loss of this node, or at the deadline."""
        now_s, flag = self._scheduler.now_s, f"the drain flag of node {self._node}"
        if self._peers.is_drained(self._node) != self._is_drained:
            self._respond(Refusal("outcome_unknown", f"another request has since changed {flag}"))
        elif self._review_drain() and self._operations.is_drain_flag_durable(self._node):
            self._respond(self._conflict or self._get_status())
        elif now_s >= self._deadline_s:
            message = f"too few nodes have stored {flag}; send the same request again"
            self._respond(Refusal("outcome_unknown", message))
        else:
            self._scheduler.call_at(now_s + _POLL_INTERVAL_S, None, self._poll_flag)

    def _review_drain(self) -> bool:
        """Return whether the flag is final. Withdraw a drain that leaves too few nodes."""
        if not self._is_drained:
            return True
        operations, node = self._operations, self._node
        is_overdue = self._scheduler.now_s >= self._review_deadline_s
        shortage = operations.describe_node_shortage(node)
        if shortage is None:
            return is_overdue or operations.has_heard_earlier_drains(node)
        # A later drain that has succeeded will not yield, so the earlier one does when overdue.
        if self._own_count is not None and (is_overdue or operations.is_newest_drain(node)):
            self._peers.merge_drain_counts({node: self._own_count + 1})
            self._is_drained, self._conflict = False, Refusal("conflict", shortage)
        return False
