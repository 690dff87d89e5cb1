import contextlib
import random

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.errors import ProtocolError
from cellvpp.leases.terms import LeaseId
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import Acknowledgement, FieldFrame, MeterReading
from cellvpp.runtime.transport.framing import (
    HEADER,
    KEEPALIVE_FRAME,
    FrameReader,
    decode_payload,
    encode_frames,
)
from cellvpp.runtime.transport.handshake import Hello

FUZZ_DECODER = create_decoder(FieldFrame | Hello)
FUZZ_CORPUS = [
    Acknowledgement(3, 2, 1, LeaseId(1, 70_000), True, np.arange(12, dtype=np.int32)),
    MeterReading(0, 2, 1, 9, np.ones((2, 2), np.int32), *np.ones((2, 2), np.int32)),
    Hello(cluster_id="cluster", fingerprint="é", kind="gateway", id=1),
]


def read_payloads(stream, chunk_bytes, reader=None):
    reader = reader or FrameReader()
    stream = memoryview(stream)
    payloads = []
    while stream:
        buffer = reader.get_free_buffer()
        byte_count = min(len(buffer), len(stream), chunk_bytes)
        assert byte_count > 0
        buffer[:byte_count], stream = stream[:byte_count], stream[byte_count:]
        reader.commit_bytes(byte_count)
        while (payload := reader.read_frame()) is not None:
            payloads.append(bytes(payload))
    return list(filter(None, payloads))  # without the keepalives


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 40_000), max_size=8), st.integers(50, 50_000))
def test_frames_survive_any_chunking(sizes, chunk_bytes):
    messages = [random.Random(size).randbytes(size) for size in sizes]
    stream = KEEPALIVE_FRAME.join(encode_frames([message]) for message in messages)
    assert list(map(msgspec.msgpack.decode, read_payloads(stream, chunk_bytes))) == messages


@pytest.mark.parametrize("chunk_bytes", [1, 3, 8191, 1 << 20])
def test_headers_that_straddle_the_end_of_the_buffer_are_read(chunk_bytes):
    messages = list(range(5000))
    payloads = read_payloads(encode_frames(messages), chunk_bytes)
    assert list(map(msgspec.msgpack.decode, payloads)) == messages


def test_oversized_frame_is_refused_from_its_header():
    assert read_payloads(HEADER.pack(100) + bytes(100), 7, FrameReader(100)) == [bytes(100)]
    with pytest.raises(ProtocolError, match="101 bytes exceeds the limit of 100"):
        read_payloads(HEADER.pack(101), 7, FrameReader(100))


def test_buffer_shrinks_after_a_large_frame():
    reader = FrameReader()
    read_payloads(encode_frames([bytes(10 << 20)]), 1 << 20, reader)
    assert len(reader.get_free_buffer()) <= 2 << 20


def test_mutated_streams_raise_only_protocol_errors():
    rng = random.Random(1)
    decoded_count = 0
    case_count = 40_000
    for _ in range(case_count):
        stream = encode_frames([rng.choice(FUZZ_CORPUS)])
        for _ in range(rng.randint(1, 3)):
            index = rng.randrange(len(stream))
            stream[index : index + 1] = rng.randbytes(rng.choice([0, 1, 1, 1, 1, 2]))
        with contextlib.suppress(ProtocolError):
            for payload in read_payloads(stream, 64, FrameReader(4096)):
                decode_payload(FUZZ_DECODER, payload)
                decoded_count += 1
    assert 0 < decoded_count < case_count / 2


@pytest.mark.parametrize(
    "value",
    [
        b"\x91" * 100_000 + b"\x00",
        b"\xdd\xff\xff\xff\xff",
        b"\xdf\xff\xff\xff\xff",
        b"\xc9\xff\xff\xff\xff\x04",
        b"\xa2\xff\xfe",
        b"\x81\x80\x00",
        b"\xc7\x0c\xff" + b"\x00" * 4 + b"\x7f" * 8,
        ENCODER.encode([[2**63, 2**63], np.zeros(4, np.int32)]),
        ENCODER.encode([["x"], np.zeros(4, np.int32)]),
        ENCODER.encode([[1] * 100, np.zeros(1, np.int32)]),
        ENCODER.encode(np.zeros(4, np.float32)),
    ],
    ids=lambda value: value[:6].hex(),
)
def test_malformed_array_field_is_a_protocol_error(value):
    frame = {"type": "ChangeNotice", "gateway": 0, "shard": 0, "model_version": 1}
    payload = ENCODER.encode(frame | {"changed_home_count": msgspec.Raw(value)})
    with pytest.raises(ProtocolError):
        decode_payload(FUZZ_DECODER, payload)


@pytest.mark.parametrize(
    ("value", "element_bytes"),
    [(32_767, 2), (-32_767, 2), (UNKNOWN, 2), (32_768, 4), (-32_768, 4), (-1_000_000, 4)],
)
def test_gateway_array_is_narrowed_only_if_every_value_fits(value, element_bytes):
    values = np.int32([value, UNKNOWN] * 500)
    payload = encode_frames([Acknowledgement(0, 0, 1, LeaseId(1, 1), True, values)])[4:]
    assert len(payload) // len(values) == element_bytes
    decoded = create_decoder(Acknowledgement).decode(payload).confirmed_w
    assert decoded.dtype == np.int32 and np.array_equal(decoded, values)
