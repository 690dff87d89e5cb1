"""An in-memory file system for the production log store, with the faults of a real disk."""

import errno
import os
import random
from collections.abc import Collection
from pathlib import Path


class VirtualDisk:
    """Implements `FileSystem`. Only `sync_file` moves written data into `durable_files`.

    As on Linux, the data of a failed fsync stays readable until a power loss, and no later fsync
    stores it.
    """

    def __init__(self) -> None:
        self.durable_files: dict[Path, bytearray] = {}
        self.failures: Collection[str] = ()  # as in `FailDisk.failure`
        self.is_sync_interrupted = False  # by the end of the process, before it stores anything
        self.written_bytes = self.sync_count = 0  # of the calls that succeeded
        self._unsynced_writes: dict[Path, list[tuple[int, bytes]]] = {}
        self._cached_files: dict[Path, bytearray] = {}  # of the files whose fsync has failed

    def list_files(self, directory: Path) -> list[Path]:
        return list(self.durable_files)

    def read_file(self, path: Path) -> bytes:
        self._check_existence(path)
        content = self._cached_files.get(path, self.durable_files[path]).copy()
        for offset, data in self._unsynced_writes.get(path, ()):
            _overwrite_bytes(content, offset, data)
        return bytes(content)

    def write_file(self, path: Path, offset: int, data: bytes) -> None:
        is_full = "full" in self.failures
        written = data[: len(data) // 2] if is_full else data
        self._unsynced_writes.setdefault(path, []).append((offset, written))
        if is_full:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        self.written_bytes += len(data)

    def sync_file(self, path: Path) -> None:
        if self.is_sync_interrupted:
            raise InterruptedError
        if "fsync" in self.failures or path in self._cached_files:
            self._cached_files[path] = bytearray(self.read_file(path))
        if "fsync" in self.failures:
            self._unsynced_writes.pop(path, None)
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        self.sync_count += 1
        for offset, data in self._unsynced_writes.pop(path, ()):
            _overwrite_bytes(self.durable_files[path], offset, data)

    def sync_directory(self, directory: Path) -> None:
        """Directory entries are durable at once."""

    def create_file(self, path: Path) -> None:
        self.durable_files[path] = bytearray()

    def rename_file(self, path: Path, new_path: Path) -> None:
        self._check_existence(path)
        self.durable_files[new_path] = self.durable_files.pop(path)
        self._unsynced_writes[new_path] = self._unsynced_writes.pop(path, [])
        self._cached_files.pop(path, None)

    def delete_file(self, path: Path) -> None:
        self._check_existence(path)
        del self.durable_files[path]
        self._cached_files.pop(path, None)
        self._unsynced_writes.pop(path, None)

    def copy_durable_files(self) -> "VirtualDisk":
        disk = VirtualDisk()
        disk.durable_files = {path: data.copy() for path, data in self.durable_files.items()}
        return disk

    def lose_power(self, rng: random.Random) -> int:
        """Keep none, a slice or all of each unsynced write, and return how many there were."""
        write_count = sum(map(len, self._unsynced_writes.values()))
        for path, writes in self._unsynced_writes.items():
            for offset, data in writes:
                stop = rng.choice((0, rng.randint(0, len(data)), len(data)))
                start = rng.choice((0, rng.randint(0, stop)))
                _overwrite_bytes(self.durable_files[path], offset + start, data[start:stop])
        self._unsynced_writes.clear()
        self._cached_files.clear()
        return write_count

    def flip_bits(self, rng: random.Random, bit_count: int) -> None:
        files = [content for content in self.durable_files.values() if content]
        for content in rng.choices(files, k=bit_count) if files else ():
            content[rng.randrange(len(content))] ^= 1 << rng.randrange(8)

    def _check_existence(self, path: Path) -> None:
        if path not in self.durable_files:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(path))


def _overwrite_bytes(content: bytearray, offset: int, data: bytes) -> None:
    if offset > len(content):
        content.extend(bytes(offset - len(content)))
    content[offset : offset + len(data)] = data
