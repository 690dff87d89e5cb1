"""The frames of a log segment. Each holds one batch of records. Integers are little-endian.

bytes  field
4      magic, C1 57 41 4C
8      XXH3-64 of the rest of the frame, seeded with the segment's number
2      format version
4      payload length
n      payload: a MessagePack array of `consensus.storage.Record`

The seed invalidates the frames that a recycled file holds from its earlier use.
"""

import struct
from collections.abc import Iterator
from typing import BinaryIO, Final, NamedTuple

import msgspec
import xxhash

from cellvpp.consensus.storage import Record
from cellvpp.errors import InputError

FORMAT_VERSION: Final = 1
EXPORTED_SEGMENT: Final = 0  # seeds the frames of a backup; a log's segments count from 1

_MAGIC: Final = b"\xc1WAL"  # C1 occurs neither in UTF-8 text nor as a MessagePack type
_PREFIX: Final = struct.Struct("<4sQ")
_FIELDS: Final = struct.Struct("<HI")
_HEADER_BYTES: Final = _PREFIX.size + _FIELDS.size
_DECODER: Final = msgspec.msgpack.Decoder(list[Record])


class Frame(NamedTuple):
    """A valid frame and its byte range in its segment."""

    start: int
    stop: int
    records: list[Record]


def encode_frame(records: list[Record], segment: int) -> bytes:
    payload = msgspec.msgpack.encode(records)
    body = _FIELDS.pack(FORMAT_VERSION, len(payload)) + payload
    return _PREFIX.pack(_MAGIC, xxhash.xxh3_64_intdigest(body, segment)) + body


def read_checksum(data: bytes, frame_start: int = 0) -> int:
    checksum: int = _PREFIX.unpack_from(data, frame_start)[1]
    return checksum


def decode_frames(data: bytes, segment: int) -> Iterator[Frame]:
    """Yield the frames whose checksums match, skipping whatever lies between them.

    Raises `InputError` for an intact frame that this release cannot read.
    """
    view = memoryview(data)
    offset = 0
    while 0 <= (start := data.find(_MAGIC, offset)) <= len(data) - _HEADER_BYTES:
        _, checksum = _PREFIX.unpack_from(data, start)
        version, length = _FIELDS.unpack_from(data, start + _PREFIX.size)
        stop = start + _HEADER_BYTES + length
        body = view[start + _PREFIX.size : stop]
        if stop > len(data) or xxhash.xxh3_64_intdigest(body, segment) != checksum:
            offset = start + 1
            continue
        yield Frame(start, stop, _decode_records(body[_FIELDS.size :], version, segment))
        offset = stop


def read_frames(file: BinaryIO, segment: int) -> Iterator[Frame]:
    """Yield the frames from the position of `file` on, one in memory at a time.

    Raises `InputError` for a damaged frame.
    """
    while header := file.read(_HEADER_BYTES):
        start, frame = file.tell() - len(header), None
        if len(header) == _HEADER_BYTES and header.startswith(_MAGIC):
            data = header + file.read(_FIELDS.unpack_from(header, _PREFIX.size)[1])
            frame = next(decode_frames(data, segment), None)
        if frame is None or frame.start:
            raise InputError(f"{file.name} has a damaged frame at offset {start}")
        yield Frame(start, start + frame.stop, frame.records)


def _decode_records(payload: memoryview, version: int, segment: int) -> list[Record]:
    if version != FORMAT_VERSION:
        raise InputError(
            f"log segment {segment} has format version {version}, "
            f"but this release reads version {FORMAT_VERSION}"
        )
    try:
        return _DECODER.decode(payload)
    except msgspec.DecodeError as error:
        raise InputError(f"log segment {segment} holds an unknown record: {error}") from error
