"""The part of a ledger that is replicated, and its encoding as changes.

A change holds two residuals: the new limits minus the old ones, and the new charges minus the
maximum of the two limits. Both are zero for a holder that was renewed unchanged and that releases
promptly, so only the non-zero residuals are stored: their index gaps and values as little-endian
int32, split into byte planes and compressed with Zstandard.
"""

from typing import Final, NamedTuple

import numpy as np
import zstandard

from cellvpp.arrays import Int32Array
from cellvpp.compiler import kernel

# Below every default, including a grant's negated voltage in 1e-6 pu.
_NO_LIMIT: Final = -(2**24)


class LedgerImage(NamedTuple):
    """What a new head inherits. Both arrays have shape (rows, holders)."""

    limits: Int32Array  # of the newest round
    charges: Int32Array  # including the newest round


def create_empty_image(shape: tuple[int, ...]) -> LedgerImage:
    """Return the image of a ledger that has issued nothing."""
    return LedgerImage(np.full(shape, _NO_LIMIT, np.int32), np.full(shape, _NO_LIMIT, np.int32))


def is_empty(image: LedgerImage) -> bool:
    return bool((image.limits == _NO_LIMIT).all())


def encode_change(old: LedgerImage, new: LedgerImage) -> bytes:
    """Return the bytes with which `apply_change` turns `old` into `new`."""
    residuals = _list_residuals(old.limits.ravel(), new.limits.ravel(), new.charges.ravel())
    return zstandard.compress(residuals.view(np.uint8).T.tobytes(), level=1)


def apply_change(image: LedgerImage, change: bytes) -> None:
    """Update `image` in place."""
    planes = np.frombuffer(zstandard.decompress(change), np.uint8).reshape(12, -1)
    _add_residuals(image.limits.ravel(), image.charges.ravel(), planes.T.copy().view(np.int32))


def encode_image(image: LedgerImage) -> bytes:
    return encode_change(create_empty_image(image.limits.shape), image)


def decode_image(data: bytes, shape: tuple[int, ...]) -> LedgerImage:
    image = create_empty_image(shape)
    apply_change(image, data)
    return image


@kernel
def _list_residuals(old_limits: Int32Array, limits: Int32Array, charges: Int32Array) -> Int32Array:
    """Return a row (index gap, limit residual, charge residual) where either is not zero."""
    residuals = np.empty((len(limits), 3), np.int32)
    row_count = previous_index = 0
    for index in range(len(limits)):
        limit_residual = limits[index] - old_limits[index]
        charge_residual = charges[index] - max(limits[index], old_limits[index])
        if limit_residual | charge_residual:
            residuals[row_count, 0] = index - previous_index
            residuals[row_count, 1] = limit_residual
            residuals[row_count, 2] = charge_residual
            previous_index = index
            row_count += 1
    return residuals[:row_count]


@kernel
def _add_residuals(limits: Int32Array, charges: Int32Array, residuals: Int32Array) -> None:
    for index in range(len(limits)):
        charges[index] = limits[index]
    index = 0
    for row in range(len(residuals)):
        index += residuals[row, 0]
        limits[index] += residuals[row, 1]
        charges[index] = max(charges[index], limits[index]) + residuals[row, 2]
