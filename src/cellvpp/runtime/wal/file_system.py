"""The file operations of the log store. Simulations replace them to inject disk faults."""

import fcntl
import os
import sys
from pathlib import Path
from typing import Protocol


class FileSystem(Protocol):
    """Every method may raise `OSError`."""

    def list_files(self, directory: Path) -> list[Path]: ...

    def read_file(self, path: Path) -> bytes: ...

    def write_file(self, path: Path, offset: int, data: bytes) -> None:
        """Overwrite or extend `path`. A power loss may drop any of it until `sync_file` returns."""

    def sync_file(self, path: Path) -> None: ...

    def sync_directory(self, directory: Path) -> None: ...

    def create_file(self, path: Path) -> None:
        """Create an empty file, durably."""

    def rename_file(self, path: Path, new_path: Path) -> None:
        """Rename a file within its directory, durably."""

    def delete_file(self, path: Path) -> None: ...


class LocalFileSystem:
    """The operating system's files. The one written last stays open."""

    def __init__(self) -> None:
        self._descriptors: dict[Path, int] = {}

    def list_files(self, directory: Path) -> list[Path]:
        return list(directory.iterdir())

    def read_file(self, path: Path) -> bytes:
        return path.read_bytes()

    def write_file(self, path: Path, offset: int, data: bytes) -> None:
        descriptor = self._open_file(path)
        while data:
            count = os.pwrite(descriptor, data, offset)
            data, offset = data[count:], offset + count

    def sync_file(self, path: Path) -> None:
        _sync_descriptor(self._open_file(path))

    def create_file(self, path: Path) -> None:
        path.touch(mode=0o600, exist_ok=False)
        self.sync_directory(path.parent)

    def rename_file(self, path: Path, new_path: Path) -> None:
        self._close_file(path)
        path.rename(new_path)
        self.sync_directory(path.parent)

    def delete_file(self, path: Path) -> None:
        self._close_file(path)
        path.unlink()

    def sync_directory(self, directory: Path) -> None:
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def _close_file(self, path: Path) -> None:
        if path in self._descriptors:
            os.close(self._descriptors.pop(path))

    def _open_file(self, path: Path) -> int:
        if path not in self._descriptors:
            if self._descriptors:
                os.close(self._descriptors.popitem()[1])
            self._descriptors[path] = os.open(path, os.O_WRONLY)
        return self._descriptors[path]


def _sync_descriptor(descriptor: int) -> None:
    if sys.platform == "darwin":  # its fsync leaves the data in the drive's cache
        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
    else:
        os.fdatasync(descriptor)
