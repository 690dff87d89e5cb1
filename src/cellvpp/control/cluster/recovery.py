"""Moves a dispatcher that may have lost committed entries past the sequences that they used.

    known loss ------------------------------------------> skip
    re-formation --another node knows a later dispatch---> every group waits for `recover`
    re-formation --> no target --a gateway has reported--> next sequence
                         '-------a target after a timeout--> skip

A skip ends above the clock's bound, so it needs no record of the lost sequences.
"""

from collections.abc import Mapping
from typing import Final, NamedTuple

from cellvpp.consensus.host import ReplicaHost
from cellvpp.consensus.replica import RECOVERY_TERM_STEP
from cellvpp.control.cell.state import CellState
from cellvpp.control.cluster.gateway_evidence import GatewayEvidence
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.replica import RoleReplica
from cellvpp.model.counters import compute_sequence_bound
from cellvpp.protocol.entries import EpochStart

# The lost nodes may have made dispatches that no survivor has heard of: 46 days of them, at 4 s.
RECOVERY_SEQUENCE_STEP: Final = 1_000_000


class _UnverifiedEpoch(NamedTuple):
    context: HeadContext
    state: DispatcherState
    deadline_s: float


class RecoveryGuard:
    """Compares this node's dispatcher head with what the other nodes and the gateways have seen."""

    def __init__(
        self,
        replicas: ReplicaHost,
        role_replicas: Mapping[int, RoleReplica],
        evidence: GatewayEvidence,
    ) -> None:
        self._is_skip_pending = False  # the dispatcher's head must plan nothing until it commits
        self._unverified: _UnverifiedEpoch | None = None  # it has logged no `EpochStart` yet
        self._replicas = replicas
        self._role_replicas = role_replicas
        self._evidence = evidence
        self._high_water = replicas.high_water
        for replica in role_replicas.values():  # their logs are more exact than the stored mark
            if isinstance(replica.state, CellState):
                self._high_water.merge_sequence(replica.state.last_sequence)

    def start_dispatcher_epoch(self, context: HeadContext, state: DispatcherState) -> None:
        """Log the new head's epoch, and skip sequences if entries may have been lost before it."""
        is_loss_accepted = context.epoch >= state.last_epoch + RECOVERY_TERM_STEP
        is_loss_known = is_loss_accepted or self._high_water.marks.sequence > state.last_sequence
        is_reformed = state.last_epoch < self._replicas.replicas[context.group].reformed_term
        if is_reformed and is_loss_known and not is_loss_accepted:
            self._unverified, self._is_skip_pending = None, True
            # A deposed head lacks its successor's dispatches, which are not lost.
            context.confirm_leadership(lambda: self._replicas.report_lost_logs(context.epoch))
        elif is_reformed and not is_loss_known:
            deadline_s = context.now_s + context.timing.envelope_lease_s
            self._unverified = _UnverifiedEpoch(context, state, deadline_s)
            self._is_skip_pending = False
            self._poll_witness(context, state)
        else:
            self._commit_epoch(context, state, is_loss_known)
        self._verify_sequence(context, state)

    def admit_target(self) -> bool:
        """Return whether this node's dispatcher head may number a dispatch."""
        if self._unverified:
            context, state, deadline_s = self._unverified
            replica = self._role_replicas.get(context.group)
            is_current = replica and replica.head and replica.head.context is context
            if is_current and (self._evidence.has_witness or context.now_s >= deadline_s):
                self._commit_epoch(context, state, is_skipped=not self._evidence.has_witness)
        return not (self._unverified or self._is_skip_pending)

    def _poll_witness(self, context: HeadContext, state: DispatcherState) -> None:
        if self._unverified and self._evidence.has_witness:
            self._commit_epoch(context, state, is_skipped=False)
        elif self._unverified:
            self._evidence.request_witness()
            context.call_later(context.timing.retry_s, lambda: self._poll_witness(context, state))

    def _commit_epoch(self, context: HeadContext, state: DispatcherState, is_skipped: bool) -> None:
        self._unverified, self._is_skip_pending, sequence = None, is_skipped, state.last_sequence
        if is_skipped:
            sequence = max(
                max(sequence, self._high_water.marks.sequence) + RECOVERY_SEQUENCE_STEP,
                compute_sequence_bound(context.settings.read_wall_clock()),
            )

        def finish_skip() -> None:
            self._is_skip_pending = False

        context.commit(EpochStart(context.epoch, sequence), finish_skip)

    def _verify_sequence(self, context: HeadContext, state: DispatcherState) -> None:
        """End the epoch if a node that connected since its start knows of later dispatches."""
        if self._is_skip_pending or self._high_water.marks.sequence <= state.last_sequence:
            context.call_later(
                context.timing.retry_s, lambda: self._verify_sequence(context, state)
            )
        else:
            self._replicas.step_down(context.group, context.epoch)
