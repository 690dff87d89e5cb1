"""Conversions that let LLVM vectorise a kernel's loops."""

import numpy as np

from cellvpp.numerics.arrays import Int32Array
from cellvpp.numerics.compiler import inline_kernel


@inline_kernel
def get_span(starts: Int32Array, index: int) -> range:
    """Return range `index` of `starts`. It is unsigned, so indexing needs no wraparound check."""
    return range(np.uint64(starts[index]), np.uint64(starts[index + 1]))


@inline_kernel
def narrow_int32(value: int) -> int:
    """Undo Numba's promotion of integer arithmetic to 64 bits, which halves a vector's lanes."""
    return np.int32(value)  # type: ignore[return-value]
