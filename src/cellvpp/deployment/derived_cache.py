"""Objects that are derived from model files, cached on disk so that a host's processes share them.

Invariant: a cached object equals the one that this installation would derive. A file is named by
its model file and by a digest of the code, and is verified at each read. Any file may be deleted.

A file has a preamble, the arrays' bytes, and a pickle that refers to them. It is trusted like
Numba's cache, so it never leaves its host.
"""

import ctypes
import hashlib
import io
import mmap
import pickle
import secrets
import struct
import sys
from collections.abc import Callable
from contextlib import suppress
from enum import Enum, auto
from functools import cache
from pathlib import Path
from typing import Any, BinaryIO, Final, NamedTuple, TypeVar

import numpy as np
import xxhash
from numpy.lib.array_utils import byte_bounds

from cellvpp.numerics.sparse_arrays import create_sparse_zeros

_Derived = TypeVar("_Derived")

_ALIGNMENT: Final = 64
_PREAMBLE: Final = struct.Struct(
    "<16sQ"
)  # the XXH3 of all that follows it, and the pickle's offset
_DIGEST_BYTES: Final = 16


class _Storage(Enum):
    SOURCE = auto()  # the model file
    CACHE = auto()
    NONE = auto()  # a contiguous array of zeros, whose pages the kernel shares


class _ArrayLocation(NamedTuple):
    number: int  # in the file, so that equal arrays of zeros stay distinct
    storage: _Storage
    offset: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: np.dtype[Any]
    is_writeable: bool


def get_cache_name(digest: str) -> str:
    """Return the name of the cache file for the model file `digest`."""
    return f"{digest}-{_compute_code_digest()}"


def load_cached(
    path: Path, source: memoryview, derive: Callable[[memoryview], _Derived]
) -> _Derived:
    """Return `derive(source)`, with arrays that are copy-on-write views of `source` or `path`."""
    derived: _Derived
    with suppress(OSError):
        derived = _read_file(path, source)
        return derived
    derived = derive(source)
    with suppress(OSError):  # a full disk costs only the sharing
        _write_file(path, source, derived)
        derived = _read_file(path, source)
    return derived


@cache
def _compute_code_digest() -> str:
    digest = xxhash.xxh3_64(f"{sys.version} {np.__version__}".encode())
    for path in sorted(Path(__file__).parents[1].rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()


def _write_file(path: Path, source: memoryview, derived: object) -> None:
    """Keep the file of a process that was faster, so that both map the same pages."""
    content, pickled = io.BytesIO(), io.BytesIO()
    content.write(bytes(_PREAMBLE.size))
    _ArrayPickler(pickled, source, content).dump(derived)
    _PREAMBLE.pack_into(content.getbuffer(), 0, b"", content.tell())
    content.write(pickled.getbuffer())
    view = content.getbuffer()
    view[:_DIGEST_BYTES] = xxhash.xxh3_128_digest(view[_DIGEST_BYTES:])
    path.parent.mkdir(0o700, exist_ok=True)
    draft_path = path.with_name(secrets.token_hex(8))
    try:
        draft_path.touch(0o600, exist_ok=False)
        draft_path.write_bytes(view)  # an fsync would delay the log's
        with suppress(FileExistsError):
            path.hardlink_to(draft_path)
    finally:
        draft_path.unlink(missing_ok=True)


def _read_file(path: Path, source: memoryview) -> Any:
    """Raise `OSError` if the file is missing or damaged. A damaged file is deleted."""
    with path.open("rb") as file:
        expected_digest = file.read(_DIGEST_BYTES)
        if hashlib.file_digest(file, xxhash.xxh3_128).digest() != expected_digest:
            path.unlink()
            raise OSError(f"cache file {path} is damaged")
        content = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))
    _, pickle_offset = _PREAMBLE.unpack_from(content)
    return _ArrayUnpickler(io.BytesIO(content[pickle_offset:]), source, content).load()


class _ArrayPickler(pickle.Pickler):
    """Appends arrays to `content`. Each keeps its strides and flags, and so its type in Numba."""

    def __init__(self, file: BinaryIO, source: memoryview, content: BinaryIO) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._source_bounds = byte_bounds(np.frombuffer(source, np.uint8))
        self._content = content
        # By `id`. The array is kept, so that no other gets its `id`.
        self._locations: dict[int, tuple[_ArrayLocation, object]] = {}

    def persistent_id(self, value: Any) -> _ArrayLocation | None:
        if type(value) is not np.ndarray or not value.size or value.dtype.hasobject:
            return None
        if id(value) not in self._locations:
            self._locations[id(value)] = self._store_array(value), value
        return self._locations[id(value)][0]

    def _store_array(self, array: np.ndarray[Any, Any]) -> _ArrayLocation:
        (start, stop), (source_start, source_stop) = byte_bounds(array), self._source_bounds
        if source_start <= start < source_stop:
            storage, offset = _Storage.SOURCE, array.ctypes.data - source_start
        elif array.flags.c_contiguous and not np.frombuffer(array, np.uint8).any():
            storage, offset = _Storage.NONE, 0
        else:
            self._content.write(bytes(-self._content.tell() % _ALIGNMENT))
            storage, offset = _Storage.CACHE, self._content.tell() + array.ctypes.data - start
            self._content.write(ctypes.string_at(start, stop - start))
        layout = array.shape, array.strides, array.dtype, array.flags.writeable
        return _ArrayLocation(len(self._locations), storage, offset, *layout)


class _ArrayUnpickler(pickle.Unpickler):
    def __init__(self, file: BinaryIO, source: memoryview, content: memoryview) -> None:
        super().__init__(file)
        self._source, self._content = source, content
        self._arrays: dict[_ArrayLocation, np.ndarray[Any, Any]] = {}

    def persistent_load(self, location: _ArrayLocation) -> np.ndarray[Any, Any]:
        if location not in self._arrays:
            owner = self._create_owner(location)
            array = np.ndarray(
                location.shape, location.dtype, owner, location.offset, location.strides
            )
            array.flags.writeable = location.is_writeable
            self._arrays[location] = array
        return self._arrays[location]

    def _create_owner(self, location: _ArrayLocation) -> np.ndarray[Any, Any]:
        if location.storage == _Storage.NONE:
            return create_sparse_zeros(location.shape, location.dtype)
        buffer = self._source if location.storage == _Storage.SOURCE else self._content
        # `frombuffer` holds the buffer for the array's life, which the constructor does not.
        return np.frombuffer(buffer, np.uint8)
