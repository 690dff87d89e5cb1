"""Fetches the blobs of received snapshots, and replaces damaged ones.

    missing -> look on this disk -> ask the leader, then each other node -> verify -> write

A digest identifies the content, so any node may answer, in any term. Fetched blobs are kept when a
newer snapshot replaces theirs, so a transfer that is interrupted continues where it was.
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import chain, takewhile
from typing import Final
from weakref import WeakValueDictionary

from cellvpp.consensus.blobs import (
    Blob,
    BlobReference,
    BlobStore,
    DamagedBlobError,
    compute_reference,
    list_file_blobs,
)
from cellvpp.consensus.messages import BlobReply, BlobRequest
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.peers import Peers
from cellvpp.consensus.replica import Replica
from cellvpp.consensus.snapshots import Snapshot

WINDOW_BYTES: Final = 4 << 20  # requested or not yet written; the log's next fsync waits for them
MAX_UNSTORED_BYTES: Final = 256 << 20  # that a full disk has refused; the fetch then waits
RETRY_INTERVAL_TICKS: Final = 20  # of repairs, and of the writes that a full disk has refused
SURVEY_INTERVAL_TICKS: Final = 100  # between two searches of the states, each of which is slow
REPLY_BYTES: Final = 4 << 20  # a larger blob takes several messages
MAX_REQUEST_COUNT: Final = 64
LOOKUPS_PER_TICK: Final = 2000
LOADED_BYTES_PER_TICK: Final = 8 << 20  # of resident blobs that were only on the disk
REPLY_TIMEOUT_TICKS: Final = 40  # doubles with each timeout, for a slow link
_MAX_REPLY_TIMEOUT_TICKS: Final = 16 * REPLY_TIMEOUT_TICKS
_ABSENCE_DELAY_TICKS: Final = 2


@dataclass
class _Request:
    node: int
    deadline_tick: int = 0
    timeout_ticks: int = REPLY_TIMEOUT_TICKS
    is_answered: bool = False  # without the content
    pieces: list[bytes] = field(default_factory=list)


class _Fetch:
    """Puts an available blob in the place of each missing one in `snapshot.parts`."""

    def __init__(self, snapshot: Snapshot, leader: int, blobs: dict[BlobReference, Blob]) -> None:
        self.snapshot, self.leader = snapshot, leader
        self.blobs = blobs  # at hand, also those of the group's earlier snapshots
        self.next_index = 0  # of the first part that has not been looked up
        self.missing_indices: dict[BlobReference, list[int]] = {}
        self.unrequested: deque[BlobReference] = deque()
        self.unstored_blobs = [blob for blob in blobs.values() if blob.store is None]

    def look_up_parts(self, store: BlobStore) -> None:
        parts, loaded_bytes = self.snapshot.parts, 0
        for index in range(self.next_index, len(parts))[:LOOKUPS_PER_TICK]:
            self.next_index = index + 1
            if not isinstance(part := parts[index], Blob):
                continue
            reference = part.reference
            if blob := self.blobs.get(reference) or store.open_blob(reference):
                loaded_bytes += reference.size_bytes if reference.is_resident else 0
                parts[index] = self.blobs[reference] = blob
            elif indices := self.missing_indices.get(reference):
                indices.append(index)
            else:
                self.missing_indices[reference] = [index]
                self.unrequested.append(reference)
            if loaded_bytes > LOADED_BYTES_PER_TICK:
                return

    def add_blob(self, blob: Blob) -> None:
        if blob.reference in self.missing_indices:
            self.unstored_blobs.append(blob)
        for index in self.missing_indices.pop(blob.reference, ()):
            self.snapshot.parts[index] = self.blobs[blob.reference] = blob


class BlobTransfers:
    """Both sides of the transfers of one node."""

    def __init__(
        self, replicas: dict[int, Replica], store: BlobStore, peers: Peers, outbox: Outbox
    ) -> None:
        self._replicas, self._store, self._peers, self._outbox = replicas, store, peers, outbox
        self._fetches: dict[int, _Fetch] = {}  # by group
        self._requests: dict[BlobReference, _Request] = {}
        self._retry_tick = self._survey_tick = 0
        self._unsurveyed_groups: list[int] = []
        self._surveyed_blobs = WeakValueDictionary[BlobReference, Blob]()  # that had no file

    def handle_tick(self) -> None:
        self._update_fetches()
        self._survey_next_group()
        damaged = {blob.reference: blob for blob in self._store.list_damaged_blobs()}
        for reference, request in list(self._requests.items()):
            fetches = self._fetches.values()
            if not (reference in damaged or any(reference in f.missing_indices for f in fetches)):
                del self._requests[reference]
            elif self._peers.tick_count >= request.deadline_tick:
                self._repeat_request(reference, request)
        if self._peers.tick_count >= self._retry_tick and not self._outbox.has_unwritten_blobs:
            self._retry_tick = self._peers.tick_count + RETRY_INTERVAL_TICKS
            unstored = (blob for fetch in self._fetches.values() for blob in fetch.unstored_blobs)
            self._repair_files(chain(damaged.values(), unstored))
        self.request_blobs()

    def request_blobs(self) -> None:
        """Fill the window."""
        for fetch in self._fetches.values():
            unstored = fetch.unstored_blobs = [b for b in fetch.unstored_blobs if b.store is None]
            if sum(blob.reference.size_bytes for blob in unstored) > MAX_UNSTORED_BYTES:
                continue
            while fetch.unrequested and self._may_add_request():
                reference = fetch.unrequested.popleft()
                if reference in fetch.missing_indices and reference not in self._requests:
                    self._send_request(reference, _Request(fetch.leader))

    def handle_message(self, sender: int, message: BlobRequest | BlobReply) -> None:
        reference = message.reference
        if isinstance(message, BlobReply):
            if request := self._requests.get(reference):
                self._handle_reply(sender, message, request)
        elif (content := self._read_content(reference)) is None:
            self._outbox.send_message(sender, BlobReply(reference, 0, None))
        else:
            for offset in range(0, len(content), REPLY_BYTES):
                piece = content[offset : offset + REPLY_BYTES]
                self._outbox.send_message(sender, BlobReply(reference, offset, piece))

    def _handle_reply(self, sender: int, reply: BlobReply, request: _Request) -> None:
        """A reply that comes after its timeout counts too."""
        reference = reply.reference
        if reply.content is not None:
            if reply.offset != sum(map(len, request.pieces)):
                return
            request.pieces.append(reply.content)
            if reply.offset + len(reply.content) < reference.size_bytes:
                return
            content, request.pieces = b"".join(request.pieces), []
            if compute_reference(content, reference.is_resident) == reference:
                del self._requests[reference]
                self._outbox.blobs.append(blob := Blob(reference, content))
                for fetch in self._fetches.values():
                    fetch.add_blob(blob)
                return
        if sender == request.node:
            request.is_answered = True
            request.deadline_tick = self._peers.tick_count + _ABSENCE_DELAY_TICKS

    def _update_fetches(self) -> None:
        previous_fetches, self._fetches = self._fetches, {}
        for group, replica in self._replicas.items():
            if replica.received is None:
                continue
            (leader, _, snapshot), fetch = replica.received, previous_fetches.get(group)
            if fetch is None or fetch.snapshot is not snapshot:
                references = {part.reference for part in snapshot.parts if isinstance(part, Blob)}
                earlier = fetch.blobs.items() if fetch else ()
                fetch = _Fetch(snapshot, leader, {r: b for r, b in earlier if r in references})
            self._fetches[group] = fetch
            fetch.look_up_parts(self._store)

    def _repair_files(self, blobs: Iterable[Blob]) -> None:
        for blob in takewhile(lambda _: self._may_add_request(), blobs):
            if blob.content is not None:
                self._outbox.blobs.append(blob)
            elif blob.reference not in self._requests:
                self._send_request(blob.reference, _Request(self._choose_next_node(-1)))

    def _repeat_request(self, reference: BlobReference, request: _Request) -> None:
        if not request.is_answered:
            request.timeout_ticks = min(2 * request.timeout_ticks, _MAX_REPLY_TIMEOUT_TICKS)
        elif self._count_window_bytes() >= WINDOW_BYTES:
            return
        request.node = self._choose_next_node(request.node)
        self._send_request(reference, request)

    def _may_add_request(self) -> bool:
        return len(self._requests) < MAX_REQUEST_COUNT and self._count_window_bytes() < WINDOW_BYTES

    def _count_window_bytes(self) -> int:
        """A blob that the last node lacked does not delay the others."""
        requests = self._requests.items()
        requested_bytes = sum(each.size_bytes for each, state in requests if not state.is_answered)
        return requested_bytes + sum(blob.reference.size_bytes for blob in self._outbox.blobs)

    def _choose_next_node(self, previous_node: int) -> int:
        peers = self._peers
        nodes = sorted(filter(peers.is_reachable, peers.neighbours - {peers.identity.node}))
        return next((node for node in nodes if node > previous_node), min(nodes, default=-1))

    def _send_request(self, reference: BlobReference, request: _Request) -> None:
        self._requests[reference], request.is_answered = request, request.node < 0
        delay_ticks = _ABSENCE_DELAY_TICKS if request.is_answered else request.timeout_ticks
        request.deadline_tick = self._peers.tick_count + delay_ticks
        if request.node >= 0:
            self._outbox.send_message(request.node, BlobRequest(reference))

    def _read_content(self, reference: BlobReference) -> bytes | None:
        """A replica's newest blobs are only in memory until its next checkpoint."""
        leaders = (replica.leader for replica in self._replicas.values() if replica.leader)
        followers = (progress for leader in leaders for progress in leader.followers.values())
        sent_blobs = (progress.find_blob(reference) for progress in followers)
        blob = next(filter(None, sent_blobs), None) or self._store.open_blob(reference)
        blob = blob or self._surveyed_blobs.get(reference)
        if blob is None and self._peers.tick_count >= self._survey_tick:  # the sender asks again
            self._survey_tick = self._peers.tick_count + SURVEY_INTERVAL_TICKS
            self._unsurveyed_groups = sorted(self._replicas, reverse=True)
        try:
            return blob.read_content() if blob else None
        except DamagedBlobError:
            return None

    def _survey_next_group(self) -> None:
        groups = self._unsurveyed_groups
        if groups and (replica := self._replicas.get(groups.pop())):
            blobs = list_file_blobs(replica.machine.create_snapshot())
            self._surveyed_blobs.update({each.reference: each for each in blobs if not each.store})
