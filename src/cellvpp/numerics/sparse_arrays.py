"""Arrays whose memory is resident only where they have been written."""

import math
import mmap
from typing import Any, Final

import numpy as np
from numpy.typing import DTypeLike, NDArray

# A process may have only 65,530 mappings, and one in virtual time creates many small heads.
_MIN_MAPPED_BYTES: Final = 1 << 16


def create_sparse_zeros(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Return zeros in an anonymous mapping. `np.zeros` may reuse heap pages and write them."""
    byte_count = math.prod(shape) * np.dtype(dtype).itemsize
    if byte_count < _MIN_MAPPED_BYTES:
        return np.zeros(shape, dtype)
    return np.ndarray(shape, dtype, mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE))
