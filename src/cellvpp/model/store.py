"""Content-addressed storage of a model's files. A file's name is the SHA-256 of its content."""

import hashlib
from collections.abc import Callable
from typing import Protocol, TypeVar

from cellvpp.errors import InputError
from cellvpp.model.container import decode_container, encode_container

_Record = TypeVar("_Record")


class MissingObjectError(InputError):
    """A store has no intact file with the requested digest."""


class ModelStore(Protocol):
    def __contains__(self, digest: str) -> bool: ...

    def put(self, content: bytes | bytearray) -> str:
        """Store `content` durably, and return its digest."""

    def read(self, digest: str) -> memoryview:
        """Return a verified, private and writable view, or raise `MissingObjectError`."""

    def read_derived(self, digest: str, derive: Callable[[memoryview], _Record]) -> _Record:
        """Return `derive(self.read(digest))`. A store may cache it, so a file has one `derive`."""

    def read_range(self, digest: str, offset: int, length: int) -> tuple[bytes, int]:
        """Return unverified bytes of a file, and its size, or raise `MissingObjectError`."""


class MemoryStore:
    """A `ModelStore` for simulations in virtual time."""

    def __init__(self) -> None:
        self.contents: dict[str, bytes] = {}

    def __contains__(self, digest: str) -> bool:
        return digest in self.contents

    def put(self, content: bytes | bytearray) -> str:
        digest = compute_digest(content)
        self.contents[digest] = bytes(content)
        return digest

    def read(self, digest: str) -> memoryview:
        if digest not in self.contents:
            raise MissingObjectError(f"there is no model file {digest}")
        return memoryview(bytearray(self.contents[digest]))

    def read_derived(self, digest: str, derive: Callable[[memoryview], _Record]) -> _Record:
        return derive(self.read(digest))

    def read_range(self, digest: str, offset: int, length: int) -> tuple[bytes, int]:
        content = self.read(digest)
        return bytes(content[offset : offset + length]), len(content)


def compute_digest(content: bytes | bytearray | memoryview) -> str:
    return hashlib.sha256(content).hexdigest()


def save_record(store: ModelStore, record: object) -> str:
    return store.put(encode_container(record))


def load_record(store: ModelStore, digest: str, record_type: type[_Record]) -> _Record:
    return decode_container(store.read(digest), record_type)
