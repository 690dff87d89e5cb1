"""Compresses a table of float32 columns for a log entry. This is a stored format."""

import numpy as np
import zstandard

from cellvpp.numerics.arrays import Float32Array, Int32Array


def pack_columns(columns: Float32Array) -> bytes:
    """Encode `columns`, of shape (columns, rows). Bytes of equal significance become adjacent."""
    planes = np.ascontiguousarray(columns, "<f4").view(np.uint8).reshape(-1, 4).T
    return zstandard.compress(planes.tobytes(), 1)


def unpack_columns(data: bytes, column_count: int, rows: Int32Array | None = None) -> Float32Array:
    """Return all rows, or only `rows`."""
    planes = np.frombuffer(zstandard.decompress(data), np.uint8).reshape(4, column_count, -1)
    if rows is not None:
        planes = planes.take(rows, axis=2)
    return planes.reshape(4, -1).T.copy().view("<f4").reshape(column_count, -1)
