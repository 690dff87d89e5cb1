"""The part of a ledger that is replicated, and its encoding as changes.

A change holds two residuals: the new limits minus the old ones, and the new charges minus the
maximum of the two limits. Both are zero for a holder that was renewed unchanged and that releases
promptly, so only the non-zero residuals are stored: their index gaps and values as little-endian
int32, split into byte planes and compressed with Zstandard. The image's other arrays change rarely.
Their differences follow in the same list, at indices that continue from one array to the next.
"""

from itertools import pairwise
from typing import Any, Final, NamedTuple

import numpy as np
import zstandard

from cellvpp.numerics.arrays import Int32Array, UInt8Array
from cellvpp.numerics.compiler import inline_kernel, kernel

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
    charges: Int32Array  # of the fast leases, including the newest round
    retired_ceilings: Int32Array  # logged by 0.3.0; it keeps the later arrays' indices
    defaults: Int32Array | None = None  # None before the first round that logged them
    default_charges: Int32Array | None = None
    slow_limits: Int32Array | None = None  # None while no slow lease is live
    slow_charges: Int32Array | None = None


class Arrivals(NamedTuple):
    """What holders bring from another ledger. Both arrays have shape (rows, holders)."""

    defaults: Int32Array
    charges: Int32Array  # those, or a larger fast lease that may still be live


def create_empty_image(shape: tuple[int, ...]) -> LedgerImage:
    """Return the image of a ledger that has issued nothing."""
    limits, charges = np.full((2, *shape), _NO_LIMIT, np.int32)
    return LedgerImage(limits, charges, np.broadcast_to(np.int32(NO_CEILING), shape))


def is_empty(image: LedgerImage) -> bool:
    return bool((image.limits == _NO_LIMIT).all())


def compute_total_charges(image: LedgerImage) -> Int32Array:
    """Return the maximum of the charges of every horizon."""
    charges = (image.charges, image.slow_charges, image.default_charges)
    return np.asarray(np.maximum.reduce([array for array in charges if array is not None]))


def remap_image(image: LedgerImage, old_indices: Int32Array, arrivals: Arrivals) -> LedgerImage:
    """Return the image for another order of holders.

    `old_indices` has each holder's index in `image`, or -1 for a new holder, which is charged its
    column of `arrivals`. A holder that is left out is no longer charged.
    """
    is_new = old_indices < 0
    fills: dict[str, Any] = {"retired_ceilings": NO_CEILING, "charges": arrivals.charges}
    arrays = {
        name: np.where(is_new, fills.get(name, arrivals.defaults), array.take(old_indices, 1))
        for name, array in image._asdict().items()
        if array is not None
    }
    return LedgerImage(**arrays)


def raise_charges(image: LedgerImage, held: Arrivals, may_be_slow: bool) -> LedgerImage:
    """Also charge `held`, without a change of the limits or defaults that a new head renews."""
    if is_empty(image):  # it needs defaults to charge, and the first round sets the real ones
        limits, charges, zeros = np.zeros((3, *image.limits.shape), np.int32)
        image = LedgerImage(limits, charges, image.retired_ceilings, zeros, zeros)
    image = image._replace(charges=np.maximum(image.charges, held.charges))
    if (defaults := image.defaults) is None or image.default_charges is None:
        return image
    image = image._replace(default_charges=np.maximum(image.default_charges, held.defaults))
    if not may_be_slow:
        return image
    slow_limits, slow_charges = (
        defaults if array is None else array for array in (image.slow_limits, image.slow_charges)
    )
    return image._replace(
        slow_limits=slow_limits, slow_charges=np.maximum(slow_charges, held.charges)
    )


def encode_change(old: LedgerImage, new: LedgerImage) -> bytes:
    """Return the bytes with which `apply_change` turns `old` into `new`."""
    planes, last_index = _list_residuals(
        old.limits.ravel(), new.limits.ravel(), new.charges.ravel(), 0
    )
    parts, shape = [planes], old.limits.shape
    for arrays in zip(old[2:], new[2:], strict=True):
        last_index -= old.limits.size
        if arrays[0] is not arrays[1]:
            before, after = (
                np.full(shape, _NO_LIMIT, np.int32) if each is None else each for each in arrays
            )
            before, after = before.ravel(), after.ravel()
            planes, last_index = _list_residuals(
                before, after, np.maximum(before, after), last_index
            )
            parts.append(planes)
    return _COMPRESSOR.compress(np.hstack(parts).ravel().data)


