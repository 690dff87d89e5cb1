"""Writes the immutable files of a backup on several threads, and reuses those of an earlier one."""

import asyncio
import os
import shutil
from collections import defaultdict
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from pathlib import Path
from typing import Final

from cellvpp.backup.layout import BackupDirectory, compute_file_digest

CONCURRENT_FILE_COUNT: Final = 8  # each is held in memory, and a day of history has up to 100 MB


class FileCopier:
    """A path must identify its content, as those of history and model files do."""

    def __init__(
        self, backup: BackupDirectory, base: BackupDirectory | None, executor: Executor
    ) -> None:
        self.backup, self._base, self._executor = backup, base, executor
        self._base_digests = base.read_manifest().digests if base else {}
        self.verified_digests: dict[str, str] = {}  # of the files that were taken from `base`
        self._slots = asyncio.Semaphore(CONCURRENT_FILE_COUNT)
        self._locks = defaultdict[Path, asyncio.Lock](asyncio.Lock)

    async def copy_file(
        self,
        path: Path,
        fetch_content: Callable[[], Awaitable[bytes]],
        store_content: Callable[[bytes], object],
    ) -> None:
        """Create `path`, unless it exists. Of concurrent calls, the first that succeeds does so."""
        run_job = asyncio.get_running_loop().run_in_executor
        async with self._locks[path], self._slots:
            if not (path.exists() or await run_job(self._executor, self._reuse_base_file, path)):
                await run_job(self._executor, store_content, await fetch_content())

    def _reuse_base_file(self, path: Path) -> bool:
        """Return False unless the base has an intact file for `path`."""
        name = str(path.relative_to(self.backup.path))
        if not (self._base and (digest := self._base_digests.get(name))):
            return False
        base_path = self._base.path / name
        try:
            if compute_file_digest(base_path) != digest:
                return False
        except OSError:
            return False
        path.parent.mkdir(parents=True, exist_ok=True)
        try:
            os.link(base_path, path)
        except OSError:  # another file system, or one without hard links
            shutil.copy(base_path, path)
        self.verified_digests[name] = digest
        return True
