"""Converts int32 arrays to bytes, and to int16 and back. The lowest int32 or int16 is unknown."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.numerics.arrays import UNKNOWN, Int32Array, UInt8Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import narrow_int32

_NARROW_UNKNOWN: Final = -(2**15)


def encode_narrow(values: Int32Array) -> memoryview | None:
    """Return the bytes of `values` as int16, or None if one of them does not fit."""
    narrow, misfit_count = _narrow_values(np.require(values, requirements=("C", "W")))
    return None if misfit_count else narrow.view(np.uint8).data


def decode_narrow(payload: memoryview) -> Int32Array:
    return _widen_values(np.frombuffer(payload.toreadonly(), np.int16))


def compile_narrowing_kernels() -> None:
    encode_narrow(decode_narrow(memoryview(bytes(2))))


@kernel
def split_bytes(values: Int32Array) -> UInt8Array:
    """Return the bytes of `values`, lowest first, in shape (4, values)."""
    planes = np.empty((4, len(values)), np.uint8)
    for index in range(len(values)):
        value = values[index]
        for byte in range(4):
            planes[byte, index] = value >> 8 * byte
    return planes


@kernel
def _narrow_values(values: Int32Array) -> tuple[NDArray[np.int16], int]:
    narrow, misfit_count = np.empty(len(values), np.int16), narrow_int32(0)
    for index in range(len(values)):
        value = values[index]
        is_outside = (value <= _NARROW_UNKNOWN) | (value >= -_NARROW_UNKNOWN)
        misfit_count = narrow_int32(misfit_count + (is_outside & (value != UNKNOWN)))
        narrow[index] = max(value, narrow_int32(_NARROW_UNKNOWN))
    return narrow, misfit_count


@kernel
def _widen_values(narrow: NDArray[np.int16]) -> Int32Array:
    values = np.empty(len(narrow), np.int32)
    for index in range(len(narrow)):
        value = narrow_int32(narrow[index])
        values[index] = narrow_int32(UNKNOWN) if value == _NARROW_UNKNOWN else value
    return values
