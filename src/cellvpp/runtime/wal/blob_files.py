"""The files of a node's blobs, which lie beside the segments of its log.

Invariant: a file gets its name only after its content is synced, and is deleted only while no
`Blob` refers to it. One thread writes and deletes, and any thread may read.
"""

import asyncio
import errno
import logging
import random
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cached_property
from pathlib import Path
from typing import Final
from weakref import WeakValueDictionary

from cellvpp.consensus.blobs import Blob, BlobReference, DamagedBlobError, compute_reference
from cellvpp.runtime.wal.file_system import FileSystem

DELETIONS_PER_WRITE: Final = 2
VERIFICATION_INTERVAL_S: Final = 0.5  # for each file, so 200 full archives take under 5 hours

_FILE_NAME: Final = re.compile(r"[0-9a-f]{32}\.(blob|draft)", re.ASCII)
_DAMAGE_ERRNOS: Final = errno.ENOENT, errno.EIO, errno.EBADMSG  # the last for a failed checksum

_lock = threading.Lock()  # of `_digests`, `_blobs` and `_damaged`; a process has one node
_logger = logging.getLogger(__name__)


class BlobFiles:
    """Implements `BlobStore`."""

    def __init__(self, directory: Path, file_system: FileSystem) -> None:
        self._directory, self._file_system = directory, file_system
        self._blobs = WeakValueDictionary[bytes, Blob]()  # those in use, by digest
        self._damaged: set[bytes] = set()
        self._unused_digests: list[bytes] = []

    @cached_property
    def _digests(self) -> set[bytes]:
        return {bytes.fromhex(path.stem) for path in self._list_files(".blob")}

    def get_path(self, digest: bytes) -> Path:
        return self._directory / f"{digest.hex()}.blob"

    def open_blob(self, reference: BlobReference) -> Blob | None:
        digest = reference.digest
        with _lock:
            if digest not in self._digests:
                return None
            if (blob := self._blobs.get(digest)) is None:
                blob = self._blobs[digest] = Blob(reference, store=self)
        if reference.is_resident and blob.content is None:
            try:
                blob.content = self.read_blob(reference)
            except DamagedBlobError:
                return None
        return blob

    def read_blob(self, reference: BlobReference) -> bytes:
        path, reason = self.get_path(reference.digest), "its content does not match its name"
        try:
            content = self._file_system.read_file(path)
        except OSError as error:
            if error.errno not in _DAMAGE_ERRNOS:
                raise
            reason = str(error)
        else:
            if compute_reference(content, reference.is_resident) == reference:
                return content
        with _lock:
            is_known = reference.digest in self._damaged
            self._damaged.add(reference.digest)
        if not is_known:
            _logger.warning("blob is damaged", extra={"reason": f"{path}: {reason}"})
        raise DamagedBlobError(reference, reason)

    def list_damaged_blobs(self) -> list[Blob]:
        with _lock:
            return list(filter(None, map(self._blobs.get, sorted(self._damaged))))

    def list_digests(self) -> list[bytes]:
        with _lock:
            return list(self._blobs)

    def verify_file(self, digest: bytes) -> None:
        """Read the file, if it is still in use, so that its damage is listed."""
        with _lock:
            blob = self._blobs.get(digest)
        if blob:
            with suppress(DamagedBlobError, OSError):  # such as too many open files
                self.read_blob(blob.reference)

    async def verify_files(self) -> None:
        """Read every file in turn, for ever, so that damage is repaired before a read meets it."""
        while True:
            await asyncio.sleep(VERIFICATION_INTERVAL_S)
            digests = self.list_digests()
            random.shuffle(digests)  # or frequent restarts would never reach the last
            for digest in digests:
                await asyncio.to_thread(self.verify_file, digest)
                await asyncio.sleep(VERIFICATION_INTERVAL_S)

    def write_blob_unless_full(self, blob: Blob) -> None:
        """On a full disk, `blob` stays in memory and in the checkpoints, which need no new file."""
        try:
            self.write_blob(blob)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            _logger.warning("cannot store a blob", extra={"reason": repr(error)})
            with suppress(FileNotFoundError):
                self._file_system.delete_file(self._get_draft_path(blob.reference.digest))

    def write_blob(self, blob: Blob) -> None:
        """Make `blob` durable, unless its file is intact or it has no content to repair it with."""
        digest = blob.reference.digest
        with _lock:
            is_new = digest not in self._digests
            is_repair = digest in self._damaged and blob.content is not None
        if is_new or is_repair:
            draft_path = self._get_draft_path(digest)
            self._file_system.create_file(draft_path)
            self._file_system.write_file(draft_path, 0, blob.read_content())
            self._file_system.sync_file(draft_path)
            self._file_system.rename_file(draft_path, self.get_path(digest))
            with _lock:
                self._damaged.discard(digest)
        with _lock:
            self._digests.add(digest)
            twin = self._blobs.setdefault(digest, blob)
        blob.mark_stored(self, twin)

    def find_unused_files(self) -> None:
        with _lock:
            self._unused_digests = sorted(self._digests.difference(self._blobs))

    def delete_unused_files(self) -> None:
        """Delete a few of those that `find_unused_files` found, since the next write waits."""
        for _ in range(min(DELETIONS_PER_WRITE, len(self._unused_digests))):
            digest = self._unused_digests.pop()
            with _lock:
                if digest in self._blobs:
                    continue
                self._digests.discard(digest)
                self._damaged.discard(digest)
            with suppress(FileNotFoundError):
                self._file_system.delete_file(self.get_path(digest))

    def delete_drafts(self) -> None:
        for path in self._list_files(".draft"):
            self._file_system.delete_file(path)

    def withdraw_file(self, reference: BlobReference) -> None:
        """Rename a file whose damage has stopped the node, so that no restart meets it again.

        Its checkpoint then does not replay, and the replica fetches only what it lacks.
        """
        if reference.digest in self._damaged:
            path = self.get_path(reference.digest)
            with suppress(FileNotFoundError):
                self._file_system.rename_file(path, path.with_suffix(".damaged"))

    @contextmanager
    def withdraw_damaged_file(self) -> Iterator[None]:
        """Withdraw the file whose damage ends the block. The writer must have stopped by then."""
        try:
            yield
        except DamagedBlobError as error:
            self.withdraw_file(error.reference)
            raise

    def _get_draft_path(self, digest: bytes) -> Path:
        return self.get_path(digest).with_suffix(".draft")

    def _list_files(self, suffix: str) -> list[Path]:
        paths = self._file_system.list_files(self._directory)
        return [path for path in paths if path.suffix == suffix and _FILE_NAME.fullmatch(path.name)]
