"""Copies model files between nodes, one chunk at a time.

    missing -> ask every node -> read chunks from the first that answers -> verify and store

A transfer whose source stops answering asks every node again, and continues at its offset.
"""

from collections.abc import Callable, Iterable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Final

from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.errors import ProtocolError
from cellvpp.model.store import MissingObjectError, ModelStore
from cellvpp.protocol.messages import FileChunk, FileRequest

# Runs a function that reads or writes whole model files, off the control thread if there is one.
JobRunner = Callable[[Callable[[], Any]], Future[Any]]

CHUNK_BYTES: Final = 1 << 19
_MAX_FILE_BYTES: Final = 1 << 40
_SOURCE_TIMEOUT_S: Final = 2.0
_CONCURRENT_FILE_COUNT: Final = 4  # each is in memory until it is complete


def run_job_now(job: Callable[[], Any]) -> Future[Any]:
    """A `JobRunner` that returns when the job is done."""
    future: Future[Any] = Future()
    try:
        future.set_result(job())
    except Exception as error:
        future.set_exception(error)
    return future


def read_chunk(store: ModelStore, request: FileRequest) -> FileChunk | None:
    """Return None if `store` lacks the file."""
    if not (0 <= request.offset < _MAX_FILE_BYTES and 0 <= request.length <= CHUNK_BYTES):
        raise ProtocolError(f"offset {request.offset} or length {request.length} is out of range")
    try:
        content, size = store.read_range(request.digest, request.offset, request.length)
    except MissingObjectError:
        return None
    return FileChunk(request.digest, request.offset, size, content)


@dataclass
class _Transfer:
    chunks: list[bytes] = field(default_factory=list)
    source: int | None = None
    suspect: int | None = None  # sent a damaged copy, and is skipped until the next timeout
    deadline_s: float = float("-inf")
    stored_digest: Future[str] | None = None
    timeout_count: int = 0  # since the last chunk

    @property
    def offset(self) -> int:
        return sum(map(len, self.chunks))


class FileTransfers:
    """Fetches the files that this node's store lacks, and serves those that it has."""

    def __init__(
        self, store: ModelStore, scheduler: Scheduler, outbox: Outbox, run_job: JobRunner
    ) -> None:
        self._store = store
        self._scheduler = scheduler
        self._outbox = outbox
        self._run_job = run_job
        self._transfers: dict[str, _Transfer] = {}

    def poll_file(self, digest: str) -> bool:
        """Start or continue a transfer, and return True once the file has been stored."""
        transfer, suspect = self._transfers.setdefault(digest, _Transfer()), None
        if stored := transfer.stored_digest:
            if not stored.done():
                return False
            if not stored.exception() and stored.result() == digest:
                del self._transfers[digest]
                return True
        if self._scheduler.now_s >= transfer.deadline_s:
            if stored:
                suspect, transfer.chunks, transfer.stored_digest = transfer.source, [], None
            transfer.timeout_count += transfer.deadline_s > float("-inf")
            transfer.source, transfer.suspect = None, suspect
            transfer.deadline_s = self._scheduler.now_s + _SOURCE_TIMEOUT_S
            self._outbox.broadcast(FileRequest(digest, transfer.offset, 0))
        return False

    def poll_files(self, digests: Iterable[str]) -> None:
        """Fetch the first few of `digests`. A file that no node has does not delay the others."""
        active_count = 0
        for digest in digests:
            if not (self.poll_file(digest) or self._transfers[digest].timeout_count):
                active_count += 1
            if active_count == _CONCURRENT_FILE_COUNT:
                return

    def discard_abandoned(self) -> None:
        """Forget the transfers that nobody has polled since their timeout."""
        oldest_s = self._scheduler.now_s - _SOURCE_TIMEOUT_S
        self._transfers = {
            digest: transfer
            for digest, transfer in self._transfers.items()
            if transfer.deadline_s > oldest_s
            or (transfer.stored_digest and not transfer.stored_digest.done())
        }

    def handle_message(self, sender: int, message: FileRequest | FileChunk) -> None:
        if isinstance(message, FileChunk):
            self._store_chunk(sender, message)
        elif chunk := read_chunk(self._store, message):
            self._outbox.send_to_node(sender, chunk)

    def _store_chunk(self, sender: int, chunk: FileChunk) -> None:
        transfer = self._transfers.get(chunk.digest)
        if not transfer or transfer.stored_digest or chunk.offset != transfer.offset:
            return
        if chunk.content:
            transfer.chunks.append(chunk.content)
        elif transfer.source is not None or sender in (transfer.suspect, self._outbox.node_id):
            return
        transfer.source, transfer.deadline_s = sender, self._scheduler.now_s + _SOURCE_TIMEOUT_S
        transfer.timeout_count = 0
        if (offset := transfer.offset) < chunk.file_size:
            self._outbox.send_to_node(sender, FileRequest(chunk.digest, offset, CHUNK_BYTES))
        else:
            chunks = transfer.chunks
            transfer.stored_digest = self._run_job(lambda: self._store.put(b"".join(chunks)))
