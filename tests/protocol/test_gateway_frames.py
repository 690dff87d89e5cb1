"""Gateways that were written for an earlier release keep working."""

import msgspec
import numpy as np

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.protocol.gateway_frames import (
    MAX_FRAME_BYTES,
    FieldFrame,
    Telemetry,
    compute_max_array_bytes,
)
from tests.simulator.fleet.scripted_head import ScriptedHead


def test_telemetry_with_the_retired_fields_of_caps_decodes():
    frame = ScriptedHead().poll_homes()
    fields = msgspec.msgpack.decode(ENCODER.encode(frame))
    fields |= dict.fromkeys(("generation_cap_w", "load_cap_w"), frame.load_w)
    fields |= {
        "preferred_age_ms": frame.preferred_w,
        "cap_flags": frame.preferred_w.astype(np.uint8),
    }
    decoded = create_decoder(FieldFrame).decode(ENCODER.encode(fields))
    assert ENCODER.encode(decoded) == ENCODER.encode(frame)


def test_telemetry_fits_as_many_polled_homes_as_in_0_5_0():
    lengths = {"cells": 1810, "homes": 362_000, "devices": 386_000}
    assert compute_max_array_bytes(Telemetry, lengths, has_polled_homes=True) <= MAX_FRAME_BYTES
