"""Proves that a leader has not been deposed, with one round trip and no log entry.

If a quorum of the voters still has the leader's term after a read arrived, no newer leader had
committed anything by then. This is Raft's read index; a leader has applied all that it committed.
"""

from collections.abc import Callable

from cellvpp.consensus.log import Log
from cellvpp.consensus.membership import Member
from cellvpp.consensus.messages import TermConfirmed, TermQuery
from cellvpp.consensus.outbox import Outbox


class ReadBarrier:
    """Lasts for one term. A lost message is not resent: a later query confirms earlier ones too."""

    def __init__(self, group: int, term: int, log: Log, outbox: Outbox) -> None:
        self._group = group
        self._term = term
        self._log = log
        self._outbox = outbox
        self._query_id = 0
        self._callbacks: list[tuple[int, Callable[[], None]]] = []
        self._confirmed_ids: dict[Member, int] = {}

    def confirm_leadership(self, on_confirmed: Callable[[], None]) -> None:
        self._query_id += 1
        self._callbacks.append((self._query_id, on_confirmed))
        for node, _ in self._log.membership.voters:  # the leader answers itself like any voter
            self._outbox.send_message(node, TermQuery(self._group, self._term, self._query_id))

    def handle_confirmation(self, sender: int, message: TermConfirmed) -> None:
        confirmed_ids, membership = self._confirmed_ids, self._log.membership
        member = Member(sender, message.incarnation)
        confirmed_ids[member] = max(confirmed_ids.get(member, 0), message.query_id)
        query_ids = sorted(confirmed_ids.get(voter, 0) for voter in membership.voters)
        while self._callbacks and self._callbacks[0][0] <= query_ids[-membership.quorum_size]:
            _, on_confirmed = self._callbacks.pop(0)
            on_confirmed()
