"""Creates a node's replicas as groups arrive, and drops them as groups move away."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Final

from cellvpp.consensus.high_water import HighWaterTracker
from cellvpp.consensus.log import Position
from cellvpp.consensus.machine import StateMachine
from cellvpp.consensus.messages import Claim, CreatingMessage, ReplicaMessage, VoteRequest
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.replica import Replica
from cellvpp.consensus.storage import RecoveredState, StoredGroup, TombstoneRecord
from cellvpp.errors import ProtocolError

# A state machine takes about 20 ms to create, so an unlimited burst would stall the heartbeats.
CREATIONS_PER_TICK: Final = 1


class ReplicaTable:
    """A dropped replica leaves a tombstone, so that a group's former nodes cannot re-form it."""

    def __init__(
        self,
        placement: Mapping[int, Sequence[int]],
        recovered: RecoveredState,
        create_machine: Callable[[int], StateMachine],
        outbox: Outbox,
        high_water: HighWaterTracker,
    ) -> None:
        self.replicas: dict[int, Replica] = {}
        self.tombstones: dict[int, TombstoneRecord] = {}
        self.claims: dict[int, Claim] = {}  # of the groups that this node leads
        self._placement = placement
        self._create_machine = create_machine
        self._outbox = outbox
        self._high_water = high_water
        self._removed_groups: list[int] = []
        self._creation_count = 0  # in this tick
        for group, nodes in placement.items():
            stored = recovered.groups.get(group)
            if stored and stored.is_tombstone:
                self._write_tombstone(TombstoneRecord(group, stored.term, stored.vote_floor))
            elif stored or outbox.identity.node in nodes:
                self._create_replica(group, stored or StoredGroup())

    def handle_tick(self) -> None:
        self._creation_count = 0

    def find_receiver(self, message: ReplicaMessage) -> Replica | None:
        """Return the replica for `message`. A leader's or a candidate's request creates it."""
        replica = self.replicas.get(message.group)
        if replica or not isinstance(message, CreatingMessage):
            return replica
        self._check_group(message.group)
        tombstone = self.tombstones.get(message.group)
        if tombstone and _is_outdated(message, tombstone.vote_floor):
            return None
        return self.create_empty_replica(message.group)

    def create_empty_replica(self, group: int) -> Replica | None:
        """Return None if this tick has created too many. The caller or the sender retries."""
        if self._creation_count == CREATIONS_PER_TICK:
            return None
        stored = StoredGroup()
        if tombstone := self.tombstones.pop(group, None):
            stored = StoredGroup(tombstone.term, tombstone.vote_floor)
        self._creation_count += 1
        return self._create_replica(group, stored)

    def handle_claim(self, claim: Claim) -> None:
        """Adopt another leader's term, and drop the replica if that leader has removed it.

        A node that never had the replica also leaves a tombstone. If it is added later, that tells
        its empty log from a lost disk. A tombstone from before a recovery cannot, so it is renewed.
        """
        self._check_group(claim.group)
        replica = self.replicas.get(claim.group)
        if replica:
            replica.observe_term(claim.term)
        if claim.membership_index is None or self._outbox.identity.node in claim.membership.nodes:
            return
        removed_at = Position(claim.term, claim.membership_index)
        if replica is None:
            tombstone = self.tombstones.get(claim.group)
            forced_term = self._high_water.get_forced_term(claim.group)
            if not tombstone or tombstone.vote_floor.term < forced_term <= claim.term:
                term = max(claim.term, tombstone.term if tombstone else 0)
                self._write_tombstone(TombstoneRecord(claim.group, term, removed_at))
        elif replica.log.last < removed_at:  # otherwise the node has been added again since
            del self.replicas[claim.group]
            self._removed_groups.append(claim.group)
            vote_floor = max(removed_at, replica.vote_floor)
            self._write_tombstone(TombstoneRecord(claim.group, replica.term, vote_floor))

    def update_claims(self, groups: Iterable[int]) -> bool:
        """Refresh this node's claims to `groups`, and return whether any has changed."""
        previous = self.claims.copy()
        for group in groups:
            if (replica := self.replicas.get(group)) and replica.leader:
                self.claims[group] = replica.leader.create_claim()
            else:
                self.claims.pop(group, None)
        return self.claims != previous

    def find_neighbours(self) -> set[int]:
        """Return the nodes that share a group with this one."""
        return {
            node
            for group, replica in self.replicas.items()
            for node in replica.log.membership.nodes or self._placement[group]
        }

    def take_removed_groups(self) -> list[int]:
        groups, self._removed_groups = self._removed_groups, []
        return groups and [group for group in groups if group not in self.replicas]

    def _check_group(self, group: int) -> None:
        if group not in self._placement:
            raise ProtocolError(f"there is no group {group}")

    def _create_replica(self, group: int, stored: StoredGroup) -> Replica:
        machine = self._create_machine(group)
        self.replicas[group] = Replica(group, stored, machine, self._outbox, self._high_water)
        return self.replicas[group]

    def _write_tombstone(self, tombstone: TombstoneRecord) -> None:
        self.tombstones[tombstone.group] = tombstone
        self._outbox.records.append(tombstone)


def _is_outdated(message: CreatingMessage, vote_floor: Position) -> bool:
    if isinstance(message, VoteRequest):
        return message.last < vote_floor and not message.is_forced
    return message.term < vote_floor.term
