"""Durable writes of whole files."""

import os
import tempfile
from pathlib import Path

from cellvpp.runtime.wal.file_system import LocalFileSystem


def write_file_atomically(path: Path, content: bytes | bytearray, mode: int = 0o600) -> None:
    """Replace `path` durably, so that a reader or a crash sees the old content or the new."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as draft:
        draft.write(content)
        draft.flush()
        os.fchmod(draft.fileno(), mode)
        os.fsync(draft.fileno())
    LocalFileSystem().rename_file(Path(draft.name), path)
