"""The model files of a data directory."""

import hashlib
import mmap
import re
import secrets
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final, TypeVar

from cellvpp.deployment.derived_cache import get_cache_name, load_cached
from cellvpp.deployment.files import write_file_atomically
from cellvpp.model.store import MissingObjectError, compute_digest
from cellvpp.runtime.wal.file_system import LocalFileSystem

MIN_SHARED_BYTES: Final = 1 << 20  # a smaller file, such as an index, is not worth a copy on disk

_Derived = TypeVar("_Derived")
_DIGEST: Final = re.compile("[0-9a-f]{64}")


class DirectoryStore:
    """A `ModelStore` whose files have mode 0600, because they name the homes.

    `cp` truncates a file that it overwrites, which kills each process that has mapped it. A store
    that may be copied over therefore maps its own copies, in `mapped_path`. `derived_path` has
    the cache of `read_derived`.
    """

    def __init__(
        self, path: Path, mapped_path: Path | None = None, derived_path: Path | None = None
    ) -> None:
        self.path = path
        self.mapped_path = mapped_path
        self.derived_path = derived_path

    def __contains__(self, digest: str) -> bool:
        return self.get_path(digest).exists()

    def get_path(self, digest: str) -> Path:
        if not _DIGEST.fullmatch(digest):
            raise MissingObjectError(f"{digest!r} is not the digest of a model file")
        return self.path / digest

    def put(self, content: bytes | bytearray) -> str:
        digest = compute_digest(content)
        write_file_atomically(self.get_path(digest), content)
        return digest

    def read(self, digest: str) -> memoryview:
        """Map the file copy-on-write, so that the processes of a host share its pages."""
        path = self.get_path(digest)
        if self.mapped_path is None:
            return _load_file(path, is_mapped=True)
        copy_path = self.mapped_path / digest
        with suppress(MissingObjectError):
            return _load_file(copy_path, is_mapped=True)
        content = _load_file(path, is_mapped=False)
        if len(content) < MIN_SHARED_BYTES:
            return content
        with suppress(OSError, MissingObjectError):  # a full disk costs only the sharing
            _write_copy(copy_path, content)
            return _load_file(copy_path, is_mapped=True)
        return content

    def read_derived(self, digest: str, derive: Callable[[memoryview], _Derived]) -> _Derived:
        content = self.read(digest)
        if self.derived_path is None or len(content) < MIN_SHARED_BYTES:
            return derive(content)
        return load_cached(self.derived_path / get_cache_name(digest), content, derive)

    def read_range(self, digest: str, offset: int, length: int) -> tuple[bytes, int]:
        path = self.get_path(digest)
        try:
            with path.open("rb") as file:
                file.seek(offset)
                return file.read(length), path.stat().st_size
        except OSError as error:
            raise MissingObjectError(f"cannot read model file {path}: {error}") from error

    @contextmanager
    def open_overlay(self) -> Iterator["DirectoryStore"]:
        """Yield a temporary store that starts with links to this one's files."""
        with tempfile.TemporaryDirectory() as directory:
            for path in self.path.glob("*"):
                Path(directory, path.name).symlink_to(path.absolute())
            yield DirectoryStore(Path(directory))

    def link_files(self, source: "DirectoryStore", digests: Iterable[str]) -> None:
        """Add files of `source`, which must be on the same file system."""
        self.path.mkdir(parents=True, exist_ok=True)
        for digest in digests:
            if digest not in self:
                self.get_path(digest).hardlink_to(source.get_path(digest))
        LocalFileSystem().sync_directory(self.path)


def _load_file(path: Path, is_mapped: bool) -> memoryview:
    """Return the content, aligned to a page, if its digest is the file's name."""
    try:
        with path.open("rb") as file:
            if is_mapped:
                content = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))
                # Reading through the map would make every page resident, and most are never used.
                digest = hashlib.file_digest(file, "sha256").hexdigest()
            else:
                content = memoryview(mmap.mmap(-1, path.stat().st_size, access=mmap.ACCESS_COPY))
                file.readinto(content)
                digest = compute_digest(content)
    except (OSError, ValueError) as error:  # an empty file cannot be mapped
        raise MissingObjectError(f"cannot read model file {path}: {error}") from error
    if digest != path.name:
        raise MissingObjectError(f"model file {path} is damaged; copy it from another host")
    return content


def _write_copy(path: Path, content: memoryview) -> None:
    """Replace `path` without an fsync, which would delay the log's. Each read verifies it."""
    path.parent.mkdir(exist_ok=True)
    draft_path = path.with_name(secrets.token_hex(8))
    try:
        draft_path.touch(0o600, exist_ok=False)
        draft_path.write_bytes(content)
        draft_path.replace(path)
    finally:
        draft_path.unlink(missing_ok=True)
