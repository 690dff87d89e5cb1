"""Length-prefixed frames, without I/O.

A frame is a 4-byte big-endian length and one MessagePack value. An empty frame is a keepalive.
"""

import struct
from collections.abc import Iterable
from typing import Any, Final

import msgspec
import numpy as np

from cellvpp.codec import ENCODER, NARROWING_ENCODER
from cellvpp.errors import ProtocolError
from cellvpp.protocol.gateway_frames import MAX_FRAME_BYTES, GatewayFrame

HEADER: Final = struct.Struct(">I")
KEEPALIVE_FRAME: Final = HEADER.pack(0)

_INITIAL_BUFFER_BYTES: Final = 8 << 10
_RETAINED_BUFFER_BYTES: Final = 2 << 20


def encode_frames(messages: Iterable[object]) -> bytearray:
    """Return one frame per message in a single buffer, so that one system call sends them all."""
    frames = bytearray()
    for message in messages:
        start = len(frames)
        frames += KEEPALIVE_FRAME
        encoder = NARROWING_ENCODER if isinstance(message, GatewayFrame) else ENCODER
        encoder.encode_into(message, frames, -1)
        HEADER.pack_into(frames, start, len(frames) - start - HEADER.size)
    return frames


def decode_payload(decoder: msgspec.msgpack.Decoder[Any], payload: memoryview | bytes) -> Any:
    """Decode an untrusted `payload`. Every kind of malformed input raises `ProtocolError`."""
    try:
        return decoder.decode(payload)
    except (msgspec.DecodeError, ValueError, TypeError, OverflowError, RecursionError) as error:
        raise ProtocolError(f"malformed frame: {error!s:.200}") from error


class FrameReader:
    """Splits a byte stream into frames. The socket writes directly into its buffer."""

    def __init__(self, max_frame_bytes: int = MAX_FRAME_BYTES) -> None:
        self.max_frame_bytes = max_frame_bytes
        self._buffer = memoryview(bytearray(_INITIAL_BUFFER_BYTES))
        self._start = 0
        self._end = 0
        self._required_bytes = HEADER.size  # from `_start`, to complete the next header or frame

    def get_free_buffer(self) -> memoryview:
        """Return space for more input. Call it only after `read_frame` has returned None."""
        capacity = len(self._buffer)
        if self._start == self._end:
            self._start = self._end = 0
            if capacity > _RETAINED_BUFFER_BYTES:
                self._buffer = memoryview(bytearray(_RETAINED_BUFFER_BYTES))
        elif self._required_bytes > capacity:
            self._move_input(np.empty(self._required_bytes * 3 // 2, np.uint8).data)  # not zeroed
        elif self._start + self._required_bytes > capacity:
            self._move_input(self._buffer)
        return self._buffer[self._end :]

    def commit_bytes(self, byte_count: int) -> None:
        """Record that `byte_count` bytes were written to the start of the free buffer."""
        self._end += byte_count

    def read_frame(self) -> memoryview | None:
        """Return the next payload, valid until `get_free_buffer`, or None if it is incomplete."""
        self._required_bytes = HEADER.size
        payload_start = self._start + HEADER.size
        if payload_start > self._end:
            return None
        (length,) = HEADER.unpack_from(self._buffer, self._start)
        if length > self.max_frame_bytes:
            raise ProtocolError(
                f"frame of {length} bytes exceeds the limit of {self.max_frame_bytes}"
            )
        if payload_start + length > self._end:
            self._required_bytes += length
            return None
        self._start = payload_start + length
        return self._buffer[payload_start : self._start]

    def _move_input(self, buffer: memoryview) -> None:
        byte_count = self._end - self._start
        buffer[:byte_count] = self._buffer[self._start : self._end]
        self._buffer, self._start, self._end = buffer, 0, byte_count
