"""Keeps epochs, sequences, versions and ids from repeating after any loss of stored data.

Invariant: with a right clock, no counter passes its floor, a linear function of the time. A cluster
that may have lost entries therefore continues from the floors, without knowing what it had used.

Only the epoch's floor is read from a clock, whenever a group forms or re-forms. The other floors
follow from that epoch. Moving `_ORIGIN` forward, or lowering a rate, would repeat earlier numbers.
"""

import math
from datetime import UTC, datetime
from typing import Final

_ORIGIN: Final = datetime(2025, 1, 1, tzinfo=UTC)
_MIN_CLOCK_EPOCH: Final = 1 << 20  # lower epochs were only counted, and say nothing of the time
MAX_CLOCK_EPOCH: Final = (1 << 31) - (1 << 27)  # in 2088; it leaves 134 million epochs in an int32
SEQUENCES_PER_EPOCH: Final = 100_000
# What a counter skips after a known loss if it has passed its floor, because a clock is wrong.
EPOCH_SKIP: Final = 1000  # also of model versions
SEQUENCE_SKIP: Final = 1_000_000
ID_SKIP: Final = 100_000
MAX_ID: Final = (1 << 31) - 1


def count_clock_seconds(now: datetime) -> int:
    return math.ceil((now - _ORIGIN).total_seconds())


def compute_epoch_floor(now: datetime) -> int:
    """Return the seconds since 2025, or 0 for a clock that is earlier or would overflow a field."""
    seconds = count_clock_seconds(now)
    return seconds if _MIN_CLOCK_EPOCH <= seconds <= MAX_CLOCK_EPOCH else 0


def advance_counter(value: int, floor: int, skip: int) -> int:
    """Return `floor` if it is above `value`, or else `value + skip`."""
    return floor if floor > value else value + skip


def get_clock_floor(epoch: int) -> int:
    """Return the floor of model versions, and of ids after a known loss, at the time of `epoch`."""
    return epoch if epoch >= _MIN_CLOCK_EPOCH else 0


def compute_sequence_floor(epoch: int) -> int:
    return SEQUENCES_PER_EPOCH * get_clock_floor(epoch)


def compute_first_id(next_id: int, previous_version: int, version: int) -> int:
    """Return the lowest id that `version` may add, if `previous_version` had `next_id`.

    Ids have 31 bits, so their floor gains only one a second, and one change can add thousands.
    Without a known loss they gain half as much, which saves the other half for such changes.
    """
    floor, previous_floor = get_clock_floor(version), get_clock_floor(previous_version)
    gain = floor // 2 - previous_floor // 2
    return max(next_id, min(next_id + gain if previous_floor else gain, floor))


def compute_id_wait_s(first_id: int, end_id: int, now: datetime) -> int:
    """Return the time until the floor has passed the new ids in `range(first_id, end_id)`.

    The result is 0 if `first_id` is already far ahead of the floor, as after a wrong clock.
    """
    floor = compute_epoch_floor(now)
    is_limited = floor and first_id < end_id and first_id <= floor + EPOCH_SKIP
    return max(end_id - floor, 0) if is_limited else 0


def compute_next_rating_version(version: int, forced_epoch: int) -> int:
    """Return what follows `version` in a group whose newest recovery led to `forced_epoch`.

    The jump keeps the low digits, so that a repeated request can be told from an outdated one.
    """
    floor = SEQUENCES_PER_EPOCH * forced_epoch
    return 1 + (version if version >= floor else floor + version % SEQUENCES_PER_EPOCH)


def compute_first_version(epoch: int) -> int:
    """Return the number after which the dispatcher of `epoch` counts limit versions and change ids.

    It rises with `epoch`, equals what 0.5.0 stored for a counted epoch, and stays below 2^53.
    """
    counted_epoch = min(epoch, _MIN_CLOCK_EPOCH)
    return (counted_epoch << 32) + (epoch - counted_epoch << 21)
