"""The files of a backup.

backup.toml      written last: the time, and the SHA-256 of every other file
operator/        the operator's files and secrets, and the model
groups/ID.wal    each group's checkpoint, its blobs and the drain flags, as frames of the log
history/         the union of the nodes' history files

Nothing writes to a complete backup, so backups may share files as hard links.
The `latest/` in a backup of 0.5.0 is ignored.
"""

import hashlib
import os
import shutil
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from cellvpp.consensus.blobs import Blob, BlobReference, compute_reference
from cellvpp.consensus.storage import BlobRecord, RecoveredState
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import Table, encode_toml, read_toml_file
from cellvpp.deployment.files import sync_tree, write_file_atomically
from cellvpp.errors import InputError
from cellvpp.runtime.wal.file_system import LocalFileSystem
from cellvpp.runtime.wal.format import EXPORTED_SEGMENT, read_frames


class Manifest(Table, frozen=True):
    """The content of `backup.toml`."""

    format_version: Literal[1]
    created_at: Annotated[datetime, msgspec.Meta(tz=True)]  # before the first checkpoint was read
    digests: dict[str, str]  # by relative path


class _CheckpointBlobs:
    """Implements `BlobStore` with the frames of a checkpoint file."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.offsets: dict[BlobReference, int] = {}

    def open_blob(self, reference: BlobReference) -> Blob | None:
        if reference not in self.offsets:
            return None
        return Blob(reference, self.read_blob(reference) if reference.is_resident else None, self)

    def read_blob(self, reference: BlobReference) -> bytes:
        with self.path.open("rb") as file:
            file.seek(self.offsets[reference])
            for record in next(read_frames(file, EXPORTED_SEGMENT)).records:
                content = record.content if isinstance(record, BlobRecord) else b""
                if compute_reference(content, reference.is_resident) == reference:
                    return content
        raise InputError(f"{self.path} has a damaged copy of blob {reference.digest.hex()}")

    def list_damaged_blobs(self) -> list[Blob]:
        return []


class BackupDirectory:
    """Names, reads and verifies the files of a backup."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.operator = ClusterDirectory(path / "operator")
        self.history = path / "history"
        self._manifest_file = path / "backup.toml"

    def get_checkpoint_file(self, group: int) -> Path:
        return self.path / "groups" / f"{group}.wal"

    def read_checkpoint(self, group: int) -> RecoveredState:
        """Only the resident blobs are loaded. Raises `InputError` if it is incomplete."""
        blobs = _CheckpointBlobs(self.get_checkpoint_file(group))
        state = RecoveredState(blobs)
        with blobs.path.open("rb") as file:
            for frame in read_frames(file, EXPORTED_SEGMENT):
                for record in frame.records:
                    if isinstance(record, BlobRecord):
                        blobs.offsets[record.reference] = frame.start
                    state.replay_record(record)
        if group not in state.groups or state.groups[group].snapshot_parts is None:
            raise InputError(f"{blobs.path} has no complete checkpoint of group {group}")
        return state

    def read_manifest(self) -> Manifest:
        return read_toml_file(self._manifest_file, Manifest)

    def write_manifest(
        self, created_at: datetime, known_digests: Mapping[str, str] | None = None
    ) -> None:
        """The files in `known_digests`, by relative path, are not read."""
        files = filter(Path.is_file, self.path.rglob("*"))
        names, digests = {str(file.relative_to(self.path)) for file in files}, known_digests or {}
        digests = {**digests, **self._compute_digests(list(names.difference(digests)))}
        manifest = Manifest(1, created_at, dict(sorted(digests.items())))
        write_file_atomically(self._manifest_file, encode_toml(manifest))

    def verify_files(self) -> Manifest:
        """Return the manifest. Raises `InputError` if a file is missing or has changed."""
        manifest = self.read_manifest()
        names = [name for name in manifest.digests if (self.path / name).is_file()]
        digests = self._compute_digests(names)
        for name, digest in manifest.digests.items():
            if digests.get(name) != digest:
                raise InputError(f"{self.path / name} is missing or damaged")
        return manifest

    def _compute_digests(self, names: list[str]) -> dict[str, str]:
        with ThreadPoolExecutor() as executor:
            digests = executor.map(compute_file_digest, (self.path / name for name in names))
            return dict(zip(names, digests, strict=True))


@contextmanager
def create_output_directory(path: Path) -> Iterator[Path]:
    """Yield a staging directory with mode 0700, which is durably renamed to `path` after the block.

    So `path` is complete if it exists. The next call removes what a killed process has left.
    """
    if os.path.lexists(path):
        raise InputError(f"cannot create {path}: File exists")
    staging = ClusterDirectory(path.with_name(f".{path.name}.incomplete"))
    new_parent_count = sum(not parent.exists() for parent in staging.path.parents)
    with staging.lock("output"):
        staging.path.chmod(0o700)
        content_path = staging.path / "content"
        shutil.rmtree(content_path, ignore_errors=True)
        try:
            content_path.mkdir(0o700)
            yield content_path
            sync_tree(content_path)
            content_path.rename(path)
        finally:
            shutil.rmtree(staging.path)
        for parent in staging.path.parents[: 1 + new_parent_count]:
            try:
                LocalFileSystem().sync_directory(parent)
            except PermissionError:  # `fsync` needs read permission, which the rename does not
                os.sync()


def compute_file_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
