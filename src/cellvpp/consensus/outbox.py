"""Collects the effects of a node's replicas, and enforces persist-before-send.

A vote or an acknowledgement leaves only after every record written before it is durable. A
replica counts its own vote and its own copy of an entry in the same way, by a message to itself.
Everything else leaves at once, so a leader's appends travel while its own disk is writing.
"""

from collections import defaultdict

from cellvpp.consensus.blobs import Blob
from cellvpp.consensus.membership import Member
from cellvpp.consensus.messages import ConsensusMessage, ReplicaMessage
from cellvpp.consensus.storage import Record, WriteBatch
from cellvpp.errors import SafetyError


class Outbox:
    """One batch is on its way to the disk at a time. Later records wait and share one fsync."""

    def __init__(self, identity: Member, boot_id: int = 0) -> None:
        self.identity = identity
        self.boot_id = boot_id  # differs between the processes of one incarnation
        self.messages: defaultdict[int, list[ConsensusMessage]] = defaultdict(list)
        self.records: list[Record] = []
        self.blobs: list[
            Blob
        ] = []  # to be written, one with each batch, as each has its own fsyncs
        self.referenced_blobs: list[Blob] = []  # stored; `records` need their files
        self.unsent_groups: set[int] = set()  # whose leader has new entries
        self.changed_groups: set[int] = set()  # whose term or claim has changed
        self.supported_candidates: dict[int, int] = {}  # by group, the node just voted for
        self.is_writing = False
        self._is_writing_blobs = False
        self._batch_id = 0
        self._awaiting_next_batch: list[tuple[int, ReplicaMessage]] = []
        self._awaiting_current_batch: list[tuple[int, ReplicaMessage]] = []

    @property
    def has_unwritten_blobs(self) -> bool:
        return bool(self.blobs) or (self.is_writing and self._is_writing_blobs)

    def send_message(self, node: int, message: ConsensusMessage) -> None:
        self.messages[node].append(message)

    def send_when_durable(self, node: int, message: ReplicaMessage) -> None:
        if self.records:
            self._awaiting_next_batch.append((node, message))
        elif self.is_writing:
            self._awaiting_current_batch.append((node, message))
        else:
            self.send_message(node, message)

    def take_messages(self) -> dict[int, list[ConsensusMessage]]:
        messages, self.messages = self.messages, defaultdict(list)
        return messages

    def take_batch(self) -> WriteBatch | None:
        if self.is_writing or not (self.records or self.blobs):
            return None
        self.is_writing, self._is_writing_blobs = True, bool(self.blobs)
        self._batch_id += 1
        self._awaiting_current_batch, self._awaiting_next_batch = self._awaiting_next_batch, []
        records, self.records = self.records, []
        blobs, self.blobs = self.blobs[:1], self.blobs[1:]
        referenced_blobs, self.referenced_blobs = self.referenced_blobs, []
        return WriteBatch(self._batch_id, records, blobs, referenced_blobs)

    def confirm_batch(self, batch_id: int) -> None:
        if not self.is_writing or batch_id != self._batch_id:
            raise SafetyError(f"batch_id {batch_id} is not the batch being written")
        self.is_writing = False
        for node, message in self._awaiting_current_batch:
            self.messages[node].append(message)
        self._awaiting_current_batch = []
