"""Keys Numba's disk cache by everything that a kernel can inline.

Numba checks only the file that defines a kernel. After an upgrade that changes a constant or a
callee in another file, it would go on running the old machine code.
"""

import os
import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import BinaryIO, Final

import xxhash
from numba.core import caching, types

_PACKAGE_DIRECTORY: Final = Path(__file__).parents[1]
_IMPORT: Final = re.compile(r"^from cellvpp([\w.]*) import (\([^)]*|.*)", re.MULTILINE)


@cache
def _read_module(path: Path) -> tuple[bytes, list[Path]]:
    """Return the digest of a module's source, and the modules of this package that it imports."""
    source = path.read_text(encoding="utf-8")
    candidates = [
        Path(f"{_PACKAGE_DIRECTORY}{name.replace('.', '/')}.py")
        for module, members in _IMPORT.findall(source)
        for name in (module, *(f"{module}.{member}" for member in re.findall(r"\w+", members)))
    ]
    return xxhash.xxh3_64_digest(source.encode()), [path for path in candidates if path.is_file()]


@cache
def compute_dependency_digest(path: Path) -> str:
    """Return a digest of the module at `path` and of all that it imports from this package."""
    paths = [path]
    for visited in paths:
        paths += [imported for imported in _read_module(visited)[1] if imported not in paths]
    return xxhash.xxh3_64_hexdigest(b"".join(_read_module(path)[0] for path in paths))


def _get_mangling_arguments(record: types.Record) -> tuple[str, tuple[int]]:
    return "Record", (xxhash.xxh3_64_intdigest(record.name.encode()),)


# Numba names a record type in a symbol by a counter of the process. Kernels that two processes
# cached for different layouts could share a symbol, and a third would run one on the other's rows.
types.Record.mangling_args = property(_get_mangling_arguments)  # type: ignore[method-assign, assignment]


class _CacheFile(caching.IndexDataCacheFile):  # type: ignore[misc]
    """A file that cannot be read or written costs a compilation, and never stops the process."""

    def load(self, key: object) -> object:
        with suppress(Exception):  # unpickling damaged bytes can raise any type
            return super().load(key)
        return None

    def save(self, key: object, data: object) -> None:
        with suppress(OSError):
            super().save(key, data)

    def _load_index(self) -> object:
        with suppress(Exception):
            return super()._load_index()
        return {}

    @contextmanager
    def _open_for_write(self, filepath: str) -> Iterator[BinaryIO]:
        """Numba renames the file into place without a sync, so a power failure could tear it."""
        with super()._open_for_write(filepath) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())

    def _data_name(self, _number: int) -> str:
        """Numba takes the first number that its index lacks, without a lock.

        Two processes that compile two signatures of a kernel could then take one file.
        """
        return str(self._data_name_pattern.format(number=secrets.randbits(63)))


caching.IndexDataCacheFile = _CacheFile


class _DependencyKey:
    _py_file: str
    _lineno: int

    def get_disambiguator(self) -> str:
        return f"{self._lineno}-{compute_dependency_digest(Path(self._py_file))}"


class ConfiguredLocator(_DependencyKey, caching.UserProvidedCacheLocator):  # type: ignore[misc]
    """In `NUMBA_CACHE_DIR`, if that is set."""


class InTreeLocator(_DependencyKey, caching.InTreeCacheLocator):  # type: ignore[misc]
    """Beside the source, if that is writable."""


class UserLocator(_DependencyKey, caching.UserWideCacheLocator):  # type: ignore[misc]
    """In the user's cache directory."""


LOCATOR_CLASSES: Final = ",".join(
    f"{__name__}.{locator.__name__}" for locator in (ConfiguredLocator, InTreeLocator, UserLocator)
)
