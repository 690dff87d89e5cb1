"""Limits the votes of a process that has not run for a long time.

A process that resumes from a snapshot of its machine, with a corrected clock, sees only a pause. It
may have forgotten acknowledgements. So after any long pause, a replica takes part only in unanimous
elections, like a restarted one, until a leader that would have noticed a rollback has heard it.
A leader may have forgotten entries, so it sends none until every replica has heard it.
"""

import math
from typing import Final

from cellvpp.consensus.directory import Directory
from cellvpp.consensus.messages import (
    Append,
    ConsensusMessage,
    InstallChunk,
    TermQuery,
    TimeoutNow,
)
from cellvpp.consensus.peers import Peers
from cellvpp.consensus.replica import Replica
from cellvpp.consensus.timing import ConsensusTiming

MAX_PAUSE_S: Final = 5.0  # above the longest failure timeout, so the peers have noticed the pause


class PauseGuard:
    """Sets and clears `Replica.is_suspended`."""

    def __init__(
        self,
        replicas: dict[int, Replica],
        peers: Peers,
        directory: Directory,
        timing: ConsensusTiming,
    ) -> None:
        self._replicas = replicas
        self._peers = peers
        self._directory = directory
        self._step_s = math.inf
        self._resumed_sequence = 0  # of the last heartbeat before the newest pause
        self._resumed_tick = 0
        self._timeout_ticks = timing.count_ticks(timing.election_timeout_s)
        self._suspended_groups: set[int] = set()

    def record_step(self, now_s: float) -> None:
        """Call this before the process handles any message or timer."""
        if now_s - self._step_s > MAX_PAUSE_S:
            self._resumed_sequence = self._peers.sent_sequence
            self._resumed_tick = self._peers.tick_count
            self._suspended_groups = set(self._replicas)
            for replica in self._replicas.values():
                replica.campaign, replica.is_suspended = None, True
        self._step_s = now_s

    def handle_tick(self) -> None:
        is_overdue = self._peers.tick_count > self._resumed_tick + self._timeout_ticks
        for group in sorted(self._suspended_groups):
            replica = self._replicas.get(group)
            if replica and self._is_confirmed(replica):
                replica.is_suspended = False
            elif replica and replica.leader and is_overdue:
                replica.step_down()
            if not (replica and replica.is_suspended):
                self._suspended_groups.remove(group)

    def filter_messages(
        self, messages: dict[int, list[ConsensusMessage]]
    ) -> dict[int, list[ConsensusMessage]]:
        """Drop what a suspended leader would send. It repeats that, as after any lost message."""
        for queue in messages.values() if self._suspended_groups else ():
            queue[:] = [message for message in queue if not self._is_blocked(message)]
        return messages

    def _is_blocked(self, message: ConsensusMessage) -> bool:
        return (
            isinstance(message, Append | InstallChunk | TermQuery | TimeoutNow)
            and message.group in self._replicas
            and self._replicas[message.group].is_suspended
        )

    def _has_heard_resume(self, node: int) -> bool:
        peer = self._peers.by_node.get(node)
        return peer is None or peer.echoed_sequence > self._resumed_sequence

    def _is_confirmed(self, replica: Replica) -> bool:
        """An entry of this term covers earlier terms, and `check_progress` covers this one."""
        if replica.leader:
            membership = replica.log.membership
            live_nodes = filter(self._has_heard_resume, self._peers.list_live_voters(membership))
            return set(live_nodes) == set(membership.nodes)
        leader = self._directory.find_leader(replica.group, replica.term)
        return (
            leader in self._peers.by_node
            and self._has_heard_resume(leader)
            and replica.log.last.term == replica.term
        )
