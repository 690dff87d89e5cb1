"""MessagePack encoding of typed structs that contain NumPy arrays.

A one-dimensional array is an extension value: the type code selects the element type and the
payload is little-endian. An array of more dimensions is the pair `[shape, flattened array]`.

An int32 array has a *narrow* form too, with int16 elements, of which the lowest is `UNKNOWN`.
"""

from functools import cache
from typing import Any, Final, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

_DTYPE_BY_CODE: Final[dict[int, np.dtype[Any]]] = {
    code: np.dtype(name)
    for code, name in enumerate(["?", "u1", "<i2", "<i4", "<i8", "<f4", "<f8"], start=1)
}
_CODE_BY_DTYPE: Final = {dtype: code for code, dtype in _DTYPE_BY_CODE.items()}
_NARROW_CODE: Final = 8


def _encode_array(array: NDArray[Any] | np.generic) -> object:
    if isinstance(array, np.generic):  # a type checker takes `np.float64` for a `float`
        return array.item()
    payload = msgspec.msgpack.Ext(_CODE_BY_DTYPE[array.dtype], array.ravel().view(np.uint8).data)
    return payload if array.ndim == 1 else (array.shape, payload)


def _encode_narrow_array(array: NDArray[Any]) -> object:
    from cellvpp.numerics.narrowing import (
        encode_narrow,  # Numba loads slowly, and few commands need it
    )

    if array.dtype == np.int32 and array.ndim == 1 and (payload := encode_narrow(array)):
        return msgspec.msgpack.Ext(_NARROW_CODE, payload)
    return _encode_array(array)


def _decode_extension(code: int, payload: memoryview) -> NDArray[Any]:
    if code == _NARROW_CODE and not len(payload) % 2:
        from cellvpp.numerics.narrowing import decode_narrow

        return decode_narrow(payload)
    dtype = _DTYPE_BY_CODE.get(code)
    if dtype is None or len(payload) % dtype.itemsize:
        raise msgspec.DecodeError(f"invalid array: type code {code}, {len(payload)} bytes")
    return np.frombuffer(payload, dtype).copy()


@cache
def _get_dtypes(annotation: Any) -> tuple[np.dtype[Any], ...]:
    element = get_args(get_args(annotation)[1])[0]
    return tuple(map(np.dtype, get_args(element) or [element]))


def _decode_array(annotation: Any, value: Any) -> NDArray[Any]:
    expected = _get_dtypes(annotation)
    match value:
        case np.ndarray() if value.dtype in expected:
            return value
        case [list() as shape, np.ndarray() as flat] if flat.dtype in expected:
            return flat.reshape(shape)
    raise TypeError(f"expected an array of {' or '.join(map(str, expected))}")


def create_decoder(struct_type: Any) -> msgspec.msgpack.Decoder[Any]:
    """Return a decoder for a struct or a union of tagged structs.

    Its `decode` raises `msgspec.DecodeError` on bad input. Decoded arrays own their memory.
    """
    return msgspec.msgpack.Decoder(struct_type, dec_hook=_decode_array, ext_hook=_decode_extension)


ENCODER: Final = msgspec.msgpack.Encoder(enc_hook=_encode_array)
NARROWING_ENCODER: Final = msgspec.msgpack.Encoder(enc_hook=_encode_narrow_array)
