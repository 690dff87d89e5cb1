"""The leases of one horizon that holders may still act on, in space independent of their number.

A lease matters only while no later one is as large, so each limit needs a list that falls from the
oldest lease to the newest. The list has `SLOT_COUNT` slots, newest first. When it is full, the two
newest merge into the larger limit with the later sequence. That never undercharges, and it delays
a release by at most the time that the oldest slot has left.
"""

from collections import deque
from typing import Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import BoolArray, Int32Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.sparse_arrays import create_sparse_zeros

SLOT_COUNT: Final = 4
_BLOCK_LENGTH: Final = 2048  # holders whose charges stay in the L1 cache through all slots
_NO_LEASE: Final = -(2**31)


class Slots(NamedTuple):
    """A slot is live unless its last round has expired, or is below its holder's `held_sequences`.

    An unused slot is zero, so a page of them is not resident.
    """

    limits: Int32Array  # (slots, rows, holders)
    sequences: Int32Array  # (slots, rows, holders) of the round after the last with the limit
    held_sequences: Int32Array  # (holders,)


class LiveLeases:
    """Sequences are those of one epoch, in which 0 stands for all earlier epochs."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self._slots = Slots(
            create_sparse_zeros((SLOT_COUNT, *shape), np.int32),
            create_sparse_zeros((SLOT_COUNT, *shape), np.int32),
            np.zeros(shape[1], np.int32),
        )
        self._first_sequence = 0  # all earlier ones have expired
        self._expiries: deque[tuple[int, float]] = deque()
        self._maxima: Int32Array | None = None  # of the live leases; None after one may have ended

    def add_round(
        self, sequence: int, limits: Int32Array, is_leased: BoolArray, expiry_s: float | None = None
    ) -> None:
        """Charge the marked holders `limits`, until `expiry_s` if there is one.

        No holder has released the round `sequence`, and it has not expired.
        """
        _add_leases(self._slots, self._first_sequence, sequence, limits, is_leased)
        if self._maxima is not None:  # a slot that it replaces has ended or is covered
            _raise_maxima(self._maxima, limits, is_leased)
        if expiry_s is not None:
            self._expiries.append((sequence, expiry_s))

    def release(self, held_sequences: Int32Array, first_holder: int) -> None:
        """Stop charging each holder for the rounds before the one that it holds."""
        held = self._slots.held_sequences[first_holder : first_holder + len(held_sequences)]
        if (held_sequences > held).any():
            np.maximum(held, held_sequences, out=held)
            self._maxima = None

    def cap_rounds(self, held_sequences: Int32Array, caps: Int32Array) -> None:
        """Charge at most `caps` for the rounds before `held_sequences`. They keep their expiry."""
        limits, sequences, _ = self._slots
        np.minimum(limits, caps, out=limits, where=sequences <= held_sequences)
        self._maxima = None

    def expire_rounds(self, now_s: float) -> bool:
        """Stop charging for the rounds that have expired, and return whether any round is left."""
        while self._expiries and self._expiries[0][1] <= now_s:
            self._first_sequence, self._maxima = self._expiries.popleft()[0] + 1, None
        return bool(self._expiries)

    def discard_leases(self, holders: Int32Array) -> None:
        self._slots.sequences[:, :, holders] = 0
        self._maxima = None

    def raise_charges(self, charges: Int32Array, first_holder: int = 0) -> Int32Array:
        """Raise `charges` in place to every live lease of their holders, and return them."""
        if self._maxima is None:
            self._maxima = _compute_maxima(self._slots, self._first_sequence)
        maxima = self._maxima[:, first_holder : first_holder + charges.shape[1]]
        return np.maximum(charges, maxima, out=charges)


@kernel
def _compute_maxima(slots: Slots, first_sequence: int) -> Int32Array:
    maxima: Int32Array = np.empty_like(slots.limits[0])
    for first in range(0, maxima.shape[1], _BLOCK_LENGTH):
        held = slots.held_sequences[first:]
        maxima[:, first : first + _BLOCK_LENGTH] = _NO_LEASE
        for slot, row in np.ndindex(slots.limits.shape[:2]):
            limits, sequences = slots.limits[slot, row, first:], slots.sequences[slot, row, first:]
            block = maxima[row, first : first + _BLOCK_LENGTH]
            for index in range(len(block)):
                is_live = sequences[index] > max(held[index], np.int32(first_sequence))
                charge, limit = block[index], limits[index]
                block[index] = limit if is_live & (limit > charge) else charge
    return maxima


@kernel
def _add_leases(
    slots: Slots, first_sequence: int, sequence: int, limits: Int32Array, is_leased: BoolArray
) -> None:
    slot_limits, slot_sequences, held_sequences = slots
    fallen, end_sequence = np.empty(_BLOCK_LENGTH + 1, np.uint32), np.int32(sequence + 1)
    for row in range(len(limits)):
        for first in range(0, len(is_leased), _BLOCK_LENGTH):
            marks, new = is_leased[first : first + _BLOCK_LENGTH], limits[row, first:]
            newest, sequences = slot_limits[0, row, first:], slot_sequences[0, row, first:]
            count = np.uint64(0)
            for index in range(len(marks)):  # with no branch, because the marks are irregular
                fallen[count] = first + index
                count += np.uint64(marks[index] & (new[index] < newest[index]))
            for holder in fallen[:count]:
                first_live = max(held_sequences[holder], first_sequence)
                _free_first_slot(slot_limits, slot_sequences, row, holder, first_live)
            for index in range(len(marks)):
                limit, old_limit, old_sequence = new[index], newest[index], sequences[index]
                newest[index] = limit if marks[index] else old_limit
                sequences[index] = max(end_sequence if marks[index] else old_sequence, old_sequence)


@kernel
def _raise_maxima(maxima: Int32Array, limits: Int32Array, is_leased: BoolArray) -> None:
    for row in range(len(limits)):
        for holder in range(len(is_leased)):
            limit, largest = limits[row, holder], maxima[row, holder]
            maxima[row, holder] = limit if is_leased[holder] & (limit > largest) else largest


@inline_kernel
def _free_first_slot(
    limits: Int32Array, sequences: Int32Array, row: int, holder: int, first_live: int
) -> None:
    """Shift the slots into the first one that no longer matters, or else merge the first two."""
    for free in range(1, len(limits)):
        is_covered = limits[free, row, holder] <= limits[free - 1, row, holder]
        if is_covered or sequences[free, row, holder] <= first_live:
            for slot in range(free, 0, -1):
                limits[slot, row, holder] = limits[slot - 1, row, holder]
                sequences[slot, row, holder] = sequences[slot - 1, row, holder]
            return
    sequences[1, row, holder] = sequences[0, row, holder]
