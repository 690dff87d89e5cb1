"""The file format of bundles and indexes: any tree of records, with arrays that are never copied.

A file is a preamble, a MessagePack header, and the arrays' bytes, each aligned to a cache line. The
header has each record (a named tuple or a struct) as a map by field name, so a reader skips fields
that it does not know and gives absent fields their defaults.
"""

import math
import struct
from functools import cache
from types import NoneType, UnionType
from typing import Any, Final, TypeVar, get_args, get_origin, get_type_hints

import msgspec
import numpy as np
from numpy.typing import NDArray

_Record = TypeVar("_Record")

_MAGIC: Final = b"CVPPMDL1"
_PREAMBLE: Final = struct.Struct("<8sQ")  # the magic, and the header's length
_ALIGNMENT: Final = 64
_ARRAY_CODE: Final = 1


def encode_container(record: object) -> bytes:
    body = bytearray()

    def encode_value(value: Any) -> Any:
        if isinstance(value, np.ndarray):
            body.extend(bytes(-len(body) % _ALIGNMENT))
            description = np.lib.format.dtype_to_descr(value.dtype)
            location = description, value.dtype.isalignedstruct, value.shape, len(body)
            body.extend(value.ravel().view(np.uint8).data)
            return msgspec.msgpack.Ext(_ARRAY_CODE, msgspec.msgpack.encode(location))
        if fields := _get_field_types(value.__class__):
            items = ((name, getattr(value, name)) for name in fields)
            return {name: encode_value(item) for name, item in items if item is not msgspec.UNSET}
        if isinstance(value, tuple):
            return list(map(encode_value, value))
        return value.item() if isinstance(value, np.generic) else value

    header = msgspec.msgpack.encode(encode_value(record))
    padding = bytes(-(_PREAMBLE.size + len(header)) % _ALIGNMENT)
    return b"".join([_PREAMBLE.pack(_MAGIC, len(header)), header, padding, body])


def decode_container(content: memoryview, record_type: type[_Record]) -> _Record:
    """Return a record whose arrays are views of `content`."""
    magic, header_length = _PREAMBLE.unpack_from(content)
    if magic != _MAGIC:
        raise ValueError(f"a model file starts with {_MAGIC!r}, not {magic!r}")
    header_end = _PREAMBLE.size + header_length
    body = content[header_end + -header_end % _ALIGNMENT :]

    def decode_array(_code: int, location: memoryview) -> NDArray[Any]:
        description, is_aligned, shape, offset = msgspec.msgpack.decode(location)
        dtype = np.lib.format.descr_to_dtype(description)
        if is_aligned:  # the description omits this flag, which is part of Numba's record type
            dtype = np.dtype([(name, dtype[name]) for name in dtype.names or ()], align=True)
        return np.frombuffer(body, dtype, math.prod(shape), offset).reshape(shape)

    header = msgspec.msgpack.decode(content[_PREAMBLE.size : header_end], ext_hook=decode_array)
    record: _Record = _decode_value(header, record_type)
    return record


def _decode_value(value: Any, annotation: Any) -> Any:
    if value is None or isinstance(value, np.ndarray):
        return value
    if type(value) is annotation:
        return value
    origin, arguments = get_origin(annotation), get_args(annotation)
    if origin is UnionType and arguments[1:] in ((NoneType,), (msgspec.UnsetType,)):
        return _decode_value(value, arguments[0])
    if origin is tuple and arguments[1:] == (...,):
        return tuple(_decode_value(item, arguments[0]) for item in value)
    if fields := _get_field_types(annotation):
        return annotation(
            **{name: _decode_value(value[name], fields[name]) for name in fields if name in value}
        )
    return msgspec.convert(value, annotation)


@cache
def _get_field_types(annotation: Any) -> dict[str, Any]:
    """Return the fields of a record type, and none for any other."""
    is_record = hasattr(annotation, "_fields") or hasattr(annotation, "__struct_fields__")
    return get_type_hints(annotation) if is_record else {}
