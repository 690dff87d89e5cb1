"""The part of a ledger that is replicated, and its encoding as changes.

A change holds two residuals: the new limits minus the old ones, and the new charges minus the
maximum of the two limits. Both are zero for a holder that was renewed unchanged and that releases
promptly, so only the non-zero residuals are stored: their index gaps and values as little-endian
int32, split into byte planes and compressed with Zstandard. The differences of the ceilings
follow in the same list, at indices that continue after the last limit.
"""

from typing import Final, NamedTuple

import numpy as np
import zstandard

from cellvpp.arrays import Int32Array, Int64Array, UInt8Array
from cellvpp.compiler import inline_kernel, kernel

# Below every default, including a grant's negated voltage in 1e-6 pu.
_NO_LIMIT: Final = -(2**24)
NO_CEILING: Final = 2**30  # above every limit, and int32 still holds its difference from any other
_PLANE_COUNT: Final = 12  # three int32 values
_BLOCK_LENGTH: Final = 128  # residuals that one vectorised test can skip
# Creating a context takes longer than a small change. Only the control thread uses these.
_COMPRESSOR: Final = zstandard.ZstdCompressor(level=1)
_DECOMPRESSOR: Final = zstandard.ZstdDecompressor()


class LedgerImage(NamedTuple):
    """What a new head inherits. All arrays have shape (rows, holders)."""

    limits: Int32Array  # of the newest round
    charges: Int32Array  # including the newest round
    ceilings: Int32Array  # that the newest round observed


def create_empty_image(shape: tuple[int, ...]) -> LedgerImage:
    """Return the image of a ledger that has issued nothing."""
    values = (_NO_LIMIT, _NO_LIMIT, NO_CEILING)
    return LedgerImage(*(np.full(shape, value, np.int32) for value in values))


def is_empty(image: LedgerImage) -> bool:
    return bool((image.limits == _NO_LIMIT).all())


def encode_change(old: LedgerImage, new: LedgerImage) -> bytes:
    """Return the bytes with which `apply_change` turns `old` into `new`."""
    changed = np.flatnonzero(old.ceilings != new.ceilings)
    differences = new.ceilings.take(changed) - old.ceilings.take(changed)
    planes = _list_residuals(
        old.limits.ravel(), new.limits.ravel(), new.charges.ravel(), changed, differences
    )
    return _COMPRESSOR.compress(planes.tobytes())


def apply_change(image: LedgerImage, change: bytes) -> None:
    """Update `image` in place."""
    planes = np.frombuffer(_DECOMPRESSOR.decompress(change), np.uint8).reshape(_PLANE_COUNT, -1)
    _add_residuals(image.limits.ravel(), image.charges.ravel(), image.ceilings.ravel(), planes)


def encode_image(image: LedgerImage) -> bytes:
    return encode_change(create_empty_image(image.limits.shape), image)


def decode_image(data: bytes, shape: tuple[int, ...]) -> LedgerImage:
    image = create_empty_image(shape)
    apply_change(image, data)
    return image


@inline_kernel
def _compute_residuals(
    old_limits: Int32Array, limits: Int32Array, charges: Int32Array, index: int
) -> tuple[int, int]:
    return limits[index] - old_limits[index], charges[index] - max(limits[index], old_limits[index])


@kernel
def _list_residuals(
    old_limits: Int32Array,
    limits: Int32Array,
    charges: Int32Array,
    ceiling_indices: Int64Array,
    ceiling_differences: Int32Array,
) -> UInt8Array:
    """Return the planes of (index gap, limit residual, charge residual) where either is not 0."""
    values = np.empty((3, len(limits) + len(ceiling_indices)), np.int32)
    count = previous_index = 0
    for start in range(0, len(limits), _BLOCK_LENGTH):
        block = range(np.uint64(start), np.uint64(min(start + _BLOCK_LENGTH, len(limits))))
        changed_bits = 0
        for index in block:
            limit_residual, charge_residual = _compute_residuals(old_limits, limits, charges, index)
            changed_bits |= limit_residual | charge_residual
        if not changed_bits:
            continue
        for index in block:
            limit_residual, charge_residual = _compute_residuals(old_limits, limits, charges, index)
            if limit_residual | charge_residual:
                values[0, count] = np.int64(index) - previous_index
                values[1, count], values[2, count] = limit_residual, charge_residual
                count, previous_index = count + 1, int(np.int64(index))
    for position in range(len(ceiling_indices)):
        ceiling_index = len(limits) + ceiling_indices[position]
        values[0, count] = ceiling_index - previous_index
        values[1, count], values[2, count] = ceiling_differences[position], 0
        count, previous_index = count + 1, ceiling_index
    planes = np.empty((_PLANE_COUNT, count), np.uint8)
    for plane in range(_PLANE_COUNT):
        for column in range(count):
            planes[plane, column] = values[plane // 4, column] >> plane % 4 * 8 & 0xFF
    return planes


@inline_kernel
def _read_value(planes: UInt8Array, row: int, column: int) -> np.int32:
    value = 0
    for byte in range(4):
        value |= np.int64(planes[4 * row + byte, column]).item() << 8 * byte
    return np.int32(value)


@kernel
def _add_residuals(
    limits: Int32Array, charges: Int32Array, ceilings: Int32Array, planes: UInt8Array
) -> None:
    for index in range(len(limits)):
        charges[index] = limits[index]
    index = 0
    for column in range(planes.shape[1]):
        index += int(_read_value(planes, 0, column))
        if index >= len(limits):
            ceilings[index - len(limits)] += _read_value(planes, 1, column)
            continue
        limits[index] += _read_value(planes, 1, column)
        charges[index] = max(charges[index], limits[index]) + _read_value(planes, 2, column)
