"""Decides drains in the dispatcher's log, one at a time, so that no two miss each other.

    DrainNode --enough nodes remain--> `Drains` committed --> announced to every node --> status

Only committed values are announced. Every node stores the newest that it has heard, so a dispatcher
that has lost entries, or has logged none since an upgrade, continues from that.
"""

from collections import deque
from collections.abc import Callable
from functools import partial

from cellvpp.consensus.peers import Peers
from cellvpp.consensus.storage import DrainFlags
from cellvpp.control.cluster.operations import ClusterOperations, UnknownNodeError
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.counters import compute_first_version
from cellvpp.errors import InputError
from cellvpp.protocol.entries import Drains
from cellvpp.protocol.messages import Call
from cellvpp.protocol.requests import DrainNode, Refusal
from cellvpp.protocol.views import Status


class DrainCoordinator:
    """Lasts as long as one head of the dispatcher."""

    def __init__(
        self,
        context: HeadContext,
        state: DispatcherState,
        operations: ClusterOperations,
        peers: Peers,
        get_status: Callable[[], Status],
    ) -> None:
        self._context = context
        self._state = state
        self._operations = operations
        self._peers = peers
        self._get_status = get_status
        self._is_committing = False
        self._waiting_calls: deque[Callable[[], None]] = deque()
        self._applied_call_ids: set[tuple[int, int]] = set()
        self._announce_drains()

    def handle_call(self, call: Call, request: DrainNode, respond: Respond) -> None:
        """No copy of a call applies once its caller has an answer, or it could undo a later one."""
        context, posted = self._context, call.posted
        if self._is_committing:
            self._waiting_calls.append(partial(self.handle_call, call, request, respond))
        elif call.call_id in self._applied_call_ids:
            respond(self._get_status())
        elif (
            posted
            and context.is_own_token(posted)
            and context.now_s < posted.time_s + context.timing.request_timeout_s
        ):
            try:
                node_ids = self._operations.plan_drains(request.id, request.is_drained)
            except InputError as error:
                is_unknown = isinstance(error, UnknownNodeError)
                refusal = Refusal("not_found" if is_unknown else "conflict", str(error))
                context.confirm_leadership(lambda: respond(refusal))
            else:
                self._commit_drains(node_ids, call, respond)

    def _commit_drains(self, node_ids: frozenset[int], call: Call, respond: Respond) -> None:
        def finish_call() -> None:
            self._is_committing = False
            self._applied_call_ids.add(call.call_id)
            self._announce_drains()
            respond(self._get_status())
            while self._waiting_calls and not self._is_committing:
                self._waiting_calls.popleft()()

        version = max(self._peers.drains.version, compute_first_version(self._context.epoch)) + 1
        self._is_committing = True
        self._context.commit(Drains(version, node_ids), finish_call)

    def _announce_drains(self) -> None:
        drains = self._state.drains
        self._peers.merge_drains(DrainFlags(drains.version, drains.node_ids))
