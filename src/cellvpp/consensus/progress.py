"""A leader's flow of entries to one follower.

streaming   new entries are sent at once, without waiting for acknowledgements
throttled   the follower is far behind: one bulk message at a time, of entries or of a snapshot
paused      the follower is unreachable: nothing is sent
"""

from collections.abc import Callable
from typing import Final

from cellvpp.consensus.blobs import Blob, BlobReference, list_file_blobs
from cellvpp.consensus.log import Entry, Log, count_fitting_entries
from cellvpp.consensus.messages import (
    Append,
    AppendAccepted,
    AppendRejected,
    ChunkReceived,
    InstallChunk,
)
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.snapshots import ChunkReader, Snapshot

MAX_APPEND_BYTES: Final = 512 << 10
PROBE_AFTER_TICKS: Final = 2
RESEND_CHUNK_AFTER_TICKS: Final = 10
# The log is kept while a follower fetches blobs. Above this it gets a newer snapshot instead.
MAX_LOG_BYTES_PER_FETCH: Final = 64 << 20


class _Transfer:
    """A snapshot on its way. `chunk` is the one that awaits its answer."""

    def __init__(self, snapshot: Snapshot) -> None:
        self.reader = ChunkReader(snapshot)
        self.blobs = {blob.reference: blob for blob in list_file_blobs(snapshot.parts)}
        self.max_appended_bytes: int | None = None  # of the log, from the last chunk on
        self.chunk = self.reader.read_chunk()


class Progress:
    """`match_index` is what the process with `incarnation` has acknowledged."""

    def __init__(
        self,
        group: int,
        term: int,
        node: int,
        log: Log,
        outbox: Outbox,
        create_snapshot: Callable[[], Snapshot],
    ) -> None:
        self.incarnation: int | None = None
        self.match_index = 0
        self.sent_index = log.last_index
        self.is_paused = False
        self.is_throttled = False
        self._group = group
        self._term = term
        self._node = node
        self._log = log
        self._outbox = outbox
        self._create_snapshot = create_snapshot
        self._transfer: _Transfer | None = None
        self._is_rewound = False  # further rejections answer messages from before the rewind
        self._waited_ticks = 0

    @property
    def is_streaming(self) -> bool:
        return not (self.is_paused or self.is_throttled)

    def find_blob(self, reference: BlobReference) -> Blob | None:
        """Return a blob of the snapshot that is on its way."""
        return self._transfer.blobs.get(reference) if self._transfer else None

    def send_entries(self) -> None:
        log = self._log
        if self.is_paused or self.is_throttled or self.sent_index == log.last_index:
            return
        entries = log.list_entries_after(self.sent_index)
        if len(entries) > 1:
            count = count_fitting_entries(entries, MAX_APPEND_BYTES)
            self.is_throttled = count < len(entries)
            del entries[count:]
        self._send_append(tuple(entries))

    def send_probe(self) -> None:
        """Ask whether the follower has all that was sent. A rejection starts its catch-up."""
        self._is_rewound = False
        self._waited_ticks = 0
        self._send_append(())

    def pause_sending(self) -> None:
        self.is_paused, self.is_throttled, self._transfer = True, False, None

    def resume_sending(self) -> None:
        """Probe until the follower answers: it may have restarted with another log."""
        self.is_paused, self.match_index, self.sent_index = False, 0, self._log.last_index
        self.send_probe()

    def handle_tick(self) -> None:
        """Recover from a lost message."""
        if self.is_paused or self.match_index == self._log.last_index:
            return
        self._waited_ticks += 1
        if self._transfer is None:
            if self._waited_ticks >= PROBE_AFTER_TICKS:
                self.send_probe()
        elif self._waited_ticks >= RESEND_CHUNK_AFTER_TICKS:
            limit_bytes = self._transfer.max_appended_bytes
            if limit_bytes is not None and self._log.appended_bytes > limit_bytes:
                self._send_snapshot()
            else:
                self._send_chunk(self._transfer)

    def handle_acceptance(self, message: AppendAccepted) -> None:
        if message.incarnation != self.incarnation or message.match_index > self.match_index:
            self.incarnation, self.match_index = message.incarnation, message.match_index
            self._is_rewound = False
            self._waited_ticks = 0
        if message.match_index >= self.sent_index:
            self.sent_index, self.is_throttled, self._transfer = message.match_index, False, None
            self.send_entries()

    def handle_rejection(self, message: AppendRejected) -> None:
        """Continue after the follower's last or last committed entry, or else send a snapshot."""
        if message.incarnation != self.incarnation:
            self.incarnation, self.match_index = message.incarnation, 0
        elif message.previous_index < self.match_index:
            return
        if self.is_paused or self._is_rewound or self._transfer:
            return
        self._is_rewound = True
        for term, index in (message.last, message.committed):
            if self._log.has_entry(term, index):
                self.sent_index, self.is_throttled = index, False
                self.send_entries()
                return
        self._send_snapshot()

    def handle_chunk_receipt(self, message: ChunkReceived) -> None:
        transfer = self._transfer
        if transfer is None or message.position != transfer.chunk.position:
            return
        if message.chunk_count == transfer.chunk.ordinal + 1:
            transfer.chunk = transfer.reader.read_chunk()
            self._send_chunk(transfer)
        elif message.chunk_count < transfer.chunk.ordinal:
            self._send_chunk(_Transfer(transfer.reader.snapshot))

    def _send_snapshot(self) -> None:
        snapshot = self._create_snapshot()
        self.sent_index, self.is_throttled = snapshot.position.log_index, True
        self._send_chunk(_Transfer(snapshot))

    def _send_append(self, entries: tuple[Entry, ...]) -> None:
        log, index = self._log, self.sent_index
        self.sent_index += len(entries)
        message = Append(
            self._group,
            self._term,
            log.get_term(index),
            index,
            entries,
            log.commit_index,
            self.is_throttled,
        )
        self._outbox.send_message(self._node, message)

    def _send_chunk(self, transfer: _Transfer) -> None:
        self._transfer, self._waited_ticks = transfer, 0
        if transfer.blobs and transfer.chunk.is_last and transfer.max_appended_bytes is None:
            transfer.max_appended_bytes = self._log.appended_bytes + MAX_LOG_BYTES_PER_FETCH
        self._outbox.send_message(self._node, InstallChunk(self._group, self._term, transfer.chunk))
