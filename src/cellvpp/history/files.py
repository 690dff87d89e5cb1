"""One node's immutable history files: KIND/BLOCK/START-END-DIGEST.EXTENSION.

The digest is that of the content, so a path identifies the same bytes on every node.
"""

import contextlib
import errno
import logging
import os
import re
from collections.abc import Iterable
from functools import lru_cache
from pathlib import Path
from typing import Final, NamedTuple

import xxhash

from cellvpp.deployment.files import write_file_atomically

BLOCK_SIZE: Final = 16_384  # the consecutive ids whose rows share a directory
SAMPLE_KIND: Final = "samples"  # its blocks are shards
DEPARTURE_KIND: Final = "departures"  # it has one block; the other kinds are axes
_PATH_PATTERN: Final = re.compile(
    r"((?:homes|cells|feeders|samples|departures)/[0-9]{1,10})/"
    r"([0-9]{1,12})-([0-9]{1,12})-([0-9a-f]{16})\.(?:parquet|sample|manifest|counters)"
)

_logger = logging.getLogger(__name__)


class HistoryFile(NamedTuple):
    start_s: int
    end_s: int
    digest: str
    directory: str  # KIND/BLOCK
    path: str


@lru_cache(maxsize=1 << 15)
def parse_path(path: str) -> HistoryFile | None:
    """Return None unless `path` is the relative path of a history file."""
    match = _PATH_PATTERN.fullmatch(path)
    return HistoryFile(int(match[2]), int(match[3]), match[4], match[1], path) if match else None


class HistoryFiles:
    """Any thread or process may use the directory, so a listed file may be gone when it is read."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.superseded_paths: set[str] = set()  # deleted, because another file has their content

    @property
    def damaged(self) -> "HistoryFiles":
        """The files that were set aside, and that no peer has replaced yet."""
        return HistoryFiles(self.root / "damaged")

    def list_directories(self, kinds: Iterable[str]) -> list[str]:
        return [f"{kind}/{name}" for kind in kinds for name in self._list_names(kind)]

    def list_files(self, *directories: str) -> list[HistoryFile]:
        """Return the files in order of time. Files with other names are ignored."""
        paths = (f"{each}/{name}" for each in directories for name in self._list_names(each))
        return sorted(filter(None, map(parse_path, paths)))

    def create_file(
        self, directory: str, start_s: int, end_s: int, content: bytes, extension: str = "parquet"
    ) -> str:
        path = f"{directory}/{start_s}-{end_s}-{xxhash.xxh3_64_hexdigest(content)}.{extension}"
        write_file_atomically(self.root / path, content)
        return path

    def store_file(self, path: str, content: bytes | bytearray) -> None:
        """Store another node's file. Raises `ValueError` if `path` does not name `content`."""
        file = parse_path(path)
        if file is None or file.digest != xxhash.xxh3_64_hexdigest(content):
            raise ValueError(f"{path!r} is not the path of a history file with this content")
        write_file_atomically(self.root / path, content)
        self.damaged.delete_files(
            each
            for each in self.damaged.list_files(file.directory)
            if file.start_s <= each.start_s and each.end_s <= file.end_s
        )

    def read_file(self, file: HistoryFile) -> bytes | None:
        """Return None if `file` is missing or damaged. A damaged file is set aside."""
        try:
            content = (self.root / file.path).read_bytes()
            if file.digest == xxhash.xxh3_64_hexdigest(content):
                return content
        except FileNotFoundError:
            return None
        except OSError as error:
            if error.errno != errno.EIO:
                raise
        _logger.warning("%s is damaged, and is set aside", self.root / file.path)
        (self.damaged.root / file.directory).mkdir(parents=True, exist_ok=True)
        with contextlib.suppress(FileNotFoundError):
            (self.root / file.path).rename(self.damaged.root / file.path)
        return None

    def supersede_files(self, files: list[HistoryFile]) -> None:
        self.superseded_paths.update(file.path for file in files)
        self.delete_files(files)

    def delete_files(self, files: Iterable[HistoryFile]) -> None:
        for file in files:
            (self.root / file.path).unlink(missing_ok=True)

    def delete_temporary_files(self) -> None:
        """Delete what the interrupted writes of an earlier process have left."""
        for path in self.root.glob("*/*/tmp????????"):
            path.unlink(missing_ok=True)

    def _list_names(self, directory: str) -> list[str]:
        try:
            return os.listdir(self.root / directory)  # noqa: PTH208 (no `Path` object per file)
        except (FileNotFoundError, NotADirectoryError):
            return []
