"""Compares the logs with what the gateways have received.

Old or empty disks on every node look like a restart or a new cluster. But a head logs each round
and dispatch before it sends it, so a gateway that has a later one proves a loss of entries. An id
is no proof if the log says that its gateway was already reporting false ones.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Final

from cellvpp.consensus.host import ReplicaHost
from cellvpp.consensus.replica import RECOVERY_TERM_STEP
from cellvpp.control.cell.false_ids import find_unlogged_ids
from cellvpp.control.cell.state import CellState
from cellvpp.control.dispatcher.head import DispatcherHead
from cellvpp.control.dispatcher.model_coordinator import find_change_before_loss
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.replica import RoleReplica
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.control.host.settings import NodeSettings
from cellvpp.leases.terms import NO_LEASE_ID, LeaseId
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import ANY_VERSION, OFFLINE, Poll, Telemetry
from cellvpp.protocol.messages import WitnessNotice, WitnessQuery

MAX_REPORTED_EPOCH: Final = 1 << 26  # a gateway cannot use up the epochs; above a restore's to 2046


@dataclass
class _ReformedLog:
    """The end of a cell group's log, which has sent no envelopes since the group re-formed."""

    sent_id: LeaseId
    last_sequence: int
    unheard_gateways: set[int]
    false_fields: tuple[tuple[int, str], ...]  # see `FalseIds`

    def find_lost_epoch(self, frame: Telemetry) -> int:
        """Return the newest epoch of a round or dispatch in `frame` that the log lacks, or 0."""
        ids = find_unlogged_ids(frame, self.sent_id, self.last_sequence)
        epochs = [ids[name].epoch for name in ids if (frame.gateway, name) not in self.false_fields]
        if self.sent_id == NO_LEASE_ID and frame.settled_epoch.shape == frame.status.shape:
            epochs.append(int(frame.settled_epoch.max(initial=0, where=frame.status != OFFLINE)))
        return max(epochs, default=0)

    def may_witness(self, gateway_id: int) -> bool:
        """Return False if one of the gateway's ids would be ignored even after a real loss."""
        return all(each != gateway_id for each, _ in self.false_fields)


class GatewayEvidence:
    """Only a gateway's first frame counts, so a faulty one cannot disturb a group repeatedly."""

    def __init__(
        self,
        replicas: ReplicaHost,
        role_replicas: Mapping[int, RoleReplica],
        scheduler: Scheduler,
        outbox: Outbox,
        get_settings: Callable[[], NodeSettings],
    ) -> None:
        self.has_witness = False  # a gateway has reported to some node, and has shown no loss
        self._replicas = replicas
        self._role_replicas = role_replicas
        self._scheduler = scheduler
        self._outbox = outbox
        self._get_settings = get_settings
        self._compared_gateways: set[tuple[int, int]] = set()  # (group, gateway_id)
        self._reformed_logs: dict[int, _ReformedLog] = {}  # by group, of this node's newest head
        self._versions: dict[tuple[int, int], int] = {}  # by shard and gateway, during a recovery
        self._poll_versions()

    def start_cell_epoch(self, context: HeadContext, state: CellState) -> None:
        """A re-formation that has skipped epochs follows a loss that an operator has accepted."""
        group, sent_id = context.group, state.sent_id
        reformed_term = self._replicas.replicas[group].reformed_term
        self._reformed_logs.pop(group, None)
        if sent_id and sent_id.epoch < reformed_term < sent_id.epoch + RECOVERY_TERM_STEP:
            gateway_ids = set(context.topology.get_shard(group).gateway_ids)
            self._reformed_logs[group] = _ReformedLog(
                sent_id, state.last_sequence, gateway_ids, state.false_ids.fields
            )
            context.call_later(context.timing.report_cutoff_s, partial(self._poll_unheard, context))

    def verify_cell_log(self, context: HeadContext, frame: Telemetry) -> None:
        """Stop every group if `frame` shows a loss. Otherwise rise above the gateway's epoch."""
        key, log = (context.group, frame.gateway), self._reformed_logs.get(context.group)
        lost_epoch = 0
        if log and frame.gateway in log.unheard_gateways:
            log.unheard_gateways.remove(frame.gateway)
            lost_epoch = log.find_lost_epoch(frame)
        elif key in self._compared_gateways:
            return
        self._compared_gateways.add(key)
        if 0 < lost_epoch <= MAX_REPORTED_EPOCH:
            # A deposed head lacks its successor's entries, which are not lost.
            context.confirm_leadership(partial(self._report_loss, lost_epoch, frame.model_version))
        elif context.epoch <= frame.lease_id.epoch <= MAX_REPORTED_EPOCH:
            self._replicas.step_down(context.group, frame.lease_id.epoch)
        elif not self.has_witness and (log is None or log.may_witness(frame.gateway)):
            self.has_witness = True
            self._outbox.broadcast(WitnessNotice())

    def record_version(self, frame: Telemetry) -> None:
        if self._may_lack_decision():
            self._versions.setdefault((frame.shard, frame.gateway), frame.model_version)

    def request_witness(self) -> None:
        self._outbox.broadcast(WitnessQuery())

    def handle_message(self, sender: int, message: WitnessQuery | WitnessNotice) -> None:
        if isinstance(message, WitnessNotice):
            self.has_witness = True
        elif self.has_witness:
            self._outbox.send_to_node(sender, WitnessNotice())

    def _report_loss(self, lost_epoch: int, model_version: int) -> None:
        if model_version <= MAX_REPORTED_EPOCH:  # versions have the same bound as epochs
            self._replicas.high_water.merge_model_version(model_version)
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
        replica, marks = self._role_replicas.get(DISPATCHER_GROUP), self._replicas.high_water.marks
        state = replica.state if replica else None
        return isinstance(state, DispatcherState) and bool(find_change_before_loss(state, marks))

    def _send_polls(self, shard_id: int, gateway_ids: Iterable[int]) -> None:
        for gateway_id in gateway_ids:
            self._outbox.send_to_gateway(gateway_id, Poll(gateway_id, shard_id, ANY_VERSION))