def apply_change(image: LedgerImage, change: bytes) -> LedgerImage:
    """Return the changed image. `limits` and `charges` change in place; the others are replaced."""
    planes = np.frombuffer(_DECOMPRESSOR.decompress(change), np.uint8).reshape(_PLANE_COUNT, -1)
    residuals, size = _join_planes(planes), image.limits.size
    starts = residuals[0].searchsorted(size * np.arange(1, len(image), dtype=np.int32))
    _add_residuals(image.limits.ravel(), image.charges.ravel(), residuals, int(starts[0]))
    arrays: dict[str, Any] = {}
    for name, (start, end) in zip(image._fields[2:], pairwise(starts.tolist()), strict=True):
        if start < end:
            array = np.full(image.limits.shape, _fill_absent(getattr(image, name)), np.int32)
            _add_differences(array.ravel(), residuals, start, end)
            is_absent = array.flat[0] == _NO_LIMIT and (array == _NO_LIMIT).all()
            arrays[name] = None if is_absent and name != "retired_ceilings" else array
    image = image._replace(**arrays)
    if arrays.keys() & {"defaults", "default_charges"} and np.array_equal(*image[3:5]):  # type: ignore[arg-type]
        return image._replace(default_charges=image.defaults)  # one copy, on every replica
    return image


def encode_image(image: LedgerImage) -> bytes:
    return encode_change(create_empty_image(image.limits.shape), image)


def decode_image(data: bytes, shape: tuple[int, ...]) -> LedgerImage:
    return apply_change(create_empty_image(shape), data)


def _fill_absent(array: Int32Array | None) -> Int32Array | np.int32:
    return np.int32(_NO_LIMIT) if array is None else array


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
    previous_index: int,
) -> tuple[UInt8Array, int]:
    """Return the planes of (index gap, limit residual, charge residual) where either is not 0.

    The first gap counts from `previous_index`. The second result is the last index.
    """
    values, count = np.empty((3, len(limits)), np.int32), np.uint64(0)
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
            values[0, count], values[1, count] = index, limit_residual
            values[2, count] = charge_residual
            count += np.uint64((limit_residual | charge_residual) != 0)
    for column in range(count):
        values[0, column], previous_index = (
            values[0, column] - previous_index,
            int(values[0, column]),
        )
    planes = np.empty((_PLANE_COUNT, np.int64(count)), np.uint8)
    for plane in range(_PLANE_COUNT):
        row, shift = values[plane // 4], plane % 4 * 8
        for column in range(count):
            planes[plane, column] = row[column] >> shift & 0xFF
    return planes, previous_index


@kernel
def _join_planes(planes: UInt8Array) -> Int32Array:
    """Return the indices, the limit residuals and the charge residuals, of shape (3, count)."""
    residuals = np.empty((3, planes.shape[1]), np.int32)
    for row in range(3):
        for column in range(planes.shape[1]):
            value = 0
            for byte in range(4):
                value |= np.int64(planes[4 * row + byte, column]).item() << 8 * byte
            residuals[row, column] = value
    index = 0
    for column in range(planes.shape[1]):
        index += residuals[0, column]
        residuals[0, column] = index
    return residuals


@kernel
def _add_residuals(
    limits: Int32Array, charges: Int32Array, residuals: Int32Array, count: int
) -> None:
    """Update `limits` and `charges` by the first `count` of `residuals`."""
    for index in range(len(limits)):
        charges[index] = limits[index]
    for column in range(count):
        own = np.uint32(residuals[0, column])
        limits[own] += residuals[1, column]
        charges[own] = max(charges[own], limits[own]) + residuals[2, column]


@kernel
def _add_differences(array: Int32Array, residuals: Int32Array, start: int, end: int) -> None:
    """Add columns `start` to `end` of `residuals`, whose indices are all in one of the arrays."""
    first_index = residuals[0, start] // len(array) * len(array)
    for column in range(start, end):
        array[np.uint32(residuals[0, column] - first_index)] += residuals[1, column]
