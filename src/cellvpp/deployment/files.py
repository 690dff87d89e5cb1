"""Durable writes of whole files."""

import os
import tempfile
from pathlib import Path

from cellvpp.runtime.wal.file_system import LocalFileSystem


def write_file_atomically(path: Path, content: bytes | bytearray, mode: int = 0o600) -> None:
    """Replace `path` durably, so that a reader or a crash sees the old content or the new."""
    path.parent.mkdir(parents=True, exist_ok=True)
    descriptor, draft_name = tempfile.mkstemp(dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as draft:
            draft.write(content)
            draft.flush()
            os.fchmod(descriptor, mode)
            os.fsync(descriptor)
        LocalFileSystem().rename_file(Path(draft_name), path)
    except BaseException:
        Path(draft_name).unlink(missing_ok=True)  # it may hold the disk's last free space
        raise


def sync_tree(root: Path) -> None:
    """Make every file and directory below `root` durable. Unlike `os.sync`, it reports errors."""
    for path in (*root.rglob("*"), root):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
