"""P3: a share is on a majority of disks before it reaches a home, and no replica ever loses it."""

from typing import Final

from cellvpp.audit.replica_logs import parse_replica_logs
from cellvpp.codec import create_decoder
from cellvpp.control.cell.state import CellState
from cellvpp.errors import SafetyError
from cellvpp.model.topology import Shard
from cellvpp.protocol.entries import AcceptedRevision, AcceptedShares, CellEntry
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet
from cellvpp.simulator.virtual.node import VirtualNode

_ENTRY_DECODER: Final = create_decoder(CellEntry)


class LogChecker:
    """Checks one cell group, for runs that are shorter than `CellState.history`."""

    def __init__(self, cluster: VirtualCluster, shard: Shard) -> None:
        self._cluster = cluster
        self._group, self._shard_id = shard.cell_group, shard.id
        self._accepted: list[tuple[int, int]] = []  # the longest history that a replica applied
        self._checked_shares: dict[int, object] = {}  # by node
        self._durable_sequences: set[int] = set()
        cluster.environment.step_observers.append(self._check_history)
        cluster.network.add_observer(Setpoints, self._check_disks)
        cluster.network.add_observer(Setpoints, self._check_revision)

    def _check_history(self, address: int, _output: object) -> None:
        state = self._cluster.get_replicated_state(address, self._group)
        if not isinstance(state, CellState) or not state.history:
            return
        if state.history[-1] is self._checked_shares.get(address):
            return
        self._checked_shares[address] = state.history[-1]
        for applied, accepted in zip(state.history, self._accepted, strict=False):
            if applied != accepted:
                raise SafetyError(
                    f"P3: group {self._group} on node {address} applied (sequence, total_w) = "
                    f"{applied} in place of {accepted}"
                )
        if len(state.history) > len(self._accepted):
            self._accepted = list(state.history)

    def _check_disks(self, packet: Packet) -> None:
        if packet.message.shard == self._shard_id:
            self._check_majority(packet.message.lease_id.sequence)

    def _read_entries(self, node: VirtualNode) -> list[CellEntry]:
        stored = node.read_durable_state().groups.get(self._group)
        return (
            [_ENTRY_DECODER.decode(data) for *_, data in stored.list_commands()] if stored else []
        )

    def _check_majority(self, sequence: int) -> None:
        cluster = self._cluster
        if sequence in self._durable_sequences:
            return
        copy_count = sum(self._could_have_logged(node, sequence) for node in cluster.nodes)
        if copy_count <= cluster.scenario.cluster.replicas // 2:
            raise SafetyError(
                f"P3: group {self._group} sent dispatch {sequence} to homes "
                f"while it was on {copy_count} disks"
            )
        self._durable_sequences.add(sequence)

    def _check_revision(self, packet: Packet) -> None:
        frame, cluster = packet.message, self._cluster
        if frame.shard != self._shard_id or not frame.revision:
            return
        key = frame.lease_id.sequence, frame.revision
        copy_count = sum(self._could_have_logged_revision(node, key) for node in cluster.nodes)
        if copy_count <= cluster.scenario.cluster.replicas // 2:
            raise SafetyError(
                f"P3: group {self._group} sent (sequence, revision) = {key} to homes "
                f"while it was on {copy_count} disks"
            )

    def _could_have_logged_revision(self, node: VirtualNode, key: tuple[int, int]) -> bool:
        """A snapshot that includes the dispatch may have replaced its revisions."""
        keys = {
            (entry.sequence, getattr(entry, "revision", 0))
            for entry in self._read_entries(node)
            if isinstance(entry, AcceptedShares | AcceptedRevision)
        }
        if (key[0], 0) in keys and not node.has_lost_disk:
            return key in keys
        return self._could_have_logged(node, key[0])

    def _could_have_logged(self, node: VirtualNode, sequence: int) -> bool:
        """A disk that the run has damaged may have held the share when it was accepted."""
        return node.has_lost_disk or any(
            log.group == self._group and sequence in dict(log.shares)
            for log in parse_replica_logs(node.settings.node_id, node.read_durable_state())
        )
