"""Recovery from lost entries: it detects a loss, takes the operator's decision, and renumbers.

    serving --a majority restarts--> re-formed --------------no evidence--------------> serving
       |                                 | a gateway or a node knows a later id            ^
       |                                 v                                                 |
       '--nodes or logs are missing--> waiting --`recover`, `restore`--> recovering --> forced
                                                                        (old leases expire)

Invariants:

1. No number repeats, even if a loss goes unnoticed: each re-formation, forced or not, continues
   from the floors of `cellvpp.counters`.
2. A group with a known loss serves only after a forced election, which `Reformation` records.
3. A head logs each round and dispatch before it sends it, so a gateway that has a later one than a
   re-formed log proves a loss, as do most homes of a gateway that has restarted. That log is read
   before its new head adds to it.

`consensus.recovery` runs the elections, and `consensus.high_water` compares the nodes' epochs.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from functools import partial

from msgspec.structs import replace

from cellvpp import counters
from cellvpp.codec import ENCODER
from cellvpp.consensus.host import ReplicaHost
from cellvpp.control.cell.state import CellState
from cellvpp.control.cluster.operations import check_node
from cellvpp.control.dispatcher.head import DispatcherHead
from cellvpp.control.dispatcher.model_coordinator import find_change_before_loss
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.replica import ReplicatedState, RoleReplica
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.control.host.settings import NodeSettings
from cellvpp.errors import InputError
from cellvpp.leases.terms import NO_LEASE_ID, LeaseId
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.checksums import list_false_ids
from cellvpp.protocol.entries import EpochStart
from cellvpp.protocol.gateway_frames import (
    ANY_VERSION,
    OFFLINE,
    Poll,
    Telemetry,
)


@dataclass
class _ReformedLog:
    """The end of a cell group's log, which has sent no envelopes since the group re-formed."""

    sent_id: LeaseId
    last_sequence: int
    unheard_gateways: set[int]

    def find_lost_epoch(self, frame: Telemetry, head_epoch: int) -> int:
        """Return the newest epoch of a round or dispatch in `frame` that the log lacks, or 0."""
        lease_id, setpoints_id = frame.lease_id, frame.setpoints_id
        epochs = [lease_id.epoch] if lease_id > self.sent_id else []
        # A dispatch of an earlier epoch is either in the log, or in a loss that was accepted.
        if setpoints_id.epoch >= self.sent_id.epoch and setpoints_id.sequence > self.last_sequence:
            epochs.append(setpoints_id.epoch)
        if NO_LEASE_ID in (self.sent_id, lease_id):
            epochs.append(self._find_settled_epoch(frame, head_epoch))
        return max(epochs, default=0)

    def _find_settled_epoch(self, frame: Telemetry, head_epoch: int) -> int:
        """Return the newest epoch of the homes' leases that the log lacks, or 0.

        These ids have no checksum, so only a majority of the homes refutes a log that has rounds.
        """
        if not frame.status.shape == frame.settled_epoch.shape == frame.settled_sequence.shape:
            return 0
        has_id = (frame.status != OFFLINE) & (frame.settled_epoch > 0)
        is_ahead = has_id & (frame.settled_epoch <= head_epoch)
        if self.sent_id != NO_LEASE_ID:
            is_ahead &= frame.settled_epoch < head_epoch
            is_ahead &= frame.pack_settled_ids() > self.sent_id.pack()
            if is_ahead.sum() <= max(1, has_id.sum() // 2):
                return 0
        return int(frame.settled_epoch.max(initial=0, where=is_ahead))


def _remove_false_ids(frame: Telemetry, head_epoch: int) -> Telemetry:
    return replace(frame, **dict.fromkeys(list_false_ids(frame, head_epoch), NO_LEASE_ID))


class RecoveryGuard:
    """Compares the logs of this node's heads with what the gateways and the other nodes know."""

    def __init__(
        self,
        replicas: ReplicaHost,
        role_replicas: Mapping[int, RoleReplica],
        scheduler: Scheduler,
        outbox: Outbox,
        get_settings: Callable[[], NodeSettings],
    ) -> None:
        self._replicas = replicas
        self._high_water = replicas.high_water
        self._role_replicas = role_replicas
        self._scheduler = scheduler
        self._outbox = outbox
        self._get_settings = get_settings
        self._dispatcher_epoch = 0  # the newest in which this node has compared its log
        self._compared_gateways: set[tuple[int, int]] = set()  # (group, gateway_id)
        self._reformed_logs: dict[int, _ReformedLog] = {}  # by group, of this node's newest head
        self._versions: dict[tuple[int, int], int] = {}  # by shard and gateway, during a recovery
        for replica in role_replicas.values():  # their logs are more exact than the stored mark
            if isinstance(replica.state, CellState):
                self._high_water.merge_sequence(replica.state.last_sequence)
        self._poll_versions()

    def prepare_epoch(self, epoch: int, state: ReplicatedState) -> bool:
        """Return whether the head of `epoch` may start. A skip of sequences must commit first."""
        if not isinstance(state, DispatcherState):
            return True
        replicas, known_sequence = self._replicas, self._high_water.marks.sequence
        is_reformed = state.last_epoch < replicas.replicas[DISPATCHER_GROUP].reformed_term
        is_forced = state.last_epoch < self._high_water.get_forced_term(DISPATCHER_GROUP)
        is_behind = known_sequence > state.last_sequence
        if state.last_epoch == epoch or not (is_reformed or is_forced or is_behind):
            return True
        if epoch == self._dispatcher_epoch:
            return False
        self._dispatcher_epoch = epoch
        if is_reformed and is_behind and not is_forced:
            # A deposed head lacks its successor's dispatches, which are not lost.
            replicas.confirm_leadership(DISPATCHER_GROUP, partial(replicas.report_lost_logs, epoch))
        else:
            sequence = counters.advance_counter(
                max(state.last_sequence, known_sequence),
                counters.compute_sequence_floor(epoch),
                counters.SEQUENCE_SKIP if is_forced or is_behind else 0,
            )
            replicas.propose(DISPATCHER_GROUP, ENCODER.encode(EpochStart(epoch, sequence)))
        return False

    def start_dispatcher_epoch(self, context: HeadContext, state: DispatcherState) -> None:
        if state.last_epoch != context.epoch:
            context.commit(EpochStart(context.epoch, state.last_sequence), lambda: None)
        context.call_later(context.timing.retry_s, partial(self._verify_sequence, context, state))

    def start_cell_epoch(self, context: HeadContext, state: CellState) -> None:
        """Keep the end of the log, unless an operator has accepted the loss of what followed it."""
        group, sent_id = context.group, state.sent_id
        reformed_term = self._replicas.replicas[group].reformed_term
        self._reformed_logs.pop(group, None)
        if sent_id and self._high_water.get_forced_term(group) <= sent_id.epoch < reformed_term:
            gateway_ids = set(context.topology.get_shard(group).gateway_ids)
            self._reformed_logs[group] = _ReformedLog(sent_id, state.last_sequence, gateway_ids)
            context.call_later(context.timing.report_cutoff_s, partial(self._poll_unheard, context))

    def verify_cell_log(self, context: HeadContext, frame: Telemetry) -> None:
        """Stop every group if `frame` shows a loss. Otherwise rise above the gateway's epoch.

        Only a gateway's first frame counts, so a faulty one cannot disturb a group repeatedly.
        """
        key, log = (context.group, frame.gateway), self._reformed_logs.get(context.group)
        log = log if log and frame.gateway in log.unheard_gateways else None
        if key in self._compared_gateways and not log:
            return
        self._compared_gateways.add(key)
        frame, lost_epoch = _remove_false_ids(frame, context.epoch), 0
        if log:
            log.unheard_gateways.remove(frame.gateway)
            lost_epoch = log.find_lost_epoch(frame, context.epoch)
        if lost_epoch:
            # A deposed head lacks its successor's entries, which are not lost.
            context.confirm_leadership(partial(self._report_loss, lost_epoch, frame.model_version))
        elif frame.lease_id.epoch >= context.epoch:
            self._replicas.step_down(context.group, frame.lease_id.epoch)

    def record_version(self, frame: Telemetry) -> None:
        if self._may_lack_decision():
            self._versions.setdefault((frame.shard, frame.gateway), frame.model_version)

    def _verify_sequence(self, context: HeadContext, state: DispatcherState) -> None:
        """End the epoch if a node that connected since its start knows of later dispatches."""
        if self._high_water.marks.sequence <= state.last_sequence:
            verify_again = partial(self._verify_sequence, context, state)
            context.call_later(context.timing.retry_s, verify_again)
        else:
            self._replicas.step_down(context.group, context.epoch)

    def _report_loss(self, lost_epoch: int, model_version: int) -> None:
        if model_version <= counters.MAX_CLOCK_EPOCH:
            self._high_water.merge_model_version(model_version)
        self._replicas.report_lost_logs(lost_epoch)

    def _poll_unheard(self, context: HeadContext) -> None:
        """A gateway that has a later model version may ignore the head's own polls."""
        if gateway_ids := self._reformed_logs[context.group].unheard_gateways:
            self._send_polls(context.topology.get_shard(context.group).id, sorted(gateway_ids))
            context.call_later(context.timing.renewal_s, partial(self._poll_unheard, context))

    def _poll_versions(self) -> None:
        """Start while the groups recover, because their first poll changes a gateway's answer."""
        settings, scheduler = self._get_settings(), self._scheduler
        scheduler.call_at(scheduler.now_s + settings.timing.renewal_s, None, self._poll_versions)
        if not self._may_lack_decision():
            self._versions.clear()
            return
        for shard in settings.topology.shards:
            unheard = [each for each in shard.gateway_ids if (shard.id, each) not in self._versions]
            self._send_polls(shard.id, unheard)
        if isinstance(head := self._role_replicas[DISPATCHER_GROUP].head, DispatcherHead):
            head.changes.handle_gateway_version(max(self._versions.values(), default=0))

    def _may_lack_decision(self) -> bool:
        replica, marks = self._role_replicas.get(DISPATCHER_GROUP), self._high_water.marks
        state = replica.state if replica else None
        return isinstance(state, DispatcherState) and bool(find_change_before_loss(state, marks))

    def _send_polls(self, shard_id: int, gateway_ids: Iterable[int]) -> None:
        for gateway_id in gateway_ids:
            self._outbox.send_to_gateway(gateway_id, Poll(gateway_id, shard_id, ANY_VERSION))


def force_recovery(replicas: ReplicaHost, lost_nodes: Sequence[int], now: datetime) -> list[int]:
    """Let each waiting group continue from its most advanced log, and return those groups.

    Entries that only lost nodes or disks held are gone. Those can include lease rounds, so the
    groups first wait, from now on, until every such lease has expired. An `InputError` has changed
    nothing.
    """
    peers, recovery, high_water = replicas.peers, replicas.recovery, replicas.high_water
    groups = {
        group: health
        for group, health in replicas.describe_cluster().groups.items()
        if health.state in ("waiting", "recovering")
    }
    if any(map(recovery.has_unknown_replicas, groups)):
        raise InputError(
            "a group has moved to added nodes that have not connected since this node started, "
            "and they may have more complete logs; start them, or restart this node with the "
            "operator's cluster.toml, which lists them"
        )
    for node in lost_nodes:
        _check_lost_node(replicas, node)
    if not groups:
        raise InputError("no group waits for a lost node or a lost log")
    members = {node for health in groups.values() for node in health.replicas}
    if not all(health.epoch for health in groups.values()):
        members.update(peers.by_node)  # the group may be on any node, even a drained one
    if unnamed_nodes := sorted(
        node
        for node in (members | peers.by_node.keys()).difference(lost_nodes)
        if not peers.is_reachable(node) and (node in members or not peers.is_drained(node))
    ):
        raise InputError(
            f"nodes {unnamed_nodes} are unreachable, and may have more complete logs; "
            "start them, or name them as lost too"
        )
    if not recovery.has_every_survey():
        raise InputError("a node that has just connected has not reported its logs; try again")
    if DISPATCHER_GROUP in groups:  # gateways may have model versions that no survivor knows
        version, floor = high_water.marks.model_version, counters.compute_epoch_floor(now)
        high_water.merge_model_version(
            counters.advance_counter(version, floor, counters.EPOCH_SKIP)
        )
    recovery.accept_loss(groups, lost_nodes)
    return list(groups)


def _check_lost_node(replicas: ReplicaHost, node: int) -> None:
    peers, recovery = replicas.peers, replicas.recovery
    check_node(peers, node)
    if peers.is_reachable(node):
        raise InputError(f"node {node} is reachable, so it cannot be declared lost")
    if (down_s := peers.get_state_age_s(node)) < recovery.lease_expiry_s:
        raise InputError(
            f"node {node} has been unreachable for {down_s:.0f} s, and its leases may be "
            f"live for {recovery.lease_expiry_s:.0f} s; try again after that"
        )
    if (witness := recovery.find_witness(node)) is not None:
        raise InputError(f"node {witness} hears node {node}, so it cannot be declared lost")
