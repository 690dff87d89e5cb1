"""Converts between the frames' `is_energised` flags and the export limit `DE_ENERGISED_W`.

That limit is below every other, so ledgers and audits order it like any limit. No frame carries it.
"""

import numpy as np
from msgspec.structs import replace

from cellvpp.numerics.arrays import DE_ENERGISED_W, NO_GENERATION_W, Int32Array, UInt8Array
from cellvpp.protocol.gateway_frames import Envelopes


def split_limits(export_w: Int32Array) -> tuple[Int32Array, UInt8Array | None]:
    """Return the limits and flags of a frame. The flags are None if every home is energised."""
    if not (is_off := export_w == DE_ENERGISED_W).any():
        return export_w, None
    return np.where(is_off, np.int32(NO_GENERATION_W), export_w), (~is_off).astype(np.uint8)


def merge_flags(export_w: Int32Array, is_energised: UInt8Array | None) -> Int32Array:
    """The inverse of `split_limits`. `UNKNOWN` and `NO_LEASE` stay as they are."""
    if is_energised is None:
        return export_w
    is_off = (is_energised == 0) & (export_w >= NO_GENERATION_W)
    return np.where(is_off, np.int32(DE_ENERGISED_W), export_w)


def split_envelopes(frame: Envelopes) -> Envelopes:
    export_w, is_energised = split_limits(frame.export_limit_w)
    frame = replace(frame, export_limit_w=export_w, is_energised=is_energised)
    if frame.default_export_w is None:
        return frame
    default_w, is_energised = split_limits(frame.default_export_w)
    return replace(frame, default_export_w=default_w, default_is_energised=is_energised)


def merge_envelopes(frame: Envelopes) -> Envelopes:
    export_w, default_w = (
        merge_flags(frame.export_limit_w, frame.is_energised),
        frame.default_export_w,
    )
    if default_w is not None:
        default_w = merge_flags(default_w, frame.default_is_energised)
    frame = replace(frame, export_limit_w=export_w, default_export_w=default_w)
    return replace(frame, is_energised=None, default_is_energised=None)
