"""The large immutable parts of a snapshot, which are stored and copied apart from it.

Invariant: a node keeps a blob's file while it has a `Blob` of it, and never returns content
that differs from the digest. A checkpoint holds its `Blob`s until a later one is durable.
"""

from collections.abc import Iterable
from typing import Final, NamedTuple, Protocol

import xxhash

MIN_FILE_BYTES: Final = 32 << 10  # a smaller blob stays in memory, and in the snapshot's chunks


class BlobReference(NamedTuple):
    """Identifies a blob. A resident one stays in memory after it is stored."""

    digest: bytes
    size_bytes: int
    is_resident: bool


def compute_reference(content: bytes, is_resident: bool) -> BlobReference:
    return BlobReference(xxhash.xxh3_128_digest(content, is_resident), len(content), is_resident)


class DamagedBlobError(Exception):
    """A blob's file is missing, unreadable or changed."""

    def __init__(self, reference: BlobReference, reason: object) -> None:
        super().__init__(f"blob {reference.digest.hex()} is damaged: {reason}")
        self.reference = reference


class BlobStore(Protocol):
    """A node's stored blobs."""

    def open_blob(self, reference: BlobReference) -> "Blob | None":
        """Return None if it is missing, or is resident and damaged. Any other is not read."""

    def read_blob(self, reference: BlobReference) -> bytes:
        """Return the verified content, or raise `DamagedBlobError`."""

    def list_damaged_blobs(self) -> list["Blob"]:
        """Return the blobs in use that have to be written again."""


class Blob:
    """Its content is in memory, in `store`, or in neither if it has yet to be fetched."""

    __slots__ = "__weakref__", "_twin", "content", "reference", "store"

    def __init__(
        self, reference: BlobReference, content: bytes | None = None, store: BlobStore | None = None
    ) -> None:
        self.reference, self.content, self.store = reference, content, store
        self._twin: Blob | None = None

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Blob) and other.reference == self.reference

    def __hash__(self) -> int:
        return hash(self.reference)

    @property
    def is_available(self) -> bool:
        return self.content is not None or self.store is not None

    def read_content(self) -> bytes:
        """Raises `DamagedBlobError`, but never for a resident blob."""
        if (content := self.content) is not None:
            return content
        if self.store is None:
            raise DamagedBlobError(self.reference, "it has not been fetched")
        return self.store.read_blob(self.reference)

    def mark_stored(self, store: BlobStore, twin: "Blob") -> None:
        """`store` keeps the file while `twin` exists. Another thread may be reading this blob."""
        self.store, self._twin = store, None if twin is self else twin
        if not self.reference.is_resident:
            self.content = None


Part = bytes | Blob


def create_blob(part: Part, is_resident: bool) -> Blob:
    """A restored snapshot has `bytes` for a small blob, and for any of 0.6.0 or earlier."""
    return part if isinstance(part, Blob) else Blob(compute_reference(part, is_resident), part)


def read_part(part: Part) -> bytes:
    return part.read_content() if isinstance(part, Blob) else part


def needs_file(blob: Blob) -> bool:
    """Return whether a snapshot's chunks carry only the reference of `blob`."""
    return blob.reference.size_bytes >= MIN_FILE_BYTES


def list_file_blobs(parts: Iterable[Part]) -> list[Blob]:
    return [part for part in parts if isinstance(part, Blob) and needs_file(part)]


class MemoryBlobStore:
    """Holds the blobs of a state that has no disk."""

    def __init__(self) -> None:
        self.contents: dict[BlobReference, bytes] = {}

    def open_blob(self, reference: BlobReference) -> Blob | None:
        return Blob(reference, self.contents[reference]) if reference in self.contents else None

    def read_blob(self, reference: BlobReference) -> bytes:
        return self.contents[reference]

    def list_damaged_blobs(self) -> list[Blob]:
        return []
